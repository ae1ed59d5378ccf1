# A host with a thin link held up the reading of gzip files without limit

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Seed 936968 with mate pairs (known defect 18). Ingest took 56 s, and the host ran up no debt.

**Cause.** It was not excused as a reader, as had been guessed. Slices of a gzip file pass their last 32 KB of text on
through a scan, whose root was always node 0. That node moved ten times what any other had ever moved, so it seemed to be
the quickest, and its slow links were excused.

**Fix.** The root of a scan takes turns, as that of a reduction does. Other hosts then show what they can move, and a thin one
is the root only now and then.

The turns go by the step's number, so a loop of four steps on four nodes still has one root. Turns by the golden ratio mended that, and were
undone: seed 27 of the congested jobs then missed its limit.

**Test.** `a_thin_link_does_not_hold_up_the_reading_of_a_compressed_file`. Without the fix, its seeds 10, 27 and 28 take from 30 s to over
60 s against its 20. They are in `seeds_that_once_blamed_the_wrong_host_pass`, since its first four now pass either way. With the fix, one seed of 40 took 20.6 s.

**Cost.** None.

**Independent check.** With the new roots of the scan, pairs of gzip files gave the reference's contigs, scaffolds and spectrum on seven
sizes of team from 2 to 18 nodes. No thin link was tried.
