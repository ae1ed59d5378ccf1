# Small findings: the identity of jobs, and absent nodes

| Finding | Verdict |
|---|---|
| `known` 31: a second loss, or the absence of most voters or of most of the team, fails the job though all reads exist | Narrowed: once all reads are in, [a job with streams needs no more nodes than one of files](bugs/stream-job-pauses-without-the-first-of-two-hosts.md). Before that it cannot be mended, since the absent nodes may be acknowledging other reads. The job fails loudly, and `--gone` gets past it. |
| `known` 32: one lost node fails the job if it had not named its reads, had the only unsaved copy of a file, or was the second host of an open stream | It cannot be mended. In the first two cases no other node has those reads, and in the third no batch can be put on two hosts. The README now says so. The batch script's host has [its own entry](bugs/loss-of-the-batch-host-is-not-requeued.md). |
| `known` 34: two jobs of `--peers` or `srun` can share an OUT, and both may fail | Not changed, and judged by reading. One OUT can hold only one result, so one job must fail, and both do only if they publish at the same moment. Nothing is lost, and each names the cause. Refusing the second at its start would take a lock that every filesystem honours across hosts. |
| `known` 37: a rerun straight after exit 75 meets the failing job | [Fixed](bugs/rerun-meets-the-failure-of-its-last-run.md). |
| `known` 38: in a forced job that has lost a node, another that restarts stays out | [Fixed for `--gone`](bugs/gone-does-not-let-a-forced-node-rejoin.md). Without that word it must stay out, since the absent node's next command may name other reads. |
| `known` 39: the job waits if the voters' hosts come back without their nodes, or if the rest restart | It cannot be mended. Voters that fell silent and then are gone may have finished the job, and a restarted process cannot know that its disk is the latest. `--gone` gets past both: `the_rest_may_restart_soon_after_a_host_with_most_nodes_has_died`, and the random seeds in which the user gives that word. |
| `known` 48: with 992 of 1,000 nodes dead, a client does not find the job in 20 s | [Fixed](bugs/client-is-slow-to-find-the-last-few-nodes.md). |
| `scale` 6: after all five voters die, followers search for over a minute | It no longer shows, since followers ask the possible founders first. In `nodes_soon_find_a_new_leader_after_all_voters_have_died`, all of 91 simulated nodes find the new leader within 5 s. It was not run again with 1,000 processes. |
| Replacing nodes that are only cut off, as the message of a pause advised, splits a job with a stream | Shown on real processes, with four nodes of seven replaced: both sides closed the stream. It cannot be mended, since the replacements' side sees exactly what it would if the old hosts were dead, and must then go on, while the other side sees only a lost minority. Replacing a minority [is safe](bugs/replaced-node-that-lives-on-splits-the-job.md). The messages, the guide and the promises now say that whoever replaces a node vouches that it is not running. |
| The hosts' weights change when a node returns under another `--host` | It could split a job. [Fixed](bugs/node-that-moves-to-another-host-splits-the-job.md). |
| With most of the team on full disks, a closing took effect but was never acknowledged | Not shown again in eight runs with three or four full disks of five: the closing was acknowledged, or the stream stayed open, and other reads were always refused. By reading it can happen, and breaks no promise. A closing must not be acknowledged before most of the team has synced it, and any request without an answer may have had its effect. The job then has exactly the client's reads, and the same `submit` may be run again. |
| Rolling restarts, or a flapping node in a long phase, fail a job that advances | [Fixed](bugs/rolling-restarts-fail-a-job-that-saves-its-files.md). |
| A running `submit -o OUT` does not follow a requeued job to its new ports | [Fixed](bugs/client-does-not-follow-its-job-to-other-addresses.md). |
