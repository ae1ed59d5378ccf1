#!/usr/bin/env python3
"""An unbranched stretch of tens of megabases takes a node over --memory.

Promise: --memory is kept, or refused at the start (P25).
What happens: a genome of 64 Mb without repeats is given the least memory that is accepted, and a node takes more than its share.
Cause: the graph holds a unitig whole, outside the pool.
With CONTROL=1 the job has twice that memory.
"""
import os
import re
from glob import glob

from lib import end, figures, must, start, thresh

start()
must("simulate", "-t", 4, "-o", "reads", "--profile", "clean", "--genome-size", "64M", "--coverage", 25, "--gzip")
job = ["assemble", "--nodes", 3, "-t", 3, *sorted(glob("reads/L1_R*"))]
least = int(re.findall(r"at least (\d+)M", thresh(*job, "-m", "1M", "-o", "least").stderr)[-1])
memory = least * (2 if os.environ.get("CONTROL") == "1" else 1)
must(*job, "-m", f"{memory}M", "-o", "out")
peaks = [node["peak_rss_bytes"] >> 20 for node in figures("out")["per_node"]]
end(int(max(peaks) > memory / 3), f"with {memory // 3}M each, the nodes peaked at {peaks} MiB")
