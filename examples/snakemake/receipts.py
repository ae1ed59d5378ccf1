"""Reads the receipt that thresh publishes with a result. That is the workflow's only record of what is done.

A job gives its *origin* to thresh as `--run-id`, and thresh puts it into the receipt. So a result and its origin appear together,
whatever becomes of Snakemake meanwhile.
"""

import json
import zlib
from pathlib import Path
from typing import Any, NamedTuple

from stamps import Stamp

RECEIPT = "thresh-assembly.json"
COMPRESSED = (".gz", ".bgz", ".bz2", ".xz", ".zst")


class Origin(NamedTuple):
    """What a job began with."""

    # Digests of its options, and of the arguments that name its reads or of what its tables hold.
    options: str
    inputs: str
    stamps: list[Stamp]
    # The compressed files that its folder had already. They are not of its result.
    earlier: tuple[str, ...] = ()


def origin(request: dict[str, Any]) -> Origin | None:
    try:
        options, inputs, stamps, *earlier = json.loads(request["run_id"])
        return Origin(options, inputs, [Stamp(*it) for it in stamps], *map(tuple, earlier))
    except (KeyError, TypeError, ValueError):
        return None


def request(folder: Path, may_lack: set[str]) -> dict[str, Any] | None:
    """What the command asked for that has made the result in a folder, if that is there and whole."""
    try:
        receipt, written = json.loads((folder / RECEIPT).read_bytes()), (folder / RECEIPT).stat().st_mtime_ns
        began = origin(receipt["request"])
        packed = {path.stem for path, version in compressed(folder).items() if not began or version not in began.earlier}
        is_whole = "pending" not in receipt and all(_is_intact(folder, it, written, packed | may_lack) for it in receipt["files"])
        return dict(receipt["request"]) if is_whole else None
    except (OSError, KeyError, TypeError, ValueError):
        return None


def compressed(folder: Path) -> dict[Path, str]:
    """The compressed files in a folder, each with its size and time."""
    found = {it: it.stat() for it in folder.glob("*") if it.suffix in COMPRESSED and it.is_file()}
    return {path: f"{path.name} {it.st_size} {it.st_mtime_ns}" for path, it in found.items() if it.st_size}


def _is_intact(folder: Path, entry: dict[str, Any], written: int, may_lack: set[str]) -> bool:
    """A panel has terabytes, so a file is read only if it is newer than its receipt. Sequences may have been compressed."""
    path = folder / str(entry["name"])
    if not path.exists():
        return path.suffix in (".fa", ".gfa", ".agp", ".tsv") and path.name in may_lack
    if path.stat().st_size != entry["bytes"]:
        return False
    return path.stat().st_mtime_ns <= written or bool(_crc32(path) == entry["crc32"])


def _crc32(path: Path) -> int:
    crc32 = 0
    with path.open("rb") as file:
        while block := file.read(1 << 20):
            crc32 = zlib.crc32(block, crc32)
    return crc32
