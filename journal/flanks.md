# Judging a join of chromosomes by its flanks

## The problem

On contigs of pairs, [Hi-C](chromosomes.md) put an arm into a wrong chromosome in many runs, and the real yeast reads fused two chromosomes even when each was one contig.
A score below is three percentages of the genome, by the yardstick's scorer: in the right chromosome / also in order and oriented / in a wrong one.

The trials ran the rules alone on saved contacts, at 10x unless stated. There were seven genomes of 30 to 60 Mb: four inbred `cereal`, one heterozygous, and `plant` of both kinds.
Each had contigs of pairs and of HiFi, and Hi-C of both generators. *Ordinary* libraries are DpnII or Omni-C, 16 for each kind of contigs. *Hard* ones are HindIII, 3x, or a steep or a slow decay, 12 of them.
Yeast was cut in seven ways. All of these were used to choose the rules. Sets grew during the work, so compare only within a table.

The false joins were no weak ones. Most had over half of the gain of a true join, through a short stretch that touches both sides: a collapsed duplication, or a contig that
stands in for a homoeologue which the assembly lacks. No rule on the contacts across a join can refuse those.

## The design

- **Flanks.** Leave out 60 kb on each side, and count the contacts between what lies beyond. Of 75 false strong joins between long stretches, 50 had under a tenth of the excess
  of a true join there. Of 779 true ones, 7 had. Joins whose flanks are *loose* are now audited before the weak ones, in up to 16 rounds for 6.
- **A background for each pair of stretches.** Two that are equally far from their centromeres touch two to three times as often as others. They also touch the same bins of third
  chromosomes, so a line through 10,000 pairs of bins gives the rate from that likeness. Its slope was 2.4 to 3.0. Eigenvectors of the whole map would do the same, at more cost.
- **Short parts** need three times the gain in one chromosome that they have in any other, and are judged last. Contigs of under 3 kb made most of the 0.5% to 1% that was wrong in a sound run.
- **With few contacts,** a join or a move needs 12.

| Cases | Before | After |
|---|---|---|
| Pairs, ordinary | 76.4/64.0/2.83, with over 1% wrong in 9 of 16 | 77.6/65.2/0.61, and 1 of 16, by the first rules below |
| Pairs, hard | 55.5/43.0/7.53 | 56.1/44.3/2.46 |
| HiFi, ordinary | 98.1/97.4/0.12 | 98.0/97.4/0.12 |
| HiFi, hard | 96.6/94.7/1.01 | 96.6/94.7/0.11 |
| Yeast | 71.5/70.9/4.62, with over 1% wrong in all 7 | 61.2/60.9/0.25, and in none |
| One contig for the tips of two chromosomes, 40 to 100 kb | 5 of 5 fused | 1 of 5, with 100 kb in a genome of 18 Mb |

## Each step, and what failed

| Trial | Pairs, ordinary | Pairs, hard | What it showed |
|---|---|---|---|
| The start, on an early set | 74.0/60.6/3.12 | 44.4/32.6/9.58 | |
| A likelihood ratio of the flanks, both to refuse and to make joins | Wrong nearly doubled | | Whole chromosomes of HiFi were fused, by up to 25%. The line understates the background of telomeres |
| The same, only to refuse | 2.4 points less right | | True joins across a border of compartments have a third of the usual contacts |
| Refuse below a fifth of the excess | 75.3/61.4/1.65 | 46.6/34.9/3.74 | Kept |
| Also ask for 1.6 times the background | Wrong 1.16 for 1.66 | 4.15 for 5.22 | Kept. A refused join is tried again with other ends, until it passes by chance |
| Short parts by a ratio of 3; of 2; of 5 | Wrong 0.43; 0.44; 0.35 for 0.79 | | They cost 0.4; 0.5; 1.4 points of right, and 3 also costs contigs of HiFi 0.2 to 0.6, since arrays have few contacts |
| Without territories | 1.7 points less right | | They stay |
| Refuse what the outer zones refute | 0.7 points less right | | Kept. A collapsed contig has the ends of both copies, so 60 kb of it reach into the first zone. Asking the outer zones to *show* the join cost 1.7 |
| One join for each scaffold in a pass of the audit | No change | | Not kept |
| More turns at the end, in other windows | 0.1 more in order | | Not kept |

**A region** of 70 Mb, among 210 Mb, fused two telomeres in two of five runs. It has no third chromosomes, and was not audited at all once one scaffold had most of it.
It now takes any two stretches for telomeres, and leaves such joins to the backbone. Both runs were mended.

**Three fresh samples then refuted the first rules.** The yardstick's *small* had 8.4% wrong, as it had before, and two others had lost 5 and 10 points to breaks.
A territory had overruled the flanks. And a true join had 29 contacts for a background of 19, where the false one had 29 for 20. No threshold parts those, but the false one had a rival with clearer flanks.

| On the 19 ordinary cases with those three | Pairs, ordinary | Pairs, hard |
|---|---|---|
| The first rules | 76.2/64.0/1.02 | 53.5/42.2/1.95 |
| Faint flanks are a last resort, and clear ones block it (kept) | 77.1/64.7/0.58 | 56.1/44.3/2.46 |
| Clear flanks also make a join by themselves | 78.1/65.4/0.59 | 59.1/45.8/5.05 |
| The first rules, with a stricter form of that (`6f9e5465`), on the 16 | 76.6/64.3/0.78 for 76.9/64.6/0.65 | 56.2/43.3/3.24 |

Cutting duplications out by their depth was not tried. `thresh scaffold` has no depths but those of Hi-C, which vary as much with the repeats in a contig.

## Yeast

Five of the nine contacts between the telomeres of XV and XVI have one end at the same site, as reads would that are placed in a paralogue. Flanks have too few contacts there to tell anything.

| Rule for few contacts | The seven cases |
|---|---|
| None | 68.2/67.7/4.16 |
| One site counts at most twice for two contigs; once | 63.6/62.5/1.22; 46.4/44.1/1.11 |
| A join needs 12 contacts | 68.3/67.8/3.77 |
| So does a move; with 10; with 14 | **63.3/63.0/0.24**; 67.1/66.9/1.66; 60.9/60.5/0.30 |

The 12 was chosen on these reads, which are the only real ones at hand. In pieces of 100 kb, the last of XV is still joined to the first of XVI, as a scaffold of two. That is 0.75% wrong, and only 48% is right, for 62% before.
Whole chromosomes as contigs all stay apart.

## What is left

[Counting each pixel once](pixels.md) has since removed most of this.

Contigs of pairs of a heterozygous hexaploid keep 1% to 2% wrong with DpnII, and HindIII gives 3% to 7% in about half of the cases. The false joins that were traced there have flanks like those of true ones.
In the yardstick's libraries, stretches a megabase apart touch no more than two chromosomes of a small genome do. So an array of 200 kb often leaves a chromosome in two there, with contigs of HiFi too.
