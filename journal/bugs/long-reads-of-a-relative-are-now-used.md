# Long reads of a relative are used (open)

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** A relative shared islands of 8 kb with the sample, and had other sequence between them. Its Nanopore reads were used without a warning, and cut a sound contig. `4d8eec97` warns, and does not use them.

**Cause.** By reading, reads that stray into sequence which the sample lacks no longer count against the library, since adapters look the same. The few that reach the next island still cut.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/sequence/long-reads-of-a-relative-are-now-used.py) is expected to fail.
