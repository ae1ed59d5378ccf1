#!/bin/bash
# Assembles simulated reads with thresh and its peers, and scores the contigs against the genome.
#
# usage: polyploid.sh SCORER DATA_DIR WORK_DIR [TOOL...]
# DATA_DIR holds genome.fa and pairs of *.fq, as `thresh simulate` writes them. `SCORER GENOME.fa CONTIGS.fa` prints
# one line. Needs the Debian packages minia, megahit and abyss. Environment: that of tools.sh.
set -euo pipefail
source "$(dirname "$0")/tools.sh"

[ $# -ge 3 ] || { echo "usage: polyploid.sh SCORER DATA_DIR WORK_DIR [TOOL...]" >&2 && exit 2; }
scorer=$(realpath "$1")
data=$(realpath "$2")
mkdir -p "$3" && cd "$3"
shift 3

for tool in ${*:-thresh thresh-95 abyss-95 minia-95 megahit-95 megahit}; do
    assemble "$tool" "$data"/*.fq
    echo "$tool seconds=$(cat "$tool.seconds") $("$scorer" "$data/genome.fa" "$tool.fa")"
done
