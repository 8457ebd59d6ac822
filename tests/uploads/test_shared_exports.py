"""Exports whose files the holders fill in a shared directory."""

from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from jobs.trainer import Trainer
from safetensors.numpy import load_file

from epochfence.checkpoint import export, weights
from epochfence.checkpoint.file import read_export, write_rank_file, write_rank_header
from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import StorageError
from epochfence.protocol.records import Stripe
from epochfence.state.manifest import get_first_copy_chunks, split_chunks
from epochfence.state.shard import Shard
from epochfence.storage.export_file import ExportFile, get_rank_path, get_staging_path


def create_state(seed):
    random = np.random.default_rng(seed)
    sizes = {"a": (50_001, np.uint8), "b": (0, np.int16), "c": (9_001, np.float64)}
    sizes |= {"d": (30_003, np.float16), "e": (7, np.float64), "f": (20_000, np.float32)}
    return {
        name: random.integers(0, 99, size).astype(dtype) for name, (size, dtype) in sizes.items()
    }


def compute_manifest(state):
    with closing(Shard(state)) as shard:
        return shard.compute_manifest()


def get_chunks(state, manifest):
    arrays = (
        state[spec.name].transpose(spec.axes) if spec.axes else state[spec.name]
        for spec in manifest.tensors
    )
    data = memoryview(b"".join(array.tobytes() for array in arrays))
    return list(map(bytes, split_chunks(data, manifest.chunk_bytes)))


def open_stripes(directory, manifest, chunks, stripe_count):
    """Each holder has only its own stripe's chunks, like the last one that can replace another."""
    get_staging_path(directory, 0).write_bytes(b"")
    for stripe_index in reversed(range(stripe_count)):
        indexes = get_first_copy_chunks(manifest.chunk_count, Stripe(stripe_index, stripe_count))
        yield ExportFile(directory, 0, manifest, {i: chunks[i] for i in indexes}.get), indexes


@st.composite
def draw_tensor(draw):
    shape = draw(st.lists(st.sampled_from([0, 1, 2, 3, 3, 7, 7, 16, 31, 31]), max_size=4))
    dtype = draw(st.sampled_from([np.uint8, np.float16, np.float32, np.float64]))
    random = np.random.default_rng(draw(st.integers(0, 99)))
    array = random.integers(0, 250, shape).astype(dtype)
    return array.transpose(draw(st.permutations(range(len(shape)))))


@settings(max_examples=150)
@given(
    tensors=st.dictionaries(
        st.sampled_from(["a", "model.a", "model.b", "model.c", "z"]), draw_tensor()
    ),
    stripe_count=st.integers(1, 9),
    is_weights_only=st.booleans(),
)
def test_holders_write_the_file_of_one_writer(
    tmp_path_factory, tensors, stripe_count, is_weights_only
):
    directory = tmp_path_factory.getbasetemp() / "holders"
    directory.mkdir(exist_ok=True)
    matrix = np.arange(150 * 130, dtype=np.float32).reshape(150, 130).T
    state = {**tensors, "model.bb": matrix}
    manifest, path = compute_manifest(state), get_rank_path(directory, 0)
    info = ExportInfo("job", 3, (manifest.checksum,), 9, (), is_weights_only=is_weights_only)
    write_rank_file(directory, 0, state, manifest.tensors, info)
    expected, chunks, checksum = path.read_bytes(), get_chunks(state, manifest), ""
    if is_weights_only:
        fetched = weights.list_boundary_chunks(manifest)
        data = b"".join(each if i in fetched else bytes(len(each)) for i, each in enumerate(chunks))
        checksum = weights.derive_weights_checksum(manifest, memoryview(data))
    write_rank_header(directory, 0, manifest, info, checksum)
    stripes = list(open_stripes(directory, manifest, chunks, stripe_count))
    for file, indexes in stripes:
        for index in file.select_staged_chunks(indexes):
            file.stage_chunk(index)
    for file, indexes in stripes:
        for index in reversed(file.select_written_chunks(indexes)):
            file.write_chunk(index)
            file.verify_chunk(index)
    assert path.read_bytes() == expected
    for loaded in (read_export(directory, 0)[0], load_file(path)):
        assert set(loaded) == {n for n in state if n.startswith("model.") or not is_weights_only}
        assert all(np.array_equal(array, state[name]) for name, array in loaded.items())


