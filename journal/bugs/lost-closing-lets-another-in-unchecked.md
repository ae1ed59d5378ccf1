# If a closing was lost, a client could close the stream with other reads

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 7006141 all disks failed just after a stream was closed, and before that was acknowledged. Once the nodes were
back, the true client was told that the stream had been closed with other reads. A closing with too few batches was accepted in the same way, which leaves acknowledged reads out of the contigs.

**Cause.** The members check a closing against what the stream is bound to, and the leader only records it. A client that had seen the stream
closed went to the leader whatever the members said, trusting it to compare the two closings. But the leader no longer had the first.

**Fix.** The client compares them itself. Without the members' consent it only ever repeats the closing that it has seen.

**Test.** `a_lost_closing_lets_no_client_close_the_stream_with_other_reads`. Without the fix, the stream was closed with its first batch alone.

**Cost.** None.

**Independent check.** It was checked only by reading, which found no fault.
