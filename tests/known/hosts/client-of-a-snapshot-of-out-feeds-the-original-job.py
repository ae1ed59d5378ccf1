#!/usr/bin/env python3
"""A client that is given a snapshot of OUT feeds the job in the original.

Promise: a client talks only to its own job (P83).
What happens: OUT is cloned to another filesystem, where its state folder has the same inode number, as in a snapshot. `submit -o` the
clone gives its reads to the job in the original, which publishes them with exit 0.
What should happen: the client waits for a job in the clone.
Cause: `place_of` in crates/thresh/src/listing.rs takes an equal inode number, on whatever filesystem, for the same folder.
With CONTROL=1 the number differs.
"""
import os
import subprocess
from pathlib import Path

from lib import CONTROL, SMALL, THRESH, acknowledged, reads, shell, species_in, thresh, until, verdict

shell("mkdir disk clone && mount -t tmpfs -o size=100m,mode=755 disk disk && mount -t tmpfs -o size=100m,mode=755 clone clone")
job = subprocess.Popen([THRESH, "assemble", *map(str, SMALL), "--stream", "s", "-o", "disk/out"], stderr=subprocess.DEVNULL)
assert until(lambda: '"ingest"' in thresh("status", "--json", "-o", "disk/out").stdout, 30), "no job"
wanted = os.stat("disk/out/state").st_ino + CONTROL
os.mkdir("clone/out")
for n in range(1000):
    os.mkdir(f"clone/{n}")
    if os.stat(f"clone/{n}").st_ino == wanted:
        os.rename(f"clone/{n}", "clone/out/state")
assert Path("clone/out/state").exists(), "no folder has that number"
shell("cp -a disk/out/. clone/out")
done = thresh("submit", "-o", "clone/out", "--stream", "s", "--timeout", 30, reads("other.fq", 10_000, species=1))
until(lambda: job.poll() is not None, 0 if done.returncode else 30)
verdict(int(acknowledged(done) > 0), f"`submit` exited with {done.returncode}, and the original OUT has {'its' if species_in('disk/out') else 'no'} contigs")
