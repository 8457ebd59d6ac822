"""Sessions of voters. Their reports and syncs count in the proofs, but no epoch admits them."""

from epochfence.protocol.service_messages import Hello, Report, Welcome
from epochfence.quorum.admission import sessions
from epochfence.quorum.effects import Close
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.replication.restore_points import synchronize_points
from epochfence.quorum.state import JobState
from epochfence.quorum.state.voters import Voter


def close_session(state: JobState, group: int) -> None:
    if voter := state.voters.remove_voter(group):
        state.add_effect(Close(voter.connection))
        sessions.withdraw_report(state, group)


def _is_group_represented(state: JobState, hello: Hello) -> bool:
    group, known = state.groups[hello.group], state.voters.get_voter(hello.group)
    if group.is_member or sessions.is_duplicate(state, group, hello):
        return True
    if known is None or not state.is_voter_responsive(known):
        return False
    is_other_address = hello.is_probe and hello.term == state.term
    return is_other_address or known.hello.process_id != hello.process_id


def open_session(state: JobState, connection: int, hello: Hello) -> None:
    if _is_group_represented(state, hello):
        state.add_effect(Close(connection))
        return
    if (group := state.groups[hello.group]).session.connection is not None:
        state.add_effect(Close(group.session.connection))
        sessions.close_session(state, group)
    close_session(state, hello.group)
    state.voters.add_voter(Voter(connection, hello, state.now))
    welcome = Welcome(state.term, None, state.settings.heartbeat_timeout)
    state.send_reply(connection, welcome, is_last=False)


def handle_report(state: JobState, group: int, report: Report) -> None:
    sessions.add_report(state, group, report)
    if state.is_recovered:
        _synchronize_voter(state, group)


def _synchronize_voter(state: JobState, group_id: int) -> None:
    group, report = state.groups[group_id], state.recovery.reports[group_id]
    if sessions.check_report(state, group, report):
        close_session(state, group_id)
        return
    sessions.apply_report(state, group, report)
    synchronize_points(state, group, report.membership.restore_points)
    remove_member(state, group, "has no processes, and waits for another machine")


def synchronize_voters(state: JobState) -> None:
    for voter in state.voters.iter_reported():
        _synchronize_voter(state, voter.hello.group)
