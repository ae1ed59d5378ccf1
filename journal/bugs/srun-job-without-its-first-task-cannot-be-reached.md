# Under `srun`, no client could reach a job that had lost its first task at the start

**Found by.** A tester of the clients.

**How it showed.** Task 0 died while it waited for a late one. The others assembled and served, but `query` and `stop` found no job.

**Cause.** Only the first task that had registered wrote the list of peers.

**Fix.** Every task writes it, as under `--peers`.

**Test.** `clients_reach_a_job_whose_first_task_has_died_while_it_waited_for_the_others`. Without the fix there is no list.

**Cost.** One more small file is written to OUT by each task.

**Independent check.** The script that showed the bug holds. No further case was tried.
