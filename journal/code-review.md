# An independent reading of the code

**Much of the code that was read here is gone,** such as [the council](coordination.md), [the witnesses](batch-versions.md) and [the checker](fewer-harnesses.md). [ARCHITECTURE.md](../ARCHITECTURE.md) describes what there is.

A reader who had written none of it went through the sources of all crates with three questions: do the folders show
the way from reads to contigs, do imports point one way, and is each mechanism written once? Tests were sampled. The
checker, the benchmarks and the fuzz targets had a later reading, described below. Changes that landed during the review were read in part.

## What was wrong

Each was reproduced.

| Finding | Fix | What now catches it |
|---|---|---|
| **Wrong contigs with exit 0.** Nodes of one host write straight into the draft of rank 0 if they can open it. Given output folders of their own, one could open an earlier job's draft of the same epoch instead, and leave a hole in `contigs.fa`. | A draft is named for the process that made it (85b4948). | `thresh/tests/peers.rs` |
| **Wrong contigs with exit 0.** Under Slurm, a council that was founded anew took the saved batches of a file for current, though the file had been edited in place away from its ends. Only the old ledger knew the old time of modification. | A file's batches belong to one job (c15d3d8, found independently). The review's narrower fix was withdrawn. | `thresh/tests/tasks.rs` |
| "Start afresh with --force" did not work. The refused attempt had replaced the record of the inputs, so `--force` saw no change. | The first inputs are the ones that are remembered (3e8e931). | `thresh/tests/usage.rs` |
| The `reads` crate did not compile on any processor but x86-64: a chunk size was inferred from the AVX2 branch. | The size is given (6e1dbe1). | `scripts/test-portable` |
| The executable did not use the gzip decoder that `gzip.md` chose. The simulator enabled zlib-rs in flate2, and Cargo unified the features. One thread took 0.21 s of CPU for 106 MB of FASTQ, and now takes 0.12 s. | One choice in the workspace (7fca3b9). | `.ci/run` |

No ARM toolchain was at hand. `scripts/test-portable` lints and tests the scalar code on x86-64, which says nothing of
the dependencies' own ARM code.

## The three questions

**Folders.** The crates follow the pipeline. The job's program was fifteen files in one folder; it is now `ingest/`,
`count/`, `walk`, `carry` and `publish/`, over `crew/`. In the table, `count` and `counts` stood side by side, and the
choice of instructions hid in a kernel. `table`, `cluster` and `thresh` now begin with a map of their modules.

**Imports.** Between crates they pointed one way. Inside two they did not, and now do:

- In `cluster`, six of the top modules formed a cycle, because messages were defined beside the code that sends them.
  They are now plain data in `protocol/`. Within `job`, the station held types that were defined in the steps.
- In `thresh`, `machine` asked `slurm` for the allocation, and `slurm` used nearly everything.

**Mechanisms.**

| | Written | |
|---|---|---|
| Exchange | Once, `Team` | Copies of batches, and relief, go by `rpc`, since they need answers in the middle of a step. |
| Recovery | Once: run the program again in a new epoch | |
| Storage of batches | Once, `store` | Carried contigs use it too. |
| Retry | Once for clients, `Attempts` | The search for a leader and the dialling of a socket have their own pace. |
| Framing | Twice, in `transport` and `exchange` | Left: the second is patient for each read, and writes without copying. |
| Write, then rename | Five times | Left: they differ in what they sync, in who wins a race, and in whether the disk is simulated. |

## Smaller changes

- Removed: a second way to render contigs and other items that only tests or an example used, a second table for
  spelling bases, a second branchless choice of strand, and the `unsafe` call of `fallocate`.
