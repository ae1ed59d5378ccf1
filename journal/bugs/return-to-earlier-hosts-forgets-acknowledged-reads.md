# A job of `srun` that returned to earlier hosts forgot acknowledged reads

**Found by.** An independent tester of Slurm sites, a model.

**How it showed.** A job had its state on the hosts' own disks. Its submissions got n1 and n2, then n2 and n3, where a stream was closed, and then n1 and n4. That stream was open again, took other reads, and the job succeeded. `4d8eec97` does so too.

**Cause.** Any manifest was enough to resume. The rule of succession counts nodes, and all were heard, since a new host takes over the number of an old one. The record in OUT listed all disks, in no order.

**Fix.** Each member of a team notes itself in OUT before that team acknowledges anything. A step is refused unless one of its folders was in the last team, or knows every closing.
To note only the hosts of the last step would miss one that was lost early in it. Epochs alone would not do, since two steps that follow one folder can have the same.

**Test.** `hosts_that_a_job_has_left_behind_do_not_resume_it_by_themselves` and `nor_does_a_host_that_was_lost_within_the_last_step`.

**Cost.** Such a step is refused, and needs `--nodelist`. Each member makes one file in OUT in each epoch. Teams of `4d8eec97` have left no notes, and neither has a member that could not write in OUT, which warns.
