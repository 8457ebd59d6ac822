/* Loops over many small tensors, for which a Python call would cost more than their bytes. */

#include "native.h"

/* The leading fields of an ndarray, which are part of the ABI of NumPy 1 and 2. The buffer protocol
 * would allocate memory for each array. */
typedef struct {
    PyObject_HEAD
    char *data;
    int dimension_count;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
    int flags;
} Array;

#define C_CONTIGUOUS 1
#define SPANS_NAME "epochfence.spans"

typedef struct {
    PyObject *views; /* The memoryviews, which keep the memory exported. Nobody may release them. */
    Py_ssize_t byte_count;
    struct { char *data; Py_ssize_t byte_count; } items[];
} Spans;

static void free_spans(PyObject *capsule) {
    Spans *spans = PyCapsule_GetPointer(capsule, SPANS_NAME);
    Py_XDECREF(spans->views);
    PyMem_Free(spans);
}

static PyObject *create_spans(PyObject *module, PyObject *views) {
    Py_ssize_t count = PyList_Size(views);
    if (count < 0) return NULL;
    Spans *spans = PyMem_Calloc(1, sizeof(Spans) + count * sizeof spans->items[0]);
    if (!spans) return PyErr_NoMemory();
    PyObject *capsule = PyCapsule_New(spans, SPANS_NAME, free_spans);
    if (!capsule) PyMem_Free(spans);
    else if (!(spans->views = PyList_GetSlice(views, 0, count))) Py_CLEAR(capsule);
    for (Py_ssize_t i = 0; capsule && i < count; i++) {
        PyObject *item = PyList_GET_ITEM(spans->views, i);
        Py_buffer *view = PyMemoryView_Check(item) ? PyMemoryView_GET_BUFFER(item) : NULL;
        if (view && !view->readonly && PyBuffer_IsContiguous(view, 'C')) {
            spans->items[i].data = view->buf;
            spans->byte_count += spans->items[i].byte_count = view->len;
        } else {
            Py_CLEAR(capsule);
            PyErr_Format(PyExc_TypeError, "views[%zd] is no writable, contiguous memoryview", i);
        }
    }
    return capsule;
}

static void copy_items(const Spans *spans, char *flat, bool to_flat) {
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(spans->views); i++) {
        char *data = spans->items[i].data;
        memmove(to_flat ? flat : data, to_flat ? data : flat, spans->items[i].byte_count);
        flat += spans->items[i].byte_count;
    }
}

static PyObject *read_spans(PyObject *module, PyObject *capsule) {
    Spans *spans = PyCapsule_GetPointer(capsule, SPANS_NAME);
    PyObject *bytes = spans ? PyBytes_FromStringAndSize(NULL, spans->byte_count) : NULL;
    if (bytes) copy_items(spans, PyBytes_AS_STRING(bytes), true);
    return bytes;
}

