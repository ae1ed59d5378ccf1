# If the pairs proved unusable, no report had the k of lookups

**Found by.** A tester of the core.

**How it showed.** With inserts of 2 kb, `run.json` gave 63 as the first k, but the job answered only 49-mers. No count was wrong.

**Cause.** Lookups begin with the first round for pairs. If those prove unusable the rounds begin again, and only the later ones were reported. The first of those also took the served table's
place, so that each later team counted it all again.

**Fix.** `run.json` has `lookup_k`, and the served table is kept. The k itself cannot change, since clients may have had answers by then.

**Test.** `lookups_are_at_the_k_that_is_reported_even_if_the_pairs_prove_unusable`. Without the fix there is no such figure. The tester's own script asks at the k of the first round, and so still fails.

**Cost.** `run.json` has one more field.

**Independent check.** With unusable pairs, three nodes and the least memory, 300 lookups at `lookup_k` matched a count of the reads and the
contigs were the reference's, also with a node killed early or after publishing. For a genome of 10 Mb the peak of memory was as before the
fix, and within the limit.
