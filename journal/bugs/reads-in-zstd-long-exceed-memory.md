# Reads in `zstd --long` exceeded `--memory` by their window

**Found by.** A tester.

**How it showed.** With `--memory 70M`, a node that read such a file took the decoder's window of up to 128 MiB on top.

**Cause.** The window was counted nowhere.

**Fix.** The window of a file's first frame is one of its facts, and is part of the overhead of each node that names it, for as many
lanes as the node has threads. `plan` counts it too. A pipe's window is not known beforehand, so its decoder takes only one that fits
into the memory that reading leaves free. The refusal of a longer one says to decompress it first.
[Later frames of a file](joined-zstd-long-files-exceed-memory.md) were dealt with afterwards.

**Test.** `the_long_window_of_reads_in_zstd_is_counted_for_a_file_and_bounded_for_a_pipe`.

**Cost.** The windows are kept out of the pool for the whole job. In little memory, a short pipe that declares a long window is now refused.

**Independent check.** The first case passes, and long windows stayed within the least memory for single reads, for pairs and on two nodes,
while a pipe was refused or held to the limit. A small and a large file of `zstd --long` that were joined with `cat` still took 151M of 55M,
since only the first frame counts.
