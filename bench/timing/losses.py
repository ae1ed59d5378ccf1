"""Takes a node from a running job, at a chosen moment."""

import json
import os
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass

POLL_SECONDS = 0.002


@dataclass
class Loss:
    phase: str
    # How much of that phase's undisturbed time passes first.
    share: float
    of_leader: bool = False
    silent: bool = False

    def __str__(self):
        who = "leader" if self.of_leader else "node"
        return f"{who} {'stops' if self.silent else 'dies'}, {self.share:.0%} of {self.phase}"

    def inflict(self, tools, nodes, phase_seconds):
        """The job must log at the level `debug`. A node that dies loses its disk too."""
        await_phase(tools, "ingest")
        leader = leader_of(tools)
        folder = tools.state / f"node-{leader if self.of_leader else (leader + nodes // 2) % nodes}"
        process = int((folder / "pid").read_text())
        await_phase(tools, self.phase)
        time.sleep(self.share * phase_seconds)
        try:
            os.kill(process, signal.SIGSTOP if self.silent else signal.SIGKILL)
        except ProcessLookupError:
            return  # The job was quicker. Its report shows no fault, and the table says so.
        if not self.silent:
            shutil.rmtree(folder, ignore_errors=True)


def await_phase(tools, phase):
    while f"enters {phase} " not in (log := tools.log.read_text()):
        assert "error:" not in log, log[-1000:]
        time.sleep(POLL_SECONDS)


def leader_of(tools):
    status = subprocess.check_output([tools.executable, "status", "--json", "--state-dir", tools.state])
    return json.loads(status)["leader"]
