#!/usr/bin/env python3
"""Two subgenomes that are over 2% apart are collapsed into one.

Promise: thresh writes every subgenome, and subgenomes that are 2% apart stay apart (P85).
What happens: a tetraploid of 600 kb has unevenly spread differences, and alleles. Its contigs lack over a tenth of its 31-mers.
Cause: long stretches of them are nearly identical, so they share as many k-mers as the haplotypes of a hybrid do.
With CONTROL=1 it is given --genome-size.
"""
import os

from lib import SMALL, end, must, polyploid, share_in_contigs, start

start()
files, subgenomes, description = polyploid(5019, 2)
size = ["--genome-size", 600_000] * (os.environ.get("CONTROL") == "1")
must("assemble", *SMALL, *size, "-o", "out", *files)
share = share_in_contigs("out", subgenomes)
end(int(share < .9), f"{description}: the contigs have {share:.1%} of the 31-mers")
