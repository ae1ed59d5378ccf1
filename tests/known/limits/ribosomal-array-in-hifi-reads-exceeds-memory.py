#!/usr/bin/env python3
"""HiFi reads of an array of 4,000 nearly equal units of 9 kb, as the ribosomal DNA of a cereal is, take every node far over `--memory`.

Promise: P25, and docs/hifi.md: "All else spills to disk".
Cause: hifi/src/partners.rs, `Index::map`. A bucket of groups is taken whole with all of its partners, on both strands. Its size is
chosen for reads that share their partners, which those of an array do not, and `group_of` does not bound a group that has a label.
That the peak is in the phase `overlap` was shown, and the rest was read.
"""

from lib import *

begin()
unit = bases(9_000)
units = [bases(9_000) if CONTROL else mutated(unit, 0.00005) for _ in range(4_000)]
write_fasta("reads.fa", hifi(b"".join([bases(4_000_000), *units, bases(4_000_000)]), 25))
judge_in_least_memory("assemble", "reads.fa")
