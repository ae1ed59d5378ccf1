"""Reads a sample sheet, as spreadsheets save it."""

import csv
import io
import os
import re
from dataclasses import dataclass, field

from charset_normalizer import from_path

COLUMNS = ("sample", "fastq_1", "fastq_2", "long_reads")
# A name becomes that of a folder, of a column of the matrix, and the start of those of the contigs.
NAME = r"[A-Za-z0-9][A-Za-z0-9._-]*"
MOST_BYTES = 50_000_000


class SheetError(Exception):
    """Says what is wrong with a sheet, and where."""


@dataclass
class Sample:
    """The files of all its lanes."""

    pairs: list[tuple[str, str]] = field(default_factory=list)
    singles: list[str] = field(default_factory=list)
    long_reads: list[str] = field(default_factory=list)

    def files(self, with_long_reads: bool) -> list[str]:
        return [it for pair in self.pairs for it in pair] + self.singles + self.long_reads * with_long_reads

    def arguments(self, with_long_reads: bool) -> list[str]:
        """Names the files as thresh takes them. They are sorted, so that sorting the sheet changes no command."""
        pairs = [word for first, second in sorted(self.pairs) for word in ("-1", first, "-2", second)]
        long_reads = [word for it in sorted(self.long_reads) for word in ("--long-reads", it)]
        return pairs + sorted(self.singles) + long_reads * with_long_reads


def read_sheet(path: str) -> dict[str, Sample]:
    """Gives the samples in the order of their first rows."""
    samples: dict[str, Sample] = {}
    line_of_file: dict[str, int] = {}
    spellings: dict[str, str] = {}
    for line, (name, *files) in _rows(path):
        where = f"{path}, line {line}"
        if not re.fullmatch(NAME, name):
            raise SheetError(f"{where}: {name!r} cannot name a sample; use A to Z and digits, and after those . _ or -")
        if spellings.setdefault(name.lower(), name) != name:
            raise SheetError(f"{where}: {name} differs from {spellings[name.lower()]} only in case; spell them alike")
        for file in filter(None, files):
            if "," in file:
                raise SheetError(f"{where}: {file!r} has a comma; give each file a row, and a name without one")
            if (real := os.path.realpath(file)) in line_of_file:
                raise SheetError(f"{where}: {file} is in line {line_of_file[real]} already; name each file once")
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


def _rows(path: str) -> list[tuple[int, list[str]]]:
    """The line and the COLUMNS of each row below the header. The header shows what separates the cells."""
    text = _text(path)
    for separator in ",;\t":
        reader = csv.reader(io.StringIO(text, newline=None), delimiter=separator, skipinitialspace=True)
        try:
            rows = [(reader.line_num, [cell.strip() for cell in row]) for row in reader]
        except csv.Error as error:
            raise SheetError(f"{path}, line {reader.line_num}: {error}; look for a quote that is not closed") from None
        for at, (line, cells) in enumerate(rows):
            header = [re.sub(r"[\s-]", "_", cell.lower()) for cell in cells]
            if "sample" in header and "fastq_1" in header:
                if repeated := [it for it in COLUMNS if header.count(it) > 1]:
                    raise SheetError(f"{path}, line {line}: there are two columns named {repeated[0]}")
                if "fastq_2" not in header:
                    raise SheetError(f"{path}, line {line}: no column is named fastq_2; it may be empty, but not absent")
                below = [it for it in rows[at + 1 :] if any(it[1]) and it[1] != cells and not it[1][0].startswith("#")]
                return [(line, _columns(f"{path}, line {line}", header, row)) for line, row in below]
    raise SheetError(f"{path} has no header with the columns sample, fastq_1 and fastq_2")


def _columns(where: str, header: list[str], row: list[str]) -> list[str]:
    if any(row[len(header) :]):
        raise SheetError(f"{where}: there are more cells than the header has")
    cells = [dict(zip(header, row, strict=False)).get(column, "") for column in COLUMNS]
    if any("\n" in cell for cell in cells):
        raise SheetError(f"{where}: a name has several lines; look for a quote that is not closed")
    return cells[:1] + [os.path.expanduser(file) for file in cells[1:]]


def _text(path: str) -> str:
    try:
        decoded = from_path(path).best() if os.path.getsize(path) <= MOST_BYTES else None
    except OSError as error:
        raise SheetError(f"cannot read {path}: {error.strerror}; name the sheet with --config samples=FILE") from None
    if decoded is None or "\0" in str(decoded):
        raise SheetError(f"{path} is not text, or has over {MOST_BYTES // 10**6} MB; save the sheet as CSV")
    return str(decoded)
