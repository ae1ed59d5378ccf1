# `simulate` left the shards of an earlier genome among its reads

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `*.fq` then named the reads of two genomes (`files/simulate-mixes-shards-of-two-genomes`).

**Cause.** Each shard has a receipt of its own, and a simulation replaced only the files of its own receipt.

**Fix.** A receipt records the recipe and the number of shards. A simulation is refused if a file of another would stay.
It does not delete that, since its own other shards may be writing there.

**Test.** `a_simulation_is_refused_beside_the_shards_of_another`. Without the fix the second simulation succeeded.

**Cost.** The files of a simulation in shards have to be deleted before another is made in their folder.

**Independent check.** The script holds, by the refusal. Reading the fix found no gap.
