import pytest
from healing.healing_cluster import Job


@pytest.fixture
def create_job(tmp_path):
    jobs = []

    def create(holder_count, **options):
        jobs.append(Job(tmp_path / f"job-{len(jobs)}", holder_count, **options))
        return jobs[-1]

    yield create
    for job in jobs:
        job.close()
