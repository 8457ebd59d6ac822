/* XXH3 for inputs of more than 240 bytes, in a form that other loops can include.
 *
 * XXH3 adds a sum over each block of 1 KiB to its accumulators, and then scrambles them. That sum
 * does not depend on the accumulators, so any thread can compute it while the block is in its cache.
 * The same loop XORs the block into a parity, in which byte i of the input is byte i % PARITY_BYTES.
 * Include native.h first.
 */

#include "../system/memory_copy.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the hash loops need a little-endian CPU"
#endif

#ifndef SUM_PREFETCH_BYTES
#define SUM_PREFETCH_BYTES PREFETCH_BYTES
#endif
#define STRIPE_BYTES 64
#define BLOCK_BYTES 1024
#define BLOCK_STRIPE_COUNT (BLOCK_BYTES / STRIPE_BYTES)
#define MIN_LONG_BYTES 241
/* A prime number of words, so that a strided write spreads over the columns. */
#define PARITY_BYTES (509 * 8)

typedef struct { uint64_t lanes[8]; } Lanes;

/* A block may extend past PARITY_BYTES. `merge_parity` folds that part back. */
typedef struct { uint8_t bytes[PARITY_BYTES + BLOCK_BYTES]; } Parity;

/* The default secret of the specification. */
static const uint8_t SECRET[192] =
    "\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe\x7c\x01\x81\x2c\xf7\x21\xad\x1c\xde\xd4\x6d\xe9\x83\x90\x97\xdb"
    "\x72\x40\xa4\xa4\xb7\xb3\x67\x1f\xcb\x79\xe6\x4e\xcc\xc0\xe5\x78\x82\x5a\xd0\x7d\xcc\xff\x72\x21"
    "\xb8\x08\x46\x74\xf7\x43\x24\x8e\xe0\x35\x90\xe6\x81\x3a\x26\x4c\x3c\x28\x52\xbb\x91\xc3\x00\xcb"
    "\x88\xd0\x65\x8b\x1b\x53\x2e\xa3\x71\x64\x48\x97\xa2\x0d\xf9\x4e\x38\x19\xef\x46\xa9\xde\xac\xd8"
    "\xa8\xfa\x76\x3f\xe3\x9c\x34\x3f\xf9\xdc\xbb\xc7\xc7\x0b\x4f\x1d\x8a\x51\xe0\x4b\xcd\xb4\x59\x31"
    "\xc8\x9f\x7e\xc9\xd9\x78\x73\x64\xea\xc5\xac\x83\x34\xd3\xeb\xc3\xc5\x81\xa0\xff\xfa\x13\x63\xeb"
    "\x17\x0d\xdd\x51\xb7\xf0\xda\x49\xd3\x16\x55\x26\x29\xd4\x68\x9e\x2b\x16\xbe\x58\x7d\x47\xa1\xfc"
    "\x8f\xf8\xb8\xd1\x7a\xd0\x31\xce\x45\xcb\x3a\x8f\x95\x16\x04\x28\xaf\xd7\xfb\xca\xbb\x4b\x40\x7e";

static inline uint64_t load_word(const uint8_t *bytes) {
    uint64_t word;
    memcpy(&word, bytes, sizeof word);
    return word;
}

static inline void add_stripe(Lanes *sum, const uint8_t *stripe, const uint8_t *secret) {
    for (int i = 0; i < 8; i++) {
        uint64_t value = load_word(stripe + 8 * i), keyed = value ^ load_word(secret + 8 * i);
        sum->lanes[i ^ 1] += value;
        sum->lanes[i] += (keyed & 0xffffffff) * (keyed >> 32);
    }
}

static inline void xor_bytes(uint8_t *restrict target, const uint8_t *restrict source,
                             Py_ssize_t byte_count) {
    for (Py_ssize_t i = 0; i < byte_count; i++) target[i] ^= source[i];
}

/* Writes the sum of `block`, and XORs the block into `columns` unless that is NULL. */
typedef void SumBlock(const uint8_t *block, Lanes *sum, uint8_t *columns);

static void sum_block_portably(const uint8_t *block, Lanes *sum, uint8_t *columns) {
    Lanes total = {{0}};
    for (int k = 0; k < BLOCK_STRIPE_COUNT; k++)
        add_stripe(&total, block + k * STRIPE_BYTES, SECRET + 8 * k);
    *sum = total;
    if (columns) xor_bytes(columns, block, BLOCK_BYTES);
}

