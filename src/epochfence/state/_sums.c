/* Sums the operands of an all-reduce in one pass, with one release of the GIL. */

#include "native.h"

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

VECTORIZED static void sum_in_float32(const Operands *operands, void *output, int output_format,
                                      Py_ssize_t length, int divisor, float factor) {
    for (Py_ssize_t start = 0; start < length; start += TILE_LENGTH) {
        float total[TILE_LENGTH];
        int count = (int)Py_MIN(TILE_LENGTH, length - start);
        for (Py_ssize_t k = 0; k < operands->count; k++) {
            if (operands->formats[k] == FLOAT32) ACCUMULATE(float, );
            else if (operands->formats[k] == BFLOAT16) ACCUMULATE(uint16_t, widen_bfloat16);
            else ACCUMULATE(uint16_t, widen_float16);
        }
        if (divisor > 1) for (int i = 0; i < count; i++) total[i] /= (float)divisor;
        if (factor != 1.0f) for (int i = 0; i < count; i++) total[i] *= factor;
        if (output_format == FLOAT32) STORE(float, );
        else if (output_format == BFLOAT16) STORE(uint16_t, round_to_bfloat16);
        else STORE(uint16_t, round_to_float16);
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

static PyObject *sum_operands(PyObject *module, PyObject *arguments) {
    PyObject *list;
    Py_buffer output;
    Operands operands;
    int format, divisor;
    float factor = 1.0f;
    if (!PyArg_ParseTuple(arguments, "O!w*ii|f", &PyList_Type, &list, &output, &format, &divisor,
                          &factor))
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
        if (is_valid) {
            PyThreadState *thread = release_gil(output.len * operands.count);
            if (format == FLOAT64) sum_in_float64(&operands, output.buf, length, divisor);
            else sum_in_float32(&operands, output.buf, format, length, divisor, factor);
            restore_gil(thread);
        } else {
            PyErr_SetString(PyExc_ValueError, "operands and output differ in length or format");
        }
    }
    release_operands(&operands);
    PyBuffer_Release(&output);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef METHODS[] = {{"sum_operands", sum_operands, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_sums", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__sums(void) { return PyModuleDef_Init(&MODULE); }
