# An interleaved file that is cut between mates is assembled

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** 10,001 of 20,000 reads gave exit 0.

**Cause.** The last read counted as an orphan.

**Fix.** It is refused if it is the only one.

**Test.** `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** A whole file whose only orphan comes last is refused, with the ways to go on.
