# A forced command with a pipe did not end the run that it was meant to replace

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** One old process survived, the user started the next sample under the same name with `--force`, and the other hosts exited with 0 and the old contigs:
`known/forced-command-with-a-pipe-gets-old-contigs`.

**Cause.** A forced command ends the run of its own old process if it names other reads, but of a pipe it compared only the name.

**Fix.** There, any pipe counts as other reads. With a name for each sample, the new nodes never meet the old run at all.

**Test.** `a_forced_run_ends_if_a_forced_command_with_a_pipe_finds_one_of_its_nodes_running`. Without the fix, the command is told only that the folder is in use.

**Cost.** Giving a forced command with a pipe twice by mistake ends the job. Its state stays.

**Independent check.** The reviewers' script holds: all three nodes exited with 1. No further case was tried.

**A later check.** One old process with a pipe was left running, and the next sample was started with `--force` and pipes on all three
hosts. In that one trial the old run ended, every command exited with 1 and said why, and no old contigs appeared.
