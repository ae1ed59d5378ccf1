# An independent check of the unchecked promises, and of what a new team keeps

Survivors now keep their tables of the index, copies of checkpoints are restored in the background, slow partners are passed over, and more processes count as witnesses.
This check is by a model that wrote none of that. It also tried the promises that [no earlier check had](audit-of-tables-and-churn.md#not-checked), and listed [P69 to P75](../tests/numbered-promises.md).

**No acknowledged read was lost, and no fault changed a byte of a result. P44 is still broken, and so is P43: a peer that returns at the wrong moment stops the survivors.**
The figures are of `92301212` unless another commit is named. That build had neither LTO nor overflow checks, and all hosts were network namespaces on one machine.

## Faults

| Check | Result |
|---|---|
| 500 schedules from seed 1340000, on `aecc2f90` | Five breaches, all of [two samples under one name](audit-of-the-record.md#schedules-of-faults). The three old seeds that lost the leader's rack pass there, in one run each |
| 1,000 schedules from 1350000, with 1,350 kills, 362 cuts, 148 pauses, 27,508 acknowledged batches and 4,091 lookups | Ten breaches, all under one name |
| 150 histories of 5 to 11 peers, of which some are killed, replaced, asked to leave, or frozen until they miss a team, up to 12 times. A third lose three or four neighbours among the pairs, and half have uneven memory | 144 gave the bytes and figures of an undisturbed run. Six met the pause below and failed. Five of the 144 met it too, and finished once the dead nodes were started |
| 260 such histories on two builds before the merge | No wrong byte. 18 ended in that pause |
| 25 local jobs of up to 3 Mb, with kills or at the least memory | All equal the reference or KMC |
| The 25 scripts of old bugs of inputs, state and Slurm | All hold |

**A returning peer stops the survivors.** Five peers share their files, and node 2 dies. It is started again just as the leader and node 1 die. The three then pause, since the absent ones "may name other reads by now", and exit with 75.
If node 2 stays away, the other two finish. `4b398d97` does the same. `adoption.rs` takes the one new process for a possible new command. That guards P26, so it should not simply be loosened. No test expects this failure.

## The scripts of lost hosts

Each of the eight was compared with its original. Each case shows its fault on `4f0f696`, and passes there as a control.

| Script | How it differs from the original | Result |
|---|---|---|
| Late tasks, the first rack, a peer that never comes, resuming on other hosts | Not at all | Hold |
| A replacement at a new address | Five hosts are lost, so that the job pauses. An earlier adaptation had also raised two limits, which are back | Holds |
| Two hosts with local files | It has `--copies 3`, and loses two partners. The old pair no longer shares a batch, so **the script passed even without the option** | Holds |
| Two hosts at once | It demands at most 1.1 times the CPU time | **Fails:** 1.16, 1.17 and 1.21 on a quiet machine. Its control, with one host, fails too at 1.12. Another pair, 8 and 3, took 1.20 |
| Steady churn | A team gets two thirds of the longest phase after ingest, with the passes of one phase added up. On `4f0f696` that is the original's pace | Three of three end, after 11 to 14 losses. **But one of [its author's](steady-churn.md) three runs of the same code failed** |

Both of the last two take their measure from one undisturbed run. Under a falling load, even `4f0f696` once passed steady churn. The longest phase took 0.12 to 0.17 s in the three runs above, and 0.08 s in a quiet run of the
release build of `4b398d97`. So those runs had a gentle pace, and do not show that the bug is gone.

## Promises that had never been checked

The judges share no code with thresh. Each probe but those of P36 and P50 ran on `4b398d97` and, with other seeds, on `92301212`.

| Promise | What was run | Verdict |
|---|---|---|
| P10 | One k-mer read 4,371,000,000 times, through `query`, `KC`, the spectrum, the totals, `count` and `evaluate` | Kept. Ids beyond 2^32 were not tried |
| P17, P71 | Nine kinds of sample: the scaffolds rebuilt from the AGP, the contigs from the GFA, and the figures from the sequences | Kept |
| P18 | Unitigs at five k against their definition, four kits' adapters, seven kinds of file name, `cutadapt -q 15`, the choice of k and three warnings | Kept. The collapsing of alleles was not judged |
| P35 | 22 links, secrets and results of a second user, with and without the sticky bit | Kept. No race was tried |
| P36 | 5 Mb on 1,000 nodes equals the reference | Kept at that size |
| P37 | `hot`, `skew`, `motif` and `noisy` on eight nodes at the least memory | Kept. The kernel's send buffers were not measured |
| P38 | QV and completeness by Merqury's formulas, also with a node killed | Kept. Merqury itself was not run |
| P39 | The same reads on any threads, the totals of `truth.json`, 11 planted errors, and `plan` at 10 Mb | Kept. A wrong base makes two cuts, which the manual now says |
| P50 | 16 of 32 peers lost with their files, on `4b398d97` | Kept: three lines, once |
| P55 | Long reads of other genomes and at 0.4x; each base in upper case | Kept |
| P56 | Each true 31-mer that was read four times on each strand, in 18 samples | Kept. One variant is in no file: it has 22 reads beside a microsatellite with 28,700, which errors explain |
| P65 | kmersGWAS's `filter_kmers` and `kmers_table_to_bed` on a matrix of 70 samples | Kept for those, which needed two small edits to compile. IBSpy did not install, and KCFtools was not tried |
| P69, P70, P73 | Reads shuffled into three lanes; the unitigs of `4f0f696` at two k; one plant's estimates | Kept |

Three alarms were the probes' own mistakes. They gave true mates the names of orphans, expected `join_rounds` to be the same on any nodes, and did not allow for eight bases that were trimmed as an adapter rather than for their quality.

## Tests that were changed

| Change | Verdict |
|---|---|
| Subgenomes 2.5% apart must stay apart again, and a closer sample must be collapsed | Stricter |
| The tests of the coordinator and of tasks were divided among files | As strict, by a comparison of their lines |
| Two planted bugs follow the code | As strict by reading. They were not run |
| The simulator has more scenarios and seeds, ten of them expected failures | No limit, judge or old seed has changed |

## Not checked

P40, P58, P74, P75 and the example script of P72. P25, P52, P62 to P64, P67 and P68 were not checked again, beyond what the runs above touch.
Nor were real racks, NFS, syncs, or a partner that is slow on purpose.
