"""Finds broken promises in a record. The numbers are those of the list of promises.

Each check yields a pair for every case that it could judge: the promise, and what was wrong or else None.
"""

import collections
import json

CHECKS = []
#: How long a node that has come back may take to be in the team again.
RETURN_SECONDS = 10


class History:
    """A record, sorted for the checks. Each process is its `start` event, with what it did later added."""

    def __init__(self, events):
        self.events, self.processes = events, {}
        #: The most disks that were lost before the job had time to make the loss good.
        self.lost_disks, lost = 0, set()
        for place, event in enumerate(events):
            event["place"], kind = place, event["event"]
            if kind == "start":
                all_sent = event if event.get("has_all") else None
                self.processes[event["id"]] = {**event, "exit": None, "prints": [], "all_sent": all_sent}
            elif kind == "print":
                self.processes[event["id"]]["prints"].append(event)
            elif kind in ("exit", "all_sent"):
                self.processes[event["id"]][kind] = event
            elif kind == "made_good":
                lost.clear()
            elif kind == "fault" and event["what"] == "disk":
                lost.update(event["nodes"])
                self.lost_disks = max(self.lost_disks, len(lost))
        self.outs = [it for it in self.of("out") if it["results"]]
        self.has_rivals = any(len({it["lane"] for it in self.runs("submit", job["job"])}) > 1 for job in self.of("job"))

    def of(self, kind):
        return [it for it in self.events if it["event"] == kind]

    def runs(self, command, job=None):
        return [it for it in self.processes.values() if it["command"] == command and job in (None, it["job"])]

    def ended(self, command, job=None):
        """Those that have exited by themselves."""
        return [it for it in self.runs(command, job) if it["exit"] and not it["exit"]["is_killed"]]

    def succeeded(self, command):
        return [it for it in self.ended(command) if code(it) == 0]

    def was_stopped(self, moment):
        return any(is_before(it, moment) and not it.get("is_stranger") for it in self.runs("stop"))

    def may_have_ended_without_a_node(self, job):
        """Whether some node has not succeeded, was out of reach at the first success, or had only just come back."""
        runs = self.runs("assemble", job)
        success = min((it["exit"] for it in runs if it["exit"] and code(it) == 0), key=lambda it: it["place"])
        last_runs = {it["node"]: it for it in runs if is_before(it, success)}
        size = next(it["size"] for it in self.of("job") if it["job"] == job)
        if len(last_runs) < size or any(not it["exit"] or code(it) != 0 for it in last_runs.values()):
            return True
        earlier = [it for it in self.events if is_before(it, success)]
        for fault, mending in (("cut", "heal"), ("pause", "unpause")):
            changes = [it for it in earlier if it.get("what") == fault or it["event"] == mending]
            if changes and (changes[-1]["event"] == "fault" or changes[-1]["t"] > success["t"] - RETURN_SECONDS):
                return True
        return len(runs) > size and any(it["t"] > success["t"] - RETURN_SECONDS for it in last_runs.values())

    def closings(self, job):
        """The lanes with which a client has been told that the stream is closed."""
        return {it["lane"] for it in self.runs("submit", job) if printed(it, "closed")}

    def truths(self, job, moment):
        """The answers that may be given at a moment: those for streams that were sent whole, unless a closing with
        other reads has ruled them out. A closing may have taken effect though its client has not heard of it."""
        whole = {it["lane"] for it in self.runs("submit", job) if it["all_sent"] and is_before(it["all_sent"], moment)}
        lanes = {None} | (whole & (self.closings(job) or whole))
        return [it for it in self.of("truth") if it["job"] == job and it["lane"] in lanes]

    def truth_of(self, out):
        return next((it for it in self.truths(out["job"], out) if it["files"] == out["results"]["files"]), None)

    def held_by(self, path, moment):
        """The assembly that this OUT held at that moment, if any."""
        earlier = [it for it in self.of("out") if it["path"] == path and is_before(it, moment)]
        return earlier[-1] if earlier and earlier[-1]["results"] else None

    def had_contigs(self, job, moment, grace=5):
        """Whether right contigs were in some OUT then. A disk that was destroyed in the last seconds still counts."""
        gone = [it for it in self.of("out") if not it["results"] and it["t"] < moment["t"] - grace]
        return any(
            out["job"] == job
            and is_before(out, moment)
            and self.truth_of(out)
            and not any(it["path"] == out["path"] and is_before(out, it) for it in gone)
            for out in self.outs
        )


def is_before(a, b):
    return a["place"] < b["place"]


def code(process):
    return process["exit"]["code"]


def last_words(process):
    return process["exit"]["last_words"]


def printed(submit, word):
    """The numbers that follow this word in a client's output."""
    return [int(it["line"].split()[1]) for it in submit["prints"] if it["line"].startswith(word)]


def tell(*processes):
    """Says how the first of these has ended."""
    return "".join(f"{it['id']} on host {it['host']} exited with {code(it)}: {last_words(it)[:240]}" for it in processes[:1])


