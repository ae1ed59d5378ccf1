# What the fixes of the bugs cost

[Each bug's entry](bugs/README.md) has its own cost, and [the changelog](../CHANGELOG.md) has the changes of options and formats. This is the sum.

## Time

Release builds of 9a3407d and faaac1b ran in turn, three times each, on an idle machine of 32 cores. The reads are those of
`thresh simulate --profile wheat --genome-size 100M --gzip`. Each figure is the median, with the range in brackets.

| Job | Seconds at 9a3407d | At faaac1b | CPU seconds at 9a3407d | At faaac1b |
|---|---|---|---|---|
| The default assembly | 4.24 (4.18 to 4.27) | 5.92 (5.87 to 6.12) | 91 | 134 |
| The same on 16 nodes, of which one is killed and loses its disk in the first count | 4.76 (4.72 to 4.79) | 6.54 (6.43 to 6.56) | 97 | 139 |
| `-k 31 --unitigs` | 2.94 (2.92 to 2.94) | 3.04 (2.90 to 3.05) | 62 | 63 |
| The same from one of the files, through `submit` | 6.58 (6.49 to 7.33) | 6.77 (6.67 to 6.83) | 32 | 33 |

So the default assembly takes 1.4 times as long. It now has a round at k=57 before the one at k=103, which
[keeps thin stretches](bugs/thin-stretches-dropped-yet-completeness-is-100.md). Jobs with one round changed by 3%, which is within the spread of the runs.
Separate hosts have not been timed again.

## Availability

- A resumed job of `--peers`, or one with a stream, waits for every node or for `--gone`. So does a job with a stream that restarts half of its team while a node is absent.
- A stream needs two nodes, and each group of acknowledgements needs a sync on every member.
- A node that has missed the end of its job waits for the whole pause limit.
- Moving or removing a file while it is being read pauses the job. Hosts that have their own copies of a file each read theirs through.
- Saved reads that `--force` sets aside take room until the user removes them.
- Of two forced jobs that run in one OUT, the second fails.
