# `--haplotypes keep` lacked more alleles of a thin sample after its fix

**Found by.** An independent tester of the fixes of the rules, a model.

**How it showed.** At 15x, the contigs lacked an allele at 45% of the sites, against 28% before [that fix](haplotypes-keep-leaves-out-many-alleles.md). All eight samples from 10x to 20x were worse.

**Cause.** k was chosen for the depth of an allele, here 33 in place of 51. More alleles then lay in pieces under `--min-contig-len`.

**Fix.** The fix is undone wherever it would give a k under 51. That limit was not tuned. Thin samples lack as many alleles as they did before, which is open.

**Test.** `alleles_that_are_read_thinly_do_not_lower_k`, which fails without the fix. The finder's sample is back at 28.5%.

**Cost.** None without `--haplotypes keep`.
