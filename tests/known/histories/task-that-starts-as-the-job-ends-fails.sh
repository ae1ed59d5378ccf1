#!/bin/bash
# Promise (P45): a late task of srun joins the job, and succeeds with it.
# Should: the third task of a step exits with 0 if the other two have just finished its work.
# Does: it takes their result for another job's, and exits with 1.
source "$(dirname "$0")/lib.sh"
reads sample 1 100k

task() {
    SLURM_JOB_ID=1 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=3 SLURM_STEP_TASKS_PER_NODE='1(x3)' SLURM_PROCID=$1 SLURM_NODEID=$1 \
        SLURM_LOCALID=0 SLURM_CPUS_PER_TASK=1 SLURMD_NODENAME=h$1 THRESH_ADDRESS=127.0.0.1 TMPDIR=$WORK \
        "$THRESH" assemble -m 400M -o out --pause-limit 20 --interleaved sample.fq 2>"$1.log"
}
task 0 &
task 1 && wait $! || finish 2 "the job has failed"
task 2; code=$?
finish $((code != 0)) "the late task exits with $code: $(tail -n 1 2.log)"
