//! Extends the ends of the anchors on the nodes that own them, and finds the paths of the extensions.

use thresh_exchange::{Result, Team};
use thresh_graph::{UnitigBucket, UnitigEnd};
use thresh_pool::SpillCell;
use thresh_rules::Coverage;
use thresh_rules::pairs::consensus::Stop;
use thresh_shuffle::{Record, RecordList, Word, all_to_all};

use super::consensus::Extender;
use super::extensions::{Changes, Evidence, Extension, extended};
use super::memo::ExtensionMemo;
use super::paths::Pass;
use super::read::Read;
use super::recruit::{Recruiter, Recruits};
use super::wanted::WantedEnds;
use crate::end_lists::EndLists;
use crate::setting::{END_BITS, Setting};

/// The lists of one bucket, while some of them are replaced.
pub(super) struct Changed<'a> {
    lists: &'a mut EndLists,
    earlier_paths: Vec<Word>,
}

impl Changed<'_> {
    /// Makes room for new lists of so many words.
    pub fn reserve(&mut self, words: usize) {
        self.lists.reserve(words);
    }

    #[inline]
    pub fn set(&mut self, end: UnitigEnd, list: &[Word]) {
        (end, extended(self.lists.get(end)).1.0).write(&mut self.earlier_paths);
        self.lists.set(end, list);
    }
}

/// Asks for the reads of the end `behind`, on behalf of the `open` end that lies `distance` bases further on.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub behind: UnitigEnd,
    pub open: UnitigEnd,
    pub distance: i32,
    /// The coverage of the anchor that has recruited the reads.
    pub coverage: Coverage,
}

impl Record<'_> for Request {
    fn write(&self, out: &mut Vec<Word>) {
        (self.behind, self.open, self.distance as u64, self.coverage).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (behind, open, distance, coverage): (_, _, u64, _) = Record::take(words);
        Self { behind, open, distance: distance as i32, coverage }
    }
}

/// The answer to a [`Request`].
struct Supplied<'a> {
    open: UnitigEnd,
    /// The coverage of the anchor that has recruited the reads.
    coverage: Coverage,
    /// The records of the reads, as the open end sees them.
    reads: &'a [Word],
}

impl<'a> Record<'a> for Supplied<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        (self.open, self.coverage, self.reads).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (open, coverage, reads) = Record::take(words);
        Self { open, coverage, reads }
    }
}

impl<'a> Evidence<'a> {
    /// The evidence before any end is extended.
    pub fn new(team: &Team, setting: Setting<'a>) -> Result<Self> {
        let buckets = team.map(setting.graph.buckets(), |bucket| {
            let ids = setting.graph.ids().of_local_bucket(bucket);
            assert!(2 * (ids.end - ids.start) <= 1 << END_BITS, "a bucket of the graph has too many unitigs");
            Ok(SpillCell::new(EndLists::new(ids), team.pool())?)
        })?;
        Ok(Self { setting, buckets })
    }

    /// Gives about so many `ends` of all nodes other lists. There is one item for each bucket, with which `replace` does that.
    pub(super) fn change<I: Send>(
        &mut self,
        team: &Team,
        items: Vec<I>,
        ends: u64,
        replace: impl Fn(usize, I, &mut Changed) -> Result<()> + Sync,
    ) -> Result<Changes> {
        let earlier_paths =
            team.map(self.buckets.iter_mut().zip(items).enumerate().collect(), |(bucket, (cell, item))| {
                cell.update(|lists| {
                    let mut changed = Changed { lists, earlier_paths: Vec::new() };
                    replace(bucket, item, &mut changed)?;
                    Ok(RecordList::new(changed.earlier_paths, team.pool())?)
                })?
            })?;
        Ok(Changes { earlier_paths, ends })
    }

    /// Extends each end of each anchor by the reads that it recruits. Calls `on_recruited` once those have arrived.
    pub fn extend<const W: usize>(
        &mut self,
        team: &Team,
        pass: Pass,
        recruiter: &mut Recruiter,
        memo: &ExtensionMemo,
        on_recruited: impl FnOnce(),
    ) -> Result<Changes> {
        let (setting, graph) = (self.setting, self.setting.graph);
        // Few graphs have more ends of anchors than they have unitigs.
        let ends = graph.ids().total();
        if let Some(completed) = memo.complete(team, setting, recruiter, pass.store)? {
            on_recruited();
            return self.run_pass::<W>(team, pass, ends, Some(memo), |bucket, _, _| completed.take(bucket));
        }
        let recruits = recruiter.recruit_all(team)?;
        on_recruited();
        self.run_pass::<W>(team, pass, ends, Some(memo), |bucket, unitigs, _| {
            extend_bucket(team, setting, &recruits, (bucket, unitigs))
        })
    }

