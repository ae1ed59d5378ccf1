# A chromosome of very many contigs exceeds `--memory` (open)

**Found by.** An independent tester, at `34a2b893`.

**How it shows.** `thresh scaffold --relative` with 667,000 contigs on one chromosome took 302 and 143 MiB on two nodes, under `--memory 330M`. With 200,000 it fits.

**Likely cause.** `Sections::lay_out` holds a whole chromosome in one task, which the least memory leaves out.

No fix has been tried.
