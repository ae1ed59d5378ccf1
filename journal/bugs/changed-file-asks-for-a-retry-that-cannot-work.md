# A file that changed while it was read ended the job with 75, and another `--batch-size` was called a changed file

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A file grew while it was read. The job paused, and ended with the code that asks for the same command
again, which was then refused. And a resume with another `--batch-size` was told that its file "has changed", or that its
pipe brought other reads.

**Cause.** A pause did not tell a file that had changed from one that was out of reach. The size of batches is part of a
source's id, and any difference in that was put down to the file.

**Fix.** The pause says that the file has changed, and a job with only files then ends with 1. One with a stream
[can be resumed](mended-file-strands-a-streams-reads.md). The refusal of another `--batch-size` names the one to give.

**Test.** `a_job_whose_file_grows_while_it_is_read_asks_for_no_retry` and
`a_resume_with_another_batch_size_is_refused_for_that`. Without the fix, both got the wrong message.

**Cost.** None.

**Independent check.** A local job whose file grew during the ingest ended with 1, and named the file and `--force`. It does
so only at the pause limit. Kept state of a file, and of a file with a pipe, was refused with another `--batch-size`, and
the message gave the right one.
