"""Persistent buffers, which a forward pass may change, such as BatchNorm statistics.

The core reads its state while user code runs, so the state holds a copy of each buffer. A step's
new values travel in the update, and the model's buffers are overwritten from the copy.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

import numpy as np
import torch
import xxhash
from torch import Tensor, nn

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.state.memory import Array
from epochfence.torch.model.buffer_reductions import (
    BufferReductions,
    add_differences,
    create_divisor_probe,
    find_divisor,
    find_unequal_index,
    pack_difference,
    pack_digests,
    resolve_reductions,
)
from epochfence.torch.model.parameters import MODEL_PREFIX, strip_wrappers
from epochfence.torch.tensors import read_array, validate_tensor, write_array

FLOAT_BUFFERS_KEY = "float_buffers"
FLOAT_SCALE = 2.0**-200
"""An exact factor, which keeps a buffer from counting as the largest value of the gradient."""
MAX_FINITE_VALUE = 2.0**140
NEGATIVE_INFINITY, POSITIVE_INFINITY = -(2.0**160), 2.0**180
"""Finite encodings. A mean with one of them exceeds MAX_FINITE_VALUE for any group count."""
INTEGER_BUFFERS_KEY = "integer_buffers"
"""A mean of ids, indexes or bit masks has no meaning, so the update has one group's bytes."""
INTEGER_DIGESTS_KEY = "integer_digests"
NORM_COUNTER_NAME = "num_batches_tracked"
"""Groups may run a batch norm unequally often. As in DDP, its counter is that of one group."""
SUMMED_PREFIX = "summed_buffers."
RESET_PREFIX = "reset_buffers."
"""Whether a summed buffer's change is relative to zero. An update before 0.7.0 lacks the key."""
DIVISOR_KEY = "divisor_probe"
MAX_PIECE_BYTES = 4096
PRIORITY_BYTES = 4
MAX_PRIORITY = (1 << 8 * PRIORITY_BYTES) - 1
"""The lowest priority is 1, since 0 marks an unchanged buffer."""
BUFFERS_KEY = "buffers"
"""Before 0.5.0, it held the unscaled means of all buffers."""
MAX_SMALL_ELEMENT_COUNT = 1 << 16
"""A larger buffer, such as an attention mask, is sent only if the first step changes it."""
HIGH_WORDS_PREFIX = "high_words."
"""Before 0.5.0, the upper 32 bits of 64-bit integers had a key of their own."""
WORD_BITS = 32
SAMPLE_ELEMENT_COUNT = 16
MAX_WORD_ROUNDING_ERROR = 4e-6


