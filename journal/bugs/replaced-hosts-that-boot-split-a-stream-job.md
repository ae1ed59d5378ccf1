# Replaced hosts that booted again split a stream job

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** Both hosts of a job crashed, one after the other, and each got a spare. The old hosts booted, started their commands again, and acknowledged other reads while the spares ran on. `4d8eec97` does the same.
A job of any size split so if one host left at SIGTERM and got a spare, all others then did too, and the old commands started again.

**Cause.** The manifest of the old first host listed the spare of the second. The old second host was a new process, and so passed for an ordinary replacement of its own spare. Only a process that had woken was doubted.

**Fix.** Under `--peers`, a new process is doubted too if its node has had that host before. The manifest lists those hosts already. The spare of the first host [now needs `--gone`](a-spare-on-each-side-splits-a-stream-job.md) as well.

| Other option | Why not |
|---|---|
| Doubt a folder whose manifest lists an earlier process of its node | A leader gives its manifest to such a node, which would pass after one more restart |

**Test.** `a_replaced_host_that_boots_does_not_show_that_its_spare_is_dead`.

**Cost.** A host that comes back after its spare has crashed needs `--gone`, unless most of the team has run on. Hosts are told apart by their names here, so a spare with the old host's name hides the return. A split then takes a `--gone` for a host that runs again.
