# The word for a mended file lets a shortened one pass

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A cut gzip file was compressed anew, which took `--use-saved-pipes`. Another file had lost half of its reads meanwhile, and the job exited with 0 on 26,000 of 31,000.

**Cause.** The option vouched for all files at once.

**Fix.** It lets a file shrink only if no other has changed, since the file that failed must be among the changed ones. To record which file failed was the other option. But reading stops at the first damage, so a second damaged file that shrinks would have stranded the stream for good. One case is left: a file that is mended in its middle, at the same size, does not count as changed.

**Test.** `the_users_word_for_a_mended_file_lets_no_other_pass_that_has_shrunk`.

**Cost.** Two changed files, of which one has shrunk, take two runs.
