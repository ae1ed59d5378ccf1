# FASTA that is cut in mid-line is assembled (open)

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** A cut in a name or in a sequence gave exit 0.

**Cause.** The end of the text ended any line.

**Fix.** Any FASTA that ends within a name is refused. **A cut within a sequence stays unseen:** it has the very bytes of a whole file with a shorter last read and no last line end, which editors and `printf` write.

**Test.** `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** None.

[The script](../../tests/known/hosts/fasta-cut-in-mid-line-is-assembled.py) is expected to fail.
