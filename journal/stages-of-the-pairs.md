# Three stages for the pairs

## The problem

One type, `Anchors`, held the extensions, the paths, the roles and the joins, and five files added methods to it. Records were
anonymous arrays of words, ends were numbers with `/ 2` and `^ 1`, and bounds stood only in comments. Nothing counted the pairs or
the recruited reads, so a shuffle that lost some would have given shorter contigs and exit 0. Work on alleles, on the
bytes and on scaffolds would all have had to change the same few functions.

## What was built, at `2d99089`

| Stage | Gives | Checks |
|---|---|---|
| Placing | An index of the anchors, and the positions of each batch's reads | The k-mers sent to the index against those in it; the pairs placed against those in the reads |
| Evidence | Each end's extension and path, and from those the connections | The recruited reads and their bases, sent against received; the connections, sent against judged |
| Layout | Roles and joins, and at last the spelt chains | The joined ends against those that spelling passes; the unitigs in the contigs against the graph |

`contigs.fa` and `graph.gfa` of `plant` at 20 Mb had the same bytes as before.

- **The evidence does not know of the layout.** The second extension needs the anchors behind each open end, which only a
  layout knows. So the layout gives requests, and the evidence answers them. A layout borrows the evidence and is made afresh when
  that has grown, which replaced a method that reset half of a shared structure. It has since come to own the evidence, and is
  [renewed from the one before](steps-of-the-pairs.md).
- **The counts are added up once, at the end.** A reduction after each stage would stop a faulty job a few seconds sooner, and
  would cost every other job a barrier for each.
- **Lists that grow with the input went into the pool:** the sources of connections, the requests of open ends, the labels of
  chains and the ends whose paths are to be found.
- `UnitigEnd` moved to `rules`, so that positions, hits and connections have typed ends in the reference too.

## Left alone

The layout has no checkpoint. The memo of placed batches and extensions already spares a new team the dearest steps, and a
checkpoint would cost every undisturbed job its bytes.
