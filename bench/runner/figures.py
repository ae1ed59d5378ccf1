"""Results as text and as a picture."""

from dataclasses import dataclass, field
from html import escape
from statistics import median

WIDTH, LABELS, BARS, LINE = 760, 230, 400, 22
OURS, THEIRS = "#b8741a", "#8a94a0"


@dataclass
class Table:
    title: str
    # The runs of each tool.
    rows: dict
    notes: list = field(default_factory=list)


def middle(runs, quantity):
    return median(getattr(run, quantity) for run in runs)


def row(cells, with_header):
    """Formats one row of single runs, so that it can be printed as soon as it is measured."""
    rounded = lambda it: f"{it:.{0 if it >= 100 else 1 if it >= 10 else 2}f}" if isinstance(it, float) else str(it)
    line = "  ".join(rounded(value).rjust(len(name)) for name, value in cells.items())
    return "  ".join(cells) + "\n" + line if with_header else line


def text(table):
    """Shows medians, and the worst wall time. Ratios are to the first row, whose phases are listed last."""
    if not table.rows:
        return "\n".join([table.title, *table.notes])
    first, width = next(iter(table.rows.values())), max(map(len, table.rows))
    lines = [table.title, f"{'':{width}} wall s  worst  ratio  CPU s  ratio    GB"]
    for name, runs in table.rows.items():
        wall, cpu, worst = middle(runs, "wall"), middle(runs, "cpu"), max(run.wall for run in runs)
        lines.append(
            f"{name:{width}} {wall:6.2f} {worst:6.2f} {wall / middle(first, 'wall'):6.2f} {cpu:6.0f} "
            f"{cpu / middle(first, 'cpu'):6.2f} {middle(runs, 'memory') / 1e9:5.1f}"
        )
    phases = (f"{phase} {median(run.phases[phase] for run in first):.2f}" for phase in first[0].phases)
    return "\n".join([*lines, ", ".join(phases), *table.notes])


def plot(tables):
    """A bar for each median wall time, with a line out to the worst. Each table has its own scale."""
    shapes, y = [], 0
    label = lambda x, words, style="": shapes.append(f'<text x="{x:.0f}" y="{y}" {style}>{escape(words)}</text>')
    for table in (table for table in tables if table.rows):
        y += LINE + 8
        label(10, table.title, 'font-weight="bold"')
        scale = BARS / max(run.wall for runs in table.rows.values() for run in runs)
        for name, runs in table.rows.items():
            y += LINE
            wall, end = middle(runs, "wall"), LABELS + scale * max(run.wall for run in runs)
            colour = OURS if runs[0].report else THEIRS
            label(LABELS - 8, name, 'text-anchor="end"')
            shapes.append(f'<rect x="{LABELS}" y="{y - 13}" width="{scale * wall:.1f}" height="16" fill="{colour}"/>')
            shapes.append(f'<path d="M{LABELS} {y - 5}H{end:.1f}m0 -4v8" stroke="{colour}"/>')
            label(end + 6, f"{wall:.1f} s")
    frame = f'xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{y + LINE}" font-family="sans-serif"'
    paper = '<rect width="100%" height="100%" fill="white"/>'
    return "\n".join([f'<svg {frame} font-size="13">', paper, *shapes, "</svg>\n"])
