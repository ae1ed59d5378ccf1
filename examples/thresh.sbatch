#!/bin/bash
# Usage: sbatch thresh.sbatch OUT [thresh options] READS...
# OUT and READS must be on a filesystem that all nodes see. `thresh plan READS...` suggests the sizes below.

#SBATCH --job-name=thresh
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=8
#SBATCH --mem=32G
#SBATCH --time=1:00:00

# Keep the allocation when a node dies.
#SBATCH --no-kill
# If the whole job is lost, as it is with the node that runs this script, start it again and keep its log.
#SBATCH --requeue
#SBATCH --open-mode=append

out=$1
shift
if [[ -e $out/contigs.fa ]]; then
    echo "$out already holds a finished assembly" >&2
    exit $((${SLURM_RESTART_COUNT:-0} == 0))
fi

# --no-kill              keep the other tasks when a node dies,
# --kill-on-bad-exit=0   and when a task dies,
# --wait=0               for as long as they need.
# Some versions of srun do not inherit --cpus-per-task.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
    thresh assemble -o "$out" "$@"

# srun reports the worst exit of any task, even if the others finished its work. Only success makes this file.
[[ -e $out/contigs.fa ]]
