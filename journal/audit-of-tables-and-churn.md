# An independent check of saved tables, churn and the workflow

`count`, `matrix`, `dump` and a workflow for panels were added. Long contigs went into pages, teams began to save their tasks under churn, and spilling, scattering and ingest changed.
This check is by a model that wrote none of it. It listed what is new as [P59 to P68](../tests/numbered-promises.md).

**No acknowledged read was lost, and no fault changed a byte of a result. Two plain histories without any fault gave a wrong matrix with exit 0. Both are mended.**
As [last time](audit-of-racks-and-speed.md), reading the code found the wrong answers, and the random schedules did not.

## Schedules of faults

A black-box checker runs each node in a network namespace of its own, records what clients send and get back, and judges that record. Its last adaptation was lost, so it was adapted again from that of `4f0f696`.
The machine had 3 to 11 runnable threads for each core. The builds had no overflow checks, and the disks were in memory, so no schedule could show a missing sync.

Two fifths of the schedules are of new families: a lost rack, any two hosts under `--copies 3`, few survivors, late tasks, `--gone`, replacements at new addresses, resuming on other hosts, SIGTERM, up to 14 losses in a row, a full disk,
and a stream that `4f0f696` has begun. Several run under an imitated `srun`. In most families, a job of files may have long reads or shuffled BAM or CRAM, and three in seven are a `count` or a `matrix`.
A table must have the bytes from which `kmc_tools` reads the checker's own counts. The checker makes the bytes of the matrix itself.

| Commit | Seeds | One name | Other breaches |
|---|---|---|---|
| `bccae809`, without full disks and upgrades | 500 from 1320000 | 3 | 1320453 is find 3, and 1320022 is find 4 |
| `2944b1c9`, only losses in a row | 100 from 1321000 | | None, in 534 kills |
| `676a717c` | 200 from 1322000 | 2 | None |
| `31312973`, from here on with 1 to 3 threads for each node | 100 from 1323000 | 2 | None |
| `abc513f1`, with the last change to the program | 1,000 from 1324000 | 12 | None |

The last row had 1,317 kills, 326 cuts, 164 pauses, 60 rounds of SIGTERM, 40 full disks, 664 empty, old or damaged ones, 27,074 acknowledged batches and 4,576 answered lookups.
Its jobs made 141 tables and 50 matrices. 177 read BAM or CRAM, and 93 had long reads.

