"""The checker accepts the epoch that records a job's first store, and no needless one."""

from launcher.commands import create_program_command

from epochfence.testing.checker import check_history


def test_epoch_that_adds_a_store_has_a_cause(workspace):
    arguments = ("run", "--groups=2", "--heartbeat-timeout=60", "--data-dir=data")
    arguments += ("--history-dir=history",)
    workspace.run_command(*arguments, *create_program_command(steps=3))
    url = f"--checkpoint-url=file://{workspace.directory}/store"
    workspace.set_flag("hold-last-step")
    launcher = workspace.start_command(*arguments, url, *create_program_command(steps=300))
    launcher.wait_for_matches("the settings of the store change")
    (workspace.directory / "hold-last-step").unlink()
    assert launcher.wait_for_exit() == 0
    history = workspace.directory / "history"
    assert not check_history(history).list_failures()

    for path in history.glob("*.jsonl"):
        path.write_text(path.read_text().replace('"store":', '"ignored":'))
    (failure,) = check_history(history).list_failures()
    assert "P6" in str(failure) and "the settings of the store change" in str(failure)
