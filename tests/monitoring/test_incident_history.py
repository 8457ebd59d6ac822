"""The history's bound, its merge and its file."""

import zlib
from datetime import UTC, datetime

import pytest

from epochfence.errors import StorageError
from epochfence.protocol.incidents import Incident, IncidentEntry, IncidentTotal, TrainingClock
from epochfence.quorum.incidents import file as incident_file
from epochfence.quorum.incidents.file import IncidentFile
from epochfence.quorum.incidents.history import MAX_INCIDENT_COUNT, IncidentHistory


def create_entry(index, seconds_lost=2.0, is_ongoing=False):
    time = datetime.fromtimestamp(1000 + index, UTC)
    incident = Incident("fault", time, 0, 0, "host", "line\nbreak", seconds_lost, 1, is_ongoing)
    return IncidentEntry(index, incident)


def copy_history(source, destination, after_sequence=0):
    for record in source.list_changes(after_sequence):
        destination.merge_record(record)
    destination.evict_oldest()


def test_totals_include_evicted_incidents_on_every_copy():
    active, standby, late_standby = (IncidentHistory() for _ in range(3))
    for first_index in range(0, 25_000, 1000):
        sequence = active.sequence
        for index in range(first_index, first_index + 1000):
            active.store_record(create_entry(index))
        active.evict_oldest()
        copy_history(active, standby, sequence)
        if first_index == 0:
            copy_history(active, late_standby)
    copy_history(late_standby, active)
    copy_history(active, late_standby)
    for history in (active, standby, late_standby):
        assert len(history.incidents) <= MAX_INCIDENT_COUNT
        assert history.get_summary(1e6).totals == {"fault": IncidentTotal(25_000, 50_000)}


def test_ended_incident_is_not_replaced_by_an_ongoing_copy():
    history = IncidentHistory([create_entry(1, 2.0)])
    history.merge_record(create_entry(1, 9.0, is_ongoing=True))
    assert history.list_changes() == [create_entry(1, 2.0)]


def test_corrupt_and_incomplete_lines_cost_no_other_record(tmp_path):
    entries = [create_entry(index) for index in range(5)]
    file = IncidentFile(tmp_path)
    file.replace_records(entries[:4])
    file.path.write_bytes(file.path.read_bytes().replace(b'id":1', b'id":7')[:-5])
    file.append_records(entries[4:])
    assert file.read_records() == entries[::2]
    assert file.needs_rewrite


def test_later_format_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(incident_file, "FORMAT_VERSION", 4)
        IncidentFile(tmp_path).replace_records([create_entry(0)])
    with pytest.raises(StorageError, match="has format 4, expected 3"):
        IncidentFile(tmp_path).read_records()


def test_format_1_is_read_and_then_replaced(tmp_path):
    lines = [b"1", b'{"type":"TrainingClock","version":[1,7],"training_seconds":3.5}']
    file = IncidentFile(tmp_path)
    file.path.write_bytes(b"".join(b"\n%08x %b" % (zlib.crc32(line), line) for line in lines))
    assert file.read_records() == [TrainingClock((1, 7), 3.5)]
    assert file.needs_rewrite


def test_file_that_a_backup_links_is_replaced(tmp_path):
    file = IncidentFile(tmp_path)
    file.replace_records([create_entry(0)])
    (backup := tmp_path / "backup").hardlink_to(file.path)
    expected = backup.read_bytes()
    file.append_records([create_entry(1)])
    assert backup.read_bytes() == expected
    assert file.read_records() == [create_entry(0), create_entry(1)]
