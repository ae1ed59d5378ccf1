"""One random job, with its clients, its faults, and a user who sees it through.

A `mild` schedule has only faults that the job must outlive unaided. A `wild` one has any, and the user then mends everything
and runs the same commands again. Where the manual says so, the user also gives --gone, or supplies a pipe again."""

import itertools
import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

from data import LANES, OPTIONS, VARIANTS
from world import Process, World, spawn

PAUSE_LIMIT, TIMEOUT = 50, 70


def plan_job(rng):
    kind = rng.choice(["serve"] * 4 + ["count"] * 3 + ["assemble"] * 2 + ["unitigs", "matrix"])
    hosts = rng.choice([3, 3, 3, 4, 4, 5, 5, 6, 6, 7])
    host_of = list(range(hosts)) + [rng.randrange(hosts) for _ in range(rng.choice([0, 0, 0, 1, 2]))]
    if rng.random() < 0.5:
        host_of.sort()
    racks = rng.choice([0, 0, 2, 3, 3])
    rack_of = [racks and 1 + (it % racks) for it in range(hosts)]
    if rng.random() < 0.5:
        rack_of.sort()
    lanes = list(LANES[: rng.choice([2, 3, 3, 4])])
    ways = rng.choice(
        [
            ["stream"],
            ["stream", "stream", "pipe", "shared", "local"],
            ["stream", "pipe"],
            ["pipe", "shared", "local"],
            ["shared", "local"],
        ]
    )
    inputs = {it: ["table" if kind == "matrix" else rng.choice(ways), rng.randrange(len(host_of))] for it in lanes}
    for rank in range(len(host_of)):
        for lane in [it for it in lanes if inputs[it] == ["pipe", rank]][1:]:
            inputs[lane][0] = "local"
    launcher = "srun" if rng.random() < 0.2 else "peers"
    for it in inputs.values():
        it[0] = {"pipe": "stream", "local": "shared"}.get(it[0], it[0]) if launcher == "srun" else it[0]
    return {
        "launcher": launcher,
        "stale_lists": rng.random() < 0.5,
        "all_name_streams": launcher == "srun" or rng.random() < 0.6,
        "kind": kind,
        "host_of": host_of,
        "rack_of": rack_of,
        "inputs": inputs,
        "mild": rng.random() < 0.5,
        "copies": 2 if kind == "matrix" else rng.choice([2, 2, 3]),
        "out": "shared" if launcher == "srun" else rng.choice(["local", "local", "shared"]),
        "rate": rng.choice([None, "400mbit", "100mbit"]),
    }


