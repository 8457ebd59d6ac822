"""A rollback ends no process."""

from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import share_containers_with_callback
from jobs.known_issues import check_promise, parametrize_trigger


@parametrize_trigger("loads_by_update", False, True, "only a new callback lacks the undone entries")
def test_rollback_of_a_callback_restarts_no_process(tmp_path, loads_by_update):
    job = ScriptJob(tmp_path, share_containers_with_callback)
    keywords = {"loads_by_update": loads_by_update}
    results = job.run_groups(rollback=(13, range(2, 10)), restart_limit=1, **keywords)
    assert results == [job.run_plain(**keywords)]
    check_promise(job.exit_codes == [0], job.exit_codes)
