"""Carries out one job of a run: python job.py RUN RULE SAMPLE THREADS MEMORY_MB LOG"""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import files
import runs
import stamps
import verdicts
from panel import REFUSED, Job, Panel, disowning, merged_samples, missing
from program import THRESH
from receipts import Origin, compressed
from stamps import digest

# The plan is for one process, but a job has up to eight, and Snakemake's own beside them.
EXTRA_MB = 600
# thresh is given so much of a job's memory.
USABLE_PERCENT = 90
# Only the second of these exit codes is worth another attempt, which resumes the job.
REFUSAL, INTERRUPTION = 1, 75
ATTEMPTS = 3
# With `_ctg`, that is the longest prefix that contigs may have.
MOST_LETTERS = 28
WITHDRAWN = Path("matrix/kmers.table.withdrawn")


def memory_mb(plan: str, most_mb: int) -> int:
    """What to request for a sample. One whose reads gave no plan gets only enough for its job to say what is wrong."""
    text = Path(plan).read_text()
    planned = json.loads(text)["memory_bytes"] if text else 1e9
    return min(most_mb, int(planned / 1e4 / USABLE_PERCENT) + EXTRA_MB)


def plan(panel: Panel, sample: str, log: Path) -> None:
    limits = ["--nodes", "1", "--threads", str(panel.settings["threads"]), "--memory", "1000T"]
    job = panel.job("assemble", sample)
    command = [THRESH, "plan", "--json", *limits, *panel.option("genome_size"), *job.reference, *job.inputs]
    with files.create(log) as messages:
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=messages, text=True, check=False)
    if done.returncode not in (0, REFUSAL):
        sys.exit(f"thresh has ended with {done.returncode}")
    # The first is for the user to read.
    for path in (Path("plans", f"{sample}.json"), Path(panel.run, "plan", sample)):
        files.write(path, done.stdout)


def run_thresh(panel: Panel, job: Job, arguments: list[str], log: Path) -> str:
    """Gives the reason if thresh refuses the job. That does not fail the rule, or else Snakemake would make no matrix or report."""
    earlier = tuple(compressed(job.folder).values())
    try:
        origin = Origin(digest(job.options), digest(job.inputs), [stamps.take(it, panel.seen) for it in job.reads], earlier)
    except OSError as error:
        # thresh would go on with what an interrupted job has saved, which may be of reads that were replaced.
        return f"cannot read {error.filename}: {error.strerror}; restore it, or mend the sheet"
    command = [THRESH, *arguments, "-o", str(job.folder), *job.options, "--force", "--run-id", json.dumps(origin)]
    with files.create(log) as messages:
        for _ in range(ATTEMPTS):
            if (code := subprocess.call(command, stderr=messages)) != INTERRUPTION:
                break
        if code not in (0, REFUSAL):
            sys.exit(f"thresh has ended with {code}")
        messages.seek(0)
        return f"{''.join(messages.read().splitlines()[-1:])} (see {log})" if code else ""


def process(panel: Panel, job: Job, limits: list[str], log: Path) -> None:
    """Assembles or counts a sample."""
    arguments = [job.rule, *limits, *job.reference, *job.inputs]
    if job.rule == "assemble":
        stem = job.sample if len(job.sample) <= MOST_LETTERS else f"{job.sample[: MOST_LETTERS - 9]}-{digest([job.sample])[:8]}"
        has_prefix = any(it.startswith("--prefix") for it in job.options)
        arguments += ["--job-name", job.sample] + ([] if has_prefix else ["--prefix", f"{stem}_ctg"])
    if scratch := panel.settings["scratch"]:
        # Another panel may have the same scratch folder, and a sample of the same name.
        arguments += ["--state-dir", f"{scratch}/thresh-{digest([os.getcwd()])}-{job.rule}-{job.sample}"]
    reason = "" if runs.is_done_by_another(panel, job) else run_thresh(panel, job, arguments, log)
    if not reason or runs.is_done_by_another(panel, job):
        reason = ""
        runs.forget_refusal(job)
    # Reads that are gone say nothing against the sample's table.
    elif not missing(job):
        is_withdrawn = withdraw_matrix_with(job.sample)
        files.write(job.folder / REFUSED, f"{reason}\n" + (disowning(job) if panel.has_result(job) else ""))
        reason += f"; the matrix had this sample, and is set aside as {WITHDRAWN} until the next merge" * is_withdrawn
    files.write(panel.outcome(job), reason)


def withdraw_matrix_with(sample: str) -> bool:
    """A refused sample is in no matrix, though this run may not merge. The matrix is not deleted, since its tables may be gone."""
    files.ensure_own_links(WITHDRAWN.parent)
    with suppress(FileNotFoundError):
        if sample in merged_samples():
            WITHDRAWN.with_suffix("").replace(WITHDRAWN)
            return True
    return False


def merge(panel: Panel, limits: list[str], log: Path) -> None:
    """A sample that is refused once more changes no table, so the matrix may prove to be done."""
    columns, sheet = panel.columns(), Path(panel.run, "tables.tsv")
    job = panel.merge(columns)
    files.write(sheet, "sample\ttable\n" + "".join(f"{it}\ttables/{it}\n" for it in columns))
    reason = run_thresh(panel, job, ["matrix", *limits, "--samples", str(sheet)], log) if panel.is_due(job) else ""
    if not reason:
        files.remove(WITHDRAWN)
    files.write(panel.outcome(job), reason)


def main(run: str, rule: str, sample: str, threads: str, megabytes: str, log: str) -> None:
    # Python would kill thresh at Ctrl-C, before that has ended its nodes.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    panel, limits = runs.load(run), ["--threads", threads, "--memory", f"{int(megabytes) * USABLE_PERCENT // 100}MB"]
    if rule != "plan" and runs.is_outdated(panel, rule, sample):
        sys.exit("a later run has other samples or settings, so this job is left undone")
    match rule:
        case "plan":
            plan(panel, sample, Path(log))
        case "merge":
            merge(panel, limits, Path(log))
        case "verdicts":
            verdicts.write(panel)
        case _:
            process(panel, panel.job(rule, sample), limits, Path(log))


if __name__ == "__main__":
    main(*sys.argv[1:])
