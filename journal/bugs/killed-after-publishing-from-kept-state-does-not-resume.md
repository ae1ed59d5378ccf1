# A command on kept state that was killed just after publishing did not resume

**Found by.** A tester of the operator's tools.

**How it showed.** An evaluation or a second assembly used the state that `--keep-state` had left, and was killed once it
had published. The same command was refused, since OUT held a finished result, and the saved reads stayed.

**Cause.** A result counted as the command's own only if the state had no note of a success, and the first run had left one.

**Fix.** A command that takes up kept state notes its digest there, until it has succeeded too. That command alone may then
find its own result in OUT.

**Test.** `a_command_on_kept_state_that_is_killed_just_after_publishing_succeeds_when_it_is_run_again`. Without the fix, the
command was refused.

**Cost.** The note has a new field, and each node syncs it once more when it takes up kept state.

**Independent check.** The script that showed the bug holds. By reading, the new note lets no command take another result for its own.
