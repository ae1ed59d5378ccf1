# Long reads make a few false joins (open)

**Found by.** An independent tester of the sequence, a model.

**How it showed.** With 5x of simulated HiFi reads, 14 Mb of *Arabidopsis* had two false joins with 5 kb on both sides.

**Cause.** At 3x to 7x, many gaps have one spanning read. If that is a chimera or is placed in the wrong copy of a repeat, only other reads that reach into the gap can refute it.

**What was tried.** [Ending in doubt](../ending-in-doubt.md) has the rules that removed most of them, with their costs.

**Why some remain.** A chimera of two molecules' ends, which no read goes beyond, is just what the only read across a hole in the coverage is. [The script](../../tests/known/genomes/one-chimeric-long-read-joins-two-molecules.py) is expected to fail.
