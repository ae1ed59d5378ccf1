# The example script could send SIGTERM to an unrelated process

**Found by.** The developer of the record, a model, who read all senders of that signal.

**How it showed.** A node in `peers_that_were_killed_as_they_ended_ask_for_no_retry` once got a SIGTERM that nobody had meant. That it came from this script is likely, but not proved.

**Cause.** At its exit, the script signalled the number of its watchers' `srun`, which may have ended long before. A busy machine with 32,768 numbers soon uses one again.

**Fix.** It signals only what the shell lists as its running jobs, and ends the minder of a step with that step. The harness of the fault tests also refuses to signal a child that it has reaped.

**Test.** `the_example_signals_no_process_that_has_ended`.

**Cost.** None.
