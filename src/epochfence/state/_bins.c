/* Sums whose bytes do not depend on the order or the grouping of their operands.
 *
 * A unit has a bin index, and signed digits of 18 bits for each of its values. Digit k counts
 * multiples of 2^(18 * (bin - k)). A merge adds the digits of equal exponents, keeps the highest
 * ones and never carries, so it is associative and commutative.
 */

#include "native.h"

#include <float.h>
#include <math.h>

#define DIGIT_BITS 18
#define DIGIT_BASE 262144
#define ZERO_BIN (-1000)
#define INVALID_BIN 1000 /* An operand was not finite, or could overflow a sum. */
#define MAX_OPERAND_COUNT 65536
#define NARROW_LENGTH 64
#define NARROW_DIGITS 2
#define WIDE_DIGITS 4
#define NO_FORMAT (-1)

typedef struct __attribute__((packed, may_alias)) {
    int32_t bin, digits[NARROW_DIGITS][NARROW_LENGTH];
} NarrowUnit;

typedef struct __attribute__((packed, may_alias)) {
    int32_t bin, digits[WIDE_DIGITS];
} WideUnit;

/* The magnitude is below 2^(18 * bin + 17). */
static inline int find_bin(double magnitude) {
    int exponent;
    frexp(magnitude, &exponent);
    return magnitude == 0 ? ZERO_BIN : (exponent + 100 * DIGIT_BITS) / DIGIT_BITS - 100;
}

static inline double get_power(int exponent) {
    uint64_t bits = (uint64_t)(exponent + 1023) << 52;
    double power;
    memcpy(&power, &bits, sizeof power);
    return power;
}

static inline void merge_narrow(NarrowUnit *total, const NarrowUnit *unit) {
    int64_t distance = (int64_t)total->bin - unit->bin;
    if (distance < -1) {
        *total = *unit;
    } else if (distance == -1) {
        total->bin = unit->bin;
        for (int i = 0; i < NARROW_LENGTH; i++) {
            total->digits[1][i] = total->digits[0][i] + unit->digits[1][i];
            total->digits[0][i] = unit->digits[0][i];
        }
    } else if (distance == 0) {
        for (int k = 0; k < NARROW_DIGITS; k++)
            for (int i = 0; i < NARROW_LENGTH; i++) total->digits[k][i] += unit->digits[k][i];
    } else if (distance == 1) {
        for (int i = 0; i < NARROW_LENGTH; i++) total->digits[1][i] += unit->digits[0][i];
    }
}

static inline void merge_wide(WideUnit *total, const WideUnit *unit) {
    WideUnit high = total->bin >= unit->bin ? *total : *unit;
    const WideUnit *low = total->bin >= unit->bin ? unit : total;
    int64_t distance = (int64_t)high.bin - low->bin; /* A corrupt bin can have any value. */
    for (int64_t k = distance; k < WIDE_DIGITS; k++) high.digits[k] += low->digits[k - distance];
    *total = high;
}

static inline void encode_narrow(NarrowUnit *unit, const float *values, int multiplicity) {
    uint32_t largest = 0;
    for (int i = 0; i < NARROW_LENGTH; i++) {
        uint32_t magnitude = get_bits(values[i]) & 0x7fffffff;
        largest = magnitude > largest ? magnitude : largest;
    }
    bool is_valid = largest <= get_bits(FLT_MAX / (2 * MAX_OPERAND_COUNT));
    unit->bin = is_valid ? find_bin(get_float(largest)) : INVALID_BIN;
    if (unit->bin == ZERO_BIN || !is_valid) {
        memset(unit->digits, 0, sizeof unit->digits);
        return;
    }
    /* Adding 1.5 * 2^23 rounds to an integer. The factor's square may be outside float32. */
    const float factor = (float)get_power(-DIGIT_BITS / 2 * unit->bin), offset = 0x1.8p23f;
    for (int i = 0; i < NARROW_LENGTH; i++) {
        float scaled = values[i] * factor * factor, high = scaled + offset - offset;
        float low = (scaled - high) * DIGIT_BASE + offset - offset;
        unit->digits[0][i] = (int32_t)high * multiplicity;
        unit->digits[1][i] = (int32_t)low * multiplicity;
    }
}

