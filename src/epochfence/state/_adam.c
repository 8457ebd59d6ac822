/* One step of Adam in one pass over memory, with every rounding of torch's separate operations. */

#include "native.h"

#include <fenv.h>
#include <math.h>

enum { PARAMETER, FIRST_MOMENT, SECOND_MOMENT, GRADIENT, BUFFER_COUNT };

typedef struct {
    float decay, first_weight, beta2, second_weight, correction, epsilon, step_size;
} Scalars;

#define INLINED static inline __attribute__((always_inline))

INLINED float round_value(float value, bool is_bfloat16) {
    return is_bfloat16 ? widen_bfloat16(round_to_bfloat16(value)) : value;
}

INLINED float load_value(const void *values, Py_ssize_t index, bool is_bfloat16) {
    return is_bfloat16 ? widen_bfloat16(((const uint16_t *)values)[index])
                       : ((const float *)values)[index];
}

INLINED void store_value(void *values, Py_ssize_t index, float value, bool is_bfloat16) {
    /* 0xffff is the NaN of torch's vector loops. */
    if (is_bfloat16) ((uint16_t *)values)[index] = isnan(value) ? 0xffff : get_bits(value) >> 16;
    else ((float *)values)[index] = value;
}

#define ROUND(value) round_value(value, is_bfloat16)
#define LOAD(values) load_value(values, i, is_bfloat16)

/* torch fuses these two multiply-adds, and fmaf is correctly rounded on every CPU. */
INLINED void step_elements(void *restrict parameters, void *restrict first_moments,
                           void *restrict second_moments, const void *restrict gradients,
                           Py_ssize_t length, Scalars scalars, bool is_bfloat16) {
    float epsilon = ROUND(scalars.epsilon), first_weight = scalars.first_weight;
    for (Py_ssize_t i = 0; i < length; i++) {
        float gradient = LOAD(gradients), first = LOAD(first_moments);
        float second = ROUND(LOAD(second_moments) * scalars.beta2);
        first = ROUND(fmaf(first_weight, gradient - first, first));
        second = ROUND(fmaf(scalars.second_weight * gradient, gradient, second));
        float denominator = ROUND(ROUND(ROUND(sqrtf(second)) / scalars.correction) + epsilon);
        float parameter = ROUND(LOAD(parameters) * scalars.decay);
        parameter = ROUND(parameter - scalars.step_size * first / denominator);
        store_value(parameters, i, parameter, is_bfloat16);
        store_value(first_moments, i, first, is_bfloat16);
        store_value(second_moments, i, second, is_bfloat16);
    }
}

INLINED void step_buffers(const Py_buffer *views, Scalars scalars, bool is_bfloat16) {
    void *parameters = views[PARAMETER].buf, *gradients = views[GRADIENT].buf;
    void *first = views[FIRST_MOMENT].buf, *second = views[SECOND_MOMENT].buf;
    Py_ssize_t size = views[PARAMETER].len;
    if (is_bfloat16) step_elements(parameters, first, second, gradients, size / 2, scalars, true);
    else step_elements(parameters, first, second, gradients, size / 4, scalars, false);
}

/* VECTORIZED cannot name a target with both AVX2 and FMA. */
#ifdef __x86_64__
__attribute__((target("avx2,fma"))) static void step_with_avx2(const Py_buffer *views,
                                                               Scalars scalars, bool is_bfloat16) {
    step_buffers(views, scalars, is_bfloat16);
}

__attribute__((target("avx512f,avx512bw,avx512vl,fma"))) static void step_with_avx512(
    const Py_buffer *views, Scalars scalars, bool is_bfloat16) {
    step_buffers(views, scalars, is_bfloat16);
}
#endif

static void dispatch_step(const Py_buffer *views, Scalars scalars, bool is_bfloat16) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl"))
        step_with_avx512(views, scalars, is_bfloat16);
    else if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        step_with_avx2(views, scalars, is_bfloat16);
    else
#endif
        step_buffers(views, scalars, is_bfloat16);
}

static PyObject *step_adam(PyObject *module, PyObject *arguments) {
    Py_buffer views[BUFFER_COUNT];
    Scalars scalars;
    int is_bfloat16;
    if (!PyArg_ParseTuple(arguments, "(w*w*w*y*)(fffffff)p", &views[PARAMETER],
                          &views[FIRST_MOMENT], &views[SECOND_MOMENT], &views[GRADIENT],
                          &scalars.decay, &scalars.first_weight, &scalars.beta2,
                          &scalars.second_weight, &scalars.correction, &scalars.epsilon,
                          &scalars.step_size, &is_bfloat16))
        return NULL;
    bool is_valid = true;
    for (int k = 0; k < BUFFER_COUNT; k++) is_valid &= views[k].len == views[PARAMETER].len;
    if (is_valid) {
        PyThreadState *thread = release_gil(views[PARAMETER].len * BUFFER_COUNT);
        /* A helper thread may have inherited a mode that flushes subnormal numbers. */
        fenv_t environment;
        fegetenv(&environment);
        fesetenv(FE_DFL_ENV);
        dispatch_step(views, scalars, is_bfloat16);
        fesetenv(&environment);
        restore_gil(thread);
    } else {
        PyErr_SetString(PyExc_ValueError, "parameter, moments and gradient differ in length");
    }
    for (int k = 0; k < BUFFER_COUNT; k++) PyBuffer_Release(&views[k]);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef METHODS[] = {{"step_adam", step_adam, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_adam", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__adam(void) { return PyModuleDef_Init(&MODULE); }
