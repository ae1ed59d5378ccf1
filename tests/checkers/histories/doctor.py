"""Shows that the judge catches doctored records. Each forgery is made in every sound record that it fits."""

import copy
from collections.abc import Callable

from judge import judge


def first(events, kind, test=lambda it: True):
    return next(it for it in events if it["event"] == kind and test(it))


result = lambda e: first(e, "out", lambda it: it["result"])
need = lambda condition: next(iter([0] * bool(condition)))


def forgeries():
    answered = lambda e: first(e, "exit", lambda it: it.get("answers"))
    start_of = lambda e, it: first(e, "start", lambda s: s["id"] == it["id"])

    def early_ack(e):
        return first(e, "saved", lambda it: not any(f["event"] in ("fault", "out") and f["t"] <= it["t"] for f in e))

    def again(e, it, **changes):
        e.insert(e.index(it) + 1, {**copy.deepcopy(it), **changes})

    def one_rack(e):
        racks = e[0]["rack_of"]
        need(max(racks) and racks.count(1) > 1)
        early_ack(e)["holders"] = [host for host, rack in enumerate(racks) if rack == 1]

    def other_bytes(*kinds):
        def forge(e):
            need(e[0]["kind"] in kinds)
            files = result(e)["result"]["files"]
            files[next(iter(files))] = "0"

        return forge

    def late_answer(e):
        stop = first(e, "exit", lambda it: it["id"].startswith("stop") and it["code"] == 0)
        start_of(e, answered(e))["t"] = stop["t"] + 5

    def refuse_only_client(e):
        need(all("." not in it.get("lane", "") for it in e))
        first(e, "exit", lambda it: it["id"].startswith("submit")).update(code=1, last="submitted before with other reads")

    def fail_sound_node(e):
        need(e[0]["mild"])
        touched = {rank for it in e if it["event"] == "fault" for rank in it["ranks"]}
        first(e, "exit", lambda it: it["id"].startswith("node") and start_of(e, it)["rank"] not in touched)["code"] = 75

    def one_result(e):
        need(e[0]["out"] == "local" and not any(it["event"] == "disk" for it in e) and first(e, "closed"))
        place = result(e)["place"]
        e[:] = [it for it in e if it["event"] != "out" or it["place"] == place]
        first(e, "end")["reads_left"] = {}

    def no_result(e):
        first(e, "exit", lambda it: it["id"].startswith("node") and it["code"] == 0)
        e[:] = [it for it in e if it["event"] != "out"]

    def leave_reads(e):
        need(
            all(it["code"] == 0 for it in e if it["event"] == "exit" and it["id"].startswith("node"))
            and e[0].get("launcher") == "peers"
        )
        first(e, "end")["reads_left"] = {str(rank): host for rank, host in enumerate(e[0]["host_of"])}

    return [
        ("P1", "an acknowledged batch is synced on one host", lambda e: early_ack(e).update(holders=[0])),
        ("P1 racks", "or in one rack", one_rack),
        ("P42", "or on two hosts under --copies 3", lambda e: need(e[0]["copies"] == 3) or early_ack(e).update(holders=[0, 1])),
        (
            "P3",
            "other reads are acknowledged in its place",
            lambda e: need(e[0]["mild"]) or again(e, first(e, "saved"), digest="0"),
        ),
        ("P7", "it is not in the result", lambda e: need(e[0]["mild"] and result(e)) or first(e, "saved").update(digest="0")),
        ("P4", "the only client is refused", refuse_only_client),
        ("P5", "a stream is closed twice", lambda e: need(e[0]["mild"]) or again(e, first(e, "closed"), lane="z")),
        (
            "P6",
            "copies are not restored",
            lambda e: (
                need(e[0]["mild"] and all(it["what"] == "kill" for it in e if it["event"] == "fault"))
                or e.append({"event": "not whole"})
            ),
        ),
        (
            "P7",
            "a read counts twice",
            lambda e: need(e[0]["kind"] != "matrix") or result(e)["result"].update(reads=result(e)["result"]["reads"] + 1),
        ),
        (
            "P8",
            "an acknowledgement is skipped",
            lambda e: e.remove(first(e, "saved", lambda it: it["id"] == first(e, "closed")["id"])),
        ),
        ("P11", "a count is wrong", lambda e: answered(e).update(answers="0")),
        ("P12", "a lookup is answered too early", lambda e: first(e, "closed") and answered(e).update(t=0)),
        ("P13", "or after the stop", late_answer),
        ("P14", "the contigs are others", other_bytes("assemble", "serve", "unitigs")),
        ("P59", "the table is another", other_bytes("count")),
        ("P60", "the matrix is another", other_bytes("matrix")),
        ("P15", "a second host has another result", lambda e: again(e, result(e), result={**result(e)["result"], "files": {}})),
        ("P16", "a contig is there twice", lambda e: result(e)["result"].update(twice=1)),
        ("P19", "a sound node fails", fail_sound_node),
        ("P21", "a result comes before the closing", lambda e: first(e, "closed") and result(e).update(t=0)),
        ("P22", "a node hangs", lambda e: first(e, "end").update(alive=["node-0"])),
        ("P23", "a mended job gives nothing", lambda e: need(not e[0]["mild"]) or no_result(e)),
        ("P26", "exit 0 without a result", no_result),
        ("P27", "a node panics", lambda e: first(e, "exit", lambda it: it["id"].startswith("node")).update(code=101)),
        ("P31", "success leaves saved reads", leave_reads),
        (
            "P33",
            "status says `saved` too early",
            lambda e: (
                need(e[0]["mild"] and first(e, "closed"))
                or first(e, "exit", lambda it: it.get("status", {}).get("saved")).update(t=0)
            ),
        ),
        (
            "P49",
            "SIGTERM strands a batch",
            lambda e: first(e, "left", lambda it: it["was_whole"] and it["heirs"] and not it["is_done"]).update(stranded=[3]),
        ),
        ("P77", "a stream's result is on one host", one_result),
    ]


