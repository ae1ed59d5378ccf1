# `--force` replaces what the job reads

**Found by.** Independent testers of the operator's tools and of the guards, both models.

**How it showed.** It replaced the `contigs.fa` that was its own `--cram-reference`, and one that another peer named as reads (`force-replaces-the-input-of-another-peer`). It also replaced an evaluation by an assembly (`force-replaces-an-evaluation-with-an-assembly`).

**Cause.** Each node held only its own reads against its own OUT. The last case was an exception that no document had.

**Fix.** The reference counts as an input. Under `--peers`, the team shares the stamps of the files that it would replace, since paths differ between hosts. The exception is gone.

**Test.** `force_replaces_no_file_that_any_node_reads`, `an_assembly_does_not_replace_an_evaluation`.

**Cost.** One small exchange in each epoch under `--peers --force`.
