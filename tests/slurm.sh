#!/bin/bash
# Runs thresh under a real Slurm, which it starts on loopback and installs first if need be.
# Usage: tests/slurm.sh [THRESH]    With no argument, it builds and tests the release binary.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
(($#)) || cargo build --release --locked --manifest-path "$repository/Cargo.toml" -p thresh
thresh=$(realpath "${1:-$repository/target/release/thresh}")
# shellcheck source=tests/slurm/cluster.sh
source "$repository/tests/slurm/cluster.sh"

home=$(mktemp -d)
finish() {
    (($? == 0)) || { squeue; tail -n 30 "$home"/*.log "$home"/slurm/controller.log; } >&2 || true
    stop_slurm
    rm -rf "$home"
}
trap finish EXIT
cd "$home"
mkdir bin scratch
ln -s "$thresh" bin/thresh
export PATH=$home/bin:$PATH TMPDIR=$home/scratch THRESH_ADDRESS=127.0.0.1
options=(-k 31 --min-count 2 --unitigs)
job_options=("${options[@]}" --batch-size 64K)

fail() { echo "FAILED: $*" >&2; exit 1; }
logged() { grep -q -- "$2" "$1.log" || fail "$1.log lacks: $2"; }
shows() { thresh status -o "$1" --timeout 1 2> /dev/null | grep -- "$2" > /dev/null; }
has_ended() { [[ -z $(squeue -h -j "$job") ]]; }
is_pending() { [[ $(squeue -h -j "$job" -o %T) == PENDING ]]; }

# start_example OUT ARGUMENTS...: the shipped script, as six tasks on three nodes.
start_example() {
    job=$(sbatch --parsable --nodes=3 --ntasks-per-node=2 --cpus-per-task=2 --mem=1000M --output="$1.log" \
        "$repository/examples/thresh.sbatch" "$@" "${job_options[@]}")
    await "six tasks to join" shows "$1" "6 of 6 at work"
}

# requeue OUT COMMAND...: the command runs between the two attempts.
requeue() {
    local out=$1
    shift
    scontrol requeue "$job"
    await "the job to be requeued" is_pending
    "$@"
    # Slurm would wait two minutes. It refuses a start in the very second of the requeueing.
    scontrol update JobId="$job" StartTime=now+2
    await "six tasks to join again" shows "$out" "6 of 6 at work"
}

expect_reference() {
    await "the job to end" has_ended
    scontrol show job "$job" | grep JobState=COMPLETED > /dev/null || fail "job $job did not complete"
    cmp "$1/contigs.fa" reference/contigs.fa
    cmp "$1/spectrum.tsv" reference/spectrum.tsv
    [[ ! -e $1/state ]] || fail "$1/state is left"
}

expect_no_scratch() { [[ -z $(ls scratch) ]] || fail "scratch is left: $(find scratch)"; }
wipe_all() { rm -r scratch/thresh-*; }
wipe_most() { rm -r scratch/thresh-*/node-[0-3]; }

# An open stream holds each job in mid-run until its fault has happened.
a_job_outlives_a_task_and_then_a_node() {
    THRESH_LOG=debug start_example killed "$first" --stream late
    thresh submit -o killed --stream late --no-close "$second" > /dev/null
    kill -KILL "$(< "$(echo scratch/thresh-*/node-0/pid)")"
    await "the task to be missed" shows killed "5 of 6 at work"
    scontrol update NodeName="$(scontrol show hostnames "$(squeue -h -j "$job" -o %N)" | tail -n 1)" State=DOWN Reason=test
    await "the node to be missed" shows killed "3 of 6 at work"
    thresh submit -o killed --stream late "$second" > /dev/null
    expect_reference killed
    expect_no_scratch
    logged killed "task 3 has $(($(nproc) < 2 ? 1 : 2)) threads and 450 MiB"
    ! grep -- --no-kill killed.log || fail "the example draws a warning"
}

a_requeued_job_reads_its_files_again_if_the_scratch_is_wiped() {
    for wipe in wipe_all wipe_most; do
        start_example $wipe "$first" --stream late
        thresh submit -o $wipe --stream late --no-close "$second" > /dev/null
        requeue $wipe $wipe
        thresh submit -o $wipe --stream late "$second" > /dev/null
        expect_reference $wipe
        expect_no_scratch
    done
}

a_requeued_job_resumes_from_a_shared_state() {
    start_example resumed --state-dir shared --stream early --stream late
    thresh submit -o resumed --stream early "$first" > /dev/null
    requeue resumed true
    thresh submit -o resumed --stream late "$second" > /dev/null
    expect_reference resumed
    [[ ! -e shared ]] || fail "the shared state is left"
}

a_job_starts_without_a_task_that_never_does_and_names_missing_flags() {
    printf '#!/bin/sh\n[ "$%s" = 0 ] || exec thresh "$@"\n' SLURM_PROCID > bin/all-but-one
    chmod +x bin/all-but-one
    job=$(sbatch --parsable --nodes=2 --ntasks-per-node=2 --mem=1000M --output=late.log \
        --wrap "srun --wait=0 all-but-one assemble -o late --pause-limit 10 ${job_options[*]} $first $second")
    expect_reference late
    logged late 'tasks \[0\] have not started'
    logged late 'give srun --no-kill --kill-on-bad-exit=0$'
    logged late '#SBATCH --no-kill'
}

without_srun_the_job_is_local() {
    job=$(sbatch --parsable --nodes=2 --mem=1000M --output=local.log \
        --wrap "thresh assemble -o local ${job_options[*]} $first $second")
    expect_reference local
}

thresh simulate -o reads --genome-size 200k 2> /dev/null
cat reads/*.fq | split --lines=100000 --numeric-suffixes - part
first=part00 second=part01
thresh reference -o reference "${options[@]}" $first $second

install_slurm
start_slurm "$home/slurm"
for scenario in \
    a_job_outlives_a_task_and_then_a_node \
    a_requeued_job_reads_its_files_again_if_the_scratch_is_wiped \
    a_requeued_job_resumes_from_a_shared_state \
    a_job_starts_without_a_task_that_never_does_and_names_missing_flags \
    without_srun_the_job_is_local; do
    $scenario
    echo "ok at $SECONDS s: ${scenario//_/ }"
done
