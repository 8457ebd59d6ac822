"""An invalid scenario file is refused with the key at fault."""

import re
from pathlib import Path

import pytest

from epochfence.errors import ConfigurationError
from epochfence.testing.chaos.fault_schema import GroupRange, Kill, Pause
from epochfence.testing.chaos.lightweight_nodes import split_groups
from epochfence.testing.chaos.scenario import ClusterSettings, Scenario, load_scenario

CLUSTER = "[cluster]\ngroups = 3\n"
KILL = CLUSTER + '[[faults]]\nkind = "kill"\n'


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "`cluster`"),
        ("[cluster\n", "line 1"),
        ('[cluster]\ngroups = "3"', "cluster.groups"),
        ("[cluster]\ngroups = 4000\n[workload]\ngroup_size = 2", "lightweight_processes"),
        ("[cluster]\ngroups = 5000", "groups=5000"),
        (CLUSTER + "min_replica = 2", "`min_replica`"),
        (CLUSTER + "min_replicas = 4", "min_replicas=4"),
        (CLUSTER + "[service]\nheartbeat_timeout = 0", "heartbeat_timeout=0"),
        (CLUSTER + "[workload]\ncompute_jitter = 2", "compute_jitter=2"),
        (CLUSTER + '[[faults]]\nkind = "explode"', "faults[0].kind"),
        (CLUSTER + '[[faults]]\nkind = "hang"\ntarget = "service"', "faults[0].target"),
        (CLUSTER + '[[faults]]\nkind = "slow"\ntarget = [0]', "`seconds`"),
        (KILL, "`target`"),
        (KILL + 'target = "leader"', "faults[0].target"),
        (KILL + 'target = "previous"', "faults[0].target"),
        (KILL + "target = [3]", "faults[0].target names group 3"),
        (KILL + "target = { first = 2, last = 1 }", "faults[0].target has first=2"),
        (KILL + "target = [0]\nrank = 1", "faults[0].rank=1"),
        (KILL + "target = [0]\nduration = nan", "faults[0].duration"),
        (KILL + 'target = [0]\ndisk = "old"', "faults[0].disk"),
        (KILL + "target = [0]\nmoves_service = true", "faults[0].moves_service"),
        (KILL + 'target = "source"\ncopy_fraction = 50', "faults[0].copy_fraction"),
        (KILL + 'target = "source"\nphase = "apply"', "phase excludes"),
        (CLUSTER + '[expect]\ncauses = ["("]', "causes='('"),
        (CLUSTER + "[expect]\nepochs = { min = 2, max = 1 }", "expect.epochs"),
    ],
)
def test_error_names_the_key(text: str, message: str, tmp_path: Path) -> None:
    path = tmp_path / "scenario.toml"
    path.write_text(text)
    with pytest.raises(ConfigurationError, match=re.escape(message)):
        load_scenario(path)


def test_byte_order_mark_and_crlf_are_accepted(tmp_path: Path) -> None:
    path = tmp_path / "scenario.toml"
    path.write_text(KILL + "target = [1]\n", encoding="utf-8-sig", newline="\r\n")
    assert load_scenario(path).faults == (Kill(target=(1,)),)


def test_lightweight_processes_are_split_at_targets() -> None:
    scenario = Scenario(
        cluster=ClusterSettings(groups=10, lightweight_processes=2),
        faults=(Kill(target=(9,)), Pause(target=GroupRange(2, 6))),
    )
    expected = [range(2), range(2, 5), range(5, 7), range(7, 9), range(9, 10)]
    assert split_groups(scenario) == expected
