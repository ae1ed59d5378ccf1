"""Guards against other users of a folder. Nothing is written through their links, and their sheets name nothing private."""

import os
import pwd
import secrets
from pathlib import Path
from typing import TextIO


def ensure_own_links(folder: Path) -> None:
    for step in (folder, *folder.parents):
        if step.is_symlink() and step.lstat().st_uid not in (0, os.geteuid()):
            raise PermissionError(f"{step} is a link that another user has made; remove it")


def may_name(sheet: os.stat_result, real: Path) -> bool:
    """Whether the owner of a sheet could read this file, if it is there. An access list counts as giving them the most that it can."""
    if sheet.st_uid in (0, os.geteuid()) or not os.path.exists(real) or real.stat().st_uid == sheet.st_uid:
        return True
    try:
        account = pwd.getpwuid(sheet.st_uid)
        groups = os.getgrouplist(account.pw_name, account.pw_gid)
    except KeyError:
        groups = [sheet.st_gid]

    def allows(step: Path, right: int) -> bool:
        found = step.stat()
        bits = found.st_mode >> 3 if found.st_gid in groups else found.st_mode | (found.st_mode >> 3) * _has_access_list(step)
        return found.st_uid == sheet.st_uid or bool(bits & right)

    return allows(real, os.R_OK) and all(allows(it, os.X_OK) for it in real.parents)


def _has_access_list(path: Path) -> bool:
    try:
        return bool(os.getxattr(path, "system.posix_acl_access"))
    except OSError:
        return False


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
