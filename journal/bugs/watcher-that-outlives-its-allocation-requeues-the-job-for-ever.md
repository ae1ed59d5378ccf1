# A watcher that outlived its allocation requeued the job for ever

**Found by.** An independent tester of sites and of tasks that outlive their allocation, a model.

**How it showed.** `slurmd` died on the script's host, and the job was rightly requeued. Each later allocation was then requeued within seconds.

**Cause.** Nothing ends the processes on a host without `slurmd`. The watcher there knew the job only by its id, which a requeue keeps, and saw it run without the old host.

**Fix.** A watcher requeues the job only while Slurm's count of restarts is its own, and ends once that is higher. The script asks the same before another attempt, since it can outlive its allocation too.

**Test.** `a_watcher_that_outlives_its_allocation_leaves_the_next_alone`. The script's own question has no test.

**Cost.** None.
