from msgspec.structs import replace
from scenarios.scripted_job import ScriptedJob

from epochfence.monitoring.summary import create_summary


def test_standby_does_not_infer_a_stop_from_the_drains_of_an_earlier_run():
    status = ScriptedJob(3, 2).get_status()
    groups = tuple(replace(group, state="drained") for group in status.group_details)
    status = replace(status, group_details=groups)
    assert create_summary(status).phase == "stopped"
    assert create_summary(replace(status, stall_kind="standby")).phase == "standby"
