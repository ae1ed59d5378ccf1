"""Says which jobs a panel has, and which of them are done. It writes nothing."""

import json
import shlex
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any

import receipts
import stamps
import upgrade
import urls
from sheet import Sample
from stamps import digest

# This file stays beside a sample's result from thresh's refusal until a job succeeds there.
REFUSED = "refused.txt"
# Beside the folders of the runs, this file has the panel of the one that began last.
LATEST = "latest.json"
OPTIONS_WITH_FILES = ("--relative", "--hic", "--mate-pairs", "--long-reads", "--interleaved", "--list", "-1", "-2")


@dataclass
class Job:
    rule: str
    sample: str
    folder: Path
    options: list[str]
    # The arguments that name its reads, or the name, size, checksum and threshold of each of its tables.
    inputs: list[str]
    # The files of the sheet, and then those that its options name.
    reads: list[str]
    # Those that name the reference of CRAM. It cannot change the reads, since thresh refuses a wrong one.
    reference: list[str] = field(default_factory=list)


@dataclass
class Panel:
    """The sheet and the settings of one run."""

    samples: dict[str, Sample]
    settings: dict[str, Any]
    # Each job of this run leaves its *outcome* here: nothing, or why it has failed. No later run looks at those.
    run: str
    # The rules that the user wants to be run again.
    forced: list[str] = field(default_factory=list)
    # A job may run on another host than Snakemake.
    is_in_job: bool = False

    @cached_property
    def seen(self) -> dict[str, stamps.Stamp]:
        return stamps.last_seen()

    def option(self, key: str) -> list[str]:
        return ["--" + key.replace("_", "-"), str(self.settings[key])] if self.settings[key] else []

    def words(self, key: str) -> list[str]:
        return shlex.split(str(self.settings[key] or ""))

    def job(self, rule: str, name: str) -> Job:
        sample, is_assembly = self.samples[name], rule == "assemble"
        inputs = sample.arguments(is_assembly)
        reference = self.option("cram_reference") if any(".cram" in it.lower() for it in inputs) else []
        options = (self.option("genome_size") if is_assembly else []) + self.words(rule)
        folder = Path("assemblies" if is_assembly else "tables", name)
        return Job(rule, name, folder, options, inputs, sorted(sample.files(is_assembly)) + files_in(options), reference)

    def jobs(self) -> list[Job]:
        return [self.job(rule, name) for name in self.samples for rule in ("assemble", "count")]

    def wanted(self, rules: set[str]) -> list[Job]:
        """Whatever a run is for, it tries again what thresh has refused."""
        return [it for it in self.jobs() if it.rule in rules or self.is_refused(it)]

    def columns(self) -> list[str]:
        """The samples that belong in the matrix."""
        counted = [it for it in self.samples if not self.failure(self.job("count", it))]
        return [it for it in counted if not self.is_refused(self.job("assemble", it))]

    def merge(self, columns: list[str]) -> Job:
        runs = {name: json.loads(Path("tables", name, "run.json").read_bytes()) for name in columns}
        tables = [
            f"{name} {run['kmers']} {run['checksum']} {max(run['auto_min_count'], run['min_count'])}"
            for name, run in runs.items()
        ]
        return Job("merge", "matrix", Path("matrix"), self.words("matrix"), tables, [])

    def options_of_result(self, job: Job) -> str | None:
        """If the job's folder has a whole result of its inputs, this is the digest of the options that it was made with."""
        # Nothing reads the spectrum, so reads are not fetched back for its sake.
        request = receipts.request(job.folder, {"spectrum.tsv"} if missing(job) else set())
        origin = (receipts.origin(request) or upgrade.origin(job.folder, request, job.inputs, job.options)) if request else None
        # An earlier version counted the reference among the inputs.
        known = (digest(job.inputs), digest(job.reference + job.inputs))
        of_options = files_in(job.options)
        of_sheet = job.reads[: len(job.reads) - len(of_options)]
        if not origin or origin.inputs not in known or len(origin.stamps) < len(of_sheet):
            return None
        has_its_options = origin.options == digest(job.options)
        began = dict(zip(job.reads if has_its_options else of_sheet, origin.stamps, strict=False))
        # An earlier version took no stamps of the files in the options.
        unstamped = [it for it in of_options if has_its_options and it not in began and not missing(job)]
        if any(stamps.has_changed_since(it, min(first.taken for first in origin.stamps)) for it in unstamped):
            return None
        return origin.options if stamps.are_unchanged(began, self.seen, self.seen if self.is_in_job else {}) else None

    def has_result(self, job: Job) -> bool:
        return self.options_of_result(job) == digest(job.options)

    def is_done(self, job: Job) -> bool:
        return self.has_result(job) and not any(disowning(job) in it.read_text(errors="replace") for it in refusals(job))

    def is_due(self, job: Job) -> bool:
        return not self.is_done(job) or job.rule in self.forced and not missing(job)

    def is_refused(self, job: Job) -> bool:
        return bool((refusals(job) or self.old_refusal(job)) and self.failure(job))

    def old_refusal(self, job: Job) -> str:
        """Only until the first run of this version has begun are the logs those of release 4d8eec97."""
        return "" if Path(self.run).with_name(LATEST).exists() else upgrade.logged_refusal(job.rule, job.folder)

    def outcome(self, job: Job) -> Path:
        return Path(self.run, job.rule, job.sample)

    def failure(self, job: Job) -> str:
        """Says why the job's result is not to be had, or nothing if it is."""
        reason = self.outcome(job).read_text() if self.outcome(job).exists() else ""
        return reason or ("" if self.is_done(job) else "its inputs or its results have changed during this run; run it again")


def files_in(options: list[str]) -> list[str]:
    words = [part for it in options for part in (it.split("=", 1) if it.startswith("--") else [it])]
    values = [(option, value) for option, value in pairwise(words) if option in OPTIONS_WITH_FILES]
    return [file for option, it in values for file in ([it] if option in ("--relative", "--list") else it.split(",")) if file]


def missing(job: Job) -> list[str]:
    return [it for it in job.reads if not urls.exists(it)]


def merged_samples() -> set[str]:
    """Those of the present matrix, if there is one."""
    if not Path("matrix/kmers.table").exists() or not Path("matrix/run.json").exists():
        return set()
    return {it["name"] for it in json.loads(Path("matrix/run.json").read_bytes())["samples"]}


def refusals(job: Job) -> list[Path]:
    """The files which say that thresh has refused a job in this folder."""
    return [it for it in (job.folder / REFUSED, upgrade.refusal(job.folder)) if it and it.is_file()]


def disowning(job: Job) -> str:
    """A refusal has this line if it is of the very reads and options of the result beside it, as after `--forcerun`."""
    receipt = digest([(job.folder / receipts.RECEIPT).read_text()])
    return f"The result {receipt} here is of the same reads. Delete this file to use it all the same.\n"