VECTORIZED static void add_narrow(NarrowUnit *totals, const char *input, int format,
                                  Py_ssize_t length, bool is_first, int multiplicity) {
    for (Py_ssize_t start = 0; start < length; start += NARROW_LENGTH, totals++) {
        float values[NARROW_LENGTH];
        int count = (int)Py_MIN(NARROW_LENGTH, length - start);
        if (count < NARROW_LENGTH) memset(values, 0, sizeof values);
        if (format == FLOAT32 && count == NARROW_LENGTH) {
            memcpy(values, input + 4 * start, sizeof values);
        } else if (format == FLOAT32) {
            memcpy(values, input + 4 * start, 4 * count);
        } else {
            const uint16_t *halves = (const uint16_t *)input + start;
            for (int i = 0; i < count; i++) values[i] = widen_bfloat16(halves[i]);
        }
        NarrowUnit unit;
        encode_narrow(is_first ? totals : &unit, values, multiplicity);
        if (!is_first) merge_narrow(totals, &unit);
    }
}

static void add_wide(WideUnit *totals, const char *input, Py_ssize_t length, bool is_first,
                     int multiplicity) {
    for (Py_ssize_t i = 0; i < length; i++) {
        double value;
        memcpy(&value, input + 8 * i, sizeof value);
        bool is_valid = fabs(value) <= DBL_MAX / (2 * MAX_OPERAND_COUNT);
        WideUnit unit = {is_valid ? find_bin(fabs(value)) : INVALID_BIN, {0}};
        double rest = is_valid ? ldexp(value, -DIGIT_BITS * unit.bin) : 0;
        for (int k = 0; k < WIDE_DIGITS; k++) {
            double digit = rint(rest);
            unit.digits[k] = (int32_t)digit * multiplicity;
            rest = (rest - digit) * DIGIT_BASE;
        }
        if (is_first) totals[i] = unit;
        else merge_wide(&totals[i], &unit);
    }
}

static inline bool has_value(int bin) { return bin != ZERO_BIN && bin != INVALID_BIN; }

VECTORIZED static void sum_narrow(const Operands *operands, char *output, int format,
                                  Py_ssize_t unit_count, int divisor) {
    for (Py_ssize_t index = 0; index < unit_count; index++) {
        NarrowUnit total = ((const NarrowUnit *)operands->views[0].buf)[index];
        for (Py_ssize_t k = 1; k < operands->count; k++)
            merge_narrow(&total, (const NarrowUnit *)operands->views[k].buf + index);
        if (format == NO_FORMAT) {
            ((NarrowUnit *)output)[index] = total;
            continue;
        }
        bool is_in_range = total.bin >= -10 && total.bin <= 10;
        double scale = is_in_range ? get_power(DIGIT_BITS * (total.bin - 1)) : 0;
        float means[NARROW_LENGTH];
        for (int i = 0; i < NARROW_LENGTH; i++) {
            double sum = (double)total.digits[0][i] * DIGIT_BASE + total.digits[1][i];
            means[i] = (float)(sum * scale / divisor);
        }
        if (format == FLOAT32) {
            memcpy(output + index * sizeof means, means, sizeof means);
        } else {
            uint16_t *halves = (uint16_t *)output + index * NARROW_LENGTH;
            for (int i = 0; i < NARROW_LENGTH; i++) halves[i] = round_to_bfloat16(means[i]);
        }
    }
}

