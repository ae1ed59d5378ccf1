//! Keeps a copy of each node's folder in `OUT/state`, once a job has [stopped for its time limit](crate::launch).
//!
//! A job never works in its copies unless the command says so. It *saves* to them when it stops and at every later end, and each
//! node *fetches* the copy of its number before it starts. Both only add what the other folder lacks, so no node has to choose between
//! two folders: it has the work of both, however old or incomplete either is.
//!
//! That holds since files of work are only appended to, have names that no other process uses, and get those in a copy once they are
//! whole and synced. The manifest of a job with a stream vouches for what its folder holds, so it comes after all of them. Without
//! one, a copy does not count. Any other manifest comes first, since the team checks what it has against that.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_cluster::{Declared, Outcome};
use thresh_files::Lock;

use super::found::copies_of;
use super::{Attempt, Cleanup, Placement, Record, discard};
use crate::args::Job;
use crate::output::end::End;
use crate::process::patience::Patience;
use crate::state::lock::TIME_TO_DIE;
use crate::state::{NodeDir, StateDir};

/// However short the pause limit, a disk may take this long for one piece of a file.
const LEAST_SECONDS_FOR_A_PIECE: u64 = 30;

/// The copies of one job.
#[derive(Clone)]
pub struct Copies {
    /// Where the job works.
    state: StateDir,
    /// Where it saves its copies. It is `None` if it works there.
    home: Option<PathBuf>,
    /// Those that it had when the command began.
    found: Vec<NodeDir>,
    /// Whether it saves them at every end.
    are_kept_up: bool,
    /// Those of the copies in `home` that the command has fetched or saved. Other tasks leave those to it.
    locks: Arc<Mutex<BTreeMap<usize, [Lock; 2]>>>,
    placement: Placement,
    nodes: usize,
    pause_limit: u64,
}

impl Copies {
    /// Finds those of a job of so many `nodes` that works in `state`, and would save them in `home`.
    pub fn find(job: &Job, attempt: &Attempt, (state, home): (&StateDir, PathBuf), nodes: usize) -> Self {
        let Placement { id, record, identity, .. } = &attempt.placement;
        let mut found = copies_of(job, identity, (*id, record), state);
        // One folder may have several paths, and must never pass for its own copy.
        let mut homes = BTreeMap::new();
        found.retain(|it| !*homes.entry(it.state_path()).or_insert_with_key(|path| state.is_within(path)));
        let home = Some(home).filter(|it| !state.is_within(it));
        let (placement, pause_limit) = (attempt.placement.clone(), job.cluster.pause_limit);
        // Reads that are to be kept belong in OUT, even if the copies that have sent the job to the scratch space were another's.
        let are_kept_up = !found.is_empty() || job.cluster.keep_state && job.cluster.state_dir.is_none();
        Self { state: state.clone(), home, found, are_kept_up, locks: Arc::default(), placement, nodes, pause_limit }
    }

    pub fn are_any(&self) -> bool {
        !self.found.is_empty()
    }

    pub fn state(&self) -> &StateDir {
        &self.state
    }

    /// The folder in which a node works.
    pub fn original(&self, node: usize) -> NodeDir {
        self.state.folder(self.placement.id, Some(node))
    }

    /// Whether the copy of a folder's number has all of its reads, and knows as much.
    pub fn have_all_of(&self, folder: &NodeDir) -> bool {
        let has_all = |copy: &NodeDir| {
            let epoch = |it: &NodeDir| anyhow::Ok(it.saved_job()?.map(|it| (it.id, it.epoch, !it.has_open_stream())));
            let known = epoch(copy)?;
            let knows_as_much = epoch(folder)?.is_none_or(|own| known.is_some_and(|it| own.0 == it.0 && own <= it));
            anyhow::Ok(knows_as_much && lacking(folder, copy)?.keys().all(|it| it.starts_with(NodeDir::CHECKPOINT)))
        };
        self.found.iter().any(|copy| copy.node == folder.node && has_all(copy).unwrap_or(false))
    }

    /// Gives up those of the jobs that the command replaces.
    pub fn replace_others(&self, cleanup: &Cleanup) {
        let Some(home) = self.home.as_deref().and_then(StateDir::existing) else { return };
        cleanup.of_copies_in(&home).inspect(|it| it.give_up_all_in(&home));
    }

