# A full disk silences a refusal

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** The node that would have refused a finished job's closed stream had a full disk. All exited with 0 and the last sample's contigs.

**Cause.** On a sick disk, any error of the decision counted as a folder that cannot be read.

**Fix.** A `Refusal` is passed on.

**Test.** `a_node_with_a_full_disk_still_refuses_the_closed_stream_of_a_finished_job`.

**Cost.** None.
