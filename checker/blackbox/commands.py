"""The command line: random schedules here, or `record` and `check` for a job elsewhere."""

import argparse
import shlex
import shutil
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from . import director, history, network, promises, recorder, schedule
from .history import select
from .nodes import describe_results

BUILT = Path(__file__).resolve().parents[2] / "target/release/thresh"
LINES_SHOWN = 60


def main():
    arguments = _parser().parse_args()
    return arguments.command(arguments)


def _parser():
    parser = argparse.ArgumentParser(description="Checks thresh's five promises from outside.")
    parser.set_defaults(command=run_schedules)
    option = parser.add_argument
    option("--thresh", default=str(BUILT), help="the binary [target/release/thresh]")
    option("--schedules", type=int, default=8, help="how many to run [8]")
    option("--first-seed", type=int, default=0, help="they have consecutive seeds [0]")
    option("--seeds", type=_numbers, help="run these instead, as in 3,17")
    option("--jobs", type=int, default=4, help="how many at once; they mostly wait [4]")
    option("--work", help="where nodes run, and failed schedules stay [the temporary folder]")
    option("--keep", action="store_true", help="also keep the folders of schedules that pass")
    option("--no-partitions", action="store_true", help="stay on loopback")
    commands = parser.add_subparsers(title="for a job on other hosts")
    _record_parser(commands.add_parser("record", help="be its clients, and write a history"))
    _check_parser(commands.add_parser("check", help="hold a history against the promises"))
    return parser


def _record_parser(parser):
    parser.set_defaults(command=record)
    option = parser.add_argument
    option("history", help="the file to write")
    option("--peers", required=True, help="as given to the nodes")
    option("--secret-file", required=True)
    option("--assembly", default="", help="the nodes' assembly options: --assembly='-k 21,33'")
    option("--streams", default="a,b", help="the nodes' --stream names [a,b]")
    option("--seed", type=int, default=0, help="of the reads [0]")
    option("--reads", type=int, default=50_000, help="of 100 bases, in all [50000]")
    option("--seconds", type=float, default=30, help="over which they are submitted [30]")
    option("--patience", type=float, default=180, help="seconds to wait after that [180]")
    option("--stop", action="store_true", help="stop the job after the last lookup")


def _check_parser(parser):
    parser.set_defaults(command=check)
    option = parser.add_argument
    option("history")
    option("--sha256", action="append", default=[], help="of each contigs.fa found on any host")
    option("--out", action="append", default=[], type=Path, help="or a copy of a finished OUT")
    option("--exit-codes", type=_numbers, default=[], help="of nodes that ended by themselves")
    option("--expect", choices=["finish", "fail", "either"], help="what the faults imply [finish]")


def _numbers(text):
    return [int(number) for number in text.split(",") if number]


def run_schedules(arguments):
    partitions = not arguments.no_partitions and network.can_partition()
    if not partitions:
        print("partitions are skipped: they need network namespaces, ip and nft")
    first = arguments.first_seed
    seeds = arguments.seeds or range(first, first + arguments.schedules)
    tally, failed = Counter(), []
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = {pool.submit(_run_one, arguments, seed, partitions): seed for seed in seeds}
        for run in as_completed(runs):
            broken, seen, folder = run.result()
            tally += seen
            print(f"seed {runs[run]}: {f'FAILED, see {folder}' if broken else 'ok'}", flush=True)
            _print_broken(broken)
            if broken:
                failed.append(runs[run])
                _print_evidence(folder)
    for name, number in sorted(tally.items()):
        print(f"{number:10}  {name}")
    print(f"{len(seeds) - len(failed)} of {len(seeds)} schedules kept every promise")
    if failed:
        print(f"run the others again with --seeds {','.join(map(str, sorted(failed)))}")
    return 1 if failed else 0


def _run_one(arguments, seed, partitions):
    folder = Path(tempfile.mkdtemp(prefix=f"thresh-seed-{seed}-", dir=arguments.work)).resolve()
    events = director.play(arguments.thresh, schedule.draw(seed), folder, partitions)
    broken = promises.check(events)
    if not broken and not arguments.keep:
        shutil.rmtree(folder)
    return broken, _tally(events), folder


def _tally(events):
    """What a history exercised, so that a pass can be seen to mean something."""
    seen = Counter()
    for fault in select(events, "fault"):
        disk = f", disk {fault['disk']}" if "disk" in fault else ""
        seen[f"fault: {fault['kind']}{disk}"] += 1
    for settled in select(events, "settled")[-1:]:
        seen.update(f"noticed by the job in: {fault['phase']}" for fault in settled["noticed"])
    seen["acknowledgements"] = len(select(events, "saved"))
    seen["conflicts refused"] = len(select(events, "client_exit", conflicting=True, code=1))
    seen["k-mers looked up"] = sum(len(lookup["answers"]) for lookup in select(events, "lookup"))
    seen["jobs with contigs" if select(events, "output") else "jobs without contigs"] = 1
    return seen


def _print_broken(broken):
    shown = Counter()
    for promise, seen in broken:
        shown[promise] += 1
        if shown[promise] <= 3:
            print(f"    promise {promise}: {seen}", flush=True)


def _print_evidence(folder):
    """The folder does not outlive a machine that is made for one run."""
    events = history.load(folder / "history.jsonl")
    story = [str(event)[:300] for event in events if event["event"] not in ("saved", "lookup")]
    logs = {log.name: log.read_text().splitlines() for log in sorted(folder.glob("node-*.log"))}
    for name, lines in {"history.jsonl": story, **logs}.items():
        print(f"--- {name}", *lines[-LINES_SHOWN:], sep="\n", flush=True)


def record(arguments):
    streams = arguments.streams.split(",")
    finished = recorder.record(
        arguments.thresh,
        arguments.peers,
        arguments.secret_file,
        description=dict(seed=arguments.seed, reads=arguments.reads, streams=streams, k=None),
        assembly=shlex.split(arguments.assembly),
        seconds=arguments.seconds,
        patience=arguments.patience,
        stop=arguments.stop,
        path=arguments.history,
    )
    print("the job published" if finished else "the job did not publish in time")
    return 0


def check(arguments):
    """Adds what was gathered from the hosts afterwards to the end of the history."""
    events = history.load(arguments.history)
    job = select(events, "job")[0]
    if arguments.expect or job["ending"] == "unknown":
        job["ending"] = arguments.expect or "finish"
    gathered = [dict(event="output", sha256=digest) for digest in arguments.sha256]
    gathered += [dict(event="output", **describe_results(out)) for out in arguments.out]
    gathered += [dict(event="node_exit", node="?", code=code) for code in arguments.exit_codes]
    events += [dict(event, at=events[-1]["at"]) for event in gathered]
    broken = promises.check(events)
    _print_broken(broken)
    print("FAILED" if broken else f"every promise was kept: {dict(_tally(events))}")
    return 1 if broken else 0
