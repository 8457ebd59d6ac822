/* Copies bytes that would leave the cache before they are read. This file does not use Python.
 *
 * An ordinary store first reads its cache line, which doubles the traffic to memory. memcpy avoids
 * that only for a copy of about the size of the last-level cache.
 */

#include <stddef.h>
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#define CACHE_LINE_BYTES 64
/* The hardware's prefetcher stops at the end of each page. */
#define PREFETCH_BYTES 4096

#ifdef __x86_64__
/* `lines` and `byte_count` are multiples of CACHE_LINE_BYTES. */
#define DEFINE_STREAM_LINES(name, features, Vector, prefix, suffix)                               \
    __attribute__((target(features))) static inline void name(                                    \
        uint8_t *lines, const uint8_t *source, size_t byte_count) {                               \
        for (size_t offset = 0; offset < byte_count; offset += CACHE_LINE_BYTES) {                \
            __builtin_prefetch((const void *)((uintptr_t)source + offset + PREFETCH_BYTES), 0, 2); \
            for (size_t i = offset; i < offset + CACHE_LINE_BYTES; i += sizeof(Vector))           \
                prefix##_stream_##suffix((void *)(lines + i),                                     \
                                         prefix##_loadu_##suffix((const void *)(source + i)));    \
        }                                                                                         \
    }

DEFINE_STREAM_LINES(stream_lines_with_sse2, "sse2", __m128i, _mm, si128)
DEFINE_STREAM_LINES(stream_lines_with_avx512, "avx512f", __m512i, _mm512, si512)
#endif

/* Other threads see the bytes only after `fence_stores`. */
static inline void store_past_cache(uint8_t *target, const uint8_t *source, size_t byte_count) {
    size_t offset = 0;
#ifdef __x86_64__
    offset = -(uintptr_t)target % CACHE_LINE_BYTES;
    offset = offset < byte_count ? offset : byte_count;
    if (offset) memcpy(target, source, offset);
    size_t line_bytes = (byte_count - offset) / CACHE_LINE_BYTES * CACHE_LINE_BYTES;
    if (__builtin_cpu_supports("avx512f"))
        stream_lines_with_avx512(target + offset, source + offset, line_bytes);
    else stream_lines_with_sse2(target + offset, source + offset, line_bytes);
    offset += line_bytes;
#endif
    if (offset < byte_count) memcpy(target + offset, source + offset, byte_count - offset);
}

static inline void fence_stores(void) {
#ifdef __x86_64__
    _mm_sfence();
#endif
}

static inline void copy_past_cache(uint8_t *target, const uint8_t *source, size_t byte_count) {
    store_past_cache(target, source, byte_count);
    fence_stores();
}
