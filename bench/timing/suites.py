"""What is compared with what. Each suite yields tables, whose first row is the one that the others are divided by."""

import json
import os
import shutil
import subprocess
from dataclasses import replace
from functools import partial
from statistics import median

from .figures import Table
from .losses import Loss, await_phase, leader_of
from .tools import CORES, call


def ours(tools, inputs, reads, k=31):
    return tools.thresh(reads, k, inputs.answer(reads, k))


def against(peers, tools, inputs, reads, k=31, also=None):
    """`peers` are names of methods of `tools`."""
    runners = {"thresh": ours(tools, inputs, reads, k)}
    runners |= {peer: getattr(tools, peer)(reads, k) for peer in peers} | (also or {})
    return Table(f"{reads.title}, k={k}", tools.in_turns(runners))


def plain(tools, inputs):
    """plain FASTQ at k=31, against Cuttlefish 3 and KMC, which only counts"""
    yield against(["cuttlefish", "kmc"], tools, inputs, inputs.plain())


def gzip(tools, inputs):
    """16 gzip files, against Cuttlefish 3 and against the same reads in two files"""
    many, two = (inputs.gzipped(inputs.plain(), count) for count in (16, 2))
    yield against(["cuttlefish"], tools, inputs, many, also={"thresh, 2 files": ours(tools, inputs, two)})


def long_k(tools, inputs):
    """k=63 against Cuttlefish 3, and k=127 against k=31"""
    reads = inputs.plain()
    yield against(["cuttlefish"], tools, inputs, reads, 63)
    runners = {f"thresh, k={k}": ours(tools, inputs, reads, k) for k in (31, 127)}
    yield Table(reads.title, tools.in_turns(runners))


def uneven(tools, inputs):
    """the profiles `skew` and `noisy`, against Cuttlefish 3"""
    for profile in "skew", "noisy":
        yield against(["cuttlefish"], tools, inputs, inputs.plain(profile))


def large(tools, inputs):
    """five times the genome, against Cuttlefish 3 and against the usual size"""
    small = {"thresh, a fifth": ours(tools, inputs, inputs.plain())}
    yield against(["cuttlefish"], tools, inputs, inputs.plain(scale=5), also=small)


def slow(tools, inputs):
    """a twentieth of the genome, against BCALM 2 and ABySS on MPI"""
    yield against(["bcalm", "abyss"], tools, inputs, inputs.plain(scale=0.05))


def rerun(tools, inputs):
    """k=63 from the batches that a run at k=31 has kept, with the input gone, against a fresh run"""
    reads = inputs.plain()
    answers = {k: inputs.answer(reads, k) for k in (31, 63)}
    links = tools.scratch / "links"
    linked = replace(reads, files=[links / f"{number}.fq" for number in range(len(reads.files))])

    def again():
        links.mkdir()
        for link, file in zip(linked.files, reads.files):
            link.symlink_to(file)
        tools.thresh(linked, 31, answers[31], "--keep-state")()
        shutil.rmtree(links)
        shutil.rmtree(tools.out)
        return tools.thresh(linked, 63, answers[63])()

    yield Table(f"{reads.title}, k=63", tools.in_turns({"fresh": tools.thresh(reads, 63, answers[63]), "rerun": again}))


def losing(losses, tools, inputs, *options):
    """Each loss is timed by the undisturbed runs so far, which go first in every turn."""
    reads, nodes, calm = inputs.plain(), 16, []
    runner = partial(tools.thresh, reads, 31, inputs.answer(reads, 31), "--log", "debug", *options, nodes=nodes)

    def undisturbed():
        calm.append(runner()())
        return calm[-1]

    def disturbed(loss):
        return runner(meanwhile=lambda: loss.inflict(tools, nodes, median(run.phases[loss.phase] for run in calm)))

    results = tools.in_turns({"undisturbed": undisturbed} | {str(loss): disturbed(loss) for loss in losses})
    missed = {name: sum(not timing.faults for timing in timings) for name, timings in list(results.items())[1:]}
    notes = [f"{name}: the job had ended in {count} runs" for name, count in missed.items() if count]
    return Table(" ".join([f"{reads.title} on {nodes} nodes", *options]), results, notes)


SWEEP = [Loss("ingest", 0.9), Loss("scatter", 0.9), Loss("count", 0.8), Loss("link", 0), Loss("publish", 0.6)]


def loss(tools, inputs):
    """one of 16 nodes is lost late in each phase: killed with its disk, or silent; the leader or another"""
    worst = Loss("count", 0.8)
    others = [replace(worst, of_leader=True), replace(worst, silent=True), replace(worst, of_leader=True, silent=True)]
    yield losing(SWEEP + others, tools, inputs)


def rescan(tools, inputs):
    """the same losses after counting has begun, with no spare copies of counted shards"""
    yield losing(SWEEP[2:], tools, inputs, "--without", "spares")


def pinned(cores):
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def lookups(tools, inputs):
    """clients of four nodes that are kept to a quarter of the cores; then one node is killed under the load"""
    reads, cores = inputs.plain(), sorted(os.sched_getaffinity(0))
    split = max(1, CORES // 4)
    node_cores, client_cores = cores[:split], cores[split:] or cores
    loads = {}

    def load(name, *options):
        client = [*pinned(client_cores), tools.executable.parent / "examples/lookups", tools.state, reads.files[0]]
        loads.setdefault(name, []).append(json.loads(subprocess.check_output([*client, *options])))

    def clients():
        await_phase(tools, "publish")
        load("solid", "solid")
        load("below the threshold", "rare")
        load("solid, a node killed", "solid", (tools.state / f"node-{(leader_of(tools) + 1) % 4}/pid").read_text())
        call(tools.executable, "stop", "--state-dir", tools.state)

    serve = tools.assemble(reads, 31, 4, "--serve", "--log", "debug", "--threads", max(1, split // 4))
    tools.in_turns({"job": lambda: tools.timed(*pinned(node_cores), *serve, meanwhile=clients)})
    yield Table(f"lookups in {reads.title}, on {split} cores", {}, [describe(*it, split) for it in loads.items()])


def describe(name, loads, cores):
    rates = [load["kmers_per_second"] / cores / 1e6 for load in loads]
    middle, tail, longest = (median(load[key] for load in loads) for key in ("median_ms", "p99_ms", "longest_ms"))
    return (
        f"{name}: {median(rates):.2f} M/s a core (worst {min(rates):.2f}); batches of {loads[0]['batch']}: "
        f"median {middle:.1f} ms, 99% {tail:.1f} ms, longest {longest:.0f} ms"
    )


ALL = {it.__name__: it for it in (plain, gzip, long_k, uneven, large, slow, rerun, loss, rescan, lookups)}
