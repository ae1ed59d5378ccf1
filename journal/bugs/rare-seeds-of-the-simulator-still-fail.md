# About one seed of the simulator in four thousand still fails (open)

**Found by.** Sweeps of fresh seeds.

**How it showed.** None of these gave a wrong result or lost a read.

| Seed | What happens |
|---|---|
| 12010009 | The first member of a serving team of two goes deaf for good, serves alone and is stopped. A node that knows of no result then fails with "stopped by a client", though the job has succeeded. |
| 12011829 | A host that has no fault is left out as slow. |
| 12015586 | One of two serving nodes is mute and comes back with an old disk, so that three Raft groups are founded. The job publishes, and then makes no progress. |
| 13005999 | One of four nodes has a full disk for good, and another a slow one. The job takes each back in turn, and forms teams that make no progress. |
| 13023633 | Four nodes are lost for good as the job publishes. One of the rest learns of no success, and fails. |
| 13025370 | A serving job is paused for a failing disk when it is stopped. The stop is acknowledged, but a node fails with "stopped by a client". |

**Cause.** By the log of 12015586, one node leads a later group that nobody follows, while it follows the other's earlier one. A leader gives way only to nodes that it does not hear.
In 12010009 and 13025370, `stop` reaches a paused side too. That now looks for the success in its OUT
(`a_paused_side_that_is_stopped_too_finds_the_success_in_its_out`), and still fails if OUT is not shared. The others have not been traced.

At `b4276efb`, 12 of 50,000 fresh seeds failed, against 4 before the redesigns. The mix of runs differs. None gave a wrong result, and none has been traced.

| Seeds | Run | What happens |
|---|---|---|
| 27013784; 27034505 | Random; pairs | A client is told that the job has ended |
| 27037980; 27043526 | Pairs; faults while joining | A host that has no fault is left out as silent |
| 27002124, 27016491; 27048289 | Random; long reads | The job succeeds, but a node fails or does not exit |
| 27022746; 27048084 | Random; long reads | The job stays paused for a missing node |
| 27071559, 27071728, 27071915 | Racks | A client gets no answer for 20 s or more |

**Test.** `rare_seeds_are_expected_to_fail` has the first six seeds.
