# Frequent errors cut a deep molecule that has copies in the nucleus (open in part)

**Fixed** by [setting aside, and cleaning by the one test](../setting-aside.md), which knows such errors by their strand. The circle at 1,500x with a piece in the nucleus is whole, with no wrong contig.
The test is `a_shallower_molecule_with_such_errors_is_whole_beside_a_piece_in_the_nucleus`. An error that is as frequent on both strands [cannot be told from a variant](../../tests/edge-cases/results.md#the-test-for-errors). The rest of this entry describes the rules before that.

**Found by.** A developer, while mending other bugs.

**How it showed.** A circle was read at 30,000x, and the rates of its errors varied
log-normally with σ = 2.5. The longest true contig had 72% of it, and there was a warning. With σ = 2 this one was whole, but nine of fifteen others were cut or
had wrong contigs. At 1,500x with σ = 2.5, one was in no contig, and there was no warning.

**Cause.** Cleaning takes no branch for an error that has over a sixteenth of the depth of the other. The pairs step over a few of those, but not over several in a row.
Below about 1,500x, errors that are far rarer do the same, since they have the count of one copy of the nucleus. The pairs then take them for anchors, and join them into wrong contigs.

**What was tried.** [The limit was raised](deep-molecule-with-uneven-errors-is-lost.md) from a fiftieth. Beyond it lie the mitochondrion's copies of the plastid, and the variants of
any repeat of a few copies, which no count tells from such errors. The strands of their reads would, but the table of k-mers does not keep those.

**A fix that was undone.** 4ceda1d4 took a branch of several copies for an error up to a quarter of the other's depth, and removed short tangles that lead nowhere.
That mended five of the twelve circles with σ = 2 or more. But a tester found that it harmed ordinary genomes. In 25 samples with a young repeat of which a sixth is a
subfamily, inexact contigs rose from 16 to 42. Short molecules beside a plastid also became alternates.
`a_subfamily_of_a_young_repeat_is_not_taken_for_its_errors` now guards that side.

**Fix, in part.** The limit is now a quarter for molecules alone. Depth does not tell a molecule from a repeat, but flanks do: each copy of a repeat has two, so as many reads lead out of a repeat as are in it.
After the last cleaning, that *outflow* is summed for each doubling of the count. Where it is less than one copy, all that is so deep is a molecule. The same holds from 100 copies on if it is less than a quarter of the count. A short unitig that
spells such a molecule, and has at most a quarter of its count, leaves the graph and becomes an alternate.

| Sixteen fresh circles of 3 kb beside 40x, at 500x to 30,000x, with σ = 2 or 2.5 | Whole, before and now | Wrong contigs, before and now |
|---|---|---|
| With no piece in the nucleus | 7, 16 | 22, 0 |
| With two pieces, at 30,000x (four samples) | 2, 4 | 12, 0 |
| With two pieces, at 500x to 5,000x (twelve samples) | **5, 5** | **16, 16** |

Four circles of 60 kb at 600x and 1,500x had 65 wrong contigs, and their longest had 3% to 20% of them. Now each is whole, with none. Twelve samples with a young repeat and its subfamily, six diploids and
polyploids with repeats, and two simulated hexaploids of 6 Mb have as many contigs, and as many wrong ones, as before.

**Two more fixes.** Errors that lie close together spoil over half of their words, and so counted as outflow. Then even a molecule with no piece in the nucleus was cut. A third of the words now suffices.

And the pairs do know the strands, since each read has its mate ahead of it. A short anchor that has at least twelve mates at one end, and next to none at the other, is stepped over and becomes an alternate.
It must have 60% of one copy's depth. Without that limit, hexaploids lost up to 130 31-mers at an end of a chromosome.

| Ten fresh circles beside 40x, with σ = 2.5 | Whole, before and now | Wrong contigs, before and now |
|---|---|---|
| At 4,000x with 0.5% errors, and no piece in the nucleus | 5, 10 | 0, 0 |
| At 1,200x with 0.2% errors, and two pieces | **5, 5** | **10, 8** |

**What is left.** A molecule of under 100 to 200 copies with pieces in the nucleus can still be cut, and so can one that is no deeper than a young repeat of the same sample. That covers most plastids.
Its errors leave pieces that are too short to be anchors, which are alternates. Errors that are on both strands, or thinner than that limit, can still make a wrong contig.
Without the limit of 100 copies,
tandem arrays, whose outflow is that of one piece, lost their variants to the alternates: five of twelve were collapsed, four of them with a new warning, and one got a wrong contig.

Two fixes are left, and neither was tried. One is to take the anchors that are on one strand out of the graph, and to compact and join it again. The other is an outflow for each connected part of the deep sequence,
which can help beside a young repeat, but not with pieces in the nucleus.

**Test.** Without the fix, `a_molecule_is_whole_though_over_a_sixteenth_of_its_reads_share_some_errors` finds four pieces of its first circle, and an error in its second.
`the_variants_of_a_tandem_array_are_not_taken_for_the_errors_of_a_molecule` guards the other side.
`errors_that_lie_close_together_are_not_taken_for_the_flanks_of_a_repeat` finds five pieces without the third of the words, and `a_chain_of_frequent_errors_is_known_by_its_strand` a wrong contig without the strands.

**Changed tests.** The first test now also has the case of the former script, a circle of 2 kb at 30,000x. Without pieces in the nucleus it judges every contig that the script did, and not only those of which a fifth is the circle's.

**Cost.** A saved extension has two more bytes. With uneven errors, four genomes with a young repeat have 418 false alternates for 365, and 18 wrong contigs for 24.
A true anchor near an end of a chromosome can be on one strand too. Eight hexaploids together have 159 31-mers fewer in their contigs, of which 18 are in no file.
From 100 to 200 copies on, the variants of a tandem array and of a molecule's pieces in the nucleus are alternates instead of short contigs. The arrays of 400 copies that were tried had no more wrong contigs for it. The ends of
every unitig are looked up once.
A tester found that young tandem arrays of 250 to 400 copies become one consensus, which is often inexact, with alternates. The fix also harmed
[a plasmid beside a deeper relative](plasmid-is-taken-for-the-errors-of-a-deeper-relative.md), and [the pairs of a small genome with such an array](tandem-array-makes-good-pairs-unusable.md).
With uneven errors, the tester counted up to five times as many false alternates after db68c71c, which holds this fix and three others.

**Independent check.** In nine fresh circles with very uneven errors, wrong contigs fell from 11 to 1, and the reference and several nodes
agreed, also in the least memory and with a node killed. But a plasmid beside a relative of 20 times its depth now moves from the contigs to
the alternates, and a collapsed tandem array can get good pairs called unusable in a genome with few repeats.

**A later check.** In fresh samples with errors that depend on the strand, false 31-mers in the contigs fell far more often than they rose,
and the cluster gave the reference's bytes. But the true end of a linear molecule is on one strand too. In 7 of 12 samples with three copies
or more and a repeat near the end, 250 to 450 bases of such ends left the contigs for the alternates, without a warning.

**A later check.** Of four fresh circles at 1,500x with very uneven errors, the two without a piece in the nucleus were whole before and
now, and the two with one are still mostly in the alternates, with 2 wrong contigs for 4. In two hexaploids with reads of 100 bases and many
gaps in coverage, about 450 more true 31-mers of 400,000 are in no contig, probably by the rule of the strands, but fewer are in no file.
The cluster wrote the same files as the reference on 1, 3 and 7 nodes, with little memory, and with a node killed.

The ends of linear molecules have since been [mended](ends-of-a-linear-plasmid-are-taken-for-errors.md).

An error that a sixth of the reads have on both strands, and a true variant in a sixth of the molecules, give the same reads. [The script](../../tests/known/genomes/error-on-both-strands-is-written.py) is expected to fail.

Deleting every short branch with under a quarter of the depth of an unbranched one was tried. In eight awkward samples it took the lost k-mers from 11 to 70 in a million, and the lost alleles from 198 to 6,597. False k-mers of the contigs only fell from 164 to 158, and the script's error was still written.