def test_holder_detects_unwritten_and_unstaged_chunks(tmp_path):
    state = {"a": np.arange(1.0, 40_001).reshape(200, 200).T}
    manifest = compute_manifest(state)
    write_rank_header(tmp_path, 0, manifest, ExportInfo("job", 3, (manifest.checksum,), 9, ()))
    chunks, last_index = get_chunks(state, manifest), manifest.chunk_count - 1
    (last, _), (first, indexes) = open_stripes(tmp_path, manifest, chunks, 2)
    for index in indexes[1:]:
        first.stage_chunk(index)
    with pytest.raises(StorageError, match=r"neither the disk nor .* has chunk 0"):
        last.write_chunk(last_index)
    first.stage_chunk(0)
    with pytest.raises(StorageError, match="does not match its checksum"):
        last.verify_chunk(last_index)


def test_changed_byte_in_any_chunk_of_the_weights_is_detected(tmp_path):
    state = {"a": np.ones(5_000, np.uint8), "model.a": np.ones(60_000, np.uint8)}
    manifest, path = compute_manifest(state), get_rank_path(tmp_path, 0)
    info = ExportInfo("job", 3, (manifest.checksum,), 9, (), is_weights_only=True)
    write_rank_file(tmp_path, 0, state, manifest.tensors, info)
    content = path.read_bytes()
    for offset in (-60_000, -40_000, -20_000, -1):
        changed = bytearray(content)
        changed[offset] ^= 1
        path.write_bytes(changed)
        with pytest.raises(StorageError, match="its checksum is"):
            read_export(tmp_path, 0)


def test_weights_only_export_of_the_previous_format_loads():
    state, info = read_export(Path(__file__).with_name("weights-0.5.0"), 0)
    assert info.is_weights_only and state["model.a"].tolist() == [[0, 3], [1, 4], [2, 5]]


def test_holder_opens_no_file_of_another_state(tmp_path):
    manifest, other = compute_manifest(create_state(0)), compute_manifest(create_state(1))
    write_rank_header(tmp_path, 0, other, ExportInfo("job", 3, (other.checksum,), 9, ()))
    get_rank_path(tmp_path, 1).write_text("some other file")
    for rank in range(2):
        with pytest.raises(StorageError, match="is not an export of the state"):
            ExportFile(tmp_path, rank, manifest, {}.get)


def create_transposed_weights():
    values = np.arange(240_000, dtype=np.float32)
    return {
        "model.filters": values[:24_000].reshape(40, 5, 5, 24).transpose(0, 3, 1, 2),
        "model.matrix": values.reshape(400, 600).T,
    }


class TransposedTrainer(Trainer):
    """Its matrix spans more stripes than one holder has."""

    def create_state(self):
        return super().create_state() | create_transposed_weights() | {"a": np.ones(3_001)}


@pytest.mark.parametrize("kind", ["plain", "transposed", "weights-only"])
@pytest.mark.parametrize("fault", [None, "killed holder", "local directory", "lost write"])
def test_exporter_fetches_only_what_the_holders_cannot_write(
    start_job, tmp_path, monkeypatch, fault, kind
):
    trainer = Trainer if kind == "plain" else TransposedTrainer
    job, fetched_ranks = start_job(trainer, group_count=5, group_size=2), []
    request_holders, export_rank = export._Lease._request_holders, export._Lease.export_rank

    def request_with_fault(lease, location, timeout):
        if fault == "killed holder" and location.phase == "write":
            job.wait_until(lambda status: status.checkpoint_step >= lease._grant.snapshot.step)
            job.kill(*job.get_members(2))
        if fault == "local directory":
            location = export.ExportLocation(str(tmp_path / "absent"))
        if fault == "lost write" and location.phase == "verify":
            with get_rank_path(Path(location.directory), 1).open("r+b") as file:
                file.seek(-64, 2)
                file.write(b"\xff" * 64)
        return request_holders(lease, location, timeout)

    def record_fetch(lease, directory, rank, info):
        fetched_ranks.append(rank)
        export_rank(lease, directory, rank, info)

    monkeypatch.setattr(export, "MIN_SHARED_EXPORT_BYTES", 0)
    monkeypatch.setattr(export._Lease, "_request_holders", request_with_fault)
    monkeypatch.setattr(export._Lease, "export_rank", record_fetch)
    info = export.export_from_service(
        job.addresses, job.token, tmp_path / "export", is_weights_only=kind == "weights-only"
    )
    assert fetched_ranks == ([0, 1] if fault in ("local directory", "lost write") else [])
    assert [read_export(tmp_path / "export", rank)[1] for rank in range(2)] == [info] * 2
    assert sorted(path.name for path in (tmp_path / "export").iterdir()) == [
        f"rank-{rank}.safetensors" for rank in range(2)
    ]
    if kind != "plain":
        loaded = load_file(get_rank_path(tmp_path / "export", 1))
        assert all(np.array_equal(loaded[n], a) for n, a in create_transposed_weights().items())
    job.wait_for_more_steps()
