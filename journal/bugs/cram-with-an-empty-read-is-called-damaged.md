# CRAM with an empty read is called damaged

**Found by.** Two independent testers, both models.

**How it showed.** It was refused if its container had no other unmapped bases.

**Cause.** The decoder wants an encoding and a block even for no bases.

**Fix.** [It is given](../rewording-cram.md) empty ones.

**Test.** `whatever_samtools_writes_is_read`.

**Cost.** None.
