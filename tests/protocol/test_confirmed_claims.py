"""A checksum that two groups acknowledged is no flipped bit, so no epoch may replace it."""

from types import SimpleNamespace

from epochfence.protocol.adoption import can_save_value, confirm_claims, find_adopted_step
from epochfence.protocol.records import Acknowledgement, ProgressRecord, StepValue


def create_value(checksum):
    return StepValue(1, (checksum,), ("update",))


def adopt_acknowledgements(*checksums):
    epoch = SimpleNamespace(number=1, groups=(0, 1, 2), adopted=None, base_commit=None)
    records = [ProgressRecord(None, Acknowledgement(create_value(c), 1, 0, 0)) for c in checksums]
    adopted = find_adopted_step(epoch, 0, records, None)
    for group, checksum in enumerate(checksums):
        adopted = confirm_claims(adopted, group, create_value(checksum))
    return adopted


def test_checksum_of_two_acknowledgements_is_not_replaced():
    adopted = adopt_acknowledgements("saved", "saved")
    assert can_save_value(adopted, create_value("saved"), 3)
    assert not can_save_value(adopted, create_value("changed"), 3)


def test_checksum_of_one_acknowledgement_is_replaced_by_groups_that_agree():
    assert can_save_value(adopt_acknowledgements("corrupt"), create_value("intact"), 2)
