"""Holds a history against the five promises. Pure: events in, broken promises out.

1. An acknowledged batch is on two nodes, on two hosts, and survives the loss of any one.
2. Every count is exact, and each read counts once.
3. A lookup after the barrier sees every insert.
4. Finished contigs are the reference's, whatever failed.
5. If too much is lost the job fails loudly, with no contigs. Otherwise it is only delayed.
"""

import math
from collections import Counter

from .history import select
from .workload import Workload, canonical, count_kmers

FINISHED_OUT = "holds a finished assembly"


def check(events):
    """Returns a list of (promise, what was seen), empty if all were kept."""
    job = select(events, "job")[0]
    workload = Workload(**job["workload"])
    checks = [
        (1, acknowledged_by_two_hosts),
        (1, saved_batches_stay),
        (2, each_read_in_one_batch),
        (2, totals_are_exact),
        (3, lookups_are_exact),
        (3, nothing_before_the_barrier),
        (4, contigs_are_the_reference),
        (4, unitigs_hold_each_solid_kmer_once),
        (5, ends_are_honest),
        (1 if _disk_losses(events) else 5, finishes_when_it_must),
    ]
    return [(promise, seen) for promise, each in checks for seen in each(events, job, workload)]


def acknowledged_by_two_hosts(events, job, workload):
    """Between a batch's first offer and its acknowledgement, nodes of two hosts must have run."""
    naps = _naps(events)
    for stream in workload.streams if job["hosts"] else []:
        offers, end = select(events, "offered", stream=stream), 0
        for ordinal, saved in sorted(_first_acknowledgements(events, stream).items()):
            end += saved["reads"]
            offered = next((offer["at"] for offer in offers if offer["reads"] >= end), 0)
            asleep = {rank for rank, fell, woke in naps if fell < offered and saved["at"] < woke}
            awake = {host for rank, host in enumerate(job["hosts"]) if rank not in asleep}
            if len(awake) < 2:
                yield f"batch {ordinal} of {stream} was acknowledged while only {awake} ran"


def saved_batches_stay(events, job, workload):
    """A job that takes other content for an acknowledged batch has lost it or overwritten it."""
    for saved in select(events, "saved", altered=True):
        yield f"batch {saved['ordinal']} of {saved['stream']} was saved again with other content"


def each_read_in_one_batch(events, job, workload):
    for stream, reads in workload.streams.items():
        first = _first_acknowledgements(events, stream)
        for saved in select(events, "saved", stream=stream, altered=False):
            if saved["reads"] != first[saved["ordinal"]]["reads"]:
                yield f"batch {saved['ordinal']} of {stream} changed its size"
        for closed in select(events, "closed", stream=stream):
            total = sum(saved["reads"] for saved in first.values())
            if sorted(first) != list(range(closed["batches"])) or total != len(reads):
                yield f"{stream} was closed with {total} of its {len(reads)} reads acknowledged"


def totals_are_exact(events, job, workload):
    for output in select(events, "output"):
        if "totals" not in output:
            continue
        totals = dict(
            reads=len(workload.reads),
            bases=sum(map(len, workload.reads)),
            kmers_total=sum(workload.counts.values()),
            kmers_distinct=len(workload.counts),
        )
        if output["totals"] != totals:
            yield f"run.json has {output['totals']}, not {totals}"
        spectrum = {count: kmers for count, kmers in output["spectrum"] if kmers}
        if spectrum != Counter(workload.counts.values()):
            yield "spectrum.tsv is not the spectrum of the reads"


def lookups_are_exact(events, job, workload):
    """The job answers only after its barrier, so every answer must be the final count."""
    for lookup in select(events, "lookup"):
        answers, at = lookup["answers"], lookup["at"]
        if [kmer for kmer, _ in answers] != lookup["asked"]:
            yield f"the lookup at {at} s was answered for other k-mers than it named"
        for kmer, count in answers:
            if count != (truth := workload.counts[canonical(kmer)]):
                yield f"the lookup at {at} s gave {count} for {kmer}, which occurs {truth} times"
                break


