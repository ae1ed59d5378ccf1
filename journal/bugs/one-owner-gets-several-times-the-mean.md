# One owner got several times the mean traffic at k=21

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** On the `motif` profile and 400 nodes, the busiest received 5.6 times the mean (`scale/one-owner-gets-several-times-the-mean`).

**Cause.** The motif's minimizer was split in runs of five junctions, which go where their common core of 16 bases hashes to. The motif has 20 bases, and so holds
whole cores. Every read with it sent a piece to one owner, and those pieces differ in their flanks, so they could not be combined. The sample also
[could miss the second mates](amplicon-never-finishes-in-the-least-memory.md).

**Fix.** The sample measures how heavy the cores are at every k, and no longer only at those that allow long runs. If they are heavy, each junction travels alone. Its piece
then has only 16 forms, which senders combine. The busiest of the 400 now receives 1.13 times the mean.

**Test.** `a_motif_is_spread_though_k_is_small`. Without the fix, the busiest of 1,000 owners got 2.25 times the mean, where it now gets 1.29.

**Cost.** Such a minimizer takes more bytes: `motif` at k=21 sends 7 to 10% more in all.

**Independent check.** The `motif` profile gave the reference's unitigs on eight nodes at k=15 and k=21. The balance on hundreds of nodes
was not measured again.
