/* Fuzzes records.h: `fuzz_records ITERATION_COUNT`. Each iteration is the seed of its own stream.
 *
 * `send` and `recv` are replaced by functions that transfer random amounts or fail, and the cipher
 * by a checksum, so that the sanitizers see all its memory accesses. Every caller's buffer is a heap
 * allocation of its exact size. Whatever happens to the stream, the receiver must return a prefix of
 * the plaintext, and all of it if the stream is unchanged.
 */

#include <assert.h>
#include <stdio.h>
#include <sys/socket.h>

static ssize_t send_to_memory(int descriptor, const void *bytes, size_t byte_count, int flags);
static ssize_t receive_from_memory(int descriptor, void *bytes, size_t byte_count, int flags);
#define send send_to_memory
#define recv receive_from_memory
#define MAX_PLAINTEXT_BYTES 600
#include "records.h"

#define MAX_STREAM_BYTES 5000
#define MAX_PART_COUNT 4

static uint8_t wire[MAX_STREAM_BYTES * (OVERHEAD_BYTES + 1) * 2];
static size_t wire_start, wire_end;

static size_t draw_below(size_t limit) { return (size_t)random() % limit; }

static size_t draw_length(size_t limit) {
    static const size_t LIMITS[] = {3, 40, 300, 2 * MAX_PLAINTEXT_BYTES, MAX_STREAM_BYTES};
    return get_minimum(limit, draw_below(LIMITS[draw_below(5)]));
}

static bool draw_error(void) {
    errno = draw_below(2) ? EAGAIN : EINTR;
    return !draw_below(4);
}

static ssize_t send_to_memory(int descriptor, const void *bytes, size_t byte_count, int flags) {
    if (draw_error()) return -1;
    if (draw_below(2)) byte_count = 1 + draw_length(byte_count - 1);
    memcpy(wire + wire_end, bytes, byte_count);
    wire_end += byte_count;
    return byte_count;
}

static ssize_t receive_from_memory(int descriptor, void *bytes, size_t byte_count, int flags) {
    assert(byte_count);
    memset(bytes, 0xEE, byte_count); /* The kernel may write all of it. */
    if (draw_error()) return -1;
    if (draw_below(2)) byte_count = 1 + draw_length(byte_count - 1);
    byte_count = get_minimum(byte_count, wire_end - wire_start);
    memcpy(bytes, wire + wire_start, byte_count);
    wire_start += byte_count;
    return byte_count;
}

static void compute_tag(uint8_t *tag, const uint8_t *ciphertext, size_t length, const uint8_t *nonce) {
    uint64_t hash = length;
    for (size_t index = 0; index < KEY_BYTES + length; index++)
        hash = (hash ^ (index < KEY_BYTES ? nonce[index] : ciphertext[index - KEY_BYTES])) * 0x100000001b3;
    store_little_endian(tag, hash);
    store_little_endian(tag + 8, ~hash);
}

static int encrypt_bytes(uint8_t *ciphertext, uint8_t *tag, size_t tag_bytes, const uint8_t *plaintext,
                         size_t length, const uint8_t *associated, size_t associated_bytes,
                         const uint8_t *nonce, const uint8_t *key) {
    for (size_t index = 0; index < length; index++) ciphertext[index] = ~plaintext[index];
    compute_tag(tag, ciphertext, length, nonce);
    return 0;
}

static int decrypt_bytes(uint8_t *plaintext, const uint8_t *ciphertext, size_t length, const uint8_t *tag,
                         size_t tag_bytes, const uint8_t *associated, size_t associated_bytes,
                         const uint8_t *nonce, const uint8_t *key) {
    uint8_t expected[TAG_BYTES];
    compute_tag(expected, ciphertext, length, nonce);
    for (size_t index = 0; index < length; index++) plaintext[index] = ~ciphertext[index];
    return memcmp(expected, tag, TAG_BYTES);
}

