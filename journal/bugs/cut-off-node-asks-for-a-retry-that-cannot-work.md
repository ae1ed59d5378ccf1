# A node that is cut off until after its job has succeeded asks for a retry that cannot work (open)

**How it showed.** In 3 of 1,000 schedules of the audit, such as seed 20102, the packets of a node of `--peers` were
dropped until its pause limit. It exited with 75 while the others succeeded, and no retry worked. The contigs were
right.

**Cause.** A node [takes it that it has missed the end](missed-end-asks-for-a-retry-that-cannot-work.md) only if most
voters refuse its connections, and only if that process had been in the job. Dropped packets look the same whether the
job has ended or is paused.

**What was tried.** Nothing beyond that fix. The first exit cannot know better. The retry could, if it finds its
manifest and nobody listening, but that is also how a resume looks while the other hosts are late.

**Test.** [Its script](../../tests/known/histories/cut-off-node-asks-for-a-retry-that-cannot-work.sh) is expected to
fail.
