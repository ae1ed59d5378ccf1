#!/bin/bash
# Promise (P3): other reads than those that were acknowledged are refused.
# Should: a step goes on from its host's latest folder.
# Does: if the job has no notes of its teams, as one of 4d8eec97, it takes the older one, and other reads for a closed stream.
# With CONTROL=1 the notes stay. THRESH_OLD may name that release, which then runs the first two steps.
source "$(dirname "$0")/../histories/lib.sh"
reads a 1 10k; reads b 2 10k; reads other 3 10k

# step PROGRAM NUMBER HOST HOST STREAM FILE: runs two tasks until the stream has been closed or refused.
step() {
    local hosts=("$3" "$4") is_one=$(($3 == $4)) layout='1(x2)' tasks=() it
    ((is_one)) && layout=2
    for it in 0 1; do
        SLURM_JOB_ID=1 SLURM_STEP_ID=$2 SLURM_STEP_NUM_TASKS=2 SLURM_STEP_TASKS_PER_NODE=$layout SLURM_PROCID=$it \
            SLURM_NODEID=$((is_one ? 0 : it)) SLURM_LOCALID=$((is_one ? it : 0)) SLURMD_NODENAME=n${hosts[it]} \
            "$1" assemble --address 127.0.0.1 -t 1 -m 400M --unitigs -k 31 -o out --state-dir "n${hosts[it]}" \
            --job-name j --stream a --stream b --stream c 2>>tasks.log &
        tasks+=($!)
    done
    is_answered() { "$1" submit -o out --stream "$2" "$3" &>submit.log || grep -q 'other reads\|been closed' submit.log; }
    await 100 is_answered "$1" "$5" "$6" || finish 2 "step $2: $(tail -n 1 submit.log)"
    kill -KILL "${tasks[@]}"; wait "${tasks[@]}" 2>/dev/null
}
step "${THRESH_OLD:-$THRESH}" 0 3 3 a a.fq
step "${THRESH_OLD:-$THRESH}" 1 3 4 b b.fq
[ "${CONTROL:-}" = 1 ] || rm -f out/state/job-*/hosts/member@*
step "$THRESH" 2 1 3 b other.fq
grep -q '^saved' submit.log || finish 0 "other reads are refused"
finish 1 "other reads were acknowledged for the closed stream"
