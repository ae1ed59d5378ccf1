"""Reads what the jobs of a panel have left.

Each job leaves an *outcome* in its folder. That file says when the job succeeded, or why thresh refused it.
"""

import html
import json
from collections.abc import Iterable
from pathlib import Path

OUTCOME = "outcome.txt"
SUCCESS = "succeeded at"
# The plan is for one process, but a job has up to eight, and Snakemake's own beside them.
EXTRA_MB = 600
# thresh is given so much of a job's memory.
USABLE_PERCENT = 90


def refusal(folder: str) -> str:
    outcome = Path(folder, OUTCOME).read_text(errors="replace").strip()
    return "" if outcome.startswith(SUCCESS) else outcome


def memory_mb(plan: str, most_mb: int) -> int:
    """What to request for a sample. One whose reads gave no plan gets only enough for its job to say what is wrong."""
    text = Path(plan).read_text()
    planned = json.loads(text)["memory_bytes"] if text else 1e9
    return min(most_mb, int(planned / 1e4 / USABLE_PERCENT) + EXTRA_MB)


def unaccepted_warnings(folder: str, accepted: set[str]) -> list[str]:
    run = json.loads(Path(folder, "run.json").read_text())
    warnings = zip(run["warning_codes"], run["warnings"], strict=True)
    return [f"{code}: {sentence}" for code, sentence in warnings if code not in accepted]


def verdict(folders: list[str], accepted: set[str]) -> tuple[str, str]:
    """Gives `failed`, `warning` or `ok`, and the reasons."""
    refusals = [it for it in map(refusal, folders) if it]
    reasons = refusals or [it for folder in folders for it in unaccepted_warnings(folder, accepted)]
    return "failed" if refusals else "warning" if reasons else "ok", " ".join(" | ".join(dict.fromkeys(reasons)).split())


def write_verdicts(samples: Iterable[str], accepted: set[str], table: str, for_multiqc: str) -> None:
    verdicts = {sample: verdict([f"assemblies/{sample}", f"tables/{sample}"], accepted) for sample in samples}
    verdicts["(matrix)"] = verdict(["matrix"], accepted)
    rows = [("sample", "verdict", "reasons"), *((sample, *it) for sample, it in verdicts.items())]
    Path(table).write_text("".join("\t".join(row) + "\n" for row in rows))
    section = {
        "id": "thresh_panel",
        "section_name": "Verdicts",
        "description": "says which samples have failed, or have a warning that was not accepted.",
        "plot_type": "table",
        "pconfig": {"id": "thresh_panel_table", "title": "thresh: verdicts"},
        "data": {sample: {"Verdict": it[0], "Reasons": html.escape(it[1])} for sample, it in verdicts.items()},
    }
    Path(for_multiqc).write_text(json.dumps(section))


def take_refusals(folders: Iterable[str]) -> list[str]:
    """Lists the jobs that were refused, and removes their outcomes and empty plans, so that the next run tries them again."""
    refused = {it: reason for it in folders if Path(it, OUTCOME).exists() and (reason := refusal(it))}
    for folder in refused:
        Path(folder, OUTCOME).unlink()
    for plan in Path("plans").glob("*.json"):
        if plan.stat().st_size == 0:
            plan.unlink()
    return [f"{folder}: {reason}" for folder, reason in refused.items()]
