# Beside a pipe, a joined file of `zstd --long` was refused whatever the memory

**Found by.** A tester of the clients.

**How it showed.** A later frame with a window of 16M was refused for want of memory, with `--memory 20G`.

**Cause.** [An earlier fix](joined-zstd-long-files-exceed-memory.md) gave the pipes all of the spare memory, though none can use more than 128 MiB.

**Fix.** Files get the rest.

**Test.** A case of `a_long_window_in_a_later_frame_of_zstd_is_counted_for_an_assembly_and_for_reads`.

**Independent check.** The original case passed. A file and a pipe that both had a later window of 128M were refused with up to 550M, and
ran in 339M when given 800M.
