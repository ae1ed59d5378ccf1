# Adding `cram_reference` to the workflow redid the samples that have no CRAM

**Found by.** The independent reader of the manual.

**How it showed.** Two samples of FASTQ were finished, and the reads of one were archived. A third was added as CRAM, with `cram_reference`. The first was assembled again. The second became `failed`, and the
matrix was replaced by one without it. The workflow named it, and exited with 1.

**Cause.** The Snakefile put that option among the parameters of every sample, and Snakemake runs a job again when its parameters change.

**Fix.** Only a sample with a file named `*.cram` gets it.

**Test.** `scripts/test-snakemake`: "a reference for CRAM redoes no sample that has none".
