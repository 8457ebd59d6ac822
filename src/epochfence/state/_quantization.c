/* Quantizes gradients in units of 64 values: a little-endian bfloat16 scale, then the levels.
 *
 * With n bytes of levels, byte j holds values j, j + n, ... from its lowest bits. A level q of b
 * bits means q - 127 scales for b = 8, and q + 0.5 - 2^(b-1) otherwise. Below 8 bits the values
 * are rotated first. Logged updates are decoded here, so decoding must never change.
 */

#include "native.h"
#include <math.h>

#define UNIT_LENGTH 64
#define LANE_COUNT 8
#define INLINE static inline __attribute__((always_inline))
#define FOR_EACH_VALUE for (int i = 0; i < UNIT_LENGTH; i++)
/* A unit of smaller values is zero, since their reciprocals could overflow. */
#define MIN_MAGNITUDE 0x1p-112f
/* Of the squared ratio of the 1-norm to the 2-norm, which is about 41 for normal values. */
#define MIN_DENSE_VALUE_COUNT 24.0f
/* Of sum |x| * sum |x|^3 / (sum x^2)^2, which is 1 if all nonzero values have one magnitude, 1.125
 * for uniform values and 1.27 for normal ones. */
#define MIN_MAGNITUDE_SPREAD 1.04f
/* Of 128 pairs of values. Normal bfloat16 values have fewer than one with equal magnitudes. */
#define MAX_EQUAL_PAIR_COUNT 5

INLINE Py_ssize_t get_unit_bytes(int bits) { return 2 + UNIT_LENGTH * bits / 8; }

INLINE float get_scale(const uint8_t *unit) {
    return widen_bfloat16((uint16_t)(unit[0] | unit[1] << 8));
}

/* The best distance between levels for a normal distribution, in standard deviations. */
INLINE float get_spacing(int bits) { return bits == 4 ? 0.335f : 0.996f; }

INLINE uint32_t mix_bits(uint32_t bits) {
    bits = (bits ^ bits >> 16) * 0x9e3779b1u;
    bits = (bits ^ bits >> 15) * 0x9e3779b1u;
    return bits ^ bits >> 16;
}

INLINE void create_signs(uint32_t seed, float *signs) {
    FOR_EACH_VALUE signs[i] = mix_bits(mix_bits(seed) + (uint32_t)i) >> 31 ? -1.0f : 1.0f;
}

typedef float Vector __attribute__((vector_size(4 * LANE_COUNT), aligned(4), may_alias));

/* Replaces each pair of lanes at distance `d` by their sum and their difference. */
#define PAIR_SIGN(i, d) ((i) & (d) ? -1.0f : 1.0f)
#define BUTTERFLY(v, d)                                                                           \
    v = (Vector){v[0 ^ d], v[1 ^ d], v[2 ^ d], v[3 ^ d], v[4 ^ d], v[5 ^ d], v[6 ^ d], v[7 ^ d]}  \
        + v * (Vector){PAIR_SIGN(0, d), PAIR_SIGN(1, d), PAIR_SIGN(2, d), PAIR_SIGN(3, d),        \
                       PAIR_SIGN(4, d), PAIR_SIGN(5, d), PAIR_SIGN(6, d), PAIR_SIGN(7, d)}

/* The Hadamard transform. Applied twice, it multiplies by 64. The distances must ascend, since
 * another order rounds differently. */
INLINE void transform_unit(float *restrict values) {
    Vector rows[UNIT_LENGTH / LANE_COUNT];
#pragma GCC unroll 8
    for (int i = 0; i < 8; i++) {
        Vector row = ((const Vector *)values)[i];
        BUTTERFLY(row, 1);
        BUTTERFLY(row, 2);
        BUTTERFLY(row, 4);
        rows[i] = row;
    }
#pragma GCC unroll 3
    for (int distance = 1; distance < 8; distance *= 2) {
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) {
            if (i & distance) continue;
            Vector first = rows[i], second = rows[i + distance];
            rows[i] = first + second, rows[i + distance] = first - second;
        }
    }
#pragma GCC unroll 8
    for (int i = 0; i < 8; i++) ((Vector *)values)[i] = rows[i];
}

/* Integers order the magnitudes of floats, NaN last. */
INLINE int32_t find_magnitude_bits(const float *values) {
    int32_t largest = 0;
    FOR_EACH_VALUE largest = Py_MAX(largest, (int32_t)(get_bits(values[i]) & 0x7fffffff));
    return largest;
}

INLINE float compute_dot_product(const float *left, const float *right) {
    float products[UNIT_LENGTH], sums[LANE_COUNT];
    FOR_EACH_VALUE products[i] = left[i] * right[i];
    for (int i = 0; i < 32; i++) products[i] += products[i + 32];
#pragma GCC unroll 1
    for (int i = 0; i < LANE_COUNT; i++)
        sums[i] = (products[i] + products[i + 8]) + (products[i + 16] + products[i + 24]);
    return ((sums[0] + sums[4]) + (sums[1] + sums[5])) + ((sums[2] + sums[6]) + (sums[3] + sums[7]));
}

