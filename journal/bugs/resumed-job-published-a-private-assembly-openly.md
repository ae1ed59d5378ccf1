# A resumed job published another host's private assembly openly

**Found by.** An independent tester of the state and of other users, a model.

**How it showed.** Peers scaffolded a second assembly with their kept Hi-C. It was private, and only on the second host. The first published its bases with the mode 644.

**Cause.** Only a new job took in what each node's inputs allow.

**Fix.** The team agrees on the narrowest audience whenever it takes an inventory. The checkpoint of the genomes has theirs, so that outlasts their host.

**Test.** `a_resumed_job_is_as_closed_as_the_inputs_of_another_host_are_by_then`.

**Cost.** A byte in a step that was taken anyway.
