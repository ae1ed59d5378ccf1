# The example for Slurm failed after its job had succeeded, under `sbatch --export`

**Found by.** A tester of the clients.

**How it showed.** A job with a stream was submitted with `--export=NONE`, or with a list. It succeeded, and the script's `check` failed.

**Cause.** `srun` inherits that option, so the tasks did not get the script's `THRESH_RUN_ID`.

**Fix.** The script tells `srun` to pass on its whole environment.

**Test.** `a_stream_is_vouched_for_though_sbatch_exports_only_a_list`, in `jobs_under_slurm`.

**Independent check.** A job with a stream succeeded under a real Slurm with a list of exports, with several tasks on a host, on one host,
with a range of hosts and as an array of one. It also succeeded with a list of exports after two requeues.