/* Returns noise in [0, 1) for stochastic rounding, which the bits of `value` seed. */
INLINE float create_noise(float value, uint32_t seed) {
    return (float)(int32_t)(mix_bits(get_bits(value) + seed) >> 18) * 0x1p-14f;
}

/* Returns whether most of the unrotated `values` are near zero or share a magnitude. The rotation
 * then gives few distinct magnitudes, so the nearest level would have the same error in each step. */
INLINE bool has_few_magnitudes(const float *values) {
    float magnitude = get_float((uint32_t)find_magnitude_bits(values));
    float reciprocal = 1.0f / Py_MAX(magnitude, MIN_MAGNITUDE), ratios[UNIT_LENGTH], ones[UNIT_LENGTH];
    FOR_EACH_VALUE ratios[i] = fabsf(values[i]) * reciprocal, ones[i] = 1.0f;
    float total = compute_dot_product(ratios, ones);
    float squares[UNIT_LENGTH], squared_norm = compute_dot_product(ratios, ratios);
    FOR_EACH_VALUE squares[i] = ratios[i] * ratios[i];
    int equal_pair_count = 0;
    for (int distance = 8; distance <= 32; distance += 8)
        for (int i = 0; i < 32; i++)
            equal_pair_count += (ratios[i] == ratios[i + distance]) & (ratios[i] > 0.0f);
    return total * total < MIN_DENSE_VALUE_COUNT * squared_norm
           || equal_pair_count > MAX_EQUAL_PAIR_COUNT
           || total * compute_dot_product(ratios, squares)
                  < MIN_MAGNITUDE_SPREAD * squared_norm * squared_norm;
}

/* Overwrites the finite `values`. With 8 bits, the rounding is always stochastic. */
INLINE void encode_unit(float *restrict values, uint8_t *restrict unit, int bits, uint32_t seed,
                        bool is_stochastic) {
    const int level_bytes = UNIT_LENGTH * bits / 8;
    float magnitude = get_float((uint32_t)find_magnitude_bits(values));
    if (!(magnitude >= MIN_MAGNITUDE && magnitude < INFINITY)) {
        memset(unit, 0, 2 + level_bytes);
        return;
    }
    int32_t levels[UNIT_LENGTH];
    uint16_t scale;
    if (bits == 8 || is_stochastic) {
        /* The outermost levels enclose all values, since clipping one would bias it. */
        const float max_level = bits == 8 ? 127.0f : (float)(1 << (bits - 1)) - 0.5f;
        scale = (uint16_t)((get_bits(magnitude / max_level) >> 16) + 1);
        if (bits < 8) scale |= 0x8000; /* A negative scale marks the unit for later sums. */
        float factor = 1.0f / widen_bfloat16(scale);
        FOR_EACH_VALUE {
            float noise = create_noise(values[i], seed + (uint32_t)i);
            levels[i] = Py_MIN((int32_t)(values[i] * factor + (max_level + noise)), (1 << bits) - 1);
        }
    } else {
        const float center = (float)(1 << (bits - 1)), spacing = get_spacing(bits);
        float rounded[UNIT_LENGTH], reciprocal = 1.0f / magnitude;
        FOR_EACH_VALUE values[i] *= reciprocal;
        float squared_norm = compute_dot_product(values, values);
        float factor = 8.0f / spacing / sqrtf(squared_norm);
        FOR_EACH_VALUE {
            int32_t level = (int32_t)(values[i] * factor + center);
            levels[i] = Py_MIN(Py_MAX(level, 0), (1 << bits) - 1);
            rounded[i] = (float)levels[i] + (0.5f - center);
        }
        /* This scale makes the error orthogonal to the values, so that it does not shrink them. */
        scale = round_to_bfloat16(squared_norm / compute_dot_product(values, rounded) * magnitude);
    }
    unit[0] = (uint8_t)scale, unit[1] = (uint8_t)(scale >> 8);
#pragma GCC unroll 1
    for (int j = 0; j < level_bytes; j++) {
        int32_t byte = 0;
        for (int k = 0; k < 8 / bits; k++) byte |= levels[j + k * level_bytes] << k * bits;
        unit[2 + j] = (uint8_t)byte;
    }
}

