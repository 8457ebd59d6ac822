/* Copies bytes that would leave the cache before they are read. This file does not use Python. */

#include <stddef.h>
#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#define CACHE_LINE_BYTES 64
/* The hardware's prefetcher stops at the end of each page. */
#define PREFETCH_BYTES 4096

/* An ordinary store first reads its cache line, which doubles the traffic to memory. memcpy avoids
 * that only for a copy of about the size of the last-level cache. */
static inline void copy_past_cache(uint8_t *target, const uint8_t *source, size_t byte_count) {
    size_t offset = 0;
#ifdef __SSE2__
    offset = -(uintptr_t)target % CACHE_LINE_BYTES;
    offset = offset < byte_count ? offset : byte_count;
    memcpy(target, source, offset);
    for (; byte_count - offset >= CACHE_LINE_BYTES; offset += CACHE_LINE_BYTES) {
        __builtin_prefetch((const void *)((uintptr_t)source + offset + PREFETCH_BYTES), 0, 2);
        for (size_t i = offset; i < offset + CACHE_LINE_BYTES; i += sizeof(__m128i))
            _mm_stream_si128((void *)(target + i), _mm_loadu_si128((const void *)(source + i)));
    }
    _mm_sfence();
#endif
    memcpy(target + offset, source + offset, byte_count - offset);
}
