#!/usr/bin/env bash
# Checks that the tools which people run next really read our files, and read from them what run.json says.
#
# usage: tests/neighbours.sh [THRESH]
#
# Without an argument it builds target/release/thresh. Missing tools are installed from their Debian packages.
set -euo pipefail

install_missing() {
    local packages=() sudo=()
    for tool in Bandage jellyfish jq multiqc seqkit; do
        command -v "$tool" >/dev/null || packages+=("${tool,,}")
    done
    ((${#packages[@]})) || return 0
    ((EUID == 0)) || sudo=(sudo)
    "${sudo[@]}" apt-get update -qq
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "${packages[@]}" >/dev/null
}

# expect WHAT GOT WANTED
expect() {
    if [[ -z $2 || $2 != "$3" ]]; then
        echo "FAILED: $1 is '$2', not '$3'" >&2
        exit 1
    fi
    echo "ok: $1 is $2"
}

recorded() { jq -r "$1" out/run.json; }

# The value under a heading, in a table of one row.
cell() { awk -F'\t' -v name="$1" 'NR == 1 { for (i = 1; i <= NF; i++) at[$i] = i } NR == 2 && name in at { print $at[name] }' "$2"; }

check_seqkit() {
    seqkit stats --all --tabular out/contigs.fa >seqkit.tsv
    expect "seqkit's number of contigs" "$(cell num_seqs seqkit.tsv)" "$(recorded .contigs)"
    expect "seqkit's total length" "$(cell sum_len seqkit.tsv)" "$(recorded .contig_bases)"
    expect "seqkit's N50" "$(cell N50 seqkit.tsv)" "$(recorded '.nx[50]')"
}

check_bandage() {
    QT_QPA_PLATFORM=offscreen XDG_RUNTIME_DIR=$PWD Bandage info out/graph.gfa >bandage.txt
    figure() { awk -F': +' -v name="$1" '$1 == name { print $2 }' bandage.txt; }
    expect "Bandage's number of nodes" "$(figure 'Node count')" "$(recorded .contigs)"
    expect "Bandage's number of edges" "$(figure 'Edge count')" "$(grep -c '^L' out/graph.gfa)"
    expect "Bandage's total length" "$(figure 'Total length (bp)')" "$(recorded .contig_bases)"
    expect "Bandage's largest overlap" "$(figure 'Largest edge overlap (bp)')" 30
    expect "Bandage's depth, in tens" "$(figure 'Median depth' | awk '{ print int($1 / 10 + 0.5) }')" 3
}

check_multiqc() {
    multiqc --quiet --outdir multiqc out
    local table=(multiqc/multiqc_data/*thresh*.txt)
    expect "MultiQC's sample" "$(cell Sample "${table[0]}")" out
    expect "MultiQC's N50" "$(cell n50 "${table[0]}" | sed 's/\.0$//')" "$(recorded '.nx[50]')"
}

# GenomeScope is not packaged for Debian. Its input is defined as what `jellyfish histo` prints.
check_spectrum() {
    jellyfish count --canonical --mer-len 31 --size 2M --output counts.jf reads/*.fq
    jellyfish histo --high 1000000 counts.jf >jellyfish.histo
    expect "the checksum of Jellyfish's histogram" "$(cksum <jellyfish.histo)" "$(tr '\t' ' ' <out/spectrum.tsv | cksum)"
}

if (($#)); then
    thresh=$(realpath "$1")
else
    cd "$(dirname "$0")/.."
    cargo build --release
    thresh=$PWD/target/release/thresh
fi
install_missing
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

"$thresh" simulate --profile haploid --genome-size 300k -o reads
"$thresh" assemble --nodes 3 --threads 3 -k 31 --min-count 2 --unitigs --gfa -o out reads/*.fq
check_seqkit
check_bandage
check_multiqc
check_spectrum
