# A host with most of a step's cores can take more than `srun --mem` gives it

**Found by.** The independent check of [an earlier fix](uneven-cores-under-srun-refuse-the-allocated-memory.md).

**How it showed.** In a step of 600M a host, within a job of 2G, the host with eight of nine cores allowed itself 959M. It stays within the job's memory, and within a cgroup if Slurm makes one. `--memory` avoids it.

**Cause.** Slurm describes a step only by its total, which may have been asked for by the host or by the core. A host took the greater of the two shares.

**Fix.** Memory is asked for in whole mebibytes, so a total that the cores do not divide was asked for by the host. Where both readings remain, the default is the lesser share,
unless the greater is just what the job has, which a step inherits. `--memory` may still ask for the greater, since the lesser once [refused memory that the job had](uneven-cores-under-srun-refuse-the-allocated-memory.md).

**Cost.** In a step that asks for less than its job has, by the host, a host with few of the cores takes too little by default. It then spills, or asks for `--memory`.

**Test.** `a_host_with_most_of_the_cores_takes_the_lesser_share_of_its_step_unless_it_is_told_otherwise`.
