"""serve, drain, recover and export, and the exit codes of all commands."""

import json
import shlex
import shutil
import signal
import sys

import pytest
from jobs.support import wait_for_result
from launcher.commands import PROGRAM, create_program_command, is_alive, wait_for_steps
from safetensors.numpy import load_file

from epochfence.launcher.environment import reserve_port
from epochfence.protocol.records import parse_addresses
from epochfence.protocol.service_messages import Drain
from epochfence.transport.client import send_command


def get_exported_weight(workspace, name):
    return load_file(workspace.directory / name / "rank-0.safetensors")["weights"][0]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_service_logs_json_and_exits_cleanly_without_numpy(workspace, number):
    arguments = ("--listen=127.0.0.1:0", "--http=127.0.0.1:0", "--log-format=json")
    service = workspace.start_command(
        "serve", "--groups=3", "--data-dir=d", *arguments, PYTHONPROFILEIMPORTTIME=1
    )
    status = workspace.run_command("status", "--json", EPOCHFENCE_QUORUM=service.wait_for_address())
    assert json.loads(status.stdout)["min_replicas"] == 2
    service.wait_for_matches("recovering")
    service.process.send_signal(number)
    assert service.wait_for_exit() == 0
    assert "uvloop" in service.stderr and "numpy" not in service.stderr
    lines = [line for line in service.stderr.splitlines() if not line.startswith("import time:")]
    assert "recovering" in json.loads(lines[0])["message"]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("serve --groups=0 --data-dir=d", "groups=0"),
        ("serve --groups=2 --data-dir=d --link-timeout=nan", "link_timeout=nan"),
        ("serve --groups=2 --data-dir=d --listen=[/bold]", "'[/bold]'"),
        ("serve --groups=2 --data-dir=d --listen=0.0.0.0:0", "requires a token"),
        ("serve --groups=2 --data-dir=d --token-file=missing", "cannot read token file"),
        ("run -- no-such-program", "cannot start 'no-such-program'"),
        ("run train.py", "use `-- python train.py`"),
        ("run -- 'python train.py'", "arguments separately"),
        ("run --group=3 -- true", "number of groups with --groups"),
        ("run --export-interval=5 -- true", "need --export-dir"),
        ("run --export-keep=1 -- true", "need --export-dir"),
        (f"drain {2**64} --quorum=127.0.0.1:0", "is outside 0..65535"),
        ("run --groups=2 --min-replicas=3 -- true", "min_replicas=3"),
        ("run --port-range=9-1 -- true", "--port-range"),
        ("run --launcher-index=1 -- true", "needs --quorum"),
        ("run --quorum=127.0.0.1:0 --min-replicas=2 -- true", "configures a service"),
        ("run --quorum=127.0.0.1:0 --groups=2 --group=2 -- true", "--group=2"),
        ("drain 0 --quorum=127.0.0.1:0 --timeout=-1", "--timeout"),
        ("export --output=o", "pass --quorum"),
        ("export --output=o --data-dir=. --apply-update=missing:function", "cannot import"),
    ],
)
def test_invalid_setting_gets_one_line(workspace, arguments, expected):
    (line,) = workspace.run_command(*shlex.split(arguments), exit_code=2).stderr.splitlines()
    assert line.startswith("epochfence: error: ") and expected in line


def test_exit_codes_of_unreachable_refusing_and_locked_services(workspace):
    with reserve_port(None) as closed:
        workspace.run_command(
            "recover", f"--quorum=127.0.0.1:{closed.getsockname()[1]}", exit_code=3
        )
    (workspace.directory / "token").write_text("the-token-of-this-test")
    _, quorum = workspace.start_service(1, "--token-file=token")
    workspace.run_command("drain", 0, f"--quorum={quorum}", exit_code=4)
    launcher = workspace.run_command("run", f"--quorum={quorum}", "--", "true", exit_code=4)
    assert "requires a token" in launcher.stderr
    locked = workspace.run_command("run", "--data-dir=.", "--", "true", exit_code=5)
    assert "another service uses" in locked.stderr


