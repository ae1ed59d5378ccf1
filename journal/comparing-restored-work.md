# Comparing restored work, and not only the contigs

Thousands of faulted jobs had equalled the reference while [a restored team skipped some ends](bugs/kill-between-later-passes-changes-the-contigs.md). `hostile.rs` had even resumed from every prefix of
the saved passes. Most of what a stage works out changes no contig, so a comparison of the contigs sees little.

| Option | Verdict |
|---|---|
| More seeds of the simulator | The finder saw no such anchor in any simulated reads. It would need luck twice: the anchor, and a contig that shows it |
| A digest of each stage's state in the product, compared across teams | Nothing is there to compare it with, since the interrupted team never got that far. It would also cost a step for each stage |
| Compare the structures in memory, through hooks for tests | Each stage would need its own hook and its own canonical form |
| **Compare all that is saved later** | Under churn a team saves after nearly every step, so the next save is a picture of its state. It needs no hook. Taken |

`crates/assembly/tests/restored` runs all stages in memory, interrupts them before each save in turn, and goes on in three ways: with the same node and its memory, with a new node, and with two
survivors of three. Its four samples make 14 to 17 saves or more each: the totals of trimming, the rounds, the piles, the shards, the bridges, the unitigs, the graph, the placements, each pass, the contigs and the scaffolds.

**What can be compared.** My first version compared three nodes with three. Even two undisturbed runs then differed, since a tally counts the inserts into hash tables, which depend on the order of
arrival. With one node and one thread every summary is equal byte for byte, and the parts differ only in the order of their records. They are compared by the number of each byte value, which needs no parser
for each kind. Survivors cut their work into other parts, so there the six result files, the statistics and the measured genome are compared. The passes of extension are compared across teams of two to four
nodes as well, word for word, in `hostile.rs`.

It found the known bug and no other.
