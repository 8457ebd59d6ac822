"""The part of a recovery that decides on an upload, and makes it the head of a new job id."""

from collections.abc import Set

from msgspec.structs import replace

from epochfence.protocol.records import CommitRecord, EpochRecord
from epochfence.protocol.uploads import Upload
from epochfence.quorum.epochs.quorums import FORCE_COMMAND
from epochfence.quorum.failover.generations import start_generation
from epochfence.quorum.replication import restore_points, transfers
from epochfence.quorum.state import JobState, format_groups
from epochfence.quorum.store import index as store_index
from epochfence.quorum.store import resume, witness
from epochfence.recovery.head import JobHead

INDEX_WAIT_SECONDS = 10.0
"""A job with `no_witness` waits at most this long after the start of a term for the index."""


def _has_no_disk(state: JobState, disks: JobHead) -> bool:
    return resume.has_no_disk(state, disks.epoch.job if disks.epoch else None)


def _is_ahead(state: JobState, upload: Upload, disks: JobHead) -> bool:
    if disks.epoch is None or (disks.commit is None and _has_no_disk(state, disks)):
        return True
    return resume.is_upload_ahead(upload, disks)


def _has_forked(upload: Upload, disks: JobHead) -> bool:
    """Return whether the upload and the disks each have a saved step that the other lacks."""
    return resume.has_diverged_from_upload(upload, disks) and resume.is_upload_ahead(upload, disks)


def find_replacing_upload(state: JobState, disks: JobHead) -> Upload | None:
    """Return the upload from which a forced recovery continues, since the disks have less."""
    upload = resume.find_newest_upload(state, disks.epoch)
    return (
        upload
        if upload and (_has_no_disk(state, disks) or _is_ahead(state, upload, disks))
        else None
    )


def _find_identity_error(state: JobState, upload: Upload, disks: JobHead) -> str | None:
    """Without any record of the job, only its run id shows that this deployment is that job's."""
    job, run_id, recovery = upload.epoch.job, state.settings.run_id, state.recovery
    is_known = disks.epoch or any(report.job_id for report in recovery.reports.values())
    if is_known or job.job_id in recovery.pool_jobs or job.run_id in ("", run_id):
        return None
    return (
        f"{state.store.view.url} belongs to job {job.full_id} with run id {job.run_id!r}, but "
        f"this service has run id {run_id!r} and no disk has that job; to resume it, pass "
        f"--run-id={job.run_id} to the service and all launchers; a new job needs its own "
        "--checkpoint-url"
    )


def _may_abandon_steps(state: JobState, disks: JobHead) -> bool:
    """The option covers lost disks, but not those that a machine has in another directory."""
    has_stored_group = any(r.stored_group is not None for r in state.recovery.reports.values())
    has_pool_disk = state.recovery.has_pool_disk and _has_no_disk(state, disks)
    return state.options.allow_upload_rollback and not (has_stored_group or has_pool_disk)


def _describe_replaced_store(state: JobState, disks: JobHead) -> str | None:
    upload = store_index.get_newest_upload(state)
    if not (upload and disks.epoch and store_index.is_store_replaced(state)):
        return None
    if upload.epoch.job.job_id != disks.epoch.job.job_id or not resume.is_upload_ahead(
        upload, disks
    ):
        return None
    return (
        f"the job's previous store {state.store.view.url} has its step {upload.step}, which the "
        f"reporting disks lack; {FORCE_COMMAND} continues from the disks, and abandons that step"
    )


