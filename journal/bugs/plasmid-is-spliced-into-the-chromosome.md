# A plasmid is spliced into the chromosome (open in part)

**Found by.** An independent tester of the contigs, a model.

**How it showed.** Of six plasmids at 1.3 times its depth that share an insertion sequence with it, 3 to 5 lay within its contigs.

**Cause.** A loop was passed unless it was 1.6 times as deep as one copy.

**Fix.** It is not passed if its depth differs from its neighbours' by 12% and by four standard deviations. My first version counted both mates, and one anchor twice, and so kept sound loops open; an older test caught that.

**Test.** `a_plasmid_that_shares_a_repeat_with_the_chromosome_is_not_spliced_into_it`, which fails with `4d8eec97`.

**Cost.** Uneven coverage can keep a true loop open.

**A second cause.** One of three fresh samples still had three plasmids spliced in. In a small genome a few plasmids decide their bin of GC, so the correction for GC evened the depths out. The depths are now compared as they were read.
`plasmids_do_not_pass_for_a_bias_of_their_gc` fails without that.

**What has no fix.** A chromosome A R C with a circle B R of the same depth, and a chromosome A R B R C, give each fragment that is shorter than R with the same chance. The second is a retrotransposon between its terminal repeats, and far more common. Only joining neither would always be right.

**That was tried.** The script then holds. But 10 Mb of *A. lyrata* lose 16% of their auNGA, and inbred `plant` 3%, with no cut less in either. So loops are still passed.

[The script](../../tests/known/genomes/plasmid-is-spliced-into-the-chromosome.py) is expected to fail.
