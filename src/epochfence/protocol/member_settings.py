"""The settings of one member."""

import math
from dataclasses import dataclass, field
from ipaddress import IPv4Interface, IPv6Interface
from pathlib import Path

from epochfence.protocol.records import Address
from epochfence.protocol.schedule import BatchPosition

DEFAULT_DATA_DIRECTORY = Path(".epochfence")
DEFAULT_AGGREGATOR_FAN_OUT = 64
MIN_AGGREGATOR_COUNT = 4
"""A group that would have fewer has none."""
MIN_SERVICE_AGGREGATOR_COUNT = 8
"""The same applies to the aggregators between a job's leaders and its service."""


def get_default_directory(quorum: tuple[Address, ...]) -> Path:
    """Jobs that share a working directory differ in their service's address."""
    return DEFAULT_DATA_DIRECTORY / f"{quorum[0].host}-{quorum[0].port}"


def get_rank_directory(root: Path, group: int, rank: int) -> Path:
    return root / f"group-{group}" / f"rank-{rank}"


@dataclass(frozen=True)
class MemberSettings:
    quorum: tuple[Address, ...]
    group: int
    rank: int = 0
    group_size: int = 1
    data_directory: Path = DEFAULT_DATA_DIRECTORY
    """This member's own directory: `<data_dir>/group-<group>/rank-<rank>`."""
    token: str = field(default="", repr=False)
    advertise_host: str | None = None
    ports: range = range(1)
    heal_rate_limit: float | None = None
    stall_timeout: float | None = None
    history_directory: Path | None = None
    launcher_id: str | None = None
    """Identifies the `epochfence run` process that started this member."""
    batch_position: BatchPosition | None = None
    """The batches that earlier jobs have consumed."""
    initial_state_group: int | None = None
    """The group whose initial state becomes step 0."""
    override_inputs: tuple[str, ...] = ()
    """The inputs whose values replace those of the job, or of the export that it continues."""
    saved_copy_path: Path | None = None
    """The launcher's memory file, in which the saved copy outlives this process."""
    run_id: str = ""
    has_default_data_directory: bool = False
    connect_timeout: float = math.inf
    record_digests_path: Path | None = None
    """The launcher's memory file, in which the digests of rank 0's records outlive this process."""
    has_exclusive_service: bool = False
    """`quorum` is the service of a launcher that runs the whole job."""
    highest_group: int | None = None
    """The highest group index in the launcher's options."""
    run_file_path: Path | None = None
    """The launcher's memory file, which has the number of its run."""
    program_file_path: Path | None = None
    """The launcher's memory file, in which this program records its Replicas."""
    left_run_number: int | None = None
    """This is the run that the program's previous Replica has left by its close."""
    interface_address: IPv4Interface | IPv6Interface | None = None
    """This member's entry of `interfaces`, which also sets `advertise_host`."""
    warmup_check: bool = True
    """A new process is refused if its warm-up differs from a member's computation."""
    has_partial_warmups: bool = False
    """A framework's warm-ups skip callbacks, so they are not compared with a member's step."""
    gradient_compression: str | None = None
    """Off, since it changes the arithmetic. Set it if the all-reduce outlasts the backward pass:
    "int4" sends 27% of the bytes of bfloat16. See journal/gradient-compression.md."""
    failure_domain: str = ""
    aggregator_fan_out: int = DEFAULT_AGGREGATOR_FAN_OUT
    leader_port: int | None = None
    """The launchers of a large job reserve this port for rank 0, so no rank must ask for it."""
    leader_host: str | None = None
    """It is None if the whole group is on this machine."""
    start_id: str = ""
    """The ranks that started together share it. It is empty if each rank restarts by itself."""

    @property
    def aggregated_ranks(self) -> range:
        """The ranks that connect to their leader through this member's aggregator."""
        fan_out = self.aggregator_fan_out
        if self.group_size <= MIN_AGGREGATOR_COUNT * fan_out or self.rank % fan_out:
            return range(0)
        return range(self.rank + 1, min(self.rank + 1 + fan_out, self.group_size))

    def list_aggregated_groups(self, group_count: int) -> range:
        """Return the groups that connect to the service through this leader's aggregator."""
        fan_out = self.aggregator_fan_out
        if group_count <= MIN_SERVICE_AGGREGATOR_COUNT * fan_out or self.group % fan_out:
            return range(0)
        return range(self.group + 1, min(self.group + fan_out, group_count))
