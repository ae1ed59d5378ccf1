# Mate pairs

**How mate pairs are found among ordinary reads has since been [widened to Hi-C](libraries.md#hi-c).**

Contigs stop at repeats that are longer than an insert. Joining all neighbours within 2,500 bases would have made N50 eleven
times as long, in *A. lyrata* and in inbred `plant` alike.

## Where the reads are placed

The index of the anchors holds only their ends, a position has 11 bits, and its k-mers have about 110 bases. Real mate pairs
are often 100 bases long, and shorter still once the junction adapter is cut, so none would have been found. Widening that index
would also have cost every other job. Instead the same code builds the index again, once the first is dropped, from the sorted
contigs. Its seeds are two thirds of a read long, those that occur twice are left out, and a position counts in steps of 16
bases, so that it reaches 32 kb with the same bits. Seeds of 36, 50, 67, 75 and 82% of a read gave `plant` an NGA50 of 80, 103,
104, 105 and 103 kb.

A size of insert is weighted by the reads that have room for it in their contig. So the measure is fair even if the contigs
are no longer than the inserts: a library of 20 kb was measured at 19,652 in contigs with an N50 of 20 kb.

Mate pairs are counted like any reads, so that every promise about counts holds. That raises k by about ten.

## Stepping over short contigs

Two designs were built. The figures are the scaffolds' N50 over the contigs', one run each.

| Design | *A. lyrata* | Inbred `plant` | `plant` at 0.5% |
|---|---|---|---|
| Each end tries its candidates in turn, in seven rounds (`3244d6f`) | 4.7 | 2.7 | 3.1 |
| Each end has one choice, and the scaffolds are joined again in further passes (`f483af8`, kept) | 7.5 | 5.3 | 9.6 |

Scaffolds mostly end in a short contig, which has too few pairs by itself. A later pass lets the contigs behind it vote too. In
a prototype that had both, the rounds added next to nothing to the passes.

## What QUAST counted

My own check, which maps each contig alone, found 16 wrong joins in `plant` where QUAST found 103 misassemblies. Its aligner
loses a short contig whose gaps are more than 200 bases off, and finds another copy of that repeat instead. With the true size
in every gap there were still 46, because nearly half of the neighbours overlap, and were written twice around 100 N.

| Step, on inbred `plant` at 20 Mb, seed 31 | NGA50 | Misassemblies |
|---|---|---|
| Contigs from 500 bases on | 107 kb | 103 |
| The far end of a contig is taken to be a repeat like the near one, which halves the gaps that are 500 off | 110 kb | 94 |
| An exact overlap is written once (`51ebdcc`) | 122 kb | 55 |
| Contigs from 1,000 bases on | 109 kb | 28 |
| A few pairs must be [spread out](scaffolds.md#the-wrong-joins) (kept) | 104 kb | 23 |
| Not kept: contigs from 1,200 bases on, without that last rule | 102 kb | 21 |

Joining the long contigs first made it no better, and nor did asking for four fragments. Among the joins that were right, every
false exact overlap had under 145 bases, as at a tandem repeat, so 160 are asked for. Only jobs with mate pairs close overlaps.
In others the layout has already refused them.

## Results, at `1315d55`

One run each, by QUAST 5.2. The reads are ART's, at 40x and 15x, except for `plant`, whose mate pairs have Nextera's junctions.

| Sample | Contigs' NGA50 | Scaffolds' NGA50 | Ratio | Misassemblies a Mb | Sized gaps within 500 |
|---|---|---|---|---|---|
| *A. lyrata*, 10 Mb | 209,698 | 1,212,254 | 5.8 | 0 | 93% |
| *A. thaliana* with *A. arenosa*, 69 Mb | 335,869 | 1,401,069 | 4.2 | 0.1 | 98% |
| Inbred `plant`, 20 Mb, seed 31, on which the rules were chosen | 26,595 | 103,784 | 3.9 | 1.15 | 98% |
| The same, seed 41 | 23,566 | 113,077 | 4.8 | 1.05 | 98% |
| SPAdes 3.15 with `--isolate`, on *A. lyrata* | | 288,140 | | 0.8 | |
| ABySS 2.3 at k=96, likewise | | 401,502 | | 0.8 | |

The shares of gaps are among the joins that are right to within 1,500 bases. The aims were a ratio of 5 for real genomes, and of
4 with one misassembly a Mb for `plant`. Several of the tetraploid's longest scaffolds end at repeats of over 10 kb. Before the
contigs last grew, joining all neighbours within 2,500 bases would have given it a ratio of 4.7 to 5.3.

The real library of *P. aeruginosa*, alone, is measured at 2,882 bases and 80% outward. It takes NGA50 from 4,516 to 24,188 of 30,000
with no misassembly. It has no junction adapters, so those have been seen only in simulation. Its short pairs would make longer
contigs than its single reads do, but are not used. With inserts of 20 ± 2 kb, a tenth of the gaps are over 1,500 bases too long or short.

## Among ordinary reads

Such mate pairs used to be set aside [by their lane](right-peak.md#mate-pairs-among-ordinary-reads), which made the contigs depend
on the lanes. To use no pair at all, or to fail, would have been simpler, but costs the user most of the contigs' length or the run.
Now, if under 97% of the mates face each other, all pairs are placed in the contigs. If 2% lie far apart and face outwards, the
contigs are made again without the distant ones (`4a3fef7`). That sample pays for the pairs twice. The clean samples, the three
real ones among them, have 99% or more, and pay nothing.

The first version looked up the same seeds as for declared libraries, and failed on the very case that it was made for. A false
extension copies the sequence of the mates that caused it, whose seeds are then no longer unique. Only the k-mers of the anchors
are now used (`de41d46`).

A pair with a mate in no anchor cannot be judged, and stays. In a genome with few repeats the mates lie where the anchors are not
indexed, so the sample may pass for clean. Lanes are therefore still looked at, but only for a warning. I also expected fewer cuts than
I got. In the first version *A. lyrata* had 1.2 a Mb, as without any remedy, but it had 1.9 when the long pairs were given as single
reads. So most of that harm was never their joins.

## On 64 hosts

At `db0a54b`, 2.56 Gb of heterozygous `plant` with mate pairs at 12x, as one library on each host, took 32.7 s twice and gave one checksum (`mate-pairs-064` in
`bench/results/`). Spelling and scaffolding took 4.7 s of that. The N50 was 12,208 for the contigs and 82,957 for the scaffolds, which were not checked against the genome. No host was lost.
