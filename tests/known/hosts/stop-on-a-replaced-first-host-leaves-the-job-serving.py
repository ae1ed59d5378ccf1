#!/usr/bin/env python3
"""The first of two serving hosts is cut off, and gets a spare. `stop` is run on the first host.

Promise: no host answers after a stop that has succeeded (P13).
What happens: `stop` exits with 0, and the second host answers on with the spare.
What should happen: `stop` fails, or the spare waits.
Cause: the first host wins a tie, and hears nothing of the spare.
With CONTROL=1 there is no spare.
"""
import json
import subprocess

from lib import CONTROL, THRESH, Job, on_host, reads, shell, until, verdict

job = Job(2, "-k", 31, "--serve", "--pause-limit", 300, reads("first.fq", 2000), out="local/out")
is_answered = lambda: job.client("query", "A" * 31, timeout=40).returncode == 0
job.start_all()
assert until(lambda: job.status().get("published") and len(job.members()) == 2, 120), "nothing is published"
first_list = job.contact()
shell("ip link set port0 nomaster")
if not CONTROL:
    job.hosts = [2, 1]
    job.start(0)
    is_spare_at_work = lambda: any(it["host"] == "host2" and it["role"] == "member" for it in job.status().get("nodes", []))
    assert until(lambda: is_spare_at_work() and is_answered(), 120), "the spare did not join"
on_first = lambda command, *more: subprocess.run([*on_host(0), THRESH, command, *first_list, *more], capture_output=True, check=False)


def serves_alone():
    status = json.loads(on_first("status", "--json", "--timeout", "10").stdout or "{}")
    return status.get("published") and [it["node"] for it in status["nodes"] if it["role"] == "member"] == [0]


assert until(serves_alone, 150), "the first host did not go on"
stop = on_first("stop", "--timeout", "90")
is_serving = is_answered()
verdict(int(stop.returncode == 0 and is_serving), f"`stop` exited with {stop.returncode}; the job serves on: {is_serving}")