    /// Extends some ends once more, with the reads of other ends as well as their own. `requests` has the
    /// [`Request`]s that each of this node's buckets must answer, and `open_ends` is the number of open ends on all nodes.
    pub fn extend_again<const W: usize>(
        &mut self,
        team: &Team,
        pass: Pass,
        recruiter: &Recruiter,
        requests: Vec<RecordList>,
        open_ends: u64,
    ) -> Result<Changes> {
        let setting = self.setting;
        let asked = |bucket: usize| Ok(Request::read_all(&requests[bucket].read()?).map(|it| it.behind).collect());
        let (recruits, are_new) = match recruiter.kept() {
            Some(recruits) => (recruits, false),
            None => (recruiter.recruit(team, &WantedEnds::of(team, setting.graph, asked)?)?, true),
        };
        let tasks = requests.into_iter().enumerate().collect();
        let (_, inbox) = all_to_all(team, setting.graph.ids().layout(team, 256 * open_ends), tasks, |task, outbox| {
            let (bucket, requests): (_, RecordList) = task;
            let ids = &setting.graph.ids().of_local_bucket(bucket);
            let requests = requests.read()?;
            let tally =
                recruits.with_those_of(bucket, ids, Request::read_all(&requests).map(|it| it.behind), |by_end| {
                    let (mut reads, mut moved) = (Vec::new(), Vec::new());
                    Request::read_all(&requests).try_for_each(|Request { behind, open, distance, coverage }| {
                        by_end.list(behind.place_from(ids.start), &mut reads);
                        moved.clear();
                        reads.iter().for_each(|read| read.write_moved(open, distance, setting.inserts, &mut moved));
                        setting.send(outbox, open.unitig(), &Supplied { open, coverage, reads: &moved })
                    })
                })?;
            if are_new {
                tally.came_out(setting.totals);
            }
            Ok(())
        })?;

        drop(recruits);
        self.run_pass::<W>(team, pass, open_ends, None, |bucket, unitigs, lists| {
            let (arrived, lists) = (inbox.take(bucket)?, lists.read()?);
            let mut supplied: Vec<Supplied> = arrived.records().collect();
            supplied.sort_unstable_by_key(|supplied| supplied.open);
            Ok(extend_open_ends(setting, unitigs, &lists, &supplied))
        })
    }
}

/// Gives the first [`NewExtension`](super::extensions::NewExtension)s of one of this node's buckets. No task on the graph takes longer.
fn extend_bucket(
    team: &Team,
    setting: Setting,
    recruits: &Recruits,
    (bucket, unitigs): (usize, &UnitigBucket),
) -> Result<Vec<Word>> {
    let (ids, mut new) = (&setting.graph.ids().of_local_bucket(bucket), Vec::new());
    let tally = recruits.sort(team, bucket, ids, |by_end| {
        let (mut extender, mut reads) = (Extender::new(setting.inserts), Vec::new());
        for (place, end) in ids.clone().flat_map(UnitigEnd::both).enumerate() {
            by_end.list(place, &mut reads);
            if !reads.is_empty() {
                let anchor = unitigs.get(end.unitig());
                let caller = setting.rules.caller(anchor.corrected(setting.rules));
                (end, extender.extend(anchor.towards(end), &reads, caller).borrowed()).write(&mut new);
            }
        }
    })?;
    tally.came_out(setting.totals);
    Ok(new)
}

/// Extends the open ends of one bucket with what they have been `supplied`, which is in their order. Gives the records of the
/// extensions that replace those in the `lists`.
fn extend_open_ends(setting: Setting, unitigs: &UnitigBucket, lists: &EndLists, supplied: &[Supplied]) -> Vec<Word> {
    let (mut records, mut reads, mut extender) = (Vec::new(), Vec::new(), Extender::new(setting.inserts));
    for supplied in supplied.chunk_by(|a, b| a.open == b.open) {
        let (end, (earlier, _)) = (supplied[0].open, extended(lists.get(supplied[0].open)));
        if supplied.len() == 1 && earlier.stop != Stop::OutOfReads {
            continue;
        }
        reads.clear();
        supplied.iter().for_each(|it| reads.extend(Read::read_all(it.reads)));
        let caller = setting.rules.caller(supplied.iter().map(|it| it.coverage).sum()).for_later_extension();
        let new = extender.extend(unitigs.get(end.unitig()).towards(end), &reads, caller);
        let is_same = (new.len(), new.uncontested, new.stop)
            == (earlier.bases.len(), earlier.uncontested, earlier.stop)
            && new.bases.sequence().mismatches(earlier.bases) == 0;
        if !is_same && new.stop.replaces(new.len(), earlier.bases.len()) {
            (end, Extension { is_later: true, ..new.borrowed() }).write(&mut records);
        }
    }
    records
}
