"""Names groups in the service's messages."""

from collections.abc import Iterable

MAX_LISTED_GROUPS = 16


def format_groups(group_ids: Iterable[int]) -> str:
    ordered = sorted(group_ids)
    text = ", ".join(map(str, ordered[:MAX_LISTED_GROUPS]))
    if len(ordered) > MAX_LISTED_GROUPS:
        text += f" and {len(ordered) - MAX_LISTED_GROUPS} more"
    return f"group {text}" if len(ordered) == 1 else f"groups {text}"