def forgeries_of_genomes() -> list[tuple[str, str, Callable]]:
    def other_file(lane: str, name: str) -> Callable:
        return lambda e: (
            need(lane in e[0]["inputs"] and e[0]["kind"] != "count") or result(e)["result"]["files"].update({name: "0"})
        )

    def other_bytes_of_url(e: list[dict]) -> None:
        need(any(way in ("url", "signed", "s3") for way, _ in e[0]["inputs"].values()))
        result(e)["result"]["files"]["contigs.fa"] = "0"

    def old_version(e: list[dict]) -> None:
        e.append({"event": "replaced", "t": -1, "lane": "h"})
        result(e)["result"]["files"] = first(e, "truth", lambda it: not it["is_new"])["files"]

    def refusal(e: list[dict]) -> None:
        need(not any(it["event"] == "replaced" for it in e))
        first(e, "exit", lambda it: it["id"].startswith("node")).update(t=0, code=1, last="it has changed")

    def logged_secret(e: list[dict]) -> None:
        e.append({"event": "log", "id": "node-0", "line": f"cannot read ?{first(e, 'secrets')['word']}"})

    def cleaned_again(e: list[dict]) -> None:
        need(e[0]["mild"])
        anchor = first(e, "phase", lambda it: it["phase"] == "anchor")
        other = next(it for it in e[0]["host_of"] if it != first(e, "start", lambda it: it["id"] == anchor["id"])["host"])
        e[:] = [it for it in e if it["event"] != "fault"]
        e.append({"event": "fault", "t": anchor["t"] + 1, "what": "loss", "hosts": [other], "ranks": []})
        e.append({**anchor, "t": anchor["t"] + 2, "phase": "clean"})

    return [
        ("P123", "the contigs of HiFi reads are others", other_file("h", "contigs.fa")),
        ("P124", "a contact is another", other_file("c", "contacts.pairs")),
        ("P125", "the order along a relative is another", other_file("r", "scaffolds.agp")),
        ("P126", "the AGP is unsound", lambda e: result(e)["result"].update(flaw="a base is in two scaffolds")),
        ("P95", "a contact counts twice in run.json", lambda e: result(e)["result"]["figures"].append(1)),
        ("P127", "a URL gives other contigs", other_bytes_of_url),
        ("P128", "a replaced object gives its old result", old_version),
        ("P27", "an unchanged object is refused", refusal),
        ("P129", "a file has a signature", lambda e: first(e, "secrets").update(files=["run.json"])),
        ("P129", "or a log", logged_secret),
        ("P130", "a saved batch has one copy", lambda e: e.append({"event": "copies", "lacking": 1})),
        ("P131", "one lost host takes the graph with it", cleaned_again),
    ]


def try_forgeries(records):
    """Gives each forgery, with whether it was caught in each record that it fits."""
    sound, outcomes = [it for it in records if not judge(it)[0]], {}
    for promise, text, forge in forgeries_of_genomes() if "sample" in records[0][0] else forgeries():
        caught = outcomes[f"{promise}: {text}"] = []
        for record in sound:
            events = copy.deepcopy([it for it in record if it["event"] != "log"])
            try:
                forge(events)
            except StopIteration:
                continue
            caught.append(promise in dict(judge(events)[0]))
    return outcomes


def doctor(records):
    """Gives whether any forgery was missed, or fits no record."""
    outcomes = try_forgeries(records)
    for forgery, caught in outcomes.items():
        print(f"{forgery}: caught in {sum(caught)} of {len(caught)}")
    return not all(caught and all(caught) for caught in outcomes.values())
