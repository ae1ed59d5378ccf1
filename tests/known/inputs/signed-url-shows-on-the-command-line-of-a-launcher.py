#!/usr/bin/env python3
"""Wanted: no other user of a host can read the signature of a URL.

What happens: a program that starts thresh, as `srun` and a batch script do, has it among its own arguments. Here that is `timeout`.

Cause: thresh can overwrite only its own command line, and `--relative` cannot be given in a list.

With CONTROL=1 thresh is started directly.
"""
import socket
import subprocess
from pathlib import Path

from lib import CONTROL, THRESH, dna, end, reads_of, write_fastq

write_fastq("reads.fq", reads_of(dna(10_000), 30))
with socket.create_server(("127.0.0.1", 0)) as server:
    url = f"http://127.0.0.1:{server.getsockname()[1]}/relative.fa?signature=hush"
    launcher = [] if CONTROL else ["timeout", "60"]
    job = subprocess.Popen([*launcher, THRESH, "assemble", "-o", "out", "reads.fq", "--relative", url], stderr=subprocess.DEVNULL)
    server.settimeout(60)
    with server.accept()[0]:
        shown = "hush" in Path(f"/proc/{job.pid}/cmdline").read_text()
        job.terminate()
end(shown, "the command line of the launcher shows the signature" if shown else "no command line shows it")
