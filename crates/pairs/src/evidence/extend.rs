//! Extends the ends of the anchors on the nodes that own them, and finds the paths of the extensions.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, RecordList, Word, all_to_all};
use thresh_graph::{UnitigBucket, UnitigEnd};
use thresh_pool::SpillCell;
use thresh_rules::Coverage;

use super::anchors::{AnchorBucket, End, Extension};
use super::consensus::Extender;
use super::memo::ExtensionMemo;
use super::paths::extend_and_find_paths;
use super::read::Read;
use super::recruit::Recruiter;
use super::wanted::WantedEnds;
use crate::placing::AnchorIndex;
use crate::setting::Setting;

/// The extensions of this node's anchors, and their paths.
pub(crate) struct Evidence<'a> {
    pub setting: Setting<'a>,
    /// One for each of the graph's buckets on this node.
    pub buckets: Vec<SpillCell<AnchorBucket>>,
    /// The latest pass of extension, counted from 0.
    pub pass: usize,
    /// The number of ends that were open before that pass, unless it is the first.
    pub open_before: Option<u64>,
    /// About the number of ends, on all nodes, that this team has given other bases in that pass.
    pub extended_ends: u64,
}

/// Asks for the reads of the end `behind`, on behalf of the `open` end that lies `distance` bases further on.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub behind: UnitigEnd,
    pub open: UnitigEnd,
    pub distance: i32,
}

impl Record<'_> for Request {
    fn write(&self, out: &mut Vec<Word>) {
        (self.behind, self.open, self.distance as u64).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (behind, open, distance): (_, _, u64) = Record::take(words);
        Self { behind, open, distance: distance as i32 }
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
    /// Extends each end of each anchor by the reads that it recruits. Calls `on_recruited` once those have arrived.
    pub fn extend<const W: usize>(
        team: &Team,
        setting: Setting<'a>,
        index: &AnchorIndex,
        recruiter: &mut Recruiter,
        memo: &ExtensionMemo,
        on_recruited: impl FnOnce(),
    ) -> Result<Self> {
        let (graph, recalled) = (setting.graph, memo.recall(team, setting)?);
        let recruits = match recalled.other_ends(team, graph)? {
            Some(wanted) => recruiter.recruit(team, &wanted)?,
            None => recruiter.recruit_all(team)?,
        };
        on_recruited();
        // Few graphs have more ends of anchors than they have unitigs.
        let (buckets, extended_ends) = extend_and_find_paths::<W, _>(
            team,
            setting,
            index,
            graph.ids().total(),
            graph.buckets(),
            |bucket, unitigs| {
                let mut anchors = AnchorBucket::new(setting, bucket, unitigs);
                let (known, mut new) = (recalled.take(bucket)?, Vec::new());
                let tally = recruits.sort(team, bucket, &anchors, |records| {
                    let (mut all, mut reads) = (Read::read_all(records).peekable(), Vec::new());
                    let mut extender = Extender::new(setting.library);
                    while let Some(place) = all.peek().map(|read| anchors.place_of(read.header)) {
                        reads.clear();
                        reads.extend(std::iter::from_fn(|| all.next_if(|read| anchors.place_of(read.header) == place)));
                        let end = anchors.end_at(place);
                        if !is_among(&known, end) {
                            let caller = setting.rules.caller(anchors.coverage(end.unitig()));
                            new.push((end, extender.extend(unitigs.get(end.unitig()).towards(end), &reads, caller)));
                        }
                    }
                })?;
                tally.came_out(setting.totals);
                memo.remember(team, &new)?;
                let extended = adopt(&mut anchors, 0, known.into_iter().chain(new));
                Ok((anchors, extended))
            },
        )?;
        Ok(Self { setting, buckets, pass: 0, open_before: None, extended_ends })
    }

    /// Extends some ends once more, with the reads of other ends as well as their own. `requests` has the
    /// [`Request`]s that each of this node's buckets must answer, and `open_ends` is the number of open ends on all nodes.
    pub fn extend_again<const W: usize>(
        &mut self,
        team: &Team,
        index: &AnchorIndex,
        recruiter: &Recruiter,
        requests: Vec<RecordList>,
        open_ends: u64,
    ) -> Result<()> {
        let (setting, pass) = (self.setting, self.pass + 1);
        (self.pass, self.open_before) = (pass, Some(open_ends));
        let asked = |bucket: usize| Ok(Request::read_all(&requests[bucket].read()?).map(|it| it.behind).collect());
        let (recruits, are_new) = match recruiter.kept() {
            Some(recruits) => (recruits, false),
            None => (recruiter.recruit(team, &WantedEnds::of(team, setting.graph, asked)?)?, true),
        };
        let tasks = self.buckets.iter().enumerate().zip(requests).collect();
        let (_, inbox) = all_to_all(team, setting.graph.ids().layout(team, 256 * open_ends), tasks, |task, outbox| {
            let ((bucket, anchors), requests) = task;
            let (anchors, mut requests) = (anchors.read()?, Vec::from_iter(Request::read_all(&requests.read()?)));
            requests.sort_unstable_by_key(|request| request.behind);
            let (by_end, mut moved) = (Vec::from_iter(requests.chunk_by(|a, b| a.behind == b.behind)), Vec::new());
            let ends = Vec::from_iter(by_end.iter().map(|requests| requests[0].behind));
            let tally = recruits.for_each_of(bucket, &anchors, &ends, |at, records| {
                by_end[at].iter().try_for_each(|&Request { behind, open, distance }| {
                    moved.clear();
                    Read::read_all(records).for_each(|it| it.write_moved(open, distance, setting.library, &mut moved));
                    let coverage = anchors.coverage(behind.unitig());
                    setting.send(outbox, open.unitig(), &Supplied { open, coverage, reads: &moved })
                })
            })?;
            if are_new {
                tally.came_out(setting.totals);
            }
            Ok(())
        })?;

        drop(recruits);
        let buckets = std::mem::take(&mut self.buckets).into_iter().enumerate().collect();
        let extend = |(bucket, anchors): (usize, SpillCell<AnchorBucket>), unitigs: &UnitigBucket| {
            let bucket = inbox.take(bucket)?;
            let mut supplied: Vec<Supplied> = bucket.records().collect();
            supplied.sort_unstable_by_key(|supplied| supplied.open);
            let (mut new, mut extender) = (Vec::new(), Extender::new(setting.library));
            for supplied in supplied.chunk_by(|a, b| a.open == b.open) {
                let (end, reads) =
                    (supplied[0].open, Vec::from_iter(supplied.iter().flat_map(|it| Read::read_all(it.reads))));
                let caller = setting.rules.caller(supplied.iter().map(|it| it.coverage).sum()).for_later_extension();
                if !reads.is_empty() {
                    new.push((end, extender.extend(unitigs.get(end.unitig()).towards(end), &reads, caller)));
                }
            }
            let mut anchors = anchors.into_inner()?;
            let extended = adopt(&mut anchors, pass, new.into_iter());
            Ok((anchors, extended))
        };
        (self.buckets, self.extended_ends) =
            extend_and_find_paths::<W, _>(team, setting, index, open_ends, buckets, extend)?;
        Ok(())
    }
}

