# BAM of no bytes passes as a lane

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** Half of a sample was missing, with exit 0.

**Cause.** The endings that forbid an empty file lacked BAM and CRAM.

**Fix.** They are listed, in either case, with the rarer endings of the codecs.

**Test.** `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** None.
