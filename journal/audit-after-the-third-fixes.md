# The promises, checked again with the third batch of fixes

An independent tester ran the checker on a release build of `5d8ba6c6`, with 1,100 fresh seeds from 400000. All ran, and eight had a breach.

| Promise | Schedules | What happened |
|---|---|---|
| P31 | 6 | A node that was restarted on a full disk left its folder. That [has since been fixed](bugs/node-that-restarts-on-a-full-disk-leaves-its-folder.md). |
| P31 | 1 | The harness put an old disk back after the job had succeeded. |
| P5 | 1 | All three disks were put back to old copies, and the stream was then closed with other reads. No node can detect that. |

The same tester ran 277 local jobs with 492 kills and pauses, and 67 larger ones of `--peers`, and all results equalled the reference's. Of 83 scripts of earlier bugs, 81 held.
The other two are `long-contig-exceeds-memory` and `loss-of-first-of-two-hosts-fails-job`. Those on scale, Slurm, inputs and sequence were not run.

Reading the code and aiming at it again found far more than the schedules did. The testers of the core, the clients and the operator's tools broke P1, P2, P6, P8, P11, P13, P19, P25 and P29
in ways that the checker does not see. Testers of the fixes then found gaps and regressions in many of those. [The index](bugs/README.md) has them all, and says which are open.

## Once more, after all fixes but the last

The same checker ran 400 fresh seeds from 410000 on a build of `e0a7b864`, this time started by a developer. One schedule had a breach: in seed 410005 a node died of SIGHUP, at about the time that the
shell which had started the checker exited. That is the likely cause, and the seed held when it was run again. P10 was not checked.
