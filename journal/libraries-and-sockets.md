# The safetensors library, and the socket stacks

**Exports.** The library (0.8.0) would replace about 40 lines. One run each with 512 MiB in eight
tensors, on a loaded host; the figure is the growth of the peak resident memory:

| Operation | Library | Ours |
|---|---|---|
| Read and verify | 1,024 MiB, the mapped file included | 512 MiB |
| Write contiguous tensors | 0 | 0 |
| Write transposed tensors | 511 MiB | 64 MiB |

Its NumPy loader also fails on `float8_e4m3fn`, and it cannot put a checksum of the raw header into that
header. So we keep our reader and writer, and tests load our files with the library.

**Sockets.** `transport/` has the only listener, route fallback and handshake. Blocking callers run the
same connect coroutine as asyncio callers, without an event loop. After the handshake, every byte is a
frame or a payload whose length a frame states, and passes through `stream.py` or `Connection`; a test
checks that. A cipher would also have to replace `sendfile` there.

Three I/O loops remain. Minimal versions of each ran over loopback at a load of 25 on 32 cores.
Milliseconds, median and range of five alternating runs:

| Work | asyncio | A blocking thread per connection | epoll |
|---|---|---|---|
| Echo on 2,048 connections | 32 (32 to 36) | 181 (152 to 212) | 28 (24 to 31) |
| Echo on 15 connections | 0.28 (0.21 to 0.31) | 0.41 (0.36 to 0.44) | 0.20 (0.18 to 0.21) |
| Receive 256 MiB in chunks of 4 MiB | 123 (108 to 148) | 103 (91 to 147) | 108 (98 to 133) |
| The same, beside pure Python | 570 (502 to 642) | 432 (414 to 467) | 566 (482 to 593) |

- Control uses asyncio: threads take 5.6 times as long, and epoll would need its own timers and tasks.
- Chunks use blocking calls: beside a trainer, the other loops take 1.3 times as long, since each partial
  read needs the GIL (checksums-and-the-gil.md).
- The all-reduce polls: a round with 15 peers takes 1.4 times as long with asyncio and twice as long with
  threads. An abort must also release the arrays at once (all-reduce.md). It keeps its own fixed-size
  header, so that one system call reads a payload into its array together with the next header.