@dataclass
class _Buffer:
    name: str
    tensor: Tensor
    live: Array
    """A view of a CPU tensor, or the last copy of a device's."""
    saved: Array
    address: int
    owners: list[tuple[nn.Module, str]] = field(default_factory=list)
    """The modules and attributes, of which a tied buffer has several."""
    is_summed: bool = False
    """The contributors' changes of a summed buffer are added, and travel under their own key."""
    is_assigned_tensor: bool = False
    is_assigned_memory: bool = False
    """Whether the program has supplied it after the Replica's creation, and may still use it."""

    def get_live_array(self) -> Array:
        """A forward pass may have assigned another tensor to the attribute."""
        tensor = getattr(*self.owners[0])
        if tensor is not self.tensor or tensor.data_ptr() != self.address or not tensor.is_cpu:
            live = read_array(tensor)
            if (live.shape, live.dtype) != (self.saved.shape, self.saved.dtype):
                raise ConfigurationError(
                    f"buffer {self.name!r} changed from {self.saved.dtype}{list(self.saved.shape)} "
                    f"to {live.dtype}{list(live.shape)}; register a cache with persistent=False"
                )
            self.is_assigned_tensor |= tensor is not self.tensor
            self.is_assigned_memory |= tensor.data_ptr() != self.address
            self.tensor, self.live, self.address = tensor, live, tensor.data_ptr()
        return self.live

    def bind_tensor(self) -> None:
        for module, attribute in self.owners:
            if getattr(module, attribute) is not self.tensor:
                setattr(module, attribute, self.tensor)

    def write_values(self, values: Array) -> None:
        """Never write into assigned memory, which may be that of a schedule or a dataset."""
        live = self.get_live_array()
        if self.is_assigned_memory and live.tobytes() != values.tobytes():
            with torch.inference_mode(False):
                duplicate = self.tensor.detach().clone()
            if self.is_assigned_tensor:
                self.tensor = duplicate
                self.bind_tensor()
            else:
                self.tensor.data = duplicate
            self.live, self.address = read_array(self.tensor), self.tensor.data_ptr()
            self.is_assigned_tensor = self.is_assigned_memory = False
        if self.is_assigned_memory:
            return
        if self.tensor.is_cpu:
            self.live[...] = values
        elif self.live.tobytes() != values.tobytes():
            self.live[...] = values
            write_array(self.tensor, self.live)

    def has_changed(self) -> bool:
        return self.get_live_array().tobytes() != self.saved.tobytes()

    @property
    def is_integer(self) -> bool:
        return self.saved.dtype.kind in "biu"

    @property
    def is_wide_integer(self) -> bool:
        return self.saved.dtype.kind in "iu" and self.saved.itemsize == 8

    @property
    def value_count(self) -> int:
        return self.saved.size * (2 if self.saved.dtype.kind == "c" else 1)

    def view_values(self, packed: Array, offset: int) -> Array:
        values = packed[offset : offset + self.value_count]
        is_complex = self.saved.dtype.kind == "c"
        return (values.view(np.complex128) if is_complex else values).reshape(self.saved.shape)