INLINE void add_unit(const uint8_t *restrict unit, float *restrict total, int bits, bool is_first) {
    const int level_bytes = UNIT_LENGTH * bits / 8;
    const float offset = bits == 8 ? -127.0f : 0.5f - (float)(1 << (bits - 1));
    float scale = get_scale(unit);
#pragma GCC unroll 4
    for (int k = 0; k < 8 / bits; k++, total += level_bytes) {
#pragma GCC unroll 1
        for (int j = 0; j < level_bytes; j++) {
            float value = ((float)(unit[2 + j] >> k * bits & ((1 << bits) - 1)) + offset) * scale;
            total[j] = is_first ? value : total[j] + value;
        }
    }
}

/* Compiles `call` once for each width, so that its loops have constant bounds. */
#define SPECIALIZE(call)                             \
    do {                                             \
        if (bits == 8) { enum { BITS = 8 }; call; }  \
        else if (bits == 4) { enum { BITS = 4 }; call; } \
        else { enum { BITS = 2 }; call; }            \
    } while (0)

VECTORIZED static float encode_array(const char *source, int format, Py_ssize_t length,
                                     uint8_t *units, int bits, uint32_t seed) {
    float signs[UNIT_LENGTH], values[UNIT_LENGTH], padded[UNIT_LENGTH] = {0};
    int32_t largest = 0;
    create_signs(seed, signs);
    for (Py_ssize_t start = 0; start < length; start += UNIT_LENGTH, units += get_unit_bytes(bits)) {
        const void *input = source + start * ITEM_BYTES[format];
        if (length - start < UNIT_LENGTH)
            input = memcpy(padded, input, (size_t)((length - start) * ITEM_BYTES[format]));
        const uint16_t *halves = input;
        if (format == FLOAT32) FOR_EACH_VALUE values[i] = ((const float *)input)[i];
        else if (format == BFLOAT16) FOR_EACH_VALUE values[i] = widen_bfloat16(halves[i]);
        else FOR_EACH_VALUE values[i] = widen_float16(halves[i]);
        int32_t magnitude = find_magnitude_bits(values);
        largest = Py_MAX(largest, magnitude);
        bool is_stochastic = bits < 8 && has_few_magnitudes(values);
        if (bits < 8) {
            FOR_EACH_VALUE values[i] *= signs[i] / UNIT_LENGTH;
            transform_unit(values);
        }
        uint32_t unit_seed = mix_bits(seed) + (uint32_t)start;
        SPECIALIZE(encode_unit(values, units, BITS, unit_seed, is_stochastic));
    }
    return get_float((uint32_t)largest);
}

VECTORIZED static void decode_array(char *destination, int format, Py_ssize_t length,
                                    const uint8_t *units, int bits, uint32_t seed) {
    float signs[UNIT_LENGTH];
    uint16_t halves[UNIT_LENGTH];
    create_signs(seed, signs);
    for (Py_ssize_t start = 0; start < length; start += UNIT_LENGTH, units += get_unit_bytes(bits)) {
        float values[UNIT_LENGTH];
        SPECIALIZE(add_unit(units, values, BITS, true));
        if (bits < 8) {
            transform_unit(values);
            FOR_EACH_VALUE values[i] *= signs[i];
        }
        if (format == BFLOAT16) FOR_EACH_VALUE halves[i] = round_to_bfloat16(values[i]);
        if (format == FLOAT16)
            FOR_EACH_VALUE halves[i] = round_to_float16(Py_MIN(Py_MAX(values[i], -65504.f), 65504.f));
        char *output = destination + start * ITEM_BYTES[format];
        if (length - start < UNIT_LENGTH)
            memcpy(output, format == FLOAT32 ? (void *)values : halves,
                   (size_t)((length - start) * ITEM_BYTES[format]));
        else if (format == FLOAT32) memcpy(output, values, sizeof values);
        else memcpy(output, halves, sizeof halves);
    }
}

INLINE const uint8_t *get_operand_unit(const Operands *operands, Py_ssize_t k, Py_ssize_t index) {
    return (const uint8_t *)operands->views[k].buf + index * get_unit_bytes(operands->formats[k]);
}

INLINE void add_operand(const Operands *operands, Py_ssize_t k, Py_ssize_t index, float *total,
                        bool is_first) {
    int bits = operands->formats[k];
    SPECIALIZE(add_unit(get_operand_unit(operands, k, index), total, BITS, is_first));
}

/* Returns whether the nearest level would bias the sum of the units at `index`. */
INLINE bool needs_stochastic_sum(const Operands *operands, Py_ssize_t index, int bits) {
    bool has_two_bit_operand = false;
    double total = 0.0, stochastic_total = 0.0, largest = 0.0, smallest = INFINITY;
    for (Py_ssize_t k = 0; k < operands->count; k++) {
        /* The scale that the operand would have with the output's width. */
        double scale = get_scale(get_operand_unit(operands, k, index))
                       * (double)(get_spacing(bits) / get_spacing(operands->formats[k]));
        double square = scale * scale;
        has_two_bit_operand |= operands->formats[k] == 2;
        total += square;
        if (scale < 0.0) stochastic_total += square;
        largest = Py_MAX(largest, square);
        if (square > 0.0) smallest = Py_MIN(smallest, square);
    }
    /* If the other operands add less than half a level, the sum would equal the largest one. */
    double limit = 0.25 * get_spacing(bits) * get_spacing(bits) * largest;
    bool has_dominant_operand = total > largest && total - largest < limit;
    /* A sum of a few operands with four levels has too few distinct values. */
    bool is_uneven = bits == 2 && has_two_bit_operand && total > largest
                     && (total < 1.72 * largest || smallest < 0.2 * largest);
    return has_dominant_operand || is_uneven || 2.0 * stochastic_total > total;
}

