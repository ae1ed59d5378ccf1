"""Marks each sample and the matrix as `ok`, `warning` or `failed`."""

import html
import json
from pathlib import Path

import files
from panel import Job, Panel


def write(panel: Panel) -> None:
    """Writes a table of the verdicts, the same for MultiQC, and the list of the files that MultiQC is to read."""
    verdicts = {name: _verdict(panel, [panel.job("assemble", name), panel.job("count", name)]) for name in panel.samples}
    verdicts["(matrix)"] = _verdict(panel, [panel.merge(panel.columns())])
    rows = [("sample", "verdict", "reasons"), *((sample, *it) for sample, it in verdicts.items())]
    files.write(Path("report/verdicts.tsv"), "".join("\t".join(row) + "\n" for row in rows))
    section = {
        "id": "thresh_panel",
        "section_name": "Verdicts",
        "description": "says which samples have failed, or have a warning that was not accepted.",
        "plot_type": "table",
        "pconfig": {"id": "thresh_panel_table", "title": "thresh: verdicts"},
        "data": {sample: {"Verdict": it[0], "Reasons": html.escape(it[1])} for sample, it in verdicts.items()},
    }
    for_multiqc = Path("report/verdicts_mqc.json")
    files.write(for_multiqc, json.dumps(section))
    figures = [it.folder / "thresh_mqc.json" for it in panel.jobs() if it.rule == "assemble" and not panel.failure(it)]
    files.write(Path(panel.run, "figures.txt"), "".join(f"{it}\n" for it in [for_multiqc, *figures]))


def _verdict(panel: Panel, jobs: list[Job]) -> tuple[str, str]:
    """Gives it with its reasons."""
    accepted = str(panel.settings["accept"] or "").replace(",", " ").split()
    failures = [it for it in map(panel.failure, jobs) if it]
    reasons = failures or [it for job in jobs for it in _warnings(job.folder, accepted)]
    return "failed" if failures else "warning" if reasons else "ok", " ".join(" | ".join(dict.fromkeys(reasons)).split())


def _warnings(folder: Path, accepted: list[str]) -> list[str]:
    run = json.loads((folder / "run.json").read_bytes())
    warnings = zip(run["warning_codes"], run["warnings"], strict=True)
    return [f"{code}: {sentence}" for code, sentence in warnings if code not in accepted]
