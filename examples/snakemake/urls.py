"""Asks thresh which version the reads at a URL have."""

import errno
import functools
import os
import re
import subprocess

from program import THRESH

S3 = "s3://"
INTERRUPTION = 75


class ServerError(Exception):
    """Nothing is known of some reads for now. That must not count against their sample, as a file that cannot be read does."""


def is_url(file: str) -> bool:
    return file.startswith(("http://", "https://", S3))


def may_hold_secret(file: str) -> bool:
    """Snakemake's logs and the records of a run would repeat it."""
    scheme, _, rest = file.partition("://")
    if scheme.endswith("s3"):
        return bool(re.search(r"^[^/]*[:@]|\?.*=", rest))
    return bool(re.search(r"^[^/]*@|^[^/]*:.*@.*/|\?|://", rest))


def status(file: str) -> os.stat_result:
    """Does for a URL too what `os.stat` does. Its stamp stands in for both its inode and its time."""
    if not is_url(file):
        return os.stat(file)
    answer = ask(file)
    if answer.returncode == INTERRUPTION:
        raise ServerError(answer.stderr.strip())
    if not answer.stdout:
        # A private store refuses an object that is archived or deleted, so a refusal says no more than that it is gone.
        raise OSError(errno.ENOENT, answer.stderr.strip() or os.strerror(errno.ENOENT), file)
    size, stamp = map(int, answer.stdout.split())
    return os.stat_result((0, stamp, 0, 0, 0, 0, size, 0, 0, 0), {"st_mtime_ns": stamp})


def exists(file: str) -> bool:
    try:
        return bool(status(file))
    except (OSError, ValueError):
        return False


@functools.cache
def ask(url: str) -> subprocess.CompletedProcess[str]:
    """A run looks at each file many times. Call `ask.cache_clear` to look again."""
    return subprocess.run([THRESH, "stamp", url], capture_output=True, text=True, check=False)
