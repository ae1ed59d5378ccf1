# A replacement in a paused job took no copies

**Found by.** An independent tester of these fixes, a model.

**How it showed.** Two of three hosts left, one blank replacement came, and the last host then left with the only copies.

**Cause.** A node took copies only with the manifest, which only a leader gave out, and only once it had adopted the job.

**Fix.** The copier brings the manifest to a node that has none. That node takes it only if its inputs and its OUT fit, and it has no record of the
end of that job. It then tells its leader, who would otherwise draw a new job.

**Test.** `a_blank_replacement_takes_over_from_the_last_host_of_a_paused_job` fails in all 12 seeds without the fix.

**Cost.** Such a node sends its hello with each heartbeat until there is a job.
