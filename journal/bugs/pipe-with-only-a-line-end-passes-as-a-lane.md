# A pipe with only a line end passes as a lane

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** `echo "$(zcat missing.gz)"` left a lane out in silence.

**Cause.** The check asked for a byte.

**Fix.** It asks for a record.

**Test.** `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** None.
