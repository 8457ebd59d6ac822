"""Exports that are loaded into another sharding, or converted for `from_pretrained`."""

import subprocess
import sys

import pytest
import torch
import transformers
from torch_adapter import resharding_worker as worker

from epochfence import ConfigurationError
from epochfence.testing.cluster import Cluster
from epochfence.torch import load_export

TRAINING_SCRIPT = """
import sys, torch, transformers
from epochfence.checkpoint.export import export_from_service
from epochfence.torch import Replica
from pathlib import Path
directory = Path(sys.argv[1])
config = transformers.GPT2Config(vocab_size=32, n_positions=8, n_embd=8, n_layer=1, n_head=2)
config.save_pretrained(directory / "config")
model = transformers.GPT2LMHeadModel(config).bfloat16()
with Replica(model, torch.optim.AdamW(model.parameters(), 0.1)) as replica:
    for step in replica.iter_steps(2):
        tokens = torch.randint(32, (2, 8))
        model(tokens, labels=tokens).loss.backward()
        replica.submit_gradients()
    export_from_service(replica.settings.quorum, "", directory / "export", is_weights_only=True)
torch.save(model.state_dict(), directory / "weights.pt")
"""


def run_command(directory, group_size, *arguments):
    command = [sys.executable, *map(str, arguments)]
    directory.mkdir(exist_ok=True)
    with Cluster(directory, group_count=1, group_size=group_size, command=command) as cluster:
        cluster.start_all()
        members = cluster.get_members(0)
        assert set(cluster.wait_for_exit(*members, timeout=180)) == {0}, members[0].read_log()


def run_group(directory, kind, group_size, dtype="float32", source=""):
    run_command(directory, group_size, worker.__file__, directory, kind, dtype, source)
    return [torch.load(directory / f"result-{rank}.pt") for rank in range(group_size)]


def train_plain_model(step_count):
    model = worker.create_model()
    optimizer, scheduler = worker.create_optimizer(model)
    for samples in torch.arange(step_count * worker.GROUP_BATCH_SIZE).chunk(step_count):
        model(worker.create_inputs(samples)).square().mean().backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), worker.MAX_GRAD_NORM)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    return worker.copy_state(model, optimizer)


@pytest.mark.parametrize(
    ("dtype", "layouts"),
    [
        ("float32", [("tensor", 4), ("fsdp", 3), ("tensor", 2)]),
        ("float32", [("fsdp", 1), ("hsdp", 4), ("tensor", 4)]),
        ("bfloat16", [("fsdp", 2), ("tensor", 4), ("fsdp", 1)]),
    ],
)
def test_job_continues_with_another_sharding_and_group_size(tmp_path, dtype, layouts):
    source, state, samples = "", None, []
    for index, (kind, group_size) in enumerate(layouts):
        results = run_group(tmp_path / str(index), kind, group_size, dtype, source)
        for _, loaded_state, _ in results if source else ():
            torch.testing.assert_close(loaded_state, state, rtol=0, atol=0)
        samples += sorted({sample for rank_samples, _, _ in results for sample in rank_samples})
        source, state = tmp_path / str(index) / "export", results[0][2]
    step_count = len(layouts) * worker.STEP_COUNT
    assert samples == list(range(step_count * worker.GROUP_BATCH_SIZE))
    if dtype == "float32":
        torch.testing.assert_close(state, train_plain_model(step_count))


def test_pipeline_stages_are_clipped_and_exported_as_one_model(tmp_path):
    state = {k: v for _, _, stage in run_group(tmp_path, "pipeline", 2) for k, v in stage.items()}
    expected = train_plain_model(worker.STEP_COUNT)
    torch.testing.assert_close(state, expected, rtol=1e-4, atol=1e-9)
    model = worker.create_model()
    load_export(tmp_path / "export", model)
    assert all(torch.equal(tensor, state[name]) for name, tensor in model.state_dict().items())
    with pytest.raises(ConfigurationError, match="pipeline stages, load each with rank="):
        load_export(tmp_path / "export", model, *worker.create_optimizer(model))
    stage = worker.create_model()[2:]
    optimizer, scheduler = worker.create_optimizer(stage)
    load_export(tmp_path / "export", stage, optimizer, scheduler, rank=1)
    assert all(torch.equal(v, state[k]) for k, v in worker.copy_state(stage, optimizer).items())


def test_converted_export_is_read_by_from_pretrained(tmp_path):
    run_command(tmp_path, 1, "-c", TRAINING_SCRIPT, tmp_path)
    command = [sys.executable, "-m", "epochfence", "convert", "export", "-o", "a/b"]
    command += ["--config", "config"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert result.returncode and "pass --model-class" in result.stderr
    subprocess.run([*command, "--model-class", "GPT2LMHeadModel"], cwd=tmp_path, check=True)
    assert [path.name for path in (tmp_path / "a").iterdir()] == ["b"]
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "a/b", dtype="auto")
    expected = torch.load(tmp_path / "weights.pt")
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)
    with pytest.raises(ConfigurationError, match="is weights-only, so it has no optimizer state"):
        load_export(tmp_path / "export", model, torch.optim.AdamW(model.parameters()))
