# The journal

One file for each decision: the problem, the options with their numbers, and what went wrong on the way.
An entry tells how things stood when it was written, so it may name files that have since moved, or use
[older words](names.md). If its subject is gone or replaced, its first line says so, and links to what there is now.
The steps between `4f0f696` and `50139cd7` are one commit in the history, so git does not know the hashes by which entries name them.

[The bugs](bugs/README.md) have a folder and an index of their own, and [what their fixes cost](cost-of-the-fixes.md) is summed up.

## Ten to read first

1. [Partitioning by junction](partitioning.md): why one exchange is enough to count the k-mers and to compact them.
2. [Using the pairs](pairs.md): how contigs cross repeats.
3. [Deciding alleles](alleles.md): telling two haplotypes from two copies.
4. [Every figure of quality](quality-table.md): what a change of the rules must not make worse, and the aims that are missed.
5. [Stages and checkpoints](stages.md): the chain that a new step has to fit into.
6. [Epochs](epochs.md): why starting, recovering and resuming are one code path.
7. [Simpler coordination](coordination.md): what Raft is still used for, and what was thrown away.
8. [One pool of memory](pool.md), [small findings about memory](small-findings-memory.md): why a job that has started does not run out of it.
9. [The seeded simulator](fault-simulation.md): how a failure that needs three faults is found and replayed.
10. [The tail of the full job](tail-of-the-full-job.md): where the time of 16 Gb on 240 hosts goes, and what to try next.

## All entries

