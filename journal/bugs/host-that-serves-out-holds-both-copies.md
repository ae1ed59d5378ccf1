# A host that serves OUT holds both copies of a job's reads (open)

**Found by.** The developer of the record, a model.

**How it showed.** By reading. Under `srun`, a job with a stream or `--keep-state` saves its reads in `OUT/state`. If one of its hosts exports OUT, the loss of that disk takes both copies.

**Cause.** Scratch space may end with the allocation, so it is no longer the default for such reads.

**What was tried.** Nothing was built. [Four other options](../where-srun-saves-reads.md) were weighed. Only writing each batch to both places is safe in every case.

**Test.** None.
