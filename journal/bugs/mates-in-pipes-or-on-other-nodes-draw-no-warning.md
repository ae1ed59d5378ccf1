# Mates in pipes, or on different nodes, were taken as single reads without a warning

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The first mates in a file and the second on standard input, or each on a node of its own, were assembled as single reads. Nothing said so if the N50 reached 5 kb.

**Cause.** A command looks for overlooked mates only in the regular files that it names itself.

**Fix.** If most reads have no mate, and the job has a stream or its nodes name their own inputs, the warning of single reads is given whatever the N50 is, unless `--single` is.

**Test.** `single_reads_among_which_nobody_could_look_for_mates_draw_a_warning`, which got no warning without the fix.

**Cost.** Reads that really are single draw that warning in such jobs too. A minority of overlooked mates among pairs still draws none there.

**Independent check.** The warning came for mates in a file and on standard input, in two pipes, in one pipe, in two streams, on two peers,
and in a saved pipe that was used again. It rightly stayed away under `--single`, and for pipes given with `-1` and `-2`. One regular file
with all first mates followed by all second ones drew none.
