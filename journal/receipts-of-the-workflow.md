# The workflow asks the receipts

[The first workflow](panel-workflow.md) kept stamps, outcomes and `.made-of` files, beside Snakemake's own times and parameters. Testers showed 15 ways in which those parted from the results.
Now a job takes the stamps of its reads as it begins, and gives them to thresh as its `--run-id`. thresh publishes that in the receipt, in one swap with the result.
Each run compares the receipts with the sheet at its start, to find what is due, and at its end, before it exits with 0.

| How to know that a result is done | Why not |
|---|---|
| `thresh check` | It reads every result through, and every file of reads whose time of change is new. It compares the build and absolute paths, so an upgrade or a move would redo the panel |
| Better stamps beside the result | They are written apart from it, so a kill or an orphaned job can part them |
| The origin in the receipt | Chosen. It needs no new format, and costs a `stat` for each file |

| How Snakemake learns what is due | Why not |
|---|---|
| Remove stale outcomes while parsing | A dry run would write |
| An input that is missing | Snakemake does not make a missing intermediate file while the output is there |
| A parameter that changes | That needs `.snakemake`, and a profile can turn it off |
| New outputs for each run, asked for only where a job is due | Chosen. No time, trigger or orphan can matter. Jobs under Slurm also get the sheet as their run read it |

## What a receipt cannot say

Two small files remain, and neither can make a result count as done.

- `stamps/last-seen.json` has what each file was when a run last saw it. Without it, reads that were replaced, refused and then removed would bring the old result back. It compares sizes and both ends, so a copy that was fetched back spoils nothing.
- `refused.txt` keeps a sample whose assembly was refused out of a later `-- matrix`. An assembly that lacks only archived reads writes none, or else one run with the wrong goal would empty the matrix.

Reads that are replaced and archived between two runs leave the same folder as reads that were only archived. No record can tell those apart.

## Upgrades and costs

`upgrade.py` reads the origin of an earlier result from its `.made-of` and its stamps, and writes nothing. A panel that the earlier workflow had finished, with one sample archived, started no job.
It trusts that record, so a result that one of the old bugs has left wrong stays until it is deleted.

Each run makes the report again, and plans each sample that is due again. The first run reads 128 kB of each file of reads.
