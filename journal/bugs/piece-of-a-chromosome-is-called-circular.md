# A circle did not end with its first bases, and long reads never opened one

**Found by.** An independent tester of the manual, a model.

**How it showed.** 9 kb of a chromosome were `circular`, with no overlap, even with 5x HiFi.

**Cause.** A closing join without overlap repeated nothing. No read was placed in a circle.

**Fix.** Every circle repeats at least k-1 bases. Long reads are placed in circles of one copy's depth, and one that they cut is none. Why the pairs closed that circle was not traced.

**Test.** `each_circle_ends_with_its_first_bases_and_long_reads_open_a_false_one`, which fails with `4d8eec97`.

**Cost.** Circles that long reads close are k-1 bases longer.
