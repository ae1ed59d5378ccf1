# Every row of a sheet is accounted for

Both sheets dropped or misread rows, each in its own way. They now share one rule: a row is the header, a title, a comment or a sample, and one that may be a sample is read or refused by its line.
The `csv` crate parses that of `matrix`, and Python's `csv` that of the workflow. The workflow must list its samples before thresh runs, so the rule is written in both languages, with the same seeded test.

| Question | Options | Chosen |
|---|---|---|
| A row above the header | A title; an error; a sample | A sample if it names a file, so a sheet that was sorted whole gives the right result |
| `# 12,a,a.fq` under `plot,sample,fastq_1` | A comment; a sample | Refused. It may be either |
| A cell of several lines | Refuse all; the parser's strict mode; count its separators; look for a file in it | The last. Spreadsheets export such notes. Ditto marks are well-formed CSV. A note of two lines with two commas has as many separators as a swallowed row |
| What looks like a file | A slash; an ending or a folder that exists | The second. Notes have `and/or` and `12/5/2026` |
| Two headings that fit | The first; an error | `sample` and `table` win. Any other tie is an error |

A swallowed row whose file neither exists nor looks like one is known by [its lone quote](bugs/ditto-marks-swallow-a-row-whose-table-is-missing.md).
Of 46 rewritings of the workflow's sheet, 42 gave the expected samples and 4 a message that names the cause.
