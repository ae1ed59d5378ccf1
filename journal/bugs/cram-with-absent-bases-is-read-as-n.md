# CRAM whose bases are absent is read as N

**Found by.** Two independent testers, both models.

**How it showed.** samtools 1.16 with `embed_ref=1,multi_seq_per_slice=1` claims to need no reference, and stores only differences. That gave 5 kb of contigs for 95 kb.

**Cause.** The stand-in for the reference was all N.

**Fix.** It is all `=`, which is refused in any read.

**Test.** `cram_that_claims_to_have_all_its_bases_never_gives_others`.

**Cost.** None.
