"""What the workflow makes of the answers of Slurm's commands, for which scripts stand in."""

import os
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import slurm
from runs import RunError


def status_command(sacct, threads):
    with tempfile.TemporaryDirectory() as folder, patch.dict(os.environ, PATH=folder):
        for name, script in {"sacct": sacct, "sinfo": "echo CLUSTER: a; echo 4; echo 12"}.items():
            Path(folder, name).write_text(f"#!/bin/sh\n{script}\n")
            Path(folder, name).chmod(0o755)
        settings = SimpleNamespace(status_command="sacct")
        slurm.prepare(settings, threads)
        return settings.status_command


class Slurm(unittest.TestCase):
    def test_squeue_is_asked_only_if_sacct_does_not_work(self):
        self.assertEqual([status_command(it, 12) for it in ("exit 0", "exit 1")], ["sacct", "squeue"])

    def test_more_threads_than_any_host_has_are_refused(self):
        with self.assertRaisesRegex(RunError, "give --config threads=12"):
            status_command("exit 0", 16)
