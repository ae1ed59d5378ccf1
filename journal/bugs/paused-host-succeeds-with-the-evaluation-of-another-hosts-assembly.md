# A host that was away exited with 0 for the evaluation of another host's copy of the assembly

**Found by.** A tester of the operator's tools.

**How it showed.** One host had a polished assembly, and another still had the draft at that path. The first was paused until the job had ended. All exited with 0, and the result was the draft's.

**Cause.** Only members compare their copies. [What makes up for that](paused-host-succeeds-with-the-contigs-of-another-hosts-copy.md) at the end covered only reads.

**Fix.** The news of a success carries the versions of each assembly that were evaluated, and its digest if a node was away. A node that has not been compared succeeds only if its copy is one of those. `check` uses the digest too.

**Test.** `a_host_that_was_paused_succeeds_only_if_its_copy_of_the_assembly_is_the_one_that_was_evaluated`, in which the node succeeds without the fix.

**Cost.** If a node is away, one member reads each assembly once more. The news of a success and the receipt have another form.
By reading, a host that replaces another after the assemblies were saved by a whole team fails even with an equal copy, since there is then no digest. `check` fails there too.

**Independent check.** The paused host now fails if its copy differs, even if that has the same size and time and differs in one line in the
middle. With an equal copy of another time it succeeds.
