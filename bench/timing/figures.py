"""Results as text and as a picture."""

from dataclasses import dataclass, field
from html import escape
from statistics import median

WIDTH, LABELS, BARS, LINE = 760, 230, 400, 22
OURS, THEIRS = "#b8741a", "#8a94a0"


@dataclass
class Table:
    title: str
    # The timings of each tool's runs.
    rows: dict
    notes: list = field(default_factory=list)


def middle(timings, quantity):
    return median(getattr(timing, quantity) for timing in timings)


def text(table):
    """Medians, but for the worst wall time. Ratios are to the first row, whose phases follow."""
    if not table.rows:
        return "\n".join([table.title, *table.notes])
    first, width = next(iter(table.rows.values())), max(map(len, table.rows))
    lines = [table.title, f"{'':{width}} wall s  worst  ratio  CPU s  ratio    GB"]
    for name, timings in table.rows.items():
        wall, cpu, worst = middle(timings, "wall"), middle(timings, "cpu"), max(timing.wall for timing in timings)
        lines.append(
            f"{name:{width}} {wall:6.2f} {worst:6.2f} {wall / middle(first, 'wall'):6.2f} {cpu:6.0f} "
            f"{cpu / middle(first, 'cpu'):6.2f} {middle(timings, 'memory') / 1e9:5.1f}"
        )
    phases = (f"{phase} {median(timing.phases[phase] for timing in first):.2f}" for phase in first[0].phases)
    return "\n".join([*lines, ", ".join(phases), *table.notes])


def plot(tables):
    """A bar for each median wall time, with a line out to the worst. Each table has its own scale."""
    shapes, y = [], 0
    label = lambda x, words, style="": shapes.append(f'<text x="{x:.0f}" y="{y}" {style}>{escape(words)}</text>')
    for table in (table for table in tables if table.rows):
        y += LINE + 8
        label(10, table.title, 'font-weight="bold"')
        scale = BARS / max(timing.wall for timings in table.rows.values() for timing in timings)
        for name, timings in table.rows.items():
            y += LINE
            wall, end = middle(timings, "wall"), LABELS + scale * max(timing.wall for timing in timings)
            colour = OURS if timings[0].phases else THEIRS
            label(LABELS - 8, name, 'text-anchor="end"')
            shapes.append(f'<rect x="{LABELS}" y="{y - 13}" width="{scale * wall:.1f}" height="16" fill="{colour}"/>')
            shapes.append(f'<path d="M{LABELS} {y - 5}H{end:.1f}m0 -4v8" stroke="{colour}"/>')
            label(end + 6, f"{wall:.1f} s")
    frame = f'xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{y + LINE}" font-family="sans-serif"'
    paper = '<rect width="100%" height="100%" fill="white"/>'
    return "\n".join([f'<svg {frame} font-size="13">', paper, *shapes, "</svg>\n"])
