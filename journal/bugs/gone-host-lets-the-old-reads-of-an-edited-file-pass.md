# `--gone` lets the old reads of an edited file pass

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A host showed a new stamp of its file, and was lost before it had compared it. With `--gone`, the old reads were assembled.

**Cause.** That option dropped the doubt, though it says only that the host is not running.

**Fix.** It takes `--use-saved-pipes` too, as the message says.

**Test.** `the_old_reads_of_an_edited_file_whose_node_is_gone_are_used_only_if_they_are_asked_for`.

**Cost.** One more option, even after a mere `touch`.
