import pytest
from jobs.known_issues import check_promise, mark_known_issue

from epochfence.testing.simulator import simulate_seed
from epochfence.testing.simulator.job import AUDITED_SEEDS, FIRST_STORE_SEED, MANY_GROUP_SEEDS

QUICK_SEED_COUNT = 400
BATCH_SIZE = 50
STORE_BATCH_SIZE = 30
REPEATED_FORCE_SEEDS = (295, 2481, 7_000_031, 7_701_483)


@pytest.mark.parametrize("first_seed", range(0, QUICK_SEED_COUNT, BATCH_SIZE))
def test_quick_seeds_keep_every_promise(first_seed):
    seeds = range(first_seed, first_seed + BATCH_SIZE)
    results = [simulate_seed(seed) for seed in seeds if seed not in REPEATED_FORCE_SEEDS]
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert sum(result.fault_count for result in results) > 10 * BATCH_SIZE
    assert sum(result.epoch_count for result in results) > 2 * BATCH_SIZE
    assert sum(result.is_unrecoverable for result in results) < BATCH_SIZE / 10
    assert [result.seed for result in results if result.delayed_detection_count] == []


@pytest.mark.parametrize("offset", [0, 8])
def test_seeds_with_many_groups_keep_every_promise(offset):
    results = map(simulate_seed, MANY_GROUP_SEEDS[offset : offset + 8])
    assert {result.seed: result.failure for result in results if result.failure} == {}


@mark_known_issue("each restart of a bare majority without a launcher needs another force")
@pytest.mark.parametrize("seed", REPEATED_FORCE_SEEDS)
def test_bad_batch_after_a_force_resumes_within_the_timeout(seed):
    result = simulate_seed(seed)
    assert result.failure is None or (
        result.failure.startswith("P5") and result.forced_recovery_count > 1
    )
    check_promise(result.failure is None, result.failure)


@mark_known_issue("the audit's computations delay the first step after a takeover")
def test_audited_step_after_a_takeover_is_saved_within_the_timeout():
    failure = simulate_seed(40_000_001_168).failure
    assert failure is None or failure.endswith("after a lost service")
    check_promise(failure is None, failure)


@mark_known_issue("the check of copies starts at the checkpoint that an old disk names")
def test_old_disk_of_the_same_epoch_is_no_violation():
    failure = simulate_seed(7_701_436).failure
    assert failure is None or failure.endswith("have 0 of 1 copies of the update of step 3")
    check_promise(failure is None, failure)


@pytest.mark.parametrize("seed", [2806, 40_000_000_112, 59_000_001_114])
def test_seeds_that_failed_in_earlier_versions_keep_every_promise(seed):
    result = simulate_seed(seed)
    assert (result.failure, result.delayed_detection_count) == (None, 0)


@mark_known_issue("no report proves that the remaining disks are current")
def test_faults_that_p7_tolerates_need_no_force():
    results = [simulate_seed(seed) for seed in (*range(24), 1008)]
    assert [result.failure for result in results if result.failure] == []
    forced_seeds = [result.seed for result in results if result.tolerated_fault_force_count]
    check_promise(not forced_seeds, forced_seeds)


def test_a_seed_reproduces_its_trace():
    traces = ([], [], [])
    for seed, trace in zip((7, 7, 8), traces, strict=True):
        simulate_seed(seed, trace.append)
    assert traces[0] == traces[1] != traces[2]


@pytest.mark.parametrize("offset", range(0, 2 * STORE_BATCH_SIZE, STORE_BATCH_SIZE))
def test_seeds_with_a_store_keep_every_promise(offset):
    seeds = range(FIRST_STORE_SEED + offset, FIRST_STORE_SEED + offset + STORE_BATCH_SIZE)
    assert {
        result.seed: result.failure for result in map(simulate_seed, seeds) if result.failure
    } == {}


@pytest.mark.parametrize("offset", [0, 20])
def test_reproducible_and_audited_seeds_keep_every_promise(offset):
    results = map(simulate_seed, AUDITED_SEEDS[offset : offset + 20])
    assert {result.seed: result.failure for result in results if result.failure} == {}
