# Sound compressed files were called corrupt

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** For `zstd --long=31`, and for gzip that is padded with zeros, the advice was to download the file
again (`inputs/sound-compressed-files-are-called-corrupt`).

**Cause.** Every error of a decoder had one message.

**Fix.** Both are refused with the true reason, and with the command through which they can be piped. They are not
simply read: a window of 2 GiB would break `--memory`, and zeros are also what an unfinished download ends in.

**Test.** `sound_compressed_files_that_are_not_read_are_not_called_corrupt`. Without the fix it got the old message.

**Cost.** None.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
