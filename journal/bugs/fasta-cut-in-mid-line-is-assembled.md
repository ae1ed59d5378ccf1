# FASTA that is cut in mid-line is assembled (open in part)

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** A cut in a name or in a sequence gave exit 0.

**Cause.** The end of the text ended any line.

**Fix.** FASTA is refused if it ends within a name, or without a line end in a record that is shorter than the 100 equally long ones before it. The end of a plain file is looked at when it is opened.

**Test.** `equally_long_reads_in_fasta_may_end_with_a_shorter_one_only_if_its_line_ends`, `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** If one read in a hundred was trimmed, which is the worst case, one in 270 of the whole files that lack their last line end is refused, and has to be given one.

**What is left.** Reads of unequal lengths that are cut in a sequence are the very bytes of a whole file with a shorter last read and no last line end, which editors and `printf` write.
Likewise, a file that is cut between two records, or gzip between two members, is the very bytes of a whole, shorter one. [The script](../../tests/known/hosts/cut-input-passes-as-whole.py) is expected to fail.
