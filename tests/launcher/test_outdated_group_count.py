"""A job has grown, and its service starts with an empty log and the original --groups."""

import re
import shutil

from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import wait_for_result
from launcher.commands import create_program_command, is_alive, wait_for_steps


@parametrize_trigger("is_forced", True, False, "without the log, the other disks may be old copies")
def test_empty_original_groups_wait_for_the_groups_of_their_launchers_options(workspace, is_forced):
    def start_launcher(name, groups):
        options = (f"--quorum={quorum}", "--standbys=0", "--groups=4", f"--data-dir={name}")
        indexes = (f"--group={group}" for group in groups)
        return workspace.start_command("run", *options, *indexes, *create_program_command())

    service, quorum = workspace.start_service(4)
    launchers = [start_launcher("original", [0]), start_launcher("added", [1, 2, 3])]
    before = wait_for_steps(quorum, 0, 1, 2, 3)
    process_ids = [pid for launcher in launchers for pid in launcher.get_child_pids()]
    for command in (*launchers, service):
        command.process.kill()
        command.wait_for_exit()
    wait_for_result(lambda: not any(map(is_alive, process_ids)))
    shutil.rmtree(workspace.directory / "original")

    service, quorum = workspace.start_service(
        1, "--data-dir=empty", workspace.format_run_id_option()
    )
    start_launcher("original", [0])
    service.wait_for_matches("has a job of group 3.*--groups 4")
    start_launcher("added", [1, 2, 3])
    stall_pattern = "3 of 4 groups remember the job.*recover --force"
    (outcome, *_) = service.wait_for_matches(f"{stall_pattern}|epoch [0-9]+ has 4 groups")
    if is_forced:
        assert re.fullmatch(stall_pattern, outcome)
        workspace.run_command("recover", "--force", f"--quorum={quorum}")
    else:
        check_promise(not re.fullmatch(stall_pattern, outcome), outcome)
    after = wait_for_steps(quorum, 0, 1, 2, 3)
    assert after.saved_step > before.saved_step
    assert after.job_id.startswith(f"{before.job_id}-r") == is_forced


def test_launcher_with_all_groups_empty_is_refused_for_its_group_count(workspace):
    _, quorum = workspace.start_service(3)
    options = (f"--quorum={quorum}", "--groups=4", "--data-dir=empty")
    refused = workspace.run_command("run", *options, *create_program_command(), exit_code=2)
    assert "--groups=4, but the quorum service has 3 groups" in refused.stderr
