# A pause was logged with spelt-out line breaks

**Found by.** `a_pause_is_explained_in_three_lines`, which is also its test.

**Cause.** The log had begun to spell out all control characters, so that no name can forge a line. One message breaks its own lines.

**Fix.** A break stays if it follows a semicolon and the next line is indented. A name can still make such a line, but that has no time, and cannot pass for a message.

**Cost.** None.
