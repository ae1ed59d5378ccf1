# The failure of a writer that had started thresh was missed

**Found by.** An independent tester of the formats, a model.

**How it showed.** A Python script started thresh, fed it from a cut gzip file, and died of the exception. Half of the sample was published with exit 0.

**Cause.** Such a writer was not waited for at all, since a sound one waits for thresh. One that fails closes the pipe some milliseconds before it exits.

**Fix.** It gets a second to exit.

**Test.** `a_writer_that_has_started_thresh_and_fails_just_after_closing_the_pipe_is_noticed`.

**Cost.** A job that is fed by its own parent takes a second longer. A parent that waits for thresh before it fails looks like a sound one.
