# `evaluate` can use the last sample's kept reads if it names other paths than the assembly did (open)

**Found by.** Two testers of [the fixes](evaluate-into-a-used-out-takes-the-last-samples-reads.md) to the choice of kept reads.

**How it showed.** Two samples were staged at one path, and each was assembled with a second file, but evaluated without it, into one OUT. The first evaluation kept its reads. The second's file was gone, so it used those, warned that it went on
with saved reads, and exited with 0 and a false QV. So it went if the paths were spelt otherwise, and under `--peers` if each node named its own file.

**Cause.** A result speaks for some reads only if it has the very same list of paths as the command.

**What is left to try.** Each path that the two have in common could be compared. That was not tried, since each of the last changes to this rule had refused sound commands or let others pass.

**Test.** [The script](../../tests/known/histories/kept-reads-are-not-held-against-an-assembly-of-other-paths.sh) is expected to fail.
