#!/usr/bin/env python3
"""Accurate reads of 400 kb take every node to twice its `--memory`. docs/hifi.md says that reads are used up to 1,048,576 bases.

Promise: P25, and docs/hifi.md: "All else spills to disk".
Cause: hifi/src/tiles.rs and partners.rs size their buckets by a number of reads (`BUCKET_READS`), and not by their bases.
hifi/src/contigs.rs, `spell_bucket`, takes such a bucket whole. The cause was read.
"""

from lib import *

begin()
length = 15_000 if CONTROL else 400_000
write_fasta("reads.fa", hifi(bases(8_000_000), 30, length, length // 4))
judge_in_least_memory("assemble", "reads.fa")
