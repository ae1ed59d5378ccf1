# A noisy, deep genome could still be cut beside a trace of other DNA, or get a false contig

**Found by.** A developer, while sweeping [the fix for such samples](trace-of-other-dna-harms-a-small-deep-genome.md).

**How it showed.** A genome of 15 kb at 2,000x lies beside 60 kb at 12x. With 0.8% errors, it was cut in two in one of eight samples. With 0.5%, one of 65 had a false contig of 200 bases, with five errors. No warning says so.

**Cause.** The thresholds suit the thin DNA, so errors that two reads share are solid. A chain of them spoils over half of its words, and an echo had to have half of the molecule's.
And beside so thin a genome, only a mean count of up to 2 was rare enough for an echo, which a chain can exceed.

**Fix.** A third of the words suffices. Beside a source with a count of 200 or more, a mean count of up to 3 is always rare enough. Of 26 fresh samples with 0.8% errors, five were cut and one had a false contig. Now none is, and none has.

**Test.** `a_chain_of_errors_that_spoils_half_of_its_words_is_still_an_echo` finds a false contig in its first sample without the fix, and a cut and a false contig in its second.

**Cost.** In 24 samples, 192 stretches at 7x each held a piece of a molecule at 2,500x. Of their 250,000 31-mers, 71 more are in no file, and 390 more are in the alternates instead of the contigs.

**Independent check.** Sixteen fresh circles at 4,000x with 0.8% errors, beside other DNA at 7x, were each one exact contig, with no false
contig of their own. They were so before the fix too, so this shows only that it does no harm there.

**A later check.** Four fresh genomes of 12 kb at 2,000x with 0.8% errors, beside 60 kb at 12x, lacked nothing and had no false contig, but
that was so before too. The cost is greater than stated where thin DNA is 4% from a plasmid at 300x: six samples at 12x lost 728 more of
their 144,000 31-mers, and six of seven at 8x lost 36 to 432 more of 17,000.
