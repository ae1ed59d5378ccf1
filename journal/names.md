# Old names and new

Until `1e8ecc8` the code used many words of its own, and some known words with other meanings, so that a newcomer needed
a glossary of twenty. They were replaced by the terms of assembly, hash tables, Raft and MPI. Entries that were written
before then stay as they were, and this table translates them. Some of the things named have since been removed.

| Old | New |
|---|---|
| `Terms` | `JobSpec` |
| station, crew | `NodeContext`, `EpochContext` |
| logbook | `RunStats` |
| shelf | `QueryIndex` |
| intake | inbox |
| stock | inventory |
| room, lack | `MemoryPlan`, `Shortfall` |
| relief | work stealing |
| spare | shard replica, since removed |
| rank (of a k-mer or contig) | `sort_key` |
| rank (of an m-mer) | `mmer_hash` |
| rank (a node's number) | `node_id` (`--rank` keeps its name) |
| ledger | job state |
| beat | heartbeat |
| bulletin, edition | job update, version |
| roster; the ledger's View | view; ViewRecord |
| patience (of a link, of a disk) | link time-out, disk time-out |
| council, seat | Raft group, voter |
| diary, recollection | job manifest |
| bench, strikes | quarantine |
| lobby | pending links |
| registrar | primary |
| desk, `Desk` | `SubmitHandler` |
| roll call, `Roll` | reconciling replicas, `Reconciled` |
| `Copier`, `Copies` | `Replicator`, `BatchWriter` |
| `Held`, holdings, `Care` | `Replica`, replicas, `Durability` |
| `Census` (of batches), errand | `BatchInventory`, `ReadTask` |
| `Caller`, `Line` | `RpcClient`, `Connection` |
| pledge, witness, trust | removed: see journal/batch-versions.md |
| gate, lobby (of the transport) | `Endpoint`, `PendingHandshakes` |
| `Reservation` (of a port) | `PortReservation` |
| extent (of a source) | `SourceChecksum` |
| supply | `SourceKind` |
| errand | `ReadTask` |
| `Pairs` (of a batch's tables) | `Entries` |
| stage (of direct reads) | `AlignedBuffer` |
| `checker/run` | `scripts/faults random` |
| `checker/audit` | `scripts/faults large` |
| `checker/mutants` | `tests/mutants` |
| `tests/slurm.sh` | the test `jobs_under_slurm` |
| `audit cascade` | `large rapid_kills` |
| `audit voters` | `large lost_voters` |
| `audit flapping` | `large repeated_pauses` |
| `audit spilling` | `large corrupt_spills` |
| `audit rotting` | `large corrupt_served_spills` |
| `audit hosts` | `large lost_hosts` |
| `audit helpers` | `large slow_nodes` |
| `audit blackouts` | `large full_restarts` |
| `audit sleepers` | `large paused_publisher` |
| `audit vandal` | `large damaged_out` |
| `audit swapped` | `large swapped_input` |
| `audit intruders` | `large other_jobs` |
| `audit sniper` | `large kills_in_graph_phases` |
| `audit inflating` | `large lost_gzip_reader` |
| `audit relapse` | `large old_voter_disks` |
| `Budget` (in `table`) | `Pool` (crate `pool`) |
| `Lease` (of memory) | `Reservation` |
| `Tenant` | `Evictable` |
| `Stash` | `SpillCell` |
| pile, `Pile`, `Heap` | bins, `Bins`, bin |
| ripe, `Payoff` | due, `MergePolicy` |
| parcel, `Parcel` | message, `Message` |
| lane (of a batch's messages) | destination |
| ribbon, `Ribbons` | run of k-mers, `KmerRuns` |
| anchor (in `table`), `Finder`, `Buckets`, `Filed` | seed, `JunctionFinder`, `HashIndex`, `IndexEntry` |
| `Allowance`, `Claim` (in `table`) | `TableQuota`, `ListQuota` |
| `Unroller` | `KmerCounter` |
| `Stream` (of records), `Outlet` | `RecordSlice`, `ShardBuffers` |
| `Sighting`, `Sightings` | `Occurrence`, `SlotCounts` |
| `Claim`, `Ends`, `Sorting`, bag, patience (in `exchange`) | `Credit`, `Termination`, `TreeRouter`, bundle, `link_timeout` |
| `bench/speed SUITE`, `bench/scale/scale.py SUITE` | `bench/run SUITE` |
| `bench/scale/limits.py`, `bench/plan.py`, `bench/quality/{polyploid.sh,bacteria.sh,rescue.py}` | `bench/run limits`, `plan`, `polyploid`, `genomes`, `rescue` |
| `bench/hosts/host`, `bench/hosts/results` | `bench/run hosts` |
| `bench/timing/` | `bench/runner/` |
| simulate's `Dice`, `chance` | `Rng`, `bernoulli` |
| simulate's `Needles`, anchor | `PatternSet`, prefix |
| simulate's `Verdict`, `Tally`, `Sink`, pool | `Verification`, `TruthCounter`, `OutputFile`, group of families |
| `Mates` (ends of k-mers that are joined) | `Partners` |
| `Census` (of k-mers) | `KmerChecksum` |
| mail, `Routes`, `Address` (graph) | shuffle, `BucketLayout`, `BucketId` |
| home, crossroads | `UnitigStore`, `JunctionTable` |
| seam, `Seam` | overlap, `OpenEnd` |
| visit, farewell, touch | `EndRecord`, `is_removed`, `JunctionSide` |
| `Weight` | `Coverage` |
| suspect | `could_be_error` |
| held, loose | `EndKind`: supported; dead end or weak branch. What is removed is an `Artifact`: island, tip, bubble or erroneous connection |
| doubted | `is_likely_error` |
| echo | recurrent error |
| `Around`, `Step`, `Counts` (trait) | `JunctionCounts`, `RescueStep`, `KmerTable` |
| `Label`, `Printer` | `SequenceHeader`, `FastaWriter` and `GfaWriter` |
| `Shape`, `Mass` | `SpectrumPeak`, `Totals` |
| `Contigs` (a round's unitigs) | `UnitigGraph`; `Contigs` is now only what is written |
| claim, `Claim` | `FolderLock` |
| `Member` (a node without a launcher) | `StandaloneNode` |
| `Volume` | `InputSize` |
| mark, withdraw, reveal (of OUT) | receipt and serving mark, `remove_old_assembly`, `publish` |
| `Thrift` | `AllocatorTuning` |
| meeting, card, roster (under Slurm) | rendezvous, registration, peer list |
| `Refit` | `PlatformHook` |
| headway | progress |
| `Bench`, in tests | `Sandbox` |
