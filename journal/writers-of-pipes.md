# The writers of pipes

**The problem.** A pipe whose writer dies between two records ends like a whole one. `set -o pipefail` tells the script, but only after thresh has published, and nothing tells of `<(...)`.

| Option | Why, or why not |
|---|---|
| Wait longer than 0.1 s for a signal of one's own | It helps only if thresh is signalled too, and any wait can be outlasted |
| An option for the expected number of reads | Nobody gives it by default, and a trimmer's output is not known beforehand |
| Trace the writer, or listen to the kernel's events of processes | Sites forbid the first, and the second needs root |
| The exit status in `/proc/PID/stat` alone | It is gone once the parent has asked, which a shell does at once |
| **That, and a descriptor of the process** | From Linux 6.15 on, the descriptor keeps the status |

It had been taken for granted that nothing tells the two ends apart. That holds for the pipe, but not for the system.
[`writers.rs`](../crates/reads/src/writers.rs) looks for the writers once the first bytes have come, and before any is read, so that one with over 64 kB to write is still there.

## Whose failure counts

- **The topmost writer's.** In `{ grep x a || true; } | thresh`, both `grep` and its shell have the pipe open, and the user has said which of them decides.
- **Only that of all.** `sleep 1000 > fifo &` keeps a named pipe open between its true writers, and is killed to close it.
- **None further up.** A program before `head` fails as a matter of course. A shell that [passes that failure on](bugs/head-in-a-substitution-is-refused-under-pipefail.md) is excused too.
