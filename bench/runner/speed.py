"""Comparisons of wall time. Each suite yields tables, whose first row is the one that the others are divided by."""

import json
import os
import shutil
import subprocess
from dataclasses import replace
from functools import partial
from statistics import median

from .figures import Table
from .losses import Loss, await_phase, leader_of, pid_of
from .runs import CORES, call, debian, unitigs

# Each of these installs a peer, and gives its command. That is run in a folder whose file `list` names the reads.


def cuttlefish(bench, reads, k):
    find = lambda: shutil.which("cuttlefish", path=f"{bench.args.work}/bin:{os.environ['PATH']}")
    if not find():
        call("cargo", "install", "--root", bench.args.work, "cuttlefish-rs-cli@^3")
    return [find(), "build", "--read", "-k", k, "-c", 2, "-t", CORES, "-l", "list", "-w", ".", "-o", "out"]


def kmc(bench, reads, k):
    return [debian("kmc", "kmc"), f"-k{k}", "-ci2", f"-t{CORES}", "-fq", "@list", "out", "."]


def bcalm(bench, reads, k):
    options = ["-kmer-size", k, "-abundance-min", 2, "-nb-cores", CORES]
    return [debian("bcalm", "bcalm"), *options, "-in", "list", "-out", "out"]


def abyss(bench, reads, k):
    """It cleans the graph as well. With Open MPI's own limit on eager messages, it stalls."""
    launch = [debian("mpirun", "openmpi-bin"), "--allow-run-as-root", "--oversubscribe", "-np", CORES]
    launch += ["--mca", "btl_vader_eager_limit", 32000, debian("ABYSS-P", "abyss")]
    return [*launch, f"-k{k}", "-o", "out.fa", *reads.files]


def ours(bench, reads, k=31):
    bench.inputs.answer(reads, unitigs(k))
    return partial(bench.assemble, reads, unitigs(k))


def peer(tool, bench, reads, k=31):
    def run(command):
        with bench.job() as job:
            (job.folder / "list").write_text("".join(f"{path}\n" for path in reads.files))
            return job.time(*command)

    return partial(run, tool(bench, reads, k))


def against(peers, bench, reads, k=31, also=None):
    runners = {"thresh": ours(bench, reads, k)} | {it.__name__: peer(it, bench, reads, k) for it in peers}
    return Table(f"{reads.title}, k={k}", bench.in_turns(runners | (also or {})))


def plain(bench):
    """plain FASTQ at k=31, against Cuttlefish 3 and KMC, which only counts"""
    yield against([cuttlefish, kmc], bench, bench.inputs.plain())


def gzip(bench):
    """16 gzip files, against Cuttlefish 3 and against the same reads in two files"""
    many, two = (bench.inputs.gzipped(bench.inputs.plain(), count) for count in (16, 2))
    yield against([cuttlefish], bench, many, also={"thresh, 2 files": ours(bench, two)})


def delivered(bench):
    """the default assembly from two gzip files against 16: on 16 nodes, and with five times the genome on 64"""
    for scale, nodes in (1, 16), (5, 64):
        many, two = (bench.inputs.gzipped(bench.inputs.plain(scale=scale), count) for count in (16, 2))
        runs = bench.in_turns({it.title: partial(bench.assemble, it, [], nodes=nodes) for it in (many, two)})
        most = max(max(saved) * nodes / sum(saved) for saved in (run.each("saved_bytes") for run in runs[two.title]))
        yield Table(f"on {nodes} nodes", runs, [f"from two files, a node saved at most {most:.2f} times the mean"])


def long_k(bench):
    """k=63 against Cuttlefish 3, and k=127 against k=31"""
    reads = bench.inputs.plain()
    yield against([cuttlefish], bench, reads, 63)
    yield Table(reads.title, bench.in_turns({f"thresh, k={k}": ours(bench, reads, k) for k in (31, 127)}))


def uneven(bench):
    """the profiles `skew` and `noisy`, against Cuttlefish 3"""
    for profile in bench.args.profiles or ["skew", "noisy"]:
        yield against([cuttlefish], bench, bench.inputs.plain(profile))


def large(bench):
    """five times the genome, against Cuttlefish 3 and against the usual size"""
    small = {"thresh, a fifth": ours(bench, bench.inputs.plain())}
    yield against([cuttlefish], bench, bench.inputs.plain(scale=5), also=small)


