# A short manual

**Problem.** The README had 1,410 words, `docs/` 26,900 and the changelog 5,500. A first use found that they answered an operator's questions rather than a biologist's,
in private words, and with no recipes and no list of options. The aims were 900 and 11,000 words, without losing a true fact.

## Where the words went

| Place | Words, by `wc -w` | What it has |
|---|---|---|
| README | 800 | Installing, one table, five limits |
| `docs/` | 9,600, of which 1,700 are options | What most users meet |
| `tests/edge-cases/` | 10,900 | Exact thresholds and rare cases, mostly in their old words |
| `tests/promises.md`, `numbered-promises.md` | 7,300 | As before |
| Changelog | 850 | Changes since `4f0f696`. Git has the earlier ones, which no user lived through |

So the text has been sorted, and has not shrunk. Deleting the rare cases was the other option. But they are what the fault tests hold the code to, and several are written nowhere else.

## The page of options

A script could parse the output of `--help`, and would need no build. But that output is wrapped, and has two layouts. A unit test reads clap's own description of the commands instead,
and writes or compares the page. An option whose text repeats an earlier command's is only named. `simulate` is left to its `--help`, since its 45 or so options are for developers.

## What measuring again showed

The README's contigs were of `be595aab`. I had expected `50139cd7` to be as good or better on every sample. `4f0f696`, run again on the first two, gave the old figures.

| NGA50 in kb / misassemblies / % covered | Before | `50139cd7` |
|---|---|---|
| Real wheat reads at 13x | 5.9 / 0 / 93.5 | **4.2** / 0 / **92.3** |
| The rice hybrid | 28.6 / 21 / 91.0 | 52.1 / **36** / 92.2 |
| The other four | | The same |

No test has real reads, so nothing had noticed. `bench/run genomes --tools thresh` takes about a minute, and is worth running after each change of the rules.

[The table of libraries](../docs/recipes.md#which-library-to-order) was new. At 13x, 0.5% of heterozygosity cut the N50 from 7.1 to 1.0 kb, against a fifth at 40x. And 2x150 pairs covered
94.7% of the inbred genome with inserts of 550, against 97.5% with 400. Each is one run, and neither cause was looked for.

## Circles of imports

Twelve groups of files imported each other. Nine were opened by moving an item or two, with no change of behaviour. Those of `pairs/src/placing` and of
`assembly`'s `Context` remain. So does that of `reads/src/input.rs` with `alignments`, which is a true recursion: the reference of a CRAM file is opened as an input.
A search for repeated runs of six lines found, outside the tests, only signatures, lists of constants and sums of fields among the longest forty.
