# A plasmid is spliced into the chromosome (open)

**Found by.** An independent tester of the contigs, a model.

**How it showed.** Of six plasmids at 1.3 times its depth that share an insertion sequence with it, 3 to 5 lay within its contigs.

**Cause.** A loop was passed unless it was 1.6 times as deep as one copy.

**Fix.** It is not passed if its depth differs from its neighbours' by 12% and by four standard deviations. My first version counted both mates, and one anchor twice, and so kept sound loops open; an older test caught that.

**Test.** `a_plasmid_that_shares_a_repeat_with_the_chromosome_is_not_spliced_into_it`, which fails with `4d8eec97`.

**Cost.** Uneven coverage can keep a true loop open.

**Still open.** One of three fresh samples still has three plasmids spliced in. Their raw depths differ clearly. The likely cause is the correction for GC, which a few long unitigs of like GC decide, and which then evens them out. Comparing raw depths is left to try.

[The script](../../tests/known/genomes/plasmid-is-spliced-into-the-chromosome.py) is expected to fail.
