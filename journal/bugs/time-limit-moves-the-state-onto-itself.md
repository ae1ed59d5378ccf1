# The stop moved the state onto itself, and deleted it

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** With `-o out --state-dir $PWD/out/state` in a folder that was entered by a link, every task copied its folder onto itself and then deleted it. Kept reads whose files were gone were lost, and the tasks said that the same command would resume the job.

**Cause.** The two paths were compared as text, and the move deleted its original outside the rules of `discard.rs`.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). A folder that is its own copy lacks no file, so nothing would be written even if the two were not told apart. They are, by a file that is made in one and looked for in the other.

**Test.** `a_state_folder_that_is_the_one_in_out_by_another_path_keeps_its_reads`.

**Cost.** See that entry.
