//! The extensions that a node remembers when the team changes. See [`Memo`](crate::Memo).

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Record, RecordList, Word, all_to_all};
use thresh_graph::{UnitigEnd, UnitigGraph};

use super::extensions::NewExtension;
use super::wanted::WantedEnds;
use crate::setting::Setting;

/// The extensions that this node has made in the first pass, in any team.
#[derive(Default)]
pub(crate) struct ExtensionMemo(Mutex<Vec<Arc<RecordList>>>);

impl ExtensionMemo {
    /// Remembers the [`NewExtension`]s of one bucket.
    pub(super) fn remember(&self, extensions: Arc<RecordList>) {
        self.0.lock().push(extensions);
    }

    /// Sends every extension that any node remembers to the present owner of its end. The whole team must call this.
    ///
    /// They are not used unless half of the buckets were done, or the team is under churn. A team that recruits for some ends alone must search the
    /// reads again before each later pass, which would cost more than the others save.
    pub(super) fn recall(&self, team: &Team, setting: Setting, is_under_churn: bool) -> Result<Recalled> {
        let lists = self.0.lock().clone();
        let own = (lists.len(), lists.iter().map(|list| list.words() as u64).sum());
        let (buckets, words) = team.all_reduce(own, |a, b| (a.0 + b.0, a.1 + b.1))?;
        if words == 0 || !is_under_churn && 2 * buckets < team.size() * setting.graph.ids().local_buckets() {
            self.0.lock().clear();
            return Ok(Recalled(None));
        }
        let layout = setting.graph.ids().layout(team, words);
        let (_, inbox) = all_to_all(team, layout, lists, |list, outbox| {
            NewExtension::read_all(&list.read()?).try_for_each(|it| setting.send(outbox, it.0.unitig(), &it))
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
            inbox.buckets().scan(bucket, |records| known.extend(NewExtension::read_all(records).map(|it| it.0)))?;
            known.sort_unstable();
            let ends = graph.ids().of_local_bucket(bucket).flat_map(UnitigEnd::both);
            Ok(ends.filter(|end| known.binary_search(end).is_err()).collect())
        };
        WantedEnds::of(team, graph, others).map(Some)
    }

    /// Takes out those of one bucket. Gives their ends in order, and their records.
    pub fn take(&self, bucket: usize) -> Result<(Vec<UnitigEnd>, Vec<Word>)> {
        let Some(inbox) = &self.0 else { return Ok(Default::default()) };
        let (arrived, mut records) = (inbox.take(bucket)?, Vec::new());
        let mut extensions: Vec<NewExtension> = arrived.records().collect();
        // Several nodes may remember one end.
        extensions.sort_unstable_by_key(|&(end, _)| end);
        extensions.dedup_by_key(|&mut (end, _)| end);
        extensions.iter().for_each(|extension| extension.write(&mut records));
        Ok((extensions.into_iter().map(|(end, _)| end).collect(), records))
    }
}
