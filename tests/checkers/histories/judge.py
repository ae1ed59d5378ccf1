"""Holds a record against the promises. It looks at nothing but the record."""

import math
import re
from collections.abc import Callable

OTHER_READS = re.compile("other reads|cannot be added to|has no batch|more has been saved|cannot read the list")
CHANGED = re.compile("has changed|changed while")


def judge(events):
    """Gives the breaches as (promise, text), and how often each promise was put to the test."""
    breaches, tested, waived = [], {}, set()

    def demand(promise, holds, text):
        tested[promise] = tested.get(promise, 0) + 1
        if not holds and promise not in waived:
            breaches.append((promise, text))

    of = lambda kind: [it for it in events if it["event"] == kind]
    plan, starts, exits = events[0], {it["id"]: it for it in of("start")}, {it["id"]: it for it in of("exit")}
    if not of("end"):
        return [("harness", "the record has no end")], tested
    runs = lambda role: [(it, exits[it["id"]]) for it in starts.values() if it["role"] == role and it["id"] in exits]
    signals = lambda id, *numbers: [it for it in of("signal") if it["id"] == id and it["signal"] in numbers]
    end, mild, faults, outs = of("end")[0], plan["mild"], of("fault"), [it for it in of("out") if it["result"]]
    rack = {it["host"]: it["rack"] for it in starts.values() if it["role"] == "node"}
    published = outs[0]["t"] if outs else float("inf")
    harms = [it for it in of("disk") if it["how"] in ("empty", "old", "rot", "clean")]
    # Not promised: every disk that knew of a batch is lost or old. Each member syncs a binding, so that takes most hosts.
    amnesia = not mild and 2 * len({it["host"] for it in harms}) >= len(plan["rack_of"])
    tag = " (most disks were harmed)" * amnesia

    # Documented: a job whose every disk is gone is refused under srun, or beside its own result.
    if amnesia and any(re.search("no task finds any|holds a finished", it["last"]) for _, it in runs("node")):
        waived.update(["P23", "P27"])

    # Acknowledgements
    bound = {}
    for it in of("saved"):
        name, client = (it["stream"], it["ordinal"]), starts[it["id"]]
        lost = {
            h["host"]
            for h in harms
            if client["t"] - 0.1 <= h["t"] <= it["t"] or h["how"] in ("rot", "clean") and it["t"] - 30 <= h["t"] <= it["t"]
        }
        holders = set(it["holders"]) | lost
        if it["t"] < published:
            demand("P1", len(holders) >= 2, f"{name} was acknowledged at {it['t']} and is synced on hosts {it['holders']}")
            if (
                plan["copies"] == 3
                and len(plan["rack_of"]) - len({h for f in faults if f["t"] < it["t"] for h in f["hosts"]}) >= 3
            ):
                demand(
                    "P42", len(holders) >= 3, f"{name} was acknowledged at {it['t']} under --copies 3 on hosts {it['holders']}"
                )
            is_waived = any(f["what"] == "gone" and f["t"] < it["t"] for f in faults)
            if len(set(plan["rack_of"])) > 1 and not is_waived:
                demand(
                    "P1 racks",
                    len({rack[h] for h in holders}) >= 2,
                    f"{name} was acknowledged at {it['t']} in one rack, on {it['holders']}",
                )
        demand(
            "P3",
            bound.setdefault(name, it["digest"]) == it["digest"] or amnesia,
            f"{name} was acknowledged with two sets of reads",
        )
    for start, exit in runs("submit"):
        ordinals = [it["ordinal"] for it in of("saved") if it["id"] == start["id"]]
        demand("P8", ordinals == list(range(len(ordinals))), f"{start['id']} printed {ordinals}")
        if exit["code"] == 0:
            closings = [it["batches"] for it in of("closed") if it["id"] == start["id"]]
            demand(
                "P8",
                len(ordinals) == len(start["batches"]) and closings == [len(ordinals)] * start["close"],
                f"{start['id']} succeeded with part of its reads",
            )
        elif OTHER_READS.search(exit["last"]):
            rivals = [
                it
                for it in starts.values()
                if it.get("stream") == start["stream"] and it["lane"] != start["lane"] and it["t"] < exit["t"]
            ]
            demand("P4", rivals, f"{start['id']} was refused, though no other reads were offered: {exit['last']}")
            winners = {it["lane"] for it in of("closed") if it["stream"] == start["stream"] and it["t"] < start["t"]}
            demand(
                "P4",
                start["lane"] not in winners or amnesia,
                f"{start['id']} was refused the reads that closed its stream: {exit['last']}",
            )
        if mild and exit["code"] >= 0 and exit["t"] < published and not OTHER_READS.search(exit["last"]):
            demand("P19 clients", exit["code"] == 0, f"{start['id']} failed: {exit['last']}")
    closed = {}
    for it in of("closed"):
        demand(
            "P5",
            closed.setdefault(it["stream"], it)["lane"] == it["lane"] or amnesia,
            f"stream {it['stream']} was closed with two sets of reads",
        )

    # Results and lookups must be of reads that agree with all acknowledgements, and that some client has asked to close.
    batches = {it["lane"]: it["batches"] for it in starts.values() if it["role"] == "submit"}
    fits = lambda stream, lane: (
        all(batches[lane][n : n + 1] == [digest] for (s, n), digest in bound.items() if s == stream)
        and closed.get(stream, {"lane": lane})["lane"] == lane
    )
    truths = [it for it in of("truth") if amnesia or all(fits(*choice) for choice in it["streams"].items())]
    streams = [it for it, (way, _) in plan["inputs"].items() if way == "stream"]
    may_be_closed = lambda t: all(
        any(it.get("stream") == s and it["close"] and it["t"] < t for it in starts.values()) for s in streams
    )
    promise = {"count": "P59", "matrix": "P60"}.get(plan["kind"], "P14")
    for it in outs:
        result = it["result"]
        demand(
            promise,
            any(t["files"] == result["files"] for t in truths),
            f"the result in {it['place']} is wrong{tag}: {result['files']}",
        )
        if plan["kind"] != "matrix":
            demand("P7", any(t["reads"] == result["reads"] for t in truths), f"{result['reads']} reads were counted{tag}")
        demand("P15", result["files"] == outs[0]["result"]["files"], f"one job gave two results{tag}")
        if "twice" in result:
            demand("P16", not result["twice"], "a contig was written twice")
        if streams:
            demand("P21", may_be_closed(it["t"]), "a result appeared while a stream was open")
    stopped = min([exit["t"] for _, exit in runs("stop") if exit["code"] == 0], default=float("inf"))
    for start, exit in runs("query"):
        if exit["answers"] or exit["code"] == 0:
            demand("P11", any(t["answers"] == exit["answers"] for t in truths), f"{start['id']} got wrong counts{tag}")
            demand("P12", may_be_closed(exit["t"]), f"{start['id']} was answered while a stream was open")
        if start["t"] > stopped:
            demand(
                "P13", not exit["answers"], f"{start['id']} was answered {start['t'] - stopped:.1f} s after `stop` had succeeded"
            )
        elif mild and exit["t"] < min([it["t"] for it, _ in runs("stop")], default=float("inf")):
            demand("P83", exit["code"] == 0, f"{start['id']} failed: {exit['last']}")
    for start, exit in runs("status"):
        if (status := exit.get("status")) and status["phase"] != "start" and not amnesia:
            stale = [it for it in status["open_streams"] if it in closed and closed[it]["t"] < start["t"]]
            demand("P33", not stale or not mild, f"{start['id']} calls {stale} open after their closing")
            demand("P33", not status["saved"] or may_be_closed(exit["t"]), f"{start['id']} says `saved` while a stream is open")
    for start, exit in runs("stop"):
        demand("P33", exit["code"] == 0, f"`stop` failed: {exit['last']}")

    # How nodes end
    touched = lambda start: any(start["rank"] in it["ranks"] for it in faults)
    for start, exit in runs("node"):
        code, id = exit["code"], f"{start['id']} (rank {start['rank']})"
        demand("P27", code in (0, 1, 75) or signals(start["id"], -code), f"{id} ended with {code}: {exit['last']}")
        if code == 0:
            demand("P26", published <= exit["t"], f"{id} succeeded without a result")
        is_refusal = any(it["t"] < exit["t"] for it in of("replaced")) and CHANGED.search(exit["last"])
        if (
            code == 1
            and exit["t"] < published
            and not is_refusal
            and not (runs("abort") and "stopped by a client" in exit["last"])
        ):
            demand("P27", False, f"{id} exited with 1, though its command was sound{tag}: {exit['last']}")
        if mild and not touched(start):
            demand("P19", code == 0, f"{id}, which no fault touched, ended with {code}: {exit['last']}")
        for it in signals(start["id"], 15):
            demand("P49", exit["t"] - it["t"] < 25 or not mild, f"{id} took {exit['t'] - it['t']:.0f} s to leave")
    for it in of("left"):
        if it["was_whole"] and it["heirs"] and not it["is_done"]:
            demand(
                "P49", not it["stranded"], f"hosts {it['hosts']} left at SIGTERM with the only copies of batches {it['stranded']}"
            )
    demand("P22", not end["alive"], f"{end['alive']} never ended")
    demand(
        "P19" if mild else "P23",
        outs and len(of("attempt")) <= (1 if mild else 2),
        f"{len(of('attempt'))} attempts gave {len(outs)} results{tag}",
    )
    if (
        not mild
        and len(of("attempt")) == 2
        and not any(it["code"] > 0 and it["t"] < of("attempt")[0]["t"] + 20 for _, it in runs("node"))
    ):
        demand(
            "P23",
            False,
            f"the job did not go on though all was mended{tag}: {[it['last'] for _, it in runs('node') if it['code'] > 0][:1]}",
        )
    if mild:
        demand(
            "P6",
            not of("not whole") or any(it["what"] in ("disk", "pause", "link", "cut", "rot", "clean") for it in faults),
            "nodes or copies were not back 25 s after a fault",
        )
    last = {start["rank"]: (start, exit) for start, exit in runs("node")}
    if all(exit["code"] == 0 for _, exit in last.values()) and not end["alive"]:
        left = [rank for rank, (start, _) in last.items() if end["reads_left"].get(str(rank)) == start["host"]]
        said = lambda rank: any(
            it["id"] == last[rank][0]["id"] and re.search("WARN.*(kept|keeps|stay|cannot use)", it["line"]) for it in of("log")
        )
        demand("P31", all(map(said, left)), f"all nodes succeeded, and ranks {left} still have saved reads")
    if any(exit["code"] == 0 for _, exit in last.values()):
        first = min(exit["t"] for _, exit in runs("node") if exit["code"] == 0)
        places = {place for place, result in {it["place"]: it["result"] for it in of("out")}.items() if result}
        since = min([it["t"] for it, _ in runs("stop")], default=published - 0.5)
        places |= {f"disk{it['host']}" for it in harms if it["t"] > since and it["how"] in ("empty", "old")}
        demand("P26", places, f"nodes succeeded from {first} on, and no OUT has a result")
        if plan["out"] == "local" and any(way in ("stream", "pipe") for way, _ in plan["inputs"].values()):
            demand("P77", len(places) >= 2 or end["reads_left"], f"the saved reads are gone, and the result is only in {places}")
    if "sample" in plan:
        judge_genome(events, truths, demand)
    return breaches, tested


