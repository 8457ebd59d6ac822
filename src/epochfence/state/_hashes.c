/* Hashes and copies memory that is not in the cache, with as few passes as possible. */

#include "native.h"
#include "xxh3.h"

/* Each release of the GIL can cost a switch interval while the trainer runs Python code. */
#define MIN_UNLOCKED_HASH_BYTES (512 << 10)

/* A position in a sequence of buffers. */
typedef struct {
    const Py_buffer *view;
    Py_ssize_t offset;
} Cursor;

/* Returns the next bytes, which are copied to `scratch` if they span buffers. Without `scratch`,
 * they are only skipped. */
static inline const uint8_t *read_bytes(Cursor *cursor, Py_ssize_t byte_count, uint8_t *scratch) {
    for (Py_ssize_t done = 0; done < byte_count;) {
        if (cursor->offset == cursor->view->len) {
            *cursor = (Cursor){cursor->view + 1, 0};
            continue;
        }
        const uint8_t *data = (const uint8_t *)cursor->view->buf + cursor->offset;
        Py_ssize_t count = Py_MIN(byte_count - done, cursor->view->len - cursor->offset);
        cursor->offset += count;
        if (count == byte_count) return data;
        if (scratch) memcpy(scratch + done, data, count);
        done += count;
    }
    return scratch;
}

static inline void accumulate_blocks(Lanes *accumulators, const Lanes *sums, Py_ssize_t count) {
    Lanes total = *accumulators;
    for (const Lanes *sum = sums; sum < sums + count; sum++) {
        __builtin_prefetch((const void *)((uintptr_t)sum + PREFETCH_BYTES), 0, 2);
        accumulate_block(&total, sum);
    }
    *accumulators = total;
}

VECTORIZED static Lanes accumulate_pieces(const Py_buffer *views, Py_ssize_t byte_count,
                                          Py_ssize_t offset, Parity *parity,
                                          const uint8_t *is_recorded, const SumRange *sums) {
    SumBlock *sum_block = select_sum_block();
    Lanes accumulators = INITIAL_ACCUMULATORS, sum;
    uint8_t scratch[STRIPE_BYTES + BLOCK_BYTES];
    Cursor cursor = {views, 0}, previous = cursor;
    Py_ssize_t block_count = (byte_count - 1) / BLOCK_BYTES, index = offset / BLOCK_BYTES;
    for (Py_ssize_t end = index + block_count; index < end; index++) {
        if (is_recorded && is_recorded[index]) {
            Py_ssize_t stop = Py_MIN(end, (index / PAGE_BLOCK_COUNT + 1) * PAGE_BLOCK_COUNT);
            const uint8_t *gap = memchr(is_recorded + index, false, stop - index);
            Py_ssize_t count = gap ? gap - (is_recorded + index) : stop - index;
            accumulate_blocks(&accumulators, get_block_sum(sums, index), count);
            read_bytes(&cursor, (count - 1) * BLOCK_BYTES, NULL);
            previous = cursor;
            read_bytes(&cursor, BLOCK_BYTES, NULL);
            index += count - 1;
        } else {
            previous = cursor;
            const uint8_t *block = read_bytes(&cursor, BLOCK_BYTES, scratch);
            sum_block(block, &sum, get_columns(parity, index * BLOCK_BYTES));
            accumulate_block(&accumulators, &sum);
        }
    }
    /* The last stripe can begin in the previous block. */
    Py_ssize_t last_bytes = byte_count - block_count * BLOCK_BYTES;
    Py_ssize_t overlap_bytes = block_count ? STRIPE_BYTES : 0;
    if (block_count) read_bytes(&previous, BLOCK_BYTES - STRIPE_BYTES, NULL);
    const uint8_t *last = read_bytes(&previous, overlap_bytes + last_bytes, scratch) + overlap_bytes;
    if (byte_count >= MIN_LONG_BYTES) accumulate_last_block(&accumulators, last, last_bytes);
    if (parity && !(is_recorded && is_recorded[index]))
        xor_bytes(get_columns(parity, index * BLOCK_BYTES), last, last_bytes);
    return accumulators;
}

