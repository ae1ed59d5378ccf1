# A glob after `--long-reads` keeps HiFi reads from being assembled by their overlaps (open)

**Found by.** An independent tester, at `34a2b893`.

**How it shows.** `thresh assemble --long-reads cell*.fq` makes the first file long reads, and the others READS. Their k-mers are counted, and 1 Mb of `cereal` at 25x gives 104 contigs instead of 6, with exit 0 and a warning that advises hifiasm.
Commas, or no option, give the 6.

**Cause.** `are_hifi` demands that no lane has the role of long reads. Taking all lanes together would also mix noisy reads under that option into HiFi reads that were given as READS, so it needs a look at their errors, or a refusal.

No fix has been tried.