class Schedule:
    plan_job = staticmethod(plan_job)
    absences: tuple[float, ...] = (0, 0.3, 2, 2, 9, 14)

    def __init__(self, seed, folder, data, shim, settings):
        self.rng, self.data = random.Random(seed), data
        plan = self.plan = self.plan_job(self.rng)
        while any(str(plan[key]) != value for key, value in settings.items()):
            plan = self.plan = self.plan_job(self.rng)
        self.kind, self.host_of, self.rack_of = plan["kind"], list(plan["host_of"]), list(plan["rack_of"])
        self.world = self.make_world(folder, shim)
        self.ranks, self.nodes, self.submits, self.status, self.is_over = range(len(self.host_of)), {}, [], None, False
        self.streams = [it for it, (way, _) in plan["inputs"].items() if way == "stream"]
        self.offered, self.closed, self.has_succeeded = {it: [] for it in self.streams}, {}, False
        self.is_srun, self.step, self.replaced = plan["launcher"] == "srun", 0, set()
        self.world.note("plan", seed=seed, pause_limit=PAUSE_LIMIT, **plan)
        for _ in self.rack_of:
            self.world.add_host()
        self.client_hosts = [self.world.add_host(), self.world.add_host()]
        self.rack_of += [0, 0]
        os.close(os.open(folder / "secret", os.O_CREAT, 0o600))
        (folder / "secret").write_text(os.urandom(32).hex())
        if self.kind == "matrix":
            (folder / "sheet").write_text("".join(f"{it}\t{data.table(it)}\n" for it in plan["inputs"]))

    def make_world(self, folder: Path, shim: Path) -> World:
        return World(folder, shim, self.kind, self.plan["rate"])

    # Commands

    def contact(self, own=None):
        """A mild schedule may leave the first addresses in all lists, but for a replacement's own."""
        if self.is_srun:
            return ["--job-name", "job"] + (["-o", "shared/out"] if own is None else ["--address", f"10.7.{self.host_of[own]}.2"])
        first = self.plan["host_of"]
        is_stale = self.plan["stale_lists"] and self.plan["mild"] and 2 * len(set(first) & set(self.host_of)) > len(set(first))
        hosts = [first[rank] if is_stale and rank != own else host for rank, host in enumerate(self.host_of)]
        return [
            "--peers",
            ",".join(f"10.7.{host}.2:{7000 + rank}" for rank, host in enumerate(hosts)),
            "--job-name",
            "job",
            "--secret-file",
            "secret",
        ]

    def work_of(self, rank: int) -> tuple[list, tuple | None]:
        """A node's subcommand with its options and inputs, and what is piped into it."""
        host, plan, reads, feed = self.host_of[rank], self.plan, [], None
        for lane, (way, owner) in plan["inputs"].items():
            if way == "shared":
                reads.append(str(self.data.lane(lane)))
            elif way == "local" and owner == rank:
                file = self.world.folder / f"disk{host}/{lane}.fq"
                if not file.exists():
                    subprocess.run(["cp", "-p", self.data.lane(lane), file])
                reads.append(f"local/{lane}.fq")
            elif way == "pipe" and owner == rank:
                reads.append("-")
                feed = self.data.lane(lane), self.rng.choice([0, 1, 4, 8])
        command = [self.kind if self.kind in ("count", "matrix") else "assemble", *OPTIONS[self.kind], "-t", 1, "-m", "500M"]
        return command + ["--interleaved=" + ",".join(reads)] * bool(reads), feed

    def start(self, rank, *more):
        host, plan, (command, feed) = self.host_of[rank], self.plan, self.work_of(rank)
        command += [
            *self.contact(rank),
            *["--rank", rank] * (not self.is_srun),
            "--host",
            f"h{host}",
            "-o",
            f"{plan['out']}/out",
            "--state-dir",
            "local/state",
            "--pause-limit",
            PAUSE_LIMIT,
        ]
        saving = ["--batch-size", self.data.batch_size, "--copies", plan["copies"]]
        command += ["--samples", "sheet"] if self.kind == "matrix" else saving
        command += ["--rack", f"r{self.rack_of[host]}"] * bool(self.rack_of[host]) + ["--serve"] * (self.kind == "serve")
        command += [f"--stream={it}" for it in self.streams if plan["all_name_streams"] or plan["inputs"][it][1] == rank]
        hosts = sorted(set(self.host_of))
        slurm = {
            "JOB_ID": 7,
            "STEP_ID": self.step,
            "STEP_NUM_TASKS": len(self.ranks),
            "PROCID": rank,
            "NODEID": hosts.index(host),
            "LOCALID": self.on_hosts([host]).index(rank),
            "STEP_TASKS_PER_NODE": ",".join(str(self.host_of.count(it)) for it in hosts),
        }
        env = (
            {"SLURMD_NODENAME": f"h{host}", "SLURM_CONF": "/dev/null", **{f"SLURM_{k}": str(v) for k, v in slurm.items()}}
            if self.is_srun
            else {}
        )
        self.nodes[rank] = Process(self.world, host, "node", [*command, *more], feed, env=env, rank=rank, rack=self.rack_of[host])

    def submit(self, stream, lane, seconds=None, close=True, host=None):
        batches, path = self.data.batches(lane), self.data.lane(lane)

        def on_line(process, words):
            if words[0] == "saved":
                ordinal = int(words[1])
                with self.world.disks:
                    holders = sorted(self.world.synced_batches().get((ordinal, batches[ordinal]), []))
                    self.world.look_at_outs()
                    self.world.note(
                        "saved", id=process.id, stream=stream, ordinal=ordinal, digest=batches[ordinal], holders=holders
                    )
            else:
                self.closed[stream] = lane
                self.world.note("closed", id=process.id, stream=stream, lane=lane, batches=int(words[1]))

        if lane not in self.offered[stream]:
            self.offered[stream].append(lane)
        command = [
            "submit",
            *self.contact(),
            "--timeout",
            TIMEOUT,
            "--stream",
            stream,
            *self.data.submitted_as,
            path if seconds is None else "-",
        ]
        process = Process(
            self.world,
            host or self.client_hosts[0],
            "submit",
            command + ["--no-close"] * (not close),
            seconds is not None and (path, seconds),
            on_line,
            stream=stream,
            lane=lane,
            batches=batches,
            close=close,
        )
        self.submits.append(process)
        return process

    def query(self, host, timeout=TIMEOUT, **facts):
        return Process(
            self.world, host, "query", ["query", *self.contact(), "--timeout", timeout, "--fasta", self.data.probes()], **facts
        )

    def ask_status(self):
        process = Process(self.world, self.client_hosts[0], "status", ["status", "--json", *self.contact(), "--timeout", 2])
        self.status = process.status if process.wait(20) == 0 else None
        return self.status

    # Clients

    def client(self, stream, lane, rng):
        time.sleep(rng.choice([0, 0, 0.3, 2, 5]))
        for _ in range(rng.choice([1, 1, 2, 3])):
            if self.is_over or self.is_done():
                return
            process = self.submit(
                stream, lane, rng.choice([None, 1, 3, 6, 12]), rng.random() < 0.6, rng.choice(self.client_hosts)
            )
            if rng.random() < 0.25 and process.wait(rng.uniform(0, 4)) is None:
                process.send(signal.SIGKILL)
            elif rng.random() < 0.2 and process.wait(rng.uniform(0, 3)) is None:
                process.send(signal.SIGSTOP)
                time.sleep(rng.uniform(1, 8))
                process.send(signal.SIGCONT)
            process.wait(300)

    def asker(self, rng):
        for _ in range(150):
            if self.is_over:
                return
            self.query(rng.choice(self.client_hosts)).wait(200)
            time.sleep(rng.uniform(0.2, 1.5))

    def is_done(self):
        self.has_succeeded |= (
            any(it.code == 0 for it in self.nodes.values()) or self.kind != "serve" and self.world.look_at_outs()
        )
        return self.has_succeeded

    def until(self, condition, seconds, step=0.1):
        end = time.monotonic() + seconds
        while not (result := condition()) and time.monotonic() < end:
            time.sleep(step)
        return result

    def none_alive(self):
        return not any(it.alive for it in self.nodes.values())

    # Faults

    def on_hosts(self, hosts):
        return [rank for rank in self.ranks if self.host_of[rank] in hosts]

    def victims(self):
        """A host; or a rack, or two hosts under --copies 3, if that leaves most. In a wild schedule, any hosts."""
        rng, hosts = self.rng, sorted(set(self.host_of))
        leader = self.host_of[self.status["leader"]] if self.status else hosts[0]
        one = rng.choice([leader, rng.choice(hosts), rng.choice(hosts)])
        rack = [it for it in hosts if self.rack_of[it] == self.rack_of[one]]
        if not self.plan["mild"]:
            return rng.choice([[one], [one], rack, rng.sample(hosts, 2), rng.sample(hosts, rng.randint(1, len(hosts)))])
        choices = (
            [[one]]
            + [rack] * (max(self.rack_of) == 3)
            + [rng.sample(hosts, 2)] * (self.plan["copies"] == 3 and not max(self.rack_of))
        )
        return rng.choice([it for it in choices if 2 * len(it) < len(hosts)])

    def is_only_second_rack(self, hosts: list[int]) -> bool:
        """Whether a stream or a pipe may be open, and could be saved in only one rack without these hosts."""
        racks = {self.rack_of[it] for it in self.host_of}
        racks_left = {self.rack_of[it] for it in self.host_of if it not in hosts}
        has_stream = any(way in ("stream", "pipe") for way, _ in self.plan["inputs"].values())
        return len(racks_left) == 1 < len(racks) and has_stream and not (self.status or {}).get("saved")

    def bide(self, is_brief: bool) -> None:
        """Waits for the moment of the next fault."""
        time.sleep(self.rng.uniform(0, 0.2 if is_brief else self.rng.choice([0.3, 3])))

    def fault(self, is_last):
        rng, world, mild, hosts = self.rng, self.world, self.plan["mild"], self.victims()
        what = rng.choice(
            ["kill"] * 4
            + ["term"] * 4
            + ["replace"] * 2
            + ["pause", "cut", "cut", "link", "client link", "disk", "disk", "rot", "clean", "thin", "thin", "results"]
        )
        if not mild and rng.random() < 0.15:
            return self.requeue()
        ranks, others = self.on_hosts(hosts), [it for it in world.holders if it not in hosts]
        has_own_reads = any(way in ("pipe", "local") and owner in ranks for way, owner in self.plan["inputs"].values())
        for_good = mild and is_last and rng.random() < 0.6 and not (has_own_reads and not (self.status or {}).get("saved"))
        if mild and self.is_only_second_rack(hosts):
            what, for_good = "pause" if self.is_srun and what in ("kill", "term", "replace") else what, False
        for_good |= mild and self.is_srun and what in ("kill", "term", "replace")
        away = rng.choice([*self.absences] + [35] * (not mild))
        was_whole = (
            what == "term"
            and not world.rules
            and not world.thin
            and not any(world.folder.glob("ctl*/[fehs][uial]*"))
            and bool(self.is_whole())
        )
        world.note("fault", what=what, hosts=hosts, ranks=ranks, for_good=for_good, away=away)
        self.is_last_fault = (
            for_good or what in ("rot", "clean") and any(way == "local" for way, _ in self.plan["inputs"].values())
        )
        if what in ("kill", "term", "replace"):
            for rank in ranks:
                self.nodes[rank].send(signal.SIGTERM if what == "term" else signal.SIGSTOP)
            if what == "term":
                self.until(lambda: not any(self.nodes[it].alive for it in ranks), 40)
                held = world.synced_batches()
                world.note(
                    "left",
                    hosts=hosts,
                    was_whole=was_whole,
                    heirs=sorted(set(self.host_of) - set(hosts)),
                    is_done=self.is_done(),
                    stranded=[it[0] for it in self.acknowledged() if held.get(it, set()) <= set(hosts)],
                )
            for rank in ranks:
                self.nodes[rank].send(signal.SIGKILL)
            for host in hosts:
                world.harm_disk(
                    host, "empty" if what == "replace" else rng.choice(["own", "power", "power", "empty", "empty", "old"])
                )
            if what != "term" and rng.random() < 0.3:
                world.cut(hosts, others, "drop")
        elif what == "pause":
            for rank in ranks:
                self.nodes[rank].send(signal.SIGSTOP)
        elif what == "cut":
            side = hosts + self.client_hosts[1:] * (not mild and rng.random() < 0.6)
            rest = [it for it in others if it not in side and (it not in self.client_hosts or rng.random() < 0.6)]
            world.cut(*rng.sample([side, rest], 2), rng.choice(["drop", "drop", "reset", "deaf"]), rng.random() < 0.25)
        elif what == "link":
            other = rng.choice([it for it in set(self.host_of) if it != hosts[0]])
            world.note("fault", what=what, hosts=[other], ranks=self.on_hosts([other]), for_good=False)
            world.cut(hosts[:1], [other], rng.choice(["drop", "reset"]))
            for_good = False
        elif what == "thin":
            world.throttle(hosts[0], rng.choice(["100kbit", "400kbit"]))
        elif what == "results":
            for file in (
                world.folder.glob(f"{rng.choice(['*', 'shared', f'disk{hosts[0]}'])}/out/contigs.fa")
                if self.kind == "serve" and (self.ask_status() or {}).get("published")
                else []
            ):
                file.unlink()
        elif what == "client link":
            world.cut(hosts[:1], self.client_hosts, rng.choice(["drop", "reset"]))
        elif what == "disk":
            for host in hosts[: 1 if mild else None]:
                world.note("disk", host=host, how=(how := rng.choice(["full", "eio", "slow", "hang"])))
                (world.folder / f"ctl{host}/{how}").touch()
        else:
            for host in hosts[: 1 if mild else None]:
                world.harm_disk(host, what)
        if for_good:
            return
        self.until(self.is_done, away)
        if not mild and what == "kill" and not self.is_srun and not self.is_done() and rng.random() < 0.4:
            self.go_on_without(ranks)
        if mild or rng.random() < 0.7:
            for host in hosts * (what == "replace" and not self.is_done()):
                new = world.add_host()
                self.replaced.update(self.on_hosts([host]))
                self.rack_of.append(self.rack_of[host])
                self.host_of = [new if it == host else it for it in self.host_of]
            self.mend()

    def go_on_without(self, gone):
        """Starts the other nodes again with --gone, and lets the job run so for a while."""
        rest = [it for it in self.ranks if it not in gone]
        for rank in rest:
            self.nodes[rank].send(signal.SIGKILL)
        self.world.note("fault", what="gone", hosts=sorted(set(self.host_of)), ranks=list(self.ranks))
        for rank in rest if not self.is_done() else []:
            self.start(rank, "--gone", ",".join(map(str, gone)))
        self.until(self.is_done, self.rng.uniform(3, 10))

    def requeue(self):
        """Ends all nodes, as a time limit, a power cut or `stop` does, and resumes the job, perhaps on more hosts."""
        rng, world, how = self.rng, self.world, self.rng.choice(["term", "power"] + ["stop"] * (self.kind != "serve"))
        world.note("fault", what=f"requeue after {how}", hosts=sorted(set(self.host_of)), ranks=list(self.ranks))
        if how == "stop":
            Process(world, self.client_hosts[0], "abort", ["stop", *self.contact(), "--timeout", 5]).wait(60)
        for node in self.nodes.values() if how == "term" else []:
            node.send(signal.SIGTERM)
        self.until(self.none_alive, 0 if how == "power" else 15)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for node in self.nodes.values():
                node.send(number)
        for host in set(self.host_of) if how == "power" else []:
            world.harm_disk(host, "power")
        for _ in range(rng.choice([0, 0, 1, 2])):
            self.host_of.append(world.add_host())
            self.rack_of.append(rng.choice(self.plan["rack_of"]))
            self.nodes[len(self.ranks)], self.ranks = self.nodes[0], range(len(self.host_of))
            world.note("grow")
        self.mend()

    def mend(self):
        self.world.mend()
        self.world.note("mend")
        if self.is_srun and not all(it.alive for it in self.nodes.values()) and not self.is_done():
            for node in self.nodes.values():
                node.send(signal.SIGKILL)
            self.rng.shuffle(self.host_of)
            self.step += 1
        for rank in self.rng.sample(self.ranks, len(self.ranks)):
            if self.nodes[rank].alive:
                self.nodes[rank].popen.send_signal(signal.SIGCONT)
            elif not self.is_done():
                self.start(rank)
                time.sleep(self.rng.choice([0, 0, 0.05, 0.5]))

    def heed(self) -> None:
        """Vouches for hosts that were really replaced, and supplies pipes again whose batches are lost, if the job asks for it."""
        heeded = set()
        while not self.is_done() and not self.none_alive():
            status = self.ask_status() or {}
            reason = (status.get("pause") or {}).get("reason", "")
            if not reason and status.get("phase", "start") not in ("start", "ingest"):
                return
            pipes = re.findall(r"stdin of node (\d+)`(?=.* on no live node)", reason)
            restarts = [(int(it),) for it in pipes if len(self.world.harmed) >= 2]
            if gone := re.search(r"have come elsewhere.* --gone (\S+)", reason):
                runs = [[int(end) for end in it.split("-")] for it in gone[1].split(",")]
                if all(rank in self.replaced for run in runs for rank in range(run[0], run[-1] + 1)):
                    restarts = [(runs[0][0], "--gone", gone[1])]
            for restart in sorted(set(restarts) - heeded):
                heeded.add(restart)
                self.world.note("heed", reason=reason)
                self.nodes[restart[0]].send(signal.SIGKILL)
                self.start(*restart)
            time.sleep(1)

    def acknowledged(self):
        return {(n, it.facts["batches"][n]) for it in self.submits for n in range(sum(line[0] == "s" for line in it.lines))}

    def is_whole(self):
        """Whether all nodes are back, and all acknowledged batches have their copies again."""
        status, held = self.ask_status(), self.world.synced_batches()
        piped = {
            it
            for lane, (way, _) in self.plan["inputs"].items()
            if way == "pipe"
            for it in enumerate(self.data.batches(lane))
            if it in held
        }
        return (
            status
            and not status["pause"]
            and status["phase"] != "start"
            and all(it["role"] in ("member", "standby") for it in status["nodes"])
            and all(len(held.get(it, ())) >= self.plan["copies"] for it in self.acknowledged() | piped)
        )

    # The whole story

    def run(self):
        rng, world, mild = self.rng, self.world, self.plan["mild"]
        clients = [(it, it, random.Random(rng.random())) for it in self.streams for _ in range(rng.choice([1, 2]))]
        clients += [
            (it, f"{it}.{rng.choice(VARIANTS)}", random.Random(rng.random())) for it in self.streams[:2] if rng.random() < 0.4
        ]
        for rank in rng.sample(self.ranks, len(self.ranks)):
            self.start(rank)
            time.sleep(rng.choice([0, 0, 0, 0.2]))
        threads = [spawn(self.client, *it) for it in clients]
        [spawn(self.asker, random.Random(rng.random())) for _ in range(2 * (self.kind == "serve"))]
        spawn(self.until, lambda: world.look_at_outs() and False, 900, 0.05)
        if mild or rng.random() < 0.8:
            self.until(lambda: self.is_done() or (self.ask_status() or {}).get("phase", "start") != "start", 60, 0.01)
        is_brief = not self.streams and self.kind != "serve" and all(way != "pipe" for way, _ in self.plan["inputs"].values())
        time.sleep(0 if is_brief else rng.uniform(0.3, 1))
        for host in set(self.host_of):
            subprocess.run(["cp", "-a", world.folder / f"disk{host}/state", world.folder / f"old{host}"], capture_output=True)
        count = rng.choice([1, 2, 3] if mild else [2, 3, 4, 6])
        for n in range(count):
            if self.streams and rng.random() < (0.5 if n + 1 == count else 0.15):
                finishing = [spawn(self.finish_stream, it) for it in self.streams]
                threads += finishing
                self.until(
                    lambda finishing=finishing: not any(it.is_alive() for it in finishing), rng.choice([0.05, 0.1, 5, 5]), 0.005
                )
                time.sleep(rng.choice([0, rng.uniform(0, 0.2), rng.uniform(0, 1.5)]))
            else:
                self.bide(is_brief)
            if self.is_done():
                break
            self.fault(n + 1 == count)
            if mild and self.is_last_fault:
                break
            if mild and n + 1 < count and not self.until(lambda: self.is_done() or self.is_whole(), 25, 0.5):
                world.note("not whole")
                break
        self.until(lambda: self.is_done() or not any(it.is_alive() for it in threads), rng.choice([0, 3, 10]))
        if not mild:
            self.mend()
        for attempt in range(3):
            world.note("attempt", number=attempt)
            if not mild and not self.is_srun:
                spawn(self.heed)
            if self.finish() or not self.until(self.none_alive, 15) and mild:
                break
            self.mend()
        self.is_over = True
        world.mend()
        for node in self.nodes.values():
            node.popen.send_signal(signal.SIGCONT)
        self.until(self.none_alive, 2 * PAUSE_LIMIT + 30)
        self.end()

    def finish_stream(self, stream):
        """Submits the reads that have got furthest, and if those are refused, the others that were ever offered."""
        reach = lambda lane: max([len(it.lines) for it in self.submits if it.facts["lane"] == lane], default=0)
        for lane in sorted(self.offered[stream], key=reach, reverse=True) or [stream]:
            if self.is_done():
                return
            process = self.submit(stream, lane)
            self.until(lambda process=process: not process.alive or self.none_alive(), 200, 0.005)
            if process.code != 1:
                return

    def finish(self, waited=0):
        self.is_over = self.kind != "serve"
        for _ in range(2):
            for thread in [
                spawn(self.finish_stream, it) for it in self.streams if not (self.plan["mild"] or _) or it not in self.closed
            ]:
                thread.join()
        if self.kind != "serve":
            return self.until(lambda: self.is_done() or self.none_alive(), 2 * PAUSE_LIMIT + 30 - waited) and self.is_done()
        last = self.query(self.client_hosts[0], is_last=True)
        self.until(lambda: not last.alive or self.none_alive(), 200)
        if (
            last.code != 0
            or not self.until(lambda: self.none_alive() or (self.ask_status() or {}).get("published"), 100, 0.3)
            or self.none_alive()
        ):
            return False
        self.is_over = True
        if Process(self.world, self.client_hosts[0], "stop", ["stop", *self.contact(), "--timeout", TIMEOUT]).wait(200) == 0:
            self.world.mend()
            for node in self.nodes.values():
                node.popen.send_signal(signal.SIGCONT)
            time.sleep(3)
            self.query(self.client_hosts[1], 2).wait(30)
        return True

    def end(self):
        """Records the right answers for each choice among the reads that were offered."""
        fixed = [it for it in self.plan["inputs"] if it not in self.streams]
        for choice in itertools.product(*([self.closed[it]] if it in self.closed else self.offered[it] for it in self.streams)):
            self.world.note("truth", streams=dict(zip(self.streams, choice)), **self.data.truth(self.kind, fixed + list(choice)))
        self.world.look_at_outs()
        left = {it.parent.name[5:]: host for host in self.world.holders for it, _ in self.world.segments(host)}
        self.world.note("end", alive=[it.id for it in self.nodes.values() if it.alive], reads_left=left)
