#!/bin/bash
# Assembles real bacterial genomes with thresh and its peers, and has QUAST judge the contigs.
#
# usage: bacteria.sh WORK_DIR [TOOL...]
# Needs the Debian packages ragout-examples, art-nextgen-simulation-tools, minia, megahit and abyss, and quast.py
# from PyPI's quast. Reads and finished assemblies in WORK_DIR are reused, except those of thresh.
# Environment: THRESH (the command up to its options), THREADS, COVERAGE, SEED, GENOMES.
set -euo pipefail
PATH=$PATH:/usr/lib/abyss

work=$(realpath -m "${1:?usage: bacteria.sh WORK_DIR [TOOL...]}")
shift
tools=${*:-thresh megahit minia-63 minia-95 abyss-63 abyss-95}
threads=${THREADS:-8}
thresh=${THRESH:-$(realpath "$(dirname "$0")/../..")/target/release/thresh assemble --threads $threads}
genomes=${GENOMES:-H.Pylori/G27 S.Aureus/N315 V.Cholerae/O395 E.Coli/MG1655-K12}

simulate() {
    zcat "/usr/share/doc/ragout/examples/${1%/*}/references/${1#*/}.fasta.gz" >genome.fa
    art_illumina -ss HS25 -p -l 150 -f "${COVERAGE:-40}" -m 400 -s 40 -rs "${SEED:-1}" -na -i genome.fa -o reads >art.log
}

# Leaves the contigs of tool $1 in $1.fa.
assemble() {
    case $1 in
    thresh) $thresh -o scratch reads1.fq reads2.fq && mv scratch/contigs.fa "$1.fa" ;;
    megahit) megahit -t "$threads" -1 reads1.fq -2 reads2.fq -o scratch && mv scratch/final.contigs.fa "$1.fa" ;;
    minia-*)
        mkdir scratch && (cd scratch && minia -in ../reads1.fq,../reads2.fq -kmer-size "${1#*-}" -nb-cores "$threads" -out m)
        mv scratch/m.contigs.fa "$1.fa"
        ;;
    abyss-*) abyss-bloom-dbg -k "${1#*-}" --kc=3 -b 500M -j "$threads" reads1.fq reads2.fq >scratch && mv scratch "$1.fa" ;;
    esac
}

printf 'genome\ttool\tNGA50\tmisassemblies\tgenome_fraction\tmismatches_per_100kb\tseconds\n'
for genome in $genomes; do
    mkdir -p "$work/${genome%/*}" && cd "$work/${genome%/*}"
    [ -f reads2.fq ] || simulate "$genome"
    for tool in $tools; do
        if [ "$tool" = thresh ] || [ ! -f "$tool.tsv" ]; then
            rm -rf scratch
            TIMEFORMAT=%1R
            { time assemble "$tool" >"$tool.log" 2>&1; } 2>"$tool.seconds"
            rm -rf scratch
            quast.py --fast -t "$threads" -r genome.fa -o scratch "$tool.fa" >>"$tool.log"
            mv scratch/report.tsv "$tool.tsv"
        fi
        awk -F'\t' -v OFS='\t' -v genome="$genome" -v tool="$tool" -v seconds="$(cat "$tool.seconds")" '
            { is[$1] = $2 }
            END { print genome, tool, is["NGA50"], is["# misassemblies"], is["Genome fraction (%)"],
                        is["# mismatches per 100 kbp"], seconds }' "$tool.tsv"
    done
done
