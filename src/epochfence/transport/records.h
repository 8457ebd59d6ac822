/* A byte stream as authenticated records: the plaintext's length, its complement, ciphertext, tag.
 *
 * The complement exposes a flipped length at once. The tag covers the length too, and the nonce is
 * the record's index, so a record that is changed, replayed or reordered ends the stream.
 * This file does not use Python, so that tests/protocol/fuzz_records.c can include it.
 */

#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>

#include "../system/memory_copy.h"

#ifndef MAX_PLAINTEXT_BYTES
/* A record stays in the L2 cache between the cipher and the kernel. See journal/native-lanes.md. */
#define MAX_PLAINTEXT_BYTES (256 << 10)
#endif
#define KEY_BYTES 32
#define HEADER_BYTES 8
#define TAG_BYTES 16
#define OVERHEAD_BYTES (HEADER_BYTES + TAG_BYTES)
/* With this, small records need no system call of their own. */
#define READ_AHEAD_BYTES 256
#define BUFFER_BYTES (MAX_PLAINTEXT_BYTES + OVERHEAD_BYTES + READ_AHEAD_BYTES)
/* How long a receive with MSG_WAITALL waits for more records before it reports its progress. */
#define PROGRESS_SECONDS 0.02

/* Negative, since they share a variable with errno values. */
enum { ERROR_LENGTH = -1, ERROR_TAG = -2, ERROR_CLOSED = -3, ERROR_TIMEOUT = -4 };

/* The signatures of libaegis's detached functions. */
typedef int (*EncryptFunction)(uint8_t *ciphertext, uint8_t *tag, size_t tag_bytes,
                               const uint8_t *plaintext, size_t length, const uint8_t *associated,
                               size_t associated_bytes, const uint8_t *nonce, const uint8_t *key);
typedef int (*DecryptFunction)(uint8_t *plaintext, const uint8_t *ciphertext, size_t length,
                               const uint8_t *tag, size_t tag_bytes, const uint8_t *associated,
                               size_t associated_bytes, const uint8_t *nonce, const uint8_t *key);

/* One direction of a connection. */
typedef struct {
    EncryptFunction encrypt;
    DecryptFunction decrypt;
    uint8_t key[KEY_BYTES];
    uint64_t record_index;
    /* This is NULL unless bytes wait in it, so an idle connection has no buffer. */
    uint8_t *buffer;
    /* The buffer's bytes in this range are not sent yet, or not decrypted yet. */
    size_t start, end;
    /* The buffer's bytes in this range are decrypted, but not copied to the caller's memory yet. */
    size_t plaintext_start, plaintext_end;
    /* This counts the bytes that the socket has delivered. */
    uint64_t received_bytes;
    /* After ERROR_LENGTH or ERROR_TAG, every call returns that error. */
    int failure;
} Stream;

/* The caller's memory that is not transferred yet. A transfer advances it. */
typedef struct {
    struct iovec *parts;
    size_t count;
} Cursor;

typedef struct {
    int descriptor, flags;
    /* If positive, this limits each wait on the descriptor, which is then non-blocking. */
    double timeout_seconds;
    /* The received bytes would leave the cache before they are read, so they do not enter it. */
    bool bypasses_cache;
} Socket;

static double get_monotonic_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

static size_t get_minimum(size_t first, size_t second) { return first < second ? first : second; }

/* Each thread keeps one free buffer, which is therefore in the cache of its core. */
static pthread_key_t free_buffer_key;

static int create_buffer_key(void) { return pthread_key_create(&free_buffer_key, free); }

static bool acquire_buffer(Stream *stream) {
    if (!stream->buffer) {
        stream->buffer = pthread_getspecific(free_buffer_key);
        if (stream->buffer) pthread_setspecific(free_buffer_key, NULL);
        else stream->buffer = malloc(BUFFER_BYTES);
    }
    return stream->buffer != NULL;
}

static void release_empty_buffer(Stream *stream) {
    if (stream->start < stream->end || stream->plaintext_start < stream->plaintext_end) return;
    if (pthread_getspecific(free_buffer_key) || pthread_setspecific(free_buffer_key, stream->buffer))
        free(stream->buffer);
    stream->buffer = NULL;
    stream->start = stream->end = stream->plaintext_start = stream->plaintext_end = 0;
}

/* `byte_count` is at most the length of the first part. Empty parts are skipped. */
static void advance_cursor(Cursor *cursor, size_t byte_count) {
    if (byte_count) {
        cursor->parts->iov_base = (uint8_t *)cursor->parts->iov_base + byte_count;
        cursor->parts->iov_len -= byte_count;
    }
    while (cursor->count && !cursor->parts->iov_len) cursor->parts++, cursor->count--;
}

