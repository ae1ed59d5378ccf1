"""A schedule for HiFi reads, Hi-C, a relative and URLs, on hosts of several threads.

Such a job takes a second, so its faults are aimed at the phases that the nodes log. Most checkpoints are saved as a phase ends,
and their copies are then under way."""

import contextlib
import os
import random
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from genomes import CODECS, Sample, arguments_for, describe_genome, parts_of
from judge import CHANGED
from schedule import PAUSE_LIMIT, Schedule, plan_job
from server import MISDEEDS, SECRET, URL, Server
from world import World

URLS = {"url": "open", "signed": "signed", "s3": "bucket"}
PHASES = {
    "h": "cut correct recorrect overlap layout consensus",
    "p": "sample scatter count join clean index index anchor anchor recruit recruit extend spell",
    "t": "span",
    "c": "load place order",
    "r": "load place order",
}


def plan_genome_job(rng: random.Random) -> dict:
    plan, lanes = plan_job(rng), rng.choice(["hi"] * 5 + ["p"] * 3 + ["pt", "phi", "a", "a"])
    lanes += rng.choice(["c", "cd", "r", "cr", "cr"] + ["", ""] * (lanes != "a"))
    kind = "scaffold" if "a" in lanes else "count" if lanes == "p" and rng.random() < 0.4 else "assemble"
    replaces = not plan["mild"] and rng.random() < 0.25
    ways = rng.choice(
        [["shared"], ["shared", *URLS], ["url", "s3"], ["shared", "local", "url"], ["stream", "pipe", "local", "signed"]]
    )
    inputs: dict[str, list] = {
        it: [rng.choice([*URLS] if replaces else ways), rng.randrange(len(plan["host_of"]))] for it in lanes
    }
    for lane, it in inputs.items():
        is_possible = {"stream": lane in "hi", "pipe": lane == "h"}.get(it[0])
        if is_possible is False or plan["launcher"] == "srun" and it[0] in ("pipe", "local"):
            it[0] = "shared"
    return plan | {
        "kind": kind,
        "inputs": inputs,
        "codecs": {it: rng.choice(["", "", "", "gz", *CODECS]) for it in lanes},
        "threads": [rng.choice([1, 2, 2, 3]) for _ in range(3)],
        "rate": rng.choice(["20mbit", "40mbit", "100mbit", "400mbit"]),
        "flakiness": rng.choice([0, 0, 0.03, 0.15]),
        "replaces": replaces and rng.choice([it for it in lanes if it != "r"]),
    }


class GenomeWorld(World):
    def __init__(self, folder: Path, shim: Path, plan: dict, data: Sample, seed: float) -> None:
        super().__init__(folder, shim, plan["kind"], plan["rate"])
        self.data, self.rng, self.server = data, random.Random(seed), Server(plan["flakiness"], seed)
        self.phases: list[tuple[int, str]] = []
        self.news = threading.Event()

    def hear(self, id: str, line: str) -> None:
        if entry := re.search(r"enters (\w+) at k=\d+ in epoch (\d+)", line):
            self.note("phase", id=id, phase=entry[1], epoch=int(entry[2]))
            self.phases.append((int(entry[2]), entry[1]))
            self.news.set()
        else:
            super().hear(id, line)

    def describe(self, out: Path) -> dict:
        if self.kind != "scaffold":
            return describe_genome(out, self.kind)
        return min(
            (describe_genome(out, self.kind, self.data.lane(it)) for it in ("a", "a.new")), key=lambda it: bool(it["flaw"])
        )

    def mend(self) -> None:
        self.server.outage = ""
        super().mend()

    def harm_disk(self, host: int, how: str) -> None:
        """Checkpoints are never synced, so a power cut may leave them short, or with holes."""
        for file in self.folder.glob(f"disk{host}/state/job-*/node-*/checkpoint-*"):
            with contextlib.suppress(OSError), open(file, "r+b") as opened:
                at = self.rng.randrange(1 + file.stat().st_size)
                if how == "clean":
                    file.unlink()
                elif how == "power" and self.rng.random() < 0.5:
                    opened.truncate(at)
                elif how in ("power", "rot"):
                    os.pwrite(opened.fileno(), bytes(min(4096, file.stat().st_size - at)), at)
        super().harm_disk(host, how)

    def look_for_secrets(self) -> None:
        found = subprocess.run(["grep", "-rlsF", SECRET, *self.folder.glob("disk*"), self.folder / "shared"], capture_output=True)
        self.note("secrets", word=SECRET, files=found.stdout.decode().split())


