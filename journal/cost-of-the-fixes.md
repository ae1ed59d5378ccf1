# What the fixes of the bugs cost

[Each bug's entry](bugs/README.md) has its own cost, and [the changelog](../CHANGELOG.md) has the changes of options and formats. This is the sum.

## Time

Release builds of 9a3407d and be595aab ran in turn, three times each, on an idle machine of 32 cores. The reads are those of
`thresh simulate --profile wheat --genome-size 100M --gzip`. Each figure is the median, with the range in brackets.

| Job | Seconds at 9a3407d | At be595aab | CPU seconds at 9a3407d | At be595aab |
|---|---|---|---|---|
| The default assembly | 4.40 (4.09 to 4.49) | 9.55 (9.38 to 9.87) | 96 | 229 |
| The same on 16 nodes, of which one is killed and loses its batches after 1.5 s | 5.30 (4.93 to 5.36) | 10.37 (10.10 to 10.60) | 100 | 236 |
| `-k 31 --unitigs` | 3.19 (2.87 to 3.38) | 3.25 (3.22 to 3.34) | 70 | 70 |
| The same from one of the files, through `submit` | 6.98 (6.72 to 7.15) | 10.26 (10.16 to 10.51) | 34 | 38 |

So the default assembly takes 2.2 times as long. A round at k=57 before the one at k=103, which [keeps thin stretches](bugs/thin-stretches-dropped-yet-completeness-is-100.md),
had raised it to 5.9 s at faaac1b. Since then, reads of which a quarter are very deep are [sampled again without those](bugs/very-deep-reads-give-false-figures.md). The repeats of this
genome are deep enough for that, and at 30 Mb the two further passes took a quarter of the job. They are left out beyond 34 Gb of reads, so the full job does not have them.

`submit` takes 1.5 times as long for a compressed file, since it [checks that first](bugs/submit-of-a-corrupt-gzip-spoils-the-stream.md). Separate hosts have not been timed again.

This genome now has 2,622 alternates. It had none at 9a3407d, and 442 at 5d8ba6c6. Beside a deep molecule, `evaluate`
[takes 4 to 17 times the CPU time](bugs/evaluate-counts-errors-that-are-as-deep-as-the-genome.md).

## Availability

- `submit` keeps up to 1 GiB of reads until they are acknowledged. A job with a stream assembles once more if a second host returns after it has published.
- A state folder that is read-only on all hosts fails the job only at the pause limit.
- A resumed job of `--peers`, or one with a stream, waits for every node or for `--gone`. So does a job with a stream that restarts half of its team while a node is absent.
- A stream needs two nodes, and each group of acknowledgements needs a sync on every member.
- An open stream or pipe waits for a second rack, if the job has two hosts outside the one that is left.
- A node that has missed the end of its job waits for the whole pause limit.
- Moving or removing a file while it is being read pauses the job. Hosts that have their own copies of a file each read theirs through.
- Saved reads that `--force` sets aside take room until the user removes them.
- Of two forced jobs that run in one OUT, the second fails.
- A job with `--serve` on two hosts answers no lookups without the first. `stop` fails unless most of the team has heard it.
- A resumed job waits for a node that has shown a touched file, or that is comparing its pipe, until that node is back or `--gone`.
- The least memory is higher with large batches, many inputs and long windows of zstd. A stream of very many small batches can be refused when it is under way.
- A job that is resumed with an open stream waits for any disk that cannot be read, unless all that is missed are the bodies of batches.
- A job of `srun` fails if one task sees other inputs than the first. One with a stream is refused if OUT is spelt otherwise, or its hosts have too few tasks for their folders.
- Kept reads are refused beside a result that another sample has made under the same names of reads.
- Parts that are damaged, or are left by an earlier version, and have no manifest, must be removed by hand.
