# The bugs

One file for each bug: how it showed, what caused it, how it was fixed, which test shows it and what the fix costs.
Each says who found it. About half were found at commit 9a3407d by reviewers, who read the code against [the numbered promises](../../tests/numbered-promises.md) and then
aimed at it. A name such as `inputs/list-from-a-pipe-is-dropped` is that of a reviewer's script. Those of the bugs that are fixed are
not in this repository, since the tests have taken their place.

- [A spare on each side split a stream job of two hosts](a-spare-on-each-side-splits-a-stream-job.md)
- [Adapters on long reads cut sound contigs](adapters-on-long-reads-cut-sound-contigs.md)
- [CRAM from htsjdk was refused, and the advice gave a truncated file](advice-for-cram-without-md5-ruins-the-file.md)
- [The advised `seqkit pair` pairs no read](advised-seqkit-command-pairs-no-read.md)
- [The alternates of an inbred are a seventh of it, and stand for twice their length](alternates-of-an-inbred-are-a-seventh-of-it.md)
- [A million pairs of one amplicon did not finish in the least memory, and exceeded it](amplicon-never-finishes-in-the-least-memory.md)
- [CRAM of the archive profile stops a started job for memory](archive-cram-stops-a-started-job-for-memory.md)
- [Archived long reads took a sound table out of the matrix](archived-long-reads-take-a-sound-table-out-of-the-matrix.md)
- [An array of many units at the end of a chromosome was called a circular organelle](array-at-the-end-of-a-chromosome-is-called-circular.md)
- [An array of telomeric units within a chromosome breaks it](array-of-telomeric-units-breaks-each-chromosome.md)
- [An array of twelve units was again written as one](array-of-twelve-units-is-again-written-as-one.md)
- [An assembly in FASTQ, or thin HiFi reads, lost the k-mers that they have once](assembly-in-fastq-passes-for-reads.md)
- [An assembly that is named after its reads passes for reads](assembly-named-after-its-reads-passes-for-reads.md)
- [The assembly of a named job was judged by the last sample's kept reads](assembly-of-a-named-job-is-judged-by-the-last-samples-reads.md)
- [After `gzip contigs.fa`, the rest of an assembly was replaced without `--force`](assembly-without-contigs-fa-is-replaced-without-force.md)
- [An attempt on the last host left the state of the job behind](attempt-on-the-last-host-leaves-the-state-behind.md)
- [Backups went to a `/var/tmp` that did not last](backups-go-to-a-var-tmp-that-does-not-last.md)
- [A bacterium that is four times as deep at its origin gets half of its size, and is called a mixture](bacterium-that-is-deep-at-its-origin-gets-half-its-size.md)
- [A bad block in one host's copy fails a job of two](bad-block-in-one-hosts-copy-fails-a-job-of-two.md)
- [Two bad sectors stopped a job with an open stream for good](bad-sectors-stop-a-job-with-an-open-stream.md)
- [Copies of one BAM file count twice](bam-copies-at-one-path-count-twice.md)
- [BAM of no bytes passes as a lane](bam-of-no-bytes-passes-as-a-lane.md)
- [A lone BAM of pairs and long reads gave other contigs than the reference](bam-of-pairs-and-long-reads-differs-from-the-reference.md)
- [BAM with repeated names passes or fails by its order](bam-with-repeated-names-passes-by-its-order.md)
- [The example for Slurm was not requeued if its batch host was marked as down, or was lost with the next two](batch-host-that-is-marked-down-is-not-requeued.md)
- [`submit` acknowledged batches that one node held, or none](batch-is-acknowledged-after-its-holders-have-died.md)
- [While one of two racks was away, batches were acknowledged in the other](batches-are-acknowledged-in-one-rack.md)
- [Batches were acknowledged into files that had been deleted](batches-are-acknowledged-into-deleted-files.md)
- [Batches that a job read from its backups were never put back into OUT](batches-from-the-backups-are-not-put-back.md)
- [The batches of a full host's file had one copy](batches-of-a-full-hosts-file-have-one-copy.md)
- [The whole files of Illumina's `bcl2fastq` were refused as cut short (open in part)](bgzf-from-bcl2fastq-is-refused.md)
- [A host that had come back blank and cut off acknowledged `stop`, and the job served on](blank-nodes-acknowledge-a-stop-while-the-job-serves-on.md)
- [Blank nodes that name no stream acknowledged `stop`, while the job took reads elsewhere](blank-nodes-that-name-no-stream-acknowledge-a-stop.md)
- [A peer without its folder let kept reads replace a result of other reads](blank-peer-lets-kept-reads-replace-another-result.md)
- [A log that nobody read failed the job](blocked-log-fails-the-job.md)
- [Two haplotypes in one file hide each other](both-haplotypes-hide-each-other.md)
- [Ribosomal arrays, very long reads and piped Hi-C exceed the least memory](buckets-of-hifi-reads-and-piped-hi-c-exceed-memory.md)
- [Cached attributes let `check` pass edited reads](cached-attributes-let-check-pass-edited-reads.md)
- [A cancelled job of `srun` left one host as its last team](cancelled-job-leaves-one-host-as-its-last-team.md)
- [Errors of a deep molecule that follow each other made false contigs](chains-of-errors-of-a-deep-molecule-make-contigs.md)
- [A file that changed while it was read ended the job with 75, and another `--batch-size` was called a changed file](changed-file-asks-for-a-retry-that-cannot-work.md)
- [The chart of depth against GC was in counts of k-mers](chart-of-depth-is-not-in-the-depth-of-the-table.md)
- [`check` could not judge an evaluation](check-cannot-judge-an-evaluation.md)
- [`check` failed for a peer that named no Hi-C](check-failed-for-a-peer-that-named-no-hi-c.md)
- [`check` failed for a relative that had only been touched](check-failed-for-a-touched-relative.md)
- [`thresh check` refused a whole result after a command for another result had failed](check-fails-after-a-command-for-another-result.md)
- [After `evaluate` on kept pairs, `check` failed for every node of `--peers` but the publisher](check-fails-for-other-nodes-after-evaluating-kept-pairs.md)
- [`check` never passed an evaluation beside a spare copy of a part that was short](check-never-passes-beside-a-short-copy-of-a-part.md)
- [`check` never passed an evaluation on a host whose only copy of a part was short](check-never-passes-on-the-host-of-a-short-part.md)
- [`check` passed the old result after `--force` had failed for a missing assembly](check-passed-after-force-failed-for-a-missing-assembly.md)
- [`check` passed a copied evaluation though every part had been edited](check-passes-a-copied-evaluation-of-edited-parts.md)
- [`check` passed an evaluation whose parts had changed in size](check-passes-a-part-that-has-changed-its-size.md)
- [`thresh check` passed an earlier sample's contigs within one Slurm job](check-passes-an-earlier-sample-in-one-slurm-job.md)
- [`check` passed an evaluation of an assembly whose parts had changed since](check-passes-an-evaluation-whose-parts-have-changed.md)
- [`check` passed an evaluation though every part had since been edited](check-passes-though-every-part-has-been-edited.md)
- [`thresh check` passed a shared OUT that had lost all parts of two hosts](check-passes-though-parts-are-gone.md)
- [Under `--peers`, `thresh check` knew only the reads of the node that had published](check-under-peers-passes-an-earlier-sample.md)
- [Checkpoints of different stages could have one version](checkpoints-of-two-stages-have-one-version.md)
- [A chromosome ended a job that had the memory it was told to take](chromosome-ends-a-started-job.md)
- [The chromosomes of Hi-C are not longest first](chromosomes-are-not-longest-first.md)
- [Chromosomes that the contigs have fused at their telomeres stay uncut](chromosomes-fused-at-their-telomeres-stay-uncut.md)
- [A cleaner cost a job batches that its nodes could still read](cleaner-during-a-submit-loses-acknowledged-batches.md)
- [A cleaner in OUT let a requeued job take other reads](cleaner-in-out-lets-a-requeued-job-take-other-reads.md)
- [On NFS, batches were acknowledged into deleted files](cleaner-on-nfs-lets-batches-be-acknowledged-into-deleted-files.md)
- [A running client did not follow a job that Slurm had requeued](client-does-not-follow-a-job-under-slurm.md)
- [A running client did not follow its job to other addresses](client-does-not-follow-its-job-to-other-addresses.md)
- [A client did not get past a dead first host with many nodes](client-does-not-get-past-a-dead-first-host.md)
- [Clients talked to whichever job answered at the addresses](client-fills-a-job-of-another-name.md)
- [A client that was started with its job gave up after three seconds](client-gives-a-starting-job-only-three-seconds.md)
- [A client with the right reads was refused for a closing that it had not seen](client-is-refused-for-a-closing-that-it-has-not-seen.md)
- [With 992 of 1,000 nodes silent, a client did not find the job in 20 s](client-is-slow-to-find-the-last-few-nodes.md)
- [A client was stuck on a replaced host that was back](client-is-stuck-on-a-replaced-host.md)
- [A client that reached only one node never tried it as a relay](client-never-tries-the-one-relay-that-works.md)
- [A client that was given a copy of OUT talked to the job in the original](client-of-a-copied-out-talks-to-the-original-job.md)
- [The client of a local job ignored the OUT that it was given beside `--state-dir`](client-of-a-local-job-ignores-its-out.md)
- [A client of a snapshot of OUT fed the original job](client-of-a-snapshot-of-out-feeds-the-original-job.md)
- [If a name was used again, the next sample's client filled the last job, though it was given another OUT](client-of-another-out-fills-the-last-job-of-its-name.md)
- [A client that reached only one node found it as a relay too slowly](client-seeks-its-relay-too-slowly.md)
- [A client that reached only a node with a full disk was not served](client-that-reaches-only-a-full-node-is-not-served.md)
- [A client that listed only some of the peers acknowledged batches that other reads could displace](client-with-a-short-list-of-peers-acknowledges-unbound-batches.md)
- [If a name was used again, a client with only a `--state-dir` still filled the last job](client-with-a-state-dir-fills-the-last-job-of-its-name.md)
- [A client with the `--state-dir` of a job of `srun` found no job](client-with-the-state-dir-of-srun-finds-no-job.md)
- [Three merged copies got the size of 1.2](close-hexaploid-gets-a-size-of-neither-reading.md)
- [Close haplotypes beside distant and homozygous ones are written twice](close-hifi-haplotypes-beside-distant-ones-are-written-twice.md)
- [Close subgenomes got half or twice their size, with no warning of doubt](close-subgenomes-get-a-wrong-size-in-silence.md)
- [A closed stream acknowledged other reads while the only node that knew it was left out](closed-stream-acknowledges-other-reads.md)
- [A closed stream acknowledged other reads while its list could not be read](closed-stream-says-saved-for-other-reads.md)
- [Collapsing alleles lost sequence that only one haplotype has](collapsing-loses-sequence.md)
- [A colleague could keep a job waiting where there are no hard links](colleague-takes-all-turns-without-hard-links.md)
- [A colleague's contigs beside parts passed the check](colleagues-contigs-beside-parts-pass-the-check.md)
- [A colleague's job blocked a shared state folder in containers](colleagues-job-blocks-a-shared-state-folder-in-containers.md)
- [In a container, a colleague's link passed for root's](colleagues-link-is-followed-in-a-container.md)
- [A colleague's list named the user's private reads](colleagues-list-names-private-reads.md)
- [After `gzip contigs.fa`, another sample's kept reads replaced the result](compressed-contigs-let-another-samples-reads-in.md)
- [Concatenated mates were single reads without a warning](concatenated-mates-are-single-reads-without-a-warning.md)
- [The contacts of deep Hi-C exceed `--memory`](contacts-of-deep-hi-c-exceed-memory.md)
- [A container refused the user's reads behind the site's link](container-refuses-own-reads-behind-the-sites-link.md)
- [A contaminant at nearly half of the genome's depth is counted as genome](contaminant-near-half-depth-counts-as-genome.md)
- [A contig that Hi-C turns or moves is not listed as unlike the relative](contig-that-hi-c-turns-or-moves-is-not-unlike-the-relative.md)
- [A copied lane filled the matrix with errors](copied-lane-fills-the-matrix-with-errors-and-has-no-warning-code.md)
- [The copier asked only the dead nodes of a lost rack](copier-asks-only-the-dead-nodes-of-a-lost-rack.md)
- [After a rack's short absence, both copies of a batch stayed in the other](copies-stay-in-one-rack.md)
- [Copies that differed in their middles passed as one file](copies-that-differ-on-two-hosts-pass-as-one.md)
- [A file of three records counts beside its grown copy](copy-of-three-records-counts-beside-its-grown-copy.md)
- [`submit` did not check a compressed file that was its standard input](corrupt-gzip-file-on-standard-input-spoils-the-stream.md)
- [Corrupt gzip in a pipe spoilt its stream](corrupt-gzip-in-a-pipe-spoils-the-stream.md)
- [`count` accepts a cut or foreign file of mates](count-accepts-a-cut-or-foreign-file-of-mates.md)
- [`count` and `evaluate` delete the only copy of kept reads](count-deletes-kept-reads-whose-file-is-gone.md)
- [CRAM at a URL was fetched four to six times](cram-at-a-url-is-fetched-many-times.md)
- [CRAM loses the read groups that its header lacks](cram-loses-read-groups-that-its-header-lacks.md)
- [CRAM of a draft genome exceeds `--memory`](cram-of-a-draft-genome-exceeds-memory.md)
- [Adding `cram_reference` to the workflow redid the samples that have no CRAM](cram-reference-redoes-every-sample.md)
- [CRAM whose slice spans no base was called damaged](cram-whose-slice-spans-no-base-is-called-damaged.md)
- [CRAM whose bases are absent is read as N](cram-with-absent-bases-is-read-as-n.md)
- [CRAM 3.1 with all 256 values in a packed block is called damaged](cram-with-all-values-in-a-packed-block-is-called-damaged.md)
- [CRAM with an empty read is called damaged](cram-with-an-empty-read-is-called-damaged.md)
- [CRAM 3.1 with zeros in its names is refused](cram-with-zeros-in-its-names-is-refused.md)
- [CRAM without MD5 takes a wrong reference](cram-without-md5-takes-a-wrong-reference-in-silence.md)
- [CRAM with `lossy_names` and numbered reads is refused](cram-without-names-is-refused.md)
- [One crash loses acknowledged reads where the site wipes scratch space](crash-of-the-scripts-host-loses-acknowledged-reads.md)
- [A step that left two folders of a single host unread was not refused](crowded-host-is-not-refused-if-the-job-once-had-another.md)
- [A crumb takes the name of a chromosome](crumb-takes-the-name-of-a-chromosome.md)
- [A cut at an old gap leaves scaffolds that end in N](cut-at-an-old-gap-leaves-scaffolds-that-end-in-n.md)
- [A copy that was cut short hid two whole folders](cut-copy-hides-whole-folders.md)
- [CRAM without a container, and cut pzstd and xz, pass as whole](cut-cram-pzstd-and-xz-pass-as-whole.md)
- [A fetch into a shared state folder that was cut short blocked every resume](cut-fetch-blocks-every-resume.md)
- [A move that was cut short left the saved reads on the hosts](cut-move-leaves-the-reads-on-the-hosts.md)
- [A node that is cut off until after its job has succeeded asks for one retry that cannot work (open)](cut-off-node-asks-for-a-retry-that-cannot-work.md)
- [A node publishes into the next sample's OUT](cut-off-node-publishes-the-last-sample-into-the-next-out.md)
- [A damaged or restored OUT overruled sound backups](damaged-out-is-copied-over-the-sound-backups.md)
- [A damaged receipt made `check` panic](damaged-receipt-makes-check-panic.md)
- [A counted shard whose spill was damaged was never counted again](damaged-spill-is-never-counted-again.md)
- [A flipped bit in the spill of far mates changes the counts](damaged-spill-of-bam-mates-changes-counts.md)
- [A damaged spill of the sample was never made again](damaged-spill-of-the-sample-is-never-made-again.md)
- [A dash was not standard input for `dump` and `matrix`](dash-is-not-standard-input-for-dump-and-matrix.md)
- [`-` is not standard input for `--list` and `query --fasta`](dash-is-not-standard-input-for-lists-and-lookups.md)
- [The judge forbade a deaf member of a team of two to go on alone](deaf-member-of-two-blames-the-other.md)
- [A deep amplicon is written hundreds of times](deep-amplicon-is-written-hundreds-of-times.md)
- [A deep genome that was read alone had its lone errors as contigs again](deep-genome-has-its-lone-errors-as-contigs-again.md)
- [Deep Hi-C leaves a misjoin at a repeat uncut](deep-hi-c-leaves-a-misjoin-at-a-repeat-uncut.md)
- [A deep genome beside a thinner one is in no file](deep-hifi-genome-beside-a-thinner-one-is-in-no-file.md)
- [An enriched locus of long reads exceeded the memory](deep-locus-of-long-reads-exceeds-memory.md)
- [A quarter of a deep molecule in two variants was in no file](deep-molecule-in-two-variants-is-lost.md)
- [A plastid or a plasmid vanished from about 5,000x on, and its errors became contigs](deep-molecule-is-lost.md)
- [A very deep molecule was partly lost if the rate of errors depended strongly on the context](deep-molecule-with-uneven-errors-is-lost.md)
- [An array of three short units loses one, however deeply it is read (open in part)](deeply-read-array-of-short-units-loses-a-copy.md)
- [Acknowledged batches whose files were deleted went unnoticed, and vanished with the process](deleted-batches-of-an-idle-job-go-unnoticed.md)
- [A descriptor of a partly read file is read from its start](descriptor-of-a-partly-read-file-is-read-from-its-start.md)
- [A differing copy of a file passes if its host is lost (open)](differing-copy-passes-if-its-host-is-lost.md)
- [A diploid beside a contaminant was written twice (open in part)](diploid-beside-a-contaminant-is-written-twice.md)
- [The check for disk under `--peers` was too lenient, and `plan` named too little](disk-for-a-job-is-underestimated.md)
- [A node that had joined without its state disk left the manifest of a finished job](diskless-node-leaves-the-manifest-of-a-finished-job.md)
- [Two ditto marks swallowed a row whose table was missing](ditto-marks-swallow-a-row-whose-table-is-missing.md)
- [Dropped batches come back after a restart](dropped-batches-of-a-rewritten-bam-count-again.md)
- [`dump --seqs` printed no name after a space](dump-prints-no-name-after-a-space.md)
- [`dump` refused a table after a kill amid its replacement](dump-refuses-a-table-after-a-killed-swap.md)
- [`dump --seqs` printed false zeros if its matrix was replaced](dump-seqs-answers-wrongly-if-the-matrix-is-replaced-meanwhile.md)
- [`dump` printed wrong values of a damaged table](dump-seqs-prints-wrong-values-of-a-damaged-table.md)
- [A much duplicated inbred genome was taken for a diploid](duplicated-genome-is-called-diploid-and-misjoined.md)
- [A result that the user had edited was replaced if the edit kept its size and time](edit-that-keeps-size-and-time-is-not-seen.md)
- [An edited file passed if its node was lost before it had compared it](edited-file-passes-if-its-host-is-lost-while-comparing.md)
- [Parts that the user had edited or gathered were deleted](edited-or-gathered-parts-are-deleted.md)
- [Edited parts without their manifest were still deleted after `chmod`](edited-parts-without-a-manifest-are-deleted-after-chmod.md)
- [A folder that a cleaner had emptied got its batches back, but no job resumed from it](emptied-folder-gets-its-batches-back-but-not-its-job.md)
- [An empty file beside its mates, or an empty pipe beside other reads, was accepted](empty-file-of-mates-is-accepted.md)
- [An empty environment variable made every command fail](empty-variable-is-refused.md)
- [Ends in two copies of a short repeat are joined](ends-in-two-copies-of-a-short-repeat-are-joined.md)
- [The true ends of a linear plasmid were taken for errors, and left the contigs](ends-of-a-linear-plasmid-are-taken-for-errors.md)
- [The ends of linear molecules are in no file](ends-of-linear-molecules-are-in-no-file.md)
- [An epoch waited for a read that hung in the background](epoch-waits-for-a-read-that-hangs-in-the-background.md)
- [Equal HiFi reads falsify the depth](equal-hifi-reads-falsify-the-depth.md)
- [Frequent errors cut a deep molecule that has copies in the nucleus (open in part)](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md)
- [Errors of a deep and noisy molecule could still make short contigs](errors-of-a-deep-molecule-still-make-short-contigs.md)
- [The errors of contaminated long reads counted as present](errors-of-contaminated-long-reads-now-count-as-present.md)
- [Escapes in a file's name reached the terminal](escapes-reach-the-terminal.md)
- [`evaluate` called a third of a true polyploid falsely duplicated](evaluate-calls-a-subgenome-falsely-duplicated.md)
- [`evaluate` called the true genome 20% complete if the reads were deep or noisy](evaluate-completeness-counts-errors-as-genome.md)
- [`evaluate` counted adapter dimers towards the size](evaluate-counts-adapter-dimers-towards-the-size.md)
- [`evaluate` counted a deep molecule's errors as missing genome if they were as frequent as its k-mers](evaluate-counts-errors-that-are-as-deep-as-the-genome.md)
- [`evaluate` counted the assembly among its own reads](evaluate-counts-the-assembly-among-its-own-reads.md)
- [`evaluate` counted the true copy of a triplication as false](evaluate-counts-the-true-copy-of-a-triplication-as-false.md)
- [`evaluate` exceeded `--memory` by the window of an assembly in `zstd --long`](evaluate-exceeds-memory-with-a-long-zstd-window.md)
- [`evaluate` did not flag an unpurged diploid, and had no way to settle its doubt](evaluate-has-no-way-to-settle-the-ploidy.md)
- [`evaluate` took the true variants of a young repeat for errors, and no longer counted them as missing](evaluate-hid-the-missing-variants-of-a-young-repeat.md)
- [`evaluate` called an assembly complete that lacked a thin nucleus, even if the size was given](evaluate-ignored-the-size-of-a-thin-nucleus.md)
- [`evaluate --force` into a used OUT judged by the last sample's kept reads](evaluate-into-a-used-out-takes-the-last-samples-reads.md)
- [`evaluate` lowered its threshold to a trace of other DNA or into uneven errors, and lost a true warning](evaluate-lowered-its-threshold-to-a-trace.md)
- [Among repeats, the QV is too high and the amounts are too low (open)](evaluate-misses-flaws-among-repeats.md)
- [`evaluate` under `--peers` exceeded the least `--memory` by a tenth](evaluate-on-peers-exceeds-the-least-memory.md)
- [`evaluate` overlooked a lost or doubled subgenome](evaluate-overlooks-a-lost-or-doubled-subgenome.md)
- [`evaluate` still called a molecule complete that lacked a small thin nucleus, even with the true size](evaluate-still-calls-a-molecule-complete-with-the-true-size.md)
- [`evaluate` takes the miscounted runs of HiFi reads for missing sequence (open)](evaluate-takes-miscounted-runs-of-hifi-reads-for-missing-sequence.md)
- [`evaluate` took the second file of a pattern for reads](evaluate-takes-the-second-haplotype-of-a-glob-for-reads.md)
- [Under srun, `evaluate` never used the reads that an assembly had kept](evaluate-under-srun-ignores-the-kept-reads.md)
- [Under srun, `evaluate` did not find kept reads that another sample had set aside](evaluate-under-srun-misses-kept-reads-that-wait.md)
- [Under srun, `evaluate` judged an assembly by an earlier sample's kept reads](evaluate-under-srun-takes-an-earlier-samples-kept-reads.md)
- [`evaluate` warns that a QV of 99 is too low](evaluate-warns-that-a-qv-of-99-is-too-low.md)
- [Every node read a large assembly through, where it had no time for that](every-node-reads-a-large-assembly-through.md)
- [The example script failed a forced job that had a run id of the user's](example-script-fails-a-forced-job-with-its-own-run-id.md)
- [The example for Slurm failed after its job had succeeded, under `sbatch --export`](example-script-fails-a-stream-job-under-export-none.md)
- [The shipped Slurm script ended FAILED after a job with a stream had succeeded](example-script-fails-a-stream-job-without-a-name.md)
- [The example script failed a sound job beside an earlier job's mark](example-script-fails-beside-an-old-serving-mark.md)
- [The example script ran a job again that had been stopped in a full OUT](example-script-runs-a-job-again-that-was-stopped-in-a-full-out.md)
- [A stopped job is run again, or finished by a node that was cut off](example-script-runs-a-stopped-job-again.md)
- [The example script could send SIGTERM to an unrelated process](example-script-signals-a-stale-process-number.md)
- [One failed look at a file unpaired its mates](failed-look-at-a-file-unpairs-the-mates.md)
- [A move for which OUT had no room filled it, and blocked the job](failed-move-fills-out.md)
- [A failed `stat` left an old sample's scaffolds beside new contigs](failed-stat-leaves-old-scaffolds-beside-new-contigs.md)
- [A disk that failed as its node started gave exit code 1](failing-disk-at-the-start-asks-for-no-retry.md)
- [One error of a disk made `matrix` exit with 1](failing-disk-refuses-a-matrix.md)
- [A failing disk under a group's names asked for no retry](failing-disk-under-a-groups-names-asks-for-no-retry.md)
- [A node exited with 75 though its job had just put the contigs in its OUT](failing-node-misses-a-success-while-it-stays.md)
- [An `scontrol` that failed made a task ignore `srun --mem` without a word](failing-scontrol-hides-the-memory-of-a-step-without-a-word.md)
- [A failure while `--force` swapped two assemblies deleted both](failure-in-the-swap-loses-both-assemblies.md)
- [The failure of a writer that had started thresh was missed](failure-of-a-writer-that-started-thresh-is-missed.md)
- [Haplotypes that are far apart are both in the contigs (open)](far-hifi-haplotypes-are-both-in-the-contigs.md)
- [FASTA that is cut in mid-line is assembled (open in part)](fasta-cut-in-mid-line-is-assembled.md)
- [With reads in FASTA and a small k, nodes exceeded the least `--memory`](fasta-reads-at-a-small-k-exceed-the-least-memory.md)
- [FASTA whose lines end in CR alone was one empty read](fasta-with-carriage-returns-is-one-empty-read.md)
- [A job that had waited for lost reads ended with its latest fault as the reason](fault-hides-what-a-paused-job-lacks.md)
- [Two to four whole chromosomes are fused into one](few-whole-chromosomes-are-fused-into-one.md)
- [Two files that share a later lane counted it twice (open in part)](files-that-share-a-later-lane-count-it-twice.md)
- [A finished OUT gave 75 if one host was new](finished-out-gives-75-if-one-host-is-new.md)
- [A command gets the stream that another OUT's command has filled](first-command-gets-the-stream-of-another-out.md)
- [A folder in a bucket passed as a file without reads](folder-in-a-bucket-passes-as-an-empty-lane.md)
- [A node that could not read its batches counted as having its state, and its folder was deleted](folder-whose-batches-could-not-be-read-is-still-deleted.md)
- [`--force` and a `chmod` made a resumed job drop the saved reads of a lost host](force-and-touched-files-drop-a-lost-hosts-reads.md)
- [`--force` could not scaffold by a relative after Hi-C had failed](force-could-not-scaffold-by-a-relative-after-hi-c.md)
- [`--force` and a touched file cost a stream its copies on the nodes that did not name it](force-deletes-acknowledged-batches-of-a-stream.md)
- [`--force` deletes the only readable copy of a CRAM file](force-deletes-kept-reads-of-cram-without-its-reference.md)
- [`--force` deleted the saved reads of a file that was gone, on the nodes of `--peers` that had not named it](force-deletes-other-nodes-copies-of-a-file-that-is-gone.md)
- [`--force` deleted the saved reads of two pipes that were gone or empty](force-deletes-saved-pipes-that-are-gone.md)
- [`--force` deletes the saved reads of a file that has been edited in its middle](force-deletes-the-batches-of-an-edited-file.md)
- [`--force` deleted the acknowledged batches of another command](force-discards-another-jobs-acknowledged-reads.md)
- [`--force` no longer freed a peer's disk that the last job filled](force-does-not-free-a-full-disk-of-peers.md)
- [`--force` replaces what the job reads](force-replaces-the-reference-of-its-own-cram.md)
- [Under srun, the reads that `--force` had set aside were never found again](force-under-srun-strands-the-reads-of-a-file-that-is-gone.md)
- [`--force` was refused under `--peers` if the job had a relative](force-was-refused-under-peers-with-a-relative.md)
- [`assemble --force` replaced a finished assembly with an earlier sample's](forced-assembly-is-replaced-by-an-earlier-samples.md)
- [A forced command with a pipe did not end the run that it was meant to replace](forced-command-with-a-pipe-gets-old-contigs.md)
- [A forced node exited with 0 and the contigs of the old reads](forced-node-takes-the-old-contigs-for-its-success.md)
- [`--force` over kept state disowned the old `steps.tsv`](forced-run-disowned-the-old-steps-file.md)
- [A job of `--peers` with `--force` and a stream waited for a new client if it was killed just after its success](forced-stream-job-that-was-killed-after-publishing-waits.md)
- [A forged result passed the check where all can write](forged-result-passes-where-all-can-write.md)
- [A fork of three branches had no best one](fork-of-three-branches-has-no-best.md)
- [A very fragmented assembly passed for reads](fragmented-assembly-passes-for-reads.md)
- [A frozen task keeps a job with a stream from resuming](frozen-task-keeps-a-stream-job-from-resuming.md)
- [With one full disk and one old disk, other reads replaced acknowledged ones, whose intact copy was then deleted (open in part)](full-disk-and-old-disk-lose-acknowledged-reads.md)
- [A node with a full disk deleted the acknowledged batches of the job that it had before](full-disk-costs-another-job-its-batches.md)
- [A full disk fails a job whose host has a BAM file](full-disk-fails-a-job-whose-host-has-a-bam.md)
- [A full disk silences a refusal](full-disk-silences-the-refusal-of-another-samples-reads.md)
- [A full disk under another rank let other reads in](full-disk-under-another-rank-lets-other-reads-in.md)
- [One full disk without bindings stopped a resumed job with an open stream](full-disk-without-bindings-stops-a-resumed-job.md)
- [A job of two nodes failed if the OUT of the first was full, though the second had room](full-out-fails-a-job-of-two-nodes.md)
- [A job failed because the OUT of rank 0, or of one holder of parts, was full, though other hosts had room](full-out-of-one-host-fails-the-job.md)
- [A job failed because the host of the second copy of its results had no room, though a third had](full-out-of-the-second-copy-fails-the-job.md)
- [Nine tenths of a genome were lost when the errors of a deep molecule hid its peak](genome-is-lost-under-the-errors-of-a-deep-molecule.md)
- [`--genome-size` did not keep three or four close subgenomes apart if they were heterozygous too](genome-size-does-not-settle-close-heterozygous-subgenomes.md)
- [A glob after `--long-reads` kept HiFi reads from being assembled by their overlaps](glob-after-long-reads-skips-the-overlaps.md)
- [A job that had lost most nodes before it began asked for `--gone`, and then still waited for them](gone-does-not-help-a-job-that-has-not-begun.md)
- [Once a forced job had lost a node for good, no other could be restarted, even with `--gone`](gone-does-not-let-a-forced-node-rejoin.md)
- [A job was not resumed without one of two files that were only named like mates](gone-file-named-like-a-mate-is-not-resumed.md)
- [`--gone` lets the old reads of an edited file pass](gone-host-lets-the-old-reads-of-an-edited-file-pass.md)
- [`--gone` did not resume a job whose stream only the absent node had named](gone-node-takes-its-stream-along.md)
- [The `--gone` of a node that stood by never lapsed](gone-of-a-node-that-stands-by-never-lapses.md)
- [`--gone` on one node did not end the wait for a lost node that was comparing its pipe](gone-on-one-node-does-not-end-the-wait-for-a-pipe.md)
- [A guest's link borrowed the group of its folder](guests-link-borrows-the-group-of-its-folder.md)
- [A batch that a host had handed over kept one copy for good](handed-over-batch-keeps-one-copy.md)
- [`--haplotypes keep` left out many alleles (open in part)](haplotypes-keep-leaves-out-many-alleles.md)
- [`--haplotypes keep` lacked more alleles of a thin sample after its fix](haplotypes-keep-now-lacks-more-alleles.md)
- [`--haplotypes keep` writes the plastid twice, and errors as contigs](haplotypes-keep-writes-the-plastid-twice.md)
- [The first reads of a file were refused as cut under `pipefail`](head-in-a-substitution-is-refused-under-pipefail.md)
- [Every task of a heterogeneous job took the memory of its first component](heterogeneous-job-takes-the-memory-of-its-first-component.md)
- [Heterozygous polyploids were miscounted, some although their true size was given](heterozygous-polyploids-are-miscounted-despite-their-size.md)
- [Hi-C in BAM was told to go among the ordinary reads](hi-c-in-bam-gets-harmful-advice.md)
- [Two chromosomes are joined where one arm of a fork is removed](hifi-chromosomes-are-joined-where-one-arm-of-a-fork-is-removed.md)
- [A diploid is written twice beside a contaminant, sex chromosomes or distant haplotypes](hifi-diploid-is-written-twice-beside-other-sequence.md)
- [A HiFi draft can outgrow its places](hifi-draft-outgrows-its-places.md)
- [A haplotype in a bubble within a bubble is in no file](hifi-haplotype-in-a-bubble-within-a-bubble-is-in-no-file.md)
- [A read that turns round at a telomere folds the contig back](hifi-read-that-turns-round-folds-the-contig-back.md)
- [Reads of uneven length decide forks at long repeats](hifi-reads-of-uneven-length-decide-forks.md)
- [High scores in BAM were taken for Phred+64](high-scores-in-bam-are-taken-for-phred-64.md)
- [A homozygous chromosome is flagged as an organelle](homozygous-hifi-chromosome-is-flagged-as-an-organelle.md)
- [A host kept the contigs that its job had made of other reads](host-keeps-its-jobs-contigs-of-other-reads.md)
- [A host that died before the first `srun` failed the job](host-lost-as-the-script-begins-fails-the-job.md)
- [A host with several nodes that lost large packets could still fail the job](host-of-two-nodes-that-loses-large-packets-fails-the-job.md)
- [Restarting most nodes after a stream was closed failed the whole job](host-restart-after-closing-fails-the-job.md)
- [A host that ended a pause got no copies for its rack](host-that-ends-a-pause-gets-no-copies-for-its-rack.md)
- [A host that lost only large packets failed the job, and clients did not go round it](host-that-loses-large-packets-is-not-got-past.md)
- [One of two hosts that had missed `stop` went on answering lookups](host-that-missed-the-stop-serves-on-alone.md)
- [A host that served OUT held both copies of a job's reads (open in part)](host-that-serves-out-holds-both-copies.md)
- [A host with most of a step's cores can take more than `srun --mem` gives it](host-with-most-cores-exceeds-the-memory-of-its-step.md)
- [A host without reads published the last sample if two had one name (open in part)](host-without-reads-publishes-the-last-sample-under-one-name.md)
- [Hosts that are just back from a cut make no majority (open)](hosts-just-back-from-a-cut-make-no-majority.md)
- [Machines with the same name kept both copies of a batch on one of them](hosts-with-one-name-keep-both-copies-on-one.md)
- [Hung scratch space failed a stream job that was wholly in OUT](hung-scratch-space-fails-a-job-that-is-wholly-in-out.md)
- [A backup could fail a job that would do without it](hung-scratch-space-fails-a-job-that-needs-no-backup.md)
- [A command waited for ever if its state folder hung before any node had started](hung-state-folder-hangs-the-start.md)
- [One hung task kept a finished job until its time limit](hung-task-keeps-a-finished-job-until-its-time-limit.md)
- [An input that hangs at the start outlasts the pause limit (open in part)](input-that-hangs-at-the-start-outlasts-the-pause-limit.md)
- [Interleaved BAM was paired otherwise than its FASTQ](interleaved-bam-is-paired-otherwise-than-its-fastq.md)
- [An interleaved file that is cut between mates is assembled](interleaved-file-cut-between-mates-is-assembled.md)
- [Interleaved input is refused if its orphans come first](interleaved-input-is-refused-if-its-orphans-come-first.md)
- [`--interleaved` is ignored for BAM](interleaved-is-ignored-for-bam.md)
- [Interleaved spots were paired with their index reads](interleaved-spots-are-paired-with-their-index-reads.md)
- [An interrupted evaluation lent its reads to the next sample](interrupted-evaluation-lends-its-reads-to-the-next-sample.md)
- [An interrupted evaluation of paired files was not resumed once they were gone](interrupted-evaluation-of-paired-files-is-not-resumed.md)
- [After Ctrl-C, a job with a stream needed `--gone` under new host names](interrupted-job-needs-gone-under-new-host-names.md)
- [An inversion within a contig turns the whole contig](inversion-within-a-contig-turns-the-whole-contig.md)
- [A job asked for the rest of a closed stream when the node of a pipe stayed away](job-asks-for-reads-when-the-node-of-a-pipe-is-away.md)
- [A job ended before it had restored the copies of its kept reads](job-ends-before-it-has-restored-the-copies-of-kept-reads.md)
- [A stream job failed if most of its hosts left in good order](job-fails-if-most-hosts-leave-together.md)
- [A job's folder of another owner was passed over](job-folder-of-another-owner-is-passed-over.md)
- [A job with a stream that was killed before it met the damage in a file refused the mended file](job-killed-before-the-damage-refuses-the-mended-file.md)
- [A job of one host started afresh in every allocation](job-of-one-host-starts-afresh-in-every-allocation.md)
- [A job succeeded with parts that were only on hosts which it knew to have left](job-succeeds-with-parts-on-hosts-that-have-left.md)
- [A job that grew ignored `--gone`](job-that-grows-ignores-gone.md)
- [A job that has seen its file grow succeeds with part of it](job-that-has-seen-its-file-grow-succeeds-with-half-of-it.md)
- [A job that was cancelled and submitted again at once was refused](job-that-is-cancelled-and-submitted-again-is-refused.md)
- [A job waited for a pipe that had been compared](job-waits-for-a-pipe-that-has-been-compared.md)
- [A job waited for ever for an unfit node that had been half of a small team](job-waits-for-ever-for-an-unfit-node-of-a-small-team.md)
- [A job with a FASTA input repeated its stages in every allocation](job-with-a-fasta-input-repeated-its-stages.md)
- [A job with a stream and a touched file could not get more peers](job-with-a-touched-file-cannot-get-more-peers.md)
- [A job with unusable pairs repeated all work after a loss](job-with-unusable-pairs-repeats-all-work-after-a-loss.md)
- [Beside a pipe, a joined file of `zstd --long` was refused whatever the memory](joined-zstd-is-refused-beside-a-pipe-whatever-the-memory.md)
- [Joined files of `zstd --long` still exceeded `--memory`](joined-zstd-long-files-exceed-memory.md)
- [The simulator's judge wanted a batch restored whose copies had both rotted](judge-wants-a-batch-restored-whose-copies-have-both-rotted.md)
- [The simulator excused failures that it should have caught](judges-excuse-too-much.md)
- [The judges of the fault tests excused breaches of the promise to keep acknowledged reads](judges-excused-other-reads.md)
- [Two junctions with one 64-bit hash were taken for one](junction-fingerprint-collision.md)
- [Kept state with mate pairs served neither `evaluate` nor `--unitigs`](kept-mate-pairs-cannot-be-evaluated.md)
- [Kept pairs from a pipe served neither `evaluate` nor `--unitigs` nor `--single`](kept-pairs-of-a-pipe-cannot-be-evaluated.md)
- [Kept reads were not found after a time limit](kept-reads-are-not-found-after-a-time-limit.md)
- [`evaluate` could use the last sample's kept reads if it named other paths than the assembly did](kept-reads-are-not-held-against-an-assembly-of-other-paths.md)
- [Kept reads cannot be evaluated after `--long-reads`](kept-reads-cannot-be-evaluated-after-long-reads.md)
- [The kept reads of a job that has shrunk take no new host](kept-reads-of-a-resized-job-take-no-new-host.md)
- [Saved reads replace or judge another sample's result](kept-reads-of-peers-replace-and-judge-another-samples-result.md)
- [Kept reads of `srun` were tied to the path that their OUT first had](kept-reads-of-srun-are-not-found-in-a-moved-out.md)
- [Under srun, one killed task or one new host hid the kept reads](kept-reads-under-srun-are-lost-to-one-killed-task.md)
- [Kept state gave the contigs of single reads for files of mates that were gone](kept-state-drops-the-pairs.md)
- [Kept state kept the k that was chosen for another `--haplotypes`](kept-state-ignores-haplotypes.md)
- [A key in an `s3://` URL was logged](key-in-an-s3-url-was-logged.md)
- [A kill amid the clearing left saved reads for good](kill-amid-the-clearing-leaves-saved-reads-for-good.md)
- [A kill between two later passes of extension changed the contigs](kill-between-later-passes-changes-the-contigs.md)
- [A fault in the second join of the pairs gave other contigs](kill-in-the-second-join-gives-other-contigs.md)
- [A job that was killed just after publishing could not be resumed](killed-after-publishing-does-not-resume.md)
- [A command on kept state that was killed just after publishing did not resume](killed-after-publishing-from-kept-state-does-not-resume.md)
- [A job that was resumed with another OUT, and killed while it cleared its state away, left its batches](killed-clearing-of-a-job-with-a-new-out-is-not-finished.md)
- [A killed node that was slow to end kept its command from resuming](killed-node-that-is-slow-to-end-refuses-the-resume.md)
- [A job that was killed while it cleared its state away left its batches for good](killed-while-clearing-away-leaves-the-reads-for-good.md)
- [A lab's results were closed to the lab](labs-results-are-closed-to-the-lab.md)
- [Lanes of unequal reads give other chromosomes than one lane with all of them](lanes-of-unequal-reads-give-other-chromosomes.md)
- [Large, edited contigs of an old assembly stayed in another host's OUT](large-edited-contigs-stay-on-another-host.md)
- [A large rack held both copies of files that only it could read](large-rack-holds-both-copies-of-local-files.md)
- [The last survivor did not finish the job if it had been left out of the team](last-survivor-that-was-left-out-fails.md)
- [A node that wakes late harms what later jobs have made](late-node-deletes-the-final-assembly-from-a-shared-out.md)
- [A late publisher brought back the mark of a result that had been given up](late-publisher-brings-back-the-mark-of-a-given-up-result.md)
- [A late rack let batches be acknowledged in one rack](late-rack-lets-batches-be-acknowledged-in-one-rack.md)
- [A late task doomed the resuming of a job with a stream](late-task-dooms-the-resume-of-a-stream-job.md)
- [A later client replaced acknowledged reads while their holders were away](later-client-displaces-acknowledged-reads.md)
- [A later epoch on the losing side of a partition ended the wait for an unread folder](later-epoch-of-a-minority-hides-an-unread-folder.md)
- [A job with a stream paused if its leader died just as the first team began (open)](leader-dies-as-the-first-team-begins.md)
- [The leader exceeded `--memory` with many nodes and files](leader-exceeds-memory-with-many-nodes-and-files.md)
- [One of 200 nodes that named 1,000 files still exceeded `--memory` now and then](leader-still-exceeds-memory-now-and-then.md)
- [A leader whose pipe had brought other reads exited before it had told all nodes](leader-with-a-refused-pipe-exits-before-it-tells-all.md)
- [A leader with a thin link kept its office, and a silent host was awaited twice](leader-with-a-thin-link-keeps-its-office.md)
- [A leader that had lacked a quorum for a while took every node for silent](leader-without-a-quorum-loses-every-node.md)
- [A leader without followers never gave way](leader-without-followers-never-gives-way.md)
- [`--min-contig-len` took pieces away before long reads joined them](least-contig-length-spoils-the-joins-of-long-reads.md)
- [The least memory for several CRAM files is refused](least-memory-for-several-crams-is-refused.md)
- [A leaving node ended before it had handed its reads over](leaving-node-can-end-before-its-hand-over.md)
- [The leftovers of a cut move hid the kept reads of a finished job](leftovers-of-a-cut-move-hide-kept-reads.md)
- [Under `ulimit -v` the nodes aborted, and the job asked for a retry](limit-on-addresses-is-not-seen.md)
- [A linear molecule with a terminal repeat is closed into a circle (open)](linear-molecule-with-a-terminal-repeat-is-closed.md)
- [Another user's link above OUT had a private assembly replaced](link-above-out-replaces-another-assembly.md)
- [One link that broke just as a job with a stream began could fail the job](link-that-breaks-at-the-start-fails-a-stream-job.md)
- [A link to standard input was opened anew](link-to-standard-input-is-opened-anew.md)
- [A link to standard input was taken for a file](link-to-standard-input-is-taken-for-a-file.md)
- [A job's folder that cannot be used counts as absent](linked-job-folder-is-passed-over-without-a-word.md)
- [A colleague's linked list put the secret into the log](linked-list-of-a-colleague-puts-the-secret-into-the-log.md)
- [The files of a `--list` that came from a pipe were left out](list-from-a-pipe-is-dropped.md)
- [A log could go on after the line that says how the command ended](log-goes-on-after-the-error.md)
- [A job of one node acknowledged batches as saved](lone-node-acknowledges-batches-as-saved.md)
- [A node waited up to 38 s for silent hosts, and not 30](lone-node-overstays-its-wait-for-silent-hosts.md)
- [The only host with the results deletes a lost host's reads](lone-publisher-deletes-the-reads-that-were-to-stay.md)
- [A long compressed pipe was acknowledged on one host](long-compressed-pipe-is-acknowledged-on-one-host.md)
- [A long contig takes a node over `--memory` (open for a unitig of tens of megabases)](long-contig-exceeds-memory.md)
- [Long dispersed repeats of ten copies are left out of the size](long-dispersed-repeats-are-left-out-of-the-size.md)
- [A very long gap exceeded the memory](long-gap-exceeds-memory.md)
- [Long reads were placed by sequence of several copies](long-reads-drop-copies-of-a-tandem-duplication.md)
- [Very deep long reads in a pipe exceed `--memory` (open in part)](long-reads-in-a-pipe-exceed-memory.md)
- [Long reads make a few false joins (open)](long-reads-make-a-few-false-joins.md)
- [The long reads of a relative were used](long-reads-of-a-relative-are-now-used.md)
- [Long reads of another variety give the contigs their structure (open in part)](long-reads-of-another-variety-give-their-structure.md)
- [The look at the files of a pipe's writers closed public results, or hung](look-at-a-writers-files-closes-results-or-hangs.md)
- [If the pairs proved unusable, no report had the k of lookups](lookups-are-at-another-k-if-the-pairs-are-unusable.md)
- [A loop that `set -e` ends at `head` passed as a whole pipe (open in part)](loop-that-set-e-ends-at-head-passes-as-whole.md)
- [The loss of the first of two hosts failed a job that had only files](loss-of-first-of-two-hosts-fails-job.md)
- [The loss of the batch script's host was not requeued](loss-of-the-batch-host-is-not-requeued.md)
- [The loss of a site's first name server failed the job](loss-of-the-first-name-server-fails-the-job.md)
- [A lossy host stays for as long as no other has been seen to be quicker (open)](lossy-host-that-moves-most-data-stays-long.md)
- [A lossy host's connection was renewed in vain](lossy-hosts-connection-is-renewed-in-vain.md)
- [If a closing was lost, a client could close the stream with other reads](lost-closing-lets-another-in-unchecked.md)
- [A lost host delayed the exits of the voters by a second](lost-host-delays-the-exits.md)
- [A lost network mount asked for no retry](lost-network-mount-asks-for-no-retry.md)
- [A lost rack failed a job whose stream was closed](lost-rack-fails-a-job-whose-stream-is-closed.md)
- [One peer that had lost its record refused the resuming of a job](lost-record-of-one-peer-refuses-the-resume.md)
- [Under `--peers`, a lost or renewed secret stranded the acknowledged reads](lost-secret-strands-a-peers-jobs-acknowledged-reads.md)
- [A machine that may bind any address took all peers of its name for its own](machine-that-may-bind-any-address-takes-all-peers-for-its-own.md)
- [A majority that lost the race to publish exited with 75 beside the right contigs](majority-that-loses-the-race-to-publish-fails.md)
- [`evaluate` exceeded its memory for many errors in a sequence with a long name](many-errors-under-a-long-name-exceed-memory.md)
- [A thousand doubtful lanes exceeded `--memory`](many-lanes-exceed-memory.md)
- [Many lanes of Hi-C crash one node after another](many-lanes-of-hi-c-crash-node-after-node.md)
- [Many queries at once still exceed the least memory (open in part)](many-queries-still-exceed-the-least-memory.md)
- [Many clients at once took the nodes over `--memory`](many-submits-exceed-memory.md)
- [After a double slash, second mates were fetched from another URL](mates-after-a-double-slash-come-from-another-url.md)
- [Mates in pipes, or on different nodes, were taken as single reads without a warning](mates-in-pipes-or-on-other-nodes-draw-no-warning.md)
- [Two pipes of mates counted twice if one host paired them and another did not](mates-in-two-pipes-count-twice-if-one-host-pairs-them.md)
- [Mates that `count` has kept are assembled as single reads](mates-that-count-has-kept-are-assembled-as-single-reads.md)
- [`matrix` dropped the row after a lost quote](matrix-drops-the-row-after-an-unclosed-quote.md)
- [A matrix lost every gene of a thinly read plant](matrix-loses-every-gene-of-a-thinly-read-plant.md)
- [A matrix lost nearly all of a repetitive assembly](matrix-loses-nearly-all-of-a-repetitive-assembly.md)
- [A matrix named its samples by the row numbers of R](matrix-names-its-samples-by-the-row-names-of-r.md)
- [A matrix named its samples by the row numbers](matrix-names-its-samples-by-the-row-numbers.md)
- [The matrix of a closed table was open](matrix-of-a-closed-table-is-open.md)
- [`matrix` published a private file through a colleague's link](matrix-publishes-a-private-file-through-a-colleagues-link.md)
- [`matrix` refused a note of two lines](matrix-refuses-a-note-of-two-lines.md)
- [`matrix` took a usual header for a sample](matrix-takes-a-usual-header-for-a-sample.md)
- [The errors of deep Nanopore reads passed for an assembly](matrix-takes-the-errors-of-deep-nanopore-reads-for-an-assembly.md)
- [`matrix` trusted a damaged threshold](matrix-trusts-a-damaged-threshold-in-run-json.md)
- [A space in a name made a matrix unreadable for kmersGWAS](matrix-with-a-space-in-a-name-is-unreadable-for-kmersgwas.md)
- [The median insert of a genome in very few contigs is off](median-insert-of-one-long-contig-is-off.md)
- [At the least memory, a fault took nodes over `--memory`](memory-exceeded-after-a-fault.md)
- [`--memory` was exceeded with large batches, and with very many small ones](memory-exceeded-with-large-batches.md)
- [`--memory` was not kept while reading](memory-limit-is-not-kept-while-reading.md)
- [A job with a stream could not go on once a file that was cut short had been mended](mended-file-strands-a-streams-reads.md)
- [Merged mates are taken for long reads, or hide them](merged-mates-are-taken-for-long-reads.md)
- [Some messages misled](messages-that-mislead.md)
- [A misjoin within a chromosome is not listed as unlike the relative](misjoin-within-a-chromosome-is-not-unlike-the-relative.md)
- [Misjoins in short contigs stay, and fuse chromosomes](misjoins-of-short-contigs-stay.md)
- [Batches that were misread from a gzip file were assembled if their holder joined a later reading](misread-batches-return-with-a-late-holder.md)
- [A node that may have missed the end gave up too soon, and asked for a retry that could not work](missed-end-asks-for-a-retry-that-cannot-work.md)
- [A command whose file is missing gives the last sample's contigs (open in part)](missing-file-gives-the-last-samples-contigs.md)
- [A mitochondrion whose repeats recombine is written twice](mitochondrion-with-recombining-repeats-is-written-twice.md)
- [Each copy of a deep molecule that is in short pieces can count towards the genome's size](molecule-in-pieces-counts-towards-the-size.md)
- [A molecule in two variants was partly lost again beside a genome with repeats](molecule-in-two-variants-is-lost-beside-repeats.md)
- [A job with more files than a node may have descriptors failed](more-files-than-descriptors-fail-the-job.md)
- [A secret that a colleague had moved was repeated in the log](moved-secret-is-repeated-in-the-log.md)
- [A stopped job started afresh on one host, and left its state in OUT](moved-state-is-ignored-on-one-host.md)
- [Three faults of the fixes for kept reads and late nodes](moving-kept-reads-to-out-left-loose-ends.md)
- [A leader that had been cut off went on without a sound host](mute-leader-goes-on-without-a-sound-host.md)
- [A name could forge a line of the log](name-forges-a-line-of-the-log.md)
- [The name of a new OUT was not synced](name-of-a-new-out-is-not-synced.md)
- [Names became markup in MultiQC's report](names-become-markup-in-the-multiqc-report.md)
- [Nanopore reads at 30x still passed for an assembly](nanopore-reads-at-30x-still-pass-for-an-assembly.md)
- [The sample's own Nanopore reads are dropped if their errors follow the context](nanopore-reads-whose-errors-follow-the-context-are-dropped.md)
- [A nearly inbred sample is written up to 1.24 times](nearly-inbred-hifi-sample-is-written-a-quarter-too-long.md)
- [`--force` cleared away the state of a running job of an older build](new-build-deletes-the-state-of-a-running-9a3407d-job.md)
- [Under srun, a new host could not join a job once a saved file was gone](new-host-of-srun-cannot-join-once-a-file-is-gone.md)
- [A new leader gave way to its own group](new-leader-gives-way-to-its-own-group.md)
- [The next sample's node was refused by a job of its name that had already succeeded](next-command-is-refused-while-the-last-job-ends.md)
- [A node that was meant for the next sample joined the running job, and exited with 0](next-jobs-node-joins-the-running-job.md)
- [One leftover folder revived a job that had finished](next-sample-exits-0-with-the-last-samples-contigs.md)
- [A late host let the others resume the last sample, and exit with 0](next-sample-gets-an-interrupted-jobs-contigs.md)
- [The module for nf-core let the shell interpret a sample's name](nf-core-module-lets-the-shell-read-a-name.md)
- [The module for nf-core called every sample `out`](nf-core-module-names-every-sample-out.md)
- [A node that could start no more threads panicked](no-more-threads-is-a-panic.md)
- [Nodes failed a successful job for a file that had been deleted after it was read](node-fails-a-successful-job-for-a-file-deleted-after-it-was-read.md)
- [A node that had given up stayed, and failed beside a finished assembly](node-gives-up-and-stays-until-the-others-publish.md)
- [A node was refused by a job that was drawn anew from the same files](node-is-refused-by-a-job-that-was-drawn-anew.md)
- [A node of another job came to lead, and refused all the others](node-of-another-job-ends-the-running-job.md)
- [A node that hung in a lookup was never left out](node-that-hangs-in-a-lookup-is-never-left-out.md)
- [Nodes that returned under another host's name split a job with a stream](node-that-moves-to-another-host-splits-the-job.md)
- [Nodes that moved twice before a team had met split a job with a stream](node-that-moves-twice-splits-the-job.md)
- [A node that was restarted on a full disk left its folder after a success](node-that-restarts-on-a-full-disk-leaves-its-folder.md)
- [A node that took no new connections blocked lookups](node-that-takes-no-new-connections-blocks-lookups.md)
- [A node with a full disk did not leave at SIGTERM](node-with-a-full-disk-never-leaves.md)
- [A node that read a pipe often exited with 1 when its job had failed for a lost host](node-with-a-pipe-exits-1-for-a-lost-host.md)
- [A node that had read a pipe, and missed the end of its job, blocked the next job of that name](node-with-an-old-note-of-a-pipe-blocks-the-next-job.md)
- [Nodes failed after their job had succeeded, though they could have known](nodes-fail-after-the-job-has-succeeded.md)
- [Nodes that cleared one state folder at the same time could leave a folder behind](nodes-that-share-a-state-folder-leave-one-behind.md)
- [Nodes that had joined without their state folders let other reads replace a batch that was acknowledged](nodes-without-their-folders-vouch-for-a-stream.md)
- [A noisy, deep genome could still be cut beside a trace of other DNA, or get a false contig](noisy-deep-genome-is-still-cut-beside-other-dna.md)
- [A lane of Nanopore reads beside HiFi reads spoilt the contigs in silence](noisy-lane-beside-hifi-spoils-the-contigs.md)
- [A very deep and noisy molecule in two variants was partly lost](noisy-molecule-in-two-variants-is-still-partly-lost.md)
- [Noisy reads in the file of HiFi reads spoil the contigs](noisy-reads-in-the-file-of-hifi-reads-spoil-the-contigs.md)
- [Standard input that does not block failed the job](non-blocking-standard-input-is-refused.md)
- [Cleaning removed the true variants of a plastid's copies in the nucleus](nuclear-copies-of-a-deep-molecule-lose-their-variants.md)
- [An object that was overwritten during its last reply gave a mix of two versions](object-overwritten-in-its-last-reply-gives-a-mix.md)
- [With one old disk and one unreadable disk, other reads replaced acknowledged ones](old-disk-and-unreadable-disk-let-other-reads-in.md)
- [An older job on a host displaced the one that had stopped](older-local-job-displaces-the-stopped-one.md)
- [One bad sector in a header stopped a job that was resumed with an open stream (open for several)](one-bad-sector-in-a-header-stops-a-resumed-job.md)
- [One host's disk that turned read-only failed the whole job](one-disk-that-turns-read-only-fails-the-job.md)
- [A job split, and published two different assemblies with exit 0](one-empty-disk-splits-a-job.md)
- [One failed listing of the state folder had acknowledged batches deleted](one-failed-listing-discards-acknowledged-batches.md)
- [One node that kept crashing failed a job that was making progress](one-flapping-node-fails-a-job-that-advances.md)
- [One flipped bit in a record strands a job](one-flipped-bit-in-a-record-strands-a-job.md)
- [One full disk failed a job that had a stream](one-full-disk-fails-a-job-with-a-stream.md)
- [One full disk failed a new job with a stream if its host had two nodes](one-full-host-with-two-nodes-stops-a-stream-job.md)
- [One HiFi read leaves its wrong bases in a gap (open)](one-hifi-read-leaves-its-wrong-bases-in-a-gap.md)
- [A true majority could not go on](one-host-holds-the-whole-sample.md)
- [A task that knew less than the others decided for them](one-host-without-the-reads-fails-a-resumed-job.md)
- [One node's I/O error while publishing ended the whole job](one-hosts-stale-mount-fails-the-job.md)
- [Under `--peers`, one command with a pipe counted the same reads once for each host](one-input-piped-on-each-peer-counts-three-times.md)
- [One long read made all errors of short reads present](one-long-read-makes-all-errors-of-short-reads-present.md)
- [One lost disk and two pauses stranded acknowledged reads](one-lost-disk-and-pauses-strand-saved-reads.md)
- [One owner got several times the mean traffic at k=21](one-owner-gets-several-times-the-mean.md)
- [Copies at one path counted twice if they differed by a byte](one-path-on-two-hosts-counts-twice.md)
- [Peers that differ in `--keep-state` or `--run-id` form one job](one-peer-without-keep-state-deletes-all-kept-reads.md)
- [One failed open let a file count twice](one-read-error-lets-a-file-count-twice.md)
- [One failed read made single reads of two files of mates](one-read-error-unpairs-the-mates.md)
- [One spare for a hung host split a job with a stream](one-spare-for-a-hung-host-splits-a-stream-job.md)
- [Folders of the first release displace an upgraded job](one-start-of-the-old-release-displaces-acknowledged-reads.md)
- [One table in two groups passed for two samples](one-table-in-two-groups-passes-for-two-samples.md)
- [One task began a stream job of srun afresh, and several tasks a local one](one-task-starts-a-stream-job-of-srun-afresh.md)
- [One writer of two named pipes could hang the job](one-writer-of-two-pipes-hangs.md)
- [The only heir was left out while two nodes handed over](only-heir-is-evicted-while-two-nodes-hand-over.md)
- [Old contigs that were open in a viewer on NFS failed every later command in that OUT](open-old-contigs-on-nfs-fail-later-commands.md)
- [Batches of an open stream stayed on hosts that had been left out](open-stream-is-never-copied-from-hosts-whose-folders-are-gone.md)
- [The orphans of an SRA run are taken for mates](orphans-of-an-sra-run-are-taken-for-mates.md)
- [Other reads with the same size and time passed for the file that had been read (open in part)](other-reads-of-the-same-size-and-time-are-not-read.md)
- [`--force` replaced an assembly that had been given the name of OUT during the run](out-exchanged-during-the-run-costs-another-assembly.md)
- [A server that was down for 12 s, or that limited requests, ended a job or cost it sound hosts](outage-or-limit-of-a-server-ends-a-job.md)
- [Pairs wrote a tandem array as one copy](pairs-write-a-tandem-array-as-one-copy.md)
- [A panic that recurred cost host after host](panic-costs-host-after-host.md)
- [Five commands panicked, and `score` overflowed its stack](panics-and-a-stack-overflow.md)
- [Parts were still deleted if their manifest could not be read](parts-beside-an-unread-manifest-are-still-deleted.md)
- [`--force --parts` leaves a large, edited `contigs.fa` of the old assembly beside the new parts](parts-leave-large-edited-contigs-beside-them.md)
- [Both copies of a part of a stream's result lay in one rack](parts-of-a-streams-result-stay-in-one-rack.md)
- [`--parts` on NFS failed with "Stale file handle", attempt after attempt](parts-on-nfs-fail-with-stale-file-handles.md)
- [Parts that a team had begun to publish again were taken for the user's](parts-that-a-team-published-twice-were-taken-for-the-users.md)
- [Parts that the user had copied and edited were deleted if no manifest was beside them](parts-without-a-manifest-are-deleted.md)
- [A passing read error of an input asks for no retry](passing-read-error-of-an-input-asks-for-no-retry.md)
- [A patchy library gets more wrong bases than from `4f0f696` (open in part)](patchy-library-gets-more-wrong-bases-than-before.md)
- [A pause was logged with spelt-out line breaks](pause-is-logged-with-spelt-out-line-breaks.md)
- [A few seconds of full disks kept a sound node out for minutes](pause-lengthens-later-quarantines.md)
- [A paused host exited with 0 beside the contigs of another host's differing copy](paused-host-succeeds-with-the-contigs-of-another-hosts-copy.md)
- [A host that was away exited with 0 for the evaluation of another host's copy of the assembly](paused-host-succeeds-with-the-evaluation-of-another-hosts-assembly.md)
- [A paused job restored copies after 30 s, where the manual says 5](paused-job-restores-copies-after-30-s.md)
- [A paused job said why again and again](paused-job-says-why-again-and-again.md)
- [PCR copies of a chimera join two chromosomes, and copies with adapters become contigs](pcr-copies-of-a-hifi-chimera-join-two-chromosomes.md)
- [A peer without its folder let a kept stream replace another sample's result](peer-without-its-folder-replaces-another-samples-result.md)
- [A peer without its record assembled the kept stream of the last sample](peer-without-its-record-assembles-the-kept-stream.md)
- [A job of `--peers` whose pipe took longer than the pause limit was never resumed](peers-cannot-resume-with-a-slow-pipe.md)
- [`--peers` with the hosts in another order drew a new job beside the saved one](peers-in-another-order-draw-a-new-job-without-a-word.md)
- [A job of `--peers` or `srun`, or an evaluation, that was killed just after publishing did not resume](peers-killed-after-publishing-do-not-resume.md)
- [Peers that were killed as they ended asked for a retry that could not work](peers-killed-as-they-end-ask-for-a-useless-retry.md)
- [Peers on one host listened on every interface](peers-on-one-host-listen-on-every-interface.md)
- [Peers scaffolded by kept Hi-C that none of them named](peers-scaffolded-by-hi-c-that-none-named.md)
- [Peers that shared a disk were not refused at once if their copies could not fit on it](peers-that-share-a-disk-each-count-its-room.md)
- [Peers whose names had only IPv6 addresses never met](peers-whose-names-have-only-ipv6-never-meet.md)
- [A circle did not end with its first bases, and long reads never opened one](piece-of-a-chromosome-is-called-circular.md)
- [A pipe could not restore its lost batches if its own node had lost its disk](pipe-cannot-restore-once-its-own-node-has-lost-its-disk.md)
- [A node with a pipe could give up after a firewall had forgotten all connections](pipe-gives-up-after-a-firewall-forgets-all-connections.md)
- [A node with a pipe gave up while the nodes gathered](pipe-gives-up-while-the-nodes-gather.md)
- [Part of a pipe is assembled if its producer fails (open in part)](pipe-whose-producer-is-terminated-first-is-assembled.md)
- [A pipe could not supply its lost batches again](pipe-with-lost-batches-cannot-be-supplied-again.md)
- [A pipe with only a line end passes as a lane](pipe-with-only-a-line-end-passes-as-a-lane.md)
- [A pipe of two files counts beside them](pipe-with-the-reads-of-two-files-counts-twice.md)
- [Index reads in a pipe were taken for mates](piped-index-reads-are-taken-for-mates.md)
- [`plan` added the long reads to the size of the genome](plan-adds-long-reads-to-the-size-of-the-genome.md)
- [`plan` left out the parity of saved batches](plan-leaves-out-the-parity.md)
- [`plan` named a memory that was refused, or that the graph of HiFi reads outgrew](plan-names-too-little-memory.md)
- [A plasmid at about 280x was cut by its lone errors again](plasmid-at-280x-is-cut-by-its-lone-errors-again.md)
- [A plasmid is spliced into the chromosome (open in part)](plasmid-is-spliced-into-the-chromosome.md)
- [A plasmid was taken for the errors of a deeper relative](plasmid-is-taken-for-the-errors-of-a-deeper-relative.md)
- [Half of a noisy plasmid of a few copies was in no file](plasmid-of-a-few-copies-is-in-no-file.md)
- [A plastid in the Hi-C stops all cuts](plastid-in-the-hi-c-stops-all-cuts.md)
- [A plastid with recurring errors has further contigs (partly open)](plastid-with-recurring-errors-has-further-hifi-contigs.md)
- [The assembly of a repetitive polyploid passed for reads](polyploid-assembly-in-long-contigs-passes-for-reads.md)
- [`check` rejects a result that its job has made again](power-cut-after-success-makes-check-reject-the-result.md)
- [A power cut soon after a success brought its saved reads back](power-cut-brings-back-the-state-of-a-success.md)
- [A power cut could bring back the manifests of a finished job without its batches](power-cut-revives-a-job-that-is-being-cleared-away.md)
- [Notes that were never synced came back empty, and stranded the acknowledged batches](power-cut-under-srun-loses-acknowledged-reads.md)
- [A private mount of FUSE was refused as open to others](private-mount-of-fuse-is-refused-as-open-to-others.md)
- [A private USB disk was refused as open to others](private-usb-disk-is-refused-as-open-to-others.md)
- [A prolog that printed a line hid a lost host from the example script](prolog-that-prints-hides-a-lost-host.md)
- [Proxies, redirections and certificates that work with curl failed a job](proxies-redirections-and-certificates-differ-from-curl.md)
- [A publisher exited with 75, though its OUT held the job's result and other nodes had exited with 0](publisher-fails-though-its-result-is-in-out.md)
- [A publisher that ran out of descriptors failed the job on all hosts](publisher-out-of-descriptors-fails-the-job.md)
- [A purged haplotype leads a contig into another chromosome](purged-hifi-haplotype-leads-a-contig-into-another-chromosome.md)
- [`query` could never succeed if one request took a node over 9 s](query-can-never-succeed-if-a-lookup-takes-over-nine-seconds.md)
- [A running client did not follow a job whose last run had lacked two tasks](query-follows-two-absent-tasks-to-one-address.md)
- [`query` gave up on a thin link that it kept full](query-gives-up-on-a-thin-link-that-it-keeps-full.md)
- [`query` gave up while a lost node's shards were being counted again](query-gives-up-while-a-lost-nodes-shards-are-counted-again.md)
- [`query` gave up at `--timeout` though the job was counting](query-gives-up-while-the-job-counts.md)
- [`query --fasta` succeeded for a pipe whose writer had failed](query-takes-a-dead-pipe-for-no-kmers.md)
- [A queued job of a dead run replaced the matrix](queued-job-of-a-dead-run-replaces-the-matrix.md)
- [Rare seeds of the simulator still fail (open)](rare-seeds-of-the-simulator-still-fail.md)
- [Rarer endings of compression hid a file's format from `count`](rarer-endings-of-compression-hide-the-format.md)
- [Two kinds of read names were still misjudged](read-names-were-mended-by-cases.md)
- [A disk that can be read but not synced fails a resume](readable-disk-that-cannot-sync-fails-a-resume.md)
- [A node that read its manifest while a neighbour deleted it left a folder that blocked the next job](reading-a-manifest-leaves-a-folder-that-blocks-the-next-job.md)
- [Reads that an access list closed to the group got open results](reads-closed-by-an-access-list-get-open-results.md)
- [Reads in `zstd --long` exceeded `--memory` by their window](reads-in-zstd-long-exceed-memory.md)
- [Under srun, reads that an evaluation had kept served no second one](reads-kept-by-an-evaluation-serve-no-second-one.md)
- [The batches of a gzip file that had failed its checksum were assembled once the file was mended](reads-of-a-corrupt-gzip-are-kept.md)
- [The reads of a host that had left were passed over when the result was lost](reads-of-a-departed-host-are-passed-over.md)
- [Long reads with under 0.5% of errors are refused (open)](reads-with-under-half-a-percent-of-errors-are-refused.md)
- [A node that was killed as it tidied up revived its finished job](record-of-the-end-is-deleted-before-the-manifest.md)
- [A panic that recurs asked for a retry](recurring-panic-asks-for-a-retry.md)
- [The reference called a linear chromosome circular](reference-calls-a-linear-chromosome-circular.md)
- [A refused `submit --interleaved` blocks its stream](refused-interleaved-submit-blocks-the-same-reads.md)
- [A node that was refused for its OUT locked out the clients of its state folder](refused-node-locks-out-the-clients-of-its-folder.md)
- [A refused command deleted the secret, without which the saved reads were nobody's](refused-resume-deletes-the-secret.md)
- [One refused `submit` of the wrong file blocked the stream for good](refused-submit-blocks-the-stream.md)
- [A gap that was refuted still took its pieces out of the contigs](refuted-gap-takes-its-pieces-out-of-the-contigs.md)
- [Other spellings of standard input were still opened anew](relative-link-to-standard-input-is-opened-anew.md)
- [A relative that orders nothing passes as used](relative-that-orders-nothing-passes-as-used.md)
- [The one host that saw the relative was needed to the end](relative-was-needed-to-the-end.md)
- [Removed ways are joined through short repeats](removed-hifi-ways-are-joined-through-short-repeats.md)
- [Exchanged names made a success delete another job's reads](renamed-job-folder-costs-another-job-its-acknowledged-reads.md)
- [The same pipe on two hosts still counted twice if their `--batch-size` differed](repeated-pipe-with-another-batch-size-counts-twice.md)
- [The same pipe on two hosts still counted twice if only one said `--interleaved`](repeated-pipe-with-other-pairing-counts-twice.md)
- [An assembly that was replaced at its URL was recorded as the old one](replaced-assembly-was-recorded-as-the-old-one.md)
- [A first host that was replaced answered on after the stop](replaced-first-host-answers-on-after-the-stop.md)
- [Replaced hosts that booted again split a stream job](replaced-hosts-that-boot-split-a-stream-job.md)
- [A node that had been replaced, but lived on, split a job with a stream (open in part)](replaced-node-that-lives-on-splits-the-job.md)
- [A node that had been replaced failed the job when it woke up](replaced-node-that-wakes-up-fails-the-job.md)
- [One SIGTERM counted as dozens of losses, and the replacement got no copies](replacement-after-sigterm-never-gets-copies.md)
- [A replacement with two nodes blocked a job with a stream for good](replacement-host-with-two-nodes-blocks-a-stream-job-for-good.md)
- [A replacement in a paused job took no copies](replacement-in-a-paused-job-takes-no-copies.md)
- [A replacement peer deleted its copies of kept reads](replacement-peer-deletes-its-copies-of-kept-reads.md)
- [Replacing most of a cut-off team split the job](replacing-most-of-a-cut-off-team-splits-the-job.md)
- [A replayed hello could force any number of handshakes](replayed-hello-forces-handshakes.md)
- [A job that Slurm requeued on shifted hosts found none of its acknowledged batches](requeue-on-shifted-hosts-loses-acknowledged-reads.md)
- [A requeued job finished with the reads of one that had been cancelled](requeue-returns-to-the-reads-of-a-cancelled-job.md)
- [With its tasks spread otherwise, a job of srun stranded its acknowledged reads](requeue-with-tasks-spread-otherwise-strands-acknowledged-reads.md)
- [A job that has not run passes `check`](requeued-forced-job-completes-with-the-old-contigs.md)
- [The example's batch script left the saved reads behind if it was requeued just after its job had published](requeued-script-leaves-the-state-of-its-finished-job.md)
- [A serving job that the example script had requeued completed, and never served again](requeued-serving-job-completes-without-serving.md)
- [A reader could not be interrupted while the serial gzip decoder caught up](rereading-cannot-be-interrupted.md)
- [A command that was run again straight after exit 75 could meet the failing job, and exit with 75 again](rerun-meets-the-failure-of-its-last-run.md)
- [A rename that NFS had sent twice failed a job for good](resent-rename-fails-a-job-for-good.md)
- [A simulated job that is restarted waits for a crawling disk for longer than the judge allows (open)](restart-waits-for-a-crawling-disk.md)
- [A restarted first host never finds the spare of the second (open)](restarted-first-host-never-finds-the-spare.md)
- [A serving job failed beside a file of the user's, once both holders of a part had been restarted](restarted-holders-of-parts-forget-them.md)
- [A restarted peer with two pipes can fail the job](restarted-peer-with-two-pipes-fails-the-job.md)
- [An OUT that was restored wrote over the later manifests of the backups](restored-out-overwrites-the-manifests-of-the-backups.md)
- [A restored stream job with a relative replaced a result without `--force`](restored-stream-job-with-a-relative-replaced-a-result.md)
- [A job gave up while a client was restoring its lost batches](restoring-a-stream-is-cut-off-at-the-pause-limit.md)
- [A resume failed if nodes took longer than the pause limit to check their batches](resume-fails-while-nodes-check-their-batches.md)
- [A resume waited for ever if reading the saved batches hung on all nodes](resume-waits-for-ever-on-a-hung-disk.md)
- [A resume hung if one program wrote two named pipes, and only one had been saved](resume-with-two-pipes-of-one-writer-hangs.md)
- [A resume without a lost peer dropped its saved reads](resume-without-a-lost-peer-drops-its-saved-reads.md)
- [A resumed job leaves out a file that was added](resumed-job-leaves-out-a-file-that-was-added.md)
- [A resumed job published another host's private assembly openly](resumed-job-published-a-private-assembly-openly.md)
- [The retry of a team that stood still failed before it had begun](retry-fails-before-it-has-begun.md)
- [A job of `srun` that returned to earlier hosts forgot acknowledged reads](return-to-earlier-hosts-forgets-acknowledged-reads.md)
- [A host that had been away brought back a replaced relative](returning-host-brought-back-a-replaced-relative.md)
- [A node that came back paused the host that was assembling alone](returning-node-fails-the-host-that-assembles-alone.md)
- [A node that came back held up what was left of a team, and a sound node failed](returning-node-holds-up-the-rest-of-a-team.md)
- [A peer that returned as two others died stopped the survivors](returning-peer-stops-the-survivors.md)
- [A returning peer stopped the survivors of a rack](returning-peer-stops-the-survivors-of-a-rack.md)
- [A name that is used again gives the last sample's contigs if a node's note is damaged](reused-name-passes-once-a-note-is-damaged.md)
- [A name that was used again put the last sample's closed stream into the next one's OUT](reused-name-puts-a-closed-stream-into-another-out.md)
- [A run on kept reads was reported as a fault](reusing-kept-reads-is-reported-as-a-fault.md)
- [More HiFi reads joined less](rival-pieces-make-more-hifi-reads-join-less.md)
- [The cluster, the reference and the plan gave the same reads different roles](roles-differ-between-commands.md)
- [Restarts that came less than 16 s apart failed a job that could advance](rolling-restarts-fail-a-job-that-saves-its-files.md)
- [A rotten copy and one crash lose an acknowledged batch (open in part)](rotten-copy-and-one-crash-lose-an-acknowledged-batch.md)
- [A rough `--genome-size` miscounted subgenomes that are close and heterozygous](rough-size-miscounts-close-heterozygous-subgenomes.md)
- [A roughly right size drew advice to purge a sound assembly](roughly-right-size-draws-advice-to-purge-a-good-assembly.md)
- [The rule for tandem arrays ended sound contigs](rule-for-arrays-ends-sound-contigs.md)
- [After a run on other hosts, a restored OUT overwrote the closings in the backups](run-on-other-hosts-lets-a-restored-out-overwrite-the-backups.md)
- [A running client of a grown job acknowledged unbound batches](running-client-of-a-grown-job-acknowledges-unbound-batches.md)
- [The same piped reads did not resume a job once their node had lost its disk](same-pipe-does-not-resume-after-one-lost-disk.md)
- [`--single` still called the same piped pairs other reads](same-piped-pairs-are-other-reads-to-single.md)
- [Samples that shared a `--state-dir` under `srun` locked each other out](samples-that-share-a-state-folder-lock-each-other-out.md)
- [Satellites draw the warning of mixed individuals](satellites-draw-the-warning-of-mixed-individuals.md)
- [Saved reads were open to all where modes are fixed](saved-reads-are-open-to-all-where-modes-are-fixed.md)
- [The saved reads of an expired URL served no command](saved-reads-of-a-refused-url-were-stranded.md)
- [The saved relative was not used if the contigs had other stamps](saved-relative-was-not-used-beside-copied-contigs.md)
- [`scaffold --force` deleted its own input if that was in parts](scaffold-deleted-its-input-in-parts.md)
- [A scaffold gets the name of a contig, or of a comment](scaffold-gets-the-name-of-a-contig.md)
- [A chromosome of very many contigs exceeded `--memory`](scaffold-of-many-contigs-exceeds-memory.md)
- [An interrupted scaffolding lent its Hi-C to the next assembly](scaffolding-lent-its-hi-c-to-the-next-assembly.md)
- [The scaffolds of a closed result were open to all](scaffolds-of-a-closed-result-were-open.md)
- [The completeness without errors flattered a collapsed repeat whose errors are as frequent as its variants](second-completeness-flatters-a-noisy-collapsed-repeat.md)
- [A stream's second copy could rot unseen, until one crash lost the batch](second-copy-rots-unseen.md)
- [The second of two hosts published again after its serving job had succeeded](second-host-marks-a-stopped-jobs-result-as-serving.md)
- [On NFS a second host deleted the reads of a running job, whose locks did not reach it](second-host-on-nfs-deletes-a-running-jobs-reads.md)
- [The second of two hosts stayed on standby, so its lost copies of a stream were never made again](second-host-on-standby-never-gets-its-copies-back.md)
- [The second of two hosts still published again after a success, if the job had been resumed](second-host-still-marks-a-resumed-jobs-result.md)
- [A second strain cuts the main one into pieces](second-strain-cuts-the-main-strain-into-pieces.md)
- [A second submission dropped the reads of a suspended job](second-submission-drops-the-reads-of-a-suspended-job.md)
- [A second submission splits a running job, or cuts off its clients](second-submission-splits-a-running-stream-job.md)
- [The seeded test of two commands hung in one of some thousand cases](seeded-test-of-two-commands-hangs.md)
- [Separate jobs in the tasks of one step each took all of its memory](separate-jobs-of-one-step-each-take-all-of-its-memory.md)
- [A job with `--serve` on two hosts could fail when the second was lost](serving-job-does-not-outlive-its-second-host.md)
- [A job whose result was whole failed, because it could not make further copies of it](serving-job-fails-at-stop-beside-gathered-parts.md)
- [A serving job failed if its first host's only member lost its links to the second host](serving-job-fails-for-a-half-cut-first-member.md)
- [A serving job of files failed when it was requeued onto other hosts](serving-job-of-files-fails-when-requeued-elsewhere.md)
- [A serving job that had lost most of its disks could refuse its own result](serving-job-refuses-its-own-result-after-many-losses.md)
- [A serving job whose manifest had been removed took its own new parts for the user's](serving-job-takes-its-own-new-parts-for-the-users.md)
- [A serving job of `srun` that had lacked two tasks could not be restarted](serving-srun-job-that-lacked-two-tasks-cannot-be-restarted.md)
- [Noisy reads of a few kilobases with contaminants passed for an assembly](short-noisy-reads-with-contaminants-pass-for-an-assembly.md)
- [A short private file in a pipe got open results, and a private jar closed public ones](short-private-file-in-a-pipe-gets-open-results.md)
- [A shortened file passed for a mended one when another had been damaged](shortened-file-passes-when-another-was-damaged.md)
- [A shuffled part of a file counted twice](shuffled-part-of-a-file-counts-twice.md)
- [Under `--peers`, one host's state disk that was sick from the start failed the job](sick-disk-at-the-start-fails-a-peers-job.md)
- [A state disk that was sick from the start failed a job of `--peers` if that host had a pipe](sick-disk-fails-a-peers-job-whose-host-has-a-pipe.md)
- [A sick host was sometimes left out late, or cost an epoch between sound ones](sick-host-is-left-out-late.md)
- [A peer with a full disk did not see which of its batches had been dropped](sick-peer-supplies-dropped-batches.md)
- [A signed URL shows on a command line](signed-url-shows-on-a-command-line.md)
- [After SIGTERM, a job assembled a pipe that had been cut short](sigterm-closed-a-pipe-that-was-cut-short.md)
- [A leaving node ended while its last copies were on their way](sigterm-ends-a-node-while-its-copies-are-on-their-way.md)
- [Leaving nodes handed nothing to a host that stood by](sigterm-hands-nothing-to-a-host-that-was-slow.md)
- [A leaving node read a shared file before its own](sigterm-leaves-a-local-file-unread-behind-a-shared-one.md)
- [`simulate` left the shards of an earlier genome among its reads](simulate-mixes-shards-of-two-genomes.md)
- [`--single` was no part of the job](single-is-ignored-for-streams.md)
- [The assembly and the report each judged `--genome-size` by themselves](size-that-fits-no-peak-still-changes-the-assembly.md)
- [A `--genome-size` that is too small gives a wrong depth (open in part)](size-that-is-too-small-gives-a-wrong-depth.md)
- [A slow controller made a task ignore `srun --mem`](slow-controller-hides-the-memory-of-a-step.md)
- [A node with a slow disk of its own stayed, if its host had another node](slow-disk-of-one-node-hides-behind-its-host.md)
- [A slow link to the server was taken for no progress](slow-link-to-a-server-is-taken-for-no-progress.md)
- [A slow node was left out though the rest lacked a majority](slow-node-is-left-out-though-the-rest-lack-a-majority.md)
- [A job failed at its pause limit while a slow pipe was bringing the batches that it lacked](slow-pipe-outlasts-the-pause-of-its-job.md)
- [If OUT took over 48 s to sync, the job could never finish](slow-sync-of-out-never-finishes.md)
- [A long sync or check of the disk counted as no progress, though it advanced](slow-sync-that-advances-fails-the-job.md)
- [A pipe in small batches exceeded `--memory` without bound](small-batches-of-a-pipe-exceed-memory.md)
- [A circle of a read's length, or a plastid without a nucleus, is not written once as a circle](small-circles-and-lone-plastids-are-no-circles.md)
- [Five statements of the guide were false, and amounts that are too low were not labelled](small-false-statements-of-the-guide.md)
- [A small first host failed a job of HiFi reads, and the failure asked for a retry](small-first-host-fails-a-hifi-job.md)
- [Some polyploids that are contaminated, thin or very uneven were still miscounted](some-polyploids-are-still-miscounted.md)
- [Some sound CRAM stopped a job](some-sound-inputs-still-stop-a-job.md)
- [Some variants of a deep molecule's copies were still lost](some-variants-of-a-molecules-copies-are-still-lost.md)
- [Sorted reads that were dealt into two files were refused](sorted-reads-dealt-into-two-files-are-refused.md)
- [Other reads replace acknowledged ones once all manifests are damaged](sound-batches-are-unusable-once-all-manifests-are-damaged.md)
- [Sound chromosomes that are mostly repeats are cut](sound-chromosomes-with-repeats-are-cut.md)
- [Sound compressed files were called corrupt](sound-compressed-files-are-called-corrupt.md)
- [Sound contigs are cut at plastid DNA](sound-contigs-are-cut-at-plastid-dna.md)
- [The sound end of a link was left out in place of one that had failed](sound-end-of-a-link-goes-in-place-of-a-failed-one.md)
- [A sound host was left out for its links to slow ones](sound-host-is-left-out-among-slow-ones.md)
- [Nanopore BAM with move tables is called damaged, or all but hangs](sound-nanopore-bam-is-called-damaged.md)
- [A sound node was left out for two others that came back during the check of its links](sound-node-is-blamed-for-nodes-that-return-during-a-check.md)
- [The sound partner of a sick node was left out](sound-partner-of-a-sick-node-is-left-out.md)
- [A sound peer was refused for its OUT](sound-peer-is-refused-for-its-out.md)
- [Spare folders hid acknowledged reads for good, or were not taken](spare-folders-hide-acknowledged-reads-for-good.md)
- [Spares and one dead host split a job with a stream](spares-and-one-dead-host-split-a-stream-job.md)
- [Spares split a serving job after a reboot](spares-split-a-serving-job-after-a-reboot.md)
- [Spares with the names or the disks of cut-off hosts split a job with a stream](spares-with-names-or-disks-split-a-stream-job.md)
- [`srun --mem` was ignored](srun-by-itself-ignores-mem.md)
- [Under srun, a success deleted the folder that the job could not read](srun-deletes-the-folder-that-it-could-not-read.md)
- [Under srun, another spelling of OUT began a new job, whose closed stream took other reads](srun-job-is-not-resumed-if-out-is-spelt-otherwise.md)
- [Under `srun`, no client could reach a job that had lost its first task at the start](srun-job-without-its-first-task-cannot-be-reached.md)
- [Under `srun`, the first host's short copy of a file won against those of all other hosts](srun-succeeds-with-the-first-hosts-short-copy.md)
- [A task of srun that was run again in its step exited with 0 at once](srun-task-that-is-run-again-exits-0-without-contigs.md)
- [One attempt with another number of tasks lost the acknowledged reads of a job of srun](srun-with-other-task-count-loses-acknowledged-reads.md)
- [Contacts of other contigs gave other chromosomes](stale-contacts-gave-other-chromosomes.md)
- [A stale mount of the reads on one peer fails the job (open in part)](stale-mount-of-the-reads-on-one-host-fails-the-job.md)
- [Connections that stalled cost a sound host, an epoch, or the news of the success](stalled-connections-cost-a-sound-host.md)
- [Scratch space that stalled made an upgraded job forget its reads](stalled-scratch-space-makes-an-upgraded-job-start-afresh.md)
- [A spill that stalled made its node fall silent](stalled-spills-silence-a-node.md)
- [Standard input was opened anew](standard-input-is-opened-again.md)
- [A file on standard input lost reads if it was reached by a link, or was also open as another descriptor](standard-input-loses-reads-to-a-look-at-its-names.md)
- [A job whose `--memory` was accepted fails later if a pipe or a stream has very many batches (open)](started-job-with-a-pipe-stops-for-memory.md)
- [A state on a local disk of an unlisted kind was not moved](state-on-an-unlisted-filesystem-is-not-moved.md)
- [`status` said `saved` of single and of unsynced copies](status-says-saved-of-a-single-copy.md)
- [`status` shows the job of another OUT](status-shows-the-job-of-another-out.md)
- [Hosts that are lost faster than a scatter takes keep a job from finishing its graph](steady-churn-keeps-a-job-in-the-scatter.md)
- [A serving job replaced a part that the user had edited, and exited with 0](stop-deletes-a-part-that-was-edited-while-serving.md)
- [`stop` did not ask a process that had been replaced](stop-does-not-ask-a-process-that-was-replaced.md)
- [`stop` failed for a node that had been given as gone](stop-fails-for-a-node-that-was-given-as-gone.md)
- [`stop` could not end a serving job that waited for a pipe to be compared](stop-fails-while-a-serving-job-awaits-a-pipe.md)
- [`stop` failed at one side of a serving job, though it could have reached the other](stop-fails-while-a-serving-team-is-short.md)
- [`stop` from afar ends the job, and then exits with 1](stop-from-afar-exits-with-1.md)
- [`stop` gave up on a job with `--serve` that was advancing, and the job then stayed up](stop-gives-up-while-a-serving-job-works.md)
- [`stop` exited with 0, and the job went on and published](stop-is-acknowledged-and-forgotten.md)
- [A stopped job left the nodes that only its client reached to ask for a retry](stop-leaves-cut-off-nodes-to-ask-for-a-retry.md)
- [`stop` ended a local job, and then failed for want of an answer](stop-of-a-local-job-goes-unanswered.md)
- [`stop` exited with 0 on the side of most voters, and most of the team went on](stop-on-the-side-of-most-voters-is-forgotten.md)
- [`stop` succeeded though a cut-off node could still publish](stop-succeeds-though-a-cut-off-node-may-publish.md)
- [A stopped evaluation took the kept reads of its assembly away](stopped-evaluation-takes-the-kept-reads-away.md)
- [A node that had missed `stop` answered the next job's lookups](stopped-job-answers-the-next-query-of-its-name.md)
- [A stopped local job split, and its success deleted an acknowledged stream](stopped-local-job-splits.md)
- [After a pause, the nodes of a job with many files never rejoined](stopped-nodes-never-get-their-invitations-again.md)
- [One stranger's handshakes made a job fail](stranger-stalls-a-job-with-handshakes.md)
- [A job of srun gave up its stream while a task was absent that might have had it](stream-is-given-up-while-a-task-is-absent.md)
- [A stream job with a state folder on its hosts was left there at the time limit](stream-job-is-not-copied-at-the-time-limit.md)
- [A stream job of `srun` did not always resume](stream-job-of-srun-does-not-always-resume.md)
- [A job with a stream failed on losing the first of two hosts, even when all of its reads were in](stream-job-pauses-without-the-first-of-two-hosts.md)
- [`submit` gave up on a thin link that it kept full](submit-gives-up-on-a-thin-link-that-it-keeps-full.md)
- [`submit` gave up on a disk that synced slowly, or never did](submit-gives-up-on-disks-that-sync-slowly.md)
- [`submit` closed a stream with a mixture of two versions of a file](submit-mixes-a-file-that-changes.md)
- [After `submit` had met a corrupt gzip file, the mended file was refused](submit-of-a-corrupt-gzip-spoils-the-stream.md)
- [`submit` succeeded though some of its batches were on no disk](submit-succeeds-though-its-batches-have-been-lost.md)
- [`submit` takes index reads for mates](submit-takes-index-reads-for-mates.md)
- [`submit` took one file as both mates, and every read counted twice](submit-takes-one-file-as-both-mates.md)
- [A client that was started with its resumed job dialled the ports of the last run](submit-to-a-resumed-job-dials-the-old-ports.md)
- [A success deleted one rack's reads though all results were in the other](success-deletes-a-racks-reads-though-all-results-are-in-the-other.md)
- [A job's success deleted the acknowledged batches of another with the same mark](success-deletes-another-jobs-acknowledged-batches.md)
- [A new job's success deleted the batches of one whose manifests were all damaged](success-deletes-batches-whose-manifests-are-damaged.md)
- [A node could report success while the swap could still be undone](success-is-reported-while-the-swap-can-be-undone.md)
- [A job that succeeded could leave a folder that blocked the next job](success-leaves-a-folder-that-blocks-the-next-job.md)
- [After one restart of a node, success deleted a stream's reads while the results were on one host only](success-leaves-a-streams-results-on-one-host-after-a-restart.md)
- [Success deleted the saved reads of a stream while the contigs were on one host only](success-leaves-the-contigs-on-one-host.md)
- [A success under `--copies 3` left all on two hosts](success-under-three-copies-leaves-all-on-two-hosts.md)
- [A member with a full disk forgot what it had bound, and the next team took other reads](supplier-forgets-acknowledged-batches.md)
- [The survivors of a rack kept one copy, and left with it](survivors-of-a-rack-keep-one-copy-and-hand-nothing-over.md)
- [The survivors of an evaluation exceeded their memory](survivors-of-an-evaluation-exceed-their-memory.md)
- [A job that read a pipe failed when it woke from a suspension](suspended-job-with-a-pipe-fails.md)
- [A swap that stopped could mix two assemblies with one id](swap-mixes-two-assemblies-with-one-id.md)
- [A table that was moved during a merge asked for a retry](table-that-is-moved-during-a-merge-asks-for-a-retry.md)
- [A table without its receipt had an unchecked threshold](table-without-its-receipt-has-an-unchecked-threshold.md)
- [A deep tandem array made good pairs unusable in a small genome](tandem-array-makes-good-pairs-unusable.md)
- [Tandem arrays were left out of a size that had been right](tandem-arrays-now-halve-a-right-size.md)
- [A task claimed the older of its host's two folders (open in part)](task-claims-the-older-of-its-hosts-two-folders.md)
- [A task failed because it read another's folder while a spare replaced that](task-reads-a-folder-while-its-spare-replaces-it.md)
- [The first fix for a hung task made the script kill sound jobs](task-that-gives-up-has-the-script-kill-the-sound-job.md)
- [A task that computed for ever was never timed out](task-that-spins-is-never-timed-out.md)
- [A task of `srun` that started only as its job ended did not succeed with it (open in part)](task-that-starts-as-the-job-ends-fails.md)
- [Tasks that ended together could leave an empty state folder](tasks-that-end-together-leave-the-state-folder.md)
- [A team in doubt answered lookups once it had heard of a later team, even after `stop`](team-in-doubt-serves-once-it-hears-of-a-later-team.md)
- [A team in doubt waited for a node that had been left out before the doubt arose](team-in-doubt-waits-for-a-node-that-was-left-out-before.md)
- [A test lost the node that it held](test-loses-the-node-that-it-holds.md)
- [Three tests of a missed end failed on an overloaded machine](tests-of-a-missed-end-fail-under-load.md)
- [A thin link is blamed for half of what it costs, so its test fails on a crowded machine](tests-of-sick-hosts-fail-on-a-crowded-machine.md)
- [A tetraploid of the right size is merged beside a contaminant](tetraploid-of-the-right-size-is-merged-beside-a-contaminant.md)
- [Uneven subgenomes were collapsed more often than by `4f0f696` (open in part)](tetraploid-that-the-last-release-kept-apart-is-collapsed.md)
- [A damaged byte, or zeros, were published in `contigs.fa`](text-from-other-hosts-is-not-read-back.md)
- [A thin accurate lane displaced a deep noisy one](thin-accurate-lane-displaces-a-deep-one.md)
- [A thinly read hexaploid beside a contaminant got far shorter contigs than from `4d8eec97`](thin-hexaploid-beside-a-contaminant-gets-short-contigs.md)
- [A host with a thin link held up the reading of gzip files without limit](thin-link-holds-up-ingest.md)
- [Thin DNA that resembles a deep plasmid was partly lost](thin-relative-of-a-plasmid-loses-more.md)
- [Thin samples have more wrong bases than before](thin-samples-have-more-wrong-bases-than-before.md)
- [Thin sequence of a haploid is taken for an allele](thin-sequence-of-a-haploid-is-taken-for-an-allele.md)
- [Part of a stretch at 6x was lost in a polyploid (open in part)](thin-stretches-are-still-partly-lost.md)
- [Thinly read stretches were dropped, and the completeness did not show it](thin-stretches-dropped-yet-completeness-is-100.md)
- [Thinly read alleles are in no file (open)](thinly-read-alleles-are-in-no-file.md)
- [Three copies became two while a sound host stood by](three-copies-become-two-while-a-sound-host-stands-by.md)
- [The stop moved the state onto itself, and deleted it](time-limit-moves-the-state-onto-itself.md)
- [The times of the faults in `run.json` could go backwards](times-of-faults-go-backwards.md)
- [A trace of a contaminant kept the errors of deep reads](trace-of-a-contaminant-keeps-the-errors-of-deep-reads.md)
- [A trace of other DNA cut a small, deep genome, or lost part of it](trace-of-other-dna-harms-a-small-deep-genome.md)
- [Two kinds of bubble that must stay were removed as echoes](true-bubbles-are-taken-for-echoes.md)
- [The true genome size purges a subgenome beside a deep contaminant (open)](true-genome-size-purges-a-subgenome-beside-a-deep-contaminant.md)
- [The true genome size purges a subgenome of HiFi reads](true-genome-size-purges-a-subgenome-of-hifi-reads.md)
- [Thin contigs were called contamination, and overruled the true size](true-size-is-overruled-by-thin-contigs.md)
- [The true size of an autotetraploid was ignored](true-size-of-an-autotetraploid-is-now-ignored.md)
- [BGZF that was cut between two blocks passed for whole](truncated-bgzf-is-taken-as-complete.md)
- [Two copies of a repeat pass for one (open in part)](two-copies-of-a-repeat-pass-for-one.md)
- [Two circles of one depth that share a long repeat are written as one (open)](two-hifi-circles-that-share-a-repeat-are-one.md)
- [Two hosts could take the graph with them, and one could take the layout of HiFi reads](two-hosts-take-the-graph-with-them.md)
- [Two hosts that swapped their ranks lost acknowledged reads, and the success deleted both copies](two-hosts-that-swap-ranks-lose-and-delete-acknowledged-reads.md)
- [Two processes could draw the same random number](two-processes-draw-the-same-number.md)
- [Two refusals named the wrong cause](two-refusals-name-the-wrong-cause.md)
- [Two submissions that started together both ran in one OUT](two-submissions-that-start-together-split-a-stream-job.md)
- [Two tasks that ended together left an empty folder of backups](two-tasks-leave-an-empty-folder-of-backups.md)
- [A returning node's bindings, which had never been acknowledged, refused a client that had had acknowledgements](unacknowledged-bindings-of-a-returning-node-refuse-a-running-client.md)
- [With unequal cores on its hosts, a job was refused memory that it had](uneven-cores-under-srun-refuse-the-allocated-memory.md)
- [Uneven coverage was set apart as a contaminant](uneven-coverage-is-set-apart-as-a-contaminant.md)
- [A tetraploid lost a subgenome with no warning, and its true size did not bring it back](uneven-subgenomes-collapsed-silently.md)
- [A diploid that is unevenly 2% heterozygous is written twice unless its size is given, which no rule can mend (open in part)](unevenly-heterozygous-diploid-is-written-twice.md)
- [A disk that could not be listed let other reads replace acknowledged ones](unlistable-disk-lets-other-reads-replace-acknowledged-ones.md)
- [One host's lost mount of OUT failed the job](unmounted-out-on-the-first-host-fails-the-job.md)
- [A folder with unreadable batches and no manifest was not awaited, and was deleted](unread-folder-without-a-manifest-is-deleted.md)
- [A file that lost its permissions cost a sound node its place](unreadable-file-costs-a-sound-node-its-place.md)
- [An input that could not be looked at counted as gone, and got the last sample's contigs](unreadable-input-gets-the-old-samples-contigs.md)
- [A copy that nobody has synced counts, if there is no team](unsynced-copy-counts-without-a-team.md)
- [Two unsynced notes overwrote both manifests](unsynced-notes-overwrite-both-manifests.md)
- [After an upgrade, a stream job of srun on shifted hosts began afresh](upgrade-and-shifted-hosts-start-a-stream-job-afresh.md)
- [A local job could not restart its nodes once thresh had been installed anew](upgrade-during-a-local-job-makes-a-restart-fail.md)
- [An upgrade without locks deletes a node's new record](upgrade-without-locks-deletes-the-record.md)
- [After an upgrade, `--force` left the old build's contigs on another host](upgraded-force-left-the-old-contigs-on-another-host.md)
- [An upgraded job of `srun` was stranded by the loss of its last old host](upgraded-job-is-stranded-by-the-loss-of-its-last-old-host.md)
- [An upgraded job kept the misread scores of a BAM file](upgraded-job-keeps-misread-scores-of-a-bam.md)
- [An upgraded job takes a changed file](upgraded-job-takes-a-changed-file-and-deletes-its-saved-reads.md)
- [An upgraded job takes a cut file for a stream that has not begun (open)](upgraded-job-takes-a-cut-file-for-a-new-stream.md)
- [An upgraded job was refused since its mates are now paired](upgraded-job-was-refused-for-its-new-pairing.md)
- [An upgraded stream that ends in an orphan could not be closed](upgraded-stream-that-ends-in-an-orphan-cannot-be-closed.md)
- [`--use-saved-pipes` took a shortened file for a mended one](use-saved-pipes-takes-a-shortened-file-for-mended.md)
- [A variant that is no more frequent than a deep molecule's usual errors is lost (open)](variants-among-the-usual-errors-of-a-molecule-are-lost.md)
- [Where a molecule at 10,000x or more had most of the reads, the completeness and the estimates were false](very-deep-reads-give-false-figures.md)
- [Subgenomes whose differences crowd together were collapsed with no warning of doubt, or with a false one](very-uneven-subgenomes-are-collapsed.md)
- [The word for a mended file lets a shortened one pass](vouching-for-a-mended-file-lets-a-shortened-one-pass.md)
- [A `query` that waited for one job was answered by the next of the same name](waiting-client-is-answered-by-the-next-job-of-its-name.md)
- [A job that waited for folders of other ranks gave the blank nodes a manifest, and a retry then took other reads](waiting-job-gives-blank-nodes-a-manifest.md)
- [In a job array, the example's watcher requeued the other samples too](watcher-requeues-a-whole-job-array.md)
- [The example script requeued the task of an array that had submitted it](watcher-requeues-the-array-task-that-submitted-it.md)
- [A watcher that outlived its allocation requeued the job for ever](watcher-that-outlives-its-allocation-requeues-the-job-for-ever.md)
- [What a bridge cuts off a HiFi contig is in no file](what-a-bridge-cuts-off-a-hifi-contig-is-in-no-file.md)
- [What only the short reads had was in no file beside HiFi reads](what-only-short-reads-have-is-lost-beside-hifi.md)
- [A whole copy on one host counted twice](whole-copy-on-one-host-counts-twice.md)
- [A woken host locks out a second spare (open)](woken-host-locks-out-a-second-spare.md)
- [A replaced host that was back locked out its spare](woken-host-locks-out-its-spare.md)
- [A woken node answered after the stop](woken-node-answers-after-the-stop.md)
- [A publisher that wakes mixes two assemblies](woken-publisher-mixes-two-assemblies.md)
- [A task that ended late deleted the rendezvous of the next command](woken-task-deletes-the-rendezvous-of-the-next-job.md)
- [The workflow assembled the saved reads of a sample that had been replaced](workflow-assembles-the-saved-reads-of-a-sample-that-was-replaced.md)
- [The workflow called a refused job a success](workflow-calls-a-refused-job-a-success-beside-a-cut-assembly.md)
- [The workflow crashed when no warning was accepted](workflow-crashes-when-no-warning-is-accepted.md)
- [A refused sample passed for finished after a killed job](workflow-does-not-retry-a-refused-sample-after-a-killed-job.md)
- [The workflow dropped a row whose first cell began with a hash](workflow-drops-a-row-whose-first-cell-begins-with-a-hash.md)
- [The workflow dropped archived samples for want of a reference or a spectrum](workflow-drops-archived-cram-samples-when-their-reference-moves.md)
- [The workflow dropped reads in a column without a heading](workflow-drops-reads-in-a-column-without-a-heading.md)
- [A stray quote in a note swallowed the workflow's samples](workflow-drops-the-rows-after-a-stray-quote-in-a-note.md)
- [The workflow dropped the samples above the header](workflow-drops-the-samples-above-the-header.md)
- [A dry run made an archived sample fail for good](workflow-dry-run-makes-an-archived-sample-fail-for-good.md)
- [The workflow always failed a sample that had only long reads](workflow-fails-a-sample-of-only-long-reads.md)
- [An archived sample failed for good once a file had been fetched back](workflow-fails-an-archived-sample-once-a-file-was-fetched-back.md)
- [The workflow forgot a refusal after `--forcerun`](workflow-forgets-a-refusal-after-forcerun.md)
- [Two samples with long names got the same names of contigs](workflow-gives-two-samples-the-same-contig-names.md)
- [The workflow kept a column that it should have withdrawn](workflow-keeps-a-result-that-it-should-withdraw.md)
- [The workflow kept a sample that the last release had refused](workflow-keeps-a-sample-that-the-last-release-refused.md)
- [A dry run hid long reads that had been replaced](workflow-keeps-the-assembly-of-long-reads-replaced-while-it-ran.md)
- [The workflow kept what an orphaned job had made of replaced reads](workflow-keeps-the-table-that-an-orphaned-job-made-of-replaced-reads.md)
- [The workflow kept the chromosomes of a relative that was replaced](workflow-kept-the-chromosomes-of-a-replaced-relative.md)
- [The workflow merged a sample that thresh had refused](workflow-merges-a-sample-that-thresh-has-refused.md)
- [The workflow dropped reads at URLs, kept a stale result, and shrank a matrix at a 403](workflow-misjudges-reads-at-urls.md)
- [The workflow never succeeded if the hosts numbered the reads differently](workflow-never-succeeds-if-hosts-number-the-reads-differently.md)
- [The workflow read an ASCII sheet as Shift JIS](workflow-reads-an-ascii-sheet-as-shift-jis.md)
- [The workflow succeeded without looking at its results](workflow-succeeds-without-looking-at-its-results.md)
- [A broken link to new reads passed for archived reads](workflow-takes-a-broken-link-to-new-reads-for-archived-reads.md)
- [The workflow took the compressed contigs of earlier reads for done](workflow-takes-an-earlier-samples-compressed-contigs-for-done.md)
- [The workflow took R's NA for a file](workflow-takes-na-for-a-file.md)
- [The workflow waited for ever under Slurm](workflow-waits-for-ever-under-slurm.md)
- [The workflow wrote through a colleague's link](workflow-writes-through-a-colleagues-link-in-out.md)
- [Most wrong bases of a filled gap were in upper case](wrong-bases-of-a-filled-gap-are-in-upper-case.md)
- [Other reads blocked the restoring of a closed stream that had lost every batch](wrong-pipe-blocks-the-restoring-of-a-closed-stream.md)
- [A young insertion of the plastid is spelt as the plastid, or lost](young-plastid-insertion-is-spelt-as-the-plastid.md)
- [Young repeats were written as the pieces of a deep molecule](young-repeats-are-written-as-pieces-of-a-molecule.md)