#ifdef __x86_64__
/* The vector loops exchange the neighboring lanes of the values' sum once, and not per stripe. */
#define DEFINE_SUM_BLOCK(name, features, Vector, prefix, suffix)                                  \
    __attribute__((target(features))) static void name(const uint8_t *block, Lanes *sum,          \
                                                       uint8_t *columns) {                        \
        for (size_t part = 0; part < STRIPE_BYTES; part += sizeof(Vector)) {                      \
            Vector values = {0}, products = {0};                                                  \
            for (int k = 0; k < BLOCK_STRIPE_COUNT; k++) {                                        \
                size_t offset = k * STRIPE_BYTES + part;                                          \
                if (SUM_PREFETCH_BYTES && !part)                                                  \
                    __builtin_prefetch(block + offset + SUM_PREFETCH_BYTES, 0, 2);                \
                Vector value = prefix##_loadu_##suffix((const void *)(block + offset));           \
                Vector keyed = value ^ prefix##_loadu_##suffix((const void *)(SECRET + 8 * k + part)); \
                products = prefix##_add_epi64(                                                    \
                    products, prefix##_mul_epu32(keyed, prefix##_srli_epi64(keyed, 32)));         \
                values = prefix##_add_epi64(values, value);                                       \
                if (columns) {                                                                    \
                    void *column = columns + offset;                                              \
                    prefix##_storeu_##suffix(column, value ^ prefix##_loadu_##suffix(column));    \
                }                                                                                 \
            }                                                                                     \
            prefix##_storeu_##suffix(                                                             \
                (void *)((uint8_t *)sum + part),                                                  \
                prefix##_add_epi64(products, prefix##_shuffle_epi32(values, 0x4e)));              \
        }                                                                                         \
    }

DEFINE_SUM_BLOCK(sum_block_with_avx2, "avx2", __m256i, _mm256, si256)
DEFINE_SUM_BLOCK(sum_block_with_avx512, "avx512f", __m512i, _mm512, si512)
#endif

static inline SumBlock *select_sum_block(void) {
#if defined(__x86_64__) && !defined(EPOCHFENCE_SINGLE_TARGET)
    if (__builtin_cpu_supports("avx512f")) return sum_block_with_avx512;
    if (__builtin_cpu_supports("avx2")) return sum_block_with_avx2;
#endif
    return sum_block_portably;
}

/* `offset` is that of a block in the whole byte sequence. */
static inline uint8_t *get_columns(Parity *parity, Py_ssize_t offset) {
    return parity ? parity->bytes + offset % PARITY_BYTES : NULL;
}

/* Hold the GIL, which serializes the threads that share `target`. */
static inline void merge_parity(uint8_t *target, const Parity *parity) {
    xor_bytes(target, parity->bytes, PARITY_BYTES);
    xor_bytes(target, parity->bytes + PARITY_BYTES, BLOCK_BYTES);
}

static const Lanes INITIAL_ACCUMULATORS = {{
    0xc2b2ae3d, 0x9e3779b185ebca87, 0xc2b2ae3d27d4eb4f, 0x165667b19e3779f9,
    0x85ebca77c2b2ae63, 0x85ebca77, 0x27d4eb2f165667c5, 0x9e3779b1,
}};

/* For every block but the input's last. */
static inline void accumulate_block(Lanes *restrict accumulators, const Lanes *restrict sum) {
    /* GCC does not vectorize a loop with this multiplication. */
    typedef uint64_t Words __attribute__((vector_size(32), aligned(1), may_alias));
    for (int i = 0; i < 8; i += 4) {
        Words value = *(Words *)(accumulators->lanes + i) + *(const Words *)(sum->lanes + i);
        value ^= value >> 47 ^ *(const Words *)(SECRET + 128 + 8 * i);
        *(Words *)(accumulators->lanes + i) = value * 0x9e3779b1;
    }
}

/* `block` has the last 1 to BLOCK_BYTES bytes, and the STRIPE_BYTES before its end are readable. */
static inline void accumulate_last_block(Lanes *accumulators, const uint8_t *block,
                                         Py_ssize_t byte_count) {
    for (Py_ssize_t k = 0; k < (byte_count - 1) / STRIPE_BYTES; k++)
        add_stripe(accumulators, block + k * STRIPE_BYTES, SECRET + 8 * k);
    add_stripe(accumulators, block + byte_count - STRIPE_BYTES, SECRET + 121);
}

