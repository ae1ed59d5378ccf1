"""Holds the history of a scenario against the five promises. Pure."""

from blackbox.history import select
from blackbox.promises import FINISHED_OUT
from blackbox.workload import canonical


def check(events, truth):
    """Returns a list of (promise, what was seen). A closed stream is offered again only if both
    copies of a batch may be gone. So a lost batch shows as a job that does not finish, and one
    counted twice in the digest."""
    checks = [(2, streams_add_up), (3, lookups_are_exact), (4, outputs_are_right)]
    checks += [(4, only_the_killed_are_lost), (5, ends_well)]
    return [(promise, seen) for promise, each in checks for seen in each(events, truth)]


def streams_add_up(events, truth):
    for closed in select(events, "closed"):
        stream = closed["stream"]
        saved = {(it["ordinal"], it["reads"]) for it in select(events, "saved", stream=stream)}
        if len(saved) != closed["batches"] or sum(n for _, n in saved) != truth.reads[stream]:
            yield f"the acknowledgements of stream {stream} do not add up to its reads"


def lookups_are_exact(events, truth):
    for lookup in select(events, "lookup"):
        if lookup["answers"] != [[kmer, truth.counts[canonical(kmer)]] for kmer in lookup["asked"]]:
            yield f"the lookup at {lookup['at']} s gave a wrong count"


def outputs_are_right(events, truth):
    for output in select(events, "output"):
        if output["digest"] != truth.digest:
            yield f"the results at {output['at']} s have digest {output['digest']}"


def only_the_killed_are_lost(events, _truth):
    if not select(events, "only the killed may be lost"):
        return
    kills = [fault for fault in select(events, "fault") if fault["kind"].startswith("kill")]
    killed = {node for kill in kills for node in kill["nodes"]}
    for settled in select(events, "settled"):
        lost = [it["node"] for it in settled["noticed"] if it["node"] is not None]
        if sorted(lost) != sorted(killed):
            yield f"nodes {lost} were lost, though only {sorted(killed)} were killed"


def ends_well(events, truth):
    is_excused = False
    for event in events:
        kind, said = event["event"], event.get("said", "")
        if kind in ("excuse", "no excuse"):
            is_excused = kind == "excuse"
        elif kind == "node_exit" and event["code"] != 0:
            if not (said.startswith("error") and (is_excused or FINISHED_OUT in said)):
                yield f"node {event['node']} exited {event['code']}: {said}"
        elif kind == "panic":
            yield f"node {event['node']} broke an invariant: {said}"
        elif kind == "stalled":
            yield f"waited in vain for {event['waiting_for']}"
    if not select(events, "output"):
        yield "there are no contigs"
