/* Sums an all-reduce's operands or a norm's squares in one pass, with one release of the GIL. */

#include "native.h"
#include "xxh3.h"

#define TILE_LENGTH 1024

/* The first operand is assigned, since 0.0 + -0.0 would lose the sign. */
#define ACCUMULATE(type, convert)                                                   \
    do {                                                                            \
        const type *values = (const type *)operands->views[k].buf + start;          \
        if (k == 0) for (int i = 0; i < count; i++) total[i] = convert(values[i]);  \
        else for (int i = 0; i < count; i++) total[i] += convert(values[i]);        \
    } while (0)

#define STORE(type, convert) \
    for (int i = 0; i < count; i++) ((type *)output)[start + i] = convert(total[i])

/* Computes XXH3-64 of `bytes`, as far as a sum has brought them into the cache. */
typedef struct {
    Lanes accumulators;
    const uint8_t *bytes;
    Py_ssize_t offset, byte_count, item_bytes;
} Hasher;

static inline void hash_elements(Hasher *hasher, Py_ssize_t stop, SumBlock *sum_block) {
    Py_ssize_t end = Py_MIN(stop * hasher->item_bytes, hasher->byte_count - 1);
    for (Lanes sum; hasher->offset + BLOCK_BYTES <= end; hasher->offset += BLOCK_BYTES) {
        sum_block(hasher->bytes + hasher->offset, &sum, NULL);
        accumulate_block(&hasher->accumulators, &sum);
    }
    if (stop * hasher->item_bytes == hasher->byte_count)
        accumulate_last_block(&hasher->accumulators, hasher->bytes + hasher->offset,
                              hasher->byte_count - hasher->offset);
}

/* `hashers` is NULL, or has one entry for each operand and one for `output`. */
VECTORIZED static void sum_in_float32(const Operands *operands, void *output, int output_format,
                                      Py_ssize_t length, int divisor, float factor,
                                      Hasher *hashers) {
    SumBlock *sum_block = select_sum_block();
    for (Py_ssize_t start = 0; start < length; start += TILE_LENGTH) {
        float total[TILE_LENGTH];
        int count = (int)Py_MIN(TILE_LENGTH, length - start);
        for (Py_ssize_t k = 0; k < operands->count; k++) {
            if (operands->formats[k] == FLOAT32) ACCUMULATE(float, );
            else if (operands->formats[k] == BFLOAT16) ACCUMULATE(uint16_t, widen_bfloat16);
            else ACCUMULATE(uint16_t, widen_float16);
            if (hashers) hash_elements(&hashers[k], start + count, sum_block);
        }
        if (divisor > 1) for (int i = 0; i < count; i++) total[i] /= (float)divisor;
        if (factor != 1.0f) for (int i = 0; i < count; i++) total[i] *= factor;
        if (output_format == FLOAT32) STORE(float, );
        else if (output_format == BFLOAT16) STORE(uint16_t, round_to_bfloat16);
        else STORE(uint16_t, round_to_float16);
        if (hashers) hash_elements(&hashers[operands->count], start + count, sum_block);
    }
}

static void sum_in_float64(const Operands *operands, double *output, Py_ssize_t length,
                           int divisor) {
    for (Py_ssize_t start = 0; start < length; start += TILE_LENGTH) {
        double *total = output + start;
        int count = (int)Py_MIN(TILE_LENGTH, length - start);
        for (Py_ssize_t k = 0; k < operands->count; k++) ACCUMULATE(double, );
        if (divisor > 1) for (int i = 0; i < count; i++) total[i] /= divisor;
    }
}

static PyObject *sum_and_hash(const Operands *operands, const Py_buffer *output, int format,
                              int divisor, float factor) {
    Py_ssize_t count = operands->count + 1, length = output->len / ITEM_BYTES[format];
    if (format == FLOAT64 || length < MIN_LONG_BYTES || output->len % ITEM_BYTES[format])
        return PyErr_Format(PyExc_ValueError, "cannot hash %zd elements of format %d", length, format);
    Hasher *hashers = PyMem_New(Hasher, count);
    if (!hashers) return PyErr_NoMemory();
    for (Py_ssize_t k = 0; k < count; k++) {
        const Py_buffer *view = k < operands->count ? &operands->views[k] : output;
        hashers[k] = (Hasher){INITIAL_ACCUMULATORS, view->buf, 0, view->len, view->len / length};
    }
    PyThreadState *thread = release_gil(output->len * operands->count);
    sum_in_float32(operands, output->buf, format, length, divisor, factor, hashers);
    restore_gil(thread);
    PyObject *checksums = PyList_New(count);
    for (Py_ssize_t k = 0; checksums && k < count; k++) {
        uint64_t checksum = compute_low_word(&hashers[k].accumulators, hashers[k].byte_count);
        PyObject *item = PyLong_FromUnsignedLongLong(checksum);
        if (item) PyList_SET_ITEM(checksums, k, item);
        else Py_CLEAR(checksums);
    }
    PyMem_Free(hashers);
    return checksums;
}

