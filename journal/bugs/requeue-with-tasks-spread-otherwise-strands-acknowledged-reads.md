# With its tasks spread otherwise, a job of srun stranded its acknowledged reads

**Found by.** A tester of the operator's tools.

**How it showed.** Four tasks on two hosts had closed a stream, and were resumed on four hosts. The job took more reads on the new hosts, and then failed for batches that were on no live node. After that, the first layout failed too.

**Cause.** A task reads one folder, so a host with fewer tasks than before left some unread, and nobody knew of them.

**Fix.** Such a host tells the others of its folders. If reads cannot be read again, the job is refused before any node starts when the unread folders are on two hosts, or on one while another folder is lost, or when the job has had only
one host and two are unread. The refusal names the folders, and asks for as many tasks on each host as it had. The unread folders of one host alone are like the loss of that host, and the job goes on.

**Test.** `a_job_whose_tasks_are_spread_otherwise_is_refused_unless_only_one_host_has_too_few`. Without the fix the job begins.

**Cost.** The job is refused, and not resumed, since no node can read a second folder. With a shared `--state-dir`, the first task of each host reads the notes of all folders when such a job is resumed.

**Independent check.** Under a real Slurm, four tasks that were moved from two hosts to four were refused with the names of both unread
folders. The first layout then resumed the job, and waited for its open stream.