**One name.** In each, host 0 names no reads, and runs the next sample's command under the last one's name. [Nothing can tell that apart](audit-of-the-record.md#schedules-of-faults).

**The checker's own mistakes** showed in 134 trial schedules, which are not counted above. It gave a replacement another OUT, which the manual forbids. It also took the `record.json` that is left after a full disk for a breach of P31, though
the manual allows one if a job succeeds without a node. The judge now allows it there, and nobody else has checked that change. Its self-test doctors sound records in 34 ways, and the judge catches each.

## Finds

| | History | Result | Now |
|---|---|---|---|
| 1 | Assemblies are counted with `--min-count 1`, as the manual says, and merged with the defaults | **Exit 0, with 79% of an assembly's distinct k-mers absent from its column.** The threshold for reads was applied | Mended in `46564809` |
| 2 | Two samples were mixed up, their files are swapped with `mv`, and the workflow is run again | **Exit 0, with each other's tables and columns.** Snakemake saw no newer file | Mended in `0292cf7c` |
| 3 | A matrix of `--peers` begins with `--gone` | Exit 75, with the advice to give `--gone` | Mended in `bf9ac30f` |
| 4 | The leader of four peers with a stream dies just as the first team begins | The other three pause, and exit with 75. That breaks P19 | Open, and seen once |
| 5 | A name is corrected in `kmers.names`, and that matrix is merged again | The old name is back | Mended in `46564809` |
| 6 | A sample's reads are archived, and the workflow is run once with other options | It stays out of the matrix with the old options too | Mended in `0292cf7c` |
| 7 | One sample is four times as large as the others | The matrix's warning reaches no verdict | Mended in `0292cf7c` |
| 8 | `count` is given the reads that an assembly with `--long-reads` has kept | Refused, with or without the long reads | A stated limit |
| 9 | `assemble` is given the mates that `count` has kept | Refused, with the false reason that the second file "is no longer named" | Open |

These held:

- **Larger local jobs,** on the five commits above: 81 assemblies of 0.7 to 3 Mb had the reference's bytes, and 39 tables and 22 matrices agreed with KMC, at k from 15 to 127 and with up to 130 columns.
  Of these 142, 94 ran at the least `--memory`, and 131 lost one node or all, up to ten times. 37 had a contig of several pages. 33 were begun with other options, mostly under churn, and then killed and resumed.
- Three million lookups from a FASTA file agreed with KMC in all 12 rounds, of which ten lost a node midway.
- About 75 commands tried `--force`, changed and vanished inputs, kept reads and pipes, a result of another kind in OUT, a damaged table and full disks. Apart from the finds, each gave the right result or a refusal.

## Tests that were changed

| Change | Verdict |
|---|---|
| `superseded_checkpoints_are_deleted_and_a_damaged_one_is_computed_again` also spoils part 0 in every copy | The old test was wrong, since three undamaged halves can make a whole. The new one keeps the old damage and every assertion |
| The expected failure of FASTA at k=15 under `--peers` became a test of a local job | Another launcher, and one run for three. The old script passed three times on `676a717c` |
| The expected failure of a step's memory became a test | As strict |
| The requeued script has a case with a stream; hostile pairs resume at every second seed instead of every fourth, and gather less on one node | More cases, and the old assertions |
| `a_host_is_lost_in_each_pass_of_the_sort` | Only its name has changed |
| The simulator has long reads and churn | Its judge is unchanged, and so are the old seeds and limits |
| Six planted bugs follow the code, and one must now name its panic | As strict by reading. They were not run |
| The floors of `quality.rs` | Stricter |
| The test of chimeric pairs has no errors in one chromosome's reads | Sound by reading: an error let a read past the filter that sets up the case. The chimera and the assertions are unchanged |
| The test of merged mates failed, and now uses 3 Mb instead of 600 kb | The old one was mostly noise: on ten fresh samples, `31312973` gave 75% to 154% where 85% is demanded. The new one demands more measures. **Its old sample fell from 86% to 78%,** since the unmerged contigs grew more. The merged ones got shorter in none of the twelve samples |

## Not checked

Real Slurm, NFS and racks; syncs, and disks that give errors; more than 12 nodes or 3 Mb; the workflow under Slurm. No schedule has a pipe of a node's own.
The schedules of churn show that the bytes stay right, but not that a job advances under churn that never ends, nor what a loss costs: the machine was too busy to time anything.
P44 [is still broken](steady-churn.md), by its author's runs. Also unchecked are P10, P17, P18, P35 to P40, P50, P55, P56 and P58, and P65 but for `kmc_tools`.

## After the last change of the program

These ran on `b4276efb`. They were started by the author of that change, with the checker as it was left above.

| Check | Result |
|---|---|
| 1,000 schedules from seed 1330000 | 12 breaches. Nine are of two samples under one name. Three lose [the leader's rack as the job begins](bugs/leader-dies-as-the-first-team-begins.md), which breaks P41, and in two of them P23 |
| 50,000 seeds of the simulator, from 27000000 | [12 fail](bugs/rare-seeds-of-the-simulator-still-fail.md), none with a wrong result |
| `plant` at 100 Mb, seed 9401, with and without 5x HiFi, with overflow checks, on 3, 49 and 1,000 nodes, and on 8 with one killed | All eight equal the reference in contigs, alternates, scaffolds, tables and spectrum |
