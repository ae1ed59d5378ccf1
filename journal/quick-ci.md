# CI in one pool

**Problem.** `.ci/run` took 21 to 25 minutes on 32 cores, and used a quarter of them. Cargo ran 60 test programs one after
another, each of which waited for its slowest test, and five other checks followed in turn. The README's test command was the
same suite, which would take a laptop over an hour.

## What was changed

| Change | What it gains by itself |
|---|---|
| One pool, by `cargo nextest` | The 1,418 tests took 523 s beside eight compilers, with nothing else changed |
| At most three tests of the simulator at once, with its seeds at a lower priority, and the longest tests first | Each of those tests spreads its seeds over all cores, so 32 of them made a load of 270. Measured only together with the next row: 262 s, again on a shared machine |
| The fault tests' sample is made once for each build | Under nextest each test is a process, so each of 450 ran the simulator three times and the reference seven times |
| The lints, the portable build, Snakemake, Slurm and the open bugs run beside the pool | They no longer add to its time. Slurm and then the namespaces take 160 s |
| Snakemake is given the tests' executable | Eleven crates are not compiled again |
| The command's 22 test programs are three | 19 fewer copies of the harness are compiled and linked. Not timed by itself |
| `Team::for_each` and `Team::map` share one function that is not generic, and `map` no longer sorts | 30.8 MB of machine code became 28.5 |
| No tables of lines in a release build | Not timed by itself. A release build now takes 72 s on 32 quiet cores |

With all of these, `.ci/run` took 10 minutes and 20 s on a machine that was heavily loaded by other work: 354 s to build, and 262 s for the pool of 1,502 tests. With less other work, a fresh clone of `979e8724` took 7 minutes and 41 s for 1,625 tests.

## Options that were not taken

- **A pool of our own,** which starts the test programs side by side, would need no tool. But it could neither order single tests nor
  limit a group, and nextest is one `cargo install`.
- **Slurm inside the pool,** in a group with the tests that make namespaces. The scripts of the open bugs make namespaces too, and
  are no part of the pool. So one lane runs Slurm and then all that [would stall it](flaky-tests.md).
- **Making the sample's answers lazily** would move a run of the reference into the midst of a fault test, and so change its timing.

## What is left

The build is now the largest part. Of the program's code, 4.7 MB was sorting before the change to `map`, since each call of `sort_unstable` with a new type or closure is
compiled whole, and often for four widths of k-mers. The reference has 2 MB of rayon's joins. I had expected more of `for_each`: its 322
closures had 0.8 MB, but most of that was the tasks' own code, which stays. `cargo build` and `cargo test` still differ in the features of `tokio` and `zstd`, so
using both compiles everything twice.

## Two failures that the load uncovered

Both came in the first run, at a load of 270.

**`no_sequence_of_commands_harms_a_file_or_reports_a_false_success`,** seed 23, found OUT without either assembly after a kill amid the swap and a `thresh check`.
That is a bug of the product. The next command undoes a swap only if its writer's lock is free, and a killed process keeps its locks until its last thread has gone. That
cause is inferred, since the run left no trace of the lock. The folders' locks had met the same, and wait 2 s. Now this one does too. The test is unchanged, and a new one holds the lock on purpose.

**`nodes_that_were_cut_off_while_most_voters_finished_do_not_run_the_job_again`** was wrong. It cut nodes 0 to 2 off as "three of the five voters". But nodes 2 and 4 had
started a moment late, the log shows the voters 0, 1, 3, 5 and 6, and the three were a minority that rightly could not finish. Five tests made that assumption. They now ask the job for its voters, which are
the same nodes as before in any run that passed. An independent check found them as strict.
