# Thinly read alleles are in no file (open)

**Found by.** A developer, a model, among the awkward samples.

**How it showed.** One set of 48 lacks 299 in a million of its alleles' 31-mers, as with `a0476b4d`. Others lack 65 to 200.

**Cause.** Its six worst samples were traced. The lost 31-mers were read five to seven times, but for three runs of up to eleven. There are two kinds.

- After a round at k=25, the allele is an alternate of about 49 bases. It has the variant and all of its 25-mers, but not the outermost 31-mers.
- With piles, k is 51 to 99. The allele is probably read once or twice at that k, and so fails the test for errors, while its place is too deep for a pile. Its variant is then in no file.

**What was not done.** The second kind needs counts at a small k for every branch that is deleted. That is a further pass over the reads in the main job. [Piles in place of the round](../piles-for-alleles.md) mend the first kind, and cost a seventh of the NG50.

**Test.** None. It is too rare for a small sample.
