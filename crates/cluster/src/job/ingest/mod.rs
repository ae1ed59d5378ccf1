//! Gets every batch of every source onto two members, or three if the job asks for that.
//!
//! The team takes an inventory of the batches that it holds, reads those that are missing and can be read, and waits for
//! those that only clients or lost nodes can bring. It repeats that until nothing is missing.
//!
//! A batch from a client is synced before it is acknowledged. A batch from a file can be made again, so the job goes on
//! while it is being synced, and only publishing waits for the sync. Nor does the job wait while lost replicas of such batches
//! are restored, unless it is to keep them, or their file is gone and losses keep coming.

mod assign;
mod batch_writer;
mod compare;
mod division;
mod files;
mod inventory;
mod late_readers;
mod numbering;
mod outlook;
mod overlaps;
mod read_failures;
mod reconcile;
mod rereading;
mod restore;
mod slow_partners;
mod streams;
mod unfinished;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_assembly::{HeadStart, TailCache};
use thresh_exchange::{Result, Scheduler};
use thresh_files::Audience;
use thresh_reads::{Stamp, Stamper};
use thresh_slices::AccessPoints;
use tokio::sync::watch;

use self::assign::{Assignment, Members};
use self::batch_writer::BatchWriter;
use self::compare::{Unchanged, find_uncompared_file};
use self::files::FileReader;
use self::inventory::{BatchInventory, shortfall};
use self::late_readers::Begun;
pub(super) use self::numbering::Reads;
use self::numbering::{number_batches, provenance, read_lane};
use self::read_failures::ReadFailures;
use self::reconcile::{Lacking, Reconciled, reconcile_replicas};
use self::rereading::Rereading;
pub(crate) use self::streams::StreamBindings;
use self::whole::WholeReader;
use crate::config::Config;
use crate::control::manifest::ManifestFile;
use crate::control::progress::Reporter;
use crate::job::context::{JobUpdates, Member};
use crate::platform::{Disk, Observer};
use crate::protocol::messages::{JobUpdate, State};
use crate::provenance::ComparedFiles;
use crate::source::{Declared, Source, SourceId, SourceKind, hash_of};
use crate::store::replicator::Replicator;
use crate::store::submit::SubmitHandler;
use crate::store::{Replica, Store};

/// A look at a file may wait for its server.
const MOST_FILES_FOR_ONE_THREAD: usize = 64;

/// What a node remembers of the files from one epoch to the next, so that it need not read them again.
#[derive(Default)]
pub(super) struct FileCache {
    unchanged: Unchanged,
    /// The sources that this node's teams have been reading without meeting any damage, and the epoch since which.
    under_way: BTreeMap<SourceId, u64>,
    access_points: AccessPoints,
    read_failures: ReadFailures,
    /// The digest of the sources' checksums, once a team with this node has found that they share no reads.
    without_overlaps: Option<u64>,
}

/// See [`Ingest::take_inventory`].
type Stock = (Vec<Replica>, Vec<BatchInventory>, Members);

/// What a member needs to save its part of the reads.
pub(super) struct Ingest<'a> {
    pub member: &'a Member,
    pub config: &'a Config,
    pub updates: &'a JobUpdates,
    pub store: &'a Arc<Store>,
    pub manifest: &'a Arc<ManifestFile>,
    pub replicator: &'a Arc<Replicator>,
    /// Where the node finds the handler for the batches of clients.
    pub submit_handler: &'a watch::Sender<Option<Arc<SubmitHandler>>>,
    pub reporter: &'a Reporter,
    pub observer: &'a dyn Observer,
    pub scheduler: &'a Arc<dyn Scheduler>,
    pub disk: &'a Arc<dyn Disk>,
    pub stamper: Stamper,
    pub compared_files: &'a Mutex<ComparedFiles>,
}

