# `check` failed for a relative that had only been touched

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** A project was restored from its backup. `check` accepted the reads, and refused the relative.

**Cause.** A digest was recorded only if a node was away or a stamp was in doubt, since it took a second reading.

**Fix.** The digest is taken while the file is parsed, and is always recorded.

**Test.** `check_goes_by_the_sequences_of_a_relative_and_not_by_its_file`.

**Cost.** `check` parses a touched file on one thread.