def slow(bench):
    """a twentieth of the genome, against BCALM 2 and ABySS on MPI"""
    yield against([bcalm, abyss], bench, bench.inputs.plain(scale=0.05))


def rerun(bench):
    """k=63 from the batches that a run at k=31 has kept, with the input gone, against a fresh run"""
    reads = bench.inputs.plain()
    fresh = {k: ours(bench, reads, k) for k in (31, 63)}

    def again():
        with bench.job() as job:
            linked = replace(reads, files=[job.folder / f"{number}.fq" for number in range(len(reads.files))])
            for link, file in zip(linked.files, reads.files):
                link.symlink_to(file)
            bench.assemble(linked, unitigs(31), "--keep-state", job=job)
            for link in linked.files:
                link.unlink()
            shutil.rmtree(job.out)
            return bench.assemble(linked, unitigs(63), job=job)

    yield Table(f"{reads.title}, k=63", bench.in_turns({"fresh": fresh[63], "rerun": again}))


def losing(losses, bench, assembly=unitigs(31)):
    """Each loss is timed by the undisturbed runs so far, which go first in every turn."""
    reads, nodes, calm = bench.inputs.plain(), 16, []
    run = partial(bench.assemble, reads, assembly, "--log", "debug", nodes=nodes)

    def undisturbed():
        calm.append(run())
        return calm[-1]

    def disturbed(loss):
        return run(meanwhile=lambda job: loss.inflict(job, nodes, median(it.phases[loss.phase] for it in calm)))

    results = bench.in_turns({"undisturbed": undisturbed} | {str(it): partial(disturbed, it) for it in losses})
    missed = {name: sum(not it.report["faults"] for it in runs) for name, runs in list(results.items())[1:]}
    notes = [f"{name}: the job had ended in {count} runs" for name, count in missed.items() if count]
    return Table(f"{reads.title} on {nodes} nodes", results, notes)


SWEEP = [Loss("ingest", 0.9), Loss("scatter", 0.9), Loss("count", 0.8), Loss("link", 0), Loss("publish", 0.6)]


def loss(bench):
    """one of 16 nodes is lost late in each phase: killed with its disk, or silent; the leader or another"""
    worst = Loss("count", 0.8)
    others = [replace(worst, of_leader=True), replace(worst, silent=True), replace(worst, of_leader=True, silent=True)]
    yield losing(SWEEP + others, bench)


def default_loss(bench):
    """the default assembly loses one of 16 nodes and its disk, late in each of its longer phases"""
    late = [Loss(phase, 0.9) for phase in ["count", "clean", "anchor", "extend"]]
    yield losing([*late, Loss("spell", 0.5), Loss("clean", 0.9, of_leader=True)], bench, assembly=[])


def lookups(bench):
    """clients of four nodes that are kept to a quarter of the cores; then one node is killed under the load"""
    reads, cores, split, loads = bench.inputs.plain(), sorted(os.sched_getaffinity(0)), max(1, CORES // 4), {}
    pinned = lambda cores: ["taskset", "--cpu-list", ",".join(map(str, cores))]

    def clients(job):
        def load(name, *options):
            client = [*pinned(cores[split:] or cores), job.thresh.parent / "examples/lookups", job.state]
            loads.setdefault(name, []).append(json.loads(subprocess.check_output([*client, reads.files[0], *options])))

        await_phase(job, "publish")
        load("solid", "solid")
        load("below the threshold", "rare")
        load("solid, a node killed", "solid", str(pid_of(job, (leader_of(job) + 1) % 4)))
        call(job.thresh, "stop", "--state-dir", job.state)

    how = dict(nodes=4, threads=max(1, split // 4), prefix=pinned(cores[:split]), meanwhile=clients)
    bench.in_turns({"job": partial(ours(bench, reads), "--serve", "--log", "debug", **how)})
    yield Table(f"lookups in {reads.title}, on {split} cores", {}, [describe(*it, split) for it in loads.items()])


def describe(name, loads, cores):
    rates = [load["kmers_per_second"] / cores / 1e6 for load in loads]
    middle, tail, longest = (median(load[key] for load in loads) for key in ("median_ms", "p99_ms", "longest_ms"))
    return (
        f"{name}: {median(rates):.2f} M/s a core (worst {min(rates):.2f}); batches of {loads[0]['batch']}: "
        f"median {middle:.1f} ms, 99% {tail:.1f} ms, longest {longest:.0f} ms"
    )


SUITES = [plain, gzip, delivered, long_k, uneven, large, slow, rerun, loss, default_loss, lookups]
