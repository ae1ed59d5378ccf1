"""Shows that the judge can fail: it doctors the records of sound runs, one lie at a time."""

import copy

from judge import judge


def first(events, kind, test=lambda it: True):
    return next(it for it in events if it["event"] == kind and test(it))


def exit_of(events, command, test=lambda it: it["code"] == 0):
    return first(events, "exit", lambda it: it["id"].startswith(command) and test(it))


def move_to_front(events, event):
    events.remove(event)
    events.insert(events.index(first(events, "all_sent")), event)


def miscount(events):
    answer = exit_of(events, "query")
    answer["stdout"] += "0"


def answer_early(events):
    answer = exit_of(events, "query")
    move_to_front(events, first(events, "start", lambda it: it["id"] == answer["id"]))
    move_to_front(events, answer)


def acknowledge_alone(events):
    ack = first(events, "print")
    events.insert(events.index(first(events, "no_acks")) + 1, copy.deepcopy(ack))


def acknowledge_other_reads(events):
    submit = first(events, "start", lambda it: it["command"] == "submit")
    events += [{**submit, "id": "rival", "lane": "B1"}, {"event": "print", "id": "rival", "line": "saved 0 400", "t": 0}]


def close_twice(events):
    acknowledge_other_reads(events)
    events.append({"event": "print", "id": "rival", "line": "closed 1", "t": 0})


def lose_batches(events):
    events.append({"event": "fault", "what": "kill", "nodes": [0], "t": 0})
    for exit in (it for it in events if it["event"] == "exit" and it["id"].startswith("assemble")):
        exit.update(code=75, last_words="error: batches 3 of stream `s` are on no live node")


def publish_twice(events):
    events.append(copy.deepcopy(first(events, "out")))
    events[-1]["results"]["files"]["contigs.fa"] = "other"


def remove_outs(events):
    events[:] = [it for it in events if it["event"] != "out"]


LIES = [
    (1, "lone", acknowledge_alone),
    (2, "control", lose_batches),
    (3, "control", acknowledge_other_reads),
    (5, "control", close_twice),
    (7, "control", lambda events: first(events, "out")["results"]["spectrum"].update({"1": "1"})),
    (8, "control", lambda events: events.remove(first(events, "print"))),
    (11, "control", miscount),
    (12, "control", answer_early),
    (14, "control", lambda events: first(events, "out")["results"]["files"].update({"scaffolds.fa": "other"})),
    (15, "control", publish_twice),
    (16, "control", lambda events: first(events, "out")["results"].update(repeated_contigs=1)),
    (19, "control", lambda events: exit_of(events, "assemble").update(code=75)),
    (20, "control", lambda events: exit_of(events, "assemble").update(code=75, last_words="")),
    (21, "control", lambda events: move_to_front(events, first(events, "out"))),
    (22, "control", lambda events: events.append({"event": "hang", "ids": ["assemble-0"]})),
    (23, "lone", remove_outs),
    (26, "control", remove_outs),
    (27, "control", lambda events: exit_of(events, "assemble").update(code=101)),
    (28, "control", lambda events: first(events, "end").update(has_notes=False)),
    (31, "control", lambda events: first(events, "end")["state"].update({"0": ["batches"]})),
    (31, "control", lambda events: first(events, "end").update(markers=[0])),
    (33, "control", remove_outs),
    (34, "control", lambda events: exit_of(events, "stop", lambda it: it["code"] != 0).update(code=0)),
]


def run(record):
    """`record` runs a seed of a family, and gives its events."""

    def serving(family):
        runs = (record(seed, family) for seed in range(1, 20))
        return next(it for it in runs if first(it, "job")["kind"] == "serve" and not any(judge(it).values()))

    records, failures = {family: serving(family) for family in ("control", "lone")}, []
    for promise, family, doctor in LIES:
        events = copy.deepcopy(records[family])
        doctor(events)
        if not judge(events).get(promise):
            failures.append(f"a breach of P{promise} is not seen")
    print("\n".join(failures) or f"{len(records)} sound records pass, and all {len(LIES)} doctored ones fail")
    return 1 if failures else 0
