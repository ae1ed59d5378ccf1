# Two hosts could take the graph with them, and one could take the layout of HiFi reads

**Found by.** An independent reader of the promises, a model; and a run of 94 Gb on 240 hosts.

**How it showed.** The team deleted the earlier checkpoints once the graph had two copies, and waited for the third only when it recruited. Two losses in between repeated all work since the reads were saved.
The contigs of HiFi reads were copied behind the placing of Hi-C, which is one long step. When two nodes panicked there, the others began the layout again, which had taken three minutes.

**Cause.** [Copies travel behind the work](../copies-behind-the-work.md), and these waits had been put off for speed.

**Fix.** The graph's three copies are one piece of work, which the exchange that indexes it waits for. That deletes one level of urgency. The contigs of HiFi reads are waited for at once.
Each checkpoint of tokens is waited for by the first exchange of the next stage, and no longer only before the next checkpoint.

**Test.** `the_graph_outlives_any_two_hosts_as_soon_as_the_work_on_the_pairs_begins`. The checker of histories now demands the same.

**Cost.** No step for pairs, and one for HiFi with Hi-C. The third copy now travels beside the index, and not beside the placing. All copies took 2.9 to 3.3 s on 240 hosts, and the index takes 2.5, so up to 1.5 s of 77 are expected.
That has not been measured on real hosts.

**Still open.** The passes of extension are supplements, which give way to the work for 2 s. A loss in that time repeats the pass before too.
