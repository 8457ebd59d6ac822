"""An acknowledged checksum may have been saved, so no epoch may replace it."""

from types import SimpleNamespace

from epochfence.protocol.adoption import can_save_value, find_adopted_step
from epochfence.protocol.records import Acknowledgement, ProgressRecord, StepValue


def create_value(checksum):
    return StepValue(1, (checksum,), ("update",))


def adopt_acknowledgements(*checksums):
    epoch = SimpleNamespace(number=1, groups=(0, 1, 2), adopted=None, base_commit=None)
    records = [ProgressRecord(None, Acknowledgement(create_value(c), 1, 0, 0)) for c in checksums]
    return find_adopted_step(epoch, 0, records, None)


def test_checksum_of_two_acknowledgements_is_not_replaced():
    adopted = adopt_acknowledgements("saved", "saved")
    assert can_save_value(adopted, create_value("saved"))
    assert not can_save_value(adopted, create_value("changed"))


def test_checksum_of_one_acknowledgement_is_not_replaced():
    assert not can_save_value(adopt_acknowledgements("corrupt"), create_value("intact"))
