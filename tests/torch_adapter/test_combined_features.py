"""Weights, metrics and small state together with several ranks, restarts and exports."""

import math
import sys

import pytest
import torch
from torch import nn
from torch_adapter.test_replica import cluster  # noqa: F401
from torch_adapter.test_resharding import run_command

from epochfence import ConfigurationError
from epochfence.checkpoint.export import export_from_service
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica, load_export

in_a_job = pytest.mark.usefixtures("cluster")
DDP_SCRIPT = """
import os, sys, torch
from epochfence.torch import Replica
rank = int(os.environ["EPOCHFENCE_RANK"])
torch.distributed.init_process_group("gloo", f"file://{sys.argv[2]}", rank=rank, world_size=2)
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(3, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.1)
with Replica(model, optimizer) as replica:
    for step in replica.iter_steps(4):
        values = {"weight": step.index, "lr": 1 / step.index}
        values[sys.argv[1]] += rank * (step.index == 4)
        optimizer.param_groups[0]["lr"] = values["lr"]
        replica.backward(model(torch.randn(3)).sum(), weight=values["weight"])
        replica.submit_gradients()
"""
SCALER_SCRIPT = """
import math, torch
from epochfence.torch import Replica
model, scaler, counts = torch.nn.Linear(3, 1), torch.amp.GradScaler("cpu", 2.0**24), []
optimizer = torch.optim.SGD(model.parameters(), 0.1)
def record_step(saved):
    counts.append(len(saved.batch_indexes))
with Replica(model, optimizer, state={"scaler": scaler}, on_saved=record_step) as replica:
    for step in replica.iter_steps(3):
        weight, factor = {0: (0, 1), 2: (1e8, math.inf), 4: (1, 1)}.get(step.batch_index, (1e8, 1))
        replica.backward(scaler.scale(model(torch.ones(3)).sum() * factor), weight=weight)
        replica.submit_gradients()
assert counts[-3:] == [2, 2, 2], counts
"""


def create_objects():
    model = nn.Linear(3, 1)
    return model, torch.optim.SGD(model.parameters(), 0.1)


@pytest.mark.parametrize(
    ("key", "message"),
    [("weight", r"weight ranges from 4\.0 to 5\.0"), ("lr", r"param_groups differ .*\.25")],
)
def test_ranks_that_would_diverge_are_refused(tmp_path, key, message):
    with pytest.raises(AssertionError, match=message):
        run_command(tmp_path, 2, "-c", DDP_SCRIPT, key, tmp_path / "store")


def test_weights_and_overflows_make_no_outlier_of_another_gradient(tmp_path):
    with Cluster(tmp_path, group_count=2, command=[sys.executable, "-c", SCALER_SCRIPT]) as job:
        job.start_all()
        members = [*job.get_members(0), *job.get_members(1)]
        assert set(job.wait_for_exit(*members, timeout=180)) == {0}, members[0].read_log()


@in_a_job
def test_state_keeps_the_order_of_keys_and_the_shape_of_an_empty_tensor():
    window = {"recent": {}, "rows": torch.zeros(0, 3)}
    with Replica(*create_objects(), state={"window": window}) as replica:
        for step in replica.iter_steps(13):
            window["recent"][step.index] = None
            if len(window["recent"]) > 3:
                del window["recent"][next(iter(window["recent"]))]
            replica.submit_gradients()
    assert list(window["recent"]) == [11, 12, 13]
    assert window["rows"].shape == (0, 3)


@in_a_job
@pytest.mark.parametrize("value", [abs, [{"average": nn.Linear(1, 1)}]])
def test_dict_entry_that_loading_would_delete_is_refused(value):
    with pytest.raises(ConfigurationError, match=r"state\['values'\]\['key'\].* cannot save"):
        Replica(*create_objects(), state={"values": {"key": value}})


@in_a_job
def test_nan_metric_of_a_step_without_weight_is_not_zero():
    saved_steps = []
    with Replica(*create_objects(), on_saved=saved_steps.append) as replica:
        for _ in replica.iter_steps(1):
            replica.submit_gradients(metrics={"loss": math.nan, "tokens": 0}, weight=0)
    for values in (replica.metrics, saved_steps[-1].metrics, saved_steps[-1].metric_sums):
        assert math.isnan(values["loss"]) and values["tokens"] == 0


@in_a_job
def test_export_is_not_loaded_with_missing_objects(tmp_path):
    counters, path = {"count": 0}, tmp_path / "export"
    with Replica(*create_objects(), state={"counters": counters}) as replica:
        for _ in replica.iter_steps(2):
            counters["count"] += 1
            replica.submit_gradients()
        export_from_service(replica.settings.quorum, "", path)
    with pytest.raises(ConfigurationError, match=r"state\['counter'\] is absent"):
        load_export(path, *create_objects(), state={"counter": {}})
    with pytest.raises(ConfigurationError, match=r"has the objects \['counters'\]"):
        load_export(path, *create_objects())
    load_export(path, *create_objects(), state={})
    load_export(path, *create_objects(), state={"counters": (loaded := {})})
    assert loaded == {"count": 2}


@in_a_job
def test_restart_reports_only_saved_values_that_the_loop_does_not_assign(caplog, capfd):
    for final_step, weight_decay in [(2, 0.25), (4, 0.5)]:
        model, optimizer = create_objects()
        optimizer.param_groups[0]["weight_decay"] = weight_decay
        with Replica(model, optimizer, stage="training") as replica:
            for _ in replica.iter_steps(final_step):
                optimizer.param_groups[0]["lr"] = 0.01
                replica.submit_gradients()
    log = caplog.text + capfd.readouterr().err
    assert "['weight_decay'] is 0.25 in the saved state" in log
    assert "['lr']" not in log


@pytest.mark.parametrize(
    ("field", "class_name"),
    [('"n_head": 1', "BertModel"), ('"n_head": 3', "GPT2Model"), ('"n_head": "x"', "GPT2Model")],
)
def test_convert_names_a_config_that_gives_no_model(tmp_path, field, class_name):
    pretrained = pytest.importorskip("epochfence.transformers.pretrained")
    (path := tmp_path / "config.json").write_text(f'{{"model_type": "gpt2", "n_embd": 8, {field}}}')
    with pytest.raises(ConfigurationError, match="--config="):
        pretrained._create_model(str(path), class_name)
