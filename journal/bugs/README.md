# The bugs

One file for each bug: how it showed, what caused it, how it was fixed, which test shows it and what the fix costs.
Most were found at commit 9a3407d by reviewers, who read the code against [the forty promises](../../docs/forty-promises.md) and then
aimed at it. A name such as `inputs/list-from-a-pipe-is-dropped` is that of a reviewer's script. Those of the bugs that are fixed are
not in this repository, since the tests have taken their place.

- [Clients talked to whichever job answered at the addresses](client-fills-a-job-of-another-name.md)
- [An empty file beside its mates, or an empty pipe beside other reads, was accepted](empty-file-of-mates-is-accepted.md)
- [FASTA whose lines end in CR alone was one empty read](fasta-with-carriage-returns-is-one-empty-read.md)
- [A forced command with a pipe did not end the run that it was meant to replace](forced-command-with-a-pipe-gets-old-contigs.md)
- [Restarting most nodes after a stream was closed failed the whole job](host-restart-after-closing-fails-the-job.md)
- [Two junctions with one 64-bit hash were taken for one](junction-fingerprint-collision.md)
- [Kept state kept the k that was chosen for another `--haplotypes`](kept-state-ignores-haplotypes.md)
- [A fault in the second join of the pairs gave other contigs](kill-in-the-second-join-gives-other-contigs.md)
- [The files of a `--list` that came from a pipe were left out](list-from-a-pipe-is-dropped.md)
- [A node that was meant for the next sample joined the running job, and exited with 0](next-jobs-node-joins-the-running-job.md)
- [A node of another job came to lead, and refused all the others](node-of-another-job-ends-the-running-job.md)
- [One failed read made single reads of two files of mates](one-read-error-unpairs-the-mates.md)
- [`--single` was no part of the job](single-is-ignored-for-streams.md)
- [Sound compressed files were called corrupt](sound-compressed-files-are-called-corrupt.md)
- [Standard input was opened anew](standard-input-is-opened-again.md)
- [`submit` took one file as both mates, and every read counted twice](submit-takes-one-file-as-both-mates.md)
- [A client that was started with its resumed job dialled the ports of the last run](submit-to-a-resumed-job-dials-the-old-ports.md)
- [A job that succeeded could leave a folder that blocked the next job](success-leaves-a-folder-that-blocks-the-next-job.md)
- [BGZF that was cut between two blocks passed for whole](truncated-bgzf-is-taken-as-complete.md)
