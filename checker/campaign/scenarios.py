"""What goes wrong. Every scenario is survivable, so the job must end with the reference's contigs.

`excuse` marks the span in which nodes may fail, so long as they say why.
"""

import shutil
import time

from blackbox.network import can_partition

from .stage import NODES_ON_A_HOST


def cascade(stage):
    """Kills come faster than recovery, and take both holders of streamed batches. Disks return."""
    stage.start(streams=2, serve=True, batch_size="1M")
    for phase in ["ingest", "scatter", "count"]:
        stage.reach(phase)
        victims = stage.pick(stage.size // 4)
        for victim in victims:
            stage.kill([victim])
            stage.linger(0.2)
        stage.nodes.start(victims)
    stage.finish()


def voters(stage):
    """Most voters die at once and return, twice. Then two die for good, with their disks."""
    stage.start(serve=True)
    for phase in ["ingest", "scatter"]:
        status = stage.reach(phase)
        victims = stage.dice.sample(status["voters"], stage.dice.randint(3, len(status["voters"])))
        stage.kill(victims)
        stage.linger(4)
        stage.nodes.start(victims)
    status = stage.settle(status["epoch"])
    others = [voter for voter in status["voters"] if voter != status["leader"]]
    stage.kill([status["leader"], stage.dice.choice(others)], "gone")
    stage.finish()


def flapping(stage):
    """Nodes, and often the leader, stop for spans on both sides of the time-out."""
    stage.start(streams=1, serve=True, batch_size="1M")
    leader = stage.reach("ingest")["leader"]
    for _ in range(10):
        leader = (stage.job.status() or dict(leader=leader))["leader"]
        victims = stage.pick(stage.dice.randint(1, 6)) + [leader] * (stage.dice.random() < 0.4)
        stage.fault("pause", victims)
        stage.nodes.pause(victims)
        stage.linger(stage.dice.choice([1, 6]))
        stage.nodes.resume(victims)
        stage.linger(1)
    stage.finish()


def partitions(stage):
    """Up to half of the hosts are cut off, both ways or one, and a node dies meanwhile."""
    stage.start(streams=1, serve=True, partitions=can_partition())
    if not stage.network.partitions:
        stage.fault("skipped partition")
        return stage.finish()
    for phase in ["ingest", "scatter", "link"]:
        stage.reach(phase)
        hosts, dead = range(stage.size // NODES_ON_A_HOST), stage.pick(1)
        inside = stage.dice.sample(hosts, stage.dice.randint(1, len(hosts) // 2))
        outside = [host for host in hosts if host not in inside]
        cuts = stage.dice.sample([(inside, outside), (outside, inside)], stage.dice.randint(1, 2))
        stage.fault(f"{len(cuts)}-way partition")
        menders = [stage.network.cut(*cut) for cut in cuts]
        stage.kill(dead)
        stage.linger(12)
        for mend in menders:
            mend()
        stage.nodes.start(dead)
    stage.finish()


def sniper(stage):
    """Whenever the job is found in a phase of the graph, a node dies for good."""
    stage.start(serve=True, memory="192M")
    for _ in range(8):
        if not stage.reach(stage.dice.choice(["link", "join", "clean", "publish"])):
            break
        stage.kill(stage.pick(1), "gone")
        time.sleep(0.5)
    stage.finish()


def spilling(stage):
    """Memory is short, what is spilled rots, and nodes die."""
    stage.start(serve=True, memory="96M")
    for phase in ["scatter", "count"]:
        stage.reach(phase)
        stage.linger(2)
        for rank in stage.pick(3):
            stage.corrupt_spill(rank)
        stage.kill(stage.pick(1), "gone")
    stage.finish()


def rotting(stage):
    """What a served table has spilled rots after publishing, so only lookups can find out."""
    stage.start(serve=True, memory="96M")
    stage.wait("the contigs", stage.nodes.have_published)
    for rank in stage.pick(stage.size // 2):
        for _ in range(20):
            stage.corrupt_spill(rank)
    stage.finish()


def hosts(stage):
    """Host after host goes with its disks, each once the last is made good, under lookups."""
    stage.start(streams=4, serve=True)
    epoch = 0
    for number, host in enumerate(stage.dice.sample(range(stage.size // NODES_ON_A_HOST), 4)):
        if number == 2:
            stage.wait("the contigs", stage.nodes.have_published)
        epoch = stage.settle(epoch)["epoch"]
        stage.kill(range(host * NODES_ON_A_HOST, (host + 1) * NODES_ON_A_HOST), "gone")
    stage.finish()


def helpers(stage):
    """Some nodes crawl in scatter, so that others take their batches. Both kinds die."""
    stage.start(serve=True, batch_size="512K")
    stage.reach("scatter")
    for _ in range(3):
        slow = stage.pick(6)
        stage.fault("crawl", slow)
        for _ in range(stage.dice.randint(4, 12)):
            stage.nodes.pause(slow)
            time.sleep(0.2)
            stage.nodes.resume(slow)
            time.sleep(0.05)
        stage.kill(list({slow[0], *stage.pick(2)}), "gone")
    stage.finish()


def blackouts(stage):
    """All die at once, again and again, and one comes back with a torn or flipped file."""
    stage.start(streams=2, serve=True)
    for phase in ["ingest", "scatter", stage.dice.choice(["count", "link", "join"])]:
        stage.reach(phase)
        stage.linger(1)
        stage.kill(stage.nodes.running())
        if phase == "scatter":
            stage.nodes.damage(stage.dice.randrange(stage.size), "corrupt", stage.dice)
        stage.nodes.start(stage.nodes.ranks)
    stage.finish()


def sleepers(stage):
    """The publisher and others stop with their draft open, and wake once it is all over."""
    stage.start()
    stage.wait(
        "a draft", lambda: any(stage.out.glob(".draft-*contigs.fa")) or stage.nodes.have_published()
    )
    victims = sorted({0, *stage.pick(2)})
    stage.fault("pause", victims)
    stage.nodes.pause(victims)
    stage.wait("the others to exit", lambda: stage.nodes.running() == victims)
    stage.history.add("excuse")
    stage.nodes.resume(victims)
    stage.finish()


def vandal(stage):
    """OUT is removed while the draft is written. The job resumes, and its draft is emptied."""

    def drafts():
        return [it for it in stage.out.glob(".draft-*contigs.fa") if it.stat().st_blocks]

    stage.start()
    for kind in ["remove OUT", "empty the draft"]:
        draft, *_ = stage.wait("a draft", drafts, interval=0.001)
        stage.history.add("excuse")
        stage.fault(kind)
        if kind == "remove OUT":
            shutil.rmtree(stage.out, ignore_errors=True)
        else:
            draft.write_bytes(b"")
        stage.await_exits()
        if stage.nodes.have_published():
            break
        stage.history.add("no excuse")
        stage.nodes.start(stage.nodes.ranks)
    stage.finish()


def swapped(stage):
    """A file gives way to another in mid-ingest and a node dies. Later the file is put back."""
    stage.start(serve=True)
    stage.reach("ingest")
    number = stage.dice.randrange(1, len(stage.links))
    for file in stage.truth.files[0], stage.truth.files[number]:
        stage.fault("swap a file")
        (stage.folder / "link").symlink_to(file)
        (stage.folder / "link").replace(stage.links[number])
        stage.kill(stage.pick(1), "gone")
        time.sleep(5)
    stage.finish()


def intruders(stage):
    """Other jobs are started, with --force and the same secret, on this job's state folders."""
    stage.start(streams=2, serve=True)
    stage.settle(0)
    (reads := stage.folder / "other.fa").write_text(">other\n" + "ACGGT" * 20 + "\n")
    peers = ",".join(f"127.0.0.2:{20000 + peer}" for peer in range(stage.size))
    for rank in range(2 * NODES_ON_A_HOST + 1):
        place = ["--state-dir", stage.folder / f"state-{rank}", "-o", stage.folder / "other"]
        job = ["--secret-file", stage.secret, "--force", "--pause-limit", "0", *place, reads]
        stage.intrude("node", "--peers", peers, "--rank", str(rank), *job)
    stage.kill(stage.nodes.running())
    stage.nodes.start(stage.nodes.ranks)
    stage.finish()


def inflating(stage):
    """All reads are in one gzip file, whose reader is lost near the end. Whoever takes over is
    slowed, so that on any machine it takes long to get past what is saved. Then it is lost too."""

    def is_near_the_end(status):
        return status["phase"] == "ingest" and status["done"] > 0.8 * status["total"] > 0

    def crawl_to_scatter():
        slowed = stage.readers()
        for _ in range(10):
            stage.nodes.pause(slowed)
            stage.nodes.resume(slowed)
            time.sleep(0.05)
        readers.extend(slowed)
        return (stage.job.status() or {}).get("phase") not in (None, "start", "ingest")

    stage.compress()
    stage.start(serve=True)
    stage.await_status("most of the file", is_near_the_end)
    readers = stage.wait("a reader", stage.readers)
    stage.kill(list(readers), "gone")
    stage.wait("the rest of the file", crawl_to_scatter)
    stage.kill(readers[-1:], "gone")
    stage.history.add("only the killed may be lost")
    stage.finish()


def relapse(stage):
    """Voters return on old disks. First all but one, from before the streams were closed, and those
    are submitted again. Then all, from before the last team, and nothing is."""
    stage.start(streams=2, serve=True)
    status = stage.await_status("voters", lambda it: it["epoch"] and it["is_raft_group_whole"])
    for spared in [1, 0]:
        voters = status["voters"]
        stage.nodes.keep_old_disks(voters)
        status = stage.settle(0)
        bystander = [stage.dice.choice([rank for rank in stage.nodes.ranks if rank not in voters])]
        stage.kill(bystander)
        stage.nodes.start(bystander)
        status = stage.settle(status["epoch"])
        victims = stage.dice.sample(voters, len(voters) - spared)
        stage.kill(victims, "old")
        stage.linger(2)
        stage.nodes.start(victims)
        if spared:
            stage.submit(streams=2)
        status = stage.settle(status["epoch"])
    stage.finish()


ALL = [cascade, voters, flapping, spilling, rotting, hosts, helpers, blackouts, sleepers, vandal]
ALL += [swapped, intruders, partitions, sniper, inflating, relapse]
