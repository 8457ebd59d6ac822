/* Operations on scattered rows of large tables. Prefetching overlaps their cache misses. */

#include "native.h"

#include <math.h>

#define PREFETCH_ROW_COUNT 12
#define MAX_PREFETCH_BYTES 512
#define CACHE_LINE_BYTES 64
#define INLINED static inline __attribute__((always_inline))

typedef struct {
    const int64_t *indexes;
    Py_ssize_t count, row_bytes;
    char *tables[2];
} Rows;

/* `views` has two tables of equal size and their int64 row indexes. */
static bool describe_rows(const Py_buffer *views, Py_ssize_t row_bytes, Rows *rows) {
    *rows = (Rows){views[2].buf, views[2].len / 8, row_bytes, {views[0].buf, views[1].buf}};
    bool is_valid = row_bytes > 0 && views[0].len == views[1].len;
    uint64_t row_count = is_valid ? (uint64_t)(views[0].len / row_bytes) : 0;
    for (Py_ssize_t i = 0; i < rows->count; i++) is_valid &= (uint64_t)rows->indexes[i] < row_count;
    return is_valid;
}

/* Returns the offset of row `position` in both tables, and prefetches a later row. */
INLINED Py_ssize_t locate_row(const Rows *rows, Py_ssize_t position) {
    if (position + PREFETCH_ROW_COUNT < rows->count) {
        Py_ssize_t start = rows->indexes[position + PREFETCH_ROW_COUNT] * rows->row_bytes;
        Py_ssize_t stop = start + Py_MIN(rows->row_bytes, MAX_PREFETCH_BYTES);
        for (Py_ssize_t offset = start; offset < stop; offset += CACHE_LINE_BYTES) {
            __builtin_prefetch(rows->tables[0] + offset, 1);
            __builtin_prefetch(rows->tables[1] + offset, 1);
        }
    }
    return rows->indexes[position] * rows->row_bytes;
}

static PyObject *finish_call(Py_buffer *views, int view_count, bool is_valid) {
    for (int k = 0; k < view_count; k++) PyBuffer_Release(&views[k]);
    if (is_valid) return Py_NewRef(Py_None);
    PyErr_SetString(PyExc_ValueError, "a row index is out of range, or the buffers differ in size");
    return NULL;
}

static PyObject *copy_rows(PyObject *module, PyObject *arguments) {
    Py_buffer views[3];
    Py_ssize_t row_bytes;
    Rows rows;
    if (!PyArg_ParseTuple(arguments, "w*y*y*n", &views[0], &views[1], &views[2], &row_bytes))
        return NULL;
    if (!describe_rows(views, row_bytes, &rows)) return finish_call(views, 3, false);
    PyThreadState *thread = release_gil(rows.count * row_bytes);
    for (Py_ssize_t i = 0; i < rows.count; i++) {
        Py_ssize_t offset = locate_row(&rows, i);
        memcpy(rows.tables[0] + offset, rows.tables[1] + offset, row_bytes);
    }
    restore_gil(thread);
    return finish_call(views, 3, true);
}

/* Has every rounding of torch's separate operations, of which only the last is fused. */
INLINED void step_rows(const Rows *rows, const float *restrict gradients, float rate,
                       float epsilon) {
    Py_ssize_t length = rows->row_bytes / 4;
    for (Py_ssize_t i = 0; i < rows->count; i++, gradients += length) {
        Py_ssize_t offset = locate_row(rows, i);
        float *restrict parameters = (float *)(rows->tables[0] + offset);
        float *restrict sums = (float *)(rows->tables[1] + offset);
        for (Py_ssize_t j = 0; j < length; j++) {
            sums[j] += gradients[j] * gradients[j];
            parameters[j] = fmaf(-rate, gradients[j] / (sqrtf(sums[j]) + epsilon), parameters[j]);
        }
    }
}

#ifdef __x86_64__
__attribute__((target("avx2,fma"))) static void step_with_avx2(const Rows *rows,
                                                               const float *gradients, float rate,
                                                               float epsilon) {
    step_rows(rows, gradients, rate, epsilon);
}
#endif

static PyObject *step_adagrad(PyObject *module, PyObject *arguments) {
    Py_buffer views[4];
    Py_ssize_t row_bytes;
    float rate, epsilon;
    Rows rows;
    if (!PyArg_ParseTuple(arguments, "w*w*y*y*nff", &views[0], &views[1], &views[2], &views[3],
                          &row_bytes, &rate, &epsilon))
        return NULL;
    if (!describe_rows(views, row_bytes, &rows) || views[3].len != rows.count * row_bytes)
        return finish_call(views, 4, false);
    PyThreadState *thread = release_gil(views[3].len);
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        step_with_avx2(&rows, views[3].buf, rate, epsilon);
    else
#endif
        step_rows(&rows, views[3].buf, rate, epsilon);
    restore_gil(thread);
    return finish_call(views, 4, true);
}

static PyMethodDef METHODS[] = {{"copy_rows", copy_rows, METH_VARARGS, NULL},
                                {"step_adagrad", step_adagrad, METH_VARARGS, NULL},
                                {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_rows", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__rows(void) { return PyModuleDef_Init(&MODULE); }
