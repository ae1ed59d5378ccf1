#!/usr/bin/env python3
"""Mates are assembled as single reads without a warning, if one file has all first mates and then all second ones, or if they are a minority in two streams.

Promise: unpaired mates draw a warning (P100).
What happens: `cat R1 R2 > reads.fq` is assembled as single reads, and so are two streams of mates beside more pairs. No warning says so.
What should happen: the warning `unpaired-reads`, or a refusal.
Cause: mates are looked for only among the first names of a command's own files. Otherwise `no_pairs` in crates/report/src/assess.rs
needs most reads to be single, and a stream or a low N50.
With CONTROL=1 the file has the mates in turns, and the streams are all the reads.
"""
import subprocess
from pathlib import Path

from lib import CONTROL, SMALL, THRESH, figures, mates, thresh, verdict

pairs = mates(12_000)
for side in (0, 1):
    Path(f"most_R{side + 1}.fq").write_text("".join(it[side] for it in pairs[:7000]))
    Path(f"rest{side}.fq").write_text("".join(it[side] for it in pairs[7000:]))
Path("reads.fq").write_text("".join(it for some in (pairs if CONTROL else zip(*pairs)) for it in some))
thresh("assemble", *SMALL, "-o", "file", "reads.fq")
job = subprocess.Popen([THRESH, "assemble", *map(str, SMALL), "-o", "streams", "--stream", "0", "--stream", "1", *["most_R1.fq", "most_R2.fq"] * (not CONTROL)], stderr=subprocess.DEVNULL)
for side in (0, 1):
    assert thresh("submit", "-o", "streams", "--stream", side, f"rest{side}.fq").returncode == 0, "a stream was not saved"
job.wait(60)
codes = {it: figures(it)["warning_codes"] for it in ("file", "streams") if figures(it)}
verdict(int(any(not any("pair" in code or "mate" in code for code in it) for it in codes.values())), f"the warnings are {codes}")
