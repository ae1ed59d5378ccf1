"""Measures what goes wrong only at scale, on up to 1,000 real processes that share this machine's cores.

Every run makes unitigs at k=31. Times include starting and ending the nodes.
"""

import random
from statistics import mean, median

from .limits import figure
from .losses import kill_in_turn
from .runs import MIB, unitigs


def assemble(bench, nodes, *options, profile="wheat", **how):
    return bench.assemble(bench.inputs.plain(profile), unitigs(), *options, nodes=nodes, **how)


def costs(run):
    return {"wall_s": run.wall, "user_s": run.user, "sys_s": run.system, "os_MiB": run.peak_rss / MIB}


def inserts(run):
    messages, size = sum(run.each("insert_messages")), sum(run.each("insert_message_bytes"))
    send = {"send_MiB": max(run.each("peak_send_buffer_bytes")) / MIB}
    return send | {"msg_KiB": size / max(messages, 1) / 1024, "B/kmer": size / run.report["kmers_total"]}


def resident(run):
    return {"max_MiB": max(run.each("peak_rss_bytes")) / MIB, "B/base": run.memory / run.report["bases"]}


def curve(bench):
    """what more nodes cost; the phases are start, ingest, scatter, count, link, join, publish and exit"""
    for nodes in bench.args.nodes or [1, 8, 64, 256, 1000]:
        run = assemble(bench, nodes)
        seconds = [run.report["phases"][0]["start_seconds"], *(it["seconds"] for it in run.report["phases"])]
        yield {
            "nodes": nodes,
            **costs(run),
            "messages": sum(run.each("messages")),
            "links": sum(run.each("connections")) // 2,
            "barrier_ms": 1000.0 * median(run.each("barrier_seconds")),
            "leader/s": sum(run.each("leader_messages")) / run.wall,
            **inserts(run),
            "phases": "/".join(f"{it:.1f}" for it in [*seconds, run.wall - sum(seconds)]),
        }


def kills(bench):
    """ten nodes are killed one after another"""
    for nodes in bench.args.nodes or [1000]:
        victims = random.Random(bench.args.seed).sample(range(nodes), 10)
        run = assemble(bench, nodes, meanwhile=lambda job: kill_in_turn(job, victims, bench.args.gap))
        yield {"nodes": nodes, "left": len(run.report["per_node"]), "faults": len(run.report["faults"]), **costs(run)}


def balance(bench):
    """the load of the busiest node over the mean, with very frequent k-mers and with uneven input"""
    for profile in bench.args.profiles or ["wheat", "skew", "hot", "motif", "sorted", "lopsided"]:
        for nodes in bench.args.nodes or [64, 1000]:
            run = assemble(bench, nodes, profile=profile)
            loads = {"bytes": run.each("received_bytes"), "work": run.each("inserts")}
            row = {"input": profile, "nodes": nodes} | {name: max(it) / mean(it) for name, it in loads.items()}
            yield row | costs(run) | inserts(run)


def buffers(bench):
    """the send buffer, from far too small to as good as unbounded"""
    for nodes in bench.args.nodes or [1000]:
        for budget in ["256K", "1M", "4M", "16M", "1G"]:
            run = assemble(bench, nodes, "--send-buffer", budget)
            yield {"nodes": nodes, "budget": budget, **costs(run), **inserts(run)}


def profiles(bench):
    """time and memory with very frequent k-mers, and with more errors"""
    for nodes in bench.args.nodes or [8]:
        for profile in bench.args.profiles or ["wheat", "skew", "noisy"]:
            run = assemble(bench, nodes, profile=profile)
            yield {"input": profile, "nodes": nodes, **costs(run), **resident(run)}


def memory(bench):
    """nodes that have a share of the memory that they would like, but not less than they need"""
    for nodes in bench.args.nodes or [8]:
        refusal = assemble(bench, nodes, memory=1, may_refuse=True).refusal
        least, liked = figure("needs at least", refusal, nodes), figure("would like", refusal, nodes)
        for limit in dict.fromkeys(max(least, it) for it in [4 * liked, liked, liked // 2, liked // 4]):
            run = assemble(bench, nodes, memory=limit)
            spilled = sum(run.each("spilled_bytes")) / 1e9
            yield {"nodes": nodes, "limit_MiB": limit, **resident(run), "spilled_GB": spilled, **costs(run)}


SUITES = [curve, kills, balance, buffers, profiles, memory]
