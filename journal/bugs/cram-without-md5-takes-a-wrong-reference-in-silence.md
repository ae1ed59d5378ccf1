# CRAM without MD5 takes a wrong reference

**Found by.** An independent tester of formats and libraries, a model.

**How it showed.** After `samtools reheader`, a reference with another base gave exit 0 and a wrong table.

**Cause.** A slice over several sequences has no checksum, and the header's was optional.

**Fix.** A mapped read needs one of the two. The user vouches by putting `samtools dict` into the header, so there is no new option. The header's is checked at every load.

**Test.** `a_reference_that_nothing_verifies_is_refused_until_the_header_vouches_for_it`.

**Cost.** A sequence that is loaded again is hashed again.
