# `evaluate` still called a molecule complete that lacked a small thin nucleus, even with the true size

**Found by.** A tester of [the fix that let a given size count a thin nucleus](evaluate-ignored-the-size-of-a-thin-nucleus.md).

**How it showed.** A molecule of 8 kb at 3,000x without its nucleus of 32 kb at 12x was 100% complete for a true 20%, although the exact size was given. So were 11 of 20 fresh samples, all with a nucleus of under four times the molecule's length.
Without a size they drew no warning, and with it none that gave the other figure.

**Cause.** It is not fully traced. The thin k-mers are those above the valley of a profile that is made without the misread ones. In this sample the molecule, taken for four collapsed copies, fits the given size, so that profile probably misses the nucleus too.
Besides, thin k-mers count only if they are over a tenth as many as the misread ones.

**What was tried.** That tenth was no longer asked for if the thin k-mers are from half to twice as many as a given size lacks. This sample and another of its kind stayed 100% complete, so it was not kept.

**Fix.** The genome is [measured on the assembly](../evaluating-by-one-test.md), once the errors are taken out. A given size may then choose the peak of what the assembly lacks, with each
k-mer of the molecule counted once. The sample is 21% complete with the size, and without it a warning gives that figure.

**Test.** `evaluate_counts_a_small_thin_nucleus_that_a_given_size_needs` replaces the script.
