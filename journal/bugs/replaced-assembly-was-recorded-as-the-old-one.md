# An assembly that was replaced at its URL was recorded as the old one

**Found by.** An independent tester of URLs, a model.

**How it showed.** The result was of the new object, and `check` passed for the old. With the object replaced at each of its first 15 requests, `scaffold` showed that at 7.

**Cause.** The version came from an earlier look than the reading, and the error that showed the change was dropped.

**Fix.** A genome is [saved before the reads](../saved-genomes.md), and known by a digest of the sequences that were read. A stamp is recorded only if each reader sees it before and after.

**Test.** `check_passes_only_for_the_version_of_an_object_that_was_read`. The first script of this bug swapped the object again during `check`, so it could hold for no build.

**Cost.** That of saving the genomes.
