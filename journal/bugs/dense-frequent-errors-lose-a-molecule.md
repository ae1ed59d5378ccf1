# Frequent errors at every few dozen bases can cut or lose a deep molecule (open)

**Found by.** A developer, while sweeping [the fix for frequent errors](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md).

**How it showed.** In `figures/dense-frequent-errors-lose-a-molecule`, a circle is read at 1,500x beside 40x, and the rates of its errors vary log-normally with σ = 2.5. It is in no contig, and there is no
warning. Other circles with σ = 2 or more are in pieces, or have wrong contigs, most with a warning that the contigs add up to too little.

**Cause.** Errors that are as deep as the genome branch off so often that no deep unitig is long. By its counts, that is the graph of a young repeat of forty copies, whose variants must stay.

**What was tried.** A limit four times as high for branches of several copies mended two of the circles, but cost a plant of 8 Mb 4% of its auNG and raised its cuts from 6.8 to 8.0 a megabase.
The reads could decide, since such an error is on one strand. But the table keeps no strands, and each short unitig of a tangle would need them, so that takes
a further count of all reads. It has not been tried.

**Test.** [Its script](../../tests/known/figures/dense-frequent-errors-lose-a-molecule.py) is expected to fail.
