#!/usr/bin/env python3
"""Long reads that are hundreds deep take a node over --memory, if they come through a pipe.

Promise: --memory is kept, or refused at the start (P25).
What happens: a genome of 3 Mb, which the short reads make one contig of, has 800x of long reads, and is given the least memory that is accepted. The node takes more, and says so.
Cause: all the reads that are placed in one contig are in memory together, and a pipe does not tell its size.
With CONTROL=1 they are 50x.
"""
import os
import re
import subprocess

from lib import end, must, start, thresh

start()
must("simulate", "-t", 2, "-o", "reads", "--profile", "clean", "--genome-size", "3M", "--long-reads", "nanopore", "--long-coverage", 50)
job = ["assemble", "--nodes", 1, "-t", 1, "reads/L1_R1.fq", "reads/L1_R2.fq", "--long-reads", "-", "-o", "out", "-m"]
least = re.findall(r"at least (\d+)M", thresh(*job, "1M", stdin=subprocess.DEVNULL, capture_output=True).stderr)[-1]
with subprocess.Popen(["cat", *["reads/long.fq"] * (1 if os.environ.get("CONTROL") == "1" else 16)], stdout=subprocess.PIPE) as cat:
    done = thresh(*job, f"{least}M", stdin=cat.stdout, capture_output=True)
done.check_returncode()
found = re.search(r"took (\d+)M of memory, though it was given (\d+)M", done.stderr)
# The code of a build for tests takes a few megabytes more than is allowed for.
end(int(bool(found) and int(found[1]) > int(found[2]) + 4), found[0] if found else "the limit was kept")
