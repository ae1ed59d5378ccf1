//! The extensions that a node remembers when the team changes. See [`Memo`](crate::Memo).

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Record, RecordList, Word, all_to_all};
use thresh_graph::{Sequence, UnitigEnd, UnitigGraph};
use thresh_pool::Priority;
use thresh_rules::pairs::consensus::{ReadCounts, Stop};

use super::anchors::Extension;
use super::wanted::WantedEnds;
use crate::setting::Setting;

const STOPS: [Stop; 3] = [Stop::OutOfReads, Stop::Disagreement, Stop::Repeat];

/// The extensions that this node has made in the first pass, in any team.
#[derive(Default)]
pub(crate) struct ExtensionMemo(Mutex<Vec<Arc<RecordList>>>);

/// The record of an extension.
struct Remembered<'a> {
    end: UnitigEnd,
    uncontested: usize,
    stop: Stop,
    counts: ReadCounts,
    bases: Sequence<'a>,
}

impl<'a> Record<'a> for Remembered<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        let stop = STOPS.iter().position(|&other| other == self.stop).expect("every reason is listed");
        let both = (self.uncontested * STOPS.len() + stop) as u64;
        let counts = u16::from_le_bytes([self.counts.overhangs, self.counts.mates]);
        (self.end, both << u16::BITS | u64::from(counts), self.bases).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (end, all, bases): (_, u64, _) = Record::take(words);
        let (both, counts) =
            ((all >> u16::BITS) as usize, ReadCounts { overhangs: all as u8, mates: (all >> u8::BITS) as u8 });
        Self { end, uncontested: both / STOPS.len(), stop: STOPS[both % STOPS.len()], counts, bases }
    }
}

impl ExtensionMemo {
    /// Remembers some extensions, each with its end.
    pub(super) fn remember(&self, team: &Team, extensions: &[(UnitigEnd, Extension)]) -> Result<()> {
        let mut records = Vec::<Word>::new();
        for &(end, Extension { ref bases, uncontested, stop, counts }) in extensions {
            Remembered { end, uncontested, stop, counts, bases: bases.sequence() }.write(&mut records);
        }
        let list = RecordList::with_priority(records, Priority::Low, team.pool())?;
        self.0.lock().push(Arc::new(list));
        Ok(())
    }

    /// Sends every extension that any node remembers to the present owner of its end. The whole team must call this.
    ///
    /// They are not used unless half of the buckets were done. A team that recruits for some ends alone must search the
    /// reads again before each later pass, which would cost more than the others save.
    pub(super) fn recall(&self, team: &Team, setting: Setting) -> Result<Recalled> {
        let lists = self.0.lock().clone();
        let own = (lists.len(), lists.iter().map(|list| list.words() as u64).sum());
        let (buckets, words) = team.all_reduce(own, |a, b| (a.0 + b.0, a.1 + b.1))?;
        if words == 0 || 2 * buckets < team.size() * setting.graph.ids().local_buckets() {
            self.0.lock().clear();
            return Ok(Recalled(None));
        }
        let layout = setting.graph.ids().layout(team, words);
        let (_, inbox) = all_to_all(team, layout, lists, |list, outbox| {
            Remembered::read_all(&list.read()?).try_for_each(|it| setting.send(outbox, it.end.unitig(), &it))
        })?;
        Ok(Recalled(Some(inbox)))
    }
}

/// The remembered extensions of this node's ends.
pub(super) struct Recalled(Option<Inbox>);

impl Recalled {
    /// The ends of all nodes that are not among them, or `None` if none was recalled. The whole team must call this.
    pub fn other_ends(&self, team: &Team, graph: &UnitigGraph) -> Result<Option<WantedEnds>> {
        let Some(inbox) = &self.0 else { return Ok(None) };
        let others = |bucket| {
            let mut known = Vec::new();
            inbox.buckets().scan(bucket, |records| known.extend(Remembered::read_all(records).map(|it| it.end)))?;
            known.sort_unstable();
            let ends = graph.ids().of_local_bucket(bucket).flat_map(UnitigEnd::both);
            Ok(ends.filter(|end| known.binary_search(end).is_err()).collect())
        };
        WantedEnds::of(team, graph, others).map(Some)
    }

    /// Takes out those of one bucket, in the order of their ends.
    pub fn take(&self, bucket: usize) -> Result<Vec<(UnitigEnd, Extension)>> {
        let Some(inbox) = &self.0 else { return Ok(Vec::new()) };
        let extension = |Remembered { end, uncontested, stop, counts, bases }| {
            (end, Extension { bases: bases.part(0..bases.len()), uncontested, stop, counts })
        };
        let mut extensions: Vec<_> = inbox.take(bucket)?.records().map(extension).collect();
        // A node that was left out for a while may remember an end that another has extended since.
        extensions.sort_unstable_by_key(|&(end, _)| end);
        extensions.dedup_by_key(|&mut (end, _)| end);
        Ok(extensions)
    }
}
