"""Reads a sample sheet. thresh finds its rows, as it does for `thresh matrix`, and they are judged here."""

import json
import os
import re
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

import urls
from files import may_name
from program import THRESH

COLUMNS = ("sample", "fastq_1", "fastq_2", "long_reads")
# Under a heading with a word that begins so, a file of reads is only mentioned.
NOTES = r"(?<![a-z])(note|comment|remark|raw|orig|source|old|prev|align|map)"
READS = r"(?i)\.(f(ast)?q|bam|cram)(\.(gz|bz2|xz|zst))?($|\?)"
# A name becomes that of a folder, of a column of the matrix, and the start of those of the contigs.
NAME = r"[A-Za-z0-9][A-Za-z0-9._-]*"
COMMENT = "# "
# R writes this for an empty cell.
EMPTY = "NA"


class SheetError(Exception):
    """Says what is wrong with a sheet, and where."""


@dataclass
class Sample:
    """The files of all its lanes."""

    pairs: list[tuple[str, str]] = field(default_factory=list)
    singles: list[str] = field(default_factory=list)
    long_reads: list[str] = field(default_factory=list)

    def files(self, with_long_reads: bool) -> list[str]:
        """As in thresh, long reads are counted if there are no others."""
        short = [it for pair in self.pairs for it in pair] + self.singles
        return short + self.long_reads * with_long_reads if short else self.long_reads

    def arguments(self, with_long_reads: bool) -> list[str]:
        """Names the files as thresh takes them. They are sorted, so that sorting the sheet changes no command."""
        pairs = [word for first, second in sorted(self.pairs) for word in ("-1", first, "-2", second)]
        long_reads = [word for it in sorted(self.long_reads) for word in ("--long-reads", it)]
        short = pairs + sorted(self.singles)
        return short + long_reads if with_long_reads else short or sorted(self.long_reads)


def read_sheet(path: str) -> dict[str, Sample]:
    """Gives the samples in the order of their first rows."""
    samples: dict[str, Sample] = {}
    line_of_file: dict[str, int] = {}
    spellings: dict[str, str] = {}
    lanes, author = _lanes(path), os.stat(path)
    for line, (name, *files) in lanes:
        where = f"{path}, line {line}"
        if not re.fullmatch(NAME, name):
            remedy = f"begin a comment with {COMMENT!r}" if name[:1] == "#" else "use A to Z and digits, and after those . _ or -"
            raise SheetError(f"{where}: {name!r} cannot name a sample; {remedy}")
        if spellings.setdefault(name.lower(), name) != name:
            raise SheetError(f"{where}: {name} differs from {spellings[name.lower()]} only in case; spell them alike")
        for file in filter(None, files):
            if file.startswith(urls.S3) and author.st_uid not in (0, os.geteuid()):
                raise SheetError(f"{where}: another user's sheet names what your credentials would open; use your own copy")
            if "," in file:
                raise SheetError(f"{where}: {file!r} has a comma; give each file a row, and a name without one")
            if (real := os.path.realpath(file)) in line_of_file:
                raise SheetError(f"{where}: {file} is in line {line_of_file[real]} already; name each file once")
            if not may_name(author, Path(real)):
                whose = f"another user (uid {author.st_uid}), who cannot read {file}"
                raise SheetError(f"{where}: the sheet belongs to {whose}; if you mean that, use your own copy of the sheet")
            line_of_file[real] = line
        first, second, long_reads = ("./" * it.startswith("-") + it for it in files)
        if not first and (second or not long_reads):
            raise SheetError(f"{where}: {name} has no file under fastq_1")
        sample = samples.setdefault(name, Sample())
        if second:
            sample.pairs.append((first, second))
        elif first:
            sample.singles.append(first)
        if long_reads:
            sample.long_reads.append(long_reads)
    if not samples:
        raise SheetError(f"{path} lists no sample; add a row for each lane below its header")
    return samples


def _lanes(path: str) -> list[tuple[int, list[str]]]:
    """The line and the COLUMNS of each row of a sample."""
    answer = subprocess.run([THRESH, "sheet", "--", path], capture_output=True, check=False)
    sheet = answer.stderr.decode(errors="replace") if answer.returncode else json.loads(answer.stdout)
    if isinstance(sheet, str):
        raise SheetError(sheet)
    headings = sheet["headings"]
    return [(it["line"], _lane(f"{path}, line {it['line']}", headings, it["cells"], it["are_paths"])) for it in sheet["rows"]]


def _lane(where: str, headings: list[str], row: list[str], are_paths: list[bool]) -> list[str]:
    cells = dict(zip(headings, row, strict=False))
    name, *files = (cells.get(column, "") for column in COLUMNS)
    if any(urls.may_hold_secret(cell) for heading, cell in cells.items() if heading in COLUMNS or not heading):
        raise SheetError(f"{where}: a URL has a query or a user, which the logs would repeat; name it without, or as s3://")
    if any(row[len(headings) :]):
        raise SheetError(f"{where}: there are more cells than the header has")
    for heading, cell, is_path in zip(headings, row, are_paths, strict=False):
        if heading not in COLUMNS and _is_meant_to_be_read(cell, is_path, heading, files):
            shown = "a URL" if urls.may_hold_secret(cell) else cell
            raise SheetError(
                f"{where}: {shown} would not be read; give each lane a row, with its files under {', '.join(COLUMNS[1:])}. "
                "If it is only a note, call its column `note`"
            )
    if any("\n" in cell for cell in (name, *files)):
        raise SheetError(f"{where}: a name has several lines; look for a quote that is not closed")
    return [name, *("" if file == EMPTY else os.path.expanduser(file) for file in files)]


def _is_meant_to_be_read(cell: str, is_path: bool, heading: str, files: list[str]) -> bool:
    """Whether a cell of a further column names other reads than the row's files. Under a heading, FASTA is rather an assembly."""
    real, *others = map(_real_path, (cell, *files))
    has_reads = re.search(READS, cell) and (urls.is_url(cell) or os.path.isfile(real))
    return real not in others and bool(has_reads and not re.search(NOTES, heading) if heading else is_path or urls.is_url(cell))


def _real_path(cell: str) -> str:
    """A note may have letters that no path can have in this locale."""
    try:
        return os.path.realpath(os.path.expanduser(cell))
    except UnicodeEncodeError:
        return cell
