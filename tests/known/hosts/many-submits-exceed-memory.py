#!/usr/bin/env python3
"""Clients that submit their streams at the same time take the nodes to twice the memory that thresh has named as enough.

Promise: --memory is kept, or is refused at the start with the figure that will do (P25); buffers stay within one budget (P37).

What happens: a job names 49 streams and is given the least memory that it names, 55M. One client for each of 48, as from a job array,
takes every node past 100M. No fault is needed. Under a cgroup, all nodes would be killed together.

Cause: `rpc::serve` (crates/cluster/src/rpc.rs) allows SERVED_BYTES, 8 MB, and one more request for each connection, outside the
pool. The least memory does not grow with the streams.

With CONTROL=1 the same clients run one after another.
"""
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib import CONTROL, Job, reads, until, verdict

CLIENTS = 48

job = Job(3, "-k", 31, *[f"--stream=s{n}" for n in range(CLIENTS + 1)])
job.memory = "1M"
job.start(0)
job.wait([0], 20)
least = int(re.search(r"at least (\d+)M", job.log(0))[1])
job.memory = f"{least}M"
job.start_all()
assert until(lambda: len(job.members()) == 3, 30), "no team"
reads("lane.fq", 150_000)
with ThreadPoolExecutor(1 if CONTROL else CLIENTS) as pool:
    codes = list(pool.map(lambda n: job.client("submit", "--stream", f"s{n}", "lane.fq", timeout=120).returncode, range(CLIENTS)))
assert not any(codes), "a client failed"
peak = max(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{it.pid}/status").read_text())[1]) for it in job.nodes.values()) // 1024
verdict(int(peak > least), f"a node with --memory {least}M took {peak}M")