class ModelBuffers:
    def __init__(
        self, model: nn.Module, group: int = 0, reductions: BufferReductions | None = None
    ) -> None:
        self.tie_index = group
        """Of the contributions that change an integer buffer, the lowest index wins.

        It must be unique among a step's batches, or each piece of the buffer has its own winner.
        """
        self._model, self._group = model, group
        self._names = self._list_names()
        by_id: dict[int, _Buffer] = {}
        for prefix, module in model.named_modules():
            for attribute, tensor in module.named_buffers(recurse=False):
                if attribute in module._non_persistent_buffers_set:
                    continue
                if id(tensor) not in by_id:
                    name = f"{prefix}.{attribute}".removeprefix(".")
                    validate_tensor(name, tensor)
                    live = read_array(tensor)
                    by_id[id(tensor)] = _Buffer(name, tensor, live, live.copy(), tensor.data_ptr())
                aliases = (alias for alias, each in module._buffers.items() if each is tensor)
                by_id[id(tensor)].owners += [(module, alias) for alias in aliases]
        self._buffers = list(by_id.values())
        self.arrays = {MODEL_PREFIX + buffer.name: buffer.saved for buffer in self._buffers}
        self._large = [b for b in self._buffers if b.saved.size > MAX_SMALL_ELEMENT_COUNT]
        by_name = sorted(self._buffers, key=lambda buffer: strip_wrappers(buffer.name))
        floats = [buffer for buffer in by_name if not buffer.is_integer]
        integers = [buffer for buffer in by_name if buffer.is_integer and buffer.saved.size]
        self._float_entries = _assign_keys(FLOAT_BUFFERS_KEY, floats)
        self._integer_entries = _assign_keys(INTEGER_BUFFERS_KEY, integers)
        self._legacy_entries = _assign_keys(BUFFERS_KEY, self._buffers)
        self._sent_large_names: set[str] | None = None
        declared = resolve_reductions(reductions or {}, {b.name: b.saved for b in by_name})
        for buffer in by_name:
            buffer.is_summed = declared.get(buffer.name) == "sum"
        self._by_name = {strip_wrappers(buffer.name): buffer for buffer in by_name}
        self._summed = {name: b for name, b in self._by_name.items() if b.is_summed}
        self._reset_names: set[str] = set()
        self._compared = [
            b for b in integers if b.name not in declared and b.owners[0][1] != NORM_COUNTER_NAME
        ]

    def load_buffers(self, copies: list[tuple[_Buffer, Array]] | None = None) -> None:
        """Overwrite the model's buffers with the state, or with a result of `copy_buffers`."""
        for index, buffer in enumerate(self._buffers):
            values = buffer.saved
            if copies is not None:
                binding, values = copies[index]
                if getattr(*buffer.owners[0]) is not binding.tensor:
                    vars(buffer).update(vars(binding))
                    buffer.bind_tensor()
            buffer.write_values(values)

    def record_assignments(self, previous: Mapping[Tensor, Tensor]) -> None:
        """`previous` maps the model's buffers before a hook of the loop to their memory then."""
        for buffer in self._buffers:
            memory = previous.get(tensor := buffer.tensor)
            buffer.is_assigned_tensor = memory is None
            buffer.is_assigned_memory = memory is None or memory.data_ptr() != tensor.data_ptr()

    def store_buffers(self) -> None:
        """Overwrite the state with the model's buffers, which the update's hooks may write."""
        for buffer in self._buffers:
            buffer.saved[...] = buffer.get_live_array()

    def compute_digests(self, *, is_saved: bool = False) -> dict[str, int]:
        """Return the digests of the model's buffers or of the state's, by their descriptions."""
        arrays = ((b.name, b.saved if is_saved else b.get_live_array()) for b in self._buffers)
        return {f"buffer {name!r}": xxhash.xxh3_64_intdigest(a.tobytes()) for name, a in arrays}

    def sample_non_persistent(self) -> dict[str, Tensor]:
        """Return the first values of each buffer that is no state, such as a random projection.

        The length of a cache, and the last bits that another CPU computes, have no effect.
        """
        samples = {}
        for prefix, module in self._model.named_modules():
            for attribute in module._non_persistent_buffers_set:
                tensor = module._buffers.get(attribute)
                if type(tensor) is Tensor and not tensor.is_meta and tensor.layout == torch.strided:
                    sample = tensor.flatten()[:SAMPLE_ELEMENT_COUNT]
                    name = strip_wrappers(f"{prefix}.{attribute}".removeprefix("."))
                    samples[name] = sample.bfloat16() if sample.is_floating_point() else sample
        return dict(sorted(samples.items()))

    def _list_names(self) -> set[str]:
        """A tied buffer appears once, so untying it changes the result."""
        names = {
            id(tensor): f"{prefix}.{attribute}".removeprefix(".")
            for prefix, module in self._model.named_modules()
            for attribute, tensor in module._buffers.items()
            if tensor is not None and attribute not in module._non_persistent_buffers_set
        }
        return set(names.values())

    def check_names(self) -> None:
        if names := self._list_names() ^ self._names:
            raise create_unsaved_change_error(
                f"buffer {min(names)!r} was added, removed, tied or untied after the Replica was "
                "created; give it a tensor before that, or register a cache with persistent=False"
            )

    def copy_buffers(self) -> list[tuple[_Buffer, Array]]:
        """Return each buffer's current tensor and values."""
        values = [buffer.get_live_array().copy() for buffer in self._buffers]
        return list(zip(map(replace, self._buffers), values, strict=True))

    def record_resets(self) -> None:
        """Call this before a step's batches. They share a reset, which must count only once."""
        self._reset_names = {n for n, b in self._summed.items() if not b.get_live_array().any()}

    def clear_resets(self) -> None:
        self._reset_names = set()

    def collect_changes(self, batch_index: int) -> dict[str, Array]:
        changed = [b for b in self._large if not b.is_summed and b.has_changed()]
        if self._sent_large_names is None:
            self._sent_large_names = {buffer.name for buffer in changed}
        for buffer in changed:
            if buffer.name not in self._sent_large_names:
                raise ConfigurationError(
                    f"buffer {buffer.name!r} has more than {MAX_SMALL_ELEMENT_COUNT} elements and "
                    "changed in this step, but not in the first one"
                )
        changes = {}
        for name, buffer in self._summed.items():
            is_reset = name in self._reset_names
            base = np.zeros_like(buffer.saved) if is_reset else buffer.saved
            difference = pack_difference(buffer.get_live_array(), base)
            changes[SUMMED_PREFIX + name] = difference * FLOAT_SCALE
            changes[RESET_PREFIX + name] = np.array([is_reset * FLOAT_SCALE])
        if changes:
            changes[DIVISOR_KEY] = create_divisor_probe(self._group, batch_index) * FLOAT_SCALE
        if self._compared:
            changes[INTEGER_DIGESTS_KEY] = pack_digests(
                [
                    xxhash.xxh3_64_intdigest(b.live.tobytes()) if b.has_changed() else 0
                    for b in self._compared
                ]
            )
        for key, buffers in self._float_entries.items():
            if key == FLOAT_BUFFERS_KEY or buffers[0].name in self._sent_large_names:
                changes[key] = _pack_floats(buffers)
        for key, buffers in self._integer_entries.items():
            if key == INTEGER_BUFFERS_KEY or buffers[0].name in self._sent_large_names:
                priority = MAX_PRIORITY - self.tie_index % MAX_PRIORITY
                changes[key] = _pack_integers(buffers, priority.to_bytes(PRIORITY_BYTES, "big"))
        return changes

    def _check_digests(self, packed: Array) -> None:
        if (index := find_unequal_index(packed)) is not None:
            name = strip_wrappers(self._compared[index].name)
            raise ConfigurationError(
                f"integer buffer {name!r} differs between the groups after this step; pass "
                f"buffer_reductions={{{name!r}: 'sum'}} to add their changes, or 'first' to keep "
                "the value of the lowest group that changed it"
            )

    def apply_changes(self, update: Mapping[str, Array]) -> None:
        """Take a buffer from the contributors that changed it: their mean, sum or first value."""
        if INTEGER_DIGESTS_KEY in update:
            self._check_digests(update[INTEGER_DIGESTS_KEY])
        if DIVISOR_KEY in update:
            divisor = find_divisor(update[DIVISOR_KEY] / FLOAT_SCALE)
            for name, buffer in self._by_name.items():
                if np.any(update.get(RESET_PREFIX + name, 0)):
                    buffer.saved[...] = 0
                if (mean := update.get(SUMMED_PREFIX + name)) is not None:
                    add_differences(buffer.saved, mean / FLOAT_SCALE * divisor)
        for key, buffers in self._integer_entries.items():
            if key in update:
                _unpack_integers(buffers, update[key])
        for key, buffers in (self._float_entries | self._legacy_entries).items():
            if (packed := update.get(key)) is None:
                continue
            offset, high_offset = len(buffers), 0
            high_words = update.get(HIGH_WORDS_PREFIX + key)
            for buffer, fraction in zip(buffers, packed[:offset].tolist(), strict=True):
                if fraction:
                    mean = buffer.view_values(packed, offset) / fraction
                    if key in self._float_entries:
                        mean = _decode_infinities(mean)
                    elif buffer.is_wide_integer and high_words is not None:
                        high_change = buffer.view_values(high_words, high_offset) / fraction
                        mean = _join_words(buffer.saved, high_change, mean)
                    elif buffer.saved.dtype.kind in "biu":
                        mean = np.rint(mean)
                    buffer.saved[...] = mean
                offset += buffer.value_count
                high_offset += buffer.value_count if buffer.is_wide_integer else 0


