"""The epoch-fenced all-reduce. See docs/collective.md."""

from epochfence.collective.collective import Collective
from epochfence.collective.reduction import CollectiveError
from epochfence.collective.topology import Topology, Tuning

__all__ = ["Collective", "CollectiveError", "Topology", "Tuning"]
