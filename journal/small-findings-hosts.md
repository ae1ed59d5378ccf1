# Small findings: sick hosts and the ends of jobs

The numbers are those of the known defects at `9a3407d`.

| Finding | Outcome |
|---|---|
| 18. A thin link holds up ingest | [Fixed](bugs/thin-link-holds-up-ingest.md), unless the number of nodes divides the number of steps in the loop |
| 19. A sound host is left out | [Fixed](bugs/sound-host-is-left-out-among-slow-ones.md), except between the two ends of a single broken link, which look alike |
| 20. A lossy host is left out late | [Fixed](bugs/sick-host-is-left-out-late.md), but for [one case](bugs/lossy-host-that-moves-most-data-stays-long.md). Congested jobs get no more time than before |
| 33. Two hosts | [Fixed](bugs/slow-disk-of-one-node-hides-behind-its-host.md) for a node whose host has another. The rest cannot be mended. A stream's batches must be on two hosts, so the last node of one must stay. A single link has no other to be compared with, so nothing shows that it is slower than it should be, or which end is at fault |
| 36. The wrong reason at the end | [Fixed](bugs/fault-hides-what-a-paused-job-lacks.md) |
| 40. A cause that all nodes share makes epochs until the pause limit | No bug, by reading; it was not run with a bad block. A pause would end at the same limit, the cause may pass meanwhile, and the job fails with it as the reason (`a_job_that_keeps_failing_ends_at_the_pause_limit_however_often_its_leader_changes`). To pass over a touched file that cannot be compared would risk the contigs of other reads |
| 42. Heartbeats queue behind data | Not mended. The queue is in the network, and 240 hosts cannot be had again. The simulator's congested links show it as elections, and `links_that_the_job_itself_fills_cost_no_host` demands that they cost no host: a silent member that others still hear gets four time-outs |
| 49. The times in `run.json` go backwards | [Fixed](bugs/times-of-faults-go-backwards.md) |
