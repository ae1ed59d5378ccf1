# The assembly of a named job was judged by the last sample's kept reads

**Found by.** A tester of [the fix](evaluate-into-a-used-out-takes-the-last-samples-reads.md), which had left this case out.

**How it showed.** Two samples were staged at one path, assembled under names of their own, and evaluated without a name into one OUT. The second's file was gone by then. It exited with 0, and gave a QV of 6.

**Cause.** A result with another `--job-name` was taken to say nothing about the reads.

**Fix.** An evaluation goes by the result that it judges, whatever its name.

**Test.** `nor_does_it_if_the_assembly_was_made_under_a_job_name`, in which the evaluation succeeds without the fix.

**What is left.** A result whose reads had other paths than the command names says nothing about those, just as a copy of the contigs does not. So it is under `--peers` if each node names its own file.
The command then uses the reads that it has kept under its paths, and warns that it does.

**Independent check.** The case that showed the bug is now refused. The guide's recipe with --keep-state still works with the files gone,
for a single file under a --job-name and for paired files without one. One right command is newly refused: a second evaluation of a named
job's assembly by the kept reads of untouched -1 and -2 files, as it already was for a job without a name.
