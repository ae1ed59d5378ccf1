# A panel in one command

[A later entry](receipts-of-the-workflow.md) replaces the stamps and outcomes that are described here.

The Snakemake example looked for `reads/SAMPLE_R1.fq.gz`. On Illumina's usual names it found nothing and exited with 0. It knew nothing of lanes, tables or Slurm.
[The workflow](../examples/snakemake/Snakefile) now takes a sample sheet.

## One bad sample

Among hundreds of accessions some file is always cut or missing.

| Design | What becomes of the others |
|---|---|
| `--keep-going` alone | They are assembled, but there is no matrix and no report, which is where one would look for the bad sample. A missing file stops all before it starts |
| A Snakemake checkpoint that tests the reads first | A cut gzip file shows only when it has been read to its end, which is a fifth of the job |
| A job that thresh refuses writes the reason to its output, and succeeds | Built. The matrix and the report are of the others. The workflow then fails, names the refusals and removes their outputs, so that the next run tries again |

Only exit code 1 is a refusal. A job that Slurm has killed fails as usual, and the matrix waits for it, since running again will mend that.
Because the outputs are these small files, Snakemake also never deletes a finished assembly before its replacement exists.

## What went wrong on the way

- With the plan as an `ancient` input, Snakemake 9.27 renewed the plan of a mended sample, ran nothing after it, and exited with 0. The plan is now a plain input, and depends only on the short reads.
- Snakemake takes a small file with the same checksum to be unchanged. Had a success been an empty file, new tables from one run would not have renewed the matrix in the next. It now has its time.
- A sample without a plan asked for the most memory. A real Slurm of four small hosts refused those 64 GB, so the bad sample failed its job and kept the matrix from being made. It now asks for 1.7 GB.
- An independent check swapped the files of two samples with `mv`. Snakemake sees only files that are newer, so each kept the other's results, with exit code 0. The jobs now depend on a stamp of each file's size, time and inode.
  The time of the last change would have had a `chmod` count the whole panel again.
- The same check ran once with another k while a sample's reads were archived. The sample then stayed refused, although its table was whole. A refusal now gives way to an earlier result of the same arguments and stamp.

Counting and assembling are separate jobs, although one job could read the files once for both. Most panels want the tables first or alone, and a sample that is too thin for contigs still has a table.

## The sheet

The separator is the one with which some row has the header's names. Decoding is one call of `charset_normalizer`, which Snakemake brings along. A guess at the encoding can be wrong, so names of samples are held to
ASCII, as prefixes of contigs are. A path that is misread is then a missing file. Of 46 rewritings of a sheet, 28 gave the same samples, and 18 a message that names the cause. Those had other names of samples, or lacked a column or all rows.

## What was not tried

The Slurm executor, version 2.8.0, ran by hand with three good samples and a bad one. Without accounting it needs `--slurm-status-command squeue`, or it never sees a job end. CI runs only the local executor.

Nextflow is in neither Debian nor conda-forge, and its package in PyPI is a launcher that downloads it. So the module has still not run under Nextflow. Pairing its lanes moved from Groovy to the shell script, which a test runs.
