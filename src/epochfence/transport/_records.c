/* The Python type for records.h. A call moves any number of records with one release of the GIL. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <structmember.h>

#include "records.h"

#define MAX_PART_COUNT 64

typedef struct {
    PyObject_HEAD
    Stream stream;
    /* A thread uses `stream` without the GIL. */
    bool is_busy;
    char bypasses_cache;
} RecordStream;

static PyObject *protocol_error;

static PyObject *raise_error(const Stream *stream, int error) {
    if (error == ERROR_LENGTH)
        return PyErr_Format(protocol_error, "the length of an encrypted record was changed");
    if (error == ERROR_TAG)
        return PyErr_Format(protocol_error, "encrypted record %llu was changed, replayed or reordered",
                            (unsigned long long)stream->record_index);
    if (error == ERROR_CLOSED)
        return PyErr_Format(PyExc_ConnectionResetError, "the remote side closed the connection");
    if (error == ERROR_TIMEOUT) return PyErr_Format(PyExc_TimeoutError, "timed out");
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static bool check_idle(const RecordStream *self) {
    if (self->is_busy) PyErr_SetString(PyExc_RuntimeError, "two threads use one encrypted stream");
    return !self->is_busy;
}

static PyObject *create_stream(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    const char *key;
    Py_ssize_t key_bytes;
    unsigned long long encrypt, decrypt;
    if (!PyArg_ParseTuple(arguments, "y#KK", &key, &key_bytes, &encrypt, &decrypt)) return NULL;
    if (key_bytes != KEY_BYTES)
        return PyErr_Format(PyExc_ValueError, "key has %zd bytes, expected %d", key_bytes, KEY_BYTES);
    RecordStream *self = (RecordStream *)type->tp_alloc(type, 0);
    if (self) {
        self->stream.encrypt = (EncryptFunction)(uintptr_t)encrypt;
        self->stream.decrypt = (DecryptFunction)(uintptr_t)decrypt;
        memcpy(self->stream.key, key, KEY_BYTES);
    }
    return (PyObject *)self;
}

static void destroy_stream(RecordStream *self) {
    free(self->stream.buffer);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *transfer_buffers(RecordStream *self, PyObject *arguments, bool is_send) {
    Socket socket = {.bypasses_cache = self->bypasses_cache};
    PyObject *list;
    double deadline = 0;
    if (!PyArg_ParseTuple(arguments, "iidO!|d", &socket.descriptor, &socket.flags,
                          &socket.timeout_seconds, &PyList_Type, &list, &deadline))
        return NULL;
    Py_buffer views[MAX_PART_COUNT];
    struct iovec parts[MAX_PART_COUNT];
    size_t count = 0, byte_count = 0;
    int error = EINTR;
    while (count < MAX_PART_COUNT && (Py_ssize_t)count < PyList_GET_SIZE(list) &&
           !PyObject_GetBuffer(PyList_GET_ITEM(list, count), &views[count],
                               is_send ? PyBUF_SIMPLE : PyBUF_WRITABLE))
        count++;
    while (error == EINTR && !byte_count && !PyErr_Occurred() && check_idle(self)) {
        for (size_t k = 0; k < count; k++) parts[k] = (struct iovec){views[k].buf, views[k].len};
        Cursor cursor = {parts, count};
        self->is_busy = true;
        Py_BEGIN_ALLOW_THREADS
        byte_count = is_send ? send_records(&self->stream, socket, cursor, deadline, &error)
                             : receive_records(&self->stream, socket, cursor, &error);
        Py_END_ALLOW_THREADS
        self->is_busy = false;
        if (error == EINTR && !byte_count) PyErr_CheckSignals();
    }
    while (count) PyBuffer_Release(&views[--count]);
    if (PyErr_Occurred()) return NULL;
    /* A permanent error after some bytes recurs in the next call. */
    return byte_count || !error ? PyLong_FromSize_t(byte_count) : raise_error(&self->stream, error);
}

static PyObject *send_buffers(RecordStream *self, PyObject *arguments) {
    return transfer_buffers(self, arguments, true);
}

static PyObject *receive_buffers(RecordStream *self, PyObject *arguments) {
    return transfer_buffers(self, arguments, false);
}

static PyObject *encrypt_bytes(RecordStream *self, PyObject *data) {
    Py_buffer view;
    if (PyObject_GetBuffer(data, &view, PyBUF_SIMPLE)) return NULL;
    Py_ssize_t record_count = (view.len + MAX_PLAINTEXT_BYTES - 1) / MAX_PLAINTEXT_BYTES;
    PyObject *records = check_idle(self)
        ? PyBytes_FromStringAndSize(NULL, view.len + record_count * OVERHEAD_BYTES) : NULL;
    for (Py_ssize_t index = 0; records && index < record_count; index++) {
        Py_ssize_t start = index * MAX_PLAINTEXT_BYTES;
        uint8_t *record = (uint8_t *)PyBytes_AS_STRING(records) + start + index * OVERHEAD_BYTES;
        encrypt_record(&self->stream, record, (const uint8_t *)view.buf + start,
                       get_minimum(view.len - start, MAX_PLAINTEXT_BYTES));
    }
    PyBuffer_Release(&view);
    return records;
}

static PyObject *decrypt_bytes(RecordStream *self, PyObject *data) {
    char *bytes;
    Py_ssize_t byte_count;
    if (PyBytes_AsStringAndSize(data, &bytes, &byte_count) || !check_idle(self)) return NULL;
    PyObject *plaintext = PyBytes_FromStringAndSize(NULL, byte_count);
    if (!plaintext) return NULL;
    size_t plaintext_bytes;
    size_t offset = decrypt_records(&self->stream, (const uint8_t *)bytes, byte_count,
                                    (uint8_t *)PyBytes_AS_STRING(plaintext), &plaintext_bytes);
    if (self->stream.failure) {
        Py_DECREF(plaintext);
        return raise_error(&self->stream, self->stream.failure);
    }
    if (_PyBytes_Resize(&plaintext, plaintext_bytes)) return NULL;
    return Py_BuildValue("Ny#", plaintext, bytes + offset, byte_count - (Py_ssize_t)offset);
}

static PyObject *get_received_bytes(RecordStream *self, void *unused) {
    return check_idle(self) ? PyLong_FromUnsignedLongLong(self->stream.received_bytes) : NULL;
}

static PyObject *get_buffered_bytes(RecordStream *self, void *unused) {
    const Stream *stream = &self->stream;
    size_t byte_count = stream->end - stream->start + stream->plaintext_end - stream->plaintext_start;
    return check_idle(self) ? PyLong_FromSize_t(byte_count) : NULL;
}

static PyObject *get_has_unread_bytes(RecordStream *self, void *unused) {
    return check_idle(self) ? PyBool_FromLong(has_unread_bytes(&self->stream)) : NULL;
}

static PyMethodDef METHODS[] = {
    {"send_buffers", (PyCFunction)send_buffers, METH_VARARGS, NULL},
    {"receive_buffers", (PyCFunction)receive_buffers, METH_VARARGS, NULL},
    {"encrypt_bytes", (PyCFunction)encrypt_bytes, METH_O, NULL},
    {"decrypt_bytes", (PyCFunction)decrypt_bytes, METH_O, NULL},
    {NULL},
};
static PyGetSetDef PROPERTIES[] = {
    {"received_bytes", (getter)get_received_bytes},
    {"buffered_bytes", (getter)get_buffered_bytes},
    {"has_unread_bytes", (getter)get_has_unread_bytes},
    {NULL},
};
static PyMemberDef MEMBERS[] = {
    {"bypasses_cache", T_BOOL, offsetof(RecordStream, bypasses_cache)},
    {NULL},
};
static PyTypeObject RECORD_STREAM_TYPE = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "epochfence.transport._records.RecordStream",
    .tp_basicsize = sizeof(RecordStream),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = create_stream,
    .tp_dealloc = (destructor)destroy_stream,
    .tp_methods = METHODS,
    .tp_members = MEMBERS,
    .tp_getset = PROPERTIES,
};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_records", NULL, -1};

PyMODINIT_FUNC PyInit__records(void) {
    if ((errno = create_buffer_key())) return PyErr_SetFromErrno(PyExc_OSError);
    PyObject *errors = PyImport_ImportModule("epochfence.errors");
    protocol_error = errors ? PyObject_GetAttrString(errors, "ProtocolError") : NULL;
    Py_XDECREF(errors);
    PyObject *module = protocol_error ? PyModule_Create(&MODULE) : NULL;
    if (module && (PyModule_AddType(module, &RECORD_STREAM_TYPE) ||
                   PyModule_AddIntMacro(module, MAX_PLAINTEXT_BYTES) ||
                   PyModule_AddIntMacro(module, TAG_BYTES)))
        Py_CLEAR(module);
    return module;
}
