#!/usr/bin/env python3
"""Long reads with 0.47% of errors are refused, by a message that asks for under 0.5%.

Promise: such reads are assembled alone (docs/hifi.md).
Cause: the least share of solid seeds was set by errors that cluster. Scattered ones spoil more seeds.
With CONTROL=1 the reads have 0.2% of errors.
"""
import os

from lib import SMALL, bases, end, start, thresh, write_long_reads

start()
reads = write_long_reads("long.fa", [(bases(400_000), 20)], 0.002 if os.environ.get("CONTROL") == "1" else 0.0047)
done = thresh("assemble", *SMALL, "-o", "out", reads)
end(int("too noisy" in done.stderr) if done.returncode in (0, 1) else 2, f"the job exits with {done.returncode}")
