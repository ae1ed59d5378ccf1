# The workflow merged a sample that thresh had refused

**Found by.** Two independent testers, both models: of panels and of ordinary use.

**How it showed.** A sample's second file was another accession's. Its verdict was `failed`, yet its column had 19,928 of that accession's 19,970 k-mers.

**Cause.** The merge looked only at the outcome of `count`, which did not compare mates.

**Fix.** The merge waits for the run's assemblies. A refusal stays in `refused.txt` until a job succeeds there, and every run tries it again, whatever its goal.

**Test.** `test_a_sample_whose_assembly_is_refused_is_in_no_matrix_and_fails_every_goal`. It fails without the fix.

**Cost.** The matrix of a whole run comes after its assemblies. A sample that is too thin for contigs has no column until its folder in `assemblies` is removed.
