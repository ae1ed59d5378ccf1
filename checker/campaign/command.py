"""The command line."""

import argparse
import random
import shutil
import tempfile
from collections import Counter
from pathlib import Path

from blackbox.commands import BUILT
from blackbox.history import History, select
from blackbox.nodes import Stalled

from . import scenarios, verdict
from .stage import Stage
from .truth import CONTIGS, UNITIGS, Truth


def main():
    known = {scenario.__name__: scenario for scenario in scenarios.ALL}
    parser = argparse.ArgumentParser(description="Strikes a job of full size, in named scenarios.")
    option = parser.add_argument
    option("reads", nargs="+", type=Path, help="eight or more plain FASTQ files")
    option("--thresh", default=str(BUILT), help="the binary [target/release/thresh]")
    option("--seed", type=int, default=0, help="of the victims and the delays [0]")
    option("--nodes", type=int, default=64, help="a multiple of four, from 24 [64]")
    option("--only", default=",".join(known), help="[%(default)s]")
    option("--contigs", action="store_true", help="clean over two rounds of k, instead of unitigs")
    option("--digest", help="of the reference's results, to spare running it")
    option("--work", type=Path, default=tempfile.gettempdir(), help="where nodes run and logs stay")
    arguments = parser.parse_args()
    files = [file.resolve() for file in arguments.reads]
    assembly, kind = (CONTIGS, "contigs") if arguments.contigs else (UNITIGS, "unitigs")
    cache = arguments.work / f"thresh-{kind}.json"
    truth = Truth(arguments.thresh, files, assembly, cache, arguments.digest)
    passed = [_play(known[name], arguments, truth) for name in arguments.only.split(",")]
    print(f"{sum(passed)} of {len(passed)} scenarios kept every promise")
    return 0 if all(passed) else 1


def _play(scenario, arguments, truth):
    name = f"{scenario.__name__}-{arguments.seed}"
    folder = Path(tempfile.mkdtemp(prefix=f"thresh-{name}-", dir=arguments.work)).resolve()
    history = History(folder / "history.jsonl")
    stage = Stage(arguments.thresh, truth, arguments.nodes, folder, history, random.Random(name))
    try:
        scenario(stage)
    except Stalled as stalled:
        history.add("stalled", waiting_for=str(stalled))
    finally:
        stage.close()
    broken = verdict.check(history.events, truth)
    outcome = f"FAILED, see {folder}" if broken else "ok"
    print(f"{name}: {outcome}; {_tally(history.events)}", flush=True)
    for promise, seen in broken[:4]:
        print(f"    promise {promise}: {seen}", flush=True)
    all_but_the_logs = [*folder.glob("state-*"), *folder.glob("old-*"), *folder.glob("out*")]
    (folder / "reads.fq.gz").unlink(missing_ok=True)
    for unwanted in all_but_the_logs if broken else [folder]:
        shutil.rmtree(unwanted)
    return not broken


def _tally(events):
    """What a history exercised, so that a pass can be seen to mean something."""
    faults = Counter(fault["kind"] for fault in select(events, "fault"))
    noticed = Counter(it["phase"] for last in select(events, "settled") for it in last["noticed"])
    answers = sum(len(lookup["answers"]) for lookup in select(events, "lookup"))
    return (
        f"{events[-1]['at']:.0f} s, faults {dict(faults)}, noticed in {dict(noticed)}, "
        f"{len(select(events, 'saved'))} acknowledgements, {answers} answers"
    )
