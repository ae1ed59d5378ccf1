"""Begins and ends a run of the workflow. Snakemake calls neither in a dry run."""

import json
import shutil
from dataclasses import asdict, replace
from pathlib import Path

import files
import stamps
from panel import REFUSED, Panel, missing
from sheet import Sample, read_sheet

FOLDERS = ("assemblies", "tables", "matrix", "report", "plans", "stamps", "logs/plan", "logs/assemble", "logs/count")


class RunError(Exception):
    """Says why a run cannot begin, or has not succeeded."""


def begin(panel: Panel, rules: set[str]) -> None:
    for folder in (*FOLDERS, panel.run):
        files.ensure_own_links(Path(folder))
    note_reads(panel)
    for job in panel.jobs():
        if job.rule in rules and missing(job) and panel.options_of_result(job) and not panel.is_done(job):
            raise RunError(
                f"{job.folder} was made with other options, and {missing(job)[0]} is gone; give those options, restore the reads, "
                "or take the sample out of the sheet"
            )
        if (job.folder / REFUSED).exists() and panel.is_done(job):
            files.remove(job.folder / REFUSED)
    Path(panel.run).mkdir(mode=0o700, parents=True)
    files.write(Path(panel.run, "panel.json"), json.dumps(asdict(panel)))


def load(run: str) -> Panel:
    """Gives a job the panel with which its run began, whatever has become of the sheet."""
    fields = json.loads(Path(run, "panel.json").read_text())
    samples = {name: Sample(**it) for name, it in fields["samples"].items()}
    return Panel(**fields | {"samples": samples, "is_in_job": True})


def note_reads(panel: Panel) -> None:
    stamps.note(file for sample in panel.samples.values() for file in sample.files(with_long_reads=True))


def clear(panel: Panel) -> None:
    note_reads(panel)
    shutil.rmtree(panel.run)


def end(panel: Panel, rules: set[str]) -> None:
    """Fails unless the receipts show that every result is now that of the sheet."""
    jobs = panel.wanted(rules) + ([panel.merge(panel.columns())] if "merge" in rules else [])
    failures = [f"{job.folder}: {reason}" for job in jobs if (reason := panel.failure(job))]
    clear(panel)
    if failures:
        raise RunError("\n    ".join(["All else is done, but these have failed:", *failures]))
    sheet = str(panel.settings["samples"])
    if replace(panel, samples=read_sheet(sheet)).jobs() != panel.jobs():
        raise RunError(f"{sheet} has changed during this run; run it again")
