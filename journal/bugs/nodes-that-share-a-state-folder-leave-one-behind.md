# Nodes that cleared one state folder at the same time could leave a folder behind

**Found by.** An independent check of an earlier fix.

**How it showed.** Now and then a node's folder outlived the success of its job.

**Cause.** A node learnt its job's id from its own folder, which a neighbour might have deleted. It then locked the other
folders without being able to judge them, and their own nodes passed them over.

**Fix.** The id comes from the node's memory, so whoever locks a folder of the job also clears it.

**Test.** `a_node_whose_notes_have_gone_still_clears_its_job_away` takes the notes away that a neighbour would delete. Without
the fix the folders stay. It does not force the race for the locks itself.

**Cost.** None.

**Independent check.** Four peers with one state folder, held to two cores of a loaded machine, ran 25 jobs in a row. Each
gave the reference's contigs, and left no node's folder. That is too few to rule out a rare race.
