# A host that had come back blank and cut off acknowledged `stop`, and the job served on

**Found by.** A tester of [the fixes of `stop`](stop-fails-while-a-serving-team-is-short.md). It is older than they are.

**How it showed.** The second of two hosts, which had two of the three nodes, came back with an empty disk while it was cut off. `stop` there exited with 0, and the first host went on answering lookups.

**Cause.** If no node knew of a job, a stop was final once most of all nodes had heard of it. A team that serves may have shrunk to the rest.

**Fix.** If the job serves or has a stream, those nodes must also be witnesses, as they must to begin it.

**Test.** `a_stop_fails_on_a_host_that_has_come_back_blank_and_cut_off`, in which `stop` succeeds without the fix.

**Cost.** `stop` exits with 1 for such a job of `--peers` that has not begun, while a node is absent. It still ends the nodes that it reaches.

**Independent check.** In the original case `stop` now exits with 1 and names the absent node. It still succeeds if all nodes are there, if
the absent one is `--gone`, or if the job has only files. But blank nodes that do not themselves name the job's stream still acknowledge a
stop, after which the others took reads and published.
