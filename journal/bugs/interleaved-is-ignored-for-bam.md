# `--interleaved` is ignored for BAM

**Found by.** An independent tester who followed public reports, a model.

**How it showed.** `samtools import -s` leaves Illumina's mates without flags. They stayed single, and the warning advised the option that was given.

**Cause.** The reader of BAM was not told the kind of its lane.

**Fix.** It is, and pairs neighbours of one name.

**Test.** `neighbours_without_flags_are_mates_if_their_file_is_given_as_interleaved`.

**Cost.** None.