/* The rotation is linear and equal for all operands, so the sum needs none. */
VECTORIZED static void sum_arrays(const Operands *operands, uint8_t *output, Py_ssize_t unit_count,
                                  int bits, int divisor) {
    float factor = 1.0f / (float)divisor;
    for (Py_ssize_t index = 0; index < unit_count; index++, output += get_unit_bytes(bits)) {
        float total[UNIT_LENGTH];
        add_operand(operands, 0, index, total, true);
        for (Py_ssize_t k = 1; k < operands->count; k++)
            add_operand(operands, k, index, total, false);
        FOR_EACH_VALUE total[i] *= factor;
        bool is_stochastic = bits < 8 && needs_stochastic_sum(operands, index, bits);
        SPECIALIZE(encode_unit(total, output, BITS, 0, is_stochastic));
    }
}

static bool check_arguments(int bits, bool has_equal_lengths) {
    if (has_equal_lengths && (bits == 2 || bits == 4 || bits == 8)) return true;
    PyErr_SetString(PyExc_ValueError, "the arrays differ in length, or their format is unknown");
    return false;
}

static PyObject *convert_values(PyObject *arguments, bool is_encoding) {
    Py_buffer values, units;
    int format, bits;
    unsigned int seed;
    float magnitude = 0.0f;
    const char *types = is_encoding ? "y*iw*iI" : "w*iy*iI";
    if (!PyArg_ParseTuple(arguments, types, &values, &format, &units, &bits, &seed)) return NULL;
    Py_ssize_t length = (unsigned)format < FLOAT64 ? values.len / ITEM_BYTES[format] : 0;
    Py_ssize_t unit_count = (length + UNIT_LENGTH - 1) / UNIT_LENGTH;
    if (check_arguments(bits, units.len == unit_count * get_unit_bytes(bits))) {
        PyThreadState *thread = release_gil(values.len);
        if (is_encoding) magnitude = encode_array(values.buf, format, length, units.buf, bits, seed);
        else decode_array(values.buf, format, length, units.buf, bits, seed);
        restore_gil(thread);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&units);
    if (PyErr_Occurred()) return NULL;
    return is_encoding ? PyFloat_FromDouble(magnitude) : Py_NewRef(Py_None);
}

static PyObject *encode_values(PyObject *module, PyObject *arguments) {
    return convert_values(arguments, true);
}

static PyObject *decode_values(PyObject *module, PyObject *arguments) {
    return convert_values(arguments, false);
}

static PyObject *sum_operands(PyObject *module, PyObject *arguments) {
    PyObject *list;
    Py_buffer output;
    Operands operands;
    int bits, divisor;
    if (!PyArg_ParseTuple(arguments, "O!w*ii", &PyList_Type, &list, &output, &bits, &divisor))
        return NULL;
    if (acquire_operands(list, &operands)) {
        bool is_valid = output.len % get_unit_bytes(bits) == 0;
        Py_ssize_t unit_count = output.len / get_unit_bytes(bits);
        for (Py_ssize_t k = 0; k < operands.count; k++) {
            int width = operands.formats[k];
            /* Only rotated units can be mixed. */
            is_valid &= (bits == 8 ? width == 8 : width == 2 || width == 4)
                        && operands.views[k].len == unit_count * get_unit_bytes(width);
        }
        if (check_arguments(bits, is_valid)) {
            PyThreadState *thread = release_gil(output.len * operands.count * 32 / bits);
            if (operands.count == 1 && divisor == 1 && operands.formats[0] == bits)
                memcpy(output.buf, operands.views[0].buf, (size_t)output.len);
            else sum_arrays(&operands, output.buf, unit_count, bits, divisor);
            restore_gil(thread);
        }
    }
    release_operands(&operands);
    PyBuffer_Release(&output);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef METHODS[] = {
    {"encode_values", encode_values, METH_VARARGS, NULL},
    {"decode_values", decode_values, METH_VARARGS, NULL},
    {"sum_operands", sum_operands, METH_VARARGS, NULL},
    {NULL},
};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_quantization", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__quantization(void) { return PyModuleDef_Init(&MODULE); }
