/* Shared by the native modules.
 *
 * They use only correctly rounded operations in a fixed order, and are compiled without fused
 * multiply-add, so every instruction set gives the same bytes.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#ifdef __FAST_MATH__
#error "-ffast-math makes results depend on the CPU"
#endif

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(EPOCHFENCE_SINGLE_TARGET)
#define VECTORIZED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORIZED
#endif

/* Less work takes less time than regaining the GIL from a busy thread. */
#define MIN_UNLOCKED_BYTES (256 << 10)

static inline PyThreadState *release_gil(Py_ssize_t byte_count) {
    return byte_count >= MIN_UNLOCKED_BYTES ? PyEval_SaveThread() : NULL;
}

static inline void restore_gil(PyThreadState *thread) {
    if (thread) PyEval_RestoreThread(thread);
}

static inline uint32_t get_bits(float value) {
    uint32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

static inline float get_float(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

static inline float widen_bfloat16(uint16_t half) { return get_float((uint32_t)half << 16); }

/* To nearest, ties to even. A NaN stays one if its low 16 bits are zero. */
static inline uint16_t round_to_bfloat16(float value) {
    uint32_t bits = get_bits(value);
    return (uint16_t)((bits + 0x7fff + (bits >> 16 & 1)) >> 16);
}

enum { FLOAT32, BFLOAT16, FLOAT16, FLOAT64, FORMAT_COUNT };
static const Py_ssize_t ITEM_BYTES[FORMAT_COUNT] = {4, 2, 2, 8};

static inline float widen_float16(uint16_t half) {
    uint32_t magnitude = half & 0x7fff, sign = (uint32_t)(half & 0x8000) << 16;
    uint32_t normal = (magnitude << 13) + ((magnitude >= 0x7c00 ? 224u : 112u) << 23);
    uint32_t subnormal = get_bits((float)(int32_t)magnitude * 0x1p-24f);
    return get_float(sign | (magnitude < 0x400 ? subnormal : normal));
}

static inline uint16_t round_to_float16(float value) {
    uint32_t bits = get_bits(value) & 0x7fffffff, sign = get_bits(value) >> 16 & 0x8000;
    /* Beside 0.5, the last place of a float32 is that of a subnormal float16. */
    uint32_t subnormal = get_bits(get_float(bits) + 0.5f) - get_bits(0.5f);
    uint32_t normal = (bits - (112u << 23) + 0xfff + (bits >> 13 & 1)) >> 13;
    uint32_t finite = bits < 113u << 23 ? subnormal : normal < 0x7c00 ? normal : 0x7c00;
    return (uint16_t)(sign | (bits > 0x7f800000 ? 0x7e00 : finite));
}

typedef struct {
    Py_ssize_t count;
    Py_buffer *views;
    int *formats;
} Operands;

/* `list` has pairs of a contiguous buffer and a format. Always call `release_operands`. */
static inline bool acquire_operands(PyObject *list, Operands *operands) {
    Py_ssize_t count = PyList_Size(list);
    *operands = (Operands){0, PyMem_New(Py_buffer, count), PyMem_New(int, count)};
    if (!operands->views || !operands->formats) return PyErr_NoMemory() != NULL;
    for (Py_ssize_t k = 0; k < count; k++, operands->count++) {
        PyObject *pair = PyList_GetItem(list, k);
        if (!pair || !PyArg_ParseTuple(pair, "y*i", &operands->views[k], &operands->formats[k]))
            return false;
    }
    return true;
}

static inline void release_operands(Operands *operands) {
    for (Py_ssize_t k = 0; k < operands->count; k++) PyBuffer_Release(&operands->views[k]);
    PyMem_Free(operands->views);
    PyMem_Free(operands->formats);
}
