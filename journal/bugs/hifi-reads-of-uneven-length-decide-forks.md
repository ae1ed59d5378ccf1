# Reads of uneven length decide forks at long repeats

**Found by.** An independent tester of HiFi, a model.

**How it showed.** 2 of 80 repeats of 50 kb joined two chromosomes of an inbred.

**Cause.** An arc with under half of its rival's overlap was removed, though one long read at the edge of a repeat makes any other look so short.

**Fix.** The only arc into a long or well-read path stays if it comes from a repeat. Such a path is no tip either, and no dead end of a bubble.

**Test.** `reads_of_uneven_length_decide_no_fork_at_a_long_repeat`.

**Cost.** None was measured on ordinary samples.
