"""Reads a sample sheet, as spreadsheets save it.

Each row is the header, a title above it, a comment or a sample. One that may be a sample is never passed over.
`thresh matrix` reads its own sheet by the same rules.
"""

import csv
import io
import os
import re
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import urls
from charset_normalizer import CharsetMatch, from_bytes
from files import may_name

COLUMNS = ("sample", "fastq_1", "fastq_2", "long_reads")
# Under a heading with a word that begins so, a file of reads is only mentioned.
NOTES = r"(?<![a-z])(note|comment|remark|raw|orig|source|old|prev|align|map)"
# A name becomes that of a folder, of a column of the matrix, and the start of those of the contigs.
NAME = r"[A-Za-z0-9][A-Za-z0-9._-]*"
MOST_BYTES = 50_000_000
COMMENT = "# "
# R writes this for an empty cell.
EMPTY = "NA"
# This line is put after the last. Only a quote that is not closed keeps it from being a row.
END = "end"


class SheetError(Exception):
    """Says what is wrong with a sheet, and where."""


@dataclass
class Row:
    line: int
    cells: list[str]
    is_comment: bool
    has_stray_quote: bool

    def headings(self) -> list[str]:
        return [re.sub(r"[\s-]", "_", cell.lower()) for cell in self.cells]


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
    """The line and the COLUMNS of each row of a sample. The header shows what separates the cells."""
    lines = io.StringIO(f"{_text(path)}\n{END}", newline=None).readlines()
    for separator in ",;\t":
        rows = _rows(path, lines, separator)
        headers = [it for it in rows if {"sample", "fastq_1"} <= set(it.headings())]
        if not headers:
            continue
        if stray := [it.line for it in rows if it.has_stray_quote]:
            raise SheetError(f"{path}, line {stray[0]}: a quote is not closed in this row; close it or remove it")
        header = min(headers, key=lambda it: it.is_comment)
        headings = header.headings()
        if repeated := [it for it in COLUMNS if headings.count(it) > 1]:
            raise SheetError(f"{path}, line {header.line}: there are two columns named {repeated[0]}")
        if "fastq_2" not in headings:
            raise SheetError(f"{path}, line {header.line}: no column is named fastq_2; it may be empty, but not absent")
        filled = [it for it in rows[:-1] if any(it.cells) and it.headings() != headings]
        return [(it.line, lane) for it in filled if (lane := _lane(f"{path}, line {it.line}", header, it))]
    raise SheetError(f"{path} has no header with the columns sample, fastq_1 and fastq_2")


def _rows(path: str, lines: list[str], separator: str) -> list[Row]:
    reader, rows, start = csv.reader(lines, delimiter=separator, skipinitialspace=True), [], 0
    try:
        for cells in reader:
            is_open = reader.line_num == len(lines) and cells != [END]
            raw = "".join(lines[start : reader.line_num])
            is_stray = is_open or any(_is_torn(cell, raw) or _holds_rows(cell, separator, len(cells)) for cell in cells)
            rows.append(Row(start + 1, [cell.strip() for cell in cells], lines[start].startswith(COMMENT), is_stray))
            start = reader.line_num
    except csv.Error as error:
        raise SheetError(f"{path}, line {start + 1}: {error}; look for a quote that is not closed") from None
    return rows


def _is_torn(cell: str, raw: str) -> bool:
    """If a cell has lost its closing quote, it ends at one that opens a cell of the next row."""
    return "\n" in cell and '"' + cell.replace('"', '""') + '"' not in raw


def _holds_rows(cell: str, separator: str, width: int) -> bool:
    """Two ditto marks make a well-formed cell of the rows between them.

    Unlike a note of several lines, that names files, or has a row's separators and a quote that stands alone between two of them.
    """
    if "\n" not in cell or separator not in cell:
        return False
    parts = [it.strip() for it in re.split(f"[{separator}\n]", cell)]
    has_lone_quote = not parts[0] or cell.rstrip(" ").endswith(separator)
    return any(map(_is_path, parts)) or has_lone_quote and cell.count(separator) + 1 >= width


def _lane(where: str, header: Row, row: Row) -> list[str] | None:
    """Gives the COLUMNS of a row, unless it is a title or a comment. Sorting a sheet may have put samples above the header."""
    cells = dict(zip(header.headings(), row.cells, strict=False))
    name, *files = (cells.get(column, "") for column in COLUMNS)
    has_path = any(map(_is_path, files))
    if row.is_comment:
        if name and has_path and header.headings()[0] not in COLUMNS:
            raise SheetError(f"{where}: this may be a comment or a sample; remove the line, or the {COMMENT!r} at its start")
        return None
    if row.line < header.line and not has_path:
        if name and any(files):
            raise SheetError(f"{where}: this may be a title or a sample; begin it with {COMMENT!r}, or put it below the header")
        return None
    if any(urls.may_hold_secret(cell) for heading, cell in cells.items() if heading in COLUMNS or not heading):
        raise SheetError(f"{where}: a URL has a query or a user, which the logs would repeat; name it without, or as s3://")
    if any(row.cells[len(header.cells) :]):
        raise SheetError(f"{where}: there are more cells than the header has")
    for heading, cell in zip(header.headings(), row.cells, strict=False):
        if heading not in COLUMNS and _is_meant_to_be_read(cell, heading, files):
            raise SheetError(
                f"{where}: {cell} would not be read; give each lane a row, with its files under {', '.join(COLUMNS[1:])}. "
                "If it is only a note, call its column `note`"
            )
    if any("\n" in cell for cell in (name, *files)):
        raise SheetError(f"{where}: a name has several lines; look for a quote that is not closed")
    return [name, *("" if file == EMPTY else os.path.expanduser(file) for file in files)]


def _is_meant_to_be_read(cell: str, heading: str, files: list[str]) -> bool:
    """Whether a cell of a further column names other reads than the row's files. Under a heading, FASTA is rather an assembly."""
    real, *others = map(_real_path, (cell, *files))
    has_reads = re.search(r"(?i)\.(f(ast)?q|bam|cram)(\.(gz|bz2|xz|zst))?$", cell) and os.path.isfile(real)
    return real not in others and bool(has_reads and not re.search(NOTES, heading) if heading else _is_path(cell))


def _real_path(cell: str) -> str:
    """A note may have letters that no path can have in this locale."""
    try:
        return os.path.realpath(os.path.expanduser(cell))
    except UnicodeEncodeError:
        return cell


def _is_path(cell: str) -> bool:
    """Whether it names reads, which may have been archived."""
    return bool(re.search(r"(?i)\.(f(ast)?[aq]|bam|cram)(\.\w+)?$", cell)) or os.path.isfile(cell)


def _text(path: str) -> str:
    try:
        decoded = _decode(Path(path).read_bytes()) if os.path.getsize(path) <= MOST_BYTES else None
    except OSError as error:
        raise SheetError(f"cannot read {path}: {error.strerror}; name the sheet with --config samples=FILE") from None
    if decoded is None or "\0" in str(decoded):
        raise SheetError(f"{path} is not text, or has over {MOST_BYTES // 10**6} MB; save the sheet as CSV")
    return str(decoded)


def _decode(content: bytes) -> str | CharsetMatch | None:
    """Left to itself, the library may take UTF-8 for Shift JIS, which has no `~`."""
    with suppress(UnicodeDecodeError):
        if 0 not in content:
            return content.decode("utf-8-sig")
    return from_bytes(content).best()
