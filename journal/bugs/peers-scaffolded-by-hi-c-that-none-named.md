# Peers scaffolded by kept Hi-C that none of them named

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** All hosts gave only `--relative` and a new OUT. The one that had named the Hi-C was told to take another `--state-dir`. All then exited with 0, with the chromosomes of the old Hi-C.

**Cause.** That host passed for the blank replacement of a lost one.

**Fix.** If no node names any reads, and the job has finished or had another OUT, its saved reads need `--use-saved-pipes`.

**Test.** `a_peer_need_name_no_hi_c_but_some_peer_must`.

**Cost.** None.
