# Lanes of unequal reads give other chromosomes than one lane with all of them

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** Two lanes of 150 and of 136 bases gave other contacts and scaffolds than the same reads in one pair of files.

**Cause.** The length of the seeds was chosen for each lane, by its mean.

**Fix.** Each pair takes the longest seeds that suit it. Every length in use takes an index of the contigs, and trimmed reads have a few pairs of each, which would make six times the seeds.
So a length is used only if it is the best for a sixteenth of the pairs of all lanes.

**Test.** `lanes_of_unequal_reads_give_what_one_lane_with_all_of_them_does`.

**Cost.** Reads of mixed lengths may take a second index. Reads that are shorter than every seed in use are not placed, and those are under a quarter of all.
