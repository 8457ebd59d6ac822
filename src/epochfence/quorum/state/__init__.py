"""The service's state in one term.

Each component changes its own fields, through its methods. The other modules of `quorum` decide
when to call them.
"""

from epochfence.quorum.formatting import format_groups
from epochfence.quorum.state.group import Group
from epochfence.quorum.state.job import Counter, JobState

__all__ = ["Counter", "Group", "JobState", "format_groups"]
