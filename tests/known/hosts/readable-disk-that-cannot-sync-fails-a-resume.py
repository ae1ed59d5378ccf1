#!/usr/bin/env python3
"""One failed disk that can still be read whole keeps a job with an open stream from resuming.

Promise: if one host's state disk "is full, fails or hangs from the start", it supplies its reads and the others do the rest. The
job waits only if that folder cannot be read (tests/edge-cases/recovery.md; P19, P23).

What happens: a job of three is resumed while writes and syncs in one state folder give EIO. Every read succeeds. The job pauses,
suggests removing that folder, and exits with 75.

Cause, by reading: `open_to_read` (crates/files/src/state.rs) syncs the parent folder and fails if that does, so
`run_without_folder` (crates/thresh/src/peers.rs) sets `is_folder_unread`. `SickDisk` and `SickFile` pass syncs on too.

With CONTROL=1 only the writes fail.
"""
import os
import subprocess

from lib import CONTROL, Job, last_line, reads, verdict

FAILED_DISK = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int fd) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/out/state") && (errno = EIO);
}
ssize_t write(int fd, const void *bytes, size_t n) { return fails(fd) ? -1 : syscall(SYS_write, fd, bytes, n); }
ssize_t pwrite64(int fd, const void *bytes, size_t n, long at) { return fails(fd) ? -1 : syscall(SYS_pwrite64, fd, bytes, n, at); }
int fsync(int fd) { return !CONTROL && fails(fd) ? -1 : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fsync(fd); }
"""

subprocess.run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-o", "eio.so", "-xc", "-"], input=FAILED_DISK, text=True, check=True)
job = Job(3, "-k", 31, "--stream", "run", "--batch-size", "64K", "--pause-limit", 20)
job.start_all()
assert job.client("submit", "--no-close", "--stream", "run", reads("run.fq", 10_000)).returncode == 0, "not saved"
job.kill(range(3))
job.start(0)
job.start(1)
job.start(2, env={**os.environ, "LD_PRELOAD": os.path.abspath("eio.so")})
job.client("submit", "--stream", "run", "run.fq")
[code], assembled = job.wait([0], 60), job.reads_assembled()
job.show_logs()
verdict(int(code != 0 or assembled != 10_000), f"node 0 exited with {code} and {assembled} reads: {last_line(job.log(0))}")
