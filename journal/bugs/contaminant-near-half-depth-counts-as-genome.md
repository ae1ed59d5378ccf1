# A contaminant at nearly half of the genome's depth was counted as genome

**Found by.** A reviewer of the figures, and again [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep).

**How it showed.** Beside a genome of 300 kb at 20x, 150 kb of unrelated sequence at 9x gave an estimate of 402 kb, with no warning. If the sample was heterozygous too, the size could be over three
times too great, both haplotypes were written, and the true size then "fit no peak".

**Cause.** Foreign sequence was known only by a valley between it and the genome, which such a contaminant does not leave.

**Fix.** It is fitted as one more peak, beside the alleles that the pairs allow. That peak is set apart if it has a tenth of the reads and fits far better, or if a given size needs it. Sequence that only one
haplotype has makes the same peak, so the warning states that doubt, with the size that settles it. In [the fourth sweep](../subgenomes-or-haplotypes.md#the-fourth-sweep), wrong sizes that the profile did not
doubt fell from 45 to 9 of 200, and wrong depths despite the true size from 38 to 3. [Those are open.](some-contaminants-near-half-depth-are-still-missed.md)

**Test.** Without the fix, `a_contaminant_is_set_apart_though_its_peak_runs_into_the_genomes` fails. The script now gets 315 kb and the warning.

**Cost.** If 15% of each haplotype is its own and there are few other variants, that may be named as a contaminant, and the size is then up to a fifth too low. It was in 5 of 200 diploids, and their size settled it.
The profile takes up to two more fits for a clean sample. The contigs are the same bytes for the real pairs, for the rice hybrid from 14x to 40x, and for `plant` with up to ten times its GC bias.
