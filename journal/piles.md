# One round for pairs, with piles for the thin stretches

## The problem

Pairs took [an extra round](bugs/thin-stretches-dropped-yet-completeness-is-100.md) at a small k. It cost a third of the CPU time, 0.95 of 2.46 bytes for each base, and 147 of 456 steps.
Cleaning had just been [rewritten](setting-aside.md), so the first question was what that round still bought.

Unless stated, a figure is of one run on 8 Mb at seed 41, as genome covered / exact auNG / cuts for each Mb. "Before" is `9e5e5449`. The *thin hexaploids* have 1 Mb at 40x, with stretches of 2 kb
at 6x. Their figure is the share of those stretches' 31-mers in the contigs / in the contigs or the alternates.

## What the round bought

| Sample | Before | The last round alone |
|---|---|---|
| Heterozygous `plant` | 96.5 / 14,552 / 6.0 | 96.4 / 14,422 / 5.6 |
| Inbred `plant` | 96.9 / 24,120 / 1.2 | 96.9 / 22,615 / 1.2 |
| Inbred `plant` at 13x | 86.5 / 6,850 / 14.1 | 86.0 / 6,267 / 11.8 |
| Two thin hexaploids | 85 / 94 and 87 / 95 | 39 / 79 and 36 / 77 |
| Real wheat and human reads, N50 | 5,915 and 100,166 | The same |

I expected the gain to come from the carried k-mers. **Most of it came from the mark that says that a unitig was carried.** With both rounds but cleaning blind to that mark, 13x fell to 86.0 / 6,311. The mark did two jobs:

- It vouched for a weak unitig, which is otherwise left out as a stray error of the deepest sequence.
- It told a deep molecule, whose faint branches go, from a repeat, whose faint branches are the anchors of its copies.

## The options

| Design | Thin hexaploid | `wheat` | `sweep`: lost, junk and wrong k-mers in a million |
|---|---|---|---|
| Before | 85 / 94 | 96.2 / 24,198 / 0.3 | 10, 3,729, 256 |
| One round that vouches for every unitig of over k k-mers | 61 / 81 | 96.2 / 24,198 / **1.4** | |
| The same with k about 10 to 16 less | 83 / 90 | 95.9 / **22,750** / 1.5 | **62**, 11,813, 360 |
| The same, vouching for short ones too | 85 / 94 | | 3, **73,921**, 376 |
| **Piles** | 83 / 94 | 96.2 / 24,121 / 0.3 | 13, 4,260, 190 |

So a lesser k and the walks over singletons can write the thin stretches by themselves, at no cost in code. But nothing then tells a piece of a thin stretch from two reads with the same error, of which
there is one in every kilobase. Piles can tell, since the other marks of those reads are deep. The two middle rows of `sweep` were measured before the sparing of variants was tightened, which took about 9,000 from the junk.

Two more designs were not built. The super-k-mers of one minimizer already lie together in the table, but they hold only the k-mers of their own partition, so they cannot close a gap at its edge. And the sample could choose the
full round only where it shows thin stretches, but every real library has some, so only simulated reads would gain.

## A sample at 13x needs nothing

| Inbred `plant` at 13x | | Extra bytes for each base |
|---|---|---|
| Before | 86.5 / 6,850 / 14.1 | A whole round |
| Piles | 86.1 / 6,722 / 14.2 | 0.18 |
| No piles, and no filter of stray errors (chosen) | 86.7 / 6,796 / 13.2 | 0 |

Errors recur with the square of the depth, so at 13x a weak unitig is far more often genome. The limit is a mean count of 8.5 for one copy. Keeping short dead ends too gave 87.0 / 6,930 / 12.9, but 20,000 false k-mers in a million.

## The piles

[`rules/src/piles.rs`](../crates/rules/src/piles.rs) has the rule. A mark is a 39-mer whose middle 7-mer has the least hash in it, which one position in 33 has. Hashes of 16 bits let the compiler vectorise the search.

