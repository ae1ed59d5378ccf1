# A thinly read hexaploid beside a contaminant got far shorter contigs than from `4d8eec97`

**Found by.** A developer, a model, in one of 144 fresh awkward samples.

**How it showed.** Three subgenomes are 2.8% apart and 0.3% heterozygous, at 13x. A contaminant has a third of their size and half of their depth. The NG50 was 336 for 2,042, and the size was a third too great.

**Cause.** [The fix for patchy libraries](patchy-library-gets-more-wrong-bases-than-before.md) took both genomes for one wide peak, and its fullest point for one copy. That lay between them.

**Fix.** That rule applies only from a depth of 9 at k=63, which is about 15x. Below that it had changed four of 193 awkward samples, and had shortened the contigs of each: the NGA50 of the other three fell from 206 to 38 kb, from 73 to 31 and from 27 to 25.

**Test.** `a_thin_genome_and_its_contaminant_are_not_taken_for_one_uneven_peak`, which fails without the fix. Its sample is a growing bacterium, and its three seeds are those of twelve at which the rule had applied. In eight others the guess takes the contaminant's depth, before and now.

**Cost.** This sample is again as `4d8eec97` had it, and so are its 32 false joins, where the short contigs had none. A patchy library at 11x has 203 cuts a Mb again, for 112, and contigs that are half as long again.
