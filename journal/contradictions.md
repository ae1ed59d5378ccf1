# Where the documents contradicted each other

An independent auditor, a model, listed 22 such places in `4d8eec97`. Where a promise and an exception disagreed, the promise stays, and the exception is a bug: mended, or among [the known issues](../docs/known-issues.md).

| | The subject | How it stands |
|---|---|---|
| 1 | Subgenomes 2% apart stay apart | The promise stays. 6 of 100 uneven tetraploids are merged, which is a known issue |
| 2 | All sequence is written | It holds for what passes the test for errors, as P56 says. The rest is a known issue |
| 3 | "Nothing" to do if a host or rack dies | The manual and the changelog name what an open stream needs. A loss before the first team is a known issue |
| 4 | Any survivors finish | Both cases of exit 75 are mended. `--peers` may still wait 60 s, where P43 says about 30 |
| 5 | A job cannot split | Replacements of most hosts need `--gone`. A wrong `--gone`, and spares with the same host names, are known issues |
| 6 | No other reads take an acknowledged batch's place | The promise stays. The loss of every disk that knew of it is a known issue, with no fix |
| 7 | Whose success deletes saved reads | That of a command which has used them, and never kept reads that cannot be read again |
| 8 | The same command resumes | The manual says that streams and pipes may need the user's word |
| 9 | Exit 1 and 75 | The rule stays. A cut-off peer's 75 is a known issue |
| 10 | A node that is out of reach at the end | Both pages say that it may assemble by itself |
| 11 | Copies in two racks | Mended: one rack acknowledges nothing |
| 12 | Results do not depend on lanes | The contigs do not, and the report describes each lane. Mates in different BAM files are still no pair, as the manual says |
| 13 | Too little memory is refused at the start | The promise stays, and its breaches are known issues |
| 14 | What Hi-C does to contigs | Both pages name wrong bases |
| 15 | Mates that are out of order or glued | The manual says that the first is of two files, and that the second needs trimming |
| 16 | The strands of a trusted k-mer | Both say "in balance" |
| 17 | `--min-count` and rescued k-mers | `--help` names the exception |
| 18 | What a changed setting redoes | The manual tells tables from assemblies |
| 19 | Scaffolds without a gap | The manual names them |
| 20 | Stale figures among the numbered promises | That list no longer quotes other pages |
| 21 | The N50 with long reads, and `--parts` | The recipe and the README have the benchmarks' words |
| 22 | Commas in a sheet, and what `check` is for | `--help` is right on both |
