"""Finds the origin of a result that the workflow of release 4d8eec97 has made, so that it is not made again.

That release left a file `.made-of` beside it, with three lines: the command, and the checksums of a file of stamps and of `run.json`.
"""

import hashlib
import json
import os
import re
from pathlib import Path
from typing import Any

from receipts import Origin
from stamps import Stamp, digest, links

# What follows the name of a sample in the receipt of a matrix.
TABLE = r" from count (\d+): .*, of (\d+) k-mers with checksum (\d+)"


def origin(folder: Path, request: dict[str, Any], inputs: list[str], options: list[str]) -> Origin | None:
    """Gives none for a sample whose reads were named otherwise than by `inputs`."""
    try:
        command, of_stamps, of_run = (folder / ".made-of").read_text().splitlines()
        if not of_run.startswith(_sha256(folder / "run.json")):
            return None
        words = command.partition(f" -o {folder}")[2]
        if folder == Path("matrix"):
            tables = [re.sub(TABLE, r" \2 \3 \1", it) for it in request["samples"]]
            if re.search(r"--min-count[ =]\d", words):
                # The tables' own thresholds did not matter.
                tables = [f"{old.rpartition(' ')[0]} {new.split()[-1]}" for old, new in zip(tables, inputs, strict=True)]
            return Origin(digest([words.strip()]), digest(tables), [])
        words, reads = re.sub(r" --state-dir .*/thresh-(count|assemble)-[^/]*$", "", words), " " + " ".join(inputs)
        stamps = Path("stamps", command.split()[0], f"{folder.name}.json")
        if not of_stamps.startswith(_sha256(stamps)) or not words.endswith(reads):
            return None
        words = words.removesuffix(reads).strip()
        if words != " ".join(options):
            words = words.partition("--cram-reference ")[0].strip()
        return Origin(digest([words]), digest(inputs), _stamps(stamps))
    except (OSError, KeyError, IndexError, ValueError):
        return None


def refusal(folder: Path) -> Path | None:
    """The file in which that release has noted a refusal, if it has."""
    outcome = folder / "outcome.txt"
    return outcome if outcome.is_file() and not outcome.read_bytes().startswith(b"succeeded at") else None


def logged_refusal(rule: str, folder: Path) -> str:
    """A run of that release that came to its end has left a refusal only in the log. Other failures were tried three times."""
    log = Path("logs", rule, f"{folder.name}.log")
    if not (folder.is_dir() and Path("stamps", rule, f"{folder.name}.json").is_file() and log.is_file()):
        return ""
    lines = log.read_text(errors="replace").splitlines()
    errors = [it for it in lines if it.startswith("error: ")]
    return errors[-1] if 0 < len(errors) < 3 and errors[-1] == lines[-1] else ""


def _stamps(path: Path) -> list[Stamp]:
    taken = path.stat().st_mtime
    return [
        Stamp(size, modified, inode, "", digest(os.readlink(it) for it in links(file) if it.lstat().st_mtime <= taken), taken)
        for file, (size, modified, inode) in sorted(json.loads(path.read_text()).items())
    ]


def _sha256(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()
