#!/bin/bash
# Assembles real bacterial genomes with thresh and its peers, and has QUAST judge the contigs.
#
# usage: bacteria.sh WORK_DIR [TOOL...]
# Needs the Debian packages ragout-examples, art-nextgen-simulation-tools, minia, megahit and abyss, and quast.py
# from PyPI's quast. Reads and finished assemblies in WORK_DIR are reused, except those of thresh.
# Environment: that of tools.sh, COVERAGE, SEED, GENOMES.
set -euo pipefail
source "$(dirname "$0")/tools.sh"

work=$(realpath -m "${1:?usage: bacteria.sh WORK_DIR [TOOL...]}")
shift
tools=${*:-thresh megahit minia-63 minia-95 abyss-63 abyss-95}
genomes=${GENOMES:-H.Pylori/G27 S.Aureus/N315 V.Cholerae/O395 E.Coli/MG1655-K12}

simulate() {
    zcat "/usr/share/doc/ragout/examples/${1%/*}/references/${1#*/}.fasta.gz" >genome.fa
    art_illumina -ss HS25 -p -l 150 -f "${COVERAGE:-40}" -m 400 -s 40 -rs "${SEED:-1}" -na -i genome.fa -o reads >art.log
}

printf 'genome\ttool\tNGA50\tmisassemblies\tgenome_fraction\tmismatches_per_100kb\tseconds\n'
for genome in $genomes; do
    mkdir -p "$work/${genome%/*}" && cd "$work/${genome%/*}"
    [ -f reads2.fq ] || simulate "$genome"
    for tool in $tools; do
        if [ "$tool" = thresh ] || [ ! -f "$tool.tsv" ]; then
            assemble "$tool" "$PWD"/reads[12].fq
            quast.py --fast -t "$threads" -r genome.fa -o scratch "$tool.fa" >>"$tool.log"
            mv scratch/report.tsv "$tool.tsv" && rm -r scratch
        fi
        awk -F'\t' -v OFS='\t' -v genome="$genome" -v tool="$tool" -v seconds="$(cat "$tool.seconds")" '
            { is[$1] = $2 }
            END { print genome, tool, is["NGA50"], is["# misassemblies"], is["Genome fraction (%)"],
                        is["# mismatches per 100 kbp"], seconds }' "$tool.tsv"
    done
done
