# `scaffold --force` deleted its own input if that was in parts

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** `scaffold --assembly s/scaffolds.fa -o s --force` exited with 0, and its AGP named sequences that were in no file.

**Cause.** The guard skipped an input that does not exist under its own name, and that between peers looked at no FASTA input.

**Fix.** Both guards look at all the files that a path stands for. An assembly in a node's state folder is refused as reads are.

**Test.** `force_replaces_no_input_that_is_in_parts`.

**Cost.** None.
