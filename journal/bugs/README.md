# The bugs

One file for each bug: how it showed, what caused it, how it was fixed, which test shows it and what the fix costs.
Most were found at commit 9a3407d by reviewers, who read the code against [the forty promises](../../docs/forty-promises.md) and then
aimed at it. A name such as `inputs/list-from-a-pipe-is-dropped` is that of a reviewer's script. Those of the bugs that are fixed are
not in this repository, since the tests have taken their place.

- [After `gzip contigs.fa`, the rest of an assembly was replaced without `--force`](assembly-without-contigs-fa-is-replaced-without-force.md)
- [Batches were acknowledged into files that had been deleted](batches-are-acknowledged-into-deleted-files.md)
- [The whole files of Illumina's `bcl2fastq` were refused as cut short](bgzf-from-bcl2fastq-is-refused.md)
- [A log that nobody read failed the job](blocked-log-fails-the-job.md)
- [`check` cannot judge an evaluation (open)](check-cannot-judge-an-evaluation.md)
- [`thresh check` refused a whole result after a command for another result had failed](check-fails-after-a-command-for-another-result.md)
- [`thresh check` passed an earlier sample's contigs within one Slurm job](check-passes-an-earlier-sample-in-one-slurm-job.md)
- [`thresh check` passed a shared OUT that had lost all parts of two hosts](check-passes-though-parts-are-gone.md)
- [Under `--peers`, `thresh check` knew only the reads of the node that had published](check-under-peers-passes-an-earlier-sample.md)
- [A client did not get past a dead first host with many nodes](client-does-not-get-past-a-dead-first-host.md)
- [Clients talked to whichever job answered at the addresses](client-fills-a-job-of-another-name.md)
- [Collapsing alleles lost sequence that only one haplotype has](collapsing-loses-sequence.md)
- [Copies that differed in their middles passed as one file](copies-that-differ-on-two-hosts-pass-as-one.md)
- [A node that is cut off until after its job has succeeded asks for a retry that cannot work (open)](cut-off-node-asks-for-a-retry-that-cannot-work.md)
- [A counted shard whose spill was damaged was never counted again](damaged-spill-is-never-counted-again.md)
- [A plastid or a plasmid vanished from about 5,000x on, and its errors became contigs](deep-molecule-is-lost.md)
- [A very deep molecule is partly lost if the rate of errors depends strongly on the context (open)](deep-molecule-with-uneven-errors-is-lost.md)
- [Acknowledged batches whose files were deleted went unnoticed, and vanished with the process](deleted-batches-of-an-idle-job-go-unnoticed.md)
- [A result that the user had edited was replaced if the edit kept its size and time](edit-that-keeps-size-and-time-is-not-seen.md)
- [A folder that a cleaner has emptied gets its batches back, but no job resumes from it (open)](emptied-folder-gets-its-batches-back-but-not-its-job.md)
- [An empty file beside its mates, or an empty pipe beside other reads, was accepted](empty-file-of-mates-is-accepted.md)
- [Escapes in a file's name reached the terminal](escapes-reach-the-terminal.md)
- [`evaluate` called a third of a true polyploid falsely duplicated](evaluate-calls-a-subgenome-falsely-duplicated.md)
- [`evaluate` called the true genome 20% complete if the reads were deep or noisy](evaluate-completeness-counts-errors-as-genome.md)
- [Under srun, `evaluate` never used the reads that an assembly had kept](evaluate-under-srun-ignores-the-kept-reads.md)
- [Every node read a large assembly through, where it had no time for that](every-node-reads-a-large-assembly-through.md)
- [The shipped Slurm script ended FAILED after a job with a stream had succeeded](example-script-fails-a-stream-job-without-a-name.md)
- [A failed `stat` left an old sample's scaffolds beside new contigs](failed-stat-leaves-old-scaffolds-beside-new-contigs.md)
- [A failure while `--force` swapped two assemblies deleted both](failure-in-the-swap-loses-both-assemblies.md)
- [FASTA whose lines end in CR alone was one empty read](fasta-with-carriage-returns-is-one-empty-read.md)
- [`--force` and a touched file cost a stream its copies on the nodes that did not name it](force-deletes-acknowledged-batches-of-a-stream.md)
- [`--force` deleted the saved reads of a file that was gone, on the nodes of `--peers` that had not named it](force-deletes-other-nodes-copies-of-a-file-that-is-gone.md)
- [`--force` deleted the saved reads of two pipes that were gone or empty](force-deletes-saved-pipes-that-are-gone.md)
- [`--force` deletes the saved reads of a file that has been edited in its middle](force-deletes-the-batches-of-an-edited-file.md)
- [`--force` deleted the acknowledged batches of another command](force-discards-another-jobs-acknowledged-reads.md)
- [Under srun, the reads that `--force` had set aside were never found again](force-under-srun-strands-the-reads-of-a-file-that-is-gone.md)
- [A forced command with a pipe did not end the run that it was meant to replace](forced-command-with-a-pipe-gets-old-contigs.md)
- [A node with a full disk deleted the acknowledged batches of the job that it had before](full-disk-costs-another-job-its-batches.md)
- [`--genome-size` does not keep three or four close subgenomes apart if they are heterozygous too (open)](genome-size-does-not-settle-close-heterozygous-subgenomes.md)
- [A job that had lost most nodes before it began asked for `--gone`, and then still waited for them](gone-does-not-help-a-job-that-has-not-begun.md)
- [Restarting most nodes after a stream was closed failed the whole job](host-restart-after-closing-fails-the-job.md)
- [Machines with the same name kept both copies of a batch on one of them](hosts-with-one-name-keep-both-copies-on-one.md)
- [The simulator excused failures that it should have caught](judges-excuse-too-much.md)
- [The judges of the fault tests excused breaches of the promise to keep acknowledged reads](judges-excused-other-reads.md)
- [Two junctions with one 64-bit hash were taken for one](junction-fingerprint-collision.md)
- [Kept state with mate pairs served neither `evaluate` nor `--unitigs`](kept-mate-pairs-cannot-be-evaluated.md)
- [Kept state gave the contigs of single reads for files of mates that were gone](kept-state-drops-the-pairs.md)
- [Kept state kept the k that was chosen for another `--haplotypes`](kept-state-ignores-haplotypes.md)
- [A fault in the second join of the pairs gave other contigs](kill-in-the-second-join-gives-other-contigs.md)
- [A job that was killed just after publishing could not be resumed](killed-after-publishing-does-not-resume.md)
- [Large, edited contigs of an old assembly stay in another host's OUT (open)](large-edited-contigs-stay-on-another-host.md)
- [A later client replaced acknowledged reads while their holders were away](later-client-displaces-acknowledged-reads.md)
- [The leader exceeds `--memory` with many nodes and files (open)](leader-exceeds-memory-with-many-nodes-and-files.md)
- [Another user's link above OUT had a private assembly replaced](link-above-out-replaces-another-assembly.md)
- [One link that breaks just as a job with a stream begins can fail the job (open)](link-that-breaks-at-the-start-fails-a-stream-job.md)
- [The files of a `--list` that came from a pipe were left out](list-from-a-pipe-is-dropped.md)
- [A log could go on after the line that says how the command ended](log-goes-on-after-the-error.md)
- [A job of one node acknowledged batches as saved](lone-node-acknowledges-batches-as-saved.md)
- [A long contig takes a node over `--memory` (open)](long-contig-exceeds-memory.md)
- [The loss of the first of two hosts failed a job that had only files](loss-of-first-of-two-hosts-fails-job.md)
- [The loss of the batch script's host is not requeued (open)](loss-of-the-batch-host-is-not-requeued.md)
- [At the least memory, a fault takes nodes over `--memory` (open)](memory-exceeded-after-a-fault.md)
- [`--memory` is exceeded with large batches (open)](memory-exceeded-with-large-batches.md)
- [`--memory` is not kept while reading (open)](memory-limit-is-not-kept-while-reading.md)
- [A job with a stream cannot go on once a file that was cut short has been mended (open)](mended-file-strands-a-streams-reads.md)
- [Batches that were misread from a gzip file were assembled if their holder joined a later reading](misread-batches-return-with-a-late-holder.md)
- [A node that may have missed the end gave up too soon, and asked for a retry that could not work](missed-end-asks-for-a-retry-that-cannot-work.md)
- [A node that was meant for the next sample joined the running job, and exited with 0](next-jobs-node-joins-the-running-job.md)
- [One leftover folder revived a job that had finished](next-sample-exits-0-with-the-last-samples-contigs.md)
- [A late host let the others resume the last sample, and exit with 0](next-sample-gets-an-interrupted-jobs-contigs.md)
- [A node that had given up stayed, and failed beside a finished assembly](node-gives-up-and-stays-until-the-others-publish.md)
- [A node of another job came to lead, and refused all the others](node-of-another-job-ends-the-running-job.md)
- [A node that hangs in a lookup is never left out (open)](node-that-hangs-in-a-lookup-is-never-left-out.md)
- [A node that takes no new connections blocks lookups (open)](node-that-takes-no-new-connections-blocks-lookups.md)
- [Nodes failed after their job had succeeded, though they could have known](nodes-fail-after-the-job-has-succeeded.md)
- [Nodes that cleared one state folder at the same time could leave a folder behind](nodes-that-share-a-state-folder-leave-one-behind.md)
- [Cleaning removes the true variants of a plastid's copies in the nucleus (open)](nuclear-copies-of-a-deep-molecule-lose-their-variants.md)
- [A job split, and published two different assemblies with exit 0](one-empty-disk-splits-a-job.md)
- [One failed listing of the state folder had acknowledged batches deleted](one-failed-listing-discards-acknowledged-batches.md)
- [One full disk failed a job that had a stream](one-full-disk-fails-a-job-with-a-stream.md)
- [A true majority could not go on](one-host-holds-the-whole-sample.md)
- [One node's I/O error while publishing ended the whole job](one-hosts-stale-mount-fails-the-job.md)
- [One lost disk and two pauses stranded acknowledged reads](one-lost-disk-and-pauses-strand-saved-reads.md)
- [One owner gets several times the mean traffic at k=21 (open)](one-owner-gets-several-times-the-mean.md)
- [Copies at one path counted twice if they differed by a byte](one-path-on-two-hosts-counts-twice.md)
- [One failed open let a file count twice](one-read-error-lets-a-file-count-twice.md)
- [One failed read made single reads of two files of mates](one-read-error-unpairs-the-mates.md)
- [One writer of two named pipes can hang the job (open)](one-writer-of-two-pipes-hangs.md)
- [Old contigs that were open in a viewer on NFS failed every later command in that OUT](open-old-contigs-on-nfs-fail-later-commands.md)
- [Other reads with the same size and time passed for the file that had been read](other-reads-of-the-same-size-and-time-are-not-read.md)
- [`--force` replaced an assembly that had been given the name of OUT during the run](out-exchanged-during-the-run-costs-another-assembly.md)
- [Five commands panicked, and `score` overflowed its stack](panics-and-a-stack-overflow.md)
- [`--force --parts` leaves a large, edited `contigs.fa` of the old assembly beside the new parts](parts-leave-large-edited-contigs-beside-them.md)
- [`--parts` on NFS failed with "Stale file handle", attempt after attempt](parts-on-nfs-fail-with-stale-file-handles.md)
- [A job of `--peers` or `srun` that is killed just after publishing does not resume (open)](peers-killed-after-publishing-do-not-resume.md)
- [A pipe could not restore its lost batches if its own node had lost its disk](pipe-cannot-restore-once-its-own-node-has-lost-its-disk.md)
- [A pipe could not supply its lost batches again](pipe-with-lost-batches-cannot-be-supplied-again.md)
- [A power cut could bring back the manifests of a finished job without its batches](power-cut-revives-a-job-that-is-being-cleared-away.md)
- [Notes that were never synced came back empty, and stranded the acknowledged batches](power-cut-under-srun-loses-acknowledged-reads.md)
- [A node that read its manifest while a neighbour deleted it left a folder that blocked the next job](reading-a-manifest-leaves-a-folder-that-blocks-the-next-job.md)
- [The batches of a gzip file that had failed its checksum were assembled once the file was mended](reads-of-a-corrupt-gzip-are-kept.md)
- [A node that was killed as it tidied up revived its finished job](record-of-the-end-is-deleted-before-the-manifest.md)
- [A refused command deleted the secret, without which the saved reads were nobody's](refused-resume-deletes-the-secret.md)
- [One refused `submit` of the wrong file blocked the stream for good](refused-submit-blocks-the-stream.md)
- [A job that Slurm requeued on shifted hosts found none of its acknowledged batches](requeue-on-shifted-hosts-loses-acknowledged-reads.md)
- [A requeued job finished with the reads of one that had been cancelled](requeue-returns-to-the-reads-of-a-cancelled-job.md)
- [A job gave up while a client was restoring its lost batches](restoring-a-stream-is-cut-off-at-the-pause-limit.md)
- [A resume fails if most nodes take longer than the pause limit to check their batches (open)](resume-fails-while-nodes-check-their-batches.md)
- [A resume waits for ever if reading the saved batches hangs on all nodes (open)](resume-waits-for-ever-on-a-hung-disk.md)
- [A name that is used again gives the last sample's contigs if a node's note is damaged](reused-name-passes-once-a-note-is-damaged.md)
- [A name that was used again put the last sample's closed stream into the next one's OUT](reused-name-puts-a-closed-stream-into-another-out.md)
- [A stream's second copy could rot unseen, until one crash lost the batch](second-copy-rots-unseen.md)
- [On NFS a second host deleted the reads of a running job, whose locks did not reach it](second-host-on-nfs-deletes-a-running-jobs-reads.md)
- [A sick host is sometimes left out late, or costs an epoch between sound ones (open)](sick-host-is-left-out-late.md)
- [`simulate` left the shards of an earlier genome among its reads](simulate-mixes-shards-of-two-genomes.md)
- [`--single` was no part of the job](single-is-ignored-for-streams.md)
- [If OUT took over 48 s to sync, the job could never finish](slow-sync-of-out-never-finishes.md)
- [Five statements of the guide were false, and amounts that are too low were not labelled](small-false-statements-of-the-guide.md)
- [Sound compressed files were called corrupt](sound-compressed-files-are-called-corrupt.md)
- [A task of srun that was run again in its step exited with 0 at once](srun-task-that-is-run-again-exits-0-without-contigs.md)
- [One attempt with another number of tasks lost the acknowledged reads of a job of srun](srun-with-other-task-count-loses-acknowledged-reads.md)
- [Standard input was opened anew](standard-input-is-opened-again.md)
- [One stranger's handshakes made a job fail](stranger-stalls-a-job-with-handshakes.md)
- [A job of srun gave up its stream while a task was absent that might have had it](stream-is-given-up-while-a-task-is-absent.md)
- [`submit` took one file as both mates, and every read counted twice](submit-takes-one-file-as-both-mates.md)
- [A client that was started with its resumed job dialled the ports of the last run](submit-to-a-resumed-job-dials-the-old-ports.md)
- [A job's success deleted the acknowledged batches of another with the same mark](success-deletes-another-jobs-acknowledged-batches.md)
- [A new job's success deleted the batches of one whose manifests were all damaged](success-deletes-batches-whose-manifests-are-damaged.md)
- [A node could report success while the swap could still be undone](success-is-reported-while-the-swap-can-be-undone.md)
- [A job that succeeded could leave a folder that blocked the next job](success-leaves-a-folder-that-blocks-the-next-job.md)
- [Success deleted the saved reads of a stream while the contigs were on one host only](success-leaves-the-contigs-on-one-host.md)
- [A member with a full disk forgot what it had bound, and the next team took other reads](supplier-forgets-acknowledged-batches.md)
- [A job that read a pipe failed when it woke from a suspension](suspended-job-with-a-pipe-fails.md)
- [A damaged byte, or zeros, were published in `contigs.fa`](text-from-other-hosts-is-not-read-back.md)
- [Part of a stretch at 6x is lost in a hexaploid or from single reads, and the completeness is too high (open)](thin-stretches-are-still-partly-lost.md)
- [Thinly read stretches were dropped, and the completeness did not show it](thin-stretches-dropped-yet-completeness-is-100.md)
- [BGZF that was cut between two blocks passed for whole](truncated-bgzf-is-taken-as-complete.md)
- [A tetraploid lost a subgenome with no warning, and its true size did not bring it back](uneven-subgenomes-collapsed-silently.md)
- [A diploid that is unevenly 2% heterozygous is now written twice (open)](unevenly-heterozygous-diploid-is-written-twice.md)
- [An input that could not be looked at counted as gone, and got the last sample's contigs](unreadable-input-gets-the-old-samples-contigs.md)
- [Where a molecule at 10,000x or more has most of the reads, the completeness and the estimates are false (open)](very-deep-reads-give-false-figures.md)
- [Subgenomes over 2% apart are collapsed if their differences crowd into a small part of the genome (open)](very-uneven-subgenomes-are-collapsed.md)
- [Other reads block the restoring of a closed stream that has lost every batch (open)](wrong-pipe-blocks-the-restoring-of-a-closed-stream.md)
