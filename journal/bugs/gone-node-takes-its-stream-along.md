# `--gone` did not resume a job whose stream only the absent node had named

**Found by.** A developer, while reading how a job is resumed.

**How it showed.** The others waited for a node that names the stream, though they had been told that it was gone, and
failed at the pause limit. The guide says that `--gone` uses the reads that those nodes began with.

**Cause.** A closed stream counted as meant only if a present node named it, or had `--use-saved-pipes`.

**Fix.** It is also meant if a node that is said to be gone had named it, and every present node has the OUT that it had.
With another OUT, the name may have been used again for the next sample, so that still needs the option.

**Test.** `the_closed_stream_of_a_node_that_is_gone_is_resumed_into_the_same_out_and_no_other`. Without the fix, the nodes
exited with 75.

**Cost.** None.

**Independent check.** A job whose pipe only the absent node had named was resumed with `--gone`, and gave the reference's contigs. The case
with another OUT was only read.
