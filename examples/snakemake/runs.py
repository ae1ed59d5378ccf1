"""Begins and ends a run of the workflow. Snakemake calls neither in a dry run."""

import json
import shutil
from dataclasses import asdict, replace
from pathlib import Path

import files
import stamps
import urls
from panel import LATEST, REFUSED, Job, Panel, merged_samples, missing, refusals
from sheet import Sample, read_sheet

FOLDERS = ("assemblies", "tables", "matrix", "report", "plans", "stamps", "logs/plan", "logs/assemble", "logs/count")


class RunError(Exception):
    """Says why a run cannot begin, or has not succeeded."""


def begin(panel: Panel, rules: set[str]) -> None:
    for folder in (*FOLDERS, panel.run):
        files.ensure_own_links(Path(folder))
    note_reads(panel)
    for job in panel.jobs():
        if job.rule in rules and missing(job) and panel.options_of_result(job) and not panel.has_result(job):
            raise RunError(
                f"{job.folder} was made with other options, and {missing(job)[0]} is gone; give those options, restore the reads, "
                "or take the sample out of the sheet"
            )
        if not refusals(job) and (reason := panel.old_refusal(job)):
            files.write(job.folder / REFUSED, f"{reason}\n")
        if refusals(job) and panel.is_done(job):
            forget_refusal(job)
    Path(panel.run).mkdir(mode=0o700, parents=True)
    for path in (Path(panel.run, "panel.json"), Path(panel.run).with_name(LATEST)):
        files.write(path, json.dumps(asdict(panel)))


def load(run: str) -> Panel:
    """Gives a job the panel with which its run began, whatever has become of the sheet."""
    return _read(Path(run, "panel.json"))


def is_outdated(panel: Panel, rule: str, sample: str) -> bool:
    """Whether a later run wants something else of this job. Slurm still starts the jobs of a run that has died."""
    latest = _latest(panel)
    if sample in panel.samples:
        return sample in latest.samples and latest.job(rule, sample) != panel.job(rule, sample)
    if latest.run == panel.run:
        return False
    # A merge goes by the outcomes of its own run, so it would also leave out a sample that has been mended since.
    columns = panel.columns()
    would_drop = rule == "merge" and bool(merged_samples() & panel.samples.keys() - set(columns))
    return would_drop or latest.merge(latest.columns()) != panel.merge(columns)


def is_done_by_another(panel: Panel, job: Job) -> bool:
    """Whether a later run has done this job, perhaps with mended settings."""
    return _latest(panel).run != panel.run and not panel.is_due(job)


def _latest(panel: Panel) -> Panel:
    return _read(Path(panel.run).with_name(LATEST))


def _read(path: Path) -> Panel:
    fields = json.loads(path.read_text())
    samples = {name: Sample(**it) for name, it in fields["samples"].items()}
    return Panel(**fields | {"samples": samples, "is_in_job": True})


def forget_refusal(job: Job) -> None:
    for note in refusals(job):
        files.remove(note)


def note_reads(panel: Panel) -> None:
    stamps.note({file for job in panel.jobs() for file in job.reads})


def clear(panel: Panel) -> None:
    note_reads(panel)
    shutil.rmtree(panel.run)


def end(panel: Panel, rules: set[str]) -> None:
    """Fails unless the receipts show that every result is now that of the sheet."""
    urls.ask.cache_clear()
    jobs = panel.wanted(rules) + ([panel.merge(panel.columns())] if "merge" in rules else [])
    failures = [f"{job.folder}: {reason}" for job in jobs if (reason := panel.failure(job))]
    clear(panel)
    if failures:
        raise RunError("\n    ".join(["All else is done, but these have failed:", *failures]))
    sheet = str(panel.settings["samples"])
    if replace(panel, samples=read_sheet(sheet)).jobs() != panel.jobs():
        raise RunError(f"{sheet} has changed during this run; run it again")
