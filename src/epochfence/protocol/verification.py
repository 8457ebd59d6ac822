"""The files through which `epochfence verify` directs its members and reads their steps."""

from epochfence.protocol.records import Record

PLAN_VARIABLE = "EPOCHFENCE_VERIFICATION_PLAN"
"""This environment variable holds a TracePlan as JSON."""
DEPLOYMENT_SETTINGS = (
    "quorum", "data_dir", "token", "token_file", "run_id", "advertise_host", "port_range",
    "history_dir", "interfaces",
)  # fmt: skip
"""A verification ignores the user's values, which could name a real job."""


class TracePlan(Record, frozen=True):
    trace_directory: str
    """Each rank writes a TracedStep for each saved step to this directory."""
    last_step: int
    """Each rank blocks once this step is saved, so that no later one is."""
    initial_state_directory: str
    """The first job stores its step 0 here, so that an unseeded program can be compared."""
    loads_initial_state: bool


class TracedStep(Record, frozen=True):
    batch_indexes: dict[int, int]
    tensor_digests: dict[str, str]


def format_trace_name(step: int, group: int, rank: int) -> str:
    return f"step-{step}-group-{group}-rank-{rank}.json"
