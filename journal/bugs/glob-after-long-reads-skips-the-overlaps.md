# A glob after `--long-reads` kept HiFi reads from being assembled by their overlaps

**Found by.** An independent tester, at `34a2b893`.

**How it showed.** `thresh assemble --long-reads cell*.fq` makes the first file long reads, and the others READS. Their k-mers were counted, and 1 Mb of `cereal` at 25x gave 104 contigs instead of 6, with exit 0 and a warning that advised hifiasm.

**Cause.** Reads under `--long-reads` were withheld whenever there were any others.

**Fix.** If the others would be assembled by their overlaps, all are assembled together. Noisy reads under that option did break a contig of HiFi reads at first, so a read is now dropped if its friends have under a quarter of its tokens.

**Tests.** `any_team_order_and_format_gives_the_reference` and `noisy_reads_beside_accurate_ones_do_no_harm`.

**Cost.** None.
