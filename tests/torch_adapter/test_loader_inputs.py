"""The sample order and the parameter groups cannot change silently between runs or jobs."""

import sys
from contextlib import contextmanager, nullcontext

import pytest
import torch
from torch import nn
from torch_adapter.test_loader import create_loader

from epochfence import ConfigurationError, RefusedError, Step
from epochfence.checkpoint.export import export_from_service
from epochfence.checkpoint.info import ExportInfo
from epochfence.checkpoint.loaded import record_loaded_export
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica, load_export
from epochfence.torch.data.loader_inputs import LoaderInputs

CHANGES = [
    ({"batch_size": 11}, r"batch_size=11, but .* has batch_size=26"),
    ({"length": 99}, r"dataset_length=99, but .* has dataset_length=100"),
    ({"seed": 5}, r"seed=5, but .* has seed=0"),
    ({"shuffle": False}, r"shuffle=False, but .* has shuffle=True"),
    ({"first_batch_index": 3}, r"first_batch_index=3, but .* has first_batch_index=0"),
]


def create_objects(is_reversed=False):
    model = nn.Linear(1, 1)
    groups = [{"params": [model.weight], "lr": 0.1}, {"params": [model.bias], "lr": 0.01}]
    return model, torch.optim.SGD(groups[::-1] if is_reversed else groups)


@contextmanager
def run_service(directory):
    """Yield the settings of the only member."""
    with Cluster(directory, group_count=1, command=[sys.executable]) as cluster:
        cluster.start(cluster.services[0])
        yield {"quorum": str(cluster.addresses[0]), "group": 0, "data_dir": directory / "member"}


def submit_step(replica, model):
    model(torch.ones(1)).backward()
    replica.submit_gradients()


def train_model(
    settings, steps, objects=None, *, output=None, seed=0, length=100, batch_size=26, **options
):
    model, optimizer = objects or create_objects()
    with Replica(model, optimizer, seed=seed, stage="training", **settings) as replica:
        replica.create_loader(range(steps), steps)  # It differs in each run, but is not trained on.
        loader = replica.create_loader(range(length), batch_size, **options)
        for _ in replica.iter_batches(loader, steps):
            submit_step(replica, model)
        return output and export_from_service(replica.settings.quorum, "", output)


@pytest.fixture
def settings(tmp_path):
    with run_service(tmp_path / "job") as settings:
        yield settings


def test_resume_with_another_sample_order_is_refused(settings, tmp_path):
    train_model(settings, 2)
    for change, expected in CHANGES:
        with pytest.raises(RefusedError, match=expected):
            train_model(settings, 4, **change)
    assert train_model(settings, 3, output=tmp_path / "export").step == 3


def test_loader_from_before_the_with_statement_counts_in_a_loop_over_iter_steps(settings):
    train_model(settings, 2)
    model, optimizer = create_objects()
    saved = []
    replica = Replica(model, optimizer, on_saved=saved.append, stage="training", **settings)
    loader = replica.create_loader(range(100), 11)

    def run_loop():
        for step in replica.iter_steps(4):
            loader.load_batch(step.batch_index)
            submit_step(replica, model)

    with pytest.raises(RefusedError, match=CHANGES[0][1]), replica:
        run_loop()
    assert saved == []


def test_job_that_continues_an_export_keeps_its_sample_order(settings, tmp_path):
    train_model(settings, 2, output=tmp_path / "export")
    with run_service(tmp_path / "next") as next_settings:

        def continue_export(override_inputs=None, **keywords):
            objects = create_objects()
            position = load_export(tmp_path / "export", *objects).batch_position
            extra = {"batch_position": str(position), "override_inputs": override_inputs}
            return train_model(next_settings | extra, 2, objects, **keywords)

        for change, expected in CHANGES:
            with pytest.raises(ConfigurationError, match=expected):
                continue_export(**change)
        info = continue_export("batch_size", batch_size=11, output=tmp_path / "next-export")
    assert (info.batch_count, info.inputs["batch_size"]) == (4, "11")


def test_next_phase_may_have_another_dataset_but_not_only_another_batch_size(settings):
    datasets = [range(100), range(50)]
    for final_step in (4, 6):
        model, optimizer = create_objects()
        with Replica(model, optimizer, stage="training", **settings) as replica:
            for dataset, steps in zip(datasets, (2, final_step), strict=True):
                loader = replica.create_loader(dataset, 26, allow_partial_pass=True)
                for _ in replica.iter_batches(loader, steps):
                    submit_step(replica, model)
            with pytest.raises(ConfigurationError, match=CHANGES[0][1]):
                replica.iter_batches(replica.create_loader(datasets[1], 11), 9)


def test_parameter_groups_in_another_order_are_refused(settings, tmp_path):
    train_model(settings, 2, output=tmp_path / "export")
    expected = r"\[model.bias, model.weight\], but .*\[model.weight, model.bias\]"
    model, optimizer = create_objects(is_reversed=True)
    with pytest.raises(ConfigurationError, match=expected):
        load_export(tmp_path / "export", model, optimizer)
    assert [group["lr"] for group in optimizer.param_groups] == [0.01, 0.1]
    with pytest.raises(RefusedError, match=expected):
        train_model(settings, 4, (model, optimizer))


def test_offset_that_skips_pending_batches_of_an_export_is_refused(settings):
    objects = create_objects()
    record_loaded_export(ExportInfo("job", 2, (), 5, (3,)), objects[0].modules())
    with pytest.raises(ConfigurationError, match="would skip the 1 pending batches"):
        train_model(settings, 2, objects, first_batch_index=5)


@pytest.mark.parametrize(("consumed_count", "is_refused"), [(30, True), (29, False)])
def test_absence_of_a_group_causes_no_refusal_of_the_next_dataset(consumed_count, is_refused):
    inputs = LoaderInputs(lambda **_: None, [])
    with pytest.raises(ConfigurationError) if is_refused else nullcontext():
        for index, count, length in ((1, 0, 30), (11, consumed_count, 40)):
            inputs.begin_loop(index)
            step = Step(index, count, False, 3, count, (count,), 3)
            inputs.begin_step(step, None, is_discarded=False, is_batch_fixed=False)
            inputs.record_load(create_loader(range(length)), count)
