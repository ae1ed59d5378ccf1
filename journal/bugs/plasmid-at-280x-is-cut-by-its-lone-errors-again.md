# A plasmid at about 280x was cut by its lone errors again

**Found by.** A tester of the clients.

**How it showed.** A circle of 6 kb at 280x lay beside a genome at 30x, with 0.5% of uneven errors. In three samples, 10% to 14% of it was in no contig, and the contigs had 62 to 93 false 31-mers. There was no warning.

**Cause.** [A fix](deep-genome-has-its-lone-errors-as-contigs-again.md) spared lone substitutions up to an ordinary depth, but no longer asked whether they lie in the genome itself.

**Fix.** They are spared only if both hold. The three circles are whole, with no false 31-mer, and so are three at 260x beside 20x.

**Test.** `a_plasmid_of_a_few_copies_is_not_cut_by_its_errors`, with its deeper circle.

**Independent check.** Three fresh circles at 270x to 320x each had 220 to 420 more of their 31-mers in the contigs. One and four nodes gave
the reference's bytes for six samples with noisy plasmids.

**A later check.** Six fresh circles of 7 kb at 150x to 600x with uneven errors, beside 30x, lacked 67% to 100% in the contigs, and now lack
nothing. Their samples have 2 contigs with a false base, for 20 before. A circle read without pairs is still cut, but is now wholly in the
contigs and alternates.
