//! Gets every batch of every source onto two members.
//!
//! The team takes an inventory of the batches that it holds, reads those that are missing and can be read, and waits for
//! those that only clients or lost nodes can bring. It repeats that until nothing is missing.
//!
//! A batch from a client is synced before it is acknowledged. A batch from a file can be made again, so the job goes on
//! while it is being synced, and only publishing waits for the sync.

mod assign;
mod batch_writer;
mod compare;
mod files;
mod inventory;
mod numbering;
mod read_failures;
mod reconcile;
mod repeats;
mod streams;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_assembly::TailCache;
use thresh_exchange::Result;
use thresh_reads::Stamper;
use thresh_slices::AccessPoints;
use tokio::sync::watch;

use self::assign::{Assignment, Members};
use self::batch_writer::BatchWriter;
use self::compare::{Unchanged, find_uncompared_file};
use self::files::FileReader;
use self::inventory::BatchInventory;
pub(super) use self::numbering::Reads;
use self::numbering::{number_batches, provenance, read_lane};
use self::read_failures::ReadFailures;
use self::reconcile::{Reconciled, reconcile_replicas};
pub(crate) use self::streams::StreamBindings;
use self::whole::WholeReader;
use crate::config::Config;
use crate::control::manifest::ManifestFile;
use crate::control::progress::Reporter;
use crate::job::context::{JobUpdates, Member};
use crate::platform::Observer;
use crate::protocol::messages::{JobUpdate, State};
use crate::provenance::ComparedFiles;
use crate::source::{Declared, Source, SourceId, SourceKind};
use crate::store::replicator::Replicator;
use crate::store::submit::SubmitHandler;
use crate::store::{Replica, Store};

const MOST_SHORTFALLS_NAMED: usize = 8;

/// What a node remembers of the files from one epoch to the next, so that it need not read them again.
#[derive(Default)]
pub(super) struct FileCache {
    unchanged: Unchanged,
    /// The sources that this node's teams have been reading without meeting any damage, and the epoch since which.
    under_way: BTreeMap<SourceId, u64>,
    access_points: AccessPoints,
    read_failures: ReadFailures,
}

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
    pub stamper: Stamper,
    pub compared_files: &'a Mutex<ComparedFiles>,
}

