"""Fingerprints, copies and the mirror. Each wait between streams is shown to be necessary."""

import threading
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from device.workload import open_device

from epochfence import ConfigurationError, DeviceError
from epochfence.rank.effects import RestoreState
from epochfence.rank.state_worker import Callbacks, StateWorker
from epochfence.rank.threads import RankThreads
from epochfence.torch.device import fingerprint, transfers
from epochfence.torch.device.backend import DeviceBackend
from epochfence.torch.device.fingerprint import (
    ROW_BYTES,
    compute_device_fingerprint,
    compute_host_fingerprint,
    view_as_bytes,
)
from epochfence.torch.device.mirror import create_state_arrays
from epochfence.torch.tensors import read_array

DEVICE = open_device()
needs_emulation = pytest.mark.skipif(DEVICE.type != "emulated", reason="a real race is random")


@pytest.mark.parametrize("offset", [0, 1, 2])
@pytest.mark.parametrize("byte_count", [0, 1, 7, 4096, ROW_BYTES, 5 * ROW_BYTES + 3, 11 << 20])
def test_both_sides_compute_one_fingerprint(byte_count, offset, monkeypatch):
    monkeypatch.setattr(fingerprint, "DEVICE_TASK_BYTES", 2 * ROW_BYTES)
    data = np.random.default_rng(0).integers(256, size=offset + byte_count, dtype=np.uint8)
    tensor = torch.from_numpy(data).to(DEVICE)[offset:]
    copies = [np.zeros(byte_count, np.uint8) for _ in range(2)]
    actual = compute_device_fingerprint([tensor, tensor], DEVICE).tolist()
    assert actual == compute_host_fingerprint([data[offset:]] * 2, copies).tolist()
    assert len(actual) == 2 * -(-byte_count // ROW_BYTES)
    assert np.array_equal(copies[1], data[offset:])


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32, torch.float64])
@pytest.mark.parametrize("change", [torch.neg, lambda x: x.roll(2), lambda x: x.flip(0)])
def test_fingerprint_reveals_changes_that_a_plain_sum_misses(change, dtype):
    values = torch.randn(4096, device=DEVICE, dtype=dtype)
    buffers = [view_as_bytes(values), view_as_bytes(change(values))]
    first, second = compute_device_fingerprint(buffers, DEVICE).tolist()
    assert first != second


def create_tensors():
    torch.manual_seed(0)
    with DEVICE:
        return {
            "large": torch.randn(300, 301),
            "transposed": torch.randn(300, 200).T,
            "flags": torch.rand(7) > 0.5,
            "bfloat16": torch.randn(3).bfloat16(),
            "complex": torch.randn(5, dtype=torch.complex64),
            "scalar": torch.tensor(3),
            "empty": torch.zeros(0, 2),
            "host": torch.ones(2, device="cpu"),
        }


def assert_equal(tensors, arrays):
    for name, tensor in tensors.items():
        np.testing.assert_array_equal(arrays[name], read_array(tensor), strict=True)


def run_round_trips():
    tensors = create_tensors()
    arrays, mirror = create_state_arrays(tensors)
    assert_equal(tensors, arrays)
    for tensor in tensors.values():
        tensor.fill_(1)
    mirror.is_outdated = True
    mirror.start_refresh()
    mirror.finish_refresh()
    assert all((array == 1).all() for array in arrays.values())
    versions = [tensor._version for tensor in tensors.values()]
    for array in arrays.values():
        array[...] = 0
    mirror.load_device()
    assert_equal(tensors, arrays)
    assert versions == [tensor._version for tensor in tensors.values()]
    assert mirror.find_differences(mirror.start_fingerprint().wait_for_array()) is None


def test_mirror_follows_the_device_and_loads_it():
    run_round_trips()


def test_mirror_names_a_tensor_that_changed_on_the_device():
    tensors = create_tensors()
    _, mirror = create_state_arrays(tensors)
    view_as_bytes(tensors["bfloat16"])[3].bitwise_xor_(4)
    differences = mirror.find_differences(mirror.start_fingerprint().wait_for_array())
    assert {k: v.tolist() for k, v in differences.items()} == {"bfloat16": [0, 0, 0, 4, 0, 0]}


def test_tensor_with_gaps_is_refused():
    with pytest.raises(ConfigurationError, match="has gaps or overlaps"):
        create_state_arrays({"strided": torch.ones(8, device=DEVICE)[::2]})


