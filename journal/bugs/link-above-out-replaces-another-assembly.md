# Another user's link above OUT had a private assembly replaced

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In a sticky folder, a colleague linked `run7` into the user's home, and `--force -o run7/asm`
replaced the assembly there (`files/link-above-out-replaces-another-assembly`). `--state-dir` was open to the same.

**Cause.** Only the last name of a path was examined.

**Fix.** The path is walked name by name, each from the open folder before it, and every link must be the user's or
root's. Missing folders are made in the same walk.

**Test.** `another_users_link_above_out_or_the_state_is_refused`, which needs root. Without the fix the command
succeeded.

**Cost.** A path through a link of a colleague's, or of a service account's, is refused. The error says what to name
instead.

**Independent check.** The script holds. Reading the walk found no way past it. A sound path through a link of a service
account is refused, as the cost says, but before any work is done and with the target to name instead.
