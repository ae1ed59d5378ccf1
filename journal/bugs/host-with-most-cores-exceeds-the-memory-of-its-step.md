# A host with most of a step's cores can take more than `srun --mem` gives it (open)

**Found by.** The independent check of [an earlier fix](uneven-cores-under-srun-refuse-the-allocated-memory.md).

**How it showed.** In a step of 600M a host, within a job of 2G, the host with eight of nine cores allowed itself 959M. It stays within the job's memory, and within a cgroup if Slurm makes one. `--memory` avoids it.

**Cause.** Slurm describes a step only by its total, which may have been asked for by the host or by the core. A host takes the greater of the two shares.

**What is mended.** Memory is asked for in whole mebibytes, so a total that the cores do not divide was asked for by the host. That covers the case above.
The script now has ten cores, which do divide it.

**Why it is open.** The lesser share [refused memory that the job had](uneven-cores-under-srun-refuse-the-allocated-memory.md). It could serve as the default alone, but a host with few cores would then spill, or be refused, in ordinary jobs. That was not tried.

**Test.** [The script](../../tests/known/histories/host-with-most-cores-exceeds-the-memory-of-its-step.sh) is expected to fail.
