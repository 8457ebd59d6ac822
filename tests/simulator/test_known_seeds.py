"""Seeds that show open bugs. A change of the simulator's draws needs a scenario in their place."""

from jobs.known_issues import check_promise, mark_known_issue

from epochfence.testing.simulator import simulate_seed


@mark_known_issue("groups that hold the initial state are not admitted")
def test_job_starts_after_faults_before_its_first_epoch():
    failure = simulate_seed(100048).failure
    check_promise(failure is None, failure)
