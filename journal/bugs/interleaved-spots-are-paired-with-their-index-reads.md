# Interleaved spots were paired with their index reads

**Found by.** An independent tester of inputs, a model, by reading.

**How it showed.** Spots of four reads, R1, I1, I2 and R2, gave the pairs R1 with I1 and I2 with R2, with exit 0. A single read and its index gave a pair too.

**Cause.** All reads of a spot have one name, and only two files were held against the rule for index reads.

**Fix.** The first batch of every interleaved lane is held against that rule, and refused if two fifths of its pairs have an index of one length. Only the first is looked at, since a failed tile in a later one may leave equally short mates.
The rule's limit of 30 bases was taken over at first, and the simulator's libraries with second mates of 26 were refused. So here an index has under 24, which is too short for a mate in any case.

**Test.** `index_reads_are_not_taken_for_mates_in_any_format`, `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** Such input needs `--single` to be counted.

**Independent check.** The first form wanted every fourth read to be equally short. A tester, a model, got past it with one incomplete spot, which shifts all later ones.
