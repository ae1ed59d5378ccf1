# Many lanes of Hi-C crash one node after another

**Found by.** A run of 94 Gb on 240 hosts, each with one lane, and then an independent tester of scale, a model.

**How it showed.** Nodes panicked with "there are too many batches of Hi-C", seven minutes into the job.

**Cause.** The id of a mate held its batch times the number of lanes in 27 bits, beside 28 bits for a place in the batch that hardly needs 17.

**Fix.** An id is the batch times the mates of the largest, plus the place. The lane follows from the batch. [The other fields](../bounds-of-chromosomes.md) were read too.

**Test.** `the_pairs_of_ten_thousand_lanes_are_counted_for_their_own`, and `parts_of_more_ends_than_32_bits_hold_are_put_in_order`.

**Cost.** A binary search among the lanes for each placed pair.
