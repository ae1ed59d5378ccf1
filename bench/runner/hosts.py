"""Runs, checks and files a benchmark on separate machines. Usage: bench/run hosts COMMAND...

On every host, each with its own RANK (the variable THRESH names the executable):
  make RANK HOSTS READS_DIR [SIMULATE OPTIONS...]
      simulate this host's share of the reads, drawn from the whole genome, which by default has 40 Mb for each host
  run RANK PEERS SECRET_FILE READS_DIR WORK_DIR START_AT [ASSEMBLE OPTIONS...]
      empty the page cache, wait for the Unix time START_AT so that all hosts start together, and assemble into
      WORK_DIR/out; then print the exit code and the seconds since START_AT, and on the first rank where the time went.
      The files *long.fq* and *hic_R?.fq* are given as long reads and as Hi-C, and empty files of pairs are left out.
      With SCAFFOLD=CONTIGS, `thresh scaffold` orders those instead, by the Hi-C if READS_DIR has any.
      With FREEZE=RANK@SECONDS or FREEZE=leader@SECONDS, that host stops so long after START_AT, until the job has ended
  parts OUT HOST                      check the parts that this host holds against the manifest

Afterwards:
  truth RUN.json TRUTH.json [COUNTS]  compare with `simulate --sum-truth`, and with `query` of the probes
  covered JSON...                     join what `simulate --cover-genome` has found in the parts of each host
  placed PAF... [AGP...]              join what `simulate --place-contigs` has found in the parts of each host, and score the
                                      contigs, and the scaffolds of any AGP files or of their parts
  keep RUN.json NAME SECONDS COMMIT   file a run under bench/results/, with the figures of its nodes summarised
  table                               print the filed runs
  plot                                draw journal/scaling.svg from the runs named weak-* and slow-host-*
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import time
import zlib
from pathlib import Path

from . import placed as blocks
from . import steps
from .runs import ROOT, call

THRESH = os.environ.get("THRESH", "thresh")
RESULTS = ROOT / "bench/results"
PHASES = ["ingest", "scatter", "count", "link", "join", "clean", "publish"]
EMPTY_GZIP_BYTES = 20


def make(rank, hosts, reads, *options):
    shutil.rmtree(reads, ignore_errors=True)
    size = [] if "--genome-size" in options else ["--genome-size", f"{40 * int(hosts)}M"]
    call(THRESH, "simulate", *size, "--shard", f"{rank}/{hosts}", "-o", reads, *options)
    os.sync()


def run(rank, peers, secret, reads, work, start_at, *options):
    out, state, since_start = Path(work, "out"), Path(work, "state"), lambda: time.time() - float(start_at)
    call("rm", "-rf", out, state)
    os.sync()
    try:
        Path("/proc/sys/vm/drop_caches").write_text("3")
    except OSError:
        print("the reads may be in the page cache", file=sys.stderr)
    time.sleep(max(0, -since_start()))
    late, job = since_start(), ["--peers", peers, "--secret-file", secret, "--job-name", f"bench-{start_at}"]
    command = [THRESH, *task_and_reads(Path(reads)), *job, "--rank", rank, "--state-dir", state, "-o", out, *options]
    process = subprocess.Popen(command)
    if is_due_to_freeze(process, rank, job, since_start):
        process.send_signal(signal.SIGSTOP)
        print(f"frozen={since_start():.2f}", flush=True)
        await_end_of_neighbour(peers, rank)
        process.kill()
        return
    status, seconds = process.wait(), since_start()
    if (out / "run.json").exists() and rank == first_rank(record := load(out / "run.json")):
        if timing := record.get("timing"):
            steps.summary(timing)
        for fault in record["faults"]:
            print(f"fault at {fault['at_seconds']:.2f} s: {fault['what']}")
    print(f"exit={status} late={late:.2f} seconds={seconds:.2f}")
    sys.exit(status)


def task_and_reads(reads: Path) -> list[str | Path]:
    hic = [f"--hic={path},{path.with_name(path.name.replace('_R1', '_R2'))}" for path in reads.glob("*hic_R1.fq*")]
    if contigs := os.environ.get("SCAFFOLD"):
        return ["scaffold", f"--assembly={contigs}", *hic]
    pairs = [path for path in sorted(reads.glob("*.fq*")) if not re.search("(long|hic_R.).fq", path.name)]
    long = [f"--long-reads={path}" for path in reads.glob("*long.fq*")]
    return ["assemble", *(path for path in pairs if path.stat().st_size > EMPTY_GZIP_BYTES), *long, *hic]


def is_due_to_freeze(process, rank, job, since_start):
    """Returns at the moment that FREEZE names, if it means this host. The leader is asked for two seconds before."""

    def runs_until(moment):
        try:
            process.wait(max(0, moment - since_start()))
        except subprocess.TimeoutExpired:
            return True
        return False

    who, _, moment = os.environ.get("FREEZE", "").partition("@")
    if who == "leader" and runs_until(float(moment) - 2):
        who = str(json.loads(subprocess.check_output([THRESH, "status", "--json", *job]))["leader"])
    return who == rank and runs_until(float(moment))


def await_end_of_neighbour(peers, rank):
    """A host that is killed refuses connections, which would tell the others more than a lost one does."""
    addresses = Path(peers[1:]).read_text().split() if peers.startswith("@") else peers.split(",")
    host, port = addresses[int(rank) - 1].rsplit(":", 1)
    with contextlib.suppress(ConnectionRefusedError):
        while True:
            with contextlib.suppress(TimeoutError, ConnectionResetError):
                socket.create_connection((host.strip("[]"), int(port)), timeout=2).close()
            time.sleep(2)
    time.sleep(2)


def first_rank(record):
    return str(min(node["node"] for node in record["per_node"]))


def load(path):
    return json.loads(Path(path).read_text())


def spread(values):
    return {"median": round(statistics.median(values), 3), "max": round(max(values), 3)}


def keep(path, name, seconds, commit):
    run = load(path)
    nodes = run.pop("per_node")
    numbers = [key for key, value in nodes[0].items() if key != "node" and isinstance(value, (int, float))]
    summary = {key: spread([node[key] for node in nodes]) for key in numbers}
    busy = {phase: spread([node["busy_seconds"].get(phase, 0) for node in nodes]) for phase in nodes[0]["busy_seconds"]}
    run.update(sources=len(run["sources"]), per_node_summary={**summary, "busy_seconds": busy})
    run = {"commit": commit, "command_seconds": float(seconds), **run}
    fields = (f"  {json.dumps(key)}: {json.dumps(value)}" for key, value in run.items())
    (RESULTS / f"{name}.json").write_text("{\n" + ",\n".join(fields) + "\n}\n")


def truth(run, truth, counts=None):
    run, truth = load(run), load(truth)
    found, expected = [run["reads"], run["bases"]], [truth["reads"], truth["bases"]]
    # The simulator counts the k-mers of the whole reads.
    if not run.get("trimming"):
        found.append(run["kmers_total"])
        expected.append(truth["kmers_total"][str(run.get("k") or run["rounds"][0]["k"])])
    if found != expected:
        sys.exit(f"WRONG: the totals of reads, bases and untrimmed k-mers are {found}, not {expected}")
    print(f"right: the totals of reads, bases and untrimmed k-mers are {found}")
    if counts:
        answers = dict(line.split() for line in Path(counts).read_text().splitlines())
        wrong = [probe for probe in truth["probes"] if answers.get(probe["kmer"]) != str(probe["count"])]
        if wrong or not answers:
            sys.exit(f"WRONG: {len(wrong)} of {len(answers)} counts, such as {wrong[:3]}")
        print(f"right: {len(truth['probes'])} counts, up to {max(probe['count'] for probe in truth['probes'])}")


def covered(*paths):
    results = [load(path) for path in paths]
    found = set().union(*(result["found"] for result in results))
    print(f"{len(found)} of {results[0]['sampled']} places of the genome are in the contigs")


def placed(*paths: str) -> None:
    blocks.report([Path(it) for it in paths if it.endswith(".paf")], [Path(it) for it in paths if it.endswith(".agp")])


def parts(out, host):
    listed = [part for document in load(f"{out}/manifest.json").values() for part in document["parts"]]
    held = [(copy["file"], part) for part in listed for copy in part["copies"] if copy["host"] == host]
    for name, part in held:
        content = Path(out, name).read_bytes()
        if (len(content), zlib.crc32(content)) != (part["bytes"], part["crc32"]):
            sys.exit(f"WRONG: {name} is not as the manifest says")
    if not held:
        sys.exit(f"WRONG: the manifest gives {host} no part")


def table():
    print("| Run | Hosts | Seconds | " + " | ".join(PHASES) + " | CPU-s | Peak GB | CRC-32 |")
    print("|---" * (len(PHASES) + 6) + "|")
    for path in sorted(RESULTS.glob("*.json")):
        run = load(path)
        if "contigs_crc32" not in run:
            continue
        nodes = run["per_node_summary"]
        busy = [nodes["busy_seconds"].get(phase) for phase in PHASES]
        cells = [path.stem, run["hosts"], f"{run['command_seconds']:.1f}"]
        cells += [f"{it['median']:.1f} / {it['max']:.1f}" if it else "" for it in busy]
        cells += [f"{nodes['cpu_seconds']['median']:.0f}", f"{nodes['peak_rss_bytes']['max'] / 1e9:.1f}"]
        print("| " + " | ".join(map(str, cells)) + f" | {run['contigs_crc32']:08x} |")


def times_by_commit(pattern):
    times = {}
    for run in map(load, sorted(RESULTS.glob(pattern))):
        times.setdefault(run["commit"], {}).setdefault(run["hosts"], []).append(run["command_seconds"])
    return times


def points(times):
    return zip(*[(hosts, time) for hosts in times for time in times[hosts]])


def plot():
    import matplotlib.pyplot as plt

    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(6.4, 3.2), layout="constrained")
    weak = times_by_commit("weak-*.json")
    for commit, times in weak.items():
        axes.scatter(*points(times), s=14, zorder=3, label=f"each run of commit {commit}")
        axes.plot(list(times), [statistics.median(runs) for runs in times.values()])
    for commit, times in times_by_commit("slow-host-*.json").items():
        axes.scatter(*points(times), marker="x", color="grey", label=f"{commit}, with one very slow host")
    hosts = sorted({n for times in weak.values() for n in times})
    axes.set_xscale("log")
    axes.set_xticks(hosts, [f"{n}\n{n * 1.6:.0f} Gbases" for n in hosts])
    axes.minorticks_off()
    axes.set(ylim=0, ylabel="seconds, FASTQ to unitigs", xlabel="2-core hosts, each with 1.6 Gbases of reads")
    axes.legend(frameon=False, loc="lower right")
    figure.savefig(ROOT / "journal/scaling.svg", metadata={"Date": None})


def main(name=None, *arguments):
    commands = {command.__name__: command for command in (make, run, parts, truth, covered, placed, keep, table, plot)}
    commands[name](*arguments) if name in commands else sys.exit(__doc__)
