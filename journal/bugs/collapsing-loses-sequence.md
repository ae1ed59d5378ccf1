# Collapsing alleles lost sequence that only one haplotype has

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A quarter of the own sequence of insertions with short repeats in them was in no file. With
`--min-contig-len 100`, alleles of 150 bases were lost too (`figures/collapsing-loses-sequence`).

**Cause.** An allele became an alternate only if it was long by itself, but repeats cut an insertion into short ones. Bubbles were
merged up to 200 bases, whatever the least length of a contig was.

**Fix.** Every allele that is set aside is written. An arm is merged only if it has fewer bases of its own than a contig can have.

The percentage of the insertions' own 31-mers that is in no file, on fresh seeds. `--haplotypes keep` loses none.

| Own pieces, repeats between them | Sample | Before | Now |
|---|---|---|---|
| 100, 100 | 0.1%, 0.5% and 1% heterozygous | 34.0, 22.8, 20.6 | 0, 0, 0 |
| 50, 150 | 0.5% | 26.4 | 0 |
| 60, 70 | Reads of 100 bases | 12.9 | 0 |
| 100, 100 | 20x | 22.4 | 0.3 |
| 100, 100 | `--min-contig-len 1000` | 29.7 | 0 |

**Test.** Without the fix, `an_insertion_is_written_though_repeats_cut_it_into_short_alleles` found 75%, and
`an_allele_as_long_as_a_contig_must_be_is_not_merged_away` 69%.

**Cost.** `alternates.fa` has many more short sequences, some below `--min-contig-len`. The rice hybrid has 613 kb of them for 475,
beside the same contigs, and `plant` of 3 Mb has 580 kb for 41.

**Changed tests.** `alternates_are_written_and_counted` demanded that no alternate be under 200 bases, which is the bug. It now demands over ten
that are not, and allows the comma in a count of over a thousand.

**Independent check.** Insertions with pieces of 40 to 180 bases between repeats on either strand, at 0.7% and with reads of 125 bases, lose
none of their 31-mers, against 17%. Three nodes and `reference` give the same contigs and alternates. The changed test still demands over ten long alternates and exact
totals. It dropped only the least length, which was the bug.