static PyObject *copy_spans(PyObject *module, PyObject *arguments) {
    PyObject *capsule;
    Py_buffer flat;
    int to_flat;
    if (!PyArg_ParseTuple(arguments, "Oy*p", &capsule, &flat, &to_flat)) return NULL;
    Spans *spans = PyCapsule_GetPointer(capsule, SPANS_NAME);
    if (spans && (flat.len != spans->byte_count || (to_flat && flat.readonly)))
        PyErr_Format(PyExc_ValueError, "flat is read-only or has not %zd bytes", spans->byte_count);
    else if (spans) copy_items(spans, flat.buf, to_flat);
    PyBuffer_Release(&flat);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *match_entries(PyObject *module, PyObject *arguments) {
    PyObject *dict, *keys, *values = NULL, *key, *value;
    if (!PyArg_ParseTuple(arguments, "O!O!|O!", &PyDict_Type, &dict, &PyList_Type, &keys,
                          &PyList_Type, &values))
        return NULL;
    Py_ssize_t count = PyDict_GET_SIZE(dict), position = 0;
    if (count != PyList_GET_SIZE(keys) || (values && count != PyList_GET_SIZE(values)))
        Py_RETURN_FALSE;
    for (Py_ssize_t i = 0; PyDict_Next(dict, &position, &key, &value); i++)
        if (key != PyList_GET_ITEM(keys, i) || (values && value != PyList_GET_ITEM(values, i)))
            Py_RETURN_FALSE;
    Py_RETURN_TRUE;
}

static bool has_shape(const Array *array, PyObject *shape) {
    if (!PyTuple_Check(shape) || PyTuple_GET_SIZE(shape) != array->dimension_count) return false;
    for (int axis = 0; axis < array->dimension_count; axis++)
        if (PyLong_AsSsize_t(PyTuple_GET_ITEM(shape, axis)) != array->shape[axis]) return false;
    return true;
}

static PyTypeObject *array_type;

static PyObject *match_arrays(PyObject *module, PyObject *arguments) {
    PyObject *arrays, *shapes, *dtypes;
    if (!PyArg_ParseTuple(arguments, "O!O!O!", &PyTuple_Type, &arrays, &PyTuple_Type, &shapes,
                          &PyTuple_Type, &dtypes))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(arrays);
    bool is_equal = count == PyTuple_GET_SIZE(shapes) && count == PyTuple_GET_SIZE(dtypes);
    for (Py_ssize_t i = 0; is_equal && i < count; i++) {
        Array *array = (Array *)PyTuple_GET_ITEM(arrays, i);
        is_equal = Py_IS_TYPE(array, array_type) && has_shape(array, PyTuple_GET_ITEM(shapes, i)) &&
                   PyObject_RichCompareBool(array->dtype, PyTuple_GET_ITEM(dtypes, i), Py_EQ) == 1;
    }
    return PyErr_Occurred() ? NULL : PyBool_FromLong(is_equal);
}

static PyObject *join_arrays(PyObject *module, PyObject *arguments) {
    PyObject *arrays, *dtype = NULL;
    Py_buffer indexes, flat;
    if (!PyArg_ParseTuple(arguments, "O!y*w*", &PyTuple_Type, &arrays, &indexes, &flat))
        return NULL;
    Py_ssize_t offset = 0, item_bytes = 0;
    bool is_joined = true;
    for (size_t i = 0; is_joined && i < indexes.len / sizeof(size_t); i++) {
        Array *array = (Array *)PyTuple_GetItem(arrays, ((Py_ssize_t *)indexes.buf)[i]);
        is_joined = array && Py_IS_TYPE(array, array_type) && array->flags & C_CONTIGUOUS;
        if (is_joined && array->dtype != dtype) {
            Py_XSETREF(dtype, Py_NewRef(array->dtype));
            PyObject *size = PyObject_GetAttrString(dtype, "itemsize");
            item_bytes = size ? PyLong_AsSsize_t(size) : -1;
            Py_XDECREF(size);
        }
        Py_ssize_t byte_count = item_bytes;
        for (int axis = 0; is_joined && axis < array->dimension_count; axis++)
            byte_count *= array->shape[axis];
        if ((is_joined &= item_bytes >= 0 && byte_count <= flat.len - offset)) {
            memmove((char *)flat.buf + offset, array->data, byte_count);
            offset += byte_count;
        }
    }
    is_joined &= offset == flat.len;
    Py_XDECREF(dtype);
    PyBuffer_Release(&indexes);
    PyBuffer_Release(&flat);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(is_joined);
}

static PyObject *count_references(PyObject *module, PyObject *list) {
    Py_ssize_t count = PyList_Size(list), total = 0;
    for (Py_ssize_t i = 0; i < count; i++) total += Py_REFCNT(PyList_GET_ITEM(list, i));
    return count < 0 ? NULL : PyLong_FromSsize_t(total);
}

static PyMethodDef METHODS[] = {
    {"create_spans", create_spans, METH_O, NULL},
    {"read_spans", read_spans, METH_O, NULL},
    {"copy_spans", copy_spans, METH_VARARGS, NULL},
    {"match_entries", match_entries, METH_VARARGS, NULL},
    {"match_arrays", match_arrays, METH_VARARGS, NULL},
    {"join_arrays", join_arrays, METH_VARARGS, NULL},
    {"count_references", count_references, METH_O, NULL},
    {NULL},
};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_small_tensors", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__small_tensors(void) {
    PyObject *numpy = PyImport_ImportModule("numpy");
    array_type = numpy ? (PyTypeObject *)PyObject_GetAttrString(numpy, "ndarray") : NULL;
    Py_XDECREF(numpy);
    return array_type ? PyModuleDef_Init(&MODULE) : NULL;
}
