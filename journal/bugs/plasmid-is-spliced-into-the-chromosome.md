# A plasmid is spliced into the chromosome (open in part)

**Found by.** An independent tester of the contigs, a model.

**How it showed.** Of six plasmids at 1.3 times its depth that share an insertion sequence with it, 3 to 5 lay within its contigs.

**Cause.** A loop was passed unless it was 1.6 times as deep as one copy.

**Fix.** It is not passed if its depth differs from its neighbours' by 12% and by four standard deviations. My first version counted both mates, and one anchor twice, and so kept sound loops open; an older test caught that.

**Test.** `a_plasmid_that_shares_a_repeat_with_the_chromosome_is_not_spliced_into_it`, which fails with `4d8eec97`.

**Cost.** Uneven coverage can keep a true loop open.

**A second cause.** One of three fresh samples still had three plasmids spliced in. In a small genome a few plasmids decide their bin of GC, so the correction for GC evened the depths out. The depths are now compared as they were read.
`plasmids_do_not_pass_for_a_bias_of_their_gc` fails without that.

**A third fix.** The plasmids that have the depth of their chromosome are mostly large, and retrotransposons are not. A loop is not passed if the anchor at one of its ends has over 25,000 k-mers.
Seven real plasmids of *Klebsiella*, of 89 to 224 kb, were each given an insertion sequence of the chromosome, and read at 20x, 30x and 60x. Of those 21, three were spliced in, and now none is.
Three whole genomes of *Klebsiella* and 4 Mb of *A. lyrata* kept their figures under limits of 10,000 and 20,000. `a_large_plasmid_is_not_spliced_into_a_chromosome_of_its_own_depth` fails without it.
The cost is that a contig ends at two direct repeats with so much unique sequence between them.

**What has no fix.** A chromosome A R C with a circle B R of the same depth, and a chromosome A R B R C, give each fragment that is shorter than R with the same chance. The second is a retrotransposon between its terminal repeats, and far more common. Only joining neither would always be right.

**That was tried.** The script then holds. But 10 Mb of *A. lyrata* lose 16% of their auNGA, and inbred `plant` 3%, with no cut less in either. So short loops are still passed, and so are long ones with short anchors at their ends.

[The script](../../tests/known/genomes/plasmid-is-spliced-into-the-chromosome.py) is expected to fail.
