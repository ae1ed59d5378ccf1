#!/usr/bin/env python3
"""Measures what goes wrong only at scale, on real processes that share this machine's cores.

    cargo build --release
    bench/scale/scale.py --inputs /dev/shm/reads --scratch /var/tmp/scale --megabases 100 curve remedies

Every run makes unitigs at k=31, and must match `thresh reference`. Times include starting and ending the nodes.
"""

import argparse
import statistics
from pathlib import Path

from jobs import MIB, Bench

REMEDIES = ["combining", "splitting", "weighing"]


def times(run):
    return {"wall_s": run.wall, "user_s": run.user, "sys_s": run.system}


def inserts(run):
    messages, size = run.total("insert_messages"), run.total("insert_message_bytes")
    return {"msg_KiB": size / max(messages, 1) / 1024, "B/kmer": size / run.report["kmers_total"]}


def resident(run):
    total = run.total("peak_rss_bytes")
    return {"max_MiB": run.most("peak_rss_bytes") / MIB, "os_MiB": run.peak_rss / MIB, "B/base": total / run.report["bases"]}


def prepare(bench, args):
    """Makes the inputs and the reference's digests, and runs nothing else."""
    for profile in args.profiles or ["wheat"]:
        yield {"input": profile, "digest": bench.expected(profile)}


def curve(bench, args):
    """What more nodes cost. The phases are start, ingest, scatter, count, link, join, publish and exit."""
    for nodes in args.nodes or [1, 8, 64, 256, 1000]:
        run = bench.run("wheat", nodes)
        yield {
            "nodes": nodes,
            **times(run),
            "messages": run.total("messages"),
            "links": run.total("connections") // 2,
            "barrier_ms": 1000 * statistics.median(run.each("barrier_seconds")),
            "leader/s": run.total("leader_messages") / run.wall,
            "os_MiB": run.peak_rss / MIB,
            "send_MiB": run.most("peak_send_buffer_bytes") / MIB,
            **inserts(run),
            "phases": "/".join(f"{seconds:.1f}" for seconds in run.timeline()),
        }


def kills(bench, args):
    """Ten nodes are killed one after another."""
    for nodes in args.nodes or [1000]:
        run = bench.run("wheat", nodes, kills=10, gap=args.gap)
        left, faults = len(run.report["per_node"]), len(run.report["faults"])
        yield {"nodes": nodes, "left": left, "faults": faults, **times(run), "os_MiB": run.peak_rss / MIB}


def remedies(bench, args):
    """The busiest owner over the mean, with all remedies for hot k-mers off and on."""
    for profile in args.profiles or ["wheat", "skew", "hot", "motif", "sorted", "lopsided"]:
        for nodes in args.nodes or [64, 1000]:
            yield balance(bench, profile, nodes, REMEDIES)
            yield balance(bench, profile, nodes, [])


def each_remedy(bench, args):
    """The same, with one remedy off at a time."""
    for profile in args.profiles or ["skew"]:
        for nodes in args.nodes or [64, 1000]:
            yield from (balance(bench, profile, nodes, [remedy]) for remedy in REMEDIES)


def balance(bench, profile, nodes, without):
    # Without a remedy, the busiest node may not fit in its share of the machine.
    run = bench.run(profile, nodes, *(["--without", ",".join(without), "--memory", "2G"] if without else []))
    return {
        "input": profile,
        "nodes": nodes,
        "without": "all" if without == REMEDIES else ",".join(without) or "-",
        "bytes": run.imbalance("received_bytes"),
        "work": run.imbalance("inserts"),
        "wall_s": run.wall,
        "B/kmer": inserts(run)["B/kmer"],
        "os_MiB": run.peak_rss / MIB,
    }


def routing(bench, args):
    """Direct sending against two hops."""
    for nodes in args.nodes or [16, 32, 64, 128, 256, 1000]:
        for hops, without in [(1, "relaying"), (2, "direct-sending")]:
            run = bench.run("wheat", nodes, "--without", without, "--memory", "1G")
            yield {"nodes": nodes, "hops": hops, **times(run), **inserts(run), "os_MiB": run.peak_rss / MIB}


def buffers(bench, args):
    """The send budget, from starved to as good as unbounded."""
    for nodes in args.nodes or [1000]:
        for budget in ["256K", "1M", "4M", "16M", "1G"]:
            run = bench.run("wheat", nodes, "--send-buffer", budget, "--memory", "2G")
            peak = run.most("peak_send_buffer_bytes") / MIB
            yield {"nodes": nodes, "budget": budget, "send_MiB": peak, **times(run), **inserts(run)}


def profiles(bench, args):
    """Time and memory with hot k-mers, and with more errors."""
    for nodes in args.nodes or [8]:
        for profile in args.profiles or ["wheat", "skew", "noisy"]:
            run = bench.run(profile, nodes)
            yield {"input": profile, "nodes": nodes, **times(run), **resident(run)}


def memory(bench, args):
    """Nodes with a share of the memory that they would like."""
    for nodes in args.nodes or [8]:
        liked = bench.liked("wheat", nodes)
        for limit in [4 * liked, liked, liked // 2, liked // 4]:
            run = bench.run("wheat", nodes, "--memory", f"{limit}M")
            spilled = run.total("spilled_bytes") / 1e9
            yield {"nodes": nodes, "limit_MiB": limit, **resident(run), "spilled_GB": spilled, **times(run)}


STUDIES = {it.__name__: it for it in [prepare, curve, kills, remedies, each_remedy, routing, buffers, profiles, memory]}


def print_table(rows):
    """Prints each row as soon as it is measured."""

    def cell(value):
        return f"{value:.{0 if value >= 100 else 1 if value >= 10 else 2}f}" if isinstance(value, float) else str(value)

    for number, row in enumerate(rows):
        if number == 0:
            print(*row)
        print(*(cell(value).rjust(len(name)) for name, value in row.items()), flush=True)


def main():
    studies = "\n".join(f"  {name:12} {study.__doc__}" for name, study in STUDIES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=studies, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("studies", nargs="+", choices=STUDIES, metavar="STUDY")
    parser.add_argument("--inputs", type=Path, required=True, help="holds folders like wheat100; missing ones are made")
    parser.add_argument("--scratch", type=Path, required=True, help="for state folders and output; should be on disk")
    parser.add_argument("--megabases", type=int, default=100, help="the size of the genome")
    parser.add_argument("--nodes", type=lambda text: [int(it) for it in text.split(",")], help="such as 8,1000")
    parser.add_argument("--profiles", type=lambda text: text.split(","), help="such as wheat,skew")
    parser.add_argument("--gap", type=float, default=5, help="seconds between kills")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--thresh", type=Path, default=Path(__file__).parents[2] / "target/release/thresh")
    args = parser.parse_args()
    bench = Bench(args.thresh, args.inputs, args.scratch, args.megabases, args.seed)
    for study in args.studies:
        print(f"== {study}, {args.megabases} Mb")
        print_table(STUDIES[study](bench, args))


if __name__ == "__main__":
    main()