/* Calls `send_records` or `receive_records` for a prefix of `bytes`, in random parts. */
static size_t transfer_parts(Stream *stream, uint8_t *bytes, size_t byte_count, bool is_send, int *error) {
    struct iovec parts[MAX_PART_COUNT], advanced[MAX_PART_COUNT];
    size_t count = 1 + draw_below(MAX_PART_COUNT), offset = 0;
    for (size_t k = 0; k < count; k++) {
        size_t length = draw_length(byte_count - offset);
        advanced[k] = parts[k] = (struct iovec){memcpy(malloc(length), bytes + offset, length), length};
        offset += length;
    }
    Socket socket = {.bypasses_cache = draw_below(2)};
    Cursor cursor = {advanced, count};
    size_t result = is_send ? send_records(stream, socket, cursor, draw_below(2) * 1e18, error)
                            : receive_records(stream, socket, cursor, error);
    assert(result <= offset);
    for (size_t k = 0; k < count; bytes += parts[k++].iov_len) {
        memcpy(bytes, parts[k].iov_base, parts[k].iov_len);
        free(parts[k].iov_base);
    }
    return result;
}

/* Returns whether the receiver must miss some plaintext. */
static bool mutate_wire(void) {
    size_t offset = draw_below(wire_end), length = draw_length(wire_end - offset);
    uint32_t forged = draw_below(2) ? MAX_PLAINTEXT_BYTES - 2 + draw_below(5) : (uint32_t)random() << 1;
    switch (draw_below(8)) {
    case 0: wire[offset] ^= 1 << draw_below(8); return true;
    case 1: wire_end = offset; return true;
    case 2: memmove(wire + offset, wire + offset + length, (wire_end -= length) - offset); return length;
    case 3: memmove(wire + offset + length, wire + offset, wire_end - offset); wire_end += length; break;
    case 4: while (length--) wire[offset++] = random(); break;
    case 5: store_little_endian(wire, (uint64_t)~forged << 32 | forged); break;
    case 6: store_little_endian(wire, (uint64_t)UINT32_MAX << 32); return true;
    case 7: store_little_endian(wire + offset, (uint64_t)~forged << 32 | forged); break;
    }
    return false;
}

static void fuzz_stream(unsigned seed) {
    srandom(seed);
    uint8_t expected[MAX_STREAM_BYTES], received[MAX_STREAM_BYTES] = {0};
    size_t byte_count = 1 + draw_length(MAX_STREAM_BYTES - 1), offset = wire_start = wire_end = 0;
    for (size_t index = 0; index < byte_count; index++) expected[index] = random();
    Stream sender = {encrypt_bytes, decrypt_bytes}, receiver = sender, parser = sender;
    int error;
    while (offset < byte_count)
        offset += transfer_parts(&sender, expected + offset, byte_count - offset, true, &error);
    assert(!sender.buffer);
    bool is_mutated = draw_below(3), must_fail = is_mutated && mutate_wire();

    for (offset = error = 0; offset < byte_count && error >= 0; has_unread_bytes(&receiver))
        offset += transfer_parts(&receiver, received + offset, byte_count - offset, false, &error);
    assert(!memcmp(received, expected, offset));
    assert(is_mutated ? !must_fail || offset < byte_count : offset == byte_count && !receiver.buffer);
    free(receiver.buffer);

    uint8_t *records = memcpy(malloc(wire_end), wire, wire_end), *plaintext = malloc(wire_end);
    size_t plaintext_bytes;
    assert(decrypt_records(&parser, records, wire_end, plaintext, &plaintext_bytes) <= wire_end);
    assert(plaintext_bytes >= offset && plaintext_bytes <= byte_count);
    assert(!memcmp(plaintext, expected, plaintext_bytes));
    free(records);
    free(plaintext);
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 2 && !create_buffer_key());
    for (int seed = 1; seed <= atoi(arguments[1]); seed++) fuzz_stream(seed);
    return 0;
}