- Publishing wrote whole files and parts in one function of interleaved conditions. They are two.
- `table/tests/balance.rs` allowed inserts twice the mean. That did test something: without splitting they are 2.3 and
  2.9 times the mean. But it let through, unseen, that `skew` meets the bar of 1.25, at 1.16, and `motif` misses it, at
  1.51. The first is now held to the bar, and so is the second, since [its cause](hot-kmers.md#splitting-in-runs) was found.

The table's example took the same time before and after, within the noise of a loaded machine. Whole jobs were not
timed again.

## The checker, the benchmarks and the fuzz targets

Nothing in them was dead. The two checkers each made a secret and each had a loop for waiting, and now share both. The
scenario `partitions` passed without a word where namespaces are refused, and now lists them as skipped. Several
expressions that were too clever are spelt out. No demand, limit, workload or seed changed. CI type-checks the fuzz
targets (`fuzz/check`), which nothing had compiled; `segments` spells the format of a record by itself, and that is not
checked. `bench/speed` and `bench/scale` still each have their own inputs, timer and digest.

The scenarios `spilling` and `rotting` had lost most of their bite, since nodes with 128M now [spill far less](plan.md):
at full size they damaged 0 and 20 files, where they had damaged 6 and 640. They now give nodes 96M, with which
they damaged 6 and 639.

Framing and write-then-rename were looked at again, and left. The two framings share a four-byte length and no more, and
`exchange` would have to depend on TLS to get it. Of the five renames, one spans hosts, one goes through the simulated
disk, one must lose a race, and the other two are two and four lines in crates that share no I/O.

## Left as it is

- **A draft is not read back.** Checksums are of what was rendered, so they could not have caught the first finding.
- **Bad input ends a job with its state removed**, and with it the saved batches of the job's streams.
- **An edit in the middle of a file is noticed by its time of modification alone.**
- A store that already holds a batch keeps its old epoch when it is sent again. So other reads, submitted under the same
  name in between and never acknowledged, can supersede it. The stream's digest then fails the job. This was seen by
  reading; it has since been reproduced and [fixed](witnesses.md).
- `--without` is for benchmarks and not for users. It stayed, out of the short help, since figures were reproduced by it. It has since been removed.
- `Follower::next_bulletin` and `slurm::run` are nearly 60 lines long, and a few more functions over 40. The first is one
  `select!` whose arms share their state.
- `Census`, `Extent`, `Piece` and `Shard` each mean different things in different crates.
- Written by hand though crates exist: the parser and parallel gzip, for which `parsing.md` and `gzip.md` have the
  measurements; the report's charts, at 230 lines; and one call of `getrusage`, which rustix lacks.
- `thresh/src/memory.rs` sets an option of the allocator by its number, while other threads may read it. That is
  harmless on the processors in question, but rests on the allocator's internals. Every other `unsafe` is sound by
  its stated argument.

## A second reading

Some 10,000 lines later, at 292e5c5, another reader who had written none of it went through the sources of all crates
again, with the same questions. Tests, the checker, the benchmarks and the scripts were skimmed.

### What was wrong

The leader leaves out a member that all others have waited for, unless it is ingesting and shows progress. A reader of
a compressed file had two ways to work for long and show none. Small test files never take the ten seconds that this
needs. Both were found by reading, and then reproduced.

| Finding | Before | After | What now catches it |
|---|---|---|---|
| **A job that never ends.** After a fault, an unfinished compressed file is inflated from its start, and batches that were saved already did not count as progress. | Four nodes, one gzip file of 1.5 GB, one node killed after 16 s. The reader was left out four times, and the job had neither got further nor failed when it was stopped at 100 s. | It ends well, in 60 s. | `reading_past_the_saved_batches_of_a_compressed_file_counts_as_progress` |
| **Damage was named late, or not at all.** When the parallel decoder gives up, the serial one starts from the beginning, and delivers nothing until it has caught up. | Three nodes of eight threads, and a gzip file of 4 GB that is cut short. The reader was left out twice, and the error came after more than 79 s. | The error comes after 20 s, with no fault. | `a_reader_that_starts_again_shows_that_it_is_not_stuck`, for the decoder's part alone |

These are single runs on a busy machine, of a build for testing.

The help of `plan`, `query`, `submit` and `simulate` had lost its details, such as what they print: the comment on a
subcommand replaces that on its options. That of `plan` offered standard input, which it refuses.

### The three questions

**Folders** still follow the pipeline. What a newcomer lacked was the vocabulary, so `ARCHITECTURE.md` now has a table
of words. `job::Memory` is `Kept`, since `memory` is about bytes, and two of the three things called a doubt have other
names. The steps of ingesting and the roll call now say what they are for.

**Imports** point one way between crates, and between the top modules of `cluster` and of `thresh`. In `exchange`, the
switch and the writer imported each other, and the switch and the tree took types from the team that uses them. They
no longer do. Three small cycles were left, since others were at work there: `plan` and `split`, and `scan`'s `kernel`
and `strands`, in `table`; and `archive`, `charter`, `types` and `wire` in `council`.

**Mechanisms** are as in the table above, and no losing design was found. Witnesses use the store's segments and the
copier's calls, and have no storage or transport of their own.

### Smaller changes

- Every compressed file had its first 8 MiB inflated twice, for the progress bar. Now only those of over 200 MB do, for
  which that is nothing, and the others are judged by their size. That guess was made in two places, and is in one.
- Removed: a method that only its test used, an `unsafe` call that rustix has a safe form of, and two dependencies of
  the libraries that only their tests and examples need.
- `slurm::run` and `setup::configure` are split.

### Left as it is

- With `--peers`, the check for room on disk takes a host's files to be shared by all. The guide says so.
- A reader cannot be interrupted while the serial decoder catches up. If another fault comes then, it may be left out
  of the next team.
- `thresh node` is `assemble` with `--peers` required.
- `peers` and `slurm` each discard changed inputs by themselves, in three lines, at different moments.

## A ten-minute reading after the renaming

A reader who had only the repository was asked where five changes would go: a cleaning rule, an input format, a stage, a
field in the report and a time-out. All five answers were right. Of ten comments picked at random, three were clear at once,
and seven were explained rightly but only by guessing or inferring. Those seven were rewritten. That share suggests that
other comments are as terse.

The reader also found that the recipe for a stage left out its twin in the reference, that trimming is not in the chain of
stages though the architecture implied it, and that time-outs are not all in the coordinator. The documents now say so.
