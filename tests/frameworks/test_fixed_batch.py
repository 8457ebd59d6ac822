"""Under a framework, a fixed global batch has one batch per group."""

from pathlib import Path

import pytest
from frameworks import programs
from frameworks.script_job import ScriptJob

from epochfence import ConfigurationError


def run_program(script, framework):
    try:
        programs.PROGRAMS[framework](programs.Run(Path("output"), lambda *_, **__: None))
    except ConfigurationError as error:
        return str(error)
    return "trained"


@pytest.mark.parametrize("framework", programs.PROGRAMS)
def test_more_batches_than_the_minimum_of_groups_are_refused(tmp_path, framework):
    job = ScriptJob(tmp_path, run_program, batches_per_step="1,3:2")
    (message,) = job.run_groups(framework=framework)
    assert "--batches-per-step 2 exceeds --min-replicas 1" in message


def test_audit_is_refused(tmp_path):
    job = ScriptJob(tmp_path, run_program, batches_per_step=1, audit_interval=5)
    (message,) = job.run_groups(framework="lightning")
    assert "--audit-interval 5" in message
