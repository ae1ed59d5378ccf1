# The advice for CRAM without MD5s gave a truncated file

**Found by.** An independent tester of the formats, a model.

**How it showed.** htsjdk writes CRAM that has no MD5 of short sequences, which [is refused](cram-without-md5-takes-a-wrong-reference-in-silence.md). The message advised `samtools reheader`, which truncated that file and exited with 0.

**Cause.** The advice had been tried only on CRAM from samtools.

**Fix.** It is now `samtools view -C -T FASTA`. The file itself is still refused, since nothing in it tells the right reference from another of the same lengths.

**Test.** None in the project, since no CRAM of htsjdk can be made there. The tester's case passes.

**Cost.** None.
