#!/usr/bin/env python3
"""A peer with two pipes crashes when one is saved and the other is not. Started again with the same reads, it fails, and so does the job, unless its scratch disk
can hold the whole of the unsaved pipe. The job itself needs only that host's share. It breaks P19 and P27, and the row "A job that read a pipe is run again" of
tests/edge-cases/recovery.md, by which the packed copy is kept only "if there is room".

Host 0 of six has the pipes, and a disk of 10M. CONTROL=1 has the same crash before the first pipe has ended.

Cause (read): once any pipe must be compared, `Feeder::check` in crates/thresh/src/client/pipes.rs reads the unsaved ones into a `Spool` too, before the node starts.
A spool that finds no room is given up in silence, and the pipe is read to its end and thrown away. `Feeder::feed` then has nothing to submit."""

from lib import *

lanes = [make_reads("a.fq", 4000, 1), make_reads("b.fq", 400000, 2)]
job = Job(6, "-k", 31, "-t", 1, "-m", "600M", "--batch-size", "2M", "--pause-limit", 20)
os.mkdir("h0/state")
shell("mount", "-t", "tmpfs", "-o", "size=10M,mode=700", "none", "h0/state")


def write(name, text, ends):
    try:
        with open(name, "wb") as pipe:
            pipe.write(text if ends else text[: len(text) // 4])
            pipe.flush()
            ends or time.sleep(1000)
    except OSError:
        pass


def boot_first(ends):
    for name, text, it in zip(("h0/pipe_a", "h0/pipe_b"), lanes, ends):
        Path(name).unlink(missing_ok=True)
        os.mkfifo(name)
        spawn(write, name, text, it)
    job.boot(0, "pipe_a", "pipe_b")


boot_first([not CONTROL, False])
for host in job.hosts[1:]:
    job.boot(host)
until(lambda: len(job.status().get("open_streams", [])) == 1 + CONTROL and len(job.holders()) > 10, 60) or end(
    2, "the pipes were not read"
)
time.sleep(2)
job.nodes[0].kill()
job.nodes[0].wait()
boot_first([True, True])
until(lambda: not job.running(), 150)
time.sleep(0.3)
if set(job.codes().values()) != {0} or reference("-k", 31, "a.fq", "b.fq") not in job.contigs().values():
    end(1, f"the nodes ended with {job.codes()}: {job.nodes[0].lines[-1]}")
end(0, "the job has succeeded")
