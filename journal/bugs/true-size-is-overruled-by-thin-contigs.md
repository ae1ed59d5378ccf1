# Thin contigs were called contamination, and overruled the true size

**Found by.** A tester of [the fix that knew a contaminant by its contigs](contaminant-near-half-depth-counts-as-genome.md), which caused it.

**How it showed.** A clean genome of 267 kb, of which two fifths were read at 8x and the rest at 19x, was said to be contaminated and to have 160 kb. Its exact `--genome-size` then "fit no peak".
Six of ten such genomes fell from about 93% of their size to between 59% and 70%, and so did some with a bias of GC. The contigs did not change.

**Cause.** Five long contigs at under 46% of the depth were taken for proof of a contaminant, whatever size was given.

**Fix.** That rule is undone. Such contigs count towards the size again, and only draw the warning of doubt, unless a size is given.

**Test.** `thin_contigs_draw_a_doubt_and_overrule_no_size` fails without the fix.

**Changed tests.** It replaces the test of the rule that is undone, and has the same reads.

**Cost.** A true contaminant of that kind is in the size again, with the warning. That bug had stayed open.

**Independent check.** The original case now accepts its true size without a warning. Three fresh genomes with a part at 8x beside 22x are
still called contaminated, as they were before that rule, and their true size fits no peak. The old test demanded the rule that is undone,
and the new one is stricter about a given size, but checks no estimate and accepts any suggested size that begins with a 1.

**On the present rules.** Six genomes with two fifths at 8x to 10x, beside 19x to 30x, were all called contaminated without a size, as a genome beside a true contaminant is. The two thinnest were called so even with their true size. That warning is now dropped if the size needs the thin part.
`a_thin_part_of_the_genome_is_no_contaminant_if_the_given_size_needs_it` fails without that.
