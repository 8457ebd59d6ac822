import pytest

from epochfence.testing.simulator import simulate_seed

QUICK_SEED_COUNT = 400
BATCH_SIZE = 50
# Each of these seeds exposed a defect. They replay it only while the simulator draws the same
# random numbers.
REGRESSION_SEEDS = {
    19: "a late group knows a commit that the recovery only carried",
    343: "a silent group has acknowledged, but its peers still need its data",
    571: "one rank's all-reduce outlives another rank's failure",
    1216: "the log is truncated under a learner in a job with short steps",
    1401: "an excluded group holds equal bytes from other contributors",
    1464: "blank groups cannot refute the claim on an incomplete step 0",
    1681: "a recovery raises the attempt and so refutes a saved step",
    1793: "a storage failure is lost in a restart of the service",
    1948: "a silent member keeps an unobtainable initial state",
    3212: "a checkpoint id of an earlier term completes a new checkpoint",
    8992: "a hold never ends after one of its reserved learners fails",
    30159: "a service without an epoch refuses the job that another service has started",
    170120: "every group holds parts of an abandoned initial state",
    59893: "a service's log has an unannounced first epoch with another job id",
    90238: "a readmitted group's new disk refutes a step that its lost disk had acknowledged",
}


@pytest.mark.parametrize("first_seed", range(0, QUICK_SEED_COUNT, BATCH_SIZE))
def test_quick_seeds_keep_every_promise(first_seed):
    results = [simulate_seed(seed) for seed in range(first_seed, first_seed + BATCH_SIZE)]
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert sum(result.fault_count for result in results) > 10 * BATCH_SIZE
    assert sum(result.epoch_count for result in results) > 2 * BATCH_SIZE


@pytest.mark.parametrize("seed", REGRESSION_SEEDS, ids=REGRESSION_SEEDS.values())
def test_regression_seed(seed):
    assert simulate_seed(seed).failure is None


def test_a_seed_reproduces_its_trace():
    traces = ([], [], [])
    for seed, trace in zip((7, 7, 8), traces, strict=True):
        simulate_seed(seed, trace.append)
    assert traces[0] == traces[1] != traces[2]
