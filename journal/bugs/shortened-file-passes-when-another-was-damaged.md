# A shortened file passed for a mended one when another had been damaged

**Found by.** A tester of [an earlier fix](use-saved-pipes-takes-a-shortened-file-for-mended.md).

**How it showed.** A job with a stream failed for a cut gzip file. Another, sound file was shortened meanwhile. The same command exited with 0
and 55,000 of 60,000 reads, and said nothing of it.

**Cause.** Reading stops at the first damage, so any file of such a job may be mended. It only had to begin with the same reads.

**Fix.** It must also be no smaller, unless `--use-saved-pipes` vouches for it. With that option the result is that of the files as they now are.

**Test.** `a_shorter_file_is_not_taken_for_a_mended_one_unasked`. Without the fix the job succeeds.

**Cost.** A file that is mended by taking its broken records out needs that option.

**Independent check.** The first case was run once more, and the shortened file was refused. Nothing else was tried.
