# The second of two hosts still published again after a success, if the job had been resumed

**Found by.** A tester of [the first fix](second-host-marks-a-stopped-jobs-result-as-serving.md).

**How it showed.** As there, if the job had published before it was restarted, or went on from kept state under `--force`.

**Cause.** A result that OUT had held from the start was taken to show nothing.

**Fix.** A node notes how OUT stands when it begins to work. The job has succeeded if that has changed since, and its result is there without the mark.

**Test.** `the_second_of_two_hosts_leaves_the_result_of_a_resumed_job_alone_too`.

**Independent check.** The original case held for a resumed job and for one that was forced from kept state, the latter also with `--parts`.
Serving jobs that were forced, resumed or made to publish again never took the old result for their success, and served until they were
stopped.
