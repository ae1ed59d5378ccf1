# How the example script knows that a step's job is over

`srun --wait=0` waits for a task that hangs, so the script has to end the step. Ending a sound job by mistake is worse than waiting.

| Option | Why it was taken, or not |
|---|---|
| `srun --wait=SECONDS` | It counts from the first task that exits, which may have crashed |
| Most tasks have exited | A job of files goes on with a single survivor |
| The receipt has this run's id | It is never wrong, but misses a job that fails beside a hung task |
| `thresh status` gets no answer | It gets none if only the script's host is cut off, or if the job has a `--secret-file` |
| The rendezvous has gone, and any task removes it at its end | This was built first, and [killed sound jobs](bugs/task-that-gives-up-has-the-script-kill-the-sound-job.md) |
| Only a leader removes it | A node that is cut off may lead a group of its own, and fail that |
| Every task touches a file now and then | It would be the most exact. At 10 s, a thousand tasks make a hundred changes a second to one file on the shared server. It was not built |
| **The rendezvous has gone, and `thresh status` gets no answer, both for the pause limit** | Taken |

The rendezvous goes with the first task that hears of a success, a stop or a refusal, since those are the whole job's. A failure may be one
node's own, so that task takes back only its registration, and the folder goes once no more than half are left.

A job can be over before the script has seen its folder. A receipt that is new, or a note of a stop, then shows that it has begun.

## Two commands in one step

The folder could have been named for the command too. But the tasks of one job may differ in `--state-dir` or `--address`, and tasks that
differ by mistake must meet in order to be told so. The same command may also be run twice. So the folder keeps its name, and a task knows the list
of its last command by finding itself in it.
