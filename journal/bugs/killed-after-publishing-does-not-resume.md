# A job that was killed just after publishing could not be resumed

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The same command exited with 1 for the finished assembly in OUT, and the saved reads stayed: `files/killed-after-publishing-does-not-resume`.

**Cause.** Any finished assembly was refused without `--force`, even the one that the state folder's own job had published.

**Fix.** A local job goes on if the id in the receipt is the one that its saved job has with these options, and that job has not seen its own success. Other jobs
[followed later](peers-killed-after-publishing-do-not-resume.md).

**Test.** `the_same_command_succeeds_after_a_kill_between_publishing_and_clearing_away`. Without the fix, the last command is refused.

**Cost.** None.

**Changed tests.** The random sequences of commands demanded that no command succeed without `--force` while OUT holds an
assembly, and so failed whenever a kill fell just after publishing (seed 354). They now allow that success only to a local
job with the same reads that was killed and has not succeeded since, and only if the results keep their bytes.

**Independent check.** Of the changed test, by someone who did not write it. The old demand was wrong, since it forbade
the resumption that is promised. Seeds, timing and workload are unchanged, and the success must still keep every byte
and be the command's right answer. The new demand is wider than it need be, since it also excuses a job that was killed
before it published. In five such runs with real processes, the command without `--force` was refused.