| Marks | Thin hexaploid | Bytes for each base, to count them and answer |
|---|---|---|
| 47 bases, one in 25 | 82.8 / 93.6 | 0.124 |
| 47 bases, one in 33 | 81.2 / 93.3 | 0.093 |
| 39 bases, one in 33 (chosen) | 82.9 / 93.6 | 0.100 |

The answer has four bits for each mark, in the order of the question, so no position travels and none is kept: the sender finds its marks a second time. The level lets a mark be thin beside a deeper one
the more often it was read. Allowing two more doublings raised the junk of eleven samples from 9,500 to 32,600, and saved a seventh of the lost alleles.

In a molecule at 2,500x with 0.6% errors, every error is as frequent as a thin mark, and a read with only one or two marks may have errors in all. Such piles made a false contig, so a pile needs three other marks.

## Molecules and repeats without the mark

With one round, three tests of deep molecules with uneven errors failed: one circle came in five pieces. Their errors are as deep as one copy of the genome, and so dense that each
has a short deep branch beside it, as the variant of a repeat has.

| Rule | Of those three tests | `wheat` at 12x |
|---|---|---|
| Sparing as before | None passes | 82.5 / 7,831 / 5.7 |
| No sparing | All pass | 80.4 / 5,895 / 13.1 |
| None for lopsided variants | None | 81.5 / 6,219 / 12.6 |
| Only from 16 times an error's mean count, instead of 4 | Two | 81.3 / 7,017 / 10.3 |
| Six times more for each further k-mer of the deep branch | Two | 82.4 / 7,777 / 5.8 |
| That only where errors are dense, and a spared end does not save a unitig whose other end is lone (chosen) | All | 82.5 / 7,801 / 5.7 |

The chosen rule is near an edge: if errors count as dense from a mean count of 0.7 instead of 0.5, one test fails again. It took 0.03 points from `slightly_heterozygous_plant`, which then missed its floor. Two changes
made up for that. A weak unitig that goes on at both ends now stays for the pairs, which also gives heterozygous `plant` 2% of auNG and its heterozygosity of 0.50% for 0.48. And a variant is spared beside a
branch of up to 12 k-mers instead of 9. That number was chosen for the floor; 15 failed a test of a molecule.

## What it gains by itself

One build on 8 nodes of one thread, given the old series by `-k` and then left to its default, three times in turn. The machine was busy, so these are CPU seconds for each Gbase, with their range, and bytes for each base.

| Sample, on a fresh seed | Two rounds | Now | Bytes | Of those, for the piles |
|---|---|---|---|---|
| `plant`, 25 Mb | 27.4 (26.3 to 28.7) | 20.1 (19.2 to 20.6) | 2.61, now 1.72 | 0.10 |
| `wheat`, 25 Mb | 21.9 (21.2 to 25.0) | 17.1 (16.6 to 17.8) | 2.09, now 1.38 | 0.09 |
| Inbred `plant`, 60 Mb at 13x | 38.3 (37.3 to 42.1) | 24.2 (23.5 to 26.5) | 3.74, now 2.26 | 0 |

The piles take 1.4 CPU seconds for each Gbase: 0.7 to find and sort the marks twice, 0.2 to count and answer, and the rest to read the batches, send and spell. Keeping the marks would save 0.35, for a quarter of a byte of memory a base.

