#!/bin/bash
# Promise (P31): success leaves no state.
# Should: the example's batch script clears the state away if its job was killed just after publishing, and is requeued.
# Does: it exits with 0 at its first `check`, and the saved reads stay.
example=$(realpath "$(dirname "$0")/../../../examples/thresh.sbatch")
source "$(dirname "$0")/lib.sh"
reads sample 1 30k
mkdir bin; ln -s "$THRESH" bin/thresh
# This stands in for srun. It runs the job on this machine, and no watchers.
printf '#!/bin/bash\nwhile [[ $1 = --* ]]; do shift; done\n[ "$1" != thresh ] || exec "$@"\n' >bin/srun; chmod +x bin/srun
export PATH=$WORK/bin:$PATH SLURM_JOB_ID=1 SLURM_JOB_NUM_NODES=1 SLURM_CPUS_PER_TASK=3
script=(bash "$example" out --nodes 3 -t 3 --unitigs -k 31 sample.fq)

setsid "${script[@]}" 2>/dev/null &
until [ -e out/contigs.fa ] || ((SECONDS > 60)); do :; done
kill -9 -- -$!; wait 2>/dev/null
has_reads() { find out/state -name 'batches-*' 2>/dev/null | grep -q .; }
has_reads || finish 2 "the kill came too late"
SLURM_RESTART_COUNT=1 "${script[@]}" 2>/dev/null || finish 2 "the requeued script has failed"
has_reads && finish 1 "the requeued script has succeeded, and the saved reads stay"
finish 0 "the state is gone"