static void store_little_endian(uint8_t *bytes, uint64_t value) {
    for (int index = 0; index < 8; index++) bytes[index] = (uint8_t)(value >> 8 * index);
}

/* Writes `length + OVERHEAD_BYTES` bytes to `record`. */
static void encrypt_record(Stream *stream, uint8_t *record, const uint8_t *plaintext, size_t length) {
    uint8_t nonce[KEY_BYTES] = {0}, *ciphertext = record + HEADER_BYTES;
    store_little_endian(nonce, stream->record_index++);
    store_little_endian(record, (uint64_t)~(uint32_t)length << 32 | length);
    stream->encrypt(ciphertext, ciphertext + length, TAG_BYTES, plaintext, length, NULL, 0, nonce,
                    stream->key);
}

/* Returns the size of the record that starts `bytes`: HEADER_BYTES if `byte_count` does not cover
 * its header, and 0 if that is invalid. */
static size_t parse_record_bytes(Stream *stream, const uint8_t *bytes, size_t byte_count) {
    if (byte_count < HEADER_BYTES) return HEADER_BYTES;
    uint64_t header = 0;
    for (int index = 0; index < HEADER_BYTES; index++) header |= (uint64_t)bytes[index] << 8 * index;
    uint32_t length = (uint32_t)header;
    if (header >> 32 == (uint32_t)~length && length && length <= MAX_PLAINTEXT_BYTES)
        return length + OVERHEAD_BYTES;
    stream->failure = ERROR_LENGTH;
    return 0;
}

/* `plaintext` may be the record's own ciphertext. libaegis zeroes it if the tag is wrong. */
static bool decrypt_record(Stream *stream, uint8_t *plaintext, const uint8_t *record, size_t length) {
    uint8_t nonce[KEY_BYTES] = {0};
    const uint8_t *ciphertext = record + HEADER_BYTES;
    store_little_endian(nonce, stream->record_index);
    if (stream->decrypt(plaintext, ciphertext, length, ciphertext + length, TAG_BYTES, NULL, 0,
                        nonce, stream->key))
        stream->failure = ERROR_TAG;
    else
        stream->record_index++;
    return !stream->failure;
}

/* Returns 0 once `descriptor` is ready, or else the error. */
static int wait_for_socket(int descriptor, short events, double seconds) {
    struct pollfd request = {descriptor, events, 0};
    double milliseconds = seconds > 0 ? 1e3 * seconds + 0.999 : 0;
    int count = poll(&request, 1, milliseconds < INT32_MAX ? (int)milliseconds : -1);
    return count > 0 ? 0 : count ? errno : ERROR_TIMEOUT;
}

/* Fills the empty buffer with records, and returns the number of plaintext bytes in them. */
static size_t encrypt_batch(Stream *stream, Cursor *source) {
    size_t byte_count = stream->start = stream->end = 0;
    while (source->count) {
        size_t length = get_minimum(source->parts->iov_len, MAX_PLAINTEXT_BYTES);
        if (stream->end + length + OVERHEAD_BYTES > BUFFER_BYTES) break;
        encrypt_record(stream, stream->buffer + stream->end, source->parts->iov_base, length);
        stream->end += length + OVERHEAD_BYTES;
        byte_count += length;
        advance_cursor(source, length);
    }
    return byte_count;
}

/* Sends until a write is short, or until a batch ends after `deadline`, and returns the number of
 * bytes of `source` that count as sent. The last byte of a batch counts only once the whole batch is
 * sent, so the caller calls again, with that byte first, as after any short write. */
static size_t send_records(Stream *stream, Socket socket, Cursor source, double deadline, int *error) {
    size_t byte_count = 0;
    advance_cursor(&source, 0);
    *error = source.count && !acquire_buffer(stream) ? ENOMEM : 0;
    if (*error || !source.count) return 0;
    if (stream->start < stream->end) advance_cursor(&source, byte_count = 1);
    while (!*error) {
        if (stream->start == stream->end) {
            if (!source.count || (byte_count && get_monotonic_time() > deadline)) break;
            byte_count += encrypt_batch(stream, &source);
        }
        ssize_t result = send(socket.descriptor, stream->buffer + stream->start,
                              stream->end - stream->start,
                              socket.flags | MSG_NOSIGNAL | (source.count ? MSG_MORE : 0));
        if (result >= 0) stream->start += (size_t)result;
        else *error = errno;
        if (stream->start < stream->end && byte_count > 1) break;
        if (*error == EAGAIN && socket.timeout_seconds > 0)
            *error = wait_for_socket(socket.descriptor, POLLOUT, socket.timeout_seconds);
    }
    byte_count -= stream->start < stream->end;
    release_empty_buffer(stream);
    return byte_count;
}

