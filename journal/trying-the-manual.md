# Trying the manual, the packages and an upgrade

**Problem.** HiFi and chromosomes had been written into the manual by their authors, and nobody had followed it from the start. The wheel had been tried on pairs only.
Upgrades were tested on the tiny jobs of [the fixtures](../tests/upgrade/README.md), which were all killed while they waited for a stream. An independent tester, a model, tried all three, on simulated genomes of 0.5 to 6 Mb.

## What was tried

| What | Outcome |
|---|---|
| The wheel of `scripts/release`, and `cargo install --git file://`, both of `e237d1ee` | They have one build id. With each, outside the checkout, pairs, HiFi, Hi-C and a relative gave the reference's bytes. `scaffold`, `evaluate`, `count`, `matrix` and the workflow ran, and so did the Slurm script on three hosts, for pairs and for HiFi with Hi-C |
| Jobs of `a0476b4d` that got SIGKILL or SIGINT before they had published, resumed by the new build | All 54 gave the bytes of a fresh run. They were of pairs in every phase, of BAM, of 5x or 30x of HiFi beside pairs, of HiFi alone, of `count` and of `evaluate` |
| The same, just after they had published | Six of seven said that OUT holds a finished result, and two of those left their state. The seventh exited with 0. A job that is killed before it has recorded its success is resumed, and replaces its own result by the new build's, as ten further runs of pairs showed |
| A stream of three peers of `a0476b4d`, killed with 19 batches acknowledged | The new build refused other reads for it, and gave the right contigs of the same ones |
| Its tables, a group and a matrix | They dump and merge, also with new tables. Tables and `--unitigs` have the same bytes from both builds |
| The commands in the manuals of all three releases, their three Slurm scripts, and the workflows of the last two | All work. A panel that `a0476b4d` had finished took a new sample, and kept its old assembly. `samtools` stood in for `fastp`, and the commands of `bench/run` were not run |
| 83 files as Windows and spreadsheets save them: contigs, a relative, HiFi reads, genes, a list and a sheet | None was misread. Lines that end in CR alone, empty files and broken sheets are refused with their cause, but for an empty file of genes, which prints nothing |
| A relative with NCBI's or ENA's headers, lower case, N and IUPAC letters | It orders the contigs. GFA, repeated names and a pipe are refused with their cause |
| The README's figures of the two real genomes, and the table of libraries | The first stood. Two cells of the second had moved by 1 kb |

With `525806c7`, 19 more interrupted jobs of `a0476b4d` resumed with the right bytes, and the figures of the last row were the same. The packages were not built again.
Nextflow, BUSCO, the container and the Bioconda recipe were not run.

## What was found

| Find | What became of it |
|---|---|
| HiFi reads in gzip had one reader, though the manual said that all hosts share each file. A slice looks back 16 KiB for its first record, and a HiFi record has 30 kB. The reads cut to 5 kb were shared | [Mended](slices.md#long-reads) for reads of up to 65 kb |
| HiFi contigs of a 2,600th of the `--genome-size` had "No warnings" | They get `small-assembly` or `large-assembly`: `contigs_of_hifi_reads_are_held_against_a_given_size` |
| The report of a HiFi job had two empty cards on counting, and a column on a relative that was not given | They are left out |
| `--help` and four descriptions of the package spoke of short reads only. `simulate` said "wrote 0 reads" after 156 Mb of HiFi | Mended |
| The recipes had none for HiFi or Hi-C. The command for `cooler` needed a file that `assemble` does not write, and the one for a submission's coverage gave null for HiFi | Mended |
| The manual used about thirty names of phases, and words such as spare, thin and molecule, without saying what they mean | [One page](../docs/words.md) defines the terms, and the private words are gone |
| Four known issues named old commits | Three concern only upgrades, and are in the changelog. The fourth has a figure in place of the comparison |

A wrong guess: Hi-C of a `cereal` ordered the contigs of a `plant` without a warning, which looked like a missed check. The two had one seed, and so one ancestor. With another seed it is refused.
