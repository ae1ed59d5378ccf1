# A serving job fails beside a file of the user's, once both holders of a part have been restarted (open)

**Found by.** A developer, while mending [a failure of the same kind](serving-job-fails-at-stop-beside-gathered-parts.md).

**How it showed.** A job with `--serve --parts` had published, and the user put `contigs.fa` into OUT. Two nodes were restarted in turn. The job published again, found
that file in its way, and exited with 75, though every part was whole. So it does if one copy of a part is edited and the holder of the other is restarted. The error
names the file, and nothing is lost. The same command goes on once that file has been moved.

**Cause.** A node remembers only in memory which files it has published. A part whose holders have all been restarted therefore counts as missing, and a missing
result must be made again.

**Fix.** None has been tried. A restarted node would have to learn from the team which files are its own, and compare them with the manifest.

**Test.** `tests/known/histories/restarted-holders-of-parts-forget-them.sh` is expected to fail.
