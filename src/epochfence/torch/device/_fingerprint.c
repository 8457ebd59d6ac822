/* The host's side of a fingerprint: per row, the sum of its 32-bit words times their keys. */

#include "../../state/native.h"

VECTORIZED static uint64_t hash_row(const char *data, Py_ssize_t byte_count, const int32_t *keys) {
    Py_ssize_t word_count = byte_count / 4;
    uint64_t total = 0;
    int32_t word;
    for (Py_ssize_t i = 0; i < word_count; i++) {
        memcpy(&word, data + 4 * i, 4);
        total += (uint64_t)((int64_t)word * keys[i]);
    }
    if (byte_count % 4) {
        int32_t padded = 0;
        memcpy(&padded, data + 4 * word_count, byte_count % 4);
        total += (uint64_t)((int64_t)padded * keys[word_count]);
    }
    return total;
}

static PyObject *hash_rows(PyObject *module, PyObject *arguments) {
    Py_buffer data, keys, sums, copy = {0};
    if (!PyArg_ParseTuple(arguments, "y*y*w*|w*", &data, &keys, &sums, &copy)) return NULL;
    if (keys.len == 0 || keys.len % 4 || sums.len != (data.len + keys.len - 1) / keys.len * 8 ||
        (copy.obj && copy.len != data.len)) {
        PyErr_SetString(PyExc_ValueError, "the lengths of data, keys, sums and copy do not match");
    } else {
        PyThreadState *thread = release_gil(data.len);
        for (Py_ssize_t start = 0; start < data.len; start += keys.len) {
            Py_ssize_t byte_count = Py_MIN(keys.len, data.len - start);
            const char *row = (const char *)data.buf + start;
            ((uint64_t *)sums.buf)[start / keys.len] = hash_row(row, byte_count, keys.buf);
            if (copy.obj) memcpy((char *)copy.buf + start, row, byte_count);
        }
        restore_gil(thread);
    }
    PyBuffer_Release(&data);
    PyBuffer_Release(&keys);
    PyBuffer_Release(&sums);
    PyBuffer_Release(&copy);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef METHODS[] = {{"hash_rows", hash_rows, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_fingerprint", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__fingerprint(void) { return PyModuleDef_Init(&MODULE); }
