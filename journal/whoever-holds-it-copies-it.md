# Who sees to a batch that has been handed over

## The problem

[A batch could keep one copy for good](bugs/handed-over-batch-keeps-one-copy.md). Copies were counted by two parties: a team, when its epoch began, and each node's copier, when no team was at work.
A batch that came to a member from outside the team, in mid-epoch, was nobody's. The invariant should not depend on epochs: whenever the job is calm, members soon have all copies of every acknowledged batch.

## The options

| Option | For | Against |
|---|---|---|
| A member that is handed a batch ends the epoch | One party counts | It repeats a stage for each handover, and counts as a fault. A node on standby has no epoch to end. Batches come for seconds, so teams would break again and again |
| The team takes an inventory every few seconds while it waits for streams | No new rule for the copier | It costs three exchanges over all batches each time, and does nothing once the team has gone on to count |
| The leaving node gives two copies | Simple | It may have ten seconds, and would move twice the bytes. It does not help a node on standby |
| The copier's mark of an *extra* as its list of work | No new state | A paused team takes an inventory twice a second, which clears the mark, and restores nothing |
| **The store keeps the batches that it was handed, until the copier has found their copies on members** | It is the round that nodes outside the team already ran | A batch has one copy for 5 s |

Only the last was built. The others were ruled out by reading.

## The rule

While a team is at work, a node sees to each batch that it was handed, and to all batches of streams if it is no member or its disk is unsound. A copy on a member ranks above any other, since only a member's loss begins an epoch.
Other copies still count second, so a node that cannot reach the members copies to whom it can. It repeats that every 5 s until members have as many nodes, hosts and racks as the job could give.
The same list takes the copies that the patrol can read again, and the batches of a host's own files, which had the same flaw beside an open stream.

Checking all of a member's batches whenever it is handed one was considered too. It would copy those that a client is just saving, which hands them to further members, and so on for as long as the client runs.

## Why the simulator had missed it

It counts the copies of a job that has been at rest for 45 s. It counted those of any sound node, member or not, and the clients of most seeds close their streams long before.
It now demands the copies on members, and three scripts hold a stream open.
