#!/usr/bin/env python3
"""Promise: "Nothing hangs: a job fails after `--pause-limit` without progress" (P22).

What happens: reading a regular input file hangs as the job starts, as on a hard mount whose server is away. The command prints its
version and then nothing, for ever, and so holds its allocation until the time limit. The same hang in mid-file ends the job with 75,
and says that it "may hang on a file". Under --peers the other nodes fail meanwhile, since this one never joins.

What should happen: it says which file it waits for, and exits with 75 at the limit.

Cause: `check_assemblies`, `pair_by_name` and `declare_all` (crates/thresh/src/inputs.rs and lanes.rs) read the inputs before any
deadline runs.

CONTROL=1 lets it hang only beyond the bytes that a starting job looks at.
"""
import os
import subprocess

from lib import CONTROL, dna, end, faulty, last_line, reads_of, start, write_fastq

write_fastq("reads.fq", reads_of(dna(100_000), 30))
where = {"FROM": 3_000_000, "TO": 4_000_000} if CONTROL else {}
job = start("assemble reads.fq -t 3 -m 2G -o out --pause-limit 4", "log", faulty("reads.fq", ERRNO=-1, DELAY=900_000_000, **where))
try:
    code = job.wait(40)
except subprocess.TimeoutExpired:
    code = None
assert os.path.exists("failures"), last_line()
end(code != 75, f"{'still running after 40 s' if code is None else f'exit {code}'} with --pause-limit 4: {last_line()}")