static void sum_wide(const Operands *operands, char *output, int format, Py_ssize_t unit_count,
                     int divisor) {
    for (Py_ssize_t index = 0; index < unit_count; index++) {
        WideUnit total = ((const WideUnit *)operands->views[0].buf)[index];
        for (Py_ssize_t k = 1; k < operands->count; k++)
            merge_wide(&total, (const WideUnit *)operands->views[k].buf + index);
        if (format == NO_FORMAT) {
            ((WideUnit *)output)[index] = total;
            continue;
        }
        /* Both halves are exact, so the sum is rounded once. */
        double high = (double)total.digits[0] * DIGIT_BASE + total.digits[1];
        double low = (double)total.digits[2] * DIGIT_BASE + total.digits[3];
        double sum = high + low * get_power(-2 * DIGIT_BITS);
        double mean = has_value(total.bin) ? ldexp(sum / divisor, DIGIT_BITS * (total.bin - 1)) : 0;
        memcpy(output + index * sizeof mean, &mean, sizeof mean);
    }
}

static Py_ssize_t get_unit_bytes(int format) {
    return format == FLOAT64 ? sizeof(WideUnit) : sizeof(NarrowUnit);
}

static Py_ssize_t get_unit_length(int format) { return format == FLOAT64 ? 1 : NARROW_LENGTH; }

static bool is_supported(int format) {
    return format == FLOAT32 || format == BFLOAT16 || format == FLOAT64;
}

static PyObject *add_values(PyObject *module, PyObject *arguments) {
    Py_buffer units, values;
    int format, is_first, multiplicity;
    if (!PyArg_ParseTuple(arguments, "w*y*ipi", &units, &values, &format, &is_first, &multiplicity))
        return NULL;
    Py_ssize_t length = is_supported(format) ? values.len / ITEM_BYTES[format] : 0;
    Py_ssize_t unit_count = (length + get_unit_length(format) - 1) / get_unit_length(format);
    if (is_supported(format) && units.len == unit_count * get_unit_bytes(format)) {
        PyThreadState *thread = release_gil(units.len);
        if (format == FLOAT64) add_wide(units.buf, values.buf, length, is_first, multiplicity);
        else add_narrow(units.buf, values.buf, format, length, is_first, multiplicity);
        restore_gil(thread);
    } else {
        PyErr_SetString(PyExc_ValueError, "units and values differ in length or format");
    }
    PyBuffer_Release(&units);
    PyBuffer_Release(&values);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* With divisor 0, the output is a partial sum of units. */
static PyObject *sum_operands(PyObject *module, PyObject *arguments) {
    PyObject *list;
    Py_buffer output;
    Operands operands;
    int format, divisor;
    if (!PyArg_ParseTuple(arguments, "O!w*ii", &PyList_Type, &list, &output, &format, &divisor))
        return NULL;
    if (acquire_operands(list, &operands)) {
        bool is_valid = operands.count > 0 && is_supported(format) && divisor >= 0;
        Py_ssize_t unit_bytes = get_unit_bytes(format);
        Py_ssize_t count = is_valid ? operands.views[0].len / unit_bytes : 0;
        for (Py_ssize_t k = 0; k < operands.count; k++)
            is_valid &= operands.views[k].len == count * unit_bytes;
        if (is_valid && divisor) unit_bytes = get_unit_length(format) * ITEM_BYTES[format];
        if (is_valid && output.len == count * unit_bytes) {
            PyThreadState *thread = release_gil(output.len * operands.count);
            int output_format = divisor ? format : NO_FORMAT;
            if (format == FLOAT64) sum_wide(&operands, output.buf, output_format, count, divisor);
            else sum_narrow(&operands, output.buf, output_format, count, divisor);
            restore_gil(thread);
        } else {
            PyErr_SetString(PyExc_ValueError, "operands and output differ in length or format");
        }
    }
    release_operands(&operands);
    PyBuffer_Release(&output);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef METHODS[] = {
    {"add_values", add_values, METH_VARARGS, NULL},
    {"sum_operands", sum_operands, METH_VARARGS, NULL},
    {NULL},
};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_bins", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__bins(void) { return PyModuleDef_Init(&MODULE); }
