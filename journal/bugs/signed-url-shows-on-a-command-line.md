# A signed URL shows on a command line

**Found by.** A review of the known limits, by a model.

**How it showed.** Any user of a host could read a signature or a password in `ps` for as long as the job ran.

**Cause.** The system shows the arguments of a process. The nodes that thresh starts already got their secrets through a file in memory, but the command itself, a peer and a task of `srun` kept theirs.

**Fix.** In part. Before it parses its arguments, a process overwrites them with their names. That leaves the first milliseconds, and the processes that are not thresh: `srun`, a batch script, and Slurm's record of the job. `--list` avoids those for reads. An assembly, a relative and Hi-C have no such way, and none was added.

**Test.** `no_process_of_a_job_shows_a_secret_on_its_command_line`. What is left is `tests/known/inputs/signed-url-shows-on-the-command-line-of-a-launcher.py`.

**Cost.** None.
