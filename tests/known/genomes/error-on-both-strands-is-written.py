#!/usr/bin/env python3
"""An error that a sixth of the reads have, on both strands, is written as a variant.

Promise: errors are filtered (P37).
Cause: a true variant in a sixth of the molecules gives the same reads.
With CONTROL=1 the error is not made.
"""
import os

from lib import SMALL, bases, end, kmers, must, start, write_pairs, written

start()
left, right = bases(10_000), bases(10_000)
true, misread = left + "A" + right, left + "C" + right
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(true, 100), (true if os.environ.get("CONTROL") == "1" else misread, 20)]))
wrong = len((kmers([misread]) - kmers([true])) & written("out"))
end(int(wrong > 0), f"{wrong} 31-mers with the error are written")
