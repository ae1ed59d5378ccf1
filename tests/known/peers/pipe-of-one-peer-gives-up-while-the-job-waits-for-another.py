#!/usr/bin/env python3
"""Each of two peers has a pipe. The second crashes once its pipe is saved, and is at once started again with the same reads. The paused job rightly waits while it
compares them, for longer than --pause-limit. Just as it is back, the first peer's pipe gives up, "no answer from the job", and both exit with 75. It breaks P22 and
"If it waits, start the nodes again" in tests/edge-cases/recovery.md. It is a race, which a round trip of 100 ms settles. CONTROL=1 brings the same reads in a second.

Cause (read): the loops in crates/cluster/src/client/submit.rs have a `Retries` of their own, whose stopwatch runs on while `job_update` waits with another one, which
hears `Advancing`. The first failure after that wait is then final. `thresh submit` has the same loops."""

# Race: the client must fail once just as the job goes on.
from lib import *

lanes = [make_reads("a.fq", 8000, 1), make_reads("b.fq", 4000, 2)]
job = Job(2, "-k", 31, "-t", 1, "-m", "400M", "--batch-size", "64K", "--pause-limit", 10)
job.link([0], [1], 100)


def write(name, text, seconds):
    try:
        with open(name, "wb", buffering=0) as pipe:
            for at in range(0, len(text), 10000):
                pipe.write(text[at : at + 10000])
                time.sleep(seconds * 10000 / len(text))
    except OSError:
        pass


def boot(host, seconds):
    Path(name := f"h{host}/pipe").unlink(missing_ok=True)
    os.mkfifo(name)
    spawn(write, name, lanes[host], seconds)
    job.boot(host, "pipe")


boot(0, 15)
boot(1, 1)
until(lambda: len(job.status().get("open_streams", [])) == 1 and len(job.holders()) > 5, 30) or end(2, "the pipes were not read")
time.sleep(2)
job.nodes[1].kill()
job.nodes[1].wait()
boot(1, 1 if CONTROL else 36)
until(lambda: not job.running(), 150)
time.sleep(0.3)
if set(job.codes().values()) != {0} or reference("-k", 31, "a.fq", "b.fq") not in job.contigs().values():
    end(1, f"the nodes ended with {job.codes()}: {job.nodes[0].lines[-1]}")
end(0, "the job has succeeded")
