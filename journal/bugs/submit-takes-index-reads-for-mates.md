# `submit` takes index reads for mates

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** A stream was closed with pairs of 150 and 8 bases.

**Cause.** Only `assemble -1 -2` checked.

**Fix.** So do `submit` and `--mate-pairs`.

**Test.** `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** None.
