//! What a node remembers of its work when the team changes, so that the loss of another node does not undo it.
//!
//! The two dearest steps give small results: where the reads of a batch lie, and the extension of an end. Both are
//! pure functions of the graph and the reads, and batch numbers and unitig ids do not depend on the team. So a new team
//! runs all steps again from the top, but looks up only the batches and extends only the ends that nobody remembers.
//! Nothing here is needed for a right answer, and an undisturbed job never reads it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_graph::Sequence;
use thresh_graph::shuffle::{Inbox, Record, RecordList, Word, all_to_all};
use thresh_pool::{Priority, SpillCell};
use thresh_rules::pairs::InsertSample;
use thresh_rules::pairs::consensus::Stop;

use crate::anchors::{Extension, Setting};

/// One node's results so far. It may be used only with one graph and one set of reads.
#[derive(Default)]
pub struct Memo {
    /// By the number of the batch.
    pub(crate) batches: Mutex<BTreeMap<usize, Arc<PlacedBatch>>>,
    /// The extensions by the reads of each end alone.
    pub(crate) first_extensions: ExtensionMemo,
    /// The extensions of open ends by the reads of the anchors behind them too.
    pub(crate) second_extensions: ExtensionMemo,
}

/// Where the pairs of one batch lie in the anchors.
pub(crate) struct PlacedBatch {
    /// The answers to the questions of its pairs.
    pub positions: SpillCell<Vec<u64>>,
    /// The inserts of its pairs that lie within one anchor.
    pub inserts: InsertSample,
}

/// The extensions that this node has made in one pass, in any team.
#[derive(Default)]
pub(crate) struct ExtensionMemo(Mutex<Vec<Arc<RecordList>>>);

/// The record of an extension: its end, the bases that were uncontested, why it stopped, and its bases.
type Remembered<'a> = ([u64; 3], Sequence<'a>);

const STOPS: [Stop; 3] = [Stop::OutOfReads, Stop::Disagreement, Stop::Repeat];

impl ExtensionMemo {
    /// Remembers some extensions, each with its end.
    pub fn remember(&self, team: &Team, extensions: &[(u64, Extension)]) -> Result<()> {
        let mut records = Vec::<Word>::new();
        for (end, Extension { bases, uncontested, stop }) in extensions {
            let stop = STOPS.iter().position(|other| other == stop).expect("every reason is listed");
            ([*end, *uncontested as u64, stop as u64], bases.sequence()).write(&mut records);
        }
        let list = RecordList::with_priority(records, Priority::Low, team.pool())?;
        self.0.lock().push(Arc::new(list));
        Ok(())
    }

    /// Sends every extension that any node remembers to the present owner of its end. The whole team must call this.
    pub fn recall(&self, team: &Team, setting: Setting) -> Result<Recalled> {
        let lists = self.0.lock().clone();
        let Some(layout) = setting.layout(team, lists.iter().map(|list| list.words()).sum())? else {
            return Ok(Recalled(None));
        };
        let (_, inbox) = all_to_all(team, layout, lists, |list, outbox| {
            Remembered::read_all(&list.read()?)
                .try_for_each(|record| outbox.send(setting.bucket_of(record.0[0]), &record))
        })?;
        Ok(Recalled(Some(inbox)))
    }
}

/// The remembered extensions of this node's ends.
pub(crate) struct Recalled(Option<Inbox>);

impl Recalled {
    /// Takes out those of one bucket, in the order of their ends.
    pub fn take(&self, bucket: usize) -> Result<Vec<(u64, Extension)>> {
        let Some(inbox) = &self.0 else { return Ok(Vec::new()) };
        let extension = |([end, uncontested, stop], bases): Remembered| {
            let (bases, stop) = (bases.part(0..bases.len()), STOPS[stop as usize]);
            (end, Extension { bases, uncontested: uncontested as usize, stop })
        };
        let mut extensions: Vec<_> = inbox.take(bucket)?.records().map(extension).collect();
        // A node that was left out for a while may remember an end that another has extended since.
        extensions.sort_unstable_by_key(|&(end, _)| end);
        extensions.dedup_by_key(|&mut (end, _)| end);
        Ok(extensions)
    }
}
