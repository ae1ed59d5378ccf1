"""Takes nodes from a running job, at chosen moments."""

import contextlib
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
    # The share of that phase's undisturbed time that passes first.
    share: float
    of_leader: bool = False
    silent: bool = False

    def __str__(self):
        who = "leader" if self.of_leader else "node"
        return f"{who} {'stops' if self.silent else 'dies'}, {self.share:.0%} of {self.phase}"

    def inflict(self, job, nodes, phase_seconds):
        """The job must log at the level `debug`. A node that dies loses its disk too."""
        await_phase(job, "ingest")
        leader = leader_of(job)
        node = leader if self.of_leader else (leader + nodes // 2) % nodes
        process = pid_of(job, node)
        await_phase(job, self.phase)
        if job.ended.wait(self.share * phase_seconds):
            return  # The job was quicker. Its report shows no fault, and the table says so.
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, signal.SIGSTOP if self.silent else signal.SIGKILL)
            if not self.silent:
                for folder in folders_of(job, node):
                    shutil.rmtree(folder, ignore_errors=True)


def kill_in_turn(job, victims, gap):
    """Kills a node every `gap` seconds, until the job ends."""
    for victim in victims:
        job.ended.wait(gap)
        while not job.ended.is_set() and not (process := pid_of(job, victim)):
            time.sleep(0.05)
        if not job.ended.is_set():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)


def folders_of(job, node):
    """The first release, which can be measured too, has no folder for the job."""
    return [*job.state.glob(f"job-*/node-{node}"), *job.state.glob(f"node-{node}")]


def pid_of(job, node):
    with contextlib.suppress(FileNotFoundError, IndexError, ValueError):
        return int((folders_of(job, node)[0] / "pid").read_text())


def await_phase(job, phase):
    while f"enters {phase} " not in (log := job.log.read_text()):
        assert not job.ended.wait(POLL_SECONDS) or f"enters {phase} " in job.log.read_text(), log[-1000:]


def leader_of(job):
    return json.loads(subprocess.check_output([job.thresh, "status", "--json", "--state-dir", job.state]))["leader"]