**That was true only without link-time optimisation.** I had timed no release build. In one, the piles took 2.5 s of 11.1 on 32 quiet cores at 200 Mb, where two rounds took 13.6 and no piles 8.5. One loop
with a chain of minima had been turned into branches, and not vectorised. With one minimum in each loop, a pass takes 0.33 s for each Gbase instead of 3.7. The search [now names its instructions](flat-profile.md#guarding-the-vectors), and the marks are kept if memory is ample.

After that, in a release build on 32 cores of a host with other tenants, three times in turn:

| 200 Mb | Two rounds, s | Now, s | CPU s |
|---|---|---|---|
| `plant` at 40x | 15.6 (15.3 to 17.7) | 10.6 (10.0 to 11.5), of which the piles take 1.0 | 377, now 261 |
| Inbred at 13x | 8.5 (7.0 to 8.8) | 5.0 (4.4 to 5.2) | 179, now 106 |

On a fresh seed at 20 Mb, all ten ordinary samples keep their floors, where eight did before. Even coverage keeps its auNG. But 13x and GC bias lose up to 3% of it, and **a tagmented library 9%**. The second thin hexaploid, of which
a twelfth is thin, has 82 / 93 for 87 / 95. The real reads keep their N50, and real wheat covers 91.6% for 92.0%. The heterozygosity is better from the one graph than it was from the first of two: 0.51% and 0.31% for 0.5% and 0.3%, against 0.42% and 0.26%.

## The default k

Before cleaning was rewritten, 85 in place of 101 had halved the cuts of inbred `plant`. That gain is now there at any k, and a lesser k costs length wherever the coverage is even.

| Sample | Default k | About 8 less | About 15 less |
|---|---|---|---|
| Inbred `plant`, k=99 | 96.9 / 24,294 / 1.2 | 96.9 / 23,852 / 1.2 | 96.8 / 23,943 / 1.1 |
| Heterozygous `plant`, k=83 | 96.5 / 14,907 / 5.3 | 96.3 / 13,988 / 5.6 | 96.1 / 13,932 / 6.3 |
| `--gc-bias 6`, k=103 | 94.5 / 12,671 / 7.7 | 94.5 / 12,747 / 6.3 | 94.5 / 12,761 / 5.6 |
| Heterozygous 2x250, k=107 | 93.6 / 13,549 / 10.1 | | 97.7 / 15,549 / 2.0 |

The last row was a cliff in the rules for pairs, and has been mended there. GC bias got a *greater* k than even coverage did, since it moves the valley of the spectrum up, and only the k-mers beyond the valley were asked
for their thinner part. Those before it now count too, but can take only a quarter off the coverage, since they may be a contaminant's. At first the recurring errors of noisy reads
lowered k in this way too, and three tests of deep molecules failed at the lesser k, with one stray contig or a circle without its overlap. So the rule now needs few k-mers that were read twice. The row of `sweep` is from before that.

| | Without that | With it |
|---|---|---|
| `--gc-bias 6` | 94.5 / 12,643 / 7.7 at k=103 | 94.6 / 12,763 / 6.4 at 93 |
| Tagmented | 87.5 / 2,870 / 14.2 at 93 | 87.7 / 2,984 / 13.7 at 83 |
| A hexaploid of which a fifth is thin | 82.7 / 93.5 at 101 | 85.8 / 94.0 at 93 |
| `sweep`: lost k-mers, lost alleles, NG50 | 12, 205, 44,336 | 5, 189, 45,284 |

**Not taken: a greater k for thin samples.** At 13x, 67 for 59 has a tenth fewer k-mers to count, and gave `plant` 0.7 points and one cut less. But `wheat` at 12x went from 5.1 cuts to 7.4, and real wheat is the panels' crop.

## The sample

Its pass had been a fifth of the job, and is now 0.2 CPU seconds for each Gbase and 0.4 besides, so it was left as it is. The search for relatives of the sampled k-mers in the contigs took 19 ns for each base, or a twentieth of a job at 13x.
It now asks a filter once for each byte.

A node keeps the windows that it has found when its team changes, and one reduction tells the new team which batches are done. Asking only its own memory would save that step, but a batch
may have been taken over from another node. The marks are not kept in this way: their owners change with the team, and their whole phase is under a tenth of a job.
That was a mistake: in a test of steady churn, 23 teams in a row each began the phase again, and the job gave up. Keeping the lists and the answers by bucket, as the table keeps its shards, would mend it.
