# The last survivor does not finish the job if it had been left out of the team (open)

**Found by.** The independent checker, in seed 1402311. `19942741` has it too.

**How it showed.** One of five hosts hung for three seconds, and then stood by while the others went on. When those had all died, it paused, since "too few nodes are left to keep two copies", and exited with 75.
It could read all files, so that breaks P43. The message also lists the survivor itself as missing. The same commands resume the job.

**Cause.** `is_last` in `view_change.rs` lets one node go on alone only if it was a member of the last team, or if all others are said to be `--gone`.

**Why it is open.** It was found by the last check of this version, and a fix changes the rule by which teams are formed.

**Test.** [The script](../../tests/known/histories/last-survivor-that-was-left-out-fails.sh) is expected to fail.
