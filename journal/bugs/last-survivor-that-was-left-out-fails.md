# The last survivor did not finish the job if it had been left out of the team

**Found by.** The independent checker, in seed 1402311. `19942741` has it too.

**How it showed.** One of five hosts hung for three seconds, and then stood by while the others went on. When those had all died, it paused, since
"too few nodes are left to keep two copies", and exited with 75. It could read all files, so that broke P43.

**Cause.** One node could go on alone only if it was a member of the last team, or if all others were said to be `--gone`.

**Fix.** Any process that has worked on the job may. It still acknowledges nothing.

**Test.** `the_last_survivor_finishes_though_it_had_been_left_out` fails without the fix.

**Cost.** A node on standby that is cut off may assemble the same result beside the others, as a member could before.