def describe_obstacle(
    state: JobState, disks: JobHead, groups: Set[int], missing_proof: str | None
) -> str | None:
    """Return `missing_proof`, or what the recovery waits for if the store has more steps."""
    if replaced_store := _describe_replaced_store(state, disks):
        state.store.set_awaited(not state.recovery.is_rehearsal)
        return replaced_store
    upload = find_replacing_upload(state, disks)
    if upload is None or not (missing_proof or _is_ahead(state, upload, disks)):
        view = state.store.view
        if (
            missing_proof
            and not state.recovery.is_rehearsal
            and view.url
            and not view.is_known
            and state.recovery.reports
        ):
            waiting = store_index.describe_request(state)
            if _has_no_disk(state, disks) and waiting not in missing_proof:
                return f"{missing_proof}; {waiting}"
        return missing_proof
    state.store.set_awaited(missing_proof is None and not state.recovery.is_rehearsal)
    absent = set(range(resume.choose_size(state, upload, disks.epoch).group_count)) - groups
    is_sealed = resume.is_sealed_at(state, upload, disks)
    if identity_error := _find_identity_error(state, upload, disks):
        return identity_error
    if disks.commit and _has_forked(upload, disks):
        return resume.describe_diverged_upload(state, upload, disks.commit.value.step)
    if not (is_sealed or _may_abandon_steps(state, disks)):
        if state.options.allow_upload_rollback:
            return (
                "a machine stores a directory of the job that no group has reported, so the job "
                f"does not return to step {upload.step} in {state.store.view.url}; waiting for "
                f"each member to start on the machine with its directory, or for {FORCE_COMMAND}"
            )
        return resume.describe_unsealed_upload(state, upload)
    waiting = (
        f"waiting for {format_groups(absent)}" if absent else store_index.describe_request(state)
    )
    return f"the job resumes from step {upload.step} in {state.store.view.url}; {waiting}"


def _choose_upload(state: JobState, disks: JobHead, groups: Set[int]) -> Upload | None:
    replacing = find_replacing_upload(state, disks)
    index = state.store.view.index
    if index and (replacing or index.is_sealed) and index.term > state.term:
        state.store.require_term(index.term)  # After a force, a new term would cancel it.
    if state.recovery.is_forced:
        return replacing
    upload = resume.find_newest_upload(state, disks.epoch)
    if upload is None or _find_identity_error(state, upload, disks) or _has_forked(upload, disks):
        return None
    job = resume.choose_size(state, upload, disks.epoch)
    if resume.is_sealed_at(state, upload, disks):
        return upload if resume.have_groups_arrived(state, job, groups) else None
    has_all_groups = groups >= set(range(job.group_count))
    return replacing if _may_abandon_steps(state, disks) and has_all_groups else None


def select_upload(state: JobState, disks: JobHead, groups: Set[int]) -> Upload | None:
    """Call this if the disks give no proof. The caller then needs `claim_store`."""
    if state.recovery.is_automatic or not state.store.view.is_known or not groups:
        return None
    return _choose_upload(state, disks, groups)


def find_missing_index(state: JobState, disks: JobHead, groups: Set[int]) -> str | None:
    """Return why disks that may all be old wait for a store that is not their witness."""
    view, recovery = state.store.view, state.recovery
    if disks.epoch is None or recovery.is_rehearsal or view.url is None or view.is_known:
        return None
    if not recovery.needs_index and any(recovery.reports[g].has_current_disk for g in groups):
        return None
    settings = store_index.get_store_settings(state, disks.epoch.job)
    text = f"the store may have later steps than the disks: {store_index.describe_request(state)}"
    if recovery.needs_index or (settings and settings.uses_witness):
        text += f"; or for {store_index.FORCE_WITHOUT_STORE}"
    elif view.error or state.has_reached(deadline := state.started_at + INDEX_WAIT_SECONDS):
        return None  # `review_newest_upload` stops the job if a later answer has such a step.
    else:
        recovery.set_index_deadline(deadline)
    state.store.set_awaited(True)
    return text


def claim_store(state: JobState, upload: Upload) -> bool:
    """Once the index has this term, no other service can remove its seal or add an upload."""
    is_claimed = witness.claim_index(state, upload.epoch.job)
    if not is_claimed:
        state.recovery.wait_for_proof(store_index.describe_request(state))
    return is_claimed


def _start_new_id(state: JobState, upload: Upload, known: EpochRecord | None) -> None:
    assert state.epoch is not None and state.commit is not None
    state.checkpoints.adopt_checkpoint(state.commit.checkpoint, needs_repair=True)
    state.history.adopt_step(None)
    restore_points.recover_reported_points(state)
    job = resume.choose_size(state, upload, known)
    if known:
        generation = max(job.generation, known.job.generation)
        job = replace(job, generation=generation, id_offset=max(job.id_offset, known.job.id_offset))
    start_generation(state, job=replace(job, store=store_index.name_witness(state, job)))
    state.store.start_resume(upload)
    assert state.job is not None
    text = (
        f"job {upload.epoch.job.full_id} resumes as job {state.job.full_id} from the upload of "
        f"step {upload.step} in {state.store.view.url}"
    )
    state.add_incident("forced_recovery", text, delays_step=False)
    state.add_notice(text)


