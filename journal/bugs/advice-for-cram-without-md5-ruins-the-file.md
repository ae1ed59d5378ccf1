# CRAM from htsjdk was refused, and the advice gave a truncated file

**Found by.** An independent tester of the formats, a model.

**How it showed.** htsjdk writes CRAM that has no MD5 of short sequences, which [was refused](cram-without-md5-takes-a-wrong-reference-in-silence.md), though `4d8eec97` had read it. The message advised `samtools reheader`, which truncated that file and exited with 0.

**Cause.** The refusal and its advice had been tried only on CRAM from samtools.

**Fix.** htsjdk gives each slice the sum of the CRC-32 of its reads, as the tag `BD`. That verifies every base that the reference has supplied, so it serves where there is no MD5.
A file that has neither is still refused, and the advice is now `samtools view -C -T FASTA`.

**Test.** `a_reference_without_md5_is_verified_by_the_sum_of_the_reads`, which adds the tag to CRAM from samtools. The tester's file of htsjdk 3.0.4 is read too.

**Cost.** A CRC for each read of such a slice.
