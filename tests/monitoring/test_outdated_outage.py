"""A service that restarts on an old incident history, while a standby has the current one."""

from epochfence.protocol.incidents import StepMark, TrainingClock
from epochfence.protocol.records import Term
from epochfence.quorum.incidents.history import IncidentHistory
from epochfence.quorum.incidents.tracker import IncidentTracker
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.state import JobState


def copy_history(source, destination):
    for record in source.list_changes():
        destination.merge_record(record)


def test_time_in_which_a_standby_saved_steps_is_no_outage():
    restarted = IncidentHistory([TrainingClock((1, 1), 100.0, StepMark(1100.0, 100, 1.0))])
    standby = IncidentHistory([TrainingClock((2, 1), 160.0, StepMark(1160.0, 160, 1.0))])
    tracker = IncidentTracker(restarted, 0, 1000.0)
    state = JobState(QuorumSettings(3, 2), Term(3, 1), [], 170.0)
    tracker.observe_state(state)
    copy_history(restarted, standby)
    copy_history(standby, restarted)
    state.set_time(171.0)
    tracker.observe_state(state)
    copy_history(restarted, standby)
    assert standby.get_summary(1171.0).totals["stall"].seconds_lost == 10


def test_takeover_counts_no_outage_in_which_steps_were_saved():
    restarted = IncidentHistory([TrainingClock((1, 1), 100.0, StepMark(1100.0, 100, 1.0))])
    standby = IncidentHistory([TrainingClock((2, 1), 160.0, StepMark(1160.0, 160, 1.0))])
    old, new = IncidentTracker(restarted, 0, 1000.0), IncidentTracker(standby, 100, 1000.0)
    old.observe_state(JobState(QuorumSettings(3, 2), Term(3, 1), [], 170.0))
    copy_history(restarted, standby)
    new.observe_state(JobState(QuorumSettings(3, 2), Term(4, 2), [], 171.0))
    old.observe_state(None)
    copy_history(restarted, standby)
    assert standby.get_summary(1171.0).totals["stall"].seconds_lost == 10