def unless(is_kept, complaint):
    return None if is_kept else complaint


def check(function):
    CHECKS.append(function)
    return function


@check
def a_lone_node_acknowledges_nothing(history):
    marks = history.of("no_acks")
    for on, off in zip(marks[::2], marks[1::2]):
        acks = [it["line"] for it in history.of("print") if is_before(on, it) and is_before(it, off)]
        yield 1, unless(not acks, f"{acks[:1]} was printed while no two nodes could work together")


@check
def batches_outlive_one_disk(history):
    """This can be judged only if nothing was sent twice."""
    acks = history.of("print")
    has_crashed = acks and any(it["what"] == "kill" and is_before(acks[0], it) for it in history.of("fault"))
    if has_crashed and history.lost_disks <= 1 and len(history.runs("submit")) == 1:
        losses = [it for it in history.ended("assemble") if "on no live node" in last_words(it)]
        is_kept = history.succeeded("assemble") or not losses
        promise = 6 if history.of("made_good") else 2
        yield promise, unless(is_kept, f"batches are lost, with one disk or none: {tell(*losses[-1:])}")


@check
def acknowledged_batches_are_assembled(history):
    for truth in filter(None, map(history.truth_of, history.outs if history.lost_disks <= 1 else [])):
        for submit in history.runs("submit", truth["job"]):
            # A lane that is cut short shares its batches with the whole one, as far as it goes.
            is_same_sample = submit["lane"][:2] == truth["lane"][:2]
            lost = [it for it in printed(submit, "saved") if not is_same_sample or it > truth["batches"]]
            yield (
                3,
                unless(
                    not lost,
                    f"{len(lost)} batches of {submit['lane']} were acknowledged to {submit['id']}, "
                    f"but the contigs are of {truth['lane']}",
                ),
            )


@check
def a_stream_is_closed_once(history):
    for job in (it["job"] for it in history.of("job")):
        closings = history.closings(job)
        if closings:
            yield 5, unless(len(closings) == 1, f"the stream was closed with each of {sorted(closings)}")
        if history.has_rivals and not history.lost_disks:
            last = [it for it in history.ended("submit") if it["lane"] == history.runs("submit")[0]["lane"]][-1:]
            is_blocked = not closings and any("other reads" in last_words(it) for it in last)
            yield 4, unless(not is_blocked, f"the stream is open, and its first reads are refused: {tell(*last)}")


@check
def submit_tells_the_truth(history):
    for submit in history.ended("submit"):
        saved = sorted(printed(submit, "saved"))
        is_whole = printed(submit, "closed") == [len(saved)] and saved == list(range(len(saved)))
        yield 8, unless(is_whole or code(submit) != 0, f"{submit['id']} succeeded without each batch and the closing")
        is_refused = "other reads" in last_words(submit)
        yield 8, unless(history.has_rivals or not is_refused, f"the same reads are refused: {tell(submit)}")
        if submit["is_torn"]:
            yield 24, unless(code(submit) == 1, f"an input that ends within a read was taken: {tell(submit)}")


@check
def lookups_are_late_and_exact(history):
    for query in (it for it in history.ended("query") if it["exit"]["stdout"] or code(it) == 0):
        asked = [it for it in query["arguments"] if not it.strip("ACGT")]
        answer, truths = query["exit"]["stdout"], history.truths(query["job"], query["exit"])
        yield 12, unless(truths, f"{query['id']} answered {answer[:36]!r} before its job was sent all its reads")
        if truths:
            right = ["\n".join(f"{kmer}\t{truth['counts'][kmer]}" for kmer in asked) for truth in truths]
            yield 11, unless(answer in right, f"{query['id']} gave a wrong count")


@check
def results_are_the_references(history):
    for out in history.outs:
        path, results, truths = out["path"], out["results"], history.truths(out["job"], out)
        yield 21, unless(truths, f"{path} has contigs, though its job was never sent all its reads")
        yield 14, unless(history.truth_of(out), f"{path} is not the reference's result for this job's reads")
        yield 16, unless(not results["repeated_contigs"], f"{path} has a contig twice")
        counted = [it for it in truths if it.get("spectrum") in (None, results["spectrum"])]
        is_exact = any(it["reads"] == results["reads"] for it in counted)
        yield 7, unless(is_exact, f"{path} has not the number of reads and the spectrum that were counted apart")
        if history.truth_of(out) and any(history.of("job")[0]["lanes"]):
            yield 9, unless(is_exact, f"{path} has not each file once")
    for job in {it["job"] for it in history.outs}:
        kinds = {it["results"]["files"]["contigs.fa"]: it["path"] for it in history.outs if it["job"] == job}
        yield 15, unless(len(kinds) == 1, f"one job has published different contigs in {sorted(kinds.values())}")