Many entries measure on **the yardstick**. That is a read generator and a scorer which were written apart from thresh, as
an outside check on its results. They are not in this repository, and nothing here needs them. The profiles
`wheat`, `skew` and `noisy` of `thresh simulate` have the same proportions as the generator's, and `wheat` and `skew`
[give k-mer statistics within 3% of it](simulator.md#is-it-as-hard-as-the-yardstick-at-every-size), though not the same
reads. `thresh score` [gives the same figures](fewer-harnesses.md#the-scorer) as the scorer. A command `reads PROFILE
MEGABASES SEED` in an entry is that generator.

| Topic | Entries |
|---|---|
| Where we started | [What we took from PGAS assemblers](pgas-assemblers.md), [the baseline](baseline.md), [the reference](reference.md), [the genome simulator](simulator.md), [a simulated plant](plant-simulator.md), [harder samples](harder-samples.md) |
| Reading | [Parsing FASTQ](parsing.md), [inflating gzip](gzip.md), [dividing bzip2, xz and zstd](frames.md), [URLs](urls.md), [saving an assembly or a relative](saved-genomes.md), [pairs from a few large files](slices.md), [trimming](trimming.md) |
| Saved reads | [The cost of reading](cost-of-reading.md), [one file server](one-file-server.md), [outliving two hosts](any-two-hosts.md), [who sees to a batch that was handed over](whoever-holds-it-copies-it.md), [steady churn](steady-churn.md), [what a new team repeats](what-a-new-team-repeats.md), [where a loss goes](where-a-loss-goes.md), [sending each read once](sending-each-read-once.md), [regrouping the reads](regrouping-reads.md) |
| Reads as they are delivered | [Text](reads-as-delivered.md), [BAM and CRAM](bam-and-cram.md), [libraries](libraries.md) |
| Errors and figures | [Both strands](strands.md), [checking the early guess](early-guess.md), [uneven subgenomes](uneven-subgenomes.md), [a second genome](two-genomes.md), [measuring afterwards](measuring-afterwards.md), [evaluating by one test](evaluating-by-one-test.md) |
| Panels | [Saved tables and their matrix](saved-tables.md), [a panel in one command](panel-workflow.md), [checking only the blocks that a lookup reads](sums-of-blocks.md) |
| Resuming | [One record for each job](one-record.md), [an independent check of it](audit-of-the-record.md), [upgrading](upgrading.md), [Slurm as it is used](slurm-as-it-is-used.md), [its time limit](time-limit.md), [a stop that only copies](copies-at-the-time-limit.md) |
| The table | [Partitioning by junction](partitioning.md), [its kernels](table-kernels.md), [those against two crates](kernels-against-crates.md), [fewer super-k-mers](sparser-minimizers.md), [hot k-mers](hot-kmers.md), [error k-mers](error-kmers.md) |
| Thin samples in little memory | [Counting and compacting in stretches](counting-in-stretches.md), [what spilling costs, and a heap of pages](heap-of-pages.md), [where such a job waits, and `query`](waiting-for-the-disk.md), [the bytes to and from the disk](bytes-on-the-disk.md), [an accession on one host](an-accession-on-one-host.md) |
| The graph | [Joining](joining.md), [ids, links and the filter](unitig-graph.md), [setting aside, and cleaning by the one test](setting-aside.md), [the first cleaning rules](cleaning.md), [cleaning on the cluster](distributed-cleaning.md), [its steps, and those of spelling and publishing](steps-of-the-graph.md), [fewer steps](fewer-steps.md), [the series of k](series-of-k.md), [choosing it from a sample](kmer-sample.md), [going beyond unitigs](beyond-unitigs.md) |
| The last tenth on one host | [Speeding up a flat profile](flat-profile.md), [where 32 cores are idle](idle-cores.md), [shared memory, and nodes of many threads](many-cores.md), [what the kernels still had to give](restructuring-the-kernels.md) |
| The rounds | [One round for pairs, with piles for the thin stretches](piles.md) |
| Steps of the graph | [Cleaning among the junctions, and steps that are not taken](cleaning-among-junctions.md), [one search for missing k-mers and held sequences](searching-the-contigs.md) |
| Long reads | [Joining contigs by them](long-reads.md), [long contigs in pages](long-contigs.md), [assembling HiFi reads alone](hifi.md), [making those contigs right](hifi-right-contigs.md), [arrays and lone alleles](hifi-arrays-and-alleles.md), [the misjoins at 16 Gb](hifi-misjoins.md), [nearly inbred samples](hifi-nearly-inbred.md), [the bounds at 100 Gb](bounds-of-hifi.md), [holding them to the truth](hifi-truth.md), [HiFi beside short reads](hifi-beside-short-reads.md) |
| Chromosomes | [By Hi-C or by a relative](chromosomes.md), [judging a join by its flanks](flanks.md), [false pixels and a relative in gzip](pixels.md), [cuts and joins at any depth](cuts-at-any-depth.md), [their bounds at 100 Gb](bounds-of-chromosomes.md) |
| Pairs | [Using the pairs](pairs.md), [their three stages](stages-of-the-pairs.md), [their bytes](bytes-of-the-pairs.md), [their steps](steps-of-the-pairs.md), [their time](time-of-the-pairs.md), [other inserts and real genomes](pairs-quality.md), [heterozygous, thin and uneven samples](real-samples.md), [real reads](real-reads.md) and [whole real genomes](overlapping-ends.md), [thin samples with deep repeats](thin-samples.md), [chains, arrays and a second strain](chains-arrays-and-strains.md), [piles for alleles, and one model for the guess](piles-for-alleles.md), [undoing the risky joins](undoing-risky-joins.md), [deciding alleles place by place](alleles.md), [repeats in real genomes](repeats-in-real-genomes.md), [every figure of quality, and the floors](quality-table.md) |
| Surviving faults | [Epochs](epochs.md), [restoring lost shards](recovery.md), [recovery in the default assembly](default-recovery.md), [embedded Raft](embedded-raft.md), [who may vote](identities-and-amnesia.md), [small findings about absent nodes](small-findings-identity.md), [two councils](two-councils.md), [old disks](old-disks.md), [the simpler coordination that replaced those, and sick hosts](coordination.md), [any rack and any survivors](any-survivors.md), [the elastic team](elastic-team.md), [when to leave a host out](leaving-hosts-out.md), [small findings about that](small-findings-hosts.md), [witnesses](witnesses.md), [versions of a batch, which replaced them](batch-versions.md), [when a job may report success](confirming-contigs.md), [one assembly for each job](one-assembly-for-each-job.md) |
| Extending by pairs | [Routes, and alleles that are not decided](routes.md), [laying the anchors out once](one-layout.md), [fewer false joins, and the last read](false-joins.md), [forks that are read thinly, and what the other false joins are](thin-forks.md) |
| Unsteady hosts and their links | [Showing where the time went](where-the-time-went.md), [renewing connections](renewing-connections.md), [cheap small steps](cheap-small-steps.md), [missing a lost host sooner](missing-a-host-sooner.md) |
| Testing that | [Fault tests](fault-tests.md), [those that failed now and then](flaky-tests.md), [the small findings of the reviews](small-findings.md), [the seeded simulator](fault-simulation.md), [the black-box checker](black-box-checker.md), [seven flagged histories](flagged-histories.md), [contradictions in the documents](contradictions.md), [faults on real hosts](faults-on-real-hosts.md), [the audit](audit.md), [fewer harnesses](fewer-harnesses.md), [checks before publishing](checks-before-publishing.md), [an independent review of promise 6 and of the changed tests](review-of-safety.md), [an independent audit](independent-audit.md), [another after the new rule for leaving hosts out](audit-after-holdups-and-scaffolds.md), [one after mate pairs and waves](audit-after-mate-pairs-and-waves.md), [one after paced waves and spilling](audit-after-paced-waves-and-spilling.md), [a review of shared folders and false successes](review-of-shared-folders.md), [one of changed tests and of spilling](review-of-changed-tests.md), [checking `evaluate`](checking-evaluate.md), [an audit on separate hosts](audit-on-separate-hosts.md), [one after the first fixes of the reviewers' bugs](audit-after-the-first-fixes.md), [one after the second](audit-after-the-second-fixes.md), [after the third](audit-after-the-third-fixes.md), [after the last](audit-after-the-last-fixes.md), [one of HiFi, chromosomes and URLs](audit-of-chromosomes-and-urls.md), [small findings about saved reads](small-findings-saved-reads.md), [about waiting](small-findings-waiting.md), [about the figures of a genome](small-findings-figures-of-genomes.md) |
| Checking the redesigns | [Racks, elastic teams and the work on speed](audit-of-racks-and-speed.md), [saved tables, churn and the workflow](audit-of-tables-and-churn.md), [the unchecked promises](audit-of-the-unchecked-promises.md), [the final program](audit-of-the-final-program.md) |
| Mending by cause | [Copies without a team](copies-without-a-team.md), [parity](parity.md), [who may go on](who-may-go-on.md), [where `srun` saves reads](where-srun-saves-reads.md), [the end of a step](end-of-a-step.md), [the checks before publishing](checks-before-publishing.md), [one guard for paths](one-guard-for-paths.md), [knowing a source by its reads](knowing-a-source-by-its-reads.md), [rewording CRAM](rewording-cram.md), [the writers of pipes](writers-of-pipes.md), [mates among single reads](finding-unpaired-mates.md), [ending in doubt](ending-in-doubt.md), [limits on fresh samples](limits-on-fresh-samples.md), [arrays and contaminants](arrays-and-contaminants.md), [the rows of a sheet](rows-of-a-sheet.md), [thresholds of assemblies](thresholds-of-assemblies.md), [the workflow's receipts](receipts-of-the-workflow.md) |
| Checking those fixes | [Comparing restored work](comparing-restored-work.md), [the tests that changed](changed-tests.md), [those that changed for speed](tests-changed-for-speed.md), [what the fixes cost](cost-of-the-second-fixes.md), [and the next ones](cost-of-the-third-fixes.md) |
| Speed and scale | [The tail of the full job](tail-of-the-full-job.md), [its first stages on 64 hosts](first-stages-on-64-hosts.md) and [on 240](first-stages-on-240-hosts.md), [the second on 64](second-stages-on-64-hosts.md) and [on 240](second-stages-on-240-hosts.md), [the third on 240](third-stages-on-240-hosts.md), [what is left of the tail](what-is-left-of-the-tail.md), [the final build on 64](final-build-on-64-hosts.md), [the records of the late steps](late-records.md), [Where the time goes](speed.md), [TLS](tls-cost.md), [packets](packets.md), [what one host does](ledger-of-a-host.md), [routing and buffers](routing.md), [the bytes before the pairs](bytes-before-pairs.md), [16 Gb on 240 hosts](sixteen-gigabases.md) and [a trace of it](trace-of-the-full-job.md), [its last runs](full-job.md), [counting while sending](counting-while-sending.md) and [in paced waves](paced-waves.md), [memory](memory.md), [the pool in which everything spills](pool.md), [fresh memory](fresh-memory.md), [the default assembly](default-assembly.md) and [its speed](default-speed.md), [1,000 nodes](thousand-nodes.md) and [the same on 500 hosts](a-thousand-hosts.md), [16 Gb of HiFi and Hi-C](hifi-and-hi-c-on-64-hosts.md), [400 hosts](separate-hosts.md), [64 after the redesigns](sixty-four-hosts.md), [16 Gb again](sixteen-gigabases-again.md) and [losses at the worst moments](losses-on-64-hosts.md), [slow hosts](slow-hosts.md) and [what 64 wait for](what-64-hosts-wait-for.md) and [what 240 do](what-240-hosts-wait-for.md), [the final measurements of each version](final-measurements.md) and [the first with pairs](first-with-pairs.md) |
| For users | [Judging an assembly](evaluating.md), [files ready to submit](files-to-submit.md), [scaffolds](scaffolds.md), [mate pairs](mate-pairs.md), [never destroying a user's file](users-files.md), [folders that others can write to](shared-folders.md), [exit 0 with another sample's contigs](other-samples.md), [meeting under Slurm](slurm-rendezvous.md), [what `thresh plan` says](plan.md), [the progress line](progress.md), [estimating the genome](estimates.md), [finding the right peak](right-peak.md), [subgenomes or haplotypes](subgenomes-or-haplotypes.md), [releases and exit codes](releases.md) |
| Slow and unequal hosts | [Copies behind the work](copies-behind-the-work.md), [shared scans](shared-scans.md), [unequal and unsteady hosts](unequal-hosts.md), [dealing by presence](dealing-by-presence.md), [the known waits](known-waits.md), [starting during ingest](starting-during-ingest.md), [what a lost host costs](cheap-losses.md) |
| The code | [Old names and new](names.md), [an independent reading](code-review.md), [stages and checkpoints](stages.md), [roles and further stages](roles-and-stages.md), [deciding the roles once](roles-decided-once.md), [tidying](tidying.md), [circles, names and sheets](circles-and-names.md), [CI in one pool](quick-ci.md), [a short manual](short-manual.md), [trying it, the packages and an upgrade](trying-the-manual.md) |
