"""Finds the start id of a member that no launcher has started."""

import secrets

import torch.distributed

START_ID_KEY = "epochfence/start_id"


def find_start_id(group_size: int) -> str | None:
    """Return a text that only the ranks of this process group share, if those are the group."""
    is_distributed = group_size > 1 and torch.distributed.is_initialized()
    if not is_distributed or torch.distributed.get_world_size() != group_size:
        return None
    store = torch.distributed.distributed_c10d._get_default_store()
    return store.compare_set(START_ID_KEY, "", secrets.token_hex(8)).decode()
