"""A job with a killed group trains what torchtitan's own Trainer does at the same global batch."""

import json
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
from torchtitan_trainer.support import CONFIG_OPTION

PROGRAM = Path(__file__).with_name("program.py")
STEP_COUNT, KILL_STEP = 5, 3
VALIDATION_KEY = "validation_metrics/loss"
COMPARED_KEYS = {"loss_metrics/global_avg_loss", "grad_norm", "lr", "n_tokens_seen", VALIDATION_KEY}
DEEPSEEK = "--model.name=deepseek_v3"
PIPELINE = "--parallelism.pipeline_parallel_degree=2"
VALIDATION = (
    "--validation.enable",
    "--validation.dataset=c4_test",
    "--validation.dataset_path=assets/corpus",
    "--validation.seq_len=32",
    "--validation.steps=1",
    f"--validation.freq={STEP_COUNT}",
)


@dataclass
class Case:
    reference_rank_count: int
    group_size: int
    batches_per_step: int
    stream_count: int | None = None
    """1 gives the samples that the reference accumulates, instead of those of further ranks."""
    arguments: tuple[str, ...] = ()
    job_arguments: tuple[str, ...] = ()
    group_count: int = 2
    """Of two groups, the killed one is restarted. Of three, the others take over its batches."""
    audit_interval: int = 0
    does_reference_rewind: bool = True
    """Otherwise, the reference validates as unmodified torchtitan does."""


CASES = {
    "llama_tensor_parallel": Case(
        2, 2, 2, job_arguments=("--parallelism.tensor_parallel_degree=2",)
    ),
    "llama_sharded_with_validation": Case(2, 2, 2, 1, VALIDATION),
    "llama_audited": Case(1, 1, 2, 1, VALIDATION, audit_interval=STEP_COUNT),
    "deepseek_with_a_lost_group": Case(1, 1, 5, 1, (DEEPSEEK,), group_count=3),
    "deepseek_expert_parallel": Case(
        2, 2, 2, 1, (DEEPSEEK, "--parallelism.expert_parallel_degree=2")
    ),
    "deepseek_pipeline": Case(2, 2, 2, 1, (DEEPSEEK, PIPELINE)),
}


def read_records(directory, group):
    logs, tensors = {}, {}
    for path in directory.glob(f"records-{group}-*.jsonl"):
        for record in map(json.loads, path.read_text().splitlines()):
            if record["kind"] == "log":
                logs.setdefault(record["step"], {}).update(record)
            else:
                tensors[record["name"]] = record["values"]
    return logs, tensors


def run_case(workspace, case):
    is_model_parallel = PIPELINE in case.arguments or case.job_arguments
    batch_size = 2 * (1 if is_model_parallel else case.group_size)
    arguments = [
        CONFIG_OPTION,
        f"--training.global_batch_size={batch_size * case.batches_per_step}",
        f"--training.steps={STEP_COUNT}",
        "--metrics.log_freq=1",
        *case.arguments,
    ]
    settings = {
        **vars(case),
        "kill_step": KILL_STEP,
        "reference_arguments": arguments,
        "arguments": [*arguments, *case.job_arguments],
    }
    _, quorum = workspace.start_service(
        case.group_count,
        f"--batches-per-step={case.batches_per_step}",
        f"--audit-interval={case.audit_interval}",
        "--heartbeat-timeout=60",
    )
    environment = {"EPOCHFENCE_QUORUM": quorum, "EPOCHFENCE_DATA_DIR": "data"}
    program = workspace.start_program(
        sys.executable, PROGRAM, json.dumps(settings), environment=environment
    )
    assert program.process.wait(280) == 0, program.stderr


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_job_equals_torchtitan_through_a_kill(workspace, case):
    run_case(workspace, case)
    assert (workspace.directory / "killed").exists()
    expected_logs, expected_tensors = read_records(workspace.directory, "reference")
    assert (VALIDATION_KEY in expected_logs[STEP_COUNT]) == (case.arguments == VALIDATION)
    biases = [values for name, values in expected_tensors.items() if "expert_bias" in name]
    assert bool(biases) == (DEEPSEEK in case.arguments)
    assert all(map(np.any, biases))
    for group in (0, case.group_count - 1):
        logs, tensors = read_records(workspace.directory, group)
        assert group == 1 or logs.keys() == expected_logs.keys()
        for step, log in logs.items():
            for key in COMPARED_KEYS & expected_logs[step].keys():
                assert log[key] == pytest.approx(expected_logs[step][key], rel=1e-4), (step, key)
            if not case.job_arguments:  # It counts the tokens of one data-parallel rank.
                assert log["ntokens_seen"] == expected_logs[step]["ntokens_seen"]
        assert tensors.keys() == expected_tensors.keys()
        for name, expected in expected_tensors.items():
            tolerance = 0 if "expert_bias" in name else 1e-4
            np.testing.assert_allclose(tensors[name], expected, atol=tolerance, err_msg=name)
