#!/usr/bin/env python3
"""Two hosts that alone have a file both get SIGTERM in a paused job, and neither reads the rest of it.

Promise: at SIGTERM a node hands over what only it has, also if several get it together (P49). tests/edge-cases/recovery.md: "That needs no team".
What happens: hosts 2 and 3 of seven have the file on their own disks. Four others reboot, so the job pauses. Both get their spot notice,
and end without a warning, though host 4 would take the batches. Most of the file goes with them.
What should happen: they read the rest and give it to host 4, as they do while there is a team.
Cause: `unread` in crates/cluster/src/copier/own_files.rs counts any other host that once named the file, be it leaving or dead.
With CONTROL=1 the four hosts stay up.
"""
# Race: the file must still be on its way when the other hosts die.
from lib import *

Path("host2").mkdir(), Path("host3").mkdir()
total = -(-os.path.getsize(reads("host2/a.fq", 200_000)) // 2**20)
os.link("host2/a.fq", "host3/a.fq")
job, peers = Site("-k", 31, "--stream", "s", "--batch-size", "1M"), addresses(*range(7))
limit_uplink(2, "10mbit"), limit_uplink(3, "10mbit")
others = 0, 1, 4, 5, 6
for host in range(7):
    job.start(host, host, peers, *["local/a.fq"] * (host in (2, 3)))
assert until(lambda: len(batches_on(*others)) > 4, 60), "nothing was read"
if not CONTROL:
    job.kill([0, 1, 5, 6])
    time.sleep(3)
assert len(batches_on(2, 3)) < total, "the file was read too soon"
limit_uplink(2, "100mbit"), limit_uplink(3, "100mbit")
job.send([2, 3], signal.SIGTERM)
began = time.monotonic()
assert job.wait([2, 3], 120) == [-15] * 2, "the nodes did not leave"
job.show_logs()
handed = len(batches_on(*others))
verdict(int(handed < total), f"hosts 2 and 3 left after {time.monotonic() - began:.0f} s, and the other hosts' disks have {handed} of their file's {total} batches")
