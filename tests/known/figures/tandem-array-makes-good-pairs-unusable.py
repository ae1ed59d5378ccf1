#!/usr/bin/env python3
# Promise (guide): ordinary pairs are used, and a warning names the true cause.
# Should: the pairs of a small genome with a tandem array of 400 units are used without a warning.
# Does: the pairs that span two units seem not to face each other, and the library is blamed.
from lib import *

start()
unit = bases(500)
genome = bases(60_000) + "".join(changed(unit, 0.002) for _ in range(400)) + bases(60_000)
done = thresh("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 25)]))
if done.returncode:
    end(2, f"set-up failed: thresh assemble exited with {done.returncode}")
end(1, "BUG: a warning blames the library") if "Hi-C" in done.stderr else end(0, "ok: no warning blames the library")
