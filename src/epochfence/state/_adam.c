/* One step of Adam in one pass over memory, with every rounding of torch's separate operations. */

#include "native.h"
#define SUM_PREFETCH_BYTES 0 /* `step_bytes` prefetches. */
#include "xxh3.h"

#include <fenv.h>
#include <math.h>

enum { PARAMETER, FIRST_MOMENT, SECOND_MOMENT, GRADIENT, BUFFER_COUNT };
#define OUTPUT_COUNT GRADIENT

typedef struct {
    float decay, first_weight, beta2, second_weight, correction, epsilon, step_size;
} Scalars;

/* A range of one parameter's bytes. */
typedef struct {
    Py_ssize_t addresses[BUFFER_COUNT], byte_count;
    Scalars scalars;
    int is_bfloat16;
    Py_ssize_t offsets[OUTPUT_COUNT]; /* These are in the state, or negative if not recorded. */
    SumRange sums[OUTPUT_COUNT];
} Piece;

typedef struct {
    Piece *pieces;
    Py_ssize_t piece_count, byte_count;
    BlockSums table;
    Parity parity;
} Task;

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

/* torch fuses these two multiply-adds, and fmaf is correctly rounded on every CPU.
 *
 * With `restrict` instead of the pragma, GCC moves loads behind the stores. The arrays have equal
 * page offsets, so those loads wait for the stores, and a step takes 1.5 times as long.
 */
INLINED void step_elements(void *parameters, void *first_moments, void *second_moments,
                           const void *gradients, Py_ssize_t length, Scalars scalars,
                           bool is_bfloat16) {
    float epsilon = ROUND(scalars.epsilon), first_weight = scalars.first_weight;
#pragma GCC ivdep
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

INLINED void step_range(uint8_t *const *data, Py_ssize_t start, Py_ssize_t byte_count,
                        Scalars scalars, bool is_bfloat16) {
    step_elements(data[PARAMETER] + start, data[FIRST_MOMENT] + start, data[SECOND_MOMENT] + start,
                  data[GRADIENT] + start, byte_count / (is_bfloat16 ? 2 : 4), scalars, is_bfloat16);
}

/* One prefetch per line lets the loads overlap the divisions, which take about as long. */
INLINED void step_bytes(uint8_t *const *data, Py_ssize_t start, Py_ssize_t stop, Scalars scalars,
                        bool is_bfloat16) {
    for (; stop - start >= CACHE_LINE_BYTES; start += CACHE_LINE_BYTES) {
        for (int k = 0; k < BUFFER_COUNT; k++) __builtin_prefetch(data[k] + start + BLOCK_BYTES);
        step_range(data, start, CACHE_LINE_BYTES, scalars, is_bfloat16);
    }
    step_range(data, start, stop - start, scalars, is_bfloat16);
}

/* Each output's blocks are hashed as soon as they are complete, from the first-level cache. */
INLINED void step_piece(Task *task, const Piece *piece) {
    SumBlock *sum_block = select_sum_block();
    uint8_t *data[BUFFER_COUNT], *is_recorded = task->table.is_recorded.buf;
    for (int k = 0; k < BUFFER_COUNT; k++) data[k] = (uint8_t *)piece->addresses[k];
    Py_ssize_t size = piece->byte_count, block_starts[OUTPUT_COUNT];
    for (int k = 0; k < OUTPUT_COUNT; k++)
        block_starts[k] = piece->offsets[k] < 0 ? size : -piece->offsets[k] & (BLOCK_BYTES - 1);
    for (Py_ssize_t start = 0; start < size; start += BLOCK_BYTES) {
        Py_ssize_t count = Py_MIN(BLOCK_BYTES, size - start);
        if (piece->is_bfloat16) step_bytes(data, start, start + count, piece->scalars, true);
        else step_bytes(data, start, start + count, piece->scalars, false);
        for (int k = 0; k < OUTPUT_COUNT; k++) {
            if (block_starts[k] + BLOCK_BYTES > start + count) continue;
            Py_ssize_t offset = piece->offsets[k] + block_starts[k], index = offset / BLOCK_BYTES;
            sum_block(data[k] + block_starts[k], get_block_sum(&piece->sums[k], index),
                      get_columns(&task->parity, offset));
            is_recorded[index] = true;
            block_starts[k] += BLOCK_BYTES;
        }
    }
}

INLINED void step_buffers(Task *task) {
    for (Py_ssize_t i = 0; i < task->piece_count; i++) step_piece(task, &task->pieces[i]);
}

/* VECTORIZED cannot name a target with both AVX2 and FMA. */
#ifdef __x86_64__
__attribute__((target("avx2,fma"))) static void step_with_avx2(Task *task) { step_buffers(task); }

__attribute__((target("avx512f,avx512bw,avx512vl,fma"))) static void step_with_avx512(Task *task) {
    step_buffers(task);
}
#endif

static void dispatch_step(Task *task) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl"))
        step_with_avx512(task);
    else if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) step_with_avx2(task);
    else
