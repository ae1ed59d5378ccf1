# Joining fragments into unitigs

## The problem

Compaction inside partitions leaves fragments whose neighbours are anywhere in the cluster. They must be joined in few
exchanges and little CPU time, because the graph phases are redone in full after every lost node.

The first sketch said that sequence should move once, not once a round. That means list ranking on ids, and then one
move. The other way is to send the fragments themselves to meet, and glue them as they do. I built both.

- **Pointer doubling** (commit `4e7abe8`). Two exchanges pair the fragment ends. Each round then doubles every end's
  reach, with one 40-byte record an end. One more exchange takes each fragment to its chain's owner.
- **Gluing by priority** (kept, `crates/graph/src/join.rs`). A fragment goes to the owner of whichever of its two
  boundary k-mers has the lesser hash, and waits. Pairs are glued and go on. There are no ids and no way back.

## Measurements

k = 31, 4,096 partitions by 13-base minimizers, which makes 10.5% of the k-mers boundary ones. The nodes were in one
process, on pipes, on a machine that was doing other work; single runs. Times include the final sort, and memory
includes the fragments. Both designs gave the same `contigs.fa`.

| Input | Design | CPU s, 1 thread | CPU s, 8 x 4 | Wall s, 8 x 4 | Peak MB, 8 x 4 | Exchanges |
|---|---|---|---|---|---|---|
| `wheat` 100 Mb: 53.6M k-mers, 3.6M unitigs | priority | 1.45 | 3.1 | 0.32 | 647 | 19 |
| | doubling | 5.21 | 8.9 | 1.09 | 1,696 | 12 |
| 200 random contigs, 48M k-mers | priority | 1.56 | 4.4 | 0.66 | 488 | 49 |
| | doubling | 11.57 | 25.3 | 2.23 | 1,356 | 21 |

## Why moving sequence wins

The premise was wrong: sequence is the light part. A fragment adds about ten bases to its chain, which is under three
bytes, and a whole fragment is a record of 24 bytes. Doubling spends 80 bytes on a fragment in every round in order not
to move those. Gluing sends fewer than two records a fragment in all, whatever the length of the chain.

The price is rounds: 47 against 17 on the long contigs. Doubling would win where an empty exchange costs more than
about 55 ms and the data is as small as here, as with a thousand nodes on one machine. It would not at the target, where
each host has several times these nodes' share of fragments.

Priorities are fixed, not drawn afresh each round as in random-mate contraction. A fragment that finds no partner can
then stay where it is, instead of travelling again.

## Also learned

- Contigs are sorted by the hash of their first k-mer, which looks uniform and is not: the strand is chosen so that this
  hash is the lesser of two. Equal ranges would give the first node twice its share, so ranges follow 1 - (1 - x)^2.
- Compaction takes 1.6 s for the 59M sightings of `wheat` (27 ns each); the census 0.16 s; rendering 0.33 s.
