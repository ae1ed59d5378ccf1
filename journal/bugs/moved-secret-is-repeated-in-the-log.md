# A secret that a colleague has moved is repeated in the log (open)

**Found by.** The author of the guard for paths, a model.

**How it showed.** `--state-dir` named a group's folder without the sticky bit. A colleague renamed its `secret` to the name of a list, and the next job's error repeated it.

**Cause.** The guard judges links. A file that has been moved looks like a private list of the user's own.

**Fix.** Open, and none has been tried. To refuse all private files in such a folder would refuse every user with the umask 077. The secret itself could be kept in a closed
folder inside the state folder, but that changes the layout, by which clients find it.

**Test.** `tests/known/neighbours/moved-secret-is-repeated-in-the-log.sh`, which is expected to fail.
