//! Keeps the team busy while its last members read their files.
//!
//! Each member reads in the background, and the team meets once most have finished. If the rest need much longer, the others take over
//! their files. But nobody else can read a host's own files, and sending them elsewhere costs a slow host as much as reading them. The
//! others then [begin to scatter or to regroup](thresh_assembly::EarlyStart) what they have read.
//! `journal/starting-during-ingest.md` has the choices and the figures.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use thresh_assembly::{EarlyStart, HeadStart};
use thresh_exchange::{Result, Sink, Team};
use thresh_rules::CENTRE_LENGTH;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

use super::assign::{Assignment, ReadTask};
use super::files::{FileReader, OwnBatches};
use super::outlook::{Outlook, Standing};
use super::{Ingest, Reads};
use crate::source::Source;
use crate::store::Store;
use crate::task::Task;

/// The team meets when all but one reader in so many have finished. With fewer reads, k would too often be guessed wrong.
const READERS_PER_LATE_ONE: usize = 5;
/// The bins wait in memory while the piles are gathered, so the job must have room for so many times its reads.
const ROOM: f64 = 1.5;

/// A head start whose batches have no numbers yet.
pub(super) struct Begun(HeadStart, OwnBatches);

impl Begun {
    /// The `reads` must be complete and reconciled, so that the store lists just the job's version of each batch. The whole team must call this.
    pub fn numbered(self, team: &Team, reads: &Reads, store: &Store) -> Result<Option<HeadStart>> {
        let (Self(head_start, own), held) = (self, reads.held_numbers());
        let own = own.0.into_inner();
        head_start.numbered(team, |index| {
            let (version, _) = own[index];
            held.get(&version.id).copied().filter(|_| store.digest(version.id) == Some(version.digest))
        })
    }
}

/// The standings that have come, by rank.
#[derive(Default)]
struct Meeting(watch::Sender<BTreeMap<usize, Standing>>);

impl Meeting {
    /// Resolves once so many readers have finished.
    async fn reach(&self, readers: usize) {
        let has_read = |it: &&Standing| it.is_done && it.text_bytes > 0;
        drop(self.0.subscribe().wait_for(|all| all.values().filter(has_read).count() >= readers).await);
    }
}

impl Sink for Meeting {
    fn accept(&self, from: usize, _: u64, bytes: &[u8]) -> io::Result<()> {
        let standing = postcard::from_bytes(bytes).map_err(io::Error::other)?;
        self.0.send_modify(|all| _ = all.insert(from, standing));
        Ok(())
    }
}

/// What has come of a reading.
#[derive(Default)]
pub(super) struct Aftermath {
    pub begun: Option<Begun>,
    /// The ranks that have left the rest of their tasks to others.
    pub relieved: Vec<usize>,
}

