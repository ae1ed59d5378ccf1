# `check` passed an evaluation of an assembly whose parts had changed since

**Found by.** A reviewer of [the fix that lets `check` judge an evaluation](check-cannot-judge-an-evaluation.md).

**How it showed.** An assembly in `--parts` was evaluated, and a part was then edited. `check` exited with 0, though the
evaluation was no longer that of these files.

**Cause.** The version of an assembly in parts is the checksum of its manifest, and `check` compared nothing else.

**Fix.** It also reads each part back against the manifest. A part of which it finds no copy of the right size counts like an
assembly that is gone, and so needs a name to vouch for it.

**Test.** `check_sees_that_a_part_of_an_evaluated_assembly_has_changed`. Without the fix `check` succeeds.

**Cost.** `check` reads such an assembly once.

**Independent check.** An edit that kept the size of a part was refused. With a `--job-name`, `check` still passed after a contig had been
added to every copy of the parts.
