# Winning back ordinary samples: tandem arrays and contaminants

The rule for contaminants has been replaced by [a model that admits a second genome](two-genomes.md).

Awkward samples had an NG50 6% to 18% below that of `4d8eec97`. Two fixes had cost that, and each is replaced by better evidence. All reads are simulated, unless they are called real.

| Two sets of 48 awkward samples | NGA50, geometric mean | Misjoins | With 5 kb on both sides | Over 1.6 times their size |
|---|---|---|---|---|
| `4d8eec97` | 51,383 | 231 | 4 | 2 |
| `a13c4aef` | 43,053 | 225 | 1 | 5 |
| Now | 51,286 | 229 | 4 | 2 |

## Tandem arrays

Each change since `4d8eec97` got a switch. On the 40 thinnest samples, the rule that left a deep anchor open if its reads disagreed took the NGA50 from 27,266 to 24,539, and the misjoins from 16 to 15. The rule for plasmids changed nothing.

Wrong arrays were then traced, and had two causes.

1. **A mate that faces its read in the same anchor was not recruited.** In an array it lies in the next unit. So the extension saw only the mates that leave the array, and they all agreed. An anchor of over 1.4 copies now gets those mates.
2. **An array without an anchor was crossed by mates,** which are placed on the first unit that they match. An end now offers no join across a periodic stretch that is nearly as long as a read.

The samples have 1,050 arrays of 2 to 12 equal units of 30 to 1,000 bases, at 15x to 80x. Two of the seven are 0.4% heterozygous.

| Rule | Wrong | Rightly crossed | NGA50 of the 40 |
|---|---|---|---|
| Neither the old rule nor the new ones | 48 | 166 | 27,266 |
| The old rule | 40 | 166 | 24,539 |
| Only at 1.5 times the neighbour's depth | 40 | 166 | 25,742 |
| Only if the reads disagree before the neighbour | 40 | 166 | 25,887 |
| Stepping over short deep anchors too | 37 | 166 | 25,870 |
| The old rule, with the mates | 35 | 166 | |
| **The mates and the periodic stretches, with the old rule or without** | **9** | **144** | |
| Also no alleles within a tandem repeat | 2 | 137 | |

All nine are in the heterozygous samples, where an extension takes the way out of an array for an allele. The last row is not taken. It cuts the one contig of the real human reads, and takes 11% of the auNGA of heterozygous *A. lyrata*, where it mends nothing. Excepting microsatellites leaves that loss as it is.

A further 720 arrays of three units of 60 to 200 bases went from 104 wrong to 15. Mates of the next unit do not reach so near. But the anchor across the border of two units has both flanks equally far away, and such a one is now stepped over from 1.25 copies on. That leaves 7, six of them at 20x, and ends two more of the 144. The other figures here were taken before this last rule.

With the rules as taken, the three sets of real reads score as before. So do 4 Mb of *A. lyrata*, and the rice hybrid has 51 misjoins for 52. Heterozygous *A. lyrata* loses 2% of its auNGA, and one of its two local errors.

## Contaminants

A contaminant at half or a quarter of the depth can make haplotypes pass for subgenomes. The graph now names a suspect, and the guess is made again from the sampled spectra less its peak. The graph is built again only if that guess and the short unitigs both give a deeper peak.

| The suspect | What it gave |
|---|---|
| Pairs of similar k-mers in the sample | Not built. By calculation, a quarter of the k-mers of a stretch that is 10% apart have a partner, and 15% of those of a diploid with its contaminant |
| Any long unitigs, as in `4d8eec97` | A tetraploid whose copies differ in long stretches is collapsed, and so is a much duplicated genome |
| Unitigs with two dead ends, or of 20 kb | It mended three of seven samples. Left-over errors cut a contaminant without making dead ends. Without the vote of the short unitigs, it collapsed a thin hexaploid |
| **Long unitigs of which few have a branch of like depth beside them** | It mends six of the seven |
| The same, counted 1.5 times for the short pieces | It mends all seven, and collapses two more of 30 tetraploids with a contaminant |

| | `4d8eec97` | `a13c4aef` | Now |
|---|---|---|---|
| Written twice, of 60 heterozygous samples with a contaminant | 0 | 4 | 1 |
| Collapsed, of 130 uneven tetraploids, 30 of them with a contaminant | 28 | 9 | 9 |

These samples were used in choosing the rule. The last column was measured with the factor of 1.5, and the nine samples that it seemed to bear on were run again without. So were those of the first table.

## Fresh samples

| | `4f0f696` | `a13c4aef` | Now |
|---|---|---|---|
| Written twice, of 60 heterozygous samples with a contaminant | 4 | 7 | 0 |
| Collapsed, of 100 uneven tetraploids | 11 | 5 | 5 |

Each cell below has `4d8eec97` and then the final rules. All four sets of 48 awkward samples hold with both. The first had shown the regression, and the others are fresh.

| Seed | Lost k-mers in a million | Lost alleles | Wrong k-mers | Right sizes | Right contigs | NG50 |
|---|---|---|---|---|---|---|
| 270213 | 16, 20 | 122, 122 | 118, 117 | 47, 47 | 48, 48 | 49,147, 48,984 |
| 91801 | 3, 3 | 163, 174 | 212, 211 | 43, 44 | 47, 47 | 39,794, 38,457 |
| 91802 | 14, 15 | 219, 220 | 116, 114 | 44, 45 | 48, 48 | 46,585, 45,675 |
| 91803 | 2, 3 | 106, 125 | 166, 156 | 46, 48 | 48, 47 | 49,168, 46,268 |

All ten ordinary samples hold on those three fresh seeds. `4d8eec97` was run on the first, where nine hold. Their auNG differs by under 1%.

After the later fixes for [arrays](bugs/deeply-read-array-of-short-units-loses-a-copy.md) and [patchy libraries](bugs/patchy-library-gets-more-wrong-bases-than-before.md), three further seeds gave this. All six sets of awkward samples hold.

| Seed | Lost k-mers in a million | Lost alleles | Wrong k-mers | Right sizes | NG50 | Ordinary samples that hold |
|---|---|---|---|---|---|---|
| 7711 | 38, 41 | 79, 79 | 158, 156 | 45, 45 | 56,472, 56,549 | 5, 5 |
| 7712 | 5, 6 | 136, 136 | 211, 206 | 47, 47 | 60,761, 60,798 | 9, 9 |
| 7713 | 2, 2 | 109, 127 | 201, 198 | 47, 47 | 73,107, 72,291 | 9, 9 |