    /// Adds its share of the copies to a node's folder. The caller holds the lock of that.
    pub fn fetch(&self, node: usize) -> Result<()> {
        self.patiently(move |this, advance| {
            let own = this.placement.create(&this.state, Some(node))?;
            for (copy, number) in this.found.iter().filter_map(|it| it.node.map(|number| (it, number))) {
                if number % this.nodes != node {
                    continue;
                }
                // A frozen task may still have it. It can be read all the same.
                let _ =
                    this.home.as_deref().and_then(StateDir::existing).map(|it| this.lock(&it, number, Duration::ZERO));
                add_to(&own, copy, &this.placement, advance).with_context(|| {
                    let (place, home) = (copy.path().display(), copy.state_path());
                    format!("cannot fetch {place}; to work where that is, give --state-dir {}", home.display())
                })?;
            }
            Ok(())
        })
    }

    /// Fails if a local job has gone on from these copies on another host, and has not saved them since. It may have acknowledged
    /// reads there. Under `srun`, the [last team](super::LastTeam) shows that.
    pub fn ensure_latest(&self) -> Result<()> {
        let mut later = Vec::new();
        for copy in &self.found {
            let own = copy.node.map_or(Ok(None), |node| self.original(node).record())?.map(|it| it.copy);
            later.extend(copy.record()?.and_then(|it| it.has_gone_on).map(|(host, id)| (own == Some(id), host, copy)));
        }
        let Some((false, host, copy)) = later.iter().max_by_key(|it| it.0) else { return Ok(()) };
        bail!(
            "the job has gone on since its last stop, and may have saved reads that cannot be read again; resume it on {host} \
             with the --state-dir that it had, or if that is lost, go on from the stop with --state-dir {}",
            copy.state_path().display()
        )
    }

    /// Notes in the copies that this `host` is about to take reads, once its nodes have fetched their copies.
    pub fn note_going_on(&self, host: &str) -> Result<()> {
        for (copy, node) in self.found.iter().filter_map(|it| Some((it, it.node?))) {
            if let Some((record, own)) = copy.record()?.zip(self.original(node).record()?) {
                copy.write_record(&Record { has_gone_on: Some((host.to_owned(), own.copy)), ..record })?;
            }
        }
        Ok(())
    }

    /// Brings the copies of these nodes up to date, which have ended. If OUT has no room for all nodes, it is left as it was.
    pub fn save(&self, nodes: &[usize]) -> Result<()> {
        let (Some(home), nodes) = (self.home.clone(), nodes.to_vec()) else { return Ok(()) };
        self.patiently(move |this, advance| {
            let home = StateDir::create(&home)?;
            this.ensure_room(&home, &nodes)?;
            nodes.par_iter().try_for_each(|&node| this.save_node(&home, node, advance))
        })
    }

    fn save_node(&self, home: &StateDir, node: usize, advance: &(dyn Fn() + Sync)) -> Result<()> {
        let Placement { id, identity, record, .. } = &self.placement;
        self.lock(home, node, TIME_TO_DIE)?;
        let (original, copy) = (self.original(node), home.folder(*id, Some(node)));
        let (record, earlier) = (original.record()?.unwrap_or_else(|| record.clone()), copy.work()?);
        let (was_unread, has_gone_on) = copy.record()?.map(|it| (it.was_unread, it.has_gone_on)).unwrap_or_default();
        let record = Record { is_copy: true, was_unread: was_unread || record.was_unread, has_gone_on: None, ..record };
        copy.create(identity.mark())?;
        discard::tidy_copy(&copy, |_| false)?;
        let saved = copy
            .write_record(&Record { has_gone_on, ..record.clone() })
            .and_then(|()| add_to(&copy, &original, &self.placement, advance))
            .and_then(|()| copy.write_record(&record));
        let work = original.work()?;
        match &saved {
            Ok(()) => discard::tidy_copy(&copy, |it| it.starts_with(NodeDir::CHECKPOINT) && !work.contains_key(it))?,
            // The results need that room.
            Err(error) if is_for_room(error) => {
                discard::tidy_copy(&copy, |it| !earlier.contains_key(it) && work.contains_key(it))?;
            }
            Err(_) => {}
        }
        saved
    }

    fn lock(&self, home: &StateDir, node: usize, patience: Duration) -> Result<()> {
        if let Entry::Vacant(entry) = self.locks.lock().entry(node) {
            entry.insert(home.lock_task(self.placement.id, node, patience)?);
        }
        Ok(())
    }