def _join_words(saved: Array, high_change: Array, low: Array) -> Array:
    """Return the mean of 64-bit integers, which is exact if their upper words are equal."""
    whole = np.rint(high_change.ravel())
    remainder = high_change.ravel() - whole
    remainder[np.abs(remainder) < MAX_WORD_ROUNDING_ERROR] = 0
    high = (saved.ravel() >> WORD_BITS).astype(np.int64) + whole.astype(np.int64)
    low = np.rint(low.ravel() + remainder * (1 << WORD_BITS)).astype(np.int64)
    joined: Array = (high << WORD_BITS) + low
    return joined.view(saved.dtype).reshape(saved.shape)


def _assign_keys(key: str, buffers: list[_Buffer]) -> dict[str, list[_Buffer]]:
    """The small buffers share `key`, and each large one has a key of its own."""
    small = [buffer for buffer in buffers if buffer.saved.size <= MAX_SMALL_ELEMENT_COUNT]
    large = {f"{key}.{b.name}": [b] for b in buffers if b.saved.size > MAX_SMALL_ELEMENT_COUNT}
    return {key: small, **large} if small else large


def _encode_infinities(name: str, values: Array) -> None:
    """A NaN stays, so that the core rejects the batch that caused it."""
    if not (is_large := np.abs(values) > MAX_FINITE_VALUE).any():
        return
    if np.isfinite(values[is_large]).any():
        raise ConfigurationError(
            f"buffer {name!r} changed and has a finite value above {MAX_FINITE_VALUE:.2g} in "
            "magnitude; use an infinity or a smaller value"
        )
    values[is_large] = np.where(values[is_large] > 0, POSITIVE_INFINITY, NEGATIVE_INFINITY)


