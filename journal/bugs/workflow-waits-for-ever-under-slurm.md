# The workflow waited for ever under Slurm

**Found by.** The workflow's author, a model, who only stated it in the manual.

**How it showed.** Without accounting, Snakemake never saw a job end. With more `threads` than any host has, the jobs stayed pending.

**Cause.** The executor uses `sacct` if that is installed, whether or not it works. Slurm accepts a job that can never start.

**Fix.** A run first tries `sacct`, and has the executor use `squeue` if that fails. It refuses more threads than the largest host has.

**Test.** `tests/workflow/test_slurm.py`, with scripts in place of Slurm's commands. Both cases were also run on a real Slurm of four hosts, with version 2.8.0 of the executor.

**Cost.** None. Jobs may still stay pending in a partition whose hosts are smaller than another's.
