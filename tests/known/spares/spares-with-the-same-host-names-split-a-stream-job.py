#!/usr/bin/env python3
"""A job with a stream splits if two cut-off hosts get spares that have both their names in DNS and their host names. Nobody gives --gone.

Promise: a job with a stream cannot split (P15), and an acknowledged batch is in the result (P3).
What happens: the peers are a:7000,b:7000,c:7000. b and c are cut off, and go on acknowledging a client. They are made anew under
the same names, as pods of a StatefulSet or machines from a template are, with other IP addresses and empty disks. That side
acknowledges other reads. Both sides publish, and all five processes exit with 0.
What should happen: the spares wait for --gone, as they do if the list has IP addresses.
Cause: `unconfirmed_predecessor` in crates/cluster/src/control/coordinator/roster.rs takes the host's name and the text in --peers
for two proofs, though they are usually one name. It does not look at what the name leads to.
With CONTROL=1 the same hosts are listed by their IP addresses.
"""
from lib import *


def name(hosts, seen_by):
    for host in seen_by:
        Path(f"names{host}").write_text("".join(f"10.8.0.{10 + it} {name}\n" for it, name in zip(hosts, "abc")))
    return addresses(*hosts) if CONTROL else "a:7000,b:7000,c:7000"


reads("first.fq", 4_000), reads("other.fq", 5_000, seed=2, genome=30_000)
job, old = Site("-k", 31, "--stream", "s", "--batch-size", "128K", "--pause-limit", 90), name([0, 1, 2], range(3))
for host in range(3):
    job.start(host, host, old)
assert until(lambda: job.status(1, old).get("phase") == "ingest", 30), "no team"
time.sleep(2)
make_island(1, 2)
first = job.client(1, "submit", old, "--stream", "s", "--no-close", "first.fq", timeout=40)
assert first.returncode == 0, last_line(first.stderr)
new = name([0, 3, 4], [0, 3, 4])
job.start(3, 1, new, name="host1"), job.start(4, 2, new, name="host2")
other = job.client(0, "submit", new, "--stream", "s", "other.fq")
job.client(1, "submit", old, "--stream", "s", "first.fq")
codes = job.wait(range(5), 20)
job.show_logs()
verdict(int(acknowledged(other) > 0), f"one side acknowledged {acknowledged(first)} batches, and the other {acknowledged(other)} of "
        f"other reads; reads in the results: {job.results()}, exit codes {codes}")