impl Ingest<'_> {
    /// Returns once every source is complete, however long that takes. The whole team must call this.
    ///
    /// It calls `save_genomes` before it reads any file, and again for as long as that says what it lacks. Clients are served meanwhile.
    pub fn run(
        &self,
        bindings: StreamBindings,
        cache: &mut FileCache,
        tails: &TailCache,
        save_genomes: &mut dyn FnMut() -> Result<Option<String>>,
    ) -> Result<(Reads, Option<HeadStart>)> {
        let (mut files, mut bindings, mut is_checked) = (self.config.inputs.clone(), Some(bindings), false);
        let team = &*self.member.team;
        let (mut unsliceable, mut compared) = (BTreeSet::new(), BTreeSet::new());
        // The replicas that are left to be restored once nothing is being read.
        let mut lacking = Vec::new();
        // The ranks that are sent any, and have yet to be told to sync them.
        let mut targets = BTreeSet::new();
        let (mut begun, mut relieved) = (None::<Begun>, Vec::new());
        loop {
            let sources = self.updates.sources();
            let Some((replicas, inventories, members)) = self.take_inventory(&sources, &mut files, cache)? else {
                continue;
            };
            if self.share_digests(&sources, &inventories)? {
                continue;
            }
            self.reporter.note_batches(inventories.iter().map(BatchInventory::held_count).sum());
            let is_lost = |(it, source): (&BatchInventory, _)| it.has_changed && it.is_short(source);
            self.reporter.note_damage(inventories.iter().zip(sources.iter()).any(is_lost));
            let is_complete = inventories.iter().all(|it| it.is_complete() && !it.is_awaited);
            let mut ambiguity = None;
            let would_mix = inventories.iter().any(|it| !it.is_complete() && it.doubted().next().is_some());
            // A file may be deleted as soon as it has been read, so its other copies are compared then.
            let complete = || sources.iter().zip(&inventories).filter(|(_, it)| it.is_complete());
            let has_other_copies =
                complete().any(|(source, it)| it.doubted().next().is_some() && !compared.contains(&source.id));
            // Replicas are reconciled before anything is added to them, and again once nothing is missing.
            if is_complete || !is_checked || would_mix || has_other_copies {
                let mut reconciled = self.reconcile(&sources, &inventories, &replicas, cache.without_overlaps)?;
                if let Some(bindings) = bindings.take() {
                    self.serve_streams(bindings);
                }
                ambiguity = find_ambiguous_stream(&sources, &inventories, &reconciled)
                    .or_else(|| find_uncompared_file(&sources, &inventories, &reconciled).filter(|_| is_complete));
                if ambiguity.is_none() {
                    self.reporter.set_state(State::Working);
                }
                let unreadable = sources.iter().zip(&inventories).filter(|(_, it)| it.readers().next().is_none());
                let unreadable = BTreeSet::from_iter(unreadable.map(|(source, _)| source.id));
                // Other sources may take hours, and a file that has been read may be deleted meanwhile.
                let read_early = BTreeSet::from_iter(complete().filter(|_| !is_complete).map(|(source, _)| source.id));
                // Once all is read, those of a file that is gone only come first. They arrive no sooner if the team stands idle.
                let is_restored_at_once = is_complete && ambiguity.is_none() && !self.member.is_under_churn;
                let is_urgent = |it: &mut Lacking| {
                    let source = &it.version.id.source;
                    let is_file_at_risk =
                        read_early.contains(source) || unreadable.contains(source) && !is_restored_at_once;
                    it.is_streamed || it.would_be_lost || is_file_at_risk || self.config.spec.keep_state
                };
                lacking = std::mem::take(&mut reconciled.to_replicate);
                lacking.sort_by_key(|it| !unreadable.contains(&it.version.id.source));
                targets.extend(lacking.iter().flat_map(|it| it.targets.clone()));
                self.batch_writer().restore(lacking.extract_if(.., is_urgent).collect())?;
                if reconciled.totals.has_forgotten || self.compare_files(&sources, &inventories, &reconciled, cache)? {
                    // The inventory counted replicas that have since been dropped.
                    is_checked = false;
                    continue;
                }
                is_checked = true;
                self.note_proven(&sources, &inventories, &reconciled)?;
                compared.extend(complete().map(|(source, _)| source.id));
                let seen = complete().filter(|(_, it)| it.is_seen_by(team.rank()));
                self.compared_files.lock().extend(seen.filter_map(|(source, it)| read_lane(source, it, &reconciled)));
                ambiguity = ambiguity.or(save_genomes()?);
                if is_complete && ambiguity.is_none() {
                    let digest = hash_of(&reconciled.totals.checksums);
                    if !reconciled.totals.without_overlaps.contains(&digest) {
                        self.refuse_shared_reads(&sources, &replicas, &reconciled)?;
                    }
                    cache.without_overlaps = Some(digest);
                    self.manifest.sealed.send_replace(Some(reconciled.totals.checksums.clone()));
                    let pairs_nothing = self.config.spec.options.single;
                    let provenance = provenance(&sources, &inventories, &reconciled, self.updates, pairs_nothing);
                    self.finish_saving(lacking, targets, replicas.iter().map(|it| it.bytes).max().unwrap_or(0));
                    let reads = number_batches(&sources, &replicas, reconciled, provenance);
                    let head_start = begun.map_or(Ok(None), |it| it.numbered(team, &reads, self.store))?;
                    return Ok((reads, head_start));
                }
            }
            let assignment = Assignment::new(&sources, &inventories, &unsliceable, &relieved, &members);
            let mut readers = assignment.sliced.iter().flat_map(|(_, readers)| readers);
            if assignment.tasks[team.rank()].is_empty() && readers.all(|&reader| reader != team.rank()) {
                self.reporter.hand_over(false);
            }
            if !assignment.is_empty() {
                self.reporter.set_state(State::Working);
                let readable = sources.iter().zip(&inventories).filter(|(_, it)| it.stamp_to_read().is_some());
                for (source, _) in readable {
                    cache.under_way.entry(source.id).or_insert(self.member.view.epoch);
                }
                let reader = FileReader {
                    member: self.member,
                    config: self.config,
                    reporter: self.reporter,
                    observer: self.observer,
                    scheduler: &**self.scheduler,
                    whole: self.whole_reader(),
                    sources: &sources,
                    inventories: &inventories,
                    files: files.iter().rev().map(|it| (it.name.as_str(), it)).collect(),
                    stamper: self.stamper,
                    tails,
                    read_failures: &cache.read_failures,
                    rereading: Rereading::new(self, &sources, &inventories, &replicas)?,
                    writer: self.batch_writer().with_queue(self.spare_memory(&assignment)),
                    placement: self.member.placement_for_reader(assignment.shares[team.rank()]).into(),
                    placement_for_slices: self.member.by_threads(self.member.placement.clone()).into(),
                    own_batches: Default::default(),
                };
                for source in reader.read_together(&assignment.sliced, &mut cache.access_points)? {
                    cache.under_way.remove(&source);
                    unsliceable.insert(source);
                }
                let aftermath = self.read_own(reader, &assignment)?;
                begun = aftermath.begun.or(begun);
                relieved.extend(aftermath.relieved);
                // Each reader lists what it has read in the next inventory, unless it is a supplier that keeps none of it.
                if members.suppliers.is_empty() {
                    continue;
                }
                // That is a copy short.
                is_checked = false;
            } else {
                self.batch_writer().restore(std::mem::take(&mut lacking))?;
                self.sync_meanwhile(std::mem::take(&mut targets));
                self.await_rest(&sources, &inventories, ambiguity)?;
            }
            self.member.barrier()?;
        }
    }

    /// A new job that has only files holds nothing yet, and skips the exchanges.
    fn reconcile(
        &self,
        sources: &[Source],
        inventories: &[BatchInventory],
        replicas: &[Replica],
        without_overlaps: Option<u64>,
    ) -> Result<Reconciled> {
        if !sources.iter().any(Source::is_stream) && inventories.iter().all(BatchInventory::is_blank) {
            return Ok(Reconciled::default());
        }
        let batches = inventories.iter().map(BatchInventory::held_count).sum();
        reconcile_replicas(self.member, self.store, sources, replicas, batches, without_overlaps)
    }

    /// Looks at this node's `files` again. Returns the replicas that it holds, the team's inventory of each source, and
    /// who is there to read. It returns nothing if some member has only now heard of a place at which reading has failed,
    /// or of batches that have been dropped.
    fn take_inventory(&self, sources: &[Source], files: &mut [Declared], cache: &FileCache) -> Result<Option<Stock>> {
        let (team, store, job, mut seen) = (&self.member.team, self.store, self.updates.job(), BTreeMap::new());
        let (mut changed, arguments) = (BTreeSet::new(), self.updates.arguments());
        let look = |file: &mut Declared| {
            Ok(if file.kind == SourceKind::Stream { Ok(()) } else { file.look_again(self.stamper) })
        };
        let looks = match files.len() > MOST_FILES_FOR_ONE_THREAD {
            true => team.map(files.iter_mut().collect(), look)?,
            false => files.iter_mut().map(look).collect::<Result<_>>()?,
        };
        for ((file, named), look) in files.iter().zip(&self.config.inputs).zip(looks) {
            if let SourceKind::File(facts) = file.kind {
                seen.extend(file.id(job).map(|id| (id, look.map(|()| facts.stamp))));
                changed.extend(named.id(job).filter(|&id| file.id(job) != Some(id)));
            }
        }
        store.retry_unreadable();
        let missed = self.config.inputs.iter().filter(|it| it.kind == SourceKind::AbsentFile);
        let missed = BTreeSet::from_iter(missed.map(|it| &it.name));
        let alignments = BTreeSet::from_iter(files.iter().filter(|it| it.has_alignments()).map(|it| &it.name));
        let (mut replicas, mut own) = (Vec::new(), Vec::new());
        for source in sources {
            let has_digests = store.select_versions(source).is_some();
            let held = store.replicas(source.id);
            let try_again = |stamp| cache.read_failures.try_again(&source.declared.files()).map(|()| stamp);
            let (stamp, read_error) = match seen.remove(&source.id).map(|look| look.and_then(try_again)).transpose() {
                Ok(stamp) => (stamp, None),
                Err(error) => (None, Some(error.to_string())),
            };
            let mut inventory = BatchInventory::of(source, &held, has_digests, team.rank(), stamp);
            let are_from_earlier = stamp.is_some() && !held.is_empty() && !cache.under_way.contains_key(&source.id);
            if are_from_earlier && source.declared.files().files().any(|path| Stamp::may_hide_edit(path.as_ref())) {
                inventory.forget_origins();
            }
            inventory.has_alignments |= alignments.contains(&source.declared.name);
            inventory.read_error = read_error;
            inventory.dropped_before = [store.dropped_before(source.id); 2];
            inventory.has_changed = changed.contains(&source.id);
            inventory.was_missed = missed.contains(&source.declared.name);
            inventory.is_awaited = arguments.awaited_pipes.contains_key(&source.id);
            inventory.touched = arguments.touched.get(&source.id).copied();
            if let Some((_, stamp)) = inventory.touched {
                let findings = cache.unchanged.range((source.id, stamp, 0)..=(source.id, stamp, u64::MAX));
                inventory.agrees_with = findings.map(|&(.., digest)| digest).collect();
            }
            if source.is_compressed() {
                inventory.proven = store.proven_checksums(source.id);
                inventory.sound_since = cache.under_way.get(&source.id).copied();
                let earliest = held.iter().map(|replica| replica.version.epoch).min();
                inventory.earliest_unseen = earliest.filter(|_| inventory.sound_since.is_none());
            }
            own.push(inventory);
            replicas.extend(held);
        }
        let places = cache.read_failures.places();
        let own = (own, places.len(), places, Audience::of_results());
        let (all, fewest_places, places, audience) = team.all_reduce(own, |a, b| {
            let all = a.0.into_iter().zip(b.0).map(|(a, b)| a.merge(b)).collect();
            (all, a.1.min(b.1), &a.2 | &b.2, a.3.min(b.3))
        })?;
        // The manifest knows only of the inputs that the job began with, as they were then.
        audience.adopt();
        if places.len() > fewest_places {
            cache.read_failures.extend(places);
            return Ok(None);
        }
        let epochs = sources.iter().zip(&all).map(|(source, it): (_, &BatchInventory)| (source.id, it.dropped_before));
        let news = Vec::from_iter(epochs.filter(|(_, [least, greatest])| least < greatest));
        if !news.is_empty() {
            return news
                .into_iter()
                .try_for_each(|(source, [_, epoch])| self.drop_batches_before(source, epoch))
                .map(|()| None);
        }
        if all.iter().all(BatchInventory::is_complete) {
            for source in sources.iter().filter(|it| changed.contains(&it.id)) {
                let now = files.iter().find(|it| it.name == source.declared.name);
                now.map_or(Ok(()), |now| self.refuse_grown_file(source, now))?;
            }
        }
        // Others may have been reading until now. What has been dropped meanwhile stays, since the inventory has counted it.
        replicas.extend(sources.iter().filter(|it| !it.is_stream()).flat_map(|it| store.replicas(it.id)));
        replicas.sort_by_key(|it| (it.version.id, it.version.digest));
        replicas.dedup_by_key(|it| (it.version.id, it.version.digest));
        Ok(Some((
            replicas,
            all,
            Members {
                threads: team.capacities().iter().map(|it| it.threads).collect(),
                suppliers: self.member.suppliers(),
            },
        )))
    }

    /// With nothing left to read, either pauses for what is lost or waits for clients to close their streams.
    fn await_rest(&self, sources: &[Source], inventories: &[BatchInventory], ambiguity: Option<String>) -> Result<()> {
        let mut shortfalls = Vec::from_iter(shortfall(sources, inventories));
        let needs_client =
            sources.iter().zip(inventories).any(|(source, inventory)| source.is_stream() && !inventory.is_complete());
        shortfalls.extend(self.hindrance_to_streams().filter(|_| needs_client).into_iter().chain(ambiguity));
        if !shortfalls.is_empty() {
            self.reporter.set_state(State::Paused(shortfalls.join("; ")));
            return self.member.pause();
        }
        self.reporter.set_state(State::AwaitingStreams);
        let are_closed = |latest: &JobUpdate| {
            !latest.sources.iter().flat_map(|all| all.iter()).any(Source::is_open)
                && latest.arguments.iter().all(|it| it.awaited_pipes.is_empty())
        };
        self.updates.wait_for(&self.member.team, are_closed)
    }

    /// What the reading leaves free. Slices take all of it, and so may what an earlier team has left in the pool.
    fn spare_memory(&self, assignment: &Assignment) -> u64 {
        let is_free = assignment.sliced.is_empty() && !self.member.follows_another_team;
        if is_free { self.config.workload(0).spare_for_pipes(self.config.memory) / 2 } else { 0 }
    }

    fn batch_writer(&self) -> BatchWriter<'_> {
        BatchWriter::new(self.member, self.store, self.replicator, self.reporter, self.config.send_budget)
    }

    fn whole_reader(&self) -> WholeReader<'_> {
        WholeReader { team: &self.member.team, reporter: self.reporter, updates: self.updates }
    }
}

/// Says so if a closed stream has a batch under every name, and yet they are not the ones that it was closed with. That
/// happens only if other reads were sent, and no member has the list of digests that would tell the versions apart.
fn find_ambiguous_stream(
    sources: &[Source],
    inventories: &[BatchInventory],
    reconciled: &Reconciled,
) -> Option<String> {
    let (stream, _) = sources.iter().zip(inventories).find(|(source, inventory)| {
        inventory.is_complete() && inventory.closed.is_some_and(|closed| closed != reconciled.held(source))
    })?;
    Some(format!(
        "the batches saved of {stream} are not just those that it was closed with: bring back the nodes that are \
         missing, or submit the stream again"
    ))
}