    /// All nodes are taken to have as much as these. Other tasks may have begun to save theirs.
    fn ensure_room(&self, home: &StateDir, nodes: &[usize]) -> Result<()> {
        let bytes = |folder: &NodeDir| anyhow::Ok(folder.work()?.values().sum::<u64>());
        let (mut own, mut own_lack) = (0, 0);
        for original in nodes.iter().map(|&node| self.original(node)) {
            own += bytes(&original)?;
            own_lack += lacking(&original, &home.folder(original.id, original.node))?.values().sum::<u64>();
        }
        let of_all = |bytes: u64| bytes / nodes.len().max(1) as u64 * self.nodes as u64;
        let free = home.free_bytes();
        if with_results(of_all(own_lack)) <= free {
            return Ok(());
        }
        let copies = home.folders()?.into_iter().filter(|it| it.id == self.placement.id && it.node.is_some());
        let saved = copies.map(|it| bytes(&it).unwrap_or(0)).sum::<u64>();
        let needed = with_results(of_all(own)).saturating_sub(saved).max(own_lack);
        let place = home.path().display();
        ensure!(needed <= free, "it needs about {} in {place}, but {} is free", ByteSize(needed), ByteSize(free));
        Ok(())
    }

    /// Warns if the saved reads of these inputs, with so many `replicas`, could not be copied.
    pub fn warn_if_no_room(&self, inputs: &[Declared], replicas: u8) {
        let Some(out) = self.home.as_ref().and_then(|it| it.parent()).filter(|_| !self.are_any()) else { return };
        let free = crate::state::free_bytes(out);
        let replicas = self.nodes.min(replicas.into()) as u64;
        if let Ok(Some(needed)) = crate::state::lack_of_room(inputs, free, |bytes| with_results(bytes * replicas)) {
            tracing::warn!(
                "if this job meets its time limit, it can resume only where {} is kept: a copy needs over {} in {}, but {} is free",
                self.state.path().display(),
                ByteSize(needed),
                out.display(),
                ByteSize(free)
            );
        }
    }

    /// Does to the copies what `cleanup` has done to the folders of these nodes: those that stay are saved, and the others go.
    pub fn finish(self, nodes: &[usize], cleanup: &Cleanup, outcome: &Outcome, end: Option<&End>) {
        let Some(home) = self.home.as_deref().and_then(StateDir::existing) else { return };
        if self.are_kept_up {
            let mut staying = nodes.to_vec();
            staying.retain(|&node| self.original(node).saved_job().is_ok_and(|it| it.is_some()));
            if let Err(error) = self.save(&staying) {
                tracing::warn!("the copy of the state in {} is not up to date: {error:#}", home.path().display());
            }
        }
        let locks = self.locks.try_lock().map(|mut it| std::mem::take(&mut *it)).unwrap_or_default();
        let Some(cleanup) = cleanup.of_copies_in(&home) else { return };
        match end.filter(|_| !locks.is_empty()) {
            // A node has read all copies that it has fetched, whatever their numbers.
            Some(end) => locks.into_iter().for_each(|(node, _lock)| {
                let mut end = end.clone();
                end.node = node;
                cleanup.run(&home, outcome, Some(&end));
            }),
            None => {
                drop(locks);
                cleanup.run(&home, outcome, end);
            }
        }
        home.remove_if_unused();
    }

    /// Either disk may hang.
    fn patiently(&self, work: impl FnOnce(&Self, &(dyn Fn() + Sync)) -> Result<()> + Send + 'static) -> Result<()> {
        let (this, patience) = (self.clone(), Patience::of_seconds(self.pause_limit.max(LEAST_SECONDS_FOR_A_PIECE)));
        patience.follow(move |advance| work(&this, advance), &|| ())?
    }
}

/// A state of this size, and the results beside it.
fn with_results(bytes: u64) -> u64 {
    bytes + bytes / 4
}

fn is_for_room(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<io::Error>());
    causes.any(|it| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

/// The files of work in one folder of which the other has less, with their sizes.
fn lacking(from: &NodeDir, to: &NodeDir) -> Result<BTreeMap<String, u64>> {
    let (mut files, there) = (from.work()?, to.work()?);
    files.retain(|name, bytes| there.get(name) < Some(bytes));
    Ok(files)
}

/// Gives a folder all that another of its job holds and knows. It can be interrupted anywhere, and done again.
fn add_to(to: &NodeDir, from: &NodeDir, placement: &Placement, advance: &(dyn Fn() + Sync)) -> Result<()> {
    // What is read first vouches for no more than is listed afterwards.
    let (manifests, has_stream) = (from.manifests()?, from.saved_job()?.is_none_or(|it| it.has_stream()));
    let (names, learn) = (lacking(from, to)?, || to.learn_from(&manifests, placement.identity.mark().job));
    if !has_stream {
        learn()?;
    }
    // What voids batches must be there before them. Those come last, since they take the least time to make again.
    for are_batches in [false, true] {
        let due = names.par_iter().filter(|(name, _)| name.starts_with(NodeDir::BATCHES) == are_batches);
        due.try_for_each(|(name, _)| from.copy_file_to(name, to, advance))?;
    }
    learn()
}
