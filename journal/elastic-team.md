# A team whose hosts come, go and move

**Problem.** The list of peers was part of a job's identity. So a late task exited with 75, a replacement at a new address was refused, and a job that
was requeued on another number of hosts began again. SIGTERM was a crash like any other.

## Addresses

| Option | Verdict |
|---|---|
| Put them in the view | A view is committed by Raft, whose voters need the addresses to form at all. Five replacements among eight hosts have no leader to ask. |
| Have each node say its own, in heartbeats and polls | Taken. The leader passes on its list when a follower's digest of it differs. No stored format changes. |

A node is known by its number. A greeting names the number that it is meant for, since an old address may now be another node's. A second live process
of one number is kept waiting. Under `srun` the list keeps a place for each late task.

Newcomers start a new epoch if they add a third to the team. While the reads are being saved, fewer do so if the job is likely to end 10 s sooner.
Any other stands by until the team changes anyway.

## Another number of nodes

Batches and checkpoints do not depend on who holds them. So a manifest is only fitted to the new number: new nodes count as absent from all earlier
teams. Nodes that share a state folder move the files of those that are left out into their own.

| Case | Why it is restricted |
|---|---|
| `--peers` | A host that is left out may have named reads of its own. The job resumes only if the rest name the same inputs between them. |
| An open stream may only grow | A node that is left out may have the last word on its closing. |
| So may a closed one, under `--peers` | This was allowed at first. An independent check then showed the folder of the dropped rank reviving the job in place of the next of its name. |
| A late task of a resumed job with a stream | Nobody has seen to it that its host's folder is read. |

## Leaving

A node that gets SIGTERM becomes a *supplier* for one epoch, as a host with a full disk does, so the copying needed no new code.
At first it then simply exited, and the others noticed the closed connections. But a host that fell silent a few milliseconds later
cost 10 s. So the leader now leaves it out, and gives its vote to another node, before it ends.
