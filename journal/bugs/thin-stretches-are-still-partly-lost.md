# Part of a stretch at 6x is lost in a hexaploid or from single reads, and the completeness is too high (open)

**How it showed.** In `figures/thin-stretches-are-still-partly-lost`, 62% of a hexaploid's stretches at 6x in 40x is written. The completeness is
98.2% for a true 96.7%. From single reads about 80% is written, and [67% in another genome](thin-stretches-dropped-yet-completeness-is-100.md).
The pairs of a haploid give 95%.

**Cause.** A small k cuts a polyploid into unitigs that are too short to be carried, and a great k has too few reads at 6x. The completeness takes
a thin k-mer for an error if its homoeologue is in the contigs.

**What was tried.** A first k of 25, 41, 51 and 63 gave 33, 44, 61 and 76%, and three rounds no more. Three fifths of the last k gave 73%, but made
three cuts in one thin place of `inbred_plant`, which failed its floor.

**Test.** [Its script](../../tests/known/figures/thin-stretches-are-still-partly-lost.py) is expected to fail.
