# A HiFi draft can outgrow its places

**Found by.** A developer who listed the bounds of all fields, a model. It was only read.

**How it showed.** A draft of 2^31 compressed bases would have wrapped its places, and a contig of 2^32 bases would have panicked.

**Cause.** Places have 32 bits, and nothing bounded a draft.

**Fix.** A draft of over 2^30 compressed bases is divided, both before and after purging.

**Test.** `no_draft_is_too_long_for_its_places`.

**Cost.** No contig has over about 1.5 Gb.