def nothing_before_the_barrier(events, job, workload):
    ends = [select(events, "ended", stream=stream) for stream in workload.streams]
    complete = max(ended[0]["at"] if ended else math.inf for ended in ends)
    for result in select(events, "lookup") + select(events, "output"):
        if result["at"] < complete:
            yield f"{result['event']} at {result['at']} s, before every stream had ended"


def contigs_are_the_reference(events, job, workload):
    reference = select(events, "reference")[0]["sha256"]
    for digest in {output["sha256"] for output in select(events, "output")} - {reference}:
        yield f"contigs.fa has digest {digest[:12]}, and the reference's has {reference[:12]}"


def unitigs_hold_each_solid_kmer_once(events, job, workload):
    """Guards against a reference that is wrong in the same way as the cluster."""
    options = job["assembly"]
    least = dict(zip(options, options[1:])).get("--min-count", "auto")
    if "--unitigs" in options and least != "auto":
        records = select(events, "reference")[0]["contigs"].split(">")[1:]
        found = count_kmers(("".join(record.split("\n")[1:]) for record in records), workload.k)
        solid = {kmer: 1 for kmer, count in workload.counts.items() if count >= int(least)}
        if found != solid:
            yield "the reference's unitigs do not hold each solid k-mer exactly once"


def ends_are_honest(events, job, workload):
    """Exit 0 means contigs, failure says why, and nothing crashes or hangs."""
    exits, outputs = select(events, "node_exit"), select(events, "output")
    for ended in exits:
        node, code, said = ended["node"], ended["code"], ended.get("said")
        if code == 0 and not outputs:
            yield f"node {node} exited 0, and there are no contigs"
        if code != 0 and said is not None and not said.startswith("error"):
            yield f"node {node} exited {code} with no explanation: {said}"
    for panic in select(events, "panic"):
        yield f"node {panic['node']} broke an invariant: {panic['said']}"
    for stalled in select(events, "stalled"):
        if stalled.get("running") and not must_finish(events, job):
            yield f"nodes {stalled['running']} neither finished nor gave up"
    if job["ending"] == "fail" and outputs:
        yield "there are contigs, though the job had to fail"
    if not outputs and not exits:
        yield "there are no contigs, and no node said that the job had failed"


def finishes_when_it_must(events, job, workload):
    if not must_finish(events, job):
        return
    for ended in select(events, "node_exit"):
        if ended["code"] != 0 and not _excused(events, job, ended):
            yield f"node {ended['node']} gave up on survivable faults: {ended.get('said')}"
    for stalled in select(events, "stalled"):
        yield f"no progress after survivable faults: waited in vain for {stalled['waiting_for']}"
    if not select(events, "output"):
        yield "no contigs, though every fault was survivable"
    elif job["serve"] and not select(events, "lookup"):
        yield "no lookup was answered, though every fault was survivable"


def must_finish(events, job):
    """Whether the clients kept trying, and the job lost one host's disks at most between rests."""
    if job["ending"] != "finish":
        return False
    damaged = set()
    for event in events:
        if event["event"] == "settled":
            damaged.clear()
        elif _disk_losses([event]):
            damaged.update(job["hosts"][rank] for rank in event["nodes"])
        if len(damaged) > 1:
            return False
    return True


def _excused(events, job, ended):
    """A node may find that the job has published and exited, or refuse to overwrite its OUT."""
    if "said" not in ended:
        return True  # gathered from afar, where it is not known whom the faults hit
    outputs = select(events, "output")
    came_late = not job["serve"] and outputs and outputs[0]["at"] < ended["at"]
    return came_late or FINISHED_OUT in ended["said"]


def _disk_losses(events):
    return [fault for fault in select(events, "fault") if fault.get("disk", "own") != "own"]


def _first_acknowledgements(events, stream):
    saved = select(events, "saved", stream=stream, altered=False)
    return {event["ordinal"]: event for event in reversed(saved)}


def _naps(events):
    """The spans (rank, from, to) in which a node certainly did not run."""
    naps, fell = [], {}
    for event in events:
        for rank in event["nodes"] if event["event"] in ("asleep", "awake") else []:
            if event["event"] == "asleep":
                fell.setdefault(rank, event["at"])
            elif rank in fell:
                naps.append((rank, fell.pop(rank), event["at"]))
    return naps + [(rank, at, math.inf) for rank, at in fell.items()]
