"""DiLoCo equals a plain implementation that repeats the saved steps' batches."""

import copy
import json
import shutil
import sys

import pytest
import torch
from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import read_json_lines
from torch import nn
from torch.optim import SGD, AdamW
from torch.optim.lr_scheduler import StepLR
from torch_adapter import diloco_worker as worker
from torch_adapter.job_records import read_saved_steps

from epochfence.errors import ConfigurationError
from epochfence.testing.cluster import Cluster
from epochfence.torch import DiLoCo
from epochfence.torch.diloco.partition import partition_parameters

TIMEOUT_SECONDS = 180
SERVICE_WITHOUT_LATE_REMOVALS = """
from epochfence.cli import main
from epochfence.quorum.failures import hangs

assert hangs.LATE_SECONDS
hangs.LATE_SECONDS = 1e9
main()
"""


def create_cluster(directory, group_count=3, group_size=1, service_keywords=None, **options):
    command = [sys.executable, worker.__file__, str(directory), json.dumps(options)]
    sizes = {"group_count": group_count, "group_size": group_size}
    return Cluster(directory, command=command, **sizes, **(service_keywords or {}))


def wait_for_success(cluster, members):
    exit_codes = cluster.wait_for_exit(*members, timeout=TIMEOUT_SECONDS)
    assert set(exit_codes) == {0}, "\n".join(node.read_log() for node in members)


def read_steps(directory, group_size):
    """Return the contributors' records of each saved step, with the samples of all ranks."""
    steps, *others = (read_saved_steps(directory, rank) for rank in range(group_size))
    for other in others:
        for step, other_step in zip(steps, other, strict=True):
            for record, addition in zip(step["batches"], other_step["batches"], strict=True):
                for samples, added in zip(record["samples"], addition["samples"], strict=True):
                    samples += added
    saved_records = (
        r for path in directory.glob("records-*-0.jsonl") for r in read_json_lines(path)
    )
    announced = {(r["step"], r["group"]) for r in saved_records if "batches" in r}
    return [
        [r | {"is_announced": (r["step"], r["group"]) in announced} for r in step["batches"]]
        for step in steps
    ]


def train_plain_diloco(steps, fragment_count, width, has_norm):
    """Return the global weights after each step. A new process has a new inner optimizer.

    The loop's final step synchronizes all fragments. A job with faults is stopped before that.
    """
    model, members, results = worker.create_model(width, has_norm), {}, []
    outer = worker.create_optimizers(model)[1]
    for step_index, records in enumerate(steps):
        prefix = f"{step_index % 4}." if fragment_count == 4 else ""
        prefix = "" if records[0]["is_final"] else prefix
        names = [name for name, _ in model.named_parameters() if name.startswith(prefix)]
        states = []
        for record in records:
            if record["pid"] not in members:
                local = worker.create_model(width, has_norm)
                members[record["pid"]] = [local, worker.create_optimizers(local)[0], None, []]
            local, inner, expected_index, stale_names = member = members[record["pid"]]
            state = model.state_dict()
            if expected_index == step_index:
                state = {name: state[name] for name in [*stale_names, *dict(model.named_buffers())]}
            local.load_state_dict(state, strict=False)
            inner_state = copy.deepcopy(inner.state_dict())
            first_index = step_index * len(record["samples"]) + 1
            for index, samples in enumerate(record["samples"], first_index):
                worker.run_local_step(local, inner, index, torch.tensor(samples), width)
            member[2:] = step_index + 1, names
            if not record["is_announced"]:  # The group was removed, and has healed past this step.
                inner.load_state_dict(inner_state)
                member[2] = None
            states.append(local.state_dict())
        outer.zero_grad()
        for name in names:
            parameter = model.get_parameter(name)
            parameter.grad = sum(parameter.detach() - state[name] for state in states) / len(states)
        outer.step()
        for name, buffer in model.named_buffers():
            buffer.copy_(sum(state[name] for state in states) / len(states))
        results.append(worker.read_weights(model))
    return results


