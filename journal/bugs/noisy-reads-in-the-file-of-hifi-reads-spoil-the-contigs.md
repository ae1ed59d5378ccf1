# Noisy reads in the file of HiFi reads spoil the contigs

**Found by.** The developer of the lanes' roles, a model.

**How it showed.** With very long reads of 1% errors in the same file, the contigs were twice the genome.

**Cause.** A read was dropped only from 1.5% of errors, and the long ones contained the good ones.

**Fix.** It is also dropped if no friend has 55% of its tokens, where five or more span them.

**Test.** `very_long_noisy_reads_among_hifi_reads_do_no_harm`.

**Cost.** None was seen.