static inline uint64_t merge_lanes(const Lanes *accumulators, const uint8_t *secret, uint64_t total) {
    for (int i = 0; i < 8; i += 2) {
        uint64_t left = accumulators->lanes[i] ^ load_word(secret + 8 * i);
        uint64_t right = accumulators->lanes[i + 1] ^ load_word(secret + 8 * i + 8);
        unsigned __int128 product = (unsigned __int128)left * right;
        total += (uint64_t)product ^ (uint64_t)(product >> 64);
    }
    total = (total ^ total >> 37) * 0x165667919e3779f9;
    return total ^ total >> 32;
}

/* This is XXH3-64, and the low half of XXH3-128. */
static inline uint64_t compute_low_word(const Lanes *accumulators, uint64_t byte_count) {
    return merge_lanes(accumulators, SECRET + 11, byte_count * 0x9e3779b185ebca87);
}

static inline uint64_t compute_high_word(const Lanes *accumulators, uint64_t byte_count) {
    return merge_lanes(accumulators, SECRET + 117, ~(byte_count * 0xc2b2ae3d27d4eb4f));
}

/* The sums that an update has computed for the blocks of the state that it wrote. */
typedef struct {
    PyObject *pages;       /* Each buffer of this tuple has the `Lanes` of PAGE_BLOCK_COUNT blocks. */
    Py_buffer is_recorded; /* This has one byte per block. */
    Py_buffer parity;      /* This is the parity of the recorded blocks. */
} BlockSums;

#define PAGE_BLOCK_COUNT (1 << 13)

/* The pages of a range of at most PAGE_BLOCK_COUNT blocks. */
typedef struct {
    Py_buffer views[2];
    Py_ssize_t first_page;
} SumRange;

static inline void release_block_sums(BlockSums *table) {
    PyBuffer_Release(&table->is_recorded);
    PyBuffer_Release(&table->parity);
}

/* `table` must be zeroed, and stays so if `object` is None. Always call `release_block_sums`. */
static inline bool acquire_block_sums(PyObject *object, BlockSums *table) {
    if (object == Py_None) return true;
    if (!PyArg_Parse(object, "(O!w*w*)", &PyTuple_Type, &table->pages, &table->is_recorded,
                     &table->parity))
        return false;
    if (table->parity.len == PARITY_BYTES) return true;
    PyErr_SetString(PyExc_ValueError, "the parity of block_sums has an incorrect length");
    return false;
}

static inline void release_sum_range(SumRange *range) {
    for (int k = 0; k < 2; k++) PyBuffer_Release(&range->views[k]);
}

/* `range` must be zeroed, and `offset` not negative. Always call `release_sum_range`. */
static inline bool acquire_sum_range(const BlockSums *table, Py_ssize_t offset,
                                     Py_ssize_t byte_count, SumRange *range) {
    const Py_ssize_t page_span = PAGE_BLOCK_COUNT * BLOCK_BYTES;
    bool is_valid = table->pages && byte_count <= page_span &&
                    offset <= table->is_recorded.len * BLOCK_BYTES - byte_count;
    range->first_page = offset / page_span;
    for (Py_ssize_t i = range->first_page; is_valid && i * page_span < offset + byte_count; i++) {
        Py_buffer *view = &range->views[i - range->first_page];
        is_valid = i < PyTuple_GET_SIZE(table->pages);
        if (is_valid && PyObject_GetBuffer(PyTuple_GET_ITEM(table->pages, i), view, PyBUF_WRITABLE))
            return false;
        is_valid = is_valid && view->len == PAGE_BLOCK_COUNT * (Py_ssize_t)sizeof(Lanes);
    }
    if (!is_valid)
        PyErr_Format(PyExc_ValueError, "%zd bytes at offset=%zd are outside block_sums", byte_count,
                     offset);
    return is_valid;
}

static inline Lanes *get_block_sum(const SumRange *range, size_t block_index) {
    const Py_buffer *view = &range->views[block_index / PAGE_BLOCK_COUNT - range->first_page];
    return (Lanes *)view->buf + block_index % PAGE_BLOCK_COUNT;
}
