# A long compressed pipe was acknowledged on one host

**Found by.** An independent tester of recorded histories, a model, at `a13c4aef`.

**How it showed.** A host was replaced near the end of a gzip pipe with over 1 GB of text. `submit` exited with 0 while 144 of 152 batches were on one host, whose loss then took them.

**Cause.** A client cannot keep so many batches for a later team, so it left them to the closing. That counted two nodes, and asked nothing of hosts, racks or `--copies`.
It checked nothing if the stream was closed already, and under `--no-close` such a pipe bound nothing. Batches that restored a closed stream without its list were not checked after a change of team either.

**Fix.** The closing acknowledges nothing. Every batch gets its `saved` line from the team that has saved it, or from one whose members say that they have synced as many copies, as far apart, as saving would make.
The closing waits for the copies that the team restores, by the same measure.

**Test.** Without the fix, `batches_that_a_client_has_not_kept_are_acknowledged_only_with_all_copies` and `a_closing_waits_for_the_copies_on_a_host_that_has_been_replaced` fail in 5 and 12 of their 12 seeds.
`a_compressed_pipe_that_is_too_long_to_keep_is_acknowledged_at_its_end` has `--no-close`.

**Cost.** After a host has been replaced, `submit` ends only once that host has its copies. Such a pipe is not acknowledged while the job lacks its second host or rack, like any other.
