#!/bin/bash
# Promise (the guide): under Slurm, the memory comes from --mem.
# Should: a task of `srun --mem=600M` on two hosts takes at most 600M.
# Does: if its host has eight of the step's ten cores, and the job has 2G there, it takes more.
source "$(dirname "$0")/lib.sh"
reads sample 1 30k
mkdir bin; printf '#!/bin/sh\necho TRES=cpu=10,mem=1200M,node=2\n' >bin/scontrol; chmod +x bin/scontrol

taken=$(PATH=$WORK/bin:$PATH SLURM_JOB_ID=1 SLURM_STEP_ID=0 SLURM_CPUS_ON_NODE=8 SLURM_MEM_PER_NODE=2048 \
    "$THRESH" assemble --nodes 1 -t 1 --unitigs -k 31 -o out sample.fq 2>&1 | sed -n 's/.*; memory: \([0-9]*\)M.*/\1/p')
[ -n "$taken" ] || finish 2 "the log names no memory"
finish $((taken > 600)) "it allows itself ${taken}M of a step's 600M"
