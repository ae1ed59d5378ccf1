# Deciding the method and the roles once

**The problem.** Seven places asked whether a job was one of HiFi reads, each with other totals. `reference` and the cluster differed under `--single`, `plan` left the graph out beside pairs, noise was judged on all long reads together,
and beside HiFi reads up to 5% of a genome that the pairs had whole was in no file.

## One function

`Roles::decide` takes the options, and what each lane was given as with its totals. Three further figures take a pass over the reads: the long reads of each lane, a sample of their seeds, and the probes of the short reads.
It asks a `Survey` for them only where they matter. The cluster scans, the reference has its batches in memory, and the plan answers that it cannot know, and so makes room for both methods.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The totals of each lane | They ride on the reduction that ends the ingest | A scan would have cost every job with orphans or Hi-C one more pass over its pairs |
| Which lanes are noisy | Those of whose sampled seeds under 30% are in three reads of any lane | A lane's own spectrum would call each of several thin cells noisy. A line relative to the best lane would let a file of plastid reads drive out a thin genome |
| Lanes with under 50 sampled seeds | They are judged together | Nanopore's software writes thousands of small files |
| Index reads | Single, equally long, of at most 30 letters, beside reads twice as long | Longer UMIs could be told by having one read for each pair, but so could a true library that was cut to the same number |

## One line for noise

Of 1 Mb of `plant` at 30x, one run each:

| Errors | 0.2% | 0.3% | 0.4% | 0.5% | 0.7% |
|---|---|---|---|---|---|
| Seeds in three reads or more | 62% | 49% | 40% | 32% | 21% |

HiFi reads have 25% at 1.5x, 37% at 2x and 57% at 3x. The refusal was at 20%, its message said 0.5% and the manual 1%. It is now at 30% for a job and for a lane, which is 0.5% of errors.
45%, where the warning begins, would also have refused samples of which two fifths are thin contaminants.

## What only the short reads have

| Option | Verdict |
|---|---|
| Ask for three long reads at a probe, and not one | It mends a thin tenth, but no sample of 4,000 probes sees a plasmid in wheat |
| Probe every kilobase, and assemble the short reads if any is lacking | Every large genome has gaps at 12x, and every real library some bacteria, so the long reads would never be assembled |
| Assemble just the short reads that the contigs lack | Finding those is a join of all reads, and so as dear as counting them, with new code |
| **Build the short reads' graph at k=31, and keep its k-mers that no contig has** | The join that makes alternates does just that, with its checksum |

The graph's checkpoints are kept as supplements, so that they do not delete those of the long reads. On 8 Mb of `cereal` with 30x of pairs and 22x of HiFi, one run each on a busy machine:

| Job | CPU before | After | Contigs | Alternates |
|---|---|---|---|---|
| Pairs and HiFi | 10.0 s | 18.8 s | The same bytes | 420 kb in 135, then 514 kb in 2,436 |
| HiFi in two files | 7.2 s | 6.7 s | The same bytes | The same size |
| Pairs | 9.0 s | 8.9 s | The same bytes | The same size |

Several files of HiFi are cut into tokens once more, for the sample. That was lost in the noise here, and should be about a twelfth of the job.

## Errors that follow their context

Long reads with 13% of such errors miss the same anchors, as a relative's do. A relative's anchors are there or not, while these vary by degrees, so the third moment of the hits should tell them apart.
In a model of the anchors alone, with 60,000 of them at 5x, the corrected share was 0.41 to 0.50 for the sample's own reads, and 0.36 to 0.42 for a relative 3% away with 7% of even errors. With 13% of even errors, that relative got 0 to 1.15.
No line separates those, and a relative that is let in gives its structure to the contigs. So the rule stays.
