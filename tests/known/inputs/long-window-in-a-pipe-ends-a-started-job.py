#!/usr/bin/env python3
"""Promise: --memory is kept by spilling, or is refused at the start (P25).

What happens: the memory that thresh asks for is given, and the job ends when its pipe reaches a part with a window of 64 MiB.

Cause: the decoder needs that window in memory, and a pipe cannot be looked through beforehand.

With CONTROL=1 that part has the usual window.
"""
import lzma
import re
from pathlib import Path

from lib import CONTROL, dna, end, last_line, reads_of, start, write_fastq


def part(prefix, window):
    write_fastq("part.fq", reads_of(dna(10_000), 30), prefix)
    return lzma.compress(Path("part.fq").read_bytes(), filters=[{"id": lzma.FILTER_LZMA2, "preset": 0, "dict_size": window}])


def run(memory):
    with open("reads.xz", "rb") as reads:
        return start(f"assemble --unitigs -k 31 --nodes 1 -t 1 - -o out -m {memory}", "log", stdin=reads).wait(200)


Path("reads.xz").write_bytes(part("a", 1 << 20) + part("b", 1 << 20 if CONTROL else 64 << 20))
run("1M")
least = re.findall(r"at least (\d+M)", Path("log").read_text())[-1]
code = run(least)
assert code == 0 or "longer window" in Path("log").read_text(), last_line()
end(code != 0, f"exit {code} in {least}: {last_line()}")
