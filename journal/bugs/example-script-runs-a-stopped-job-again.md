# A stopped job is run again, or finished by a node that was cut off

**Found by.** Independent testers of jobs under Slurm and of the operator's tools, both models.

**How it showed.** `stop` exited with 0. One task had died earlier, so the example script tried again, and replaced the assembly that the user had meant to save. A peer that was cut off did the same by itself.

**Cause.** The stop was recorded nowhere. `srun` reports the worst exit of any task, so one signal hid it.

**Fix.** Each node that hears of it writes a note into OUT, with the run's id and the job's processes. A publisher looks for its own process there, and the script for its id. A later command is in no note, so nothing has to be removed for it. A mark for the whole job would have had to go at the next start, which races with nodes that are still writing it.

**Test.** `a_stop_is_noted_in_out_until_a_later_run_succeeds`, `a_process_that_a_note_of_a_stop_names_publishes_nothing`.

**Cost.** A hidden file stays in OUT until the next success. Older copies of the script do not look at it.
