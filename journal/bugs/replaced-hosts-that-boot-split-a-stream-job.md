# Replaced hosts that booted again split a stream job

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** Both hosts of a job crashed, one after the other, and each got a spare. The old hosts booted, started their commands again, and acknowledged other reads while the spares ran on. `4d8eec97` does the same.
A job of any size split so if one host left at SIGTERM and got a spare, all others then did too, and the old commands started again.

**Cause.** The manifest of the old first host listed the spare of the second. The old second host was a new process, and so passed for an ordinary replacement of its own spare. Only a process that had woken was doubted.

**Fix.** Under `--peers`, while a stream is open and another node has been restarted too, a new process is doubted if its node has had that host name or that IP address before. At first only names counted, and an independent tester of the fix, a model, got past it with a spare that had the old name. The spare of the first host [now needs `--gone`](a-spare-on-each-side-splits-a-stream-job.md) as well.

| Other option | Why not |
|---|---|
| Doubt such a host always | It was built first. The host then held its rank, made no team, and locked out a second spare, so the job failed |
| Doubt a folder whose manifest lists an earlier process of its node | A leader gives its manifest to such a node, which would pass after one more restart |

**Test.** `a_replaced_host_that_boots_does_not_show_that_its_spare_is_dead` and `the_second_host_comes_back_after_its_spare_has_crashed_if_the_first_has_run_on`.

**Cost.** A host that comes back after its spare has crashed needs `--gone`, if another node has been restarted too, and most of the team has not run on. The manifest has a new field, `former_ips`.

## A host that was never there

The same tester split a job whose last host was down when it began, so that a spare was that rank's first member. The others left at SIGTERM, and got spares. Then all the first hosts booted.
The job has never seen the late one, so that passes for a spare of a host that has crashed. The two histories look alike to the nodes that answer.

| Option | Why it was not built |
|---|---|
| Ask for `--gone` for any spare if most of the team has noted its exit, since those may have got spares without it | Every process notes that. So each job that has failed for want of a host would need the word to resume |
| Note why a process has left, and doubt a stranger only if most of the team left at SIGTERM while the job lived on | An independent reader of this entry, a model, named it. It would spare the ordinary resume, and has not been tried |
| Ask the replaced process whether it runs | The manifest has only a digest of its address, and silence would prove nothing |

**Fix.** It came with [another](job-fails-if-most-hosts-leave-together.md), by which members that are leaving have no vote. The leavers' folders then say that the last team rests on the hosts that stayed, and a stranger does not speak for those.
We learnt of it when the script that was expected to fail passed. It then held in 5 of 5 runs, in 2 of 2 with the hosts leaving in turn, and in 4 of 4 on five hosts.

**Test.** `hosts_that_have_left_together_do_not_go_on_with_a_stranger`.

**Cost.** If most hosts have left and the rest are then lost, the leavers need `--gone` to resume.
