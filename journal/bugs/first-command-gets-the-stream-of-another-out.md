# A command gets the stream that another OUT's command has filled

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** Command A was ended before any reads came. B, with the same name and state folder, got and closed the stream. A then exited with 0 and B's contigs.

**Cause.** The record kept the command that began the job.

**Fix.** A command that resumes a job before any stream is closed becomes its command.

**Test.** `a_stream_belongs_to_the_command_under_which_it_was_closed`.

**Cost.** None.