def _decode_infinities(mean: Array) -> Array:
    values = np.ravel(mean).view(np.float64)
    values[np.abs(values) > MAX_FINITE_VALUE] *= np.inf
    return values.view(mean.dtype).reshape(mean.shape)


def _pack_floats(buffers: list[_Buffer]) -> Array:
    """Return one flag per buffer, then the values. An unchanged buffer is zero."""
    offset = len(buffers)
    packed = np.zeros(offset + sum(buffer.value_count for buffer in buffers))
    for index, buffer in enumerate(buffers):
        if not buffer.is_summed and buffer.has_changed():
            packed[index] = 1
            buffer.view_values(packed, offset)[...] = buffer.live
            _encode_infinities(buffer.name, packed[offset : offset + buffer.value_count])
        offset += buffer.value_count
    packed *= FLOAT_SCALE  # Dividing by the flag's mean cancels it.
    return packed


def _pack_integers(buffers: list[_Buffer], priority: bytes) -> Array:
    """Return byte strings, of which the all-reduce keeps the largest.

    Each piece of a changed buffer starts with `priority`, so one batch supplies all of them.
    """
    piece_bytes = min(MAX_PIECE_BYTES, sum(b.saved.nbytes for b in buffers) // len(buffers))
    pieces = []
    for buffer in buffers:
        data = buffer.live.tobytes() if not buffer.is_summed and buffer.has_changed() else b""
        for start in range(0, buffer.saved.nbytes, piece_bytes):
            pieces.append(data and priority + data[start : start + piece_bytes])
    return np.array(pieces, f"S{PRIORITY_BYTES + piece_bytes}")


def _unpack_integers(buffers: list[_Buffer], packed: Array) -> None:
    rows = np.frombuffer(packed.tobytes(), np.uint8).reshape(len(packed), -1)
    for buffer in buffers:
        saved = buffer.saved
        row_count = -(-saved.nbytes // (packed.itemsize - PRIORITY_BYTES))
        if rows[0, :PRIORITY_BYTES].any():
            data = rows[:row_count, PRIORITY_BYTES:].tobytes()
            saved[...] = np.frombuffer(data, saved.dtype, saved.size).reshape(saved.shape)
        rows = rows[row_count:]
