"""Keeps the service's settings in the job's record, where every later service finds them."""

from msgspec.structs import replace

from epochfence.protocol.records import SettingsChange, SettingValue
from epochfence.quorum.settings import read_recorded_values
from epochfence.quorum.state import JobState


def _amend_last_commit(state: JobState, values: dict[str, SettingValue]) -> None:
    """A run without steps starts no epoch, but its groups sync the last commit as they leave."""
    if (commit := state.commit) and not state.history.rollback:
        version = commit.settings_change.version + 1 if commit.settings_change else 1
        change = SettingsChange(state.epoch_number, version, tuple(values.items()))
        state.amend_commit(replace(commit, settings_change=change))


def record_settings(state: JobState) -> None:
    """Start an epoch change if the job's record lacks the settings in force."""
    job, run_id = state.job, state.settings.run_id
    values = state.options.get_recorded_values()
    recorded = read_recorded_values(job) if job else {}
    if job is None or (recorded, job.run_id) == (values, run_id):
        return
    if job.settings:
        previous = {**recorded, "run_id": job.run_id}
        changes = ", ".join(
            f"{name} from {previous.get(name)!r} to {value!r}"
            for name, value in {**values, "run_id": run_id}.items()
            if previous.get(name) != value
        )
        cause = f"the service's options change {changes}"
        state.add_notice(cause, is_warning=recorded != values)
        state.change.add_cause(cause)
        if recorded != values:
            _amend_last_commit(state, values)
    elif not state.change.causes or any(group.has_reported for group in state.get_members()):
        return  # A new or upgraded job records them with the epoch that starts its run.
    state.history.configure_job(replace(job, settings=values, run_id=run_id))
    state.change.drop_proposal()