def _continue_announced_run(state: JobState, commit: CommitRecord) -> CommitRecord:
    """Another deployment counts its own runs, so their ends do not apply to these processes."""
    number = state.recovery.announced_run
    is_own_step = state.commit is not None and state.commit.value == commit.value
    if number is None or is_own_step or number >= commit.run_number + commit.is_final:
        return commit
    if commit.is_final:
        commit = replace(commit, stage_start_step=commit.value.step)
    return replace(commit, run_number=number, is_final=False, is_stopped=False)


def recover_from_upload(state: JobState, upload: Upload, disks: JobHead) -> None:
    epoch, index = upload.epoch, state.store.view.index
    assert index is not None
    state.recovery.waive_proof()
    state.recovery.mark_complete(state.now)
    state.history.reserve_epoch_numbers((epoch, index.epoch, disks.epoch, *disks.proposals))
    transfers.abort_all_transfers(state, f"the job resumes from the upload of step {upload.step}")
    for group in state.groups:
        group.heal.retain_snapshot(None)  # No update log leads from it to the upload.
    commit = _continue_announced_run(state, upload.commit)
    if epoch != state.epoch:
        state.append_record(epoch)
    state.history.set_revision(resume.create_revision(upload))
    state.append_record(commit)
    state.history.recover_epoch(epoch, commit, [], state.now)
    state.adopt_size(epoch.job)
    state.checkpoints.record_holders(epoch.holders)
    _start_new_id(state, upload, disks.epoch)


def review_newest_upload(state: JobState) -> None:
    """Repeat the recovery if the store has a step that the running history lacks."""
    epoch, upload = state.epoch, resume.find_newest_upload(state, state.epoch)
    if not (epoch and upload) or upload.epoch.job.history_key != epoch.job.history_key:
        return
    head = JobHead(epoch, state.history.logged_commit, [], adopted=state.adopted)
    if resume.is_upload_ahead(upload, head):
        text = f"{state.store.view.url} has a step {upload.step} that this history lacks"
        state.add_notice(f"{text}, so the recovery is repeated", is_warning=True)
        state.recovery.require_index()
        state.store.require_term(state.term)


def require_recovery_for_later_upload(state: JobState) -> str | None:
    """Repeat a complete recovery, and return why, if a later term has uploaded another step.

    A force would otherwise take the index over, and its retention would delete that upload.
    """
    if not (state.is_recovered and state.epoch and store_index.is_term_superseded(state)):
        return None
    upload, view = resume.find_newest_upload(state, state.epoch), state.store.view
    head = JobHead(state.epoch, state.history.logged_commit, [], adopted=state.adopted)
    if not (upload and view.index and resume.is_upload_ahead(upload, head)):
        return None
    state.store.require_term(view.index.term)
    state.request_advance()
    return (
        f"another service has uploaded step {upload.step} to {view.url}, so the recovery is "
        "repeated; run the command again if the job stays stalled"
    )


def review_lost_disks(state: JobState) -> None:
    """Handle groups that return without their disks to a service that has kept running."""
    if state.store.view.index is None:
        return
    resume.record_arrivals(state)
    if upload := resume.find_sealed_head(state):
        # Another deployment may have continued the job since this service read the index.
        since = max(state.store.last_arrival_at, state.now - store_index.REFRESH_SECONDS)
        if not store_index.probe_index(state, since):
            return
        assert state.commit is not None
        commit = replace(state.commit, checkpoint=upload.snapshot, has_head_checkpoint=False)
        state.history.amend_commit(commit)
        state.recovery.waive_proof()
        transfers.abort_all_transfers(state, "the job resumes from its upload")
        _start_new_id(state, upload, state.epoch)
    elif resume.needs_new_recovery(state):
        state.store.require_term(resume.find_later_seal_term(state) or state.term)
