#!/usr/bin/env python3
"""A peer has two pipes, as for two lanes. It crashes when one is saved and the other is not, and is at once started again with the same reads, as the manual asks.
While those flow, the others fail with "no client", and exit with 75. That happens whenever the pipes take longer than --pause-limit, two minutes by default.
It breaks P19, P184 and P22, and "A job that read a pipe is run again" in tests/edge-cases/recovery.md. CONTROL=1 has the same crash before the first pipe has ended.
CASE=all restarts all hosts, and CASE=apart does so with the pipes on two hosts. Both pass.

Cause (read): once one pipe must be compared, `Pipes::compare` in crates/thresh/src/client/pipes.rs reads all to their ends before the node starts.
`keep_callers_waiting` only answers those who call, and a running team calls no absent node. Nothing sends `StillSubmitting`, so the leader's wait for a client runs out."""

from lib import *

case = os.environ.get("CASE")
lanes = [make_reads("a.fq", 4000, 1), make_reads("b.fq", 8000, 2)]
job = Job(4, "-k", 31, "-t", 1, "-m", "400M", "--batch-size", "64K", "--pause-limit", 12)


def write(name, text, seconds):
    try:
        with open(name, "wb", buffering=0) as pipe:
            for at in range(0, len(text), 10000):
                pipe.write(text[at : at + 10000])
                time.sleep(seconds * 10000 / len(text))
    except OSError:
        pass


def boot(host, seconds):
    """Each pipe flows steadily, and ends after so many seconds."""
    own = [0, 1] if host == 3 and case != "apart" else [host - 2] if host > 1 and case == "apart" else []
    for lane in own:
        Path(name := f"h{host}/pipe{lane}").unlink(missing_ok=True)
        os.mkfifo(name)
        spawn(write, name, lanes[lane], seconds[lane])
    job.boot(host, *(f"pipe{it}" for it in own))


for host in job.hosts:
    boot(host, [35 if CONTROL else 1, 35])
until(lambda: len(job.status().get("open_streams", [])) == 2 - (not CONTROL) and len(job.holders()) > 5, 30) or end(
    2, "the pipes were not read"
)
time.sleep(2)
victims = job.hosts if case in ("all", "apart") else [3]
[job.nodes[it].kill() for it in victims]
for host in victims:
    job.nodes[host].wait()
    boot(host, [35 if CONTROL or case == "apart" else 1, 35])
until(lambda: not job.running(), 150)
time.sleep(0.3)
if set(job.codes().values()) != {0} or reference("-k", 31, "a.fq", "b.fq") not in job.contigs().values():
    end(1, f"the nodes ended with {job.codes()}: {job.nodes[0].lines[-1]}")
end(0, "the job has succeeded")
