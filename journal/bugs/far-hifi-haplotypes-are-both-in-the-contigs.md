# Haplotypes that are far apart are both in the contigs (open)

**Found by.** An earlier tester, a model. It was a known issue.

**How it showed.** A chromosome whose haplotypes are 3% apart throughout is written twice.

**Cause.** They share no markers, and their depth is that of a pair of sex chromosomes.

**Tried.** A distant stretch between two close ones of the same two drafts now goes to the alternates, if it has about one length in both. `haplotypes_that_are_far_apart_amid_close_ones_are_written_once` shows that. Shorter markers were not tried.

`haplotypes_that_are_far_apart_throughout_are_expected_to_be_written_twice` is expected to fail.
