# shellcheck shell=bash
# How each assembler is run. A tool is thresh, megahit, minia-K or abyss-K; the first two may also take -K.
# Environment: THRESH (the command up to its options), THREADS, BLOOM (the size of ABySS's filter).

PATH=$PATH:/usr/lib/abyss
threads=${THREADS:-8}
thresh=${THRESH:-$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")/target/release/thresh assemble --threads $threads}

# usage: run_tool TOOL READS...    Leaves contigs.fa in the current folder.
run_tool() {
    local tool=$1 k=${1#*-} listed mates
    shift
    listed=$(IFS=,; echo "$*")
    mates=(-1 "$(printf '%s\n' "$@" | sed -n 1~2p | paste -sd,)" -2 "$(printf '%s\n' "$@" | sed -n 2~2p | paste -sd,)")
    case $tool in
    thresh) $thresh -o out "$@" && mv out/contigs.fa . ;;
    thresh-*) $thresh -k "$k" -o out "$@" && mv out/contigs.fa . ;;
    megahit) megahit -t "$threads" "${mates[@]}" -o out && mv out/final.contigs.fa contigs.fa ;;
    megahit-*) megahit -t "$threads" --k-list "$k" "${mates[@]}" -o out && mv out/final.contigs.fa contigs.fa ;;
    minia-*) minia -in "$listed" -kmer-size "$k" -nb-cores "$threads" -out m && mv m.contigs.fa contigs.fa ;;
    abyss-*) abyss-bloom-dbg -k "$k" --kc=3 -b "${BLOOM:-500M}" -j "$threads" "$@" >contigs.fa ;;
    *) echo "unknown tool $tool" && false ;;
    esac
}

# usage: assemble TOOL READS...    READS are absolute paths, with mates side by side.
# Leaves TOOL.fa, TOOL.log and TOOL.seconds in the current folder.
assemble() {
    local TIMEFORMAT=%1R
    rm -rf scratch && mkdir scratch
    { time { (cd scratch && run_tool "$@") >"$1.log" 2>&1; }; } 2>"$1.seconds"
    mv scratch/contigs.fa "$1.fa" && rm -r scratch
}
