# An interrupted evaluation lent its reads to the next sample

**Found by.** A tester of [the fix](evaluate-into-a-used-out-takes-the-last-samples-reads.md), which had left this case out.

**How it showed.** One sample's evaluation was killed. The next was staged at the same path, assembled and deleted. Its evaluation into the same OUT exited with 0, and gave a QV of 6 in place of 99.

**Cause.** Only the state of a job that had succeeded was held against the assembly.

**Fix.** An evaluation whose file is gone holds any state against it.

**Test.** `nor_does_it_if_the_last_evaluation_was_interrupted`, in which the evaluation succeeds without the fix.

**Cost.** An interrupted evaluation is not resumed if its file is gone, and had been touched or copied since the assembly was made. The error says how to go on.

**Independent check.** The case that showed the bug is now refused, and a killed evaluation of untouched single files still resumes with
those gone, locally and under --peers. The fix has caused a new bug: a killed evaluation of untouched -1 and -2 files is refused once they
are gone, as if they were another sample's, though it resumed before (interrupted-evaluation-of-paired-files-is-not-resumed). So is one of a
file and a stream, and one whose file has had only a chmod and a hard link.

The refusals of paired files and of streams have since been [mended](interrupted-evaluation-of-paired-files-is-not-resumed.md).
