# A name could forge a line of the log

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** A line feed or a carriage return in a file's name went into the log as it was.

**Cause.** Only the last error had its control characters spelled out, and not its line feeds.

**Fix.** The writer of the log spells them out in every message, so each is one line. `status`, the progress bar and the errors of the command line do the same.

**Test.** `a_name_cannot_forge_a_line_of_the_log`.

**Cost.** None.
