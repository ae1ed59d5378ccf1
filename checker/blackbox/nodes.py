"""The job's processes and their folders, handled as an operator or an accident would."""

import hashlib
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import threading
import time

from .promises import FINISHED_OUT

NEW_PROCESS = "--- started ---"
TOTALS = ("reads", "bases", "kmers_total", "kmers_distinct")


class Stalled(Exception):
    """What was waited for did not happen, so the faults that were to follow make no sense."""


def make_secret(folder):
    secret = folder / "secret"
    secret.touch(mode=0o600)
    secret.write_text(secrets.token_hex(32) + "\n")
    return secret


def last_words(text):
    lines = text.strip().splitlines()
    alarms = [line for line in lines if line.startswith("error") or "panicked" in line]
    return (alarms or lines or [""])[-1][:600]


class Nodes:
    """Watches, from a thread, for nodes that end by themselves and for contigs that appear."""

    def __init__(self, command, schedule, network, folder, history):
        self._command, self._network = command, network
        self._folder, self._history = folder, history
        self.hosts, self._serve = schedule.hosts, schedule.serve
        self.ranks = range(len(self.hosts))
        self._out = [folder / ("out" if schedule.shared_out else f"out-{r}") for r in self.ranks]
        self._all_outs = set(self._out)
        self._processes = {}
        self._digests = set()
        self._lock = threading.RLock()
        self._closing = threading.Event()
        self._watcher = threading.Thread(target=self._watch)
        self._watcher.start()

    def running(self):
        with self._lock:
            return sorted(self._processes)

    def have_published(self):
        return any((out / "contigs.fa").exists() for out in self._all_outs)

    def wait(self, what, look, patience, interval):
        """Returns what `look` finds, unless time runs out or no node is left to bring it about."""
        deadline = time.monotonic() + patience
        while not (found := look()):
            if time.monotonic() > deadline or not (self.running() or look()):
                raise Stalled(what)
            time.sleep(interval)
        return found

    def start(self, ranks):
        self._history.add("awake", nodes=list(ranks))
        with self._lock:
            for rank in ranks:
                self._processes[rank] = self._spawn(rank)

    def _spawn(self, rank):
        own = ["--rank", str(rank), "--host", self.hosts[rank], "--out", self._out[rank]]
        own += ["--state-dir", self._disk(rank).parent]
        command = self._network.node_prefix(rank) + self._command + own
        with open(self._log(rank), "a") as log:
            print(NEW_PROCESS, file=log, flush=True)
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self, ranks):
        with self._lock:
            self._reap()
            victims = [self._processes.pop(rank) for rank in ranks if rank in self._processes]
        for victim in victims:
            victim.kill()
        for victim in victims:
            victim.wait()
        self._history.add("asleep", nodes=list(ranks))

    def pause(self, ranks):
        self._signal(ranks, signal.SIGSTOP)
        time.sleep(0.1)  # the signal stops each thread when it next runs
        self._history.add("asleep", nodes=list(ranks))

    def resume(self, ranks):
        self._history.add("awake", nodes=list(ranks))
        self._signal(ranks, signal.SIGCONT)

    def _signal(self, ranks, number):
        with self._lock:
            for rank in set(ranks) & set(self._processes):
                self._processes[rank].send_signal(number)

    def keep_old_disks(self, ranks=None):
        """Copies each folder as a backup would, while its node runs."""
        for rank in ranks or self.ranks:
            shutil.rmtree(self._old_disk(rank), ignore_errors=True)
            copy = ["cp", "-a", self._disk(rank), self._old_disk(rank)]
            subprocess.run(copy, capture_output=True)

    def damage(self, rank, disk, dice):
        """Makes a dead node's folder old, corrupt or empty."""
        if disk == "corrupt":
            _corrupt(self._disk(rank), dice)
        elif disk != "own":
            shutil.rmtree(self._disk(rank), ignore_errors=True)
        if disk == "old" and self._old_disk(rank).exists():
            shutil.copytree(self._old_disk(rank), self._disk(rank))

    def _disk(self, rank):
        return self._folder / f"state-{rank}" / f"node-{rank}"

    def _old_disk(self, rank):
        return self._folder / f"old-{rank}"

    def _log(self, rank):
        return self._folder / f"node-{rank}.log"

    def _watch(self):
        while not self._closing.wait(0.05):
            with self._lock:
                self._reap()
            for digest in set(map(_digest, self._all_outs)) - self._digests - {None}:
                self._digests.add(digest)
                self._history.add("output", sha256=digest)

    def _reap(self):
        for rank, process in list(self._processes.items()):
            if process.poll() is not None:
                said = last_words(self._log(rank).read_text().rpartition(NEW_PROCESS)[2])
                self._history.add("node_exit", node=rank, code=process.returncode, said=said)
                del self._processes[rank]
                if self._serve and FINISHED_OUT in said:
                    self._start_with_new_out(rank)

    def _start_with_new_out(self, rank):
        """Takes the advice of a node that found its OUT finished and no job to rejoin."""
        self._out[rank] = self._folder / f"out-again-{len(self._all_outs)}"
        self._all_outs = self._all_outs | {self._out[rank]}
        self._processes[rank] = self._spawn(rank)

    def close(self):
        """Ends what still runs, and records the results that are left."""
        self._closing.set()
        self._watcher.join()
        self.kill(self.running())
        for rank in filter(lambda rank: self._log(rank).exists(), self.ranks):
            for said in re.findall(".*panicked.*\n?.*", self._log(rank).read_text()):
                self._history.add("panic", node=rank, said=said)
        for out in sorted(self._all_outs):
            if _digest(out):
                self._history.add("output", **describe_results(out))


def describe_results(out):
    """The fields of an `output` event for a finished OUT."""
    run = json.loads((out / "run.json").read_text())
    totals = {name: run[name] for name in TOTALS}
    return dict(sha256=_digest(out), spectrum=read_spectrum(out), totals=totals)


def read_spectrum(out):
    lines = (out / "spectrum.tsv").read_text().splitlines()
    return [[int(number) for number in line.split()] for line in lines]


def _digest(out):
    try:
        return hashlib.sha256((out / "contigs.fa").read_bytes()).hexdigest()
    except FileNotFoundError:
        return None


def _corrupt(folder, dice):
    """Tears the largest file, or flips some of its bytes."""
    files = [path for path in folder.rglob("*") if path.is_file()]
    if not files:
        return
    path = max(files, key=os.path.getsize)
    content = bytearray(path.read_bytes())
    if dice.random() < 0.3:
        del content[dice.randrange(len(content)) :]
    else:
        for at in dice.choices(range(len(content)), k=dice.randint(1, 4)):
            content[at] ^= 1 << dice.randrange(8)
    path.write_bytes(content)