def test_fenced_service_of_a_launcher_continues_as_a_standby(workspace):
    with reserve_port(None) as first, reserve_port(None) as second:
        old, new = (f"127.0.0.1:{reserved.getsockname()[1]}" for reserved in (first, second))
        options = (f"--quorum={old},{new}", f"--listen={old}", "--run-id=own")
        launcher = workspace.start_command("run", *options, *create_program_command())
        wait_for_steps(old, 0)
        workspace.start_service(1, f"--listen={new}", "--run-id=own")
        launcher.wait_for_matches("continuing as a standby")
        wait_for_steps(new, 0)
    assert launcher.stderr.count("started the quorum service") == 1


def test_drain_respects_the_minimum_unless_forced(workspace):
    launcher = workspace.start_command("run", "--groups=3", *create_program_command())
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0, 1, 2)
    refused = workspace.run_command("drain", 1, "--quorum", quorum, exit_code=4)
    assert "would have fewer than 3 copies" in refused.stderr
    forced = workspace.run_command("drain", 1, "--force", "--quorum", quorum)
    assert "was drained" in forced.stdout and "keep the data directory of group 1" in forced.stderr
    wait_for_steps(quorum, 0, 2)
    refused = workspace.run_command("drain", 2, "--quorum", quorum, exit_code=4)
    assert "below min_replicas=2" in refused.stderr
    for group in (2, 0):
        workspace.run_command("drain", group, "--force", "--quorum", quorum)
    assert launcher.wait_for_exit() == 0
    assert len(workspace.get_events("started")) == 3


def test_drain_of_a_foreign_group_is_refused_with_a_flag(workspace):
    launcher = workspace.start_command("run", *create_program_command())
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0)
    foreign, below_minimum = (
        send_command(parse_addresses(quorum), "", command, timeout=60)
        for command in (Drain(0, launcher_id="another"), Drain(0))
    )
    assert (foreign.is_successful, foreign.is_foreign_group) == (False, True)
    assert (below_minimum.is_successful, below_minimum.is_foreign_group) == (False, False)


def test_recover_explains_the_risk_and_force_starts_the_job(workspace):
    _, quorum = workspace.start_service(3)
    groups = ("--group=0", "--group=1")
    workspace.start_command("run", "--quorum", quorum, *groups, *create_program_command())

    def get_refusal():
        refusal = workspace.run_command("recover", "--quorum", quorum, exit_code=4).stderr
        return refusal if "waiting for group 2" in refusal else None

    assert "discards them" in wait_for_result(get_refusal, "the reports of groups 0 and 1")
    workspace.run_command("recover", "--force", "--quorum", quorum)
    wait_for_steps(quorum, 0, 1)
    assert "no recovery is pending" in workspace.run_command("recover", "--quorum", quorum).stdout


def test_export_from_a_running_and_from_a_killed_job(workspace):
    launcher = workspace.start_command("run", "--data-dir=data", *create_program_command())
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0)
    live = workspace.run_command("export", "--quorum", quorum, "--output=live")
    assert get_exported_weight(workspace, "live") == -int(live.stdout.split()[2])
    assert live.stdout.splitlines()[1] == f"batch position: {live.stdout.split()[2]}"
    workspace.run_command("export", "--quorum", quorum, "--output=live", exit_code=2)

    saved_step = wait_for_steps(quorum, 0).saved_step
    launcher.process.kill()
    wait_for_result(lambda: not any(map(is_alive, launcher.get_child_pids())), "the members' exit")
    shutil.copy(PROGRAM, workspace.directory)
    replay = "--apply-update=program:apply_update"
    stopped = workspace.run_command("export", "--data-dir=data", "--output=stopped", replay)
    assert (
        -get_exported_weight(workspace, "stopped") == int(stopped.stdout.split()[2]) >= saved_step
    )


def test_service_imports_no_other_command_or_heavy_library(workspace):
    arguments = ("serve", "--groups=1", "--listen=127.0.0.1:0", "--data-dir=service")
    service = workspace.start_program(
        sys.executable, "-X", "importtime", "-m", "epochfence", *arguments
    )
    service.wait_for_address()
    service.process.terminate()
    assert service.wait_for_exit() == 0
    modules = {line.rpartition("|")[2].strip() for line in service.stderr.splitlines()}
    assert "epochfence.quorum.server" in modules
    excluded = {"aiohttp", "numpy", "prometheus_client", "rich", "epochfence.launcher.placement"}
    assert not modules & (excluded | {"pydantic"})
