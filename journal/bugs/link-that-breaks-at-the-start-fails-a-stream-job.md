# One link that breaks just as a job with a stream begins can fail the job (open)

**How it showed.** In seed 40890 of the audit, the link between nodes 0 and 1 of three began to refuse packets before
node 0 had begun the first epoch. The job paused, and all exited with 75. Nothing was lost, and the same commands
finished it once the link was mended. If the link is refused from its first packets, node 1 never joins, with the same
end.

**Cause.** It is new with [the rule for absent nodes](one-empty-disk-splits-a-job.md). By the logs, a process of
`--peers` that has not yet worked on the job is no witness. And a refused connection makes the leader take node 1 for
gone, so not all nodes are heard either.

**What was tried.** Nothing yet. The rule stays, since the splits that it prevents gave wrong answers. A node that still
reaches the leader through another should count as heard.

**Test.** [Its script](../../tests/known/histories/link-that-breaks-at-the-start-fails-a-stream-job.sh) is expected to
fail.
