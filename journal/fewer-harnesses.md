# One harness for real processes, one benchmark runner, and a scorer

## The problem

Four harnesses started real nodes and injected faults: the named tests in Rust, two Python programs (random schedules,
and scenarios at full size), and a shell script for Slurm. The two Python programs each had their own checks of the
promises, so that large jobs were never held to some of them. A renamed field of `thresh status` broke the scenarios
without anybody seeing it until they were next run by hand.

Likewise three benchmark runners each had their own inputs, timer and digest, and the README's table of quality came
from a scorer that was not in the repository.

## Fault tests

| Option | For | Against |
|---|---|---|
| Merge the two Python programs | The least work, and the fewest lines | There would still be two harnesses, in two languages |
| Run the random schedules on the named tests' rig, which cuts connections inside the node | No network namespaces | It cannot test the executable that users run |
| **Port them to the Rust harness, with unmodified executables** | One way to start and kill nodes, one set of checks, and the compiler sees every use of the status | More lines |

Only the third was built. The tests still reach a job through its command line alone, and count k-mers with their own
code. The generator of random numbers has changed, so the seeds in older entries now give other schedules.

I expected the port to be shorter, and it is not: 2,381 lines of Python and shell became 2,722 of Rust. Sharing
saved less than types and the formatter cost.

| After the port | Result |
|---|---|
| 48 random schedules | All kept every promise, with 12,690 acknowledgements, 1.7 million k-mers looked up and 44 partitions |
| The 16 large scenarios, on 24 nodes and 20 Mb | All kept every promise |
| The two that corrupt spills, on 64 nodes and 100 Mb, where nodes spill much | Both did, with 643 spills corrupted |
| The five Slurm scenarios | All passed, in 37 s |
| The planted bugs: an early barrier, no de-duplication, one copy | Caught in 21, 8 and 14 of 24 schedules. Before the port it was 23, 5 and 13 |

## Benchmarks

`bench/run` now has every suite, and they all measure through one module, which checks each timed assembly against the
reference. The benchmark of lookups was not checked in that way before. The scripts shrank from 1,315 lines to 1,073.

## The scorer

`thresh score` cuts each contig into its longest exact pieces, using a suffix array of both strands that `libsais`
builds. Its line of figures was the same as that of [the yardstick's scorer](README.md) on every input that was tried:

| Genome | Contigs | Fraction, % | Exact auNG | Cuts per Mb | Duplication |
|---|---|---|---|---|---|
| `wheat`, 20 Mb | Its assembly at `1e8ecc8` | 86.23 | 1,449 | 6.3 | 1.11 |
| Two haplotypes, with IUPAC letters, 5 Mb | The same | 90.33 | 547 | 6.6 | 1.43 |
| `skew`, 5 Mb | The same | 78.74 | 1,118 | 33.0 | 1.11 |
| `skew`, 5 Mb | Those of the other 5 Mb genome | 26.34 | 82 | 28,392.4 | 4.92 |

The first row takes 2.8 CPU seconds. Every N counts as a cut, so scaffolds should be split before they are scored.
