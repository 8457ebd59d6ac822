"""The part of a recovery that decides on an upload, and makes it the head of a new job id."""

from collections.abc import Set

from msgspec.structs import replace

from epochfence.protocol.records import EpochRecord
from epochfence.protocol.uploads import Upload
from epochfence.quorum.failover.generations import start_generation
from epochfence.quorum.replication import restore_points, transfers
from epochfence.quorum.state import JobState, format_groups
from epochfence.quorum.store import index as store_index
from epochfence.quorum.store import resume, witness
from epochfence.recovery.head import JobHead


def _has_no_disk(state: JobState, disks: JobHead) -> bool:
    return resume.has_no_disk(state, disks.epoch.job if disks.epoch else None)


def _is_ahead(state: JobState, upload: Upload, disks: JobHead) -> bool:
    if disks.epoch is None or (disks.commit is None and _has_no_disk(state, disks)):
        return True
    return resume.is_upload_ahead(upload, disks.epoch, disks.commit, disks.proposals)


def find_replacing_upload(state: JobState, disks: JobHead) -> Upload | None:
    """Return the upload from which a forced recovery continues, since the disks have less."""
    upload = resume.find_newest_upload(state, disks.epoch)
    return (
        upload
        if upload and (_has_no_disk(state, disks) or _is_ahead(state, upload, disks))
        else None
    )


def describe_obstacle(
    state: JobState, disks: JobHead, groups: Set[int], missing_proof: str | None
) -> str | None:
    """Return `missing_proof`, or what the recovery waits for if the store has more steps."""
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
    is_sealed = resume.is_sealed_at(state, upload, disks.epoch, disks.commit)
    if not (is_sealed or state.options.allow_upload_rollback):
        return resume.describe_unsealed_upload(state, upload)
    waiting = (
        f"waiting for {format_groups(absent)}" if absent else store_index.describe_request(state)
    )
    return f"the job resumes from step {upload.step} in {state.store.view.url}; {waiting}"


def _choose_upload(state: JobState, disks: JobHead, groups: Set[int]) -> Upload | None:
    replacing = find_replacing_upload(state, disks)
    if replacing and (index := state.store.view.index) and index.term > state.term:
        state.store.require_term(index.term)  # After a force, a new term would cancel it.
    if state.recovery.is_forced:
        return replacing
    upload = resume.find_newest_upload(state, disks.epoch)
    if upload is None:
        return None
    job = resume.choose_size(state, upload, disks.epoch)
    if resume.is_sealed_at(state, upload, disks.epoch, disks.commit):
        return upload if resume.have_groups_arrived(state, job, groups) else None
    has_all_groups = groups >= set(range(job.group_count))
    return replacing if state.options.allow_upload_rollback and has_all_groups else None


def select_upload(state: JobState, disks: JobHead, groups: Set[int]) -> Upload | None:
    """Call this if the disks give no proof. The caller then needs `claim_store`."""
    if state.recovery.is_automatic or not state.store.view.is_known or not groups:
        return None
    return _choose_upload(state, disks, groups)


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


def recover_from_upload(state: JobState, upload: Upload, disks: JobHead) -> None:
    epoch, index = upload.epoch, state.store.view.index
    assert index is not None
    state.recovery.waive_proof()
    state.recovery.mark_complete(state.now)
    state.history.reserve_epoch_numbers((epoch, index.epoch, disks.epoch, *disks.proposals))
    transfers.abort_all_transfers(state, f"the job resumes from the upload of step {upload.step}")
    if epoch != state.epoch:
        state.append_record(epoch)
    state.history.set_revision(resume.create_revision(upload))
    state.append_record(upload.commit)
    state.history.recover_epoch(epoch, upload.commit, [], state.now)
    state.adopt_size(epoch.job)
    state.checkpoints.record_holders(epoch.holders)
    restore_points.recover_points(state, epoch, state.recovery.reports.values())
    _start_new_id(state, upload, disks.epoch)


def review_lost_disks(state: JobState) -> None:
    """Handle groups that return without their disks to a service that has kept running."""
    if state.store.view.index is None:
        return
    if upload := resume.find_sealed_head(state):
        assert state.commit is not None
        commit = replace(state.commit, checkpoint=upload.snapshot, has_head_checkpoint=False)
        state.history.amend_commit(commit)
        state.recovery.waive_proof()
        transfers.abort_all_transfers(state, "the job resumes from its upload")
        _start_new_id(state, upload, state.epoch)
    elif resume.needs_new_recovery(state):
        state.store.require_term(state.term)
