# HiFi alone: holding the contigs to the truth

Independent testers, all models, found 24 cases in which samples that `cereal` lacks got wrong contigs with exit 0. The cluster had equalled the reference in all of them, since both share the rules.
So the first step was [a judge and a second generator of reads](../crates/reference/tests/hifi). Each figure is one run of the reference. [`bugs`](bugs/README.md) has an entry for each case.

Seeds 1, 11 to 13, 21, 22, 901 and 902 steered the rules. The floors in CI have seed 903, which chose no constant. It has shown one bug, [in the alternates](#alternates).

## Fresh seeds

`HIFI_SEEDS=31-32 HIFI_MEGABASES=12 cargo test -p thresh-reference --test hifi floors -- --nocapture` makes 320 Mb. A cell has `714e4fe5`, and then `b139379d`. Losses and times written are the worse of the two seeds, and the others their mean.

| Kind | Well-read 41-mers in no file, ‰ | Contigs on two chromosomes | Times written | Alternates, % | auNGA, Mb |
|---|---|---|---|---|---|
| `autotetraploid` | 0.01, 0.00 | 0, 0 | 1.96, 1.53 | 73.7, 111.0 | 0.85, 0.98 |
| `deep_inbred` | 0.07, 0.05 | 0, 0 | 1.01, 1.00 | 3.0, 1.3 | 1.25, 1.25 |
| `deep_inbred_and_contaminant` | 443.07, 0.02 | 0, 0 | 0.86, 1.00 | 8.3, 7.9 | 0.52, 1.34 |
| `homozygous_stretches` | 0.02, 0.01 | 0, 0 | 1.00, 1.00 | 58.8, 55.0 | 3.92, 3.95 |
| `inbred` | 0.01, 0.00 | 0, 0 | 1.00, 1.00 | 6.6, 1.4 | 3.13, 3.14 |
| `nearly_inbred` | 0.04, 0.01 | 2, 0 | 1.21, 1.02 | 58.8, 34.3 | 2.74, 2.64 |
| `outbred` | 0.01, 0.01 | 0, 0 | 1.00, 1.00 | 112.7, 100.1 | 3.61, 3.61 |
| `outbred_and_contaminant` | 0.01, 0.01 | 0, 0 | 1.42, 1.00 | 2.5, 42.6 | 2.18, 1.35 |
| `slightly_outbred` | 0.07, 0.19 | 0, 0 | 1.01, 1.00 | 105.7, 103.2 | 3.41, 3.59 |
| `thin_inbred` | 0.02, 0.01 | 0, 0 | 1.00, 1.00 | 4.7, 0.9 | 2.59, 2.59 |
| `three_close_subgenomes` | 0.02, 0.01 | 0, 0 | 1.00, 1.00 | 6.6, 1.3 | 2.91, 2.91 |
| `two_close_subgenomes` | 0.06, 0.01 | 0, 0 | 1.00, 1.00 | 90.1, 61.9 | 3.91, 3.84 |
| `uneven_inbred` | 0.01, 0.00 | 0, 0 | 1.01, 1.01 | 3.6, 0.2 | 3.79, 3.79 |
| `uneven_nearly_inbred` | 0.09, 0.02 | 0, 0 | 1.01, 1.01 | 94.5, 81.8 | 2.67, 2.86 |
| `uneven_outbred` | 0.01, 0.01 | 0, 0 | 1.00, 1.00 | 105.8, 100.5 | 3.95, 3.95 |

The old build's times written are by the lengths of the contigs, and the new one's by the genome's unique 41-mers. Beside the contaminant, the old auNGA counts both haplotypes.

## No check by k-mers

The guarantee is by reads: each read of the graph is in a draft unless its path is too thin, and the job checks that purging drops none. A check of all pairs of tokens against the finished sequence would take another exchange like a round's seeds, and a second consensus. It was not built.
So a loss by correction, thinning or spelling would pass unseen in a job. The floors measure those. They found [a loss in purging](bugs/what-a-bridge-cuts-off-a-hifi-contig-is-in-no-file.md) that no tester had, after the wrong guess that its reads had voted elsewhere.

## Links after purging

At 0.04% the haplotypes cross every 100 kb or so, and a contig is a chain of drafts whose rivals were purged. This is the auNGA of three samples of 9 Mb.

| A link is followed if | kb | False joins in the two samples that showed them |
|---|---|---|
| Its rivals were purged, as before | 1,969 | The tester's. The other was not tried |
| The purged draft has no other arc | 1,119 | Not tried |
| Each rival has a run on the taken draft, or has three reads and leads on | 1,834 | Both. A dead end has a run on the repeat that it shares, and three reads can lead anywhere |
| The same, but the run has four fifths of the rival | 1,702 | Not tried |
| The same, and ways of three reads are followed | 1,604 | None |
| **Both ways are followed through short drafts, and must meet or run alongside** | **1,903** | **None** |

Most refusals of the fifth rule were rivals of 25 to 35 kb, whose runs have two sections and miss the line by chance. The graph knows more about those than their markers do.

## One depth

Four functions had each estimated one copy. The seeds' peak must still come first, since correction needs it, and cleaning needs a depth before any alleles are known. The graph now measures that once, with its ratio to the seeds'.
Purging, the flags and the coverage use [one estimate](../crates/rules/src/hifi/purge/depth.rs).

- **Which median.** By length, a large contaminant at 5x is the genome. By reads, a bacterium at 200x would be, and its host would be flagged. So sequence counts by its reads up to 25x, and by its length beyond.
- **Whether pairs are haplotypes.** The only rival reading is that each side is a copy. So only sequence at the depth of one side speaks against it, and sequence at that of both speaks for it.
- **Close subgenomes lost 20% at first,** as they had with [the withdrawn rule](hifi-nearly-inbred.md#why-the-first-rule-is-withdrawn). Its cause had been guessed wrongly. The depth of one copy was right, at 3,140. But each subgenome's haplotypes were laid out apart, at 1,570, so one of each looked like a pair.
  The reads of bubbles and of near twins now count for their drafts before those are compared with more distant ones. Six seeds then lost at most 0.6%.
- **The ways through a mitochondrion's repeats** were pairs too, and doubled the depth of a small genome. What lies in a circle is left out.
- **A stated size** at first made any pairs haplotypes that had a third of it, and [lost a subgenome](bugs/true-genome-size-purges-a-subgenome-of-hifi-reads.md). And the median [missed homozygous chromosomes](bugs/close-hifi-haplotypes-beside-distant-ones-are-written-twice.md) that the upper quartile had seen.
- An autotetraploid is purged where it has two founders, and not where it has three. It is written 1.1 to 2.7 times. Its reads cannot tell a diploid with homozygous stretches from it there.

## Alternates

Two designs were weighed. A bubble's reads could vote in the contig's tile, where second spellings are already written. That needs four equal spellings, which a long insertion never has, so it could lose sequence. It was not built.
Instead the alternate is spelt as before, and goes to the owner of its contig. That leaves out what both have.

| Alternates of an inbred at 25x | Share of the genome |
|---|---|
| Whole paths | 12.7% |
| Whole only if a quarter would stay | 2.3% to 2.6% |
| Whole if it has a difference in 2,500 bases | 2.6% |
| Without miscounted runs, where under six reads vote | 1.4% |

The rows are of different seeds. Most of the differences had been errors of a consensus of three or four reads, and not the error that made the bubble. A deep sample of 1 Mb still had 3.3%, and its ceiling was first raised from 3% to 4%, on the guess that those were scraps of ribosomal DNA. An independent tester, a model, objected.
They were telomeres that one read had spelt, beyond a draft of which nothing else had three votes. Those are no longer written, and the ceiling is 2%.

## Not done

- [Distant haplotypes](bugs/far-hifi-haplotypes-are-both-in-the-contigs.md), [two circles with one repeat](bugs/two-hifi-circles-that-share-a-repeat-are-one.md), [some plastids](bugs/plastid-with-recurring-errors-has-further-hifi-contigs.md) and [`evaluate`](bugs/evaluate-takes-miscounted-runs-of-hifi-reads-for-missing-sequence.md).
- The search for a contig within another is still not exact.
- Nothing above 12 Mb was judged with these rules. The real reads of 200 kb of CHM13 and of HG002 give contigs and alternates of the same lengths as before.
