"""Dropout after a process's first step, inside other torch functions, and under torch.compile."""

import pytest
from torch_adapter import dropout_worker
from torch_adapter.test_sharded_arithmetic import run_group


@pytest.fixture(scope="module")
def errors(tmp_path_factory):
    first, second = run_group(tmp_path_factory.mktemp("group"), "", dropout_worker)
    assert first == second
    return first


@pytest.mark.parametrize("name", ["dropout", "attention", "recurrent"])
def test_shared_mask_of_a_later_step_is_refused_only_for_a_split_activation(errors, name):
    assert "dropout drew one mask" in errors["split"][name]
    assert errors["replicated"][name] == ""


@pytest.mark.parametrize("name", ["dropout", "attention", "dot_product", "checkpoint"])
def test_compiled_dropout_is_refused(errors, name):
    assert "dropout runs under torch.compile" in errors["split"][f"compiled_{name}"]


def test_compiled_call_that_draws_no_mask_is_accepted(errors):
    assert errors["split"]["compiled_without_mask"] == ""
