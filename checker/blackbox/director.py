"""Plays one schedule against real processes and leaves its history. It passes no judgement."""

import contextlib
import random
import time

from .clients import Job, Stream, prepare
from .faults import Faults
from .history import History
from .network import Loopback, Namespaces
from .nodes import Nodes, Stalled, make_secret

PATIENCE = 100  # seconds; longer than the pause limit, so that a job that gives up is heard to
SETTLING = 2  # seconds in one epoch, after which second copies must have been restored


def play(thresh, schedule, folder, partitions):
    """Returns the events, which are also in the folder's history.jsonl."""
    history = History(folder / "history.jsonl")
    facts = dict(hosts=schedule.hosts, ending=schedule.ending, serve=schedule.serve)
    workload = prepare(thresh, schedule.workload, schedule.assembly, history, **facts)
    secret = make_secret(folder)
    with contextlib.ExitStack() as stack:
        network = (Namespaces if partitions else Loopback)(len(schedule.hosts))
        stack.callback(network.close)
        peers = ",".join(network.peers)
        command = [thresh, "node", "--peers", peers, "--secret-file", secret, *_options(schedule)]
        nodes = Nodes(command, schedule, network, folder, history)
        stack.callback(nodes.close)
        job = Job([*network.client_prefix, thresh], peers, secret, workload, history)
        stack.callback(job.close)
        try:
            Director(schedule, nodes, network, job).direct()
        except Stalled as stalled:
            history.add("stalled", waiting_for=str(stalled), running=nodes.running())
    return history.events


def _options(schedule):
    options = ["--threads", "1", "--memory", "256M", *schedule.assembly]
    options += ["--serve"] if schedule.serve else []
    options += ["--batch-size", schedule.batch_size, "--pause-limit", str(schedule.pause_limit)]
    return options + [f"--stream={name}" for name in schedule.workload["streams"]]


class Director:
    def __init__(self, schedule, nodes, network, job):
        self._schedule, self._nodes, self._job = schedule, nodes, job
        self._dice = random.Random(f"victims {schedule.seed}")
        nodes.start(nodes.ranks)
        # The last stream trickles, which keeps the job in ingest, under load, until it is hurried.
        *early, last = job.workload.streams
        self._streams = [Stream(job, name, self._dice.uniform(4, 9)) for name in early]
        self._streams.append(Stream(job, last, 60))
        if schedule.serve:
            job.background(job.keep_looking_up)
        self._faults = Faults(nodes, network, self._streams, job.history, self._dice)
        self._settled = False

    def direct(self):
        for episode in self._schedule.episodes:
            self._reach(episode.moment)
            time.sleep(episode.delay)
            self._suffer(episode.faults)
            if episode.moment in ("last close", "published") and not self._schedule.serve:
                break  # the job may be over
            self._settle()
        endings = dict(finish=self._finish, overwhelm=self._overwhelm, abandon=self._abandon)
        endings[self._schedule.ending]()

    def _reach(self, moment):
        if moment != "start" and not self._settled:
            self._settle()
        if moment == "first close":
            self._close(self._streams[:1])
        if moment in ("last close", "published"):
            self._close(self._streams)
        if moment == "published":
            self._wait("the contigs", self._nodes.have_published, 0.01)

    def _close(self, streams):
        for stream in streams:
            stream.hurry()
        self._wait("streams to close", lambda: all(s.closed.is_set() for s in streams), 0.002)

    def _suffer(self, faults):
        heals = []
        for fault in faults:
            heals.append(self._faults.inject(fault))
            time.sleep(fault.seconds)
        self._dice.shuffle(heals)
        for heal in heals:
            heal()
            time.sleep(self._dice.uniform(0, 0.3))

    def _settle(self):
        """Waits until exactly the running nodes have been the members of one epoch for a while."""
        since = {}

        def steady():
            status = self._job.status()
            if not status or status["pause"] or status["phase"] == "start":
                return False
            self._faults.leader = status["leader"]
            members = [node["node"] for node in status["nodes"] if node["role"] == "member"]
            if members != self._nodes.running():
                return False
            if status["epoch"] not in since:
                since[status["epoch"]] = time.monotonic()
                if self._dice.random() < 0.5:
                    self._nodes.keep_old_disks()
            if time.monotonic() - since[status["epoch"]] < SETTLING:
                return False
            self._job.history.add("settled", epoch=status["epoch"], noticed=status["faults"])
            return True

        self._wait("the running nodes to be the members", steady, 0.5)
        self._settled = True

    def _finish(self):
        self._reach("published")
        if self._schedule.serve:
            self._wait("word of the contigs", self._has_published)
            self._wait("a lookup of every k-mer", lambda: self._job.look_up_everything(timeout=20))
            self._job.stop()
        self._wait_for_exits()

    def _overwhelm(self):
        self._reach(self._dice.choice(["first close", "last close"]))
        heal = self._faults.overwhelm()
        time.sleep(self._dice.uniform(0, 4))
        heal()
        self._streams[-1].hurry()
        self._wait("an end", self._has_published)
        if self._job.look_up_everything(timeout=20):
            self._job.stop()
        self._wait_for_exits()

    def _abandon(self):
        self._reach("first close")
        self._job.history.add("fault", kind="abandon", nodes=[])
        self._streams[-1].abandon()
        self._wait_for_exits()

    def _has_published(self):
        return (self._job.status() or {}).get("published")

    def _wait_for_exits(self):
        self._wait("the nodes to exit", lambda: not self._nodes.running())

    def _wait(self, what, happened, interval=0.2):
        self._nodes.wait(what, happened, PATIENCE, interval)
