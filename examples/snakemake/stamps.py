"""Lets Snakemake see that a sample's reads have changed.

By itself it stops at a file that is missing, and overlooks one that an older file has replaced. So the jobs depend on a *stamp*,
which lists what the files are, and is written again when they are others.
"""

import json
import os
from pathlib import Path


def renew(path: str, files: list[str]) -> None:
    """A file that is missing keeps its entry, so that finished reads can be archived."""
    stamp = Path(path)
    earlier = json.loads(stamp.read_text()) if stamp.exists() else None
    entries = {file: _identity(file) or (earlier or {}).get(file) for file in sorted(files)}
    if entries != earlier:
        stamp.parent.mkdir(parents=True, exist_ok=True)
        draft = stamp.with_suffix(".new")
        draft.write_text(json.dumps(entries))
        draft.replace(stamp)


def _identity(file: str) -> list[int] | None:
    try:
        status = os.stat(file)
    except OSError:
        return None
    return [status.st_size, status.st_mtime_ns, status.st_ino]
