# Interleaved BAM is paired otherwise than its FASTQ (open)

**Found by.** An independent tester of copies and of reading, a model.

**How it showed.** Under `--interleaved`, a BAM without mates' flags and with the SRA's names gave 1,996 pairs, where its FASTQ gave 2,000. One without any pair was accepted, where its FASTQ was refused.

**Cause.** By reading, `Records::pair_neighbours` pairs only runs of exactly two alike names, and marks hardly any other read as an orphan.

**What was tried.** Nothing. `4d8eec97` ignored the option for BAM altogether.

**Test.** [The script](../../tests/known/hosts/interleaved-bam-is-paired-otherwise-than-its-fastq.py) is expected to fail.
