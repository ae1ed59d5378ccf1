# A spare on each side split a stream job of two hosts

**Found by.** An independent tester of the last fixes, a model.

**How it showed.** Two hosts were cut apart, and each side gave the silent rank a spare. Both sides acknowledged and published their own reads. `4d8eec97` does the same.
An independent tester of recorded histories, a model, split a job with `--serve` too. Both hosts hung in turn, got spares, and woke. The first won the tie, and took the second for its copies.

**Cause.** One host could be replaced without `--gone`, since it acknowledges nothing alone. But it can with a spare, and neither side can see the other's.

**Fix.** Under `--peers`, while a stream is open, a spare for a host that is most of its team waits for `--gone`. Of two hosts exactly one is: that with more nodes, or else the first.
Each side sees just what it would if the other host were dead, so one of them has to wait.
At first, ranks outside the team counted against both hosts. An independent tester of the fix, a model, split a job of three so, after one had left. Only members count now.

| Other option | Why not |
|---|---|
| Ask for the word whichever host is replaced | Twice the cost, and no safer |
| Take a refused connection for proof of a crash | A firewall refuses too |
| The same rule under `srun` | Slurm ends the last run before it requeues a job, and a requeued job could not give the word |

**Test.** `only_the_second_of_two_hosts_gets_a_spare_without_the_users_word` and `the_first_of_the_last_two_hosts_gets_no_spare_without_the_users_word`. `every_node_may_be_replaced_at_a_new_address_in_turn` had pinned the bug. For that host it now demands the pause, and gives the word.
The simulator's user gives it for such a host too, as the manual asks. Its usual seed 4069 had demanded that one side of the tester's job of three goes on without it.

**Cost.** If that host crashes while a stream is open, its spare on another host needs `--gone`. The job names the ranks. A host that is restarted needs none. Nor does one that has left at a signal, if the other or its own folder knows of that.