#endif
        step_buffers(task);
}

static bool prepare_piece(Task *task, PyObject *description, Piece *piece) {
    Py_ssize_t *addresses = piece->addresses, *offsets = piece->offsets;
    Scalars *scalars = &piece->scalars;
    if (!PyArg_Parse(description, "((nnnn)n(fffffff)p(nnn))", &addresses[PARAMETER],
                     &addresses[FIRST_MOMENT], &addresses[SECOND_MOMENT], &addresses[GRADIENT],
                     &piece->byte_count, &scalars->decay, &scalars->first_weight, &scalars->beta2,
                     &scalars->second_weight, &scalars->correction, &scalars->epsilon,
                     &scalars->step_size, &piece->is_bfloat16, &offsets[PARAMETER],
                     &offsets[FIRST_MOMENT], &offsets[SECOND_MOMENT]))
        return false;
    for (int k = 0; k < BUFFER_COUNT; k++) {
        if (addresses[k]) continue;
        PyErr_SetString(PyExc_ValueError, "a parameter, moment or gradient has no storage");
        return false;
    }
    task->byte_count += piece->byte_count;
    for (int k = 0; k < OUTPUT_COUNT; k++)
        if (offsets[k] >= 0 &&
            !acquire_sum_range(&task->table, offsets[k], piece->byte_count, &piece->sums[k]))
            return false;
    return true;
}

static void run_task(Task *task) {
    PyThreadState *thread = release_gil(task->byte_count * BUFFER_COUNT);
    /* A helper thread may have inherited a mode that flushes subnormal numbers. */
    fenv_t environment;
    fegetenv(&environment);
    fesetenv(FE_DFL_ENV);
    dispatch_step(task);
    fesetenv(&environment);
    restore_gil(thread);
    if (task->table.parity.obj) merge_parity(task->table.parity.buf, &task->parity);
}

static PyObject *step_adam(PyObject *module, PyObject *arguments) {
    PyObject *descriptions, *block_sums;
    if (!PyArg_ParseTuple(arguments, "O!O", &PyTuple_Type, &descriptions, &block_sums)) return NULL;
    Task task = {.piece_count = PyTuple_GET_SIZE(descriptions)};
    if (!(task.pieces = PyMem_Calloc(task.piece_count, sizeof(Piece)))) return PyErr_NoMemory();
    bool is_valid = acquire_block_sums(block_sums, &task.table);
    for (Py_ssize_t i = 0; is_valid && i < task.piece_count; i++)
        is_valid = prepare_piece(&task, PyTuple_GET_ITEM(descriptions, i), &task.pieces[i]);
    if (is_valid) run_task(&task);
    for (Py_ssize_t i = 0; i < task.piece_count; i++)
        for (int k = 0; k < OUTPUT_COUNT; k++) release_sum_range(&task.pieces[i].sums[k]);
    release_block_sums(&task.table);
    PyMem_Free(task.pieces);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef METHODS[] = {{"step_adam", step_adam, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_adam", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__adam(void) { return PyModuleDef_Init(&MODULE); }
