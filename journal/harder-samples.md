# Harder samples for long reads, and chromosomes

**The problem.** `plant` cannot judge an assembler of HiFi reads. Its youngest transposons differ by 0.4%, its arrays have 8 kb, and each subgenome is one
chromosome, so both hifiasm and a prototype gave whole chromosomes of it. Its long reads have only independent errors, and no organelles.

**What was added.** The profile `cereal` is `plant`, inbred, with these traits. `--chromosomes`, `--hic` and `--relative` serve every profile.

| Trait | How it is made | Default |
|---|---|---|
| Young transposons | The youngest copies belong to two subfamilies, and are at most 0.2% from those. A third of them are equal to it | A quarter of the copies |
| Segmental duplications | 5 to 100 kb, 0.01% to 2% apart, half of them beside their source | 3% of the genome |
| Satellite arrays | 20 to 260 kb of higher-order units of up to 24 monomers. One in twenty is GAA | 1.5% |
| rDNA | Units of 9 kb, 0.04% apart | A fortieth of each subgenome, up to 5 Mb |
| Microsatellites, telomeres, organellar insertions | | One in 16 kb; 3 to 10 kb; 0.1% |
| Haplotypes that differ in structure | One lacks a stretch of 0.25 to 10 kb | One for 2,000 small variants |
| Errors that recur | A wrong base after one context in 100,000, in 40% of one strand's reads. Runs of one or two bases slip in a direction that the context sets | |
| Adapters | One is left at the end, or was missed, so that the read turns back | 0.25% and 0.1% of the reads |
| Dips | Half of the molecules with a run of 1,500 purines are lost | |
| Organelles among the long reads | As among the short ones | 4% |

These rates are guesses that follow public descriptions of wheat and of HiFi. None was fitted to real reads.

**Why patches.** Any stretch must follow from its position, so that each host can make its share of 16 Gb. A generator that inserts each duplication into a growing genome cannot do that.
So the new repeats *replace* what lay there, and no position moves. The price is that copies differ from their templates only by substitutions, and that no duplication copies another.

**Hi-C** was written without a look at the code of the generator on which the scaffolder's prototype was tuned, only at its list of traits. It has two slopes of decay, centromeres off the middle,
and contacts between places of equal height in a Rabl fold. It has no domains, and only one enzyme.

**The older profiles keep their bytes,** which their pinned digests show. So the flaws of long reads come only with `cereal`.

**A wrong guess.** With half of the molecules lost at 2,500 purines, the depth in arrays of GAA was still 85%, since substitutions cut the runs short.
