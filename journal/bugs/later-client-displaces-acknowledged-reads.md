# A later client replaced acknowledged reads while their holders were away

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `coordination/later-client-displaces-acknowledged-reads`: with both holders paused, a second client closed the
stream with other reads, all exited with 0, and the first reads were deleted. With one holder away and the other's disk lost,
other reads took the name for good and the true client was refused (seeds 5000516 and 5101823). By reading, a closing could also
reach the leader after the team had acknowledged batches that it left out.

**Cause.** Only the two holders knew what a name stood for, so a team without them had to guess. The check of a closing left no
trace.

**Fix.** A batch is acknowledged only once every member has synced a *binding* of its ordinal to its digest (`binding.rs`). The
member of rank 0 is asked first, and so decides between clients that race. A new team merges its members' bindings and syncs them
before it counts as having met. Each team has members of the last, so it refuses other reads at once. The list that closes a
stream binds all of it and its end, so the closing needs no fence. Provisional versions are gone. Having the closing wait for
absent holders was the other way, but it would have stopped every stream that loses two nodes for good. Seed 206 then formed a team whose only member of the last one had an empty disk. So a team must
have one that has run since, or two. It still cannot know of a binding if both of those have lost their disks.

**Test.** `other_reads_cannot_take_the_place_of_an_open_streams_batch_while_its_holders_are_away`,
`other_reads_cannot_take_the_name_of_a_batch_whose_holders_are_one_away_and_one_empty` and
`a_closing_that_the_members_have_checked_keeps_other_reads_out_before_the_leader_has_it`. Without the fix, each had other reads
acknowledged.

**Cost.** Each group of acknowledgements takes a small synced write on every member, so it waits for the slowest, and for 0.1 s more, or up to 5 s in a large job with many streams. Batches are sent on meanwhile. Each node keeps about 100 bytes for each batch
of a stream outside its pool, and a team whose members differ in them begins with two more exchanges. The segments and the protocol have a new record and a
new request.

**Changed tests.** `forge` in `forgeries.rs` demanded that other reads be saved while the holders were away, and now demands that
they be refused. `with_the_disk_of_another_job` sends the same batches under the same names in descending order, since nothing can
now follow a stream's last batch. The simulator's load saves eight batches at a time and acknowledges them in groups, as `submit`
does.

**Independent check.** Four runs of five real nodes had three clients race with three samples, and four more join, while pairs of
nodes were killed and one disk was lost. Each time only one sample was ever acknowledged, the others were refused, and the contigs were
its own. Reading found that [a supplier forgot its bindings](supplier-forgets-acknowledged-batches.md). The changed
tests are sound: `forge` is stricter, and `with_the_disk_of_another_job` leaves the same batches on the disk. The simulator's clients
acknowledge in groups as `submit` does, though not in order, so `acknowledge_in_order` is tested only by real processes.