impl Ingest<'_> {
    /// Returns once every source is complete, however long that takes. The whole team must call this.
    pub fn run(&self, bindings: StreamBindings, cache: &mut FileCache, tails: &TailCache) -> Result<Reads> {
        let (mut files, mut bindings, mut is_checked) = (self.config.inputs.clone(), Some(bindings), false);
        let own = (self.member.team.threads(), cache.read_failures.places());
        let (threads, failed_places) = self.member.team.all_reduce(own, |a, b| (a.0.min(b.0), &a.1 | &b.1))?;
        cache.read_failures.extend(failed_places);
        let members = Members { count: self.member.team.size(), threads, suppliers: self.member.suppliers() };
        let team = &*self.member.team;
        let (mut unsliceable, mut compared) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let sources = self.updates.sources();
            let (replicas, inventories) = self.take_inventory(&sources, &mut files, cache)?;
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
                let reconciled = self.reconcile(&sources, &inventories, &replicas)?;
                if let Some(bindings) = bindings.take() {
                    self.serve_streams(bindings);
                }
                ambiguity = find_ambiguous_stream(&sources, &inventories, &reconciled)
                    .or_else(|| find_uncompared_file(&sources, &inventories, &reconciled).filter(|_| is_complete));
                if ambiguity.is_none() {
                    self.reporter.set_state(State::Working);
                }
                self.batch_writer().restore(&reconciled.to_replicate, &sources)?;
                if reconciled.totals.has_forgotten || self.compare_files(&sources, &inventories, &reconciled, cache)? {
                    // The inventory counted replicas that have since been dropped.
                    continue;
                }
                is_checked = true;
                compared.extend(complete().map(|(source, _)| source.id));
                let seen = complete().filter(|(_, it)| it.is_seen_by(team.rank()));
                self.compared_files.lock().extend(seen.filter_map(|(source, it)| read_lane(source, it, &reconciled)));
                if is_complete && ambiguity.is_none() {
                    self.refuse_repeated_pipes(&sources, &replicas, &reconciled)?;
                    let pairs_nothing = self.config.spec.options.single;
                    let provenance = provenance(&sources, &inventories, &reconciled, self.updates, pairs_nothing);
                    return number_batches(team, &sources, &replicas, reconciled, provenance)
                        .inspect(|_| self.start_sync());
                }
            }
            let assignment = Assignment::new(&sources, &inventories, &unsliceable, &members);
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
                    whole: self.whole_reader(),
                    sources: &sources,
                    inventories: &inventories,
                    files: &files,
                    stamper: self.stamper,
                    tails,
                    read_failures: &cache.read_failures,
                    writer: self.batch_writer(),
                };
                for source in reader.read_together(&assignment.sliced, &mut cache.access_points)? {
                    cache.under_way.remove(&source);
                    unsliceable.insert(source);
                }
                reader.read_alone(&assignment.tasks[self.member.team.rank()])?;
                reader.finish()?;
            } else {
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
    ) -> Result<Reconciled> {
        if !sources.iter().any(Source::is_stream) && inventories.iter().all(BatchInventory::is_blank) {
            return Ok(Reconciled::default());
        }
        reconcile_replicas(self.member, self.store, sources, replicas)
    }

    /// Looks at this node's `files` again. Returns the replicas that it holds, and the team's inventory of each source.
    fn take_inventory(
        &self,
        sources: &[Source],
        files: &mut [Declared],
        cache: &FileCache,
    ) -> Result<(Vec<Replica>, Vec<BatchInventory>)> {
        let (team, store, job, mut seen) = (&self.member.team, self.store, self.updates.job(), BTreeMap::new());
        let (mut changed, arguments) = (BTreeSet::new(), self.updates.arguments());
        for (file, named) in files.iter_mut().zip(&self.config.inputs).filter(|(it, _)| it.kind != SourceKind::Stream) {
            file.look_again(self.stamper);
            if let SourceKind::File(facts) = file.kind {
                seen.extend(file.id(job).map(|id| (id, facts.stamp)));
                changed.extend(named.id(job).filter(|&id| file.id(job) != Some(id)));
            }
        }
        store.retry_unreadable();
        let (mut replicas, mut own) = (Vec::new(), Vec::new());
        for source in sources {
            let has_digests = store.select_versions(source).is_some();
            let held = store.replicas(source.id);
            let stamp = seen.get(&source.id).copied();
            let read_error = stamp.and_then(|_| cache.read_failures.try_again(&source.declared.files()).err());
            let stamp = stamp.filter(|_| read_error.is_none());
            let mut inventory = BatchInventory::of(source, &held, has_digests, team.rank(), stamp);
            inventory.read_error = read_error.map(|error| error.to_string());
            inventory.has_changed = changed.contains(&source.id);
            inventory.is_awaited = arguments.awaited_pipes.contains_key(&source.id);
            inventory.touched = arguments.touched.get(&source.id).copied();
            if let Some((_, stamp)) = inventory.touched {
                let findings = cache.unchanged.range((source.id, stamp, 0)..=(source.id, stamp, u64::MAX));
                inventory.agrees_with = findings.map(|&(.., digest)| digest).collect();
            }
            if source.is_compressed() {
                inventory.sound_since = cache.under_way.get(&source.id).copied();
                let earliest = held.iter().map(|replica| replica.version.epoch).min();
                inventory.earliest_unseen = earliest.filter(|_| inventory.sound_since.is_none());
            }
            own.push(inventory);
            replicas.extend(held);
        }
        let all = team.all_reduce(own, |a, b| a.into_iter().zip(b).map(|(a, b)| a.merge(b)).collect())?;
        Ok((replicas, all))
    }

    /// With nothing left to read, either pauses for what is lost or waits for clients to close their streams.
    fn await_rest(&self, sources: &[Source], inventories: &[BatchInventory], ambiguity: Option<String>) -> Result<()> {
        let has_stream = sources.iter().any(Source::is_stream);
        let shortfall = |(inventory, source): (&BatchInventory, _)| inventory.shortfall(source, has_stream);
        let mut shortfalls: Vec<String> = inventories.iter().zip(sources).filter_map(shortfall).collect();
        if shortfalls.len() > MOST_SHORTFALLS_NAMED {
            let more = shortfalls.drain(MOST_SHORTFALLS_NAMED..).count();
            shortfalls.push(format!("and so for {more} more sources"));
        }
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

    /// Syncs the saved batches in the background. A failure is met again by the sync that publishing waits for.
    fn start_sync(&self) {
        let (store, reporter) = (self.store.clone(), self.reporter.clone());
        self.member.team.spawn(async move { drop(store.sync().await.inspect(|()| reporter.all_saved())) });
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
    let held = |source: &Source| reconciled.totals.checksums.get(&source.id).copied().unwrap_or_default();
    let (stream, _) = sources.iter().zip(inventories).find(|(source, inventory)| {
        inventory.is_complete() && inventory.closed.is_some_and(|closed| closed != held(source))
    })?;
    Some(format!(
        "the batches saved of {stream} are not just those that it was closed with: bring back the nodes that are \
         missing, or submit the stream again"
    ))
}
