# Roles of reads, and stages after the pairs

## The problem

HiFi reads and Hi-C would each have had to be added in many places. The stored pairing of a source had a variant for each option, and only long reads could be kept from the count.
Long reads entered the pairs through a closure and a cell, and once more where there are no pairs. The shuffle was part of the graph, though five crates used it.

## What was done

| Change | Commit | |
|---|---|---|
| The shuffle is a crate | `8ff4e2c2` | It has to depend on `rules`, since no other crate may implement its trait for the types there |
| A lane has a role | `ad74330b` | The five old pairings keep their stored bytes, on which the ids of jobs depend. All later roles share a sixth form |
| Long reads, sorting and scaffolds are stages | `bd1bb539` | Any crate can add to the chain |

**The long reads could not become a stage over sorted sequences.** They see the contigs before those that a longer one holds are left out, so that would have changed the result.
Their stage takes and gives the lists in which contigs were spelt.

**One flat chain did not fit either.** The index and the placements borrow the graph, which a stage owns and hands on. And a graph that has distant pairs is joined twice.
So the stage of the pairs runs a chain within itself, whose stages borrow its input, and whose contigs are a supplement to the graph's checkpoint.

Two things showed on the way. Contigs that were then made again without distant pairs had been scaffolded for nothing. And a node freed its index if its own pool was short,
while building one is collective. A restored team that needed the index again for the scaffolds could thus have taken different steps on different nodes. That was found by reading, and never seen.
