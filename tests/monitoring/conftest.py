from contextlib import closing

import pytest
from monitoring.monitored_job import MonitoredJob

from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings


@pytest.fixture
def job(tmp_path):
    with closing(MonitoredJob(tmp_path)) as job:
        yield job


@pytest.fixture
def create_initial_status():
    """Return a function that gives the status of a service to which no group has connected."""
    return lambda group_count: QuorumMachine(QuorumSettings(group_count, 1), [], 1, 0).get_status()
