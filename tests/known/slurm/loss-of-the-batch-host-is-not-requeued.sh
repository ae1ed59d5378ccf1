#!/bin/bash
# The guide: "The loss of the host that runs the batch script ends the allocation whatever the flags; Slurm then requeues it."
# The shipped script runs under a real Slurm. Everything on its first host is killed, and that host is marked DOWN.
# (With `control`, the script lacks `#SBATCH --no-kill`.)
# Should: the job is requeued, or ends. Does, in Slurm 22.05: --no-kill keeps the allocation, though its script is gone. The
# other tasks finish, nothing runs `thresh check`, and the job stays RUNNING on idle hosts until its time limit.
. "$(dirname "$0")/lib.sh"
sample reads 1
slurm 5
[ "${1:-}" = control ] && grep -v '^#SBATCH --no-kill' "$HERE/../../../examples/thresh.sbatch" > plain.sbatch && SBATCH_SCRIPT=plain.sbatch
started example job.log out --job-name wheat --stream reads || broken "the job has not started"
sleep 1
victims=$(cat slurm/n1.pid)
for it in /proc/[0-9]*; do
    grep -qzx SLURMD_NODENAME=n1 "$it/environ" 2> /dev/null && victims+=" ${it#/proc/} $(awk '/^PPid/ { print $2 }' "$it/status")"
done
kill -STOP $victims; kill -9 $victims
scontrol update NodeName=n1 State=DOWN Reason=test
thresh submit -o out --stream reads --timeout 10 reads/L1_R1.fq > submit.log 2>&1
is_over() { [ "$(state)" != RUNNING ]; }
await 60 is_over && fine "the job is $(state)"
bug "a minute later the job is RUNNING on $(squeue -h -j "$JOB" -o %N), with $(processes thresh | wc -l) tasks and no script"
