"""Estimates what designs against the tail would gain. Usage: bench/run designs RUN.json...

Each run needs the figures of its steps. Those say when half of the hosts, nine tenths and the last were done, so all that
follows is a model. `journal/what-is-left-of-the-tail.md` explains it.
"""

import json
import sys
from dataclasses import dataclass, fields
from pathlib import Path

from .steps import table

# The phases whose steps work on what a host already holds.
RESIDENT = ("join", "clean", "extend", "spell")
# The steps that only pass news between neighbours in the graph.
ROUNDS = ("glue.rs", "passes.rs", "connect.rs", "open_ends.rs", "routes.rs", "chains.rs")
SMALL_BYTES = 20e6
SMALL_SECONDS = 0.1
# The part of the tail that the slowest pair of hosts still has, in two runs that were traced host by host.
TAIL_OF_PAIRS = 0.22
THREE_HOPS_SECONDS = 0.01
REMEMBERED_STEPS = 10


@dataclass
class Step:
    phase: str
    place: str
    seconds: float
    half_done: float
    most_done: float
    last_done: float
    sent_bytes: int
    last_node: int
    cause: str

    @property
    def is_small(self) -> bool:
        return self.phase in RESIDENT and self.sent_bytes < SMALL_BYTES and self.half_done < SMALL_SECONDS

    @property
    def is_round(self) -> bool:
        return self.phase in RESIDENT and any(it in self.place for it in ROUNDS)


def two_hosts(steps: list[Step], link: float) -> dict[str, float]:
    """A step then waits for the faster host of the slowest pair, and each host has the work of two."""
    gain = sum((1 - TAIL_OF_PAIRS) * (it.last_done - it.most_done) - it.half_done for it in steps if it.is_small)
    state = sum(it.sent_bytes for it in steps if it.phase in RESIDENT and not it.is_small)
    work = sum(it.half_done for it in steps if it.phase in RESIDENT and not it.is_small)
    return {
        "Two hosts for small steps, if the second had the state for nothing": gain,
        "The same, with the large steps between them delivered twice": gain - state / link,
        "The same, with those worked on twice": gain - work,
    }


def neighbours_together(steps: list[Step]) -> dict[str, float]:
    """The rounds become tasks, which have the tail of a large step. Finding the neighbours takes as long as labelling the chains."""
    large = [it for it in steps if it.phase in RESIDENT and not it.is_small]
    stretch = sum(it.seconds for it in large) / sum(it.half_done for it in large)
    gain = sum(it.seconds - stretch * it.half_done for it in steps if it.is_round)
    labelling = sum(it.seconds for it in steps if "chains.rs" in it.place)
    moving = max(it.seconds for it in steps if it.phase == "clean")
    return {
        "Neighbours on one host, if that cost nothing and no edge left a host": gain,
        "The same, with one labelling and one move for cleaning, and one for extending": gain - 2 * (labelling + moving),
    }


def steady_relays(steps: list[Step]) -> dict[str, float]:
    """Blames relays for all that a small step takes after its last arrival, and for every host that begins one late."""

    def delay(step: Step) -> float:
        late = step.last_done - step.most_done if step.cause == "step-before" else 0
        return late + max(step.seconds - step.last_done - THREE_HOPS_SECONDS, 0)

    def is_foreseen(at: int) -> bool:
        return steps[at].last_node in [it.last_node for it in steps[at - REMEMBERED_STEPS : at]]

    stolen = [at for at, it in enumerate(steps) if it.phase in RESIDENT and it.cause == "stolen"]
    bound = sum(delay(it) for it in steps if it.is_small)
    return {
        "No relay or barrier of a small step is ever late": bound,
        "The same, as far as a stolen host had been last in the ten steps before": bound
        * sum(map(is_foreseen, stolen))
        / len(stolen),
    }


def gains(path: str) -> dict[str, float]:
    timing = json.loads(Path(path).read_text())["timing"]
    steps = [Step(*(it[field.name] for field in fields(Step))) for it in timing["steps"]]
    inventory = [it for it in steps if "ingest/mod.rs" in it.place][1]
    return {
        **two_hosts(steps, timing["limit"]["link_bytes_per_second"]),
        **neighbours_together(steps),
        **steady_relays(steps),
        "The job goes on while the last copies of batches travel": inventory.seconds,
        "No step after counting has a tail": sum(
            it.last_done - it.most_done for it in steps[max(at for at, it in enumerate(steps) if it.phase == "count") + 1 :]
        ),
    }


def main(*paths: str) -> None:
    runs = [gains(path) for path in paths] or sys.exit(__doc__)
    rows = ([design, *(f"{run[design]:.1f}" for run in runs)] for design in runs[0])
    table(["Seconds gained", *(Path(path).stem for path in paths)], rows)
