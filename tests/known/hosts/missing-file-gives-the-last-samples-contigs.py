#!/usr/bin/env python3
"""A command whose file is missing publishes the last sample's saved reads with exit 0.

Promise: exit 0 means that this command's reads were assembled (P26). Saved reads serve only if they are known to be the ones meant (P52).
What happens: samples are staged at one path in turn. The first one's job is killed, and its file is removed. Staging the next
fails, so there is no file. The same command exits with 0, and with the first sample's contigs. Only the log warns, not run.json.
What should happen: it is refused, unless --job-name or --use-saved-pipes vouches for the saved reads.
Cause: `doubt` in crates/thresh/src/record/decide/mod.rs takes an equal command for the same reads.
With CONTROL=1 the next sample has been staged.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from lib import CONTROL, SMALL, THRESH, figures, reads, species_in, thresh, verdict

SIZE = 2_000_000
words = ["assemble", *SMALL, "-o", "out", reads("staged.fq", 300_000, genome=SIZE)]
first = subprocess.Popen([THRESH, *map(str, words), "--log", "debug"], stderr=subprocess.PIPE, text=True, start_new_session=True)
assert any("enters" in line and "ingest" not in line for line in first.stderr), "the reads were not saved"
os.killpg(first.pid, signal.SIGKILL), first.wait(), time.sleep(2)
assert not Path("out/contigs.fa").exists(), "the job had ended"
os.remove("staged.fq")
if CONTROL:
    reads("staged.fq", 300_000, genome=SIZE, species=1)
done = thresh(*words)
is_wrong = species_in("out", SIZE) == 0
verdict(int(is_wrong), f"exit {done.returncode}, with {'the FIRST sample' if is_wrong else 'nothing wrong'} in OUT; warnings {figures('out').get('warning_codes')}; "
        f"`check` gives {thresh('check', *words[1:]).returncode}")
