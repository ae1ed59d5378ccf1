#!/usr/bin/env python3
# Race: the host must be lost before it has saved a batch that differs.
"""Copies of one path that differ in the middle are refused, unless the host of one is lost. Then the job succeeds.

Promise: differing copies at one path are refused (P84), and no crash changes a result (P14).
What happens: the third host's copy has other bases in its middle. It is killed while the file is read, and the others exit with 0.
Their contigs are those of their own copy, and nothing says that another was never compared.
What should happen: the job is refused, with or without the crash.
Cause: only the members of a team compare their copies, once all reads are in (`compare_files` in crates/cluster/src/job/ingest/compare.rs).
With CONTROL=1 no host is lost.
"""
from pathlib import Path

from lib import CONTROL, SMALL, Job, batches_on, limit_uplink, reads, thresh, until, verdict

true = Path(reads("host0/reads.fq", 100_000, genome=500_000)).read_bytes()
other = Path(reads("other.fq", 100_000, genome=500_000, species=1)).read_bytes()
for rank, text in ((1, true), (2, true[:20_000_000] + other[20_000_000:-2_000_000] + true[-2_000_000:])):
    Path(f"host{rank}").mkdir()
    Path(f"host{rank}/reads.fq").write_bytes(text)
options = ["-k", 31, "--unitigs", "--min-count", 1]
assert thresh("assemble", *SMALL, *options, "-o", "true", "host0/reads.fq").returncode == 0, "no assembly"
job = Job(3, *options, "--batch-size", "256K", "--pause-limit", 30, "local/reads.fq")
for rank in range(3):
    limit_uplink(rank, "4mbit")  # So that reading takes a while.
job.start_all()
assert until(lambda: batches_on(0, 1), 40, .002), "nothing was read"
if not CONTROL:
    job.kill([2])
for rank in range(3):
    limit_uplink(rank, "10gbit")
codes = job.wait(range(3), 80)
job.show_logs()
results = [it.read_bytes() == Path("true/contigs.fa").read_bytes() for it in Path().glob("host*/out/contigs.fa")]
verdict(int(bool(results)), f"exit codes {codes}, and " + ("no contigs" if not results else "the contigs of the survivors' copy" if all(results) else "contigs of a mixture"))