static PyObject *hash_views(const Py_buffer *views, Py_ssize_t byte_count, Py_ssize_t offset,
                            const Py_buffer *target, const BlockSums *table) {
    if (!byte_count || offset < 0 || offset % BLOCK_BYTES)
        return PyErr_Format(PyExc_ValueError, "pieces are empty, or offset=%zd starts no block", offset);
    if (target->obj && target->len != PARITY_BYTES)
        return PyErr_Format(PyExc_ValueError, "parity has %zd bytes, expected %d", target->len,
                            PARITY_BYTES);
    SumRange sums = {0};
    if (table->pages && !acquire_sum_range(table, offset, byte_count, &sums)) {
        release_sum_range(&sums);
        return NULL;
    }
    Parity parity;
    if (target->obj) memset(&parity, 0, sizeof parity);
    PyThreadState *thread = byte_count >= MIN_UNLOCKED_HASH_BYTES ? PyEval_SaveThread() : NULL;
    Lanes accumulators = accumulate_pieces(views, byte_count, offset, target->obj ? &parity : NULL,
                                           table->is_recorded.buf, &sums);
    restore_gil(thread);
    release_sum_range(&sums);
    if (target->obj) merge_parity(target->buf, &parity);
    if (byte_count < MIN_LONG_BYTES) Py_RETURN_NONE;
    uint64_t digest[2] = {__builtin_bswap64(compute_high_word(&accumulators, byte_count)),
                          __builtin_bswap64(compute_low_word(&accumulators, byte_count))};
    return PyBytes_FromStringAndSize((const char *)digest, sizeof digest);
}

static PyObject *hash_pieces(PyObject *module, PyObject *arguments) {
    PyObject *list, *parity = Py_None, *block_sums = Py_None, *digest = NULL;
    Py_ssize_t offset = 0, count = 0, byte_count = 0;
    if (!PyArg_ParseTuple(arguments, "O!|nOO", &PyList_Type, &list, &offset, &parity, &block_sums))
        return NULL;
    Py_ssize_t piece_count = PyList_GET_SIZE(list);
    Py_buffer *views = PyMem_New(Py_buffer, piece_count), target = {0};
    if (!views) return PyErr_NoMemory();
    for (; count < piece_count; byte_count += views[count++].len) {
        PyObject *piece = PyList_GetItem(list, count);
        if (!piece || PyObject_GetBuffer(piece, &views[count], PyBUF_SIMPLE)) break;
    }
    BlockSums table = {0};
    if (count == piece_count && acquire_block_sums(block_sums, &table) &&
        (parity == Py_None || !PyObject_GetBuffer(parity, &target, PyBUF_WRITABLE)))
        digest = hash_views(views, byte_count, offset, &target, &table);
    release_block_sums(&table);
    PyBuffer_Release(&target);
    while (count) PyBuffer_Release(&views[--count]);
    PyMem_Free(views);
    return digest;
}

static PyObject *hash_bytes(PyObject *module, PyObject *argument) {
    Py_buffer view;
    if (PyObject_GetBuffer(argument, &view, PyBUF_SIMPLE)) return NULL;
    Py_ssize_t byte_count = view.len;
    if (byte_count < MIN_LONG_BYTES) {
        PyBuffer_Release(&view);
        Py_RETURN_NONE;
    }
    PyThreadState *thread = release_gil(byte_count);
    Lanes accumulators = accumulate_pieces(&view, byte_count, 0, NULL, NULL, NULL);
    restore_gil(thread);
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLongLong(compute_low_word(&accumulators, byte_count));
}

