# One link that broke just as a job with a stream began could fail the job

**Found by.** The audit of what clients sent and got back.

**How it showed.** In seed 40890 of the audit, the link between nodes 0 and 1 of three began to refuse packets before
node 0 had begun the first epoch. The job paused, and all exited with 75. If the link was refused from its first
packets, node 1 never joined, with the same end: `histories/link-that-breaks-at-the-start-fails-a-stream-job`.

**Cause.** By [the rule for absent nodes](one-empty-disk-splits-a-job.md), a process of `--peers` that has not yet worked on the job is
no witness, so the job goes on only if all nodes are heard. But a refused connection always counted as a death. The leader gave the
other end up at each refusal, and a node that the leader refused never sent its heartbeats through a third.

**Fix.** Both ends now tell a firewall from a death. A node that has been refused for a second by a leader that another node still hears has its heartbeats
forwarded. A process that is heard again after a refusal is not given up at the next one; its link counts as broken, and one end is left out alive.
The rule of succession is unchanged, so no split is let back in.

**Test.** `a_link_that_refuses_connections_from_the_start_costs_only_one_of_its_ends`, in the simulator, with either variant and in one direction or both.
Without the fix, 23 of its 60 seeds acknowledge nothing.

**Cost.** A process that has once been behind such a firewall, and then dies, is found dead by its silence, which takes 2.5 s.

**Independent check.** In six jobs of three real processes, a firewall refused one link from the start, in one direction or both, by resets
or by ICMP. Every node exited with 0 within about 5 s, and the contigs were right.
