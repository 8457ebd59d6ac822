from pathlib import Path

from jobs.namespaces import run_in_private_network

from epochfence.quorum.settings import QuorumSettings


def test_chunks_queue_for_well_below_the_heartbeat_timeout(tmp_path):
    script = Path(__file__).with_name("deep_queue_heal.py")
    queue_seconds = float(run_in_private_network(script, tmp_path))
    assert queue_seconds < 0.7 * QuorumSettings.heartbeat_timeout
