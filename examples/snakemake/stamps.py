"""Tells whether files of reads are still those that a job began with, though they may have been archived since."""

import hashlib
import json
import os
import stat
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import files
import urls

# What each file was when a run last saw it. Once it is gone, nothing else shows that it had been replaced.
LAST_SEEN = Path("stamps/last-seen.json")
END_BYTES = 64 << 10


class Stamp(NamedTuple):
    size: int
    modified: int
    inode: int
    # A digest of both ends of the file, by which a copy is known. It is empty in the stamps of an earlier release.
    ends: str
    # A digest of where the links on its path lead.
    links: str
    taken: float

    def has_content_of(self, other: "Stamp") -> bool:
        return self.size == other.size and (
            self.ends == other.ends if self.ends and other.ends else self.modified == other.modified
        )


def digest(words: Iterable[str]) -> str:
    return hashlib.sha256(os.fsencode(" ".join(words))).hexdigest()[:16]


def take(file: str, of_main_host: dict[str, Stamp]) -> Stamp:
    status, ends = urls.status(file), hashlib.sha256()
    if urls.is_url(file):
        ends.update(str(status.st_ino).encode())
    elif stat.S_ISREG(status.st_mode):
        with open(file, "rb") as opened:
            for offset in (0, max(0, status.st_size - END_BYTES)):
                ends.update(os.pread(opened.fileno(), END_BYTES, offset))
    return Stamp(
        *_version(status, of_main_host.get(file)), ends.hexdigest()[:16], digest(map(os.readlink, links(file))), time.time()
    )


def links(file: str) -> list[Path]:
    return [it for it in (Path(file), *Path(file).parents) if it.is_symlink()]


def are_unchanged(began: dict[str, Stamp], seen: dict[str, Stamp], of_main_host: dict[str, Stamp]) -> bool:
    try:
        here = {file: stamp for file, stamp in began.items() if not _is_archived(file, stamp, seen.get(file, stamp))}
        others = {file: stamp for file, stamp in here.items() if _version(urls.status(file), of_main_host.get(file)) != stamp[:3]}
        if len(here) == len(began):
            return not others
        # The job cannot be run again, so a file that has been fetched back passes by its ends and its time.
        copies = [(take(file, of_main_host), stamp) for file, stamp in others.items()]
        return all(copy.has_content_of(stamp) and copy.modified == stamp.modified for copy, stamp in copies)
    except OSError:
        return False


def has_changed_since(file: str, moment: float) -> bool:
    """A server does not say."""
    return not urls.is_url(file) and os.stat(file).st_ctime > moment


def last_seen() -> dict[str, Stamp]:
    return {file: Stamp(*it) for file, it in json.loads(LAST_SEEN.read_text()).items()} if LAST_SEEN.exists() else {}


def note(reads: Iterable[str]) -> None:
    """Adds those of the files that are there to LAST_SEEN. No other is forgotten."""
    seen = last_seen()
    urls.ask.cache_clear()
    for file in reads:
        with suppress(OSError):
            is_known = file in seen and seen[file][:3] == _version(urls.status(file))
            seen[file] = seen[file]._replace(taken=time.time()) if is_known else take(file, {})
    files.write(LAST_SEEN, json.dumps(seen))


def _version(status: os.stat_result, of_main_host: Stamp | None = None) -> tuple[int, int, int]:
    """The time of the last change is left out, or else a `chmod` would have the whole panel done again.

    Each host's mount of FUSE has inodes of its own, and may drop the fractions of a second. So a job goes by what Snakemake's host
    saw as the run began, as far as that fits. That host looks again as the run ends.
    """
    if of_main_host and (of_main_host.size, of_main_host.modified // 10**9) == (status.st_size, status.st_mtime_ns // 10**9):
        return of_main_host[:3]
    return status.st_size, status.st_mtime_ns, status.st_ino


def _is_archived(file: str, began: Stamp, seen: Stamp) -> bool:
    """Whether the file that the job read is gone, and nothing has taken its place. A new link has, even if it is broken."""
    with suppress(FileNotFoundError):
        urls.status(file)
        return False
    has_new_link = not all(it.exists() for it in links(file)) and digest(map(os.readlink, links(file))) != began.links
    return not has_new_link and (seen.taken <= began.taken or seen.has_content_of(began))
