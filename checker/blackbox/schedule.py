"""What goes wrong in one run: a pure function of the seed.

A schedule is a series of episodes. An episode waits for a moment in the job's life, injects one or
two overlapping faults, heals them and lets the job settle. At most one of the two costs a disk, so
the promises demand that the job finish, unless the schedule's ending takes that away.
"""

import random
from dataclasses import dataclass

MOMENTS = ("start", "ingest", "first close", "last close", "published")
LAYOUTS = [(1, 1)] + 3 * [(1, 1, 1), (1, 1, 1, 1), (1, 1, 1, 1, 1), (2, 2, 2), (2, 1, 2, 1)]
LAYOUTS += [(3, 1, 1), (1,) * 7]


@dataclass
class Fault:
    kind: str  # a method of faults.Faults
    target: str  # node, leader, host or leader's host
    disk: str  # after a crash: own, old, corrupt, empty, or gone for good with its node
    seconds: float  # until the next step


@dataclass
class Episode:
    moment: str
    delay: float
    faults: list


@dataclass
class Schedule:
    seed: int
    hosts: list  # by rank
    workload: dict
    assembly: list  # options
    batch_size: str
    shared_out: bool
    episodes: list
    ending: str  # finish; overwhelm: too many disks go; abandon: a client dies for good
    serve: bool  # if not, there are no lookups, and faults can fall on the job's own exit

    @property
    def pause_limit(self):
        """Longer than any episode, unless it is meant to run out."""
        return 60 if self.ending == "finish" else 15


def draw(seed):
    dice = random.Random(f"schedule {seed}")
    layout = dice.choice(LAYOUTS)
    hosts = [f"host{host}" for host, nodes in enumerate(layout) for _ in range(nodes)]
    if dice.random() < 0.5:
        dice.shuffle(hosts)
    k, assembly = _assembly(dice)
    streams = ["a", "b", "c"][: dice.choice([2, 2, 3])]
    ending = dice.choices(["finish", "overwhelm", "abandon"], [85, 11, 4])[0]
    return Schedule(
        seed=seed,
        hosts=hosts,
        workload=dict(seed=seed, reads=dice.randrange(2000, 6000), streams=streams, k=k),
        assembly=assembly,
        batch_size=dice.choice(["2K", "4K", "4K", "16K"]),
        shared_out=dice.random() < 0.5,
        episodes=_episodes(dice, len(layout)) if ending == "finish" else [],
        ending=ending,
        serve=ending == "overwhelm" or dice.random() < 0.75,
    )


def _assembly(dice):
    """The first k, and the options. With none, thresh chooses a series of k from the reads."""
    k = dice.choice([15, 21, 31, 33, 63])
    return dice.choice(
        [
            (k, ["--unitigs", "-k", str(k), "--min-count", str(dice.choice([1, 2, 3]))]),
            (k, ["--unitigs", "-k", str(k), "--min-count", "2"]),
            (21, ["-k", "21,33,55"]),
            (None, []),
        ]
    )


def _episodes(dice, hosts):
    # A client that resubmits would make good a lost batch, so half of the schedules have none.
    kinds = 5 * ["crash"] + 2 * ["pause", "partition"] + ["one_way", "blackout", "solitude"]
    client_kinds = dice.choice([[], 2 * ["kill_client", "conflict"] + ["twin"]])
    moments = dice.choices(MOMENTS, [1, 8, 5, 0, 3], k=dice.randint(1, 3))
    if dice.random() < 0.8:
        moments.append("last close")
    episodes, two_nodes = [], hosts == 2
    for moment in sorted(moments, key=MOMENTS.index):
        disks = ["own"]
        if moment != "start" and (hosts >= 3 or two_nodes):
            disks += ["empty", "empty", "old", "corrupt"] + (2 * ["gone"] if hosts >= 3 else [])
        faults = [_fault(dice, kinds, disks)]
        if dice.random() < 0.4:
            faults.append(_fault(dice, kinds, ["own"]))
        if client_kinds and moment != "start":
            earliest = 0 if moment == "ingest" else 1  # the other moments are too brief to share
            faults.insert(dice.randint(earliest, len(faults)), _fault(dice, client_kinds, ["own"]))
        hosts -= any(fault.disk == "gone" for fault in faults)
        episodes.append(Episode(moment, _delay(dice, moment), faults))
    return episodes


def _fault(dice, kinds, disks):
    kind = dice.choice(kinds)
    # Silence is noticed after a few seconds, so draw from both sides of that.
    seconds = dice.choice([dice.uniform(0, 0.3), dice.uniform(0.3, 3), dice.uniform(3, 7)])
    return Fault(
        kind=kind,
        target=dice.choice(["node", "node", "leader", "host", "leader's host"]),
        disk=dice.choice(disks) if kind == "crash" else "own",
        seconds=round(seconds, 3),
    )


def _delay(dice, moment):
    """The phases after ingest pass in 10 to 300 ms, so delays are drawn evenly by magnitude."""
    longest = {"start": 0.5, "ingest": 2, "first close": 0.02, "last close": 0.25, "published": 0.5}
    return round(longest[moment] / 100 ** dice.random(), 4)
