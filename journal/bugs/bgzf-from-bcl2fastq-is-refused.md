# The whole files of Illumina's `bcl2fastq` were refused as cut short (open in part)

**Found by.** An independent check of an earlier fix.

**How it showed.** By reading: `bcl2fastq` 2 writes BGZF and no closing block, as its compressor's source and its users'
reports to htslib and fastQValidator show. So [the check for cut BGZF](truncated-bgzf-is-taken-as-complete.md) refused
much raw Illumina data. No file of that program was at hand, and the test builds its blocks in the same way.

**Cause.** Every writer of BGZF was taken to close it.

**Fix.** Unclosed BGZF is taken as whole if its last block begins with a read name of Illumina's form, comment included,
and has room for another record. `samtools` and `bgzip` fill every block but the last, so what they leave when they are
killed is still refused, whatever its names.

**Test.** `bgzf_from_bcl2fastq_needs_no_closing_block_unless_its_last_block_is_full`. Without the fix the whole file was
refused.

**Cost.** A file of `bcl2fastq` that is cut just after one of its short blocks looks whole, as do the blocks of any
writer that flushes such reads early. By the sizes of its blocks, about one whole file in a hundred ends with a full
one, and must be piped through `zcat`.

**Independent check.** Made-up BGZF with Illumina's names and reads of 35 to 150 bases was cut after each of 20 blocks,
filled as `samtools` does and as `bgzip` does. All 40 files were refused. Two whole, unclosed files were taken, also
from a pipe. No real file of `bcl2fastq` was at hand for this check either.

**What is left.** A whole file that ends with a full block is the very bytes of a longer one that was cut there, so no reader can take the one and refuse the other.
It is refused, since cut input must be, and that is among [what is not promised](../../tests/promises.md#what-is-not-promised).
The file of its mates cannot vouch for it: with equally long reads, both fill their blocks alike, and a killed writer cuts both alike. [The script](../../tests/known/inputs/bgzf-from-bcl2fastq-is-refused.py) is expected to fail.
