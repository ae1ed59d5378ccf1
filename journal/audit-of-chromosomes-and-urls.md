# An audit of HiFi, chromosomes, URLs and the copies behind the work

An independent tester, a model that wrote none of thresh, listed the new promises as [P123 to P136](../tests/numbered-promises.md#hifi-reads-chromosomes-urls-and-checkpoints), and extended [the checkers](../tests/checkers/README.md) to them.
On `13762410`, **3,000 fresh schedules lost no acknowledged read, and gave no wrong result or count.** 19 were flagged, and each was read. Later commits were not checked.

## What was added

`family=genomes` runs the checker of histories on a simulated cereal of 360 kb, on 3 to 7 hosts of one to three threads. The older seeds draw what they drew before.

| Part | What it has |
|---|---|
| Jobs | HiFi reads, pairs, both, `count` and `scaffold`, with one or two lanes of Hi-C, a relative, both or neither |
| Inputs | Shared and local files, pipes, streams, and plain, signed and S3 URLs; plain text, gzip, bzip2 or xz |
| The server | It answers 503 or 429, resets, cuts or stalls a share of its replies, or all for up to 25 s. It replaces an object amid its replies, and deletes the reads once `status` says `saved` |
| Moments | Such a job takes a second, so faults are aimed at the phases that the nodes log. In 1,151 of 1,200 schedules at least one came before the result |
| Losses | One host of each team, down to a single one; one or two just as the graph should outlive them. A power cut shortens checkpoints, or leaves holes in them |
| The right answer | The files of `thresh reference`. For `scaffold`, `count` and the figures of `run.json` it is one undisturbed node, so a wrong rule would not show. The tester's own code spells the scaffolds from the AGP |

**Each new check can fail.** `self-test` catches 12 more forged records and 5 unsound sets of scaffolds. It took 70 s with them and 73 s without, in single runs under load. Three faults were also planted in the server and the commands:

| Planted | Flagged |
|---|---|
| The server changes some bases | P14, P95, P124 and P127, in 1 of 3 schedules |
| The secret stands in a URL's path | P129, in 2 of 2 |
| A replaced object keeps its `ETag`, which is a known issue | P123 to P125, P127 and P128, in 2 of 6. **At first it was 0 of 30:** one reply brought all of so small an object. Replies can now break off, and the moment follows the bytes that were sent |

## The schedules

```sh
export THRESH=$PWD/target/release/thresh
tests/checkers/histories/check run WORK/h 900000 900899 12
tests/checkers/histories/check run WORK/g 910000 910899 12 family=genomes
tests/checkers/histories/check run WORK/g 911000 911299 22 family=genomes
tests/checkers/jobs/check 920000-920899 -j 12 --keep WORK/j
```

| Checker | Schedules | Flagged | Some of what was checked |
|---|---|---|---|
| `histories` | 900 | 11 | 45,122 acknowledgements against the disks, 9,731 answers to lookups, 1,588 results |
| With `family=genomes` | 1,200 | 7 | 657 results of HiFi reads, 782 with Hi-C, 563 with a relative, 843 from URLs and 123 after a replaced object; 149 deletions by the server; 86 losses beside the graph |
| `jobs` | 900 | 1 | |

Only seeds from 911000 on ran with [the three mends below](#objections-to-the-checker). Before the last fixes, 665 other schedules of the new family and 210 of the old checkers ran on two earlier builds, with seeds from 820001 to 834049.

| Seeds | Flagged as | What had happened | Verdict |
|---|---|---|---|
| 900112, 900665 | P19 | A serving job of three hosts lost one, 1.3 and 0.5 s after another's link was mended. That one still stood by, so the job exited with 75. The same command finished it | **A known issue,** [which one host is enough for](bugs/hosts-just-back-from-a-cut-make-no-majority.md). In five trials by hand, the host was a member again 0.3 to 70 s after its link |
| 900008, 900084, 900209, 900611, 900650, 900657, 900861 | P23 | Two or more hosts of a job with a stream had lost their disks. The job asked for `--gone`, which the checker's user gives only under `--peers`, and only for new addresses | [A known issue](bugs/spares-and-one-dead-host-split-a-stream-job.md). With `--gone`, 900008 finished rightly. 900084 did not meet the case again, and the others were not tried |
| 900612, 900869, 910016, 910057, 911033 | P31 | A disk that gave I/O errors kept its state, and the log said `cannot remove` | No breach |
| 910483, 920729 | P31 | Reads that might be the only copy were kept and named: those of a replaced object, and of a stream whose result was on one host | No breach |
| 910002, 910244, 910450 | P27 | An object was replaced while nodes started. The job refused, since they saw copies that differ | No breach. The judge does not know those words |

The judges gained no excuse for any of these. The new family has one: exit 1 is right if an object was replaced before, and the last line says that it has changed.

## Finds

| Find | Trigger | Without it | State |
|---|---|---|---|
| **Lanes of Hi-C changed the chromosomes** (P69). Duplicates were removed within each `--hic`, so those in different lanes counted again: 3,497 contacts for 3,260, and 62 joins for 49, with exit 0. 3 of 3 seeds | One library in four lanes | The lanes joined by `cat` gave the bytes of the whole | Mended: a contact counts once over all lanes. 3 of 3 seeds pass on `13762410` |
| **Exit 1 in place of 75** (P27), from seed 833001. `has_missed_the_end` takes resets for processes that have exited. No data is at risk, and the same commands succeed. 3 of 3 times, and in `a0476b4d` too | Three peers with an open stream, whose packets are dropped for 8 s and then answered with TCP resets | With dropping alone, all exit with 75 | Open, and in [the known issues](../docs/known-issues.md) |

These trials by hand found nothing. Those marked † were repeated on `13762410`.

- 52 jobs of one command on 3 Mb of HiFi reads, Hi-C and a relative, most in the least memory and some with `--parts`. Nodes were killed, paused and interrupted, and all results were the reference's. †
- HiFi reads among short, repeated, noisy, giant and simple ones, in five orders and splits. †
- 48 changes of options and inputs over kept state, each against the reference; `check` with each input changed.
- 25 odd assemblies and relatives. A chromosome whose name begins with `#` gives lines of AGP that read as comments.
- URLs that differ only in their query, among peers; 403, 404 and 410 in mid-read; a server without ranges, and an untrusted one.
- Peers that disagree on Hi-C, the relative or `--contacts` are refused. One that names another's Hi-C as READS was once accepted, and it was used as Hi-C.

## The promises

*Kept* means that it was checked as above, and no breach was seen. A promise of several clauses was seldom checked in all of them.

| State | Promises |
|---|---|
| Kept, in the schedules | All five of the brief. P1 to P9, P11 to P16, P20 to P22, P24, P26, P28 to P34, P42, P49, P59, P60, P77, P83, P123 to P131, P136; P41, P43 and P46 as parts of P19; P95 for the figures of HiFi and chromosomes |
| Kept, by hand | P25 for HiFi reads at 3 Mb, P69 since the mend, P76 for the joined parts, P114 for `assemble`, P133, P134 |
| Broken, in known issues | P19 and P23 by the first two rows of flagged seeds; P27 by the second find |
| Broken, by another tester's finds | P132. A nearly inbred sample of HiFi reads is partly written twice, and a stretch of a heterozygous one can be only in `alternates.fa`. Noisy and thin reads are refused, as promised |
| Unchecked here | P10, P17, P18, P35 to P40, P44, P45, P47, P48, P50 to P58, P61 to P68, P70 to P75, P78 to P82, P84 to P94, P96 to P113, P115 to P122, P135 |

The known issues name further breaches, also of promises that were kept here, which these schedules do not provoke. No schedule has HTTPS, BAM, real hosts, or a job that is large enough to spill.

## Objections to the checker

An independent reader objected to three changes, and all were mended. The mends have not had a second reader.

| Change | Why it had been made | Now |
|---|---|---|
| No disk was rolled back once a result existed | Seed 831164 was flagged for state that the checker itself had put back after the nodes had ended | It is rolled back again, and such a flag must be read |
| A job with a replaced object had 100 s more to end | The user first waits for its refusal | That time counts |
| Every reply broke off when its object was replaced | The planted fault had not shown | Half do, and half go on with the old bytes |

## Again, after the last fixes

A second independent tester ran 300 fresh schedules of each checker on `6c629128`, from the seeds 930000, 931000 and 932000. Three were flagged: one is the known request for `--gone`, and two are no breach.
By hand it found that this commit could [put a close subgenome into the alternates](hifi-nearly-inbred.md#why-the-first-rule-is-withdrawn). That rule was withdrawn, which is the only later change to the code.
It accepted the changed checkers by reading, and noted that the excuse for a replaced object also holds after `--force`.
