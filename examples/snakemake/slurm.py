"""Keeps Snakemake's executor for Slurm from waiting for ever."""

import subprocess
from typing import Any

from runs import RunError


def prepare(executor_settings: Any, threads: int) -> None:
    """Does nothing for another executor."""
    if not hasattr(executor_settings, "status_command"):
        return
    has_accounts = _ask("sacct", "--starttime=now") is not None
    if not has_accounts:
        executor_settings.status_command = "squeue"
    hosts = _ask("sinfo", "--all", "--exact", "--noheader", "--format=%c", *["--clusters=all"] * has_accounts) or ""
    if threads > (most := max((int(it) for it in hosts.split() if it.isdigit()), default=threads)):
        raise RunError(f"no host has {threads} cores, so the jobs would never start; give --config threads={most}")


def _ask(*command: str) -> str | None:
    try:
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout
    except (OSError, subprocess.CalledProcessError):
        return None
