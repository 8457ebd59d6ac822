"""The jobs that a verification runs, and its verdict."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from epochfence.errors import ConfigurationError
from epochfence.launcher.errors import CommandError, ExitCode
from epochfence.launcher.verification.comparison import Difference, Trace, find_first_difference
from epochfence.launcher.verification.trial import Trial, TrialSettings, UndeclaredStateError

DEFAULT_KILL_STEP = 7
"""A prime number, since a counter that restarts at a multiple of its period has no effect."""


@dataclass(frozen=True)
class Verdict:
    exit_code: ExitCode
    text: str


def _compare_traces(expected: Trace, actual: Trace) -> Difference | None:
    difference = find_first_difference(expected, actual)
    if difference and difference.has_other_batches:
        raise CommandError(
            f"the jobs are not comparable, since {difference.description}; a gradient may have "
            "been rejected, so pass another --kill-after or --groups=1"
        )
    return difference


def _report_nondeterminism(difference: Difference) -> Verdict:
    return Verdict(
        ExitCode.NONDETERMINISTIC,
        f"NONDETERMINISTIC: two jobs differ without any restart.\n{difference.description}\n"
        "Undeclared state cannot be told from this noise. Derive random numbers from "
        "step.batch_index, use deterministic kernels, and keep times out of the state.",
    )


def _report_undeclared_state(difference: Difference, kill_step: int) -> Verdict:
    return Verdict(
        ExitCode.UNDECLARED_STATE,
        f"UNDECLARED STATE: two uninterrupted jobs agree, but one that resumed after step "
        f"{kill_step} does not.\n{difference.description}\n"
        "A step depends on a value that a restart loses, such as a counter, a random generator, a "
        "module attribute or a non-persistent buffer. Derive it from the job's step or batch "
        "index, or add it to the saved state.",
    )


def _choose_kill_steps(requested: Sequence[int], last_step: int) -> list[int]:
    steps = sorted(set(requested)) or [max(1, min(DEFAULT_KILL_STEP, last_step // 2))]
    if steps[-1] >= last_step:
        raise ConfigurationError(
            f"the program ended after {max(0, last_step)} saved steps, but a kill after step "
            f"{steps[-1]} needs at least {steps[-1] + 1}"
        )
    return steps


def verify_resumption(
    settings: TrialSettings,
    step_count: int,
    requested_kill_steps: Sequence[int],
    report_progress: Callable[[str], None],
) -> Verdict:
    """Raises CommandError if a job fails, and ConfigurationError if the program is too short."""
    report_progress(f"running an uninterrupted job up to step {step_count}")
    try:
        expected = Trial(settings, "uninterrupted").run_until(step_count)
    except UndeclaredStateError as error:
        text = f"UNDECLARED STATE: the uninterrupted job was refused.\n{error}"
        return Verdict(ExitCode.UNDECLARED_STATE, text)
    kill_steps = _choose_kill_steps(requested_kill_steps, len(expected) - 1)

    report_progress(f"running a second job, which is killed after step {kill_steps[0]}")
    resumed = Trial(settings, "resumed")
    actual = resumed.run_until(kill_steps[0])
    if difference := _compare_traces(expected[: kill_steps[0] + 1], actual):
        return _report_nondeterminism(difference)

    for kill_step, last_step in zip(kill_steps, [*kill_steps[1:], step_count], strict=True):
        report_progress(f"resuming it from step {kill_step} up to step {last_step}")
        try:
            actual = resumed.run_until(last_step)
        except UndeclaredStateError as error:
            text = f"UNDECLARED STATE: the resume after step {kill_step} was refused.\n{error}"
            return Verdict(ExitCode.UNDECLARED_STATE, text)
        if difference := _compare_traces(expected[: last_step + 1], actual):
            report_progress(f"repeating the uninterrupted job up to step {difference.step}")
            repeated = Trial(settings, "repeated").run_until(difference.step)
            if noise := _compare_traces(expected[: difference.step + 1], repeated):
                return _report_nondeterminism(noise)
            return _report_undeclared_state(difference, kill_step)
    return Verdict(
        ExitCode.SUCCESS,
        f"OK: steps 0 to {len(expected) - 1} are identical with and without a kill after step "
        f"{', '.join(map(str, kill_steps))}.",
    )