static PyObject *sum_operands(PyObject *module, PyObject *arguments) {
    PyObject *list, *result = NULL;
    Py_buffer output;
    Operands operands;
    int format, divisor, is_hashed = false;
    float factor = 1.0f;
    if (!PyArg_ParseTuple(arguments, "O!w*ii|fp", &PyList_Type, &list, &output, &format, &divisor,
                          &factor, &is_hashed))
        return NULL;
    if (acquire_operands(list, &operands)) {
        bool is_valid = operands.count > 0 && (unsigned)format < FORMAT_COUNT;
        Py_ssize_t length = is_valid ? output.len / ITEM_BYTES[format] : 0;
        for (Py_ssize_t k = 0; k < operands.count; k++) {
            int other = operands.formats[k];
            is_valid &= (unsigned)other < FORMAT_COUNT &&
                        (other == FLOAT64) == (format == FLOAT64) &&
                        operands.views[k].len == length * ITEM_BYTES[other];
        }
        if (!is_valid) {
            PyErr_SetString(PyExc_ValueError, "operands and output differ in length or format");
        } else if (is_hashed) {
            result = sum_and_hash(&operands, &output, format, divisor, factor);
        } else {
            PyThreadState *thread = release_gil(output.len * operands.count);
            if (format == FLOAT64) sum_in_float64(&operands, output.buf, length, divisor);
            else sum_in_float32(&operands, output.buf, format, length, divisor, factor, NULL);
            restore_gil(thread);
            result = PyList_New(0);
        }
    }
    release_operands(&operands);
    PyBuffer_Release(&output);
    return result;
}

/* The order is that of NumPy's einsum on x86-64, which release 0.6.0 used: vectors of 16 bytes,
 * in blocks of four that are added from last to first. */
#define DEFINE_SUM_SQUARES(name, type)                                                  \
    static type name(const type *values, Py_ssize_t length) {                           \
        typedef type Vector __attribute__((vector_size(16)));                           \
        enum { LANE_COUNT = 16 / sizeof(type) };                                        \
        Vector total = {0}, block[4];                                                   \
        Py_ssize_t start = 0;                                                           \
        for (; start + 4 * LANE_COUNT <= length; start += 4 * LANE_COUNT)               \
            for (int k = 3; k >= 0; k--) {                                              \
                memcpy(&block[k], values + start + k * LANE_COUNT, sizeof(Vector));     \
                total += block[k] * block[k];                                           \
            }                                                                           \
        type lanes[4] = {0};                                                            \
        memcpy(lanes, &total, sizeof total);                                            \
        for (; start < length; start++)                                                 \
            lanes[start % LANE_COUNT] += values[start] * values[start];                 \
        return (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]);                           \
    }

DEFINE_SUM_SQUARES(sum_float32_squares, float)
DEFINE_SUM_SQUARES(sum_float64_squares, double)

static PyObject *sum_row_squares(PyObject *module, PyObject *arguments) {
    Py_buffer rows, output;
    int is_float64;
    if (!PyArg_ParseTuple(arguments, "y*w*p", &rows, &output, &is_float64)) return NULL;
    Py_ssize_t row_count = output.len / (is_float64 ? 8 : 4);
    Py_ssize_t length = row_count ? rows.len / output.len : 0;
    bool is_valid = length * output.len == rows.len;
    PyThreadState *thread = release_gil(rows.len);
    for (Py_ssize_t i = 0; is_valid && i < row_count; i++) {
        if (is_float64)
            ((double *)output.buf)[i] = sum_float64_squares((double *)rows.buf + i * length, length);
        else
            ((float *)output.buf)[i] = sum_float32_squares((float *)rows.buf + i * length, length);
    }
    restore_gil(thread);
    PyBuffer_Release(&rows);
    PyBuffer_Release(&output);
    if (!is_valid) return PyErr_Format(PyExc_ValueError, "rows has no %zd equal rows", row_count);
    Py_RETURN_NONE;
}

static PyMethodDef METHODS[] = {
    {"sum_operands", sum_operands, METH_VARARGS, NULL},
    {"sum_row_squares", sum_row_squares, METH_VARARGS, NULL},
    {NULL},
};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_sums", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__sums(void) { return PyModuleDef_Init(&MODULE); }
