# `evaluate` exceeded `--memory` by the window of an assembly in `zstd --long`

**Found by.** A tester of the operator's tools.

**How it showed.** An assembly of 140 MB took 184M of the 125M that were given.

**Cause.** The decoder's window of up to 128 MiB was counted nowhere.

**Fix.** The window is read from the header of the file's first frame. It is part of the least memory of a node that sees the file, and
is reserved in the pool while the file is read. [Later frames](joined-zstd-long-files-exceed-memory.md) were dealt with afterwards.

**Test.** `the_long_window_of_an_assembly_in_zstd_is_counted`.

**Cost.** Such an assembly needs up to 150M more on each node that sees it.

**Independent check.** The first case is now refused at 125M, and took 164 MB of the 200M that it asked for. Assemblies of several frames
were not tried.
