# A peer without its folder let kept reads replace a result of other reads

**Found by.** The developer of the record, a model, by reading.

**How it showed.** A file was gone, two peers had its kept reads, and the third had lost its state. Its OUT held the contigs of a later sample at that path, and `--force` replaced those with exit 0.

**Cause.** Each node held only its own record against its own OUT, so nobody had both.

**Fix.** Once the team knows that no member can read a file which some command has missed, each member without a record holds the team's saved reads against the result that it would replace.
A node with a record still asks before it starts. To leave all of it to the team would let a refused command change records first, and would not hear a node that stands by.

**Test.** `a_peer_that_has_lost_its_folder_does_not_let_kept_reads_replace_a_result_of_others`.

**Cost.** One byte for each source in an inventory.