@needs_emulation
def test_write_during_the_copy_to_the_host_is_an_error():
    tensors = create_tensors()
    _, mirror = create_state_arrays(tensors)
    mirror.is_outdated = True
    mirror.start_refresh()
    tensors["large"][5].zero_()
    with pytest.raises(DeviceError, match="changed during its copy"):
        mirror.finish_refresh()


def test_corrupt_upload_is_an_error(monkeypatch):
    def corrupt_stage(buffers, copies):
        expected = compute_host_fingerprint(buffers, copies)
        copies[0][9] ^= 1
        return expected

    monkeypatch.setattr(transfers, "compute_host_fingerprint", corrupt_stage)
    with pytest.raises(DeviceError, match="mean gradient"):
        list(transfers.iter_uploads([np.zeros(64, np.uint8)], DEVICE))


@needs_emulation
def test_copy_stream_must_wait_for_the_computation(monkeypatch):
    monkeypatch.setattr(transfers, "_wait_for_producer", lambda stream: None)
    with pytest.raises(RuntimeError, match="data race"):
        run_round_trips()


@needs_emulation
@pytest.mark.parametrize("direction", ["download", "load", "upload"])
def test_host_must_wait_for_each_copy(direction, monkeypatch):
    tensors = create_tensors()
    _, mirror = create_state_arrays(tensors)
    monkeypatch.setattr(transfers.HostValue, "wait_for_array", lambda self: self._host.numpy())
    mirror.is_outdated = True
    copy_state = {
        "download": mirror.finish_refresh,
        "load": mirror.load_device,
        "upload": lambda: list(transfers.iter_uploads([np.ones(64, np.uint8)], DEVICE)),
    }[direction]
    with pytest.raises(DeviceError):
        copy_state()


@needs_emulation
@pytest.mark.parametrize("is_retained", [True, False])
def test_download_must_retain_its_sources(is_retained):
    sources = [view_as_bytes(torch.ones(64, device=DEVICE))]
    download = transfers.DeviceDownload(
        sources, [transfers.allocate_pinned(256)], torch.Stream(DEVICE)
    )
    del sources
    if not is_retained:
        download._sources = ()
    assert transfers.find_corrupt_arrays([download]) == ([] if is_retained else [0])


def create_counting_backend():
    """Each update adds 1 to the weights."""
    tensors = {"weights": torch.zeros(1 << 16, device=DEVICE)}
    arrays, mirror = create_state_arrays(tensors)
    state = arrays | {"host": np.zeros(1)}
    backend = DeviceBackend(mirror, state, lambda *_: tensors["weights"].add_(1), (), None)
    return backend, tensors, arrays


@needs_emulation
def test_mirror_is_copied_once_per_hash_and_behind_the_next_computation():
    backend, tensors, arrays = create_counting_backend()
    with closing(backend):
        for step in (1, 2, 3):
            backend.apply_update(None, step)
        complete_manifest = backend.record_applied_state(None)
        assert tensors["weights"].sum().item() == 3 << 16  # This waits for the current stream.
        assert not arrays["weights"].any()
        complete_manifest()
        assert (arrays["weights"] == 3).all()


def test_abort_waits_for_the_copy_of_the_update_that_it_undoes():
    is_awaited, errors, completions = threading.Event(), [], []

    class ObservedThreads(RankThreads):
        def wait_for_readers(self):
            is_awaited.set()
            super().wait_for_readers()

    backend, tensors, arrays = create_counting_backend()
    trainer = SimpleNamespace(take_commit_wait=lambda: False)
    with closing(backend), closing(ObservedThreads(trainer, errors.append)) as threads:
        callbacks = Callbacks(apply_update=None, on_saved=None, compute_summand=None)
        worker = StateWorker(backend, callbacks, None, None, threads, completions.append)
        backend.shard.save_initial_state()
        saved_position = backend.shard.position
        backend.apply_update(None, 1)
        complete_manifest = backend.record_applied_state(None)
        manifest = threads.read_state(lambda: is_awaited.wait(10) and complete_manifest())
        flags = {"undoes_update": True, "restores_initial_state": False}
        worker.execute_task(RestoreState(1, **flags, skipped_request_id=None))
        assert manifest.result().checksum != saved_position[1]
    assert [(each.step, each.checksum) for each in completions] == [saved_position]
    assert not (errors or tensors["weights"].any() or arrays["weights"].any())
