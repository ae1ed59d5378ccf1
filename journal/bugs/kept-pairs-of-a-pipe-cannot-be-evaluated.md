# Kept pairs from a pipe served neither `evaluate` nor `--unitigs` nor `--single`

**Found by.** A tester of the operator's tools.

**How it showed.** After an assembly of piped pairs with `--keep-state`, those commands said that the stream was now paired
differently, even with `--use-saved-pipes`. The same bytes, piped again, were called other reads.

**Cause.** A command that pairs nothing took over a saved lane of pairs only if that was a file, and only for unitigs.

**Fix.** It takes over every such lane under `--use-saved-pipes`, or if a file is gone. For unitigs it also takes over a pipe that it
gives as pairs itself, unless `--force` may read that anew.

**Test.** `kept_pairs_of_a_pipe_serve_commands_that_pair_nothing`.

**Independent check.** The first case passes. Kept pairs from two pipes gave the reference's contigs under `--single` and `--unitigs` with
`--use-saved-pipes`, and other reads were refused. Without that option, `--single` still calls the very same piped pairs other reads, and
under `--peers` it refuses them even with `--force`.
