#!/usr/bin/env python3
"""Promise: a sound file is read.

What happens: a whole file as `bcl2fastq` writes it, in BGZF without a closing block, is refused as cut if its last block happens to be full.

Cause: those are the very bytes of a longer file that was cut after that block.

With CONTROL=1 the last block has room for more.
"""
import struct
import zlib

from lib import CONTROL, dna, end, last_line, reads_of, start

records = [f"@A001:45:HXXXXDSXX:1:1101:{10_000 + n}:1000 1:N:0:ACGT\n{it}\n+\n{'F' * len(it)}\n" for n, it in enumerate(reads_of(dna(10_000), 30))]
per_block = 0xFF00 // len(records[0])
records = records[:8 * per_block - 10 * CONTROL]
with open("reads.fq.gz", "wb") as file:
    for at in range(0, len(records), per_block):
        text = "".join(records[at:at + per_block]).encode()
        body = zlib.compress(text)[2:-4] + struct.pack("<II", zlib.crc32(text), len(text))
        file.write(b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0" + struct.pack("<H", len(body) + 17) + body)
code = start("assemble reads.fq.gz -t 2 -m 1G -o out", "log").wait(100)
end("closing block" in last_line(), f"exit {code}: {last_line()}")
