#!/usr/bin/env python3
"""One of two hosts that names no reads publishes the last sample in the next one's OUT, if both have one --job-name.

Promise: exit 0 means that this command's reads were assembled (P26), and `check` passes only that result (P30).
What happens: hosts loop over samples with one name. The first host's command for the first sample ends before it has joined,
so that host goes on to the next. It joins the first sample's job, and publishes that in the next sample's OUT. All exit with 0.
What should happen: a node that shares neither reads, nor OUT, nor a --run-id with the job does not publish it.
Cause: the coordinator holds a node only against what the job has recorded for its rank, and it has recorded nothing. One other OUT
shows no pattern from which this one could stand out.
With CONTROL=1 each sample has its own name.
"""
from lib import CONTROL, Job, reads, species_in, verdict

reads("first.fq", 10_000)
job, following = (Job(2, "-k", 31, "--pause-limit", 15) for _ in range(2))
job.start(1, "first.fq", out="local/first")
if CONTROL:
    following.contact = lambda: ["next" if it == "sample" else it for it in job.contact()]
following.start(0, out="local/next")
codes = following.wait([0], 40) + job.wait([1], 30)
verdict(int(species_in("host0/next") == 0), f"exit codes {codes}; the next sample's OUT holds {'the FIRST sample' if species_in('host0/next') == 0 else 'nothing'}")