@check
def one_fault_is_survived(history):
    for claim, end in zip(history.of("survivable"), history.of("unaided_end")):
        needed = [it for it in history.ended("assemble") if it["node"] not in claim["victims"]]
        needed += [it for it in history.ended("query") if it.get("is_final") and not history.was_stopped(it["exit"])]
        needed += history.ended("submit") if not history.succeeded("submit") else []
        failures = [it for it in needed if code(it) != 0 and is_before(it["exit"], end)]
        yield 19, unless(not failures, f"one fault was too much: {tell(*failures)}")


@check
def the_same_command_resumes(history):
    if history.of("fault") and not history.has_rivals:
        for end in history.of("concluded"):
            has_finished = any(it["job"] == end["job"] for it in history.outs)
            last = history.ended("assemble")[-1:]
            yield 23, unless(has_finished, f"all was mended, and yet the job never finished: {tell(*last)}")
        for rerun in history.of("rerun")[:1]:
            again = [it for it in history.ended("assemble") if is_before(rerun, it)][: history.of("job")[0]["size"]]
            again.sort(key=code)
            yield 23, unless(any(code(it) == 0 for it in again), f"the same command does not resume: {tell(*again)}")
    for retry in history.of("retry"):
        again = sorted((it for it in history.ended("assemble") if is_before(retry, it)), key=code)
        yield 27, unless(any(code(it) == 0 for it in again), f"exit 75 promised a resume, but {tell(*again)}")


@check
def exits_are_true(history):
    hangs = [name for it in history.of("hang") for name in it["ids"]]
    yield 22, unless(not hangs, f"{hangs} did not end")
    for process in (it for it in history.processes.values() if it["exit"] and not it["exit"]["is_killed"]):
        yield 27, unless(code(process) in (0, 1, 75), f"a crash: {tell(process)}")
    for node in history.ended("assemble"):
        if code(node) != 0:
            yield 20, unless(last_words(node).startswith("error: "), f"a failure without a reason: {tell(node)}")
            continue
        own = history.held_by(node["out"], node["exit"])
        yield 26, unless(history.had_contigs(node["job"], node["exit"]), f"its contigs do not exist: {tell(node)}")
        yield 26, unless(not own or own["job"] == node["job"], f"its OUT holds another assembly: {tell(node)}")


@check
def folders_are_left_in_order(history):
    for end in history.of("end"):
        yield 28, unless(end["has_notes"], "a file of the user's has gone from an OUT")
        last_runs = {it["node"]: it for it in history.runs("assemble", end["job"]) if is_before(it, end)}
        for node in (node for node, run in last_runs.items() if run["exit"] and code(run) == 0):
            left = end["state"].get(str(node))
            yield 31, unless(not left, f"node {node} has succeeded and left {left}")
            if node in end["markers"] and len(history.of("job")) == 1:
                yield (
                    31,
                    unless(
                        history.may_have_ended_without_a_node(end["job"]),
                        f"node {node} has left a marker, though no node was missing at the end",
                    ),
                )
    for job in (it["job"] for it in history.of("job") if "--force" in it["options"]):
        is_replaced = any(it["job"] == job for it in history.outs)
        for old in (it for it in history.outs if it["job"] != job):
            is_kept = history.held_by(old["path"], history.events[-1]) is old
            yield 29, unless(is_kept or is_replaced, f"the assembly in {old['path']} has gone, and none was made")


@check
def other_commands_tell_the_truth(history):
    for run in history.ended("check"):
        out = history.held_by(run["out"], run)
        is_right = bool(out and history.truth_of({**out, "job": run["job"]}))
        yield 30, unless(is_right == (code(run) == 0), f"{run['out']} is {'right' * is_right or 'wrong'}, but {tell(run)}")
    for run in history.succeeded("status") if len(history.of("job")) == 1 else []:
        if json.loads(run["exit"]["stdout"])["published"]:
            is_true = any(is_before(out, run["exit"]) for out in history.outs)
            yield 33, unless(is_true, f"{run['id']} says `published`, but no contigs have appeared")


@check
def only_the_user_stops_a_job(history):
    for stranger in (it for it in history.ended("stop") if it.get("is_stranger")):
        yield 34, unless(code(stranger) != 0, "a client with another secret has stopped the job")
    serving = {it["job"] for it in history.of("job") if it["kind"] == "serve"}
    for node in (it for it in history.succeeded("assemble") if it["job"] in serving):
        yield 13, unless(history.was_stopped(node["exit"]), f"nobody had stopped the job, but {tell(node)}")


@check
def named_jobs_are_not_mixed(history):
    jobs = history.of("job")
    if len(jobs) == 2 and jobs[0]["name"] != jobs[1]["name"]:
        findings = [*lookups_are_late_and_exact(history), *results_are_the_references(history)]
        mixed = next((complaint for _, complaint in findings if complaint), None)
        yield 32, mixed and f"the jobs have different names, yet {mixed}"


def judge(events):
    """Gives, for each promise that the record could show, what was wrong. An empty list means that it was kept."""
    history, verdict = History(events), collections.defaultdict(list)
    for function in CHECKS:
        for promise, complaint in function(history):
            verdict[promise] += [complaint] if complaint else []
    return dict(sorted(verdict.items()))


def read_record(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]