class GenomeSchedule(Schedule):
    absences = (0, 0, 0, 0.1, 0.3, 2, 9)
    world: GenomeWorld
    data: Sample

    def plan_job(self, rng: random.Random) -> dict:
        return plan_genome_job(rng) | {"sample": self.data.number}

    def make_world(self, folder: Path, shim: Path) -> World:
        for name in [it for it in os.environ if re.match("AWS_|.*_PROXY", it.upper())]:
            del os.environ[name]
        os.environ.update(THRESH_LOG="debug", AWS_ENDPOINT_URL=URL, AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY=SECRET)
        world, self.is_forced, self.heard = GenomeWorld(folder, shim, self.plan, self.data, self.rng.random()), False, 0
        self.files = {lane: self.files_of(lane) for lane in self.plan["inputs"]}
        self.new_files = self.files_of(f"{self.plan['replaces']}.new") if self.plan["replaces"] else []
        world.server.objects = {it.name: it for files in self.files.values() for it in files}
        self.ways = {way for way, _ in self.plan["inputs"].values()}
        return world

    def files_of(self, lane: str) -> list[Path]:
        return [self.data.packed(it, self.plan["codecs"][lane[0]]) for it in parts_of(lane)]

    def work_of(self, rank: int) -> tuple[list, tuple | None]:
        """Each start has new signatures. All nodes name an assembly or a relative, even if only one has it."""
        paths: dict[str, list] = {}
        feed, host = None, self.host_of[rank]
        for lane, (way, owner) in self.plan["inputs"].items():
            files = self.files[lane]
            if way == "shared":
                paths[lane] = files
            elif way in URLS:
                query = f"?signature={SECRET}-{self.rng.getrandbits(32)}" * (way == "signed")
                paths[lane] = [f"{'s3:/' if way == 's3' else URL}/{URLS[way]}/{it.name}{query}" for it in files]
            elif way == "local" and (owner == rank or lane in "ra"):
                paths[lane] = [f"local/{it.name}" for it in files]
                for it in files * (owner == rank and not (self.world.folder / f"disk{host}/{files[0].name}").exists()):
                    subprocess.run(["cp", "-p", it, self.world.folder / f"disk{host}"])
            elif way == "pipe" and owner == rank:
                paths[lane], feed = ["-"], (self.data.lane(lane), self.rng.choice([0, 0, 2]))
        options = ["-t", self.plan["threads"][host % 3], "-m", "500M"] + ["--force"] * self.is_forced
        return [self.kind, *options, *["--contacts"] * ("c" in self.files), *arguments_for(self.kind, paths)], feed

    def bide(self, is_brief: bool) -> None:
        """Most objects are replaced while they are being read."""
        if self.new_files and self.rng.random() < 0.6:
            file, sent = self.files[self.plan["replaces"]][0], self.world.server.sent
            aim = sent[file.name] + self.rng.uniform(0.2, 0.8) * file.stat().st_size
            self.until(lambda: sent[file.name] > aim or self.is_done(), 15, 0.002)
        else:
            self.await_phase(self.draw_aim())

    def draw_aim(self) -> list[str]:
        """A phase of this job, and all that follow it."""
        course = ["ingest", "ingest", *" ".join(PHASES[it] for it in "phtcr" if it in self.files).split(), "publish"]
        return course[self.rng.randrange(len(course)) :]

    def await_phase(self, aim: list[str], after_epoch: int = 0) -> bool:
        """Gives whether one of these phases has begun in time, in a team that is newer than an epoch."""
        end = time.monotonic() + (3 if self.streams else 15)
        while time.monotonic() < end:
            self.world.news.clear()
            news, self.heard = self.world.phases[self.heard :], len(self.world.phases)
            if any(epoch > after_epoch and phase in aim for epoch, phase in news):
                time.sleep(self.rng.choice([0, 0, self.rng.uniform(0, 0.01), self.rng.uniform(0, 0.1)]))
                return True
            if not self.world.news.wait(0.2) and (self.is_done() or self.none_alive()):
                break
        return False

    def fault(self, is_last: bool) -> None:
        chance, mild, is_first = self.rng.random(), self.plan["mild"], not hasattr(self, "is_last_fault")
        self.is_last_fault = False
        if self.new_files:
            self.replace_object()
        elif chance < 0.2 and self.ways & set(URLS):
            self.world.server.outage = outage = self.rng.choice(MISDEEDS)
            self.world.note("fault", what=f"server {outage}", hosts=[], ranks=[])
            self.until(self.is_done, self.rng.choice([0.3, 2, 9, 25]))
            self.world.mend()
        elif chance < 0.4 and mild and is_first and not self.streams:
            self.withdraw()
        elif chance < 0.7 and mild and is_first and not self.ways & {"local", "pipe", "stream"}:
            self.lose_hosts()
        else:
            super().fault(is_last)
        if self.ways & {"signed", "s3"}:
            self.world.look_for_secrets()

    def lose(self, hosts: list[int]) -> None:
        """Takes hosts with their disks, for good."""
        self.is_last_fault = True
        self.world.note("fault", what="loss", hosts=hosts, ranks=self.on_hosts(hosts), for_good=True)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for rank in self.on_hosts(hosts):
                self.nodes[rank].send(number)
        for host in hosts:
            self.world.harm_disk(host, "empty")

    def lose_hosts(self) -> None:
        """Takes one or two just as the graph should outlive them, or else one of each team. Whoever is left can read all inputs."""
        hosts = self.rng.sample(sorted(set(self.host_of)), self.rng.randint(1, len(set(self.host_of)) - 1))
        if self.kind == "assemble" and "p" in self.files and "h" not in self.files and self.rng.random() < 0.7:
            hosts = hosts[: self.rng.choice([1, 2])]
            aim = ["anchor", "recruit"][len(hosts) - 1]
            if all(phase != aim for _, phase in self.world.phases):
                self.await_phase([aim])
            return self.lose(hosts)
        for host in hosts:
            self.lose([host])
            if host == hosts[-1] or not self.await_phase(self.draw_aim(), max(self.world.phases, default=(0, ""))[0]):
                break
        return None

    def withdraw(self) -> None:
        """Once the reads are said to be saved, their server deletes them, and a host is lost."""
        self.until(lambda: (self.ask_status() or {}).get("saved") or self.is_done(), 60, 0)
        held = self.world.synced_batches()
        if self.is_done() or not (self.status or {}).get("saved"):
            return
        self.world.note("copies", batches=len(held), lacking=sum(len(it) < self.plan["copies"] for it in held.values()))
        self.world.note("fault", what="withdrawal", hosts=[], ranks=[])
        for file in (it for lane, files in self.files.items() if lane not in "ra" for it in files):
            del self.world.server.objects[file.name]
        needed = [self.host_of[owner] for lane, (way, owner) in self.plan["inputs"].items() if way == "local" and lane in "ra"]
        self.lose([self.rng.choice(sorted(set(self.host_of) - set(needed)))])

    def replace_object(self) -> None:
        lane = self.plan["replaces"]
        self.world.server.objects |= {old.name: new for old, new in zip(self.files[lane], self.new_files)}
        self.world.note("replaced", lane=lane)
        self.new_files = []

    def is_refused(self) -> bool:
        words = [it.log[-1] for it in self.nodes.values() if it.code == 1]
        return any(map(CHANGED.search, [*words, ((self.ask_status() or {}).get("pause") or {}).get("reason", "")]))

    def finish(self, waited: float = 0) -> bool:
        """If the job says that an object has been replaced, the user starts it afresh."""
        if self.plan["replaces"] and not self.is_forced:
            began = time.monotonic()
            self.until(lambda: self.is_done() or self.none_alive() or self.is_refused(), 2 * PAUSE_LIMIT, 0.5)
            waited = time.monotonic() - began
            if not self.is_done() and self.is_refused():
                self.is_forced, waited = True, 0
                for node in self.nodes.values():
                    node.send(signal.SIGKILL)
                self.mend()
        return super().finish(waited)

    def end(self) -> None:
        if lane := self.plan["replaces"]:
            lanes = [f"{it}.new" if it == lane else it for it in self.files]
            self.world.note("truth", streams={}, **self.data.truth(self.kind, lanes))
        if self.ways & {"signed", "s3"}:
            self.world.look_for_secrets()
        self.world.note("served", replies=self.world.server.replies)
        super().end()
