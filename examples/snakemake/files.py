"""Writes files in folders that other users may be able to write to. It never writes through a link of theirs."""

import os
import secrets
from pathlib import Path
from typing import TextIO


def ensure_own_links(folder: Path) -> None:
    for step in (folder, *folder.parents):
        if step.is_symlink() and step.lstat().st_uid not in (0, os.geteuid()):
            raise PermissionError(f"{step} is a link that another user has made; remove it")


def create(path: Path) -> TextIO:
    """Opens a new file in place of whatever has its name."""
    ensure_own_links(path.parent)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    return path.open("x+", errors="replace")


def write(path: Path, text: str) -> None:
    """Whenever this is interrupted, the file is the old one or the whole new one."""
    draft = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
    with create(draft) as file:
        file.write(text)
        file.flush()
        os.fsync(file)
    draft.replace(path)


def remove(path: Path) -> None:
    ensure_own_links(path.parent)
    path.unlink(missing_ok=True)
