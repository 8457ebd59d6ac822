"""Results of a group of two ranks that must equal those of one process."""

import json
import sys

import pytest
from torch_adapter import arithmetic_worker
from torch_adapter.test_differential import Program

from epochfence.testing.cluster import Cluster


def run_group(directory, kind, worker=arithmetic_worker):
    command = [sys.executable, worker.__file__, str(directory), kind]
    with Cluster(directory, group_count=1, group_size=2, command=command) as cluster:
        cluster.start_all()
        members = cluster.get_members(0)
        if any(cluster.wait_for_exit(*members, timeout=180)):
            raise RuntimeError(members[0].read_log())
    return [json.loads((directory / f"result-{rank}.json").read_text()) for rank in range(2)]


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    return run_group(tmp_path_factory.mktemp("group"), "tensor")


def test_root_of_a_partial_sum_is_that_of_the_total(results):
    assert [result["norm"] for result in results] == [5, 5]


def test_rank_with_an_overflow_runs_the_same_collectives(results):
    assert results[0]["collective_counts"] == [1, 1]


def test_unreduced_gradients_with_equal_norms_are_refused(results):
    for result in results:
        assert result["reduced_error"] == result["non_finite_error"] == ""
        assert "unsharded parameter 'ignored'" in result["unreduced_error"]


def test_one_dropout_mask_for_the_parts_of_an_activation_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match="dropout drew one mask"):
        run_group(tmp_path, "shared_mask")


def test_option_accepts_a_shared_dropout_mask(tmp_path):
    first, second = run_group(tmp_path, "allowed_shared_mask")
    assert first["dropout_mask"] == second["dropout_mask"]


def test_dropout_with_a_seed_per_rank_is_accepted(results):
    assert results[0]["dropout_mask"] != results[1]["dropout_mask"]


def test_weight_of_two_stages_counts_once_in_the_norm(tmp_path):
    assert run_group(tmp_path, "stages")[0]["norm"] == pytest.approx(
        (5**2 + 1**2 + 2**2 + 2 * 7**2) ** 0.5
    )


@pytest.mark.parametrize("kind", ["distributed", "local", "replicated"])
def test_noise_of_a_step_hook_differs_only_between_shards(results, kind):
    assert (results[0]["noise"][kind] == results[1]["noise"][kind]) == (kind == "replicated")


class NoisyHook(Program):
    def configure_objects(self):
        self.optimizer.register_step_post_hook(lambda *_: self.model.offset.normal_())


def test_noise_of_a_step_hook_depends_on_the_seed(tmp_path):
    first, second = (NoisyHook().run_job(tmp_path / str(seed), 1, seed=seed) for seed in (1, 2))
    assert not first["offset"].equal(second["offset"])
