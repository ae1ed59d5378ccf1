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

**What is left.** A job never sees the file behind a pipe or a stream. Nor can a program keep others from deleting files there.
[A script](../../tests/known/neighbours/renamed-private-reads-are-assembled.sh) is expected to fail.