def assert_plain_result(directory, steps, fragment_count, width, has_norm):
    batches = [batch for records in steps for record in records for batch in record["samples"]]
    step_lengths = {len(record["samples"]) for records in steps for record in records}
    assert step_lengths == {worker.SYNC_EVERY // fragment_count}
    assert (
        len({sample for batch in batches for sample in batch}) == len(batches) * worker.BATCH_SIZE
    )
    expected = train_plain_diloco(steps, fragment_count, width, has_norm)
    for pattern, weights in {"final-*.pt": expected[-1], "saved-2-*.pt": expected[1]}.items():
        paths = list(directory.glob(pattern))
        assert paths
        for path in paths:
            torch.testing.assert_close(torch.load(path), weights, rtol=0, atol=1e-9)


@pytest.mark.parametrize(("fragment_count", "group_size"), [(1, 1), (4, 1), (1, 2), (4, 2)])
def test_equals_a_plain_implementation(tmp_path, fragment_count, group_size):
    options = {"fragment_count": fragment_count, "width": 185, "has_norm": group_size == 1}
    with create_cluster(tmp_path, 2, group_size, has_faults=False, **options) as cluster:
        cluster.start_all()
        wait_for_success(cluster, cluster.get_members(0, 1))
    steps = read_steps(tmp_path, group_size)
    assert sorted(record["batch"] for records in steps for record in records) == list(
        range(2 * worker.STEP_COUNT)
    )
    assert_plain_result(tmp_path, steps, **options)


@pytest.mark.parametrize(("fragment_count", "group_size"), [(1, 1), (4, 1), (4, 2)])
def test_survives_a_nan_a_kill_and_a_heal_onto_an_empty_disk(tmp_path, fragment_count, group_size):
    options = {"fragment_count": fragment_count, "width": 8, "has_norm": False}
    with create_cluster(tmp_path, 3, group_size, has_faults=True, **options) as cluster:
        cluster.start_all()
        killed = cluster.get_members(2)
        assert -9 in cluster.wait_for_exit(*killed, timeout=TIMEOUT_SECONDS), killed[0].read_log()
        cluster.restart(*killed, wipe=True)
        wait_for_success(cluster, cluster.get_members(0, 1, 2))
    steps = read_steps(tmp_path, group_size)
    assert len({r["pid"] for records in steps for r in records if r["group"] == 2}) == 2
    assert_plain_result(tmp_path, steps, **options)


@parametrize_trigger("keeps_step", False, True, "a group that misses a step restores its optimizer")
def test_removed_contributor_keeps_the_inner_step_of_its_saved_batches(tmp_path, keeps_step):
    """Group 2 contributes to a step, and is removed for its checksum before that step is saved."""
    options = {"fragment_count": 1, "width": 8, "has_norm": False}
    timeout_names = ("heartbeat_timeout", "link_timeout", "progress_timeout")
    service = {  # No other removal may occur, however slow a process is.
        "service_options": dict.fromkeys(timeout_names, TIMEOUT_SECONDS),
        "service_command": [sys.executable, "-c", SERVICE_WITHOUT_LATE_REMOVALS, "serve"],
    }
    with create_cluster(
        tmp_path, 3, 1, service, has_faults=True, diverges=True, **options
    ) as cluster:
        cluster.start_all()
        wait_for_success(cluster, cluster.get_members(0, 1, 2))
    steps = read_steps(tmp_path, 1)
    contributors = steps[int((tmp_path / "diverged-step.txt").read_text()) - 1]
    assert [record["group"] for record in contributors if not record["is_announced"]] == [2]
    if keeps_step:
        steps = [[record | {"is_announced": True} for record in records] for records in steps]
    expected, actual = (
        train_plain_diloco(steps, **options)[-1],
        torch.load(tmp_path / "final-0-0.pt"),
    )
    difference = max(float((actual[name] - expected[name]).abs().max()) for name in expected)
    check_promise(difference <= 1e-9, difference)


def measure_step_bytes(directory, fragment_count):
    """Return what a member receives in a step, and its largest update before the final one."""
    options = {"fragment_count": fragment_count, "width": 400, "has_norm": False}
    with create_cluster(directory, 2, has_faults=False, **options) as cluster:
        cluster.start_all()
        wait_for_success(cluster, cluster.get_members(0, 1))
    (path,) = cluster.history_directory.glob("group-0-rank-0-*.jsonl")
    messages = [event["body"] for event in read_json_lines(path)[1:]]
    update_bytes = [m.get("update_bytes", 0) for m in messages if m.get("type") == "Applied"]
    shutil.rmtree(directory / "data")
    return int((directory / "received-0.txt").read_text()) / worker.STEP_COUNT, max(
        update_bytes[:-1]
    )


def test_one_fragment_of_four_costs_a_quarter_of_the_traffic_and_of_the_log(tmp_path):
    whole, fragment = (measure_step_bytes(tmp_path / str(count), count) for count in (1, 4))
    assert whole == pytest.approx([4 * 400 * 401 * 8] * 2, rel=0.03)
    # The final step has all fragments.
    mean_fraction = ((worker.STEP_COUNT - 1) / 4 + 1) / worker.STEP_COUNT
    assert fragment == pytest.approx([whole[0] * mean_fraction, whole[1] / 4], rel=0.03)


def test_default_fragments_are_balanced():
    parameters = {f"p{size}": torch.empty(size) for size in (1, 2, 3, 4, 5, 6, 7, 8)}
    partition = partition_parameters(parameters, 4)
    assert [sum(len(parameters[name]) for name in names) for names in partition] == [9] * 4


def create_arguments(**changes):
    model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2))
    arguments = {
        "model": model,
        "inner_optimizer": AdamW(model.parameters()),
        "outer_optimizer": SGD(model.parameters()),
        "sync_every": 4,
    }
    return arguments | {name: change(arguments) for name, change in changes.items()}


@pytest.mark.parametrize(
    ("name", "change", "message"),
    [
        ("sync_every", lambda _: 0, "sync_every=0 must be a positive multiple"),
        ("fragments", lambda _: 3, "sync_every=4 must be a positive multiple .* 3"),
        ("fragments", lambda _: 5, "fragments=5 must be between 1 and"),
        ("fragments", lambda a: [a["model"][0]], "'1.bias' is in 0 fragments"),
        ("fragments", lambda a: [a["model"], a["model"][0]], "'0.bias' is in 2 fragments"),
        ("fragments", lambda a: [a["model"], nn.ReLU()], r"fragments\[1\] has no trained"),
        ("fragments", lambda a: list(a["model"].parameters()), "must be an int, or a list"),
        ("outer_optimizer", lambda a: a["inner_optimizer"], "different objects"),
        ("outer_optimizer", lambda a: SGD(a["model"][0].parameters()), "in only one of"),
        ("outer_optimizer", lambda _: SGD(nn.Linear(2, 2).parameters()), "not in the model"),
        ("inner_optimizer", lambda a: StepLR(a["inner_optimizer"], 1).optimizer, "has a scheduler"),
        ("max_grad_norm", lambda _: 1.0, "call clip_grad_norm_"),
        ("warmup_check", lambda _: True, "does not support warmup_check"),
    ],
)
def test_refuses_invalid_arguments(name, change, message):
    with pytest.raises(ConfigurationError, match=message):
        DiLoCo(**create_arguments(**{name: change}))
