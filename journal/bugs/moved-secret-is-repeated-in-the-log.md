# A secret that a colleague had moved was repeated in the log

**Found by.** The author of the guard for paths, a model.

**How it showed.** `--state-dir` named a group's folder without the sticky bit. A colleague renamed its `secret` to the name of a list, and the next job's error repeated it.

**Cause.** The guard judged only links. A file that has been moved looks like a private list of the user's own.

**Fix.** A private list, sheet or list of peers in a folder that others can write to is refused without a word of it, unless one of its lines names what it should.
To refuse all private files there would refuse every user with the umask 077. To hide the secret in a closed folder would change the layout, and protect no other file.

**Test.** `a_private_file_that_a_neighbour_has_renamed_is_not_repeated`.

**Cost.** Such a list with only wrong lines gets a vaguer message.

**Private reads.** Those that got the name of an input were assembled, and the colleague could read the contigs. The user renames their file to `a.fq` and means it, or a colleague does: a rename leaves no trace of who made it.
But both histories can get one answer. The file is read, and the results get the mode 600: `private_reads_that_a_neighbour_may_have_renamed_give_private_results`. The user who meant to share them has to run `chmod`.

**Pipes, clients and other hosts.** Only the process that opened the file knew of that. A node now tells the leader as it joins, and a client with its closing, and the manifest keeps it. For a pipe, the files count that
its writers, and theirs, name or have open: `so_do_those_that_come_by_a_pipe_a_client_or_another_host`. A note in OUT would have been simpler, but the colleague may be able to delete that.
To close the results of every pipe in a group's folder would end ordinary sharing. The manifest has the new field `audience`.

An independent tester of the operator's tools, a model, found two more ways. The colleague moved the file away again before the job was resumed, which the manifest mends too: `they_stay_private_once_the_reads_are_gone_again`.
Or it had the mode 640, and the user's own group. Such a file now counts as private in a folder that another group can write to.
At first it did so [in any folder of another user's](labs-results-are-closed-to-the-lab.md).

**A script's later files.** The writers were looked at once. They and their children are now looked at after every 4 MiB too: `so_do_those_that_a_script_pipes_in_after_others`.
Each new pipe within the script costs one search of all processes, which took 23 ms on a busy host.

**What is left.** A file that passes between two looks is not seen. No interval ends that: one that fits in the pipe can be written, and its writer gone, before a byte of it is read. Nor can a program keep others from deleting files there.
[A script](../../tests/known/neighbours/renamed-private-reads-are-assembled.sh) is expected to fail.