def judge_genome(events: list[dict], truths: list[dict], demand: Callable[[str, object, str], None]) -> None:
    """The promises about HiFi reads, chromosomes, URLs and the copies that travel behind the work."""
    of = lambda kind: [it for it in events if it["event"] == kind]
    plan, faults, outs = events[0], of("fault"), [it for it in of("out") if it["result"]]
    nodes, ended = {it["id"]: it for it in of("start") if it["role"] == "node"}, {it["id"]: it["t"] for it in of("exit")}
    for it in outs:
        result = it["result"]
        for promise, applies, names in [
            ("P123", "h" in plan["inputs"], ["contigs.fa", "contigs.tsv", "alternates.fa", "graph.gfa", "spectrum.tsv"]),
            ("P124", "c" in plan["inputs"], ["scaffolds.fa", "scaffolds.agp", "doubts.tsv", "contacts.pairs"]),
            ("P125", "r" in plan["inputs"], ["scaffolds.fa", "scaffolds.agp", "doubts.tsv"]),
            ("P127", any(way in ("url", "signed", "s3") for way, _ in plan["inputs"].values()), list(result["files"])),
        ]:
            wrong = [[name for name in names if t["files"].get(name) != result["files"].get(name)] for t in truths]
            if applies:
                demand(promise, [] in wrong, f"{min(wrong, key=len, default='all')} in {it['place']} are wrong")
        demand("P95", any(t["figures"] == result["figures"] for t in truths), f"run.json has other figures: {result['figures']}")
        if result["flaw"] is not None:
            demand("P126", not result["flaw"], f"the scaffolds in {it['place']} are unsound: {result['flaw']}")
        for replaced in of("replaced"):
            makers = [node for id, node in nodes.items() if node["t"] < outs[0]["t"] < ended.get(id, math.inf) + 1]
            may_be_old = any(node["t"] < replaced["t"] for node in makers)
            demand(
                "P128",
                any(t["files"] == result["files"] and (t["is_new"] or may_be_old) for t in truths),
                f"the result is not of one version of {replaced['lane']} that its nodes were given",
            )
    for it in of("secrets"):
        shown = it["files"] + [line["line"] for line in of("log") if it["word"] in line["line"]]
        demand("P129", not shown, f"a URL's secret is in {shown}")
    for it in of("copies"):
        demand("P130", not it["lacking"], f"`status` said `saved`, and {it['lacking']} batches were synced on too few hosts")

    # The graph has its three copies before the reads are placed.
    if plan["mild"] and faults and all(it["what"] in ("kill", "replace", "loss", "withdrawal") for it in faults):
        lost = {host for it in faults for host in it["hosts"]}
        phase = {1: "anchor", 2: "anchor"}.get(len(lost))
        if any(it["phase"] == phase and it["t"] < faults[0]["t"] for it in of("phase")):
            again = [it for it in of("phase") if it["phase"] == "clean" and it["t"] > faults[0]["t"]]
            again = [it for it in again if nodes[it["id"]]["host"] not in lost]
            demand("P131", not again, f"hosts {lost} were lost after `{phase}` had begun, and the graph was cleaned again")
