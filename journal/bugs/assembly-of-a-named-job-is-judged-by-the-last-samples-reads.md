# The assembly of a named job was judged by the last sample's kept reads

**Found by.** A tester of [the fix](evaluate-into-a-used-out-takes-the-last-samples-reads.md), which had left this case out.

**How it showed.** Two samples were staged at one path, assembled under names of their own, and evaluated without a name into one OUT. The second's file was gone by then. It exited with 0, and gave a QV of 6.

**Cause.** A result with another `--job-name` was taken to say nothing about the reads.

**Fix.** An evaluation goes by the result that it judges, whatever its name.

**Test.** `nor_does_it_if_the_assembly_was_made_under_a_job_name`, in which the evaluation succeeds without the fix.

A result whose reads had other paths than the command names [was still not asked](kept-reads-are-not-held-against-an-assembly-of-other-paths.md).

**Independent check.** The case that showed the bug is now refused. The guide's recipe with --keep-state still works with the files gone,
for a single file under a --job-name and for paired files without one. One right command is newly refused: a second evaluation of a named
job's assembly by the kept reads of untouched -1 and -2 files, as it already was for a job without a name.
