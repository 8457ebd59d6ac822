"""A real service with `--http`, and real members."""

import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import suppress
from itertools import islice
from pathlib import Path

from jobs.support import TIMEOUT_SECONDS, iter_free_ports, wait_for_result
from prometheus_client.parser import text_string_to_metric_families

EPOCHFENCE = [sys.executable, "-c", "from epochfence.cli import main; main()"]
MEMBER_COMMAND = [sys.executable, Path(__file__).with_name("monitored_member.py")]
MARKUP_NAME = "<img src=x onerror=alert(1)>[/bold][red]\x1b[2J"


def wait_until(get_result):
    """Return the first true result. A connection error counts as false."""

    def try_result():
        with suppress(OSError):
            return get_result()

    return wait_for_result(try_result, poll_seconds=0.05)


def send_request(url, headers=None, method="GET"):
    """Return the status code, headers and body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(url, headers=headers or {}, method=method)
    try:
        response = opener.open(request, timeout=TIMEOUT_SECONDS)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read()


def parse_metrics(body):
    """Map each sample's name, followed by its label values, to its value."""
    return {
        " ".join([sample.name, *sample.labels.values()]): sample.value
        for family in text_string_to_metric_families(body.decode())
        for sample in family.samples
    }


def run_command(job, *arguments):
    """Run an operator's command against a `jobs.job.Job`."""
    quorum = ",".join(map(str, job.addresses))
    variables = {"EPOCHFENCE_QUORUM": quorum, "EPOCHFENCE_TOKEN": job.token, "COLUMNS": "500"}
    command = [*EPOCHFENCE, *arguments]
    return subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)


class MonitoredJob:
    def __init__(self, directory: Path):
        self.directory = directory
        self.environment = dict(os.environ)
        quorum_port, self.http_port = islice(iter_free_ports(), 2)
        self.quorum = f"127.0.0.1:{quorum_port}"
        self.url = f"http://127.0.0.1:{self.http_port}"
        self._processes = []

    def start_process(self, name, command, **environment):
        with (
            (self.directory / f"{name}.out").open("ab") as output,
            (self.directory / f"{name}.log").open("ab") as log,
        ):
            variables = self.environment | environment
            process = subprocess.Popen(command, env=variables, stdout=output, stderr=log)
        self._processes.append(process)
        return process

    def read_lines(self, file_name):
        """Return the complete lines that a process has written."""
        return (self.directory / file_name).read_text().split("\n")[:-1]

    def start_service(self, group_count, *options, http_host="127.0.0.1"):
        command = [
            *EPOCHFENCE, "serve", "--listen", self.quorum, "--groups", str(group_count),
            "--data-dir", self.directory / "service", "--http", f"{http_host}:{self.http_port}",
            "--http-cleartext", *options,
        ]  # fmt: skip
        process = self.start_process("service", command)
        wait_until(lambda: send_request(f"{self.url}/healthz")[0] == 200)
        return process

    def start_member(self, group, tensor_name="weights", increment=1, **environment):
        return self.start_process(
            f"group-{group}",
            [*MEMBER_COMMAND, tensor_name, str(increment)],
            EPOCHFENCE_QUORUM=self.quorum,
            EPOCHFENCE_GROUP=str(group),
            EPOCHFENCE_DATA_DIR=str(self.directory / "members"),
            **environment,
        )

    def start_diverging_job(self):
        """Start a job whose stall reason contains MARKUP_NAME."""
        self.start_service(2)
        for group in range(2):
            self.start_member(group, MARKUP_NAME, increment=group)
        self.wait_for_status(lambda status: MARKUP_NAME in (status["stall_reason"] or ""))

    def run_status(self, *options):
        command = [*EPOCHFENCE, "status", "--quorum", self.quorum, *options]
        environment = self.environment | {"COLUMNS": "500"}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def fetch_json(self, path):
        return json.loads(send_request(self.url + path)[2])

    def fetch_metrics(self):
        return parse_metrics(send_request(f"{self.url}/metrics")[2])

    def wait_for_status(self, is_match):
        return wait_until(lambda: is_match(status := self.fetch_json("/api/status")) and status)

    def wait_for_training(self, group_count):
        return self.wait_for_status(
            lambda s: len(s["groups"]) == group_count and s["saved_step"] and not s["stall_reason"]
        )

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()