static PyObject *copy_uncached(PyObject *module, PyObject *arguments) {
    Py_buffer target, source;
    if (!PyArg_ParseTuple(arguments, "w*y*", &target, &source)) return NULL;
    if (target.len == source.len) {
        PyThreadState *thread = target.len >= MIN_UNLOCKED_HASH_BYTES ? PyEval_SaveThread() : NULL;
        copy_past_cache(target.buf, source.buf, target.len);
        restore_gil(thread);
    } else {
        PyErr_Format(PyExc_ValueError, "cannot copy %zd bytes to %zd", source.len, target.len);
    }
    PyBuffer_Release(&target);
    PyBuffer_Release(&source);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* Integers order the magnitudes of floats, with NaN last. */
#define FIND_LARGEST(type)                                                       \
    do {                                                                         \
        type result = (type)largest, value;                                      \
        _Pragma("GCC unroll 8")                                                  \
        for (size_t i = 0; i < byte_count / sizeof value; i++) {                 \
            memcpy(&value, block + i * sizeof value, sizeof value);              \
            value &= (type)-1 >> 1;                                              \
            result = value > result ? value : result;                            \
        }                                                                        \
        return result;                                                           \
    } while (0)

static inline __attribute__((always_inline)) uint64_t find_largest(
    const uint8_t *block, size_t byte_count, int item_bytes, uint64_t largest) {
    if (item_bytes == 2) FIND_LARGEST(uint16_t);
    if (item_bytes == 4) FIND_LARGEST(uint32_t);
    FIND_LARGEST(uint64_t);
}

/* Both results describe `target`, even if another thread changes `source`. */
VECTORIZED static uint64_t copy_blocks(uint8_t *target, const uint8_t *source, Py_ssize_t byte_count,
                                       int item_bytes, bool bypasses_cache, uint64_t *largest) {
    SumBlock *sum_block = select_sum_block();
    Lanes accumulators = INITIAL_ACCUMULATORS, sum;
    /* With `bypasses_cache`, this has the previous block's last stripe, and then the block. */
    _Alignas(STRIPE_BYTES) uint8_t scratch[STRIPE_BYTES + BLOCK_BYTES];
    for (Py_ssize_t start = 0, stored_bytes = 0;; start += BLOCK_BYTES) {
        Py_ssize_t count = Py_MIN(BLOCK_BYTES, byte_count - start), end = start + count;
        uint8_t *block = bypasses_cache ? scratch + STRIPE_BYTES : target + start;
        if (source + start != block) {
            for (int i = 0; i < BLOCK_BYTES; i += STRIPE_BYTES)
                __builtin_prefetch(source + start + i + PREFETCH_BYTES, 0, 2);
            memmove(block, source + start, count);
        }
        if (bypasses_cache) {
            /* A line that spans two blocks is stored with the second. */
            Py_ssize_t stop = end - (end < byte_count ? (uintptr_t)target % CACHE_LINE_BYTES : 0);
            store_past_cache(target + stored_bytes, block + (stored_bytes - start), stop - stored_bytes);
            stored_bytes = stop;
        }
        *largest = find_largest(block, count, item_bytes, *largest);
        if (end == byte_count) {
            fence_stores();
            accumulate_last_block(&accumulators, block, count);
            return compute_low_word(&accumulators, byte_count);
        }
        sum_block(block, &sum, NULL);
        accumulate_block(&accumulators, &sum);
        if (bypasses_cache) memcpy(scratch, scratch + BLOCK_BYTES, STRIPE_BYTES);
    }
}

static PyObject *copy_floats(PyObject *module, PyObject *arguments) {
    Py_buffer target, source;
    int item_bytes, bypasses_cache;
    if (!PyArg_ParseTuple(arguments, "w*y*ip", &target, &source, &item_bytes, &bypasses_cache))
        return NULL;
    PyObject *result = NULL;
    if (target.len == source.len && target.len >= MIN_LONG_BYTES &&
        (item_bytes == 2 || item_bytes == 4 || item_bytes == 8) && !(target.len % item_bytes)) {
        uint64_t largest = 0;
        PyThreadState *thread = release_gil(target.len);
        uint64_t checksum =
            copy_blocks(target.buf, source.buf, target.len, item_bytes, bypasses_cache, &largest);
        restore_gil(thread);
        result = Py_BuildValue("KK", (unsigned long long)checksum, (unsigned long long)largest);
    } else {
        PyErr_Format(PyExc_ValueError, "cannot copy %zd bytes to %zd with item_bytes=%d", source.len,
                     target.len, item_bytes);
    }
    PyBuffer_Release(&target);
    PyBuffer_Release(&source);
    return result;
}

static PyMethodDef METHODS[] = {
    {"hash_pieces", hash_pieces, METH_VARARGS, NULL},
    {"hash_bytes", hash_bytes, METH_O, NULL},
    {"copy_uncached", copy_uncached, METH_VARARGS, NULL},
    {"copy_floats", copy_floats, METH_VARARGS, NULL},
    {NULL},
};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_hashes", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__hashes(void) { return PyModuleDef_Init(&MODULE); }
