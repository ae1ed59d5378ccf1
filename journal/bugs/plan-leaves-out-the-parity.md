# `plan` left out the parity of saved batches

**Found by.** CI, once [records had parity](../parity.md).

**How it showed.** With `--batch-size 64K`, a node used 2.24 MB where 1.74 MB were planned. The test was given larger batches at first.

**Cause.** A small batch takes 4 KiB more. `plan` counted only the packed reads, and refused `--batch-size`, though its help asks for the options of `assemble`.

**Fix.** It takes that option, and asks the store what each batch takes. Many small files count too.

**Test.** `the_disk_of_a_plan_has_room_for_the_checkpoints` has its batches of 64K and its bounds again.

**The same mistake at a job's start.** An independent tester of the core, a model, found that the check for room left parity out too. A job with small batches started, filled its disk and exited with 75.
That check now has the same estimate. Its test is `small_batches_whose_parity_cannot_fit_are_refused_at_once`.

**Open under `--peers`.** Each peer gives the leader a ratio from a few of its files. With parity in that, another tester had a sound job refused: 39 tiny files set the ratio for a large one, so it needed 94M and used 8M.
That part was undone, since a job that starts and finds its disk full loses nothing. The leader could count the batches of each file instead. No test shows this case.

**The other test of room.** `a_full_out_leaves_no_contigs_and_the_same_command_resumes` needs a limit on files between the saved reads and a report of 25 kB. Its four batches of 2.7 kB now take up to 28 kB, so there is none.
Less parity would not outlast a lost sector. So that test was wrong, and keeps its reads in one file.

**Cost.** None.
