# What TLS costs

**Problem.** About 5 GB cross the nodes' connections in a job that aims at 45 CPU-seconds, and 1,000 nodes hold some
40,000 connections on one machine.

**Keys.** HKDF turns the secret into one Ed25519 key, which both ends show as a raw public key and demand of each other.
A certificate authority made from the secret would prove no more, and would bring clocks and host names into it.

**Measured** with `examples/cost.rs`: one thread that is both ends, on loopback, on a busy Xeon with VAES. CPU-seconds
per GB, best of three:

| | 256 KiB frames | 16 KiB frames |
|---|---|---|
| Plain TCP | 0.10 | 0.24 |
| TLS, rustls's own sizes: reads of 4 KiB, writes of 64 KiB | 0.52 | 0.69 |
| **TLS, reads of 64 KiB, writes of 128 KiB** | **0.46** | **0.62** |
| TLS, reads of 256 KiB, writes of 288 KiB | 0.43 | 0.62 |

So 5 GB cost about 2.3 CPU-seconds with warm caches. A handshake costs 0.38 ms for both ends together, and a connection
that has carried data and gone idle holds 26 KiB at each end, since the read buffer is given up when the socket is empty.

I expected the 4 KiB reads to dominate; reading ahead saves only about a tenth. The largest buffers gain little more,
and 80 busy connections would hold 42 MiB of a node's 96. In a profile of the whole benchmark, AES-GCM takes 28%,
copies in user space 12% and the kernel's copies 12%. rustls's unbuffered interface could remove only some of that
12%, so I did not build on it.

**What went wrong.** A stranger may send only 4 KiB before it has proved itself. That cut off honest callers: a TLS 1.3
client finishes first, and its first large frame was counted as handshake. The server now sends one byte of welcome,
which `dial` waits for. It also means that a dial succeeds only when the other end has admitted it.
