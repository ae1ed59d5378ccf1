//! Makes the first extension of each end, from the reads that it has recruited. No step on the graph takes longer.
//!
//! Between hosts, a node that is ahead takes over buckets from one that is behind. It is sent their reads and the last bases of their
//! anchors, and sends the extensions back. That takes a step of its own.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Inputs, Result, TaskKind, Team};
use thresh_graph::{Sequence, UnitigBucket, UnitigEnd, UnitigGraph, UnitigId};
use thresh_pool::Priority;
use thresh_rules::Coverage;
use thresh_rules::pairs::PairRules;
use thresh_rules::pairs::consensus::CONTEXT;
use thresh_shuffle::{Inbox, Record, RecordList, Word, together};

use super::consensus::Extender;
use super::memo::{ExtensionMemo, send_to_owners};
use super::recruit::{ReadsByEnd, Recruits};
use crate::setting::Setting;

/// Gives the [`NewExtension`](super::extensions::NewExtension)s of one of this node's buckets.
pub(super) fn extend_bucket(
    team: &Team,
    setting: Setting,
    recruits: &Recruits,
    (bucket, unitigs): (usize, &UnitigBucket),
) -> Result<Vec<Word>> {
    let (ids, mut new) = (&setting.graph.ids().of_local_bucket(bucket), Vec::new());
    let anchor_of = |end: UnitigEnd| {
        let anchor = unitigs.get(end.unitig());
        (anchor.corrected(setting.rules), anchor.towards(end))
    };
    let tally = recruits.sort(team, bucket, ids, |by_end| extend_ends(setting, ids, by_end, anchor_of, &mut new))?;
    tally.came_out(setting.totals);
    Ok(new)
}

/// Extends those ends of some unitigs that have reads. `anchor_of` gives the coverage of each, and the bases that lead up to it.
fn extend_ends<'a>(
    setting: Setting,
    ids: &Range<UnitigId>,
    by_end: ReadsByEnd,
    anchor_of: impl Fn(UnitigEnd) -> (Coverage, Sequence<'a>),
    new: &mut Vec<Word>,
) {
    let (mut extender, mut reads) = (Extender::new(setting.inserts), Vec::new());
    for (place, end) in ids.clone().flat_map(UnitigEnd::both).enumerate() {
        by_end.list(place, &mut reads);
        if !reads.is_empty() {
            let (coverage, bases) = anchor_of(end);
            (end, extender.extend(bases, &reads, setting.rules.caller(coverage)).borrowed()).write(new);
        }
    }
}

/// The first extensions of this node's buckets, whichever node has made them.
pub(super) struct SharedExtensions {
    own: Vec<Mutex<Option<Arc<RecordList>>>>,
    returned: Inbox,
}

impl SharedExtensions {
    /// The whole team must call this. Each node notes what it makes in its `memo`.
    pub fn make(team: &Team, setting: Setting, recruits: &Recruits, memo: &ExtensionMemo) -> Result<Self> {
        let graph = setting.graph;
        let own = Vec::from_iter(graph.buckets().into_iter().map(|_| Mutex::new(None)));
        let bytes = Vec::from_iter(graph.buckets().into_iter().map(|bucket| recruits.bytes_in(bucket) * 5 / 4));
        let sources = (graph.without_kept(), *setting.rules, recruits.clone());
        let inputs = Inputs::new(bytes, move |bucket| pack(&sources, bucket).map_err(std::io::Error::other));
        // About a tenth of the extensions' words.
        let ([returned], []) = together(team, [graph.ids().layout(team, graph.ids().total())], |[channel]| {
            let remember = |new| {
                let new = Arc::new(RecordList::with_priority(new, Priority::Low, team.pool())?);
                memo.remember(new.clone());
                Result::<_>::Ok(new)
            };
            let tasks = team.share(TaskKind::Portable, graph.buckets(), Some(inputs));
            tasks.for_each(
                || (),
                |(), task| {
                    if let Some(input) = task.input {
                        let new = extend_packed(setting, input.as_chunks().0);
                        channel.with_outbox(|outbox| send_to_owners(setting, &new, outbox))?;
                        return remember(new).map(drop);
                    }
                    let new = extend_bucket(team, setting, recruits, (task.number, &graph.bucket(task.number)?))?;
                    *own[task.number].lock() = Some(remember(new)?);
                    Ok(())
                },
            )?;
            Ok([])
        })?;
        Ok(Self { own, returned })
    }

    /// Takes out those of one bucket.
    pub fn take(&self, bucket: usize) -> Result<Vec<Word>> {
        let mut new = self.own[bucket].lock().take().map_or(Ok(Vec::new()), |it| it.read().map(|it| it.to_vec()))?;
        self.returned.take(bucket)?.copy_to(&mut new);
        Ok(new)
    }
}

/// All that another node needs to extend a bucket: its first id, the coverage and the last bases of each end, and its reads.
fn pack((graph, rules, recruits): &(UnitigGraph, PairRules, Recruits), bucket: usize) -> Result<Vec<u8>> {
    let (ids, mut out) = (graph.ids().of_local_bucket(bucket), Vec::new());
    (ids.start, ids.end).write(&mut out);
    for unitig in graph.bucket(bucket)?.iter() {
        for bases in UnitigEnd::both(unitig.id).map(|end| unitig.towards(end)) {
            let last = bases.part(bases.len().saturating_sub(CONTEXT)..bases.len());
            (unitig.corrected(rules), last.sequence()).write(&mut out);
        }
    }
    recruits.copy_to(bucket, &mut out)?;
    Ok(out.into_flattened())
}

fn extend_packed(setting: Setting, mut packed: &[Word]) -> Vec<Word> {
    let ((first, end), mut new): ((u64, u64), _) = (Record::take(&mut packed), Vec::new());
    let anchors = Vec::from_iter((2 * first..2 * end).map(|_| <(Coverage, Sequence)>::take(&mut packed)));
    let (ids, anchor_of) = (first..end, |end: UnitigEnd| anchors[end.place_from(first)]);
    ReadsByEnd::lend(packed, &ids, |by_end| extend_ends(setting, &ids, by_end, anchor_of, &mut new))
        .came_out(setting.totals);
    new
}
