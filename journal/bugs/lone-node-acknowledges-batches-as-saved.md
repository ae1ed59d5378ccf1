# A job of one node acknowledged batches as saved

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `coordination/lone-node-acknowledges-batches-as-saved`: with `-t 1`, `submit` printed `saved` for one copy.

**Cause.** The default number of nodes follows the threads, and a lone node has nobody to copy to.

**Fix.** A job with `--stream` starts at least two nodes, and is refused if it is given only one. A lone node still reads pipes,
for which nothing is acknowledged to anyone.

**Test.** `a_job_with_a_stream_has_two_nodes_or_is_refused`. Without the fix, `run.json` gave one copy.

**Cost.** `--stream` is refused with one node, peer or task. With `-t 1` it takes two threads and the memory of two nodes.

**Independent check.** By reading only: a job with a stream forms no team of one, even under `--gone`.
