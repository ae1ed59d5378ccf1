# Shared by the scripts that start the tasks of `srun` by hand.
source "$(dirname "$0")/../histories/lib.sh"

# task STEP NUMBER OPTION...: starts one of three tasks on the host nNUMBER, whose scratch space is that folder.
task() {
    mkdir -p "n$2"
    SLURM_JOB_ID=1 SLURM_STEP_ID=$1 SLURM_STEP_NUM_TASKS=3 SLURM_STEP_TASKS_PER_NODE='1(x3)' SLURM_NODEID=$2 SLURM_PROCID=$2 \
        SLURM_LOCALID=0 SLURMD_NODENAME=n$2 TMPDIR=$PWD/n$2 \
        "$THRESH" assemble --address 127.0.0.1 -t 1 -m 400M --unitigs -k 31 -o out "${@:3}" 2>>"n$2.log" &
    PIDS[$2]=$!
}
