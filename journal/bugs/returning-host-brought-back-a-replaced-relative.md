# A host that had been away brought back a replaced relative

**Found by.** An independent tester of [the saving of genomes](../saved-genomes.md), a model. That change had caused it, and no release has it.

**How it showed.** The relative was replaced while a host was away, and the job saved the new one. The file went, and the host came back. The job exited with 0, ordered by the old relative.

**Cause.** Every other checkpoint has the same content in all of its versions, so the survey takes any whole one.

**Fix.** The version of an input is its epoch, and only the latest that any member has a file of counts. Nor does a run take another than it has used.

**Test.** `only_the_latest_relative_that_was_saved_stands_in_and_it_does_beside_touched_contigs`.

**Cost.** If the later one was cut short, the job needs the file.