impl Ingest<'_> {
    /// Runs this member's own tasks, and waits for their copies. The whole team must call this.
    pub(super) fn read_own(&self, reader: FileReader, assignment: &Assignment) -> Result<Aftermath> {
        let (team, config, began, end) = (&*self.member.team, self.config, Instant::now(), SetOnce::new());
        let (mut relieved, is_relieved, copied) = (Vec::new(), AtomicBool::new(false), SetOnce::new());
        let read = || {
            reader.read_alone(&assignment.tasks[team.rank()], &is_relieved)?;
            end.set(Instant::now()).expect("it ends once");
            reader.finish().map(|()| copied.set(Instant::now()).expect("it ends once"))
        };
        if !self.is_worth_meeting(&reader, assignment) {
            return read().map(|()| Aftermath::default());
        }
        let meet = || {
            let standings = self.meet(&reader, assignment, (began, &end))?;
            let (so_far, shares, late) = match Outlook::of(&standings) {
                Outlook::StartEarly { so_far, shares, late } => (so_far, shares, late),
                Outlook::Wait => return Ok(None),
                Outlook::Relieve(ranks) => {
                    if ranks.contains(&team.rank()) {
                        tracing::info!("node {} reads slowly, so the others take over its files", config.node);
                        is_relieved.store(true, Relaxed);
                    }
                    relieved = ranks;
                    return Ok(None);
                }
            };
            let read_back = &|index: usize| {
                let (version, given_as) = reader.own_batches.0.lock()[index];
                Ok((self.store.get_version(version)?, given_as))
            };
            let (options, tails, own) = (&config.spec.options, (reader.tails, config.memory), standings[team.rank()]);
            // A late reader's queue of copies can take it longer than the rest of its files.
            let awaited = if own.is_done { &end } else { &copied };
            let finish_reading = &|| team.wait_for_self(awaited.wait()).map(|_| reader.own_batches.0.lock().len());
            let (group_shards, late) = (config.spec.group_shards, (late, !own.is_done));
            let early = EarlyStart { team, options, group_shards, tails, read_back, late, finish_reading };
            if config.spec.regroups {
                return early.regroup(so_far, &shares).map(Some);
            }
            early.scatter(early.plan(if own.is_done { own.batches } else { 0 }, so_far)?, &shares).map(Some)
        };
        let begun = team.beside(read, meet)?.map(|head_start| Begun(head_start, reader.own_batches));
        Ok(Aftermath { begun, relieved })
    }

    /// Whether the members are about to read all files of a large job, each alone, on several hosts. It is the same for all.
    fn is_worth_meeting(&self, FileReader { sources, inventories, .. }: &FileReader, assignment: &Assignment) -> bool {
        let (member, team) = (self.member, &self.member.team);
        let batches = sources.iter().filter_map(|it| Some(it.facts()?.likely_text_bytes / it.declared.batch_size));
        !member.follows_another_team
            && member.view.spans_hosts()
            && team.is_direct()
            && member.suppliers().is_empty()
            && assignment.sliced.is_empty()
            && assignment.readers() >= READERS_PER_LATE_ONE
            && inventories.iter().all(|it| it.is_blank() && it.readers().next().is_some())
            && batches.sum::<u64>() as usize >= self.config.spec.work_stealing_from * team.size() / 2
    }

    /// Whether the job begins by counting all of its reads, and this node has the memory to do part of that early.
    fn may_start_early(&self, sources: &[Source]) -> bool {
        let (config, bases) = (self.config, sources.iter().map(|it| it.declared.likely_bases()).sum::<u64>());
        matches!(config.spec.task, Task::Assemble)
            && !config.spec.serve
            && sources.iter().all(|it| it.declared.pairing.given_as.is_counted())
            && config.memory >= config.workload((bases as f64 * ROOM) as u64).liked()
    }

    /// Each member tells all others its standing, as soon as it has finished reading or has heard that most have. That is one step.
    fn meet(
        &self,
        reader: &FileReader,
        assignment: &Assignment,
        (began, end): (Instant, &SetOnce<Instant>),
    ) -> Result<Vec<Standing>> {
        let (team, readers, meeting) = (&self.member.team, assignment.readers(), Arc::new(Meeting::default()));
        let sources = BTreeSet::from_iter(assignment.tasks[team.rank()].iter().map(ReadTask::source));
        let is_replaceable = sources.iter().all(|&it| 2 * reader.inventories[it].readers().count() > team.size());
        team.exchange_into(meeting.clone(), |post| {
            let most = meeting.reach(readers - readers / READERS_PER_LATE_ONE);
            let end = team.wait_for_self(async {
                tokio::select! { biased; &it = end.wait() => Some(it), () = most => None }
            })?;
            let (batches, summary) = reader.own_batches.totals(self.store);
            let own = Standing {
                text_bytes: assignment.text_bytes[team.rank()],
                batches,
                centres: summary.kmers(CENTRE_LENGTH),
                seconds: (end.unwrap_or_else(Instant::now) - began).as_secs_f64(),
                is_done: end.is_some(),
                threads: team.threads(),
                is_replaceable,
                // Long reads are not counted.
                may_start_early: self.may_start_early(reader.sources) && summary.long_stretches().0 == 0,
            };
            let encoded = postcard::to_stdvec(&own).expect("plain data can be encoded");
            (0..team.size()).try_for_each(|rank| post.send(rank, 0, &encoded))?;
            // A relay that is still reading would hold them back.
            post.flush();
            Ok(())
        })?;
        Ok(meeting.0.borrow().values().copied().collect())
    }
}
