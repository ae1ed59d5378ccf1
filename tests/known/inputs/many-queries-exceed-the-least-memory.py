#!/usr/bin/env python3
# Race: the peak depends on how the requests of the clients overlap.
"""Promise: --memory is kept by spilling, or is refused at the start (P25).

What happens: 256 slow clients look up k-mers at once, and a node takes a few megabytes more than the least memory that was named.

Cause: each connection holds a record of TLS outside the pool. A request that comes slowly also gives its room up, and keeps its bytes.

With CONTROL=1 there are two clients.
"""
import atexit
import re
import subprocess
import time
from pathlib import Path

from lib import CONTROL, THRESH, dna, end, last_line, start

SECONDS = 90

start("simulate --profile haploid --genome-size 1M --coverage 30 -t 2 -o s", "log").wait(100)
Path("other.fa").write_text(f">other\n{dna(400_000)}\n")
line = "assemble s/L1_R1.fq s/L1_R2.fq --serve -k 127 --nodes 3 -t 3 -o out -m"
start(f"{line} 1M", "log").wait(50)
least = int(re.findall(r"at least (\d+)M", Path("log").read_text())[-1])
job, deadline = start(f"{line} {least}M", "log"), time.monotonic() + SECONDS
while not Path("out/contigs.fa").exists():
    assert job.poll() is None and time.monotonic() < deadline, last_line()
    time.sleep(0.1)
# At the lowest priority, all of them together take less from other tests than four threads would.
query = ["nice", "-n", "19", THRESH, "query", "-o", "out", "--fasta", "other.fa", "--log", "error"]
clients = [subprocess.Popen(query, stdout=subprocess.DEVNULL) for _ in range(2 if CONTROL else 256)]
atexit.register(lambda: [client.kill() for client in clients])
deadline = time.monotonic() + SECONDS
while time.monotonic() < deadline and any(client.poll() is None for client in clients):
    time.sleep(1)
statuses = [Path(f"/proc/{it.read_text().strip()}/status").read_text() for it in Path("out/state").glob("job-*/node-*/pid")]
peak = max(int(re.findall(r"VmHWM:\s*(\d+)", it)[0]) for it in statuses) / 1024
end(3 * peak > least, f"a node took {peak:.1f}M of {least // 3}M")
