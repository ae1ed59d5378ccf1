"""The schedules of faults. A seed picks a family, the job, the faults and their moments; only the timing is left to chance.

A schedule tells the judge two things that the record would not show: `survivable` names the victims of a fault that
the job must get over unaided, and `no_acks` brackets a time in which no two nodes can both save a batch.
"""

import random
import secrets
import signal

from samples import Samples
from user import PAUSE_LIMIT, Job
from world import World

PHASES = ["sample", "scatter", "count", "link", "join", "clean", "anchor", "recruit", "extend", "spell", "publish"]
DISKS = ["own", "own", "old", "old", "empty", "empty", "damaged"]


class Schedule:
    def __init__(self, seed, family, cache, folder):
        self.rng, self.family = random.Random(seed), family
        self.samples = Samples(cache, self.rng.choice(["wheat", "plant", "skew"]))
        sizes = [3, 3, 4, 5, 5, 6, 7] + [2] * (family in ("storm", "blackout", "suspension", "lone", "rolling"))
        sizes = [5, 5, 6, 7] if family in ("split", "rival-holders-away") else sizes
        self.cache, self.world = cache, World(folder, self.rng.choice(sizes))
        self.ranks = list(range(self.world.size))
        for name in ("secret", "wrong-secret"):
            (folder / name).touch(0o600)
            (folder / name).write_text(secrets.token_hex(32))
        self.world.record.add("schedule", seed=seed, family=family)
        if seed % 3 == 0:
            self.world.throttle("100mbit")

    def run(self):
        getattr(self, self.family.replace("-", "_"))()

    # Parts of schedules

    def new_job(self, kinds=("serve", "serve", "stream", "files", "files"), may_own_reads=False):
        """If nodes may have reads of their own, a file can be out of reach while one of them is away."""
        kind, rng, size = self.rng.choice(kinds), self.rng, self.world.size
        options = ["--job-name", "first"] if rng.random() < 0.5 else []
        files = ["A1", "A2"] if kind == "files" else rng.choice([[], [], ["A2"]])
        lanes = [files] * size
        if may_own_reads and rng.random() < 0.4:
            owners = {lane: rng.choice(self.ranks) for lane in files}
            lanes = [[lane for lane in files if owners[lane] == rank] for rank in self.ranks]
        if kind == "files":
            samples = Samples(self.cache, "diploid") if rng.random() < 0.15 else self.samples
            return Job(self.world, samples, kind, lanes, options=options)
        job = Job(self.world, self.samples, kind, lanes, "A1", options)
        job.naming_stream = self.some(rng.choice([1, size, size]))
        return job

    def advance(self, job, moments=None):
        """Runs the job, which has just begun, up to some moment of its life."""
        usual = ["start", "phase", "phase", "phase", "published"]
        usual += ["saved", "saved", "saved", "closing", "closed"] if job.stream else ["ingest", "ingest"]
        usual += ["serving", "stopping"] if job.kind == "serve" else []
        moment, world = self.rng.choice(moments or usual), self.world
        patterns = {
            "saved": f"^saved {self.rng.randrange(30)} ",
            "closing": "saved in all",
            "closed": "^closed",
            "phase": f"enters {self.rng.choice(PHASES)}",
            "published": "wrote contigs.fa",
        }
        delay = self.rng.random()
        world.record.add("aim", moment=moment)
        if moment == "ingest":
            world.sleep(delay / 10)
            world.freeze()
        elif moment != "start":
            world.run_until(patterns.get(moment, patterns["published"]), 15)
        if moment in ("serving", "stopping"):
            world.sleep(delay)
        if moment == "stopping":
            job.may_stop.set()
            world.run_until("the job has succeeded", 5) if delay < 0.3 else job.ask("c0", "stop")

    def victim(self, job):
        """The leader, the publisher, a voter or any node."""
        return self.rng.choice([job.leader(), 0, self.rng.choice(self.ranks[:3]), self.rng.choice(self.ranks)])

    def some(self, count):
        return sorted(self.rng.sample(self.ranks, count))

    def others(self, ranks):
        return [rank for rank in self.ranks if rank not in ranks]

    def while_away(self):
        return self.rng.choice([0, 0.3, 1, 2, 4, 6, 9, 13])

    # Families

    def control(self):
        """No fault."""
        job = self.new_job()
        job.begin()
        self.world.record.add("survivable", victims=[])
        job.conclude()

    def single(self):
        """One fault of one node or link, for a while or for good."""
        job, world, rng = self.new_job(), self.world, self.rng
        job.begin()
        self.advance(job)
        victim = self.victim(job)
        victims, rest, how = [victim], self.others([victim]), rng.choice(["drop", "drop", "refuse", "deaf"])
        fault = rng.choice(["kill", "restart", "restart", "pause", "isolate", "from nodes", "mute", "deaf", "link"])
        victims += [rng.choice(rest)] if fault == "link" else []
        world.record.add("survivable", victims=victims)
        if fault in ("kill", "restart"):
            world.kill(victims)
        elif fault == "pause":
            world.pause(victims)
        elif fault == "isolate":
            world.isolate(victims, how)
        else:
            sides = {"deaf": (rest, [victim]), "link": ([victim], victims[1:])}.get(fault, ([victim], rest))
            world.cut(*sides, how, one_way=fault in ("mute", "deaf"))
        if fault == "restart":
            world.sleep(self.while_away() / 3)
            job.start(victims, rng.choice(DISKS))
        elif fault != "kill" and rng.random() < 0.6:
            world.sleep(self.while_away())
            world.heal()
            world.unpause()
        job.conclude()

    def stray(self):
        """One node dies, and its host starts a command with another name or other options in its place."""
        job, world, rng = self.new_job(), self.world, self.rng
        job.begin()
        self.advance(job, ["start", "phase", "saved" if job.stream else "ingest"])
        victim = self.victim(job)
        world.record.add("survivable", victims=[victim])
        world.kill([victim])
        world.sleep(rng.choice([0, 0, 0.1, 0.5, 2]))
        options = rng.choice([["--job-name", "second"], [*job.options, "--min-contig-len", "300"]])
        stray = Job(world, job.samples, job.kind, job.lanes, job.stream, options, number=2, folder="job2")
        stray.start([victim])
        job.see_through()
        stray.see_through()
        job.conclude()

    def client(self):
        """The client is killed, paused, cut off from some nodes, given a torn input, or run twice at once."""
        job, world, rng = self.new_job(["serve", "stream"]), self.world, self.rng
        fault = rng.choice(["kill", "pause", "cut", "torn", "twice"])
        submitter = job.begin(is_torn=fault == "torn")
        world.record.add("survivable", victims=[])
        self.advance(job, ["start", "saved", "saved", "closing"] if fault != "torn" else ["start"])
        if fault == "cut":
            world.cut(["c0"], self.some(rng.randint(1, world.size - 1)), rng.choice(["drop", "refuse"]))
            return job.conclude()
        world.record.add("fault", what=f"{fault} client", nodes=[])
        if fault == "kill":
            submitter.kill()
        elif fault == "pause":
            submitter.send(signal.SIGSTOP)
        world.sleep({"twice": 0, "torn": 3}.get(fault, self.while_away() / 2))
        job.submit("A1", "c1", share=rng.choice([1.0, None]))
        world.sleep(rng.random())
        submitter.send(signal.SIGCONT)
        job.conclude()

    def rolling(self):
        """Node after node loses its disk, each after the last loss was made good. No batch is ever sent again."""
        job, world, rng = self.new_job(["serve"]), self.world, self.rng
        job.begin(share=rng.choice([0.7, 1.0]))
        world.sleep(3)
        for rank in rng.sample(self.ranks, min(4, world.size)):
            world.kill([rank])
            world.sleep(self.while_away() / 4)
            job.start([rank], rng.choice(["old", "empty", "damaged"]))
            if not job.await_whole_team():
                break
        if rng.random() < 0.5:
            world.remove_contigs()
        job.conclude()

    def suspension(self):
        """Most or all nodes are paused, perhaps for longer than the pause limit."""
        job, world, rng = self.new_job(), self.world, self.rng
        job.begin()
        self.advance(job)
        world.pause(self.some(rng.choice([world.size, world.size // 2 + 1])))
        world.sleep(rng.choice([3, 9, 15, PAUSE_LIMIT + 3]))
        world.unpause()
        job.conclude()

    def blackout(self):
        """All or most nodes die at once, and come back, but for one that may have lost its disk. The client lives on."""
        job, world, rng = self.new_job(may_own_reads=True), self.world, self.rng
        job.begin()
        self.advance(job)
        dead = self.some(rng.choice([world.size, world.size // 2 + 1]))
        world.kill(dead)
        world.sleep(self.while_away() / 2)
        rng.shuffle(dead)
        job.replace_disk(dead[0], rng.choice(DISKS))
        job.start(dead[:1] if rng.random() < 0.7 else [])
        for rank in dead[1:]:
            world.sleep(rng.choice([0, 0, 0, 1]))
            job.start([rank])
        job.conclude()

    def lone(self):
        """More reads come while no two nodes can work together."""
        job, world, rng = self.new_job(["serve", "stream"]), self.world, self.rng
        submitter = job.begin(share=rng.uniform(0.1, 0.8))
        world.run_until("^saved", 30)
        world.sleep(3)
        rest, fault = self.others([self.victim(job)]), rng.choice(["kill", "pause", "cut"])
        if fault == "cut":
            world.cut(self.ranks, self.ranks, rng.choice(["drop", "refuse"]), one_way=True)
        else:
            getattr(world, fault)(rest)
        # A signal takes a moment to stop all threads of a process.
        world.sleep(0.5)
        world.record.add("no_acks", is_on=True)
        submitter.share = 1.0
        world.sleep(rng.choice([4, 8, 12]))
        world.record.add("no_acks", is_on=False)
        world.heal()
        world.unpause()
        job.start(rest if fault == "kill" else [])
        job.conclude()

    def loss(self):
        """Two or more nodes lose their disks, and come back at once or only when the job is run again."""
        job, world, rng = self.new_job(may_own_reads=True), self.world, self.rng
        job.begin()
        self.advance(job)
        dead, disk = self.some(rng.randint(2, world.size - 1)), rng.choice(["old", "empty"])
        world.kill(dead)
        job.may_repeat = rng.random() < 0.5
        if rng.random() < 0.6:
            world.sleep(self.while_away())
            job.start(dead, disk)
        else:
            for rank in dead:
                job.replace_disk(rank, disk)
        job.conclude()

    def storm(self):
        """Several faults of any kind, which overlap, perhaps even before there is a team. In the end all is mended."""
        job = self.new_job(may_own_reads=True)
        if self.rng.random() < 0.2:
            job.begin(until=self.rng.choice(["nodes: ", "founds Raft", "leads Raft"]))
        else:
            job.begin()
            self.advance(job, ["start", "saved" if job.stream else "ingest", "phase"])
        self.rage(job, DISKS)
        job.conclude()

    def rage(self, job, disks, meanwhile=lambda: None):
        world, rng = self.world, self.rng
        for _ in range(rng.randint(2, 7)):
            fault = rng.choice(["kill", "kill", "restart", "restart", "pause", "split", "link", "mend"])
            victims = sorted({self.victim(job), *self.some(rng.choice([0, 0, 1, 2]))})
            how, one_way = rng.choice(["drop", "drop", "refuse", "deaf"]), rng.random() < 0.3
            if any(run.code == 0 for run in job.runs):
                break
            if fault in ("kill", "restart"):
                world.kill(victims)
            if fault == "restart":
                job.start(victims, rng.choice(disks))
            elif fault == "pause":
                world.pause(victims)
            elif fault == "split" and self.others(victims):
                world.cut(victims + rng.choice([[], ["c0"], ["c1"]]), self.others(victims), how, one_way)
            elif fault == "link":
                world.cut(*([rank] for rank in self.some(2)), how, one_way)
            elif fault == "mend":
                world.heal()
                world.unpause()
            meanwhile()
            world.run_until(f"enters {rng.choice(['ingest', *PHASES])}", 0.2 + self.while_away() / 2)
        world.heal()
        world.unpause()
        if not any(run.code == 0 for run in job.runs):
            job.start([rank for rank in self.ranks if world.nodes[rank].is_killed])
        job.may_repeat = len(job.lost_disks) >= 2

    def rival_storm(self):
        """A storm, in which clients keep coming with either sample."""
        job, rng = self.new_job(["serve", "stream"]), self.rng
        job.expect("B1")
        first = job.begin(share=rng.choice([0.035, 0.06, 0.3]))
        job.attend("c1")
        self.world.run_until("^saved", 15)

        def send_more():
            lane, host, share = rng.choice([("A1", "c0"), ("B1", "c1")]) + (rng.choice([None, 0.035, 0.3, 1.0]),)
            job.submit(lane, host, share)

        self.rage(job, rng.choice([["own"], DISKS]), send_more)
        self.go_on_with_first_reads(job, first)

    def forced(self):
        """A finished assembly, which may be on two hosts, is replaced under --force by one of other reads, in a storm."""
        world, rng = self.world, self.rng
        old = Job(world, self.samples, "files", [["A1"]] * world.size)
        old.begin()
        if rng.random() < 0.6:
            world.run_until("wrote contigs.fa", 15)
            world.kill([0])
        old.see_through()
        old.is_over.set()
        new = Job(
            world,
            self.samples,
            "files",
            [["B1"]] * world.size,
            number=2,
            options=["--force", *rng.choice([[], ["--job-name", "second"]])],
        )
        new.begin()
        self.advance(new, ["start", "phase", "phase", "published"])
        self.rage(new, ["own"])
        new.conclude()

    def rival(self):
        """A second client sends other reads, or a part of the same, to the stream. No node fails."""
        job, world, rng = self.new_job(["serve", "stream"]), self.world, self.rng
        lane = rng.choice(["B1", "B1", "A1-cut"])
        job.expect(lane)
        first = job.begin(share=rng.choice([0.035, 0.06, 0.15, 0.5, 1.0]))
        world.run_until("^saved", 15)
        world.sleep(1)
        if rng.random() < 0.5 and not first.has_closed:
            first.kill()
        job.submit(lane, "c1", share=None).wait(20)
        self.go_on_with_first_reads(job, first)

    def rival_holders_away(self):
        """A second client sends other reads while two nodes, which hold the most, are away."""
        job, world, rng = self.new_job(["serve", "stream"]), self.world, self.rng
        job.expect("B1")
        first = job.begin(share=rng.choice([0.035, 0.035, 0.06, 0.5]))
        world.run_until("^saved", 15)
        world.sleep(1)
        away = sorted(self.ranks, key=lambda rank: sum(it.stat().st_size for it in world.disk(rank).rglob("*")))[-2:]
        world.kill(away)
        world.sleep(3)
        job.submit("B1", "c1", share=rng.choice([None, 0.5])).wait(8)
        job.start(away)
        world.sleep(2)
        self.go_on_with_first_reads(job, first)

    def go_on_with_first_reads(self, job, first):
        self.world.thaw()
        first.share = 1.0
        if first.wait(20) != 0 and job.running():
            job.submit("A1").wait(20)
        if job.closed_with():
            return job.conclude()
        job.ask("c0", "stop")
        job.see_through()
        job.finish()

    def split(self):
        """Most nodes come back cut off from the rest, with any disk, and a client on their side has other reads."""
        job, world, rng = self.new_job(["serve", "stream"]), self.world, self.rng
        job.expect("B1")
        first = job.begin(share=0.5)
        world.sleep(1.5)
        minority = self.some(max(2, (world.size - 1) // 2))
        returning = self.others(minority)
        for rank in returning:
            world.kill([rank])
            world.sleep(rng.choice([3, 3, 0.3]))
        first.share = 1.0
        world.sleep(rng.choice([0, 2]))
        world.isolate(returning + ["c1"], rng.choice(["drop", "refuse"]))
        job.start(returning, rng.choice(["own", "old", "old", "empty"]))
        job.attend("c1")
        job.submit("B1", "c1").wait(10)
        if rng.random() < 0.4:
            world.heal()
        job.conclude()

    def missed_end(self):
        """One node is away while the job ends. If it then exits with 75, its command is run again, as the guide says."""
        job, world, rng = self.new_job(), self.world, self.rng
        job.begin()
        self.advance(job, ["phase", "published", "published", "serving" if job.kind == "serve" else "phase"])
        victim = self.victim(job)
        world.record.add("survivable", victims=[victim])
        world.pause([victim]) if rng.random() < 0.5 else world.isolate([victim])
        job.may_stop.set()
        world.thaw()
        for rank in self.others([victim]):
            world.nodes[rank].wait(2 * PAUSE_LIMIT)
        world.heal()
        world.unpause()
        job.see_through()
        world.record.add("unaided_end", job=job.number)
        if world.nodes[victim].code == 75:
            world.record.add("retry", job=job.number)
            job.start(rng.choice([[victim], self.ranks]))
            job.see_through()
        job.finish()

    def late_node(self):
        """A job dies and is run again, while one node is cut off. That node's command may name other reads by then."""
        world, rng = self.world, self.rng
        lanes = [["A1"]] * (world.size - 1)
        job = Job(world, self.samples, "files", lanes + [["A2"]])
        job.begin()
        world.run_until(f"enters {rng.choice(PHASES[:-2])}", 15)
        world.kill(self.ranks)
        job.is_over.set()
        options = rng.choice([[], [], ["--force"]]) + rng.choice([[], [], ["--job-name", "second"]])
        again = Job(world, self.samples, "files", lanes + [[rng.choice(["A2", "B2"])]], options=options, number=2)
        world.isolate(self.ranks[-1:])
        again.start()
        world.sleep(self.while_away())
        world.heal()
        again.see_through()
        again.finish()

    def two_jobs(self, kind, old_lanes, new_lanes):
        """Two jobs that follow each other at the same addresses, with one secret and folders of their own.

        Half of such pairs have one name, as they had none before `--peers` needed it. They are judged just as strictly."""
        is_named, has_stream = self.rng.random() < 0.5, kind != "files"
        first, second = (["--job-name", name] if is_named else [] for name in ("first", "second"))
        return (
            Job(self.world, self.samples, kind, old_lanes, has_stream and "A1" or None, first),
            Job(self.world, self.samples, kind, new_lanes, has_stream and "B1" or None, second, 2, "job2"),
        )

    def node_ahead(self):
        """Host 0 has no reads. Its command for the first job dies before it joins, and it goes on to the next."""
        old, new = self.two_jobs("files", *([[]] + [[lane]] * (self.world.size - 1) for lane in ("A1", "B1")))
        old.start(self.ranks[1:])
        new.start([0])
        for job in (old, new):
            job.see_through()
            job.finish()

    def client_ahead(self):
        """Host 0 runs the client too. It gives up the first job before it has sent anything, and goes on to the next."""
        old, new = self.two_jobs("stream", *[[[]] * self.world.size] * 2)
        old.begin(share=0)
        self.world.sleep(1)
        self.world.kill([0])
        new.known_by = 0
        new.start([0])
        self.world.sleep(1)
        new.submit("B1", share=None)
        for job in (old, new):
            job.see_through()
            job.finish()

    def node_behind(self):
        """One node is cut off from the others while the first job is stopped, and still has its table during the next."""
        world, rng = self.world, self.rng
        old, new = self.two_jobs("serve", *[[[]] * world.size] * 2)
        old.begin()
        self.advance(old, ["serving"])
        behind = self.some(1)
        rest = self.others(behind)
        world.cut(behind, rest)
        old.may_stop.set()
        for rank in rest:
            world.nodes[rank].wait(2 * PAUSE_LIMIT)
        old.is_over.set()
        new.known_by = rest[0]
        new.start(rest)
        for kmer in rng.sample(new.probes, 12):
            if old.running():
                new.ask("c1", "query", kmer, timeout=1)
        world.heal()
        old.see_through()
        old.finish()
        new.start(behind)
        new.attend("c0")
        new.submit("B1")
        new.see_through()
        new.finish()


#: Seed n is of the family at place n in this list, which is repeated for ever.
FAMILIES = [
    "control",
    "single",
    "storm",
    "blackout",
    "single",
    "rival",
    "loss",
    "storm",
    "single",
    "split",
    "client",
    "single",
    "storm",
    "lone",
    "missed-end",
    "single",
    "rival-holders-away",
    "blackout",
    "late-node",
    "rolling",
    "suspension",
    "storm",
    "node-ahead",
    "client-ahead",
    "node-behind",
    "rival-storm",
    "forced",
    "stray",
    "storm",
    "rival-storm",
    "forced",
]


def family_of(seed):
    return FAMILIES[seed % len(FAMILIES)]
