#!/usr/bin/env python3
"""`stop` ends a serving job, whose nodes all exit with 0, and then waits out its --timeout and exits with 1: "no answer from the job". It takes a round trip of
400 ms, as over a satellite or between continents, on which `submit`, `query` and `status` work. It breaks P33. CONTROL=1 has 200 ms.

Cause (read): `Client::ask` in crates/cluster/src/client/requests.rs gives the first call `QUICK_CALL_LIMIT`, 1.5 s, which includes three round trips to connect.
The request arrives, the answer is given up, and the nodes are gone after `LINGER`, 1 s, before the next connection stands."""

# Race: the nodes must have ended before the next connection stands.
from lib import *

make_reads()
job = Job(3, "-k", 31, "-t", 1, "-m", "200M", "--serve", os.path.abspath("reads.fq"))
for host in job.hosts:
    job.boot(host)
until(lambda: job.status()["published"], 60) or end(2, "the job has not published")
job.link([job.user], job.hosts, 200 if CONTROL else 400)
job.ask("query", "A" * 31).returncode == 0 or end(2, "the job does not answer")
stop = job.ask("stop", "--timeout", 15)
until(lambda: not job.running(), 20)
if stop.returncode and set(job.codes().values()) == {0}:
    end(1, f"all nodes exited with 0, and `stop` with {stop.returncode}: {stop.stderr.splitlines()[-1]}")
end(0 if stop.returncode == 0 else 2, f"`stop` exited with {stop.returncode}, and the nodes with {job.codes()}")
