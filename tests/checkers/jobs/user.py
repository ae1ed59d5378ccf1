"""A user of one job: starts its nodes and clients, sees it through, and does what the guide says if it fails."""

import itertools
import json
import random
import threading
import time

from samples import BATCH_BYTES, COUNTED
from world import Process, spawn

PAUSE_LIMIT = 20
#: A job that is left alone for this long, and has not ended, hangs.
HANG_SECONDS = 3 * PAUSE_LIMIT + 40
SUBMIT_TIMEOUT, OTHER_TIMEOUT = 90, 15
PORT = 22000
USUAL_NAME = "job"
#: A file of the user's own, in every OUT.
NOTES = "notes.txt"


class Submitter(Process):
    """`thresh submit`. Its standard input is fed at a steady pace, up to `share` of the lane for the time being.

    Without a share it reads the file itself, at full speed. If it `is_torn`, its input ends in the middle of a read.
    """

    def __init__(self, job, host, lane, share, is_torn):
        file = job.samples.interleaved(lane)
        self.text, self.share, self.lane, self.is_torn = file.read_bytes(), share, lane, is_torn
        if is_torn:
            self.text = self.text[: self.text.index(b"\n+", len(self.text) // 2) - 20]
        arguments = ["submit", *job.contact(SUBMIT_TIMEOUT), "--stream", "s", "--interleaved", "-" if share else file]
        super().__init__(job.world, host, arguments, job.name, job=job.number, lane=lane, is_torn=is_torn, has_all=not share)
        if share:
            spawn(self._feed)

    def _feed(self):
        sent = 0
        try:
            while sent < len(self.text) and self.is_alive:
                if sent < self.share * len(self.text):
                    sent += self.popen.stdin.write(self.text[sent : sent + BATCH_BYTES // 2])
                time.sleep(0.01)
            if sent == len(self.text) and not self.is_torn:
                self.world.record.add("all_sent", id=self.id)
            self.popen.stdin.close()
        except BrokenPipeError:
            pass

    @property
    def has_closed(self):
        return any(line.startswith("closed") for line in self.stdout)


class Job:
    """`kind` is `files` (the default assembly of gzip pairs), `stream`, or `serve` (a stream and lookups).

    `lanes` lists the lanes that each node names as files, and `stream` is the lane that the user means to submit.
    """

    def __init__(self, world, samples, kind, lanes, stream=None, options=(), number=1, folder="job1"):
        self.world, self.samples, self.kind, self.lanes, self.stream = world, samples, kind, lanes, stream
        #: `--peers` needs a name. A job that is given none has the one that a careless script gives to every sample.
        options = list(options) if "--job-name" in options else ["--job-name", USUAL_NAME, *options]
        self.options, self.number, self.folder = options, number, folder
        #: Clients get it in their environment.
        self.name = dict(itertools.pairwise(options))["--job-name"]
        world.names.setdefault(folder, set()).add(self.name)
        self.submitters, self.runs, self.status, self.lost_disks = [], [], {}, set()
        self.may_stop, self.is_over, self.may_repeat = threading.Event(), threading.Event(), False
        self.peers = ",".join(f"{world.address(rank)}:{PORT}" for rank in range(world.size))
        self.files = sorted({lane for named in lanes for lane in named})
        self.naming_stream = range(world.size)
        #: The node whose state folder the clients are given, in place of the addresses.
        self.known_by = None
        self.probes = samples.probes() if kind == "serve" else []
        world.record.add("job", job=number, kind=kind, size=world.size, lanes=lanes, options=self.options, name=self.name)
        self.expect(stream)

    def expect(self, lane):
        """Records the right answers, should the stream be closed with this lane."""
        truth = self.samples.truth(self.files + ([lane] if lane else []), self.kind != "files")
        batches = lane and len(self.samples.interleaved(lane).read_bytes()) // BATCH_BYTES + 1
        self.world.record.add("truth", job=self.number, lane=lane, batches=batches, **truth)

    # Nodes

    def home(self, rank):
        return self.world.disk(rank) / self.folder

    def arguments(self, rank):
        home = self.home(rank)
        return [
            "--log",
            "debug",
            "--peers",
            self.peers,
            "--rank",
            rank,
            "--host",
            f"h{rank}",
            "--secret-file",
            "secret",
            "--state-dir",
            home / "state",
            "-o",
            home / "out",
            "-t",
            1,
            "-m",
            "400M",
            "--pause-limit",
            PAUSE_LIMIT,
            "--batch-size",
            BATCH_BYTES,
            *self.options,
            *(["--stream", "s"] if self.stream and rank in self.naming_stream else []),
            *{"files": [], "stream": COUNTED, "serve": [*COUNTED, "--serve"]}[self.kind],
            *(file for lane in self.lanes[rank] for file in self.samples.mates(lane)),
        ]

    def start(self, ranks=None, disk="own"):
        for rank in range(self.world.size) if ranks is None else ranks:
            self.replace_disk(rank, disk)
            out = self.home(rank) / "out"
            if not out.exists():
                out.mkdir(parents=True)
                (out / NOTES).write_text(NOTES)
            self.world.watch_out(out, self.number)
            node = Process(
                self.world,
                rank,
                ["assemble", *self.arguments(rank)],
                job=self.number,
                node=rank,
                out=str(out.relative_to(self.world.folder)),
            )
            self.world.nodes[rank] = node
            self.runs.append(node)

    def replace_disk(self, rank, disk):
        self.lost_disks.update([rank] if disk != "own" else [])
        self.world.replace_disk(rank, disk)

    def await_whole_team(self):
        """Waits until `status` has shown all nodes at work for a while, by when lost copies should have been made good."""
        calm = 0
        for _ in range(80):
            self.world.sleep(0.5)
            members = [it for it in self.status.get("nodes", []) if it["role"] == "member"]
            calm = calm + 1 if len(members) == self.world.size and self.status["is_raft_group_whole"] else 0
            if calm == 8:
                self.lost_disks.clear()
                self.world.record.add("made_good")
                return True
        return False

    def begin(self, share=1.0, is_torn=False, until="enters ingest"):
        """Starts everything, freezes the nodes (by default in their first team), and copies their disks."""
        if not self.world.run_until(until, 40, self.start):
            raise RuntimeError("the job has not begun")
        self.world.copy_disks()
        self.attend("c0")
        spawn(self._intrude)
        return self.submit(self.stream, share=share, is_torn=is_torn) if self.stream and share else None

    def leader(self):
        claims = [(line, run.facts["node"]) for run in self.runs for line in run.stderr if "leads Raft group" in line]
        return max(claims, default=("", 0))[1]

    def running(self):
        return [rank for rank, node in self.world.nodes.items() if node in self.runs and node.is_alive]

    # Clients

    def contact(self, timeout):
        place = ["--peers", self.peers] if self.known_by is None else ["--state-dir", self.home(self.known_by) / "state"]
        return [*place, "--secret-file", "secret", "--timeout", timeout]

    def submit(self, lane, host="c0", share=1.0, is_torn=False):
        self.submitters.append(Submitter(self, host, lane, share, is_torn))
        return self.submitters[-1]

    def ask(self, host, command, *arguments, timeout=OTHER_TIMEOUT, **facts):
        arguments = [command, *self.contact(timeout), *arguments]
        client = Process(self.world, host, arguments, self.name, job=self.number, **facts)
        if client.wait(3 * timeout + 30) is None:
            self.world.record.add("hang", ids=[client.id])
            client.kill()
        return client

    def attend(self, host):
        """Keeps clients busy on this host until the job is over."""
        spawn(self._keep_watching, host)
        if self.kind == "serve":
            spawn(self._keep_querying, host)
            spawn(self._stop_when_published, host)

    def _intrude(self):
        arguments = ["stop", "--peers", self.peers, "--secret-file", "wrong-secret", "--timeout", 1]
        Process(self.world, "c1", arguments, self.name, job=self.number, is_stranger=True)

    def _keep_querying(self, host):
        rng = random.Random(host)
        while not self.is_over.wait(0.15):
            self.ask(host, "query", *rng.sample(self.probes, rng.choice([1, 3, 100])), timeout=4)

    def _keep_watching(self, host):
        while not self.is_over.wait(0.4):
            client = self.ask(host, "status", "--json", timeout=5)
            self.status = json.loads("".join(client.stdout)) if client.code == 0 else {}
            if self.may_repeat and "submit the stream again" in (self.status.get("pause") or {}).get("reason", ""):
                self.may_repeat = False
                self.submit(self.closed_with() or self.stream, host)

    def _stop_when_published(self, host):
        while not self.is_over.wait(0.3):
            status = self.status
            is_published = status["published"] and not status["outcome"] if status else self.world.has_contigs(self.number)
            if is_published and self.may_stop.is_set() and self.running():
                last = self.ask(host, "query", *self.probes, timeout=2 * PAUSE_LIMIT, is_final=True)
                if last.code == 0 or self.status.get("published"):
                    self.ask(host, "stop")

    def closed_with(self):
        return next((it.lane for it in self.submitters if it.has_closed), None)

    # The end

    def see_through(self):
        """Waits until every node that is not paused has exited."""
        self.may_stop.set()
        for submitter in self.submitters:
            submitter.share = 1.0
        deadline = time.monotonic() + HANG_SECONDS
        while busy := [it for it in self.runs if it.is_alive and not it.is_paused]:
            if time.monotonic() > deadline:
                self.world.record.add("hang", ids=[it.id for it in busy])
                for node in busy:
                    node.kill()
            self.world.sleep(0.05)

    def run_again(self):
        """Runs the same commands on all hosts. Acknowledged reads are offered again only if the client has died before
        the closing, or if the job asks for them after two disks were lost."""
        self.world.record.add("rerun", job=self.number, options=self.options)
        self.may_repeat = len(self.lost_disks) >= 2
        self.start()
        for _ in range(3):
            self.world.sleep(1)
            if (
                self.stream
                and self.running()
                and not any(it.is_alive for it in self.submitters)
                and (not self.closed_with() or self.status.get("open_streams") and len(self.lost_disks) >= 2)
            ):
                self.submit(self.closed_with() or self.stream)
        self.see_through()

    def conclude(self):
        """Lets the job end with the faults that remain, then mends them, and resumes it if it has no contigs."""
        self.see_through()
        self.world.record.add("unaided_end", job=self.number)
        self.world.heal()
        self.world.unpause()
        self.see_through()
        if not self.world.has_contigs(self.number) and not any(it.code == 0 for it in self.runs):
            self.run_again()
        self.world.record.add("concluded", job=self.number)
        self.finish()

    def is_of_other_job(self, file):
        """Whether a job of another name has used this state folder, and this file is in its folder. P28 has it stay.

        The list of addresses and the marks of the state folder stay for as long as that holds such a job."""

        def has_other_name(pattern):
            return any(record_in(it).get("name", self.name) != self.name for it in file.parent.glob(pattern))

        is_aside = has_other_name("record.json") and not is_spent(file.parent)
        is_beside = (file.name == "peers" or file.name.startswith(".thresh-made-")) and has_other_name("job-*/node-*/record.json")
        return self.world.names[self.folder] != {self.name} and (is_aside or is_beside)

    def finish(self):
        self.is_over.set()
        for submitter in self.submitters:
            if submitter.wait(2) is None:
                submitter.kill()
        homes = {rank: self.home(rank) for rank in range(self.world.size) if (self.home(rank) / "out").exists()}
        for rank, home in homes.items():
            facts = {"job": self.number, "out": str((home / "out").relative_to(self.world.folder))}
            Process(self.world, rank, ["check", *self.arguments(rank)], **facts).wait(30)
        files = {rank: [it for it in home.glob("state/**/*") if it.is_file()] for rank, home in homes.items()}
        state = {
            rank: [it.name for it in left if not (is_marker(it) or self.is_of_other_job(it))] for rank, left in files.items()
        }
        markers = [rank for rank, left in files.items() if any(map(is_marker, left))]
        has_notes = all((home / "out" / NOTES).exists() for home in homes.values())
        self.world.record.add("end", job=self.number, state=state, markers=markers, has_notes=has_notes)


def is_marker(file):
    """The record of its end and that record's mark, which a job may leave if it has succeeded without one of its nodes."""
    is_mark = file.name.startswith(".thresh-job-") and file.stat().st_size <= 1
    return (file.name == "record.json" or is_mark) and is_spent(file.parent)


def is_spent(folder):
    return folder.match("job-*/node-*") and record_in(folder / "record.json").get("stage") == "Spent"


def record_in(file):
    """A missing or damaged record says nothing, and so excuses nothing."""
    try:
        return json.loads(file.read_text())
    except (OSError, ValueError):
        return {}
