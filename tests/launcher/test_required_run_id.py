"""A service that other machines can reach needs a run id."""

import pytest

TOKEN = "the-token-of-this-test"
OPTIONS = ("--groups=1", "--listen=0.0.0.0:0", "--data-dir=data")


@pytest.mark.parametrize("arguments", [("serve", *OPTIONS), ("run", *OPTIONS, "--", "true")])
def test_non_loopback_service_without_a_run_id_is_refused(workspace, arguments):
    command = workspace.run_command(*arguments, exit_code=2, EPOCHFENCE_TOKEN=TOKEN)
    assert "requires a run id" in command.stderr


@pytest.mark.parametrize("variable", ["EPOCHFENCE_RUN_ID", "SLURM_JOB_ID"])
def test_service_reads_its_run_id_from_the_environment(workspace, variable):
    service = workspace.start_command("serve", *OPTIONS, EPOCHFENCE_TOKEN=TOKEN, **{variable: 7})
    quorum = service.wait_for_address().replace("0.0.0.0", "127.0.0.1")
    arguments = ("run", f"--quorum={quorum}", "--", "true")
    launcher = workspace.run_command(*arguments, exit_code=4, EPOCHFENCE_TOKEN=TOKEN)
    assert "the service has '7'" in launcher.stderr
