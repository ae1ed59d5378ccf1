# What a bridge cuts off a HiFi contig is in no file

**Found by.** The developer of the floors, a model.

**How it showed.** An autotetraploid of 1.5 Mb lacked 45 kb of two haplotypes. The few kilobases that heterozygous samples were known to lose may have had this cause too.

**Cause.** The alternates were taken from the drafts before the links were followed. A bridge then cut up to 50,000 compressed bases off a piece. A rest of one read was dropped too.

**Fix.** The rests are taken last, by their places, with all reads that reach into them. The job checks that purging has dropped no read.

**Test.** `floors::autotetraploid` with `HIFI_SEEDS=902-902`, which lost 4.5‰ and now loses 0.2‰, and the check in every job of `tests/commands/hifi.rs`.

**Cost.** Alternates are longer by up to a read at each cut.
