#!/usr/bin/env python3
"""Several bad sectors at the header of a batch keep a job with an open stream from resuming.

Promise: if one host's disk fails, the others finish with nothing asked of the user (P19, P23).
What happens: all three hosts are restarted, and one cannot read the first two sectors of its files of batches. The job exits with 75.
What should happen: it goes on with the other copies.
Cause: the sectors may hide the only record of an acknowledged batch, since the other disks might be old.
With CONTROL=1 they are in the body of a batch.
"""
import os
import subprocess

from lib import CONTROL, Job, last_line, reads, verdict

BAD_SECTOR = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *bytes, size_t n, long at) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_hit = at < BAD + 8192 && BAD < at + (long)n && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/batches-");
    return is_hit ? (errno = EIO, -1) : syscall(SYS_pread64, fd, bytes, n, at);
}
"""

subprocess.run(["cc", "-shared", "-fPIC", f"-DBAD={CONTROL * 8192}", "-o", "bad.so", "-xc", "-"], input=BAD_SECTOR, text=True, check=True)
job = Job(3, "-k", 31, "--stream", "s", "--batch-size", "256K", "--pause-limit", 15)
job.start_all()
assert job.client("submit", "--no-close", "--stream", "s", reads("reads.fq", 10_000)).returncode == 0, "not saved"
job.kill(range(3))
job.start(0), job.start(1), job.start(2, env={**os.environ, "LD_PRELOAD": os.path.abspath("bad.so")})
job.client("submit", "--stream", "s", "reads.fq")
[code] = job.wait([0], 60)
assert code == 0 or "cannot use their state folders" in job.log(0), last_line(job.log(0))
verdict(int(code != 0), f"node 0 exited with {code}: {last_line(job.log(0))[:150]}")