/* Reads once, until at most `record_bytes` and the read-ahead are buffered. Returns the error. */
static int read_socket(Stream *stream, int descriptor, int flags, size_t record_bytes) {
    size_t buffered_bytes = stream->end - stream->start;
    if (stream->start) memmove(stream->buffer, stream->buffer + stream->start, buffered_bytes);
    stream->start = 0;
    stream->end = buffered_bytes;
    ssize_t result = recv(descriptor, stream->buffer + buffered_bytes,
                          record_bytes + READ_AHEAD_BYTES - buffered_bytes, flags);
    if (result <= 0) return result ? errno : ERROR_CLOSED;
    stream->end += (size_t)result;
    stream->received_bytes += (size_t)result;
    return 0;
}

/* Fills a prefix of `target`, and returns its length. Once that is positive, it waits for the
 * socket only with MSG_WAITALL. `error` is what ended the call, or 0 if `target` is full. */
static size_t receive_records(Stream *stream, Socket socket, Cursor target, int *error) {
    size_t byte_count = 0;
    double deadline = socket.flags & MSG_WAITALL ? get_monotonic_time() + PROGRESS_SECONDS : 0;
    advance_cursor(&target, 0);
    *error = acquire_buffer(stream) ? stream->failure : ENOMEM;
    while (target.count && !*error) {
        uint8_t *record = stream->buffer + stream->start, *plaintext = target.parts->iov_base;
        size_t length = stream->plaintext_end - stream->plaintext_start;
        if (length) {
            length = get_minimum(length, target.parts->iov_len);
            const uint8_t *decrypted = stream->buffer + stream->plaintext_start;
            if (socket.bypasses_cache) copy_past_cache(plaintext, decrypted, length);
            else memcpy(plaintext, decrypted, length);
            stream->plaintext_start += length;
        } else {
            size_t record_bytes = parse_record_bytes(stream, record, stream->end - stream->start);
            if (!record_bytes) break;
            if (stream->end - stream->start < record_bytes) {
                int flags = (socket.flags & ~MSG_WAITALL) | (byte_count ? MSG_DONTWAIT : 0);
                *error = read_socket(stream, socket.descriptor, flags, record_bytes);
                if (*error != EAGAIN) continue;
                double seconds = !byte_count ? socket.timeout_seconds
                                 : deadline  ? deadline - get_monotonic_time() : 0;
                if (seconds > 0) *error = wait_for_socket(socket.descriptor, POLLIN, seconds);
                continue;
            }
            length = record_bytes - OVERHEAD_BYTES;
            bool is_copied = socket.bypasses_cache || length > target.parts->iov_len;
            if (!decrypt_record(stream, is_copied ? record + HEADER_BYTES : plaintext, record, length))
                break;
            if (is_copied) {
                stream->plaintext_start = stream->start + HEADER_BYTES;
                stream->plaintext_end = stream->plaintext_start + length;
                length = 0;
            }
            stream->start += record_bytes;
        }
        byte_count += length;
        advance_cursor(&target, length);
    }
    if (stream->failure) *error = stream->failure;
    release_empty_buffer(stream);
    return byte_count;
}

/* Returns whether `receive_records` has a result that needs no more bytes from the socket. */
static bool has_unread_bytes(Stream *stream) {
    size_t buffered_bytes = stream->end - stream->start;
    return stream->failure || stream->plaintext_start < stream->plaintext_end ||
           (buffered_bytes &&
            parse_record_bytes(stream, stream->buffer + stream->start, buffered_bytes) <= buffered_bytes);
}

/* Decrypts the whole records that start `bytes` into `plaintext`, which has room for `byte_count`
 * bytes. Returns the number of bytes that it consumed. */
static size_t decrypt_records(Stream *stream, const uint8_t *bytes, size_t byte_count,
                              uint8_t *plaintext, size_t *plaintext_bytes) {
    size_t offset = *plaintext_bytes = 0;
    while (!stream->failure) {
        size_t record_bytes = parse_record_bytes(stream, bytes + offset, byte_count - offset);
        if (!record_bytes || record_bytes > byte_count - offset) break;
        size_t length = record_bytes - OVERHEAD_BYTES;
        if (!decrypt_record(stream, plaintext + *plaintext_bytes, bytes + offset, length)) break;
        *plaintext_bytes += length;
        offset += record_bytes;
    }
    return offset;
}