/// Whether an end has one of some extensions, which are in the order of their ends.
fn is_among(extensions: &[(UnitigEnd, Extension)], end: UnitigEnd) -> bool {
    extensions.binary_search_by_key(&end, |&(end, _)| end).is_ok()
}

/// Gives each end its new extension, unless the one that it has is better. Returns the ends
/// whose bases have changed, and whose paths must therefore be found again.
fn adopt(
    anchors: &mut AnchorBucket,
    pass: usize,
    extensions: impl Iterator<Item = (UnitigEnd, Extension)>,
) -> Vec<UnitigEnd> {
    let (mut extended, mut earlier_paths, mut changed) = (Vec::new(), Vec::new(), Vec::new());
    for (end, new) in extensions {
        let End { extension: earlier, path, pass: made_in } = anchors.end_mut(end);
        if pass == 0 {
            earlier.counts = new.counts;
        }
        if !new.stop.replaces(new.len(), earlier.len()) {
            continue;
        }
        if new.len() != earlier.len() || new.bases.sequence().mismatches(earlier.bases.sequence()) > 0 {
            extended.push(end);
            earlier_paths.extend((pass > 0).then(|| (end, std::mem::take(path))));
        } else if (new.uncontested, new.stop) == (earlier.uncontested, earlier.stop) {
            continue;
        }
        (*earlier, *made_in) = (Extension { counts: earlier.counts, ..new }, pass as u8);
        changed.extend((pass > 0).then_some(end));
    }
    (anchors.earlier_paths, anchors.changed) = (earlier_paths, changed);
    extended
}
