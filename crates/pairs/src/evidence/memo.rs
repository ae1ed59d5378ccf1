//! The extensions that a node remembers when the team changes. See [`Memo`](crate::Memo).

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, UnitigEnd};
use thresh_rules::Coverage;
use thresh_rules::pairs::consensus::CONTEXT;
use thresh_shuffle::{Inbox, Outbox, Record, RecordList, Word, all_to_all};

use super::consensus::Extender;
use super::extensions::NewExtension;
use super::recruit::Recruiter;
use super::saved::PassStore;
use super::wanted::{Proxies, WantedEnds};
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
    fn recall(&self, team: &Team, setting: Setting, store: &dyn PassStore) -> Result<Option<Inbox>> {
        let lists = self.0.lock().clone();
        let own = (lists.len(), lists.iter().map(|list| list.words() as u64).sum());
        let (buckets, words) = match store.follows_another_team() {
            true => team.all_reduce(own, |a, b| (a.0 + b.0, a.1 + b.1))?,
            false => (0, 0),
        };
        if words == 0 || !store.is_under_churn() && 2 * buckets < team.size() * setting.graph.ids().local_buckets() {
            self.0.lock().clear();
            return Ok(None);
        }
        let layout = setting.graph.ids().layout(team, words);
        let (_, inbox) =
            all_to_all(team, layout, lists, |list, outbox| send_to_owners(setting, &list.read()?, outbox).map(drop))?;
        Ok(Some(inbox))
    }

    /// Recalls what is remembered, if that is enough, and extends the other ends. The whole team must call this.
    ///
    /// The ends of a lost node have consecutive ids, so one or two nodes own them now. Those would take as long over them as the
    /// whole team took over all ends. So they are extended by the owners of their [`Proxies`].
    pub(super) fn complete(
        &self,
        team: &Team,
        setting: Setting,
        recruiter: &Recruiter,
        store: &dyn PassStore,
    ) -> Result<Option<Completed>> {
        let Some(recalled) = self.recall(team, setting, store)? else { return Ok(None) };
        let (Setting { graph, rules, .. }, ids) = (setting, setting.graph.ids());
        let others = |bucket| {
            let mut are_known = vec![false; 2 * ids.of_local_bucket(bucket).count()];
            let place = |end: UnitigEnd| end.place_from(ids.of_local_bucket(bucket).start);
            recalled
                .buckets()
                .scan(bucket, |all| NewExtension::read_all(all).for_each(|it| are_known[place(it.0)] = true))?;
            Ok(ids.of_local_bucket(bucket).flat_map(UnitigEnd::both).filter(|&end| !are_known[place(end)]).collect())
        };
        let proxies = Proxies::new(ids.total());
        let wanted = WantedEnds::of(team, graph, others)?.at(proxies);
        let layout = ids.layout(team, recalled.team_words() / team.size() as u64);
        let (_, tasks) = all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
            let unitigs = graph.bucket(bucket)?;
            for end in others(bucket)? {
                let (unitig, proxy) = (unitigs.get(end.unitig()), proxies.of(end));
                let (coverage, bases) = (unitig.corrected(rules), unitig.towards(end));
                if rules.is_anchor(coverage) {
                    let last = bases.part(bases.len().saturating_sub(CONTEXT)..bases.len());
                    setting.send(outbox, proxy.unitig(), &(proxy, end, coverage, last.sequence()))?;
                }
            }
            Ok(())
        })?;

        let recruits = recruiter.recruit(team, &wanted)?;
        let (_, new) = all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
            let (own, tasks, mut new) = (&ids.of_local_bucket(bucket), tasks.take(bucket)?, Vec::new());
            let tally = recruits.sort(team, bucket, own, |by_end| {
                let (mut extender, mut reads) = (Extender::new(setting.inserts), Vec::new());
                for (proxy, end, coverage, last) in tasks.records::<(UnitigEnd, UnitigEnd, Coverage, Sequence)>() {
                    by_end.list(proxy.place_from(own.start), &mut reads);
                    if !reads.is_empty() {
                        (end, extender.extend(last, &reads, rules.caller(coverage)).borrowed()).write(&mut new);
                    }
                }
            })?;
            tally.came_out(setting.totals);
            send_to_owners(setting, &new, outbox)?;
            Ok(RecordList::new(new, team.pool()).map(|new| self.remember(Arc::new(new)))?)
        })?;
        Ok(Some(Completed([recalled, new])))
    }
}

/// Sends some [`NewExtension`]s to the owners of their ends, and gives their number.
pub(super) fn send_to_owners(setting: Setting, extensions: &[Word], outbox: &mut Outbox) -> Result<usize> {
    NewExtension::read_all(extensions).map(|it| setting.send(outbox, it.0.unitig(), &it).map(|()| 1)).sum()
}

/// The first extensions of all of this node's ends.
pub(super) struct Completed([Inbox; 2]);

impl Completed {
    /// Takes out the records of one bucket, in the order of their ends.
    pub fn take(&self, bucket: usize) -> Result<Vec<Word>> {
        let (arrived, mut records) = ([self.0[0].take(bucket)?, self.0[1].take(bucket)?], Vec::new());
        let mut extensions: Vec<NewExtension> = arrived.iter().flat_map(|it| it.records()).collect();
        // Several nodes may remember one end.
        extensions.sort_unstable_by_key(|&(end, _)| end);
        extensions.dedup_by_key(|&mut (end, _)| end);
        extensions.iter().for_each(|extension| extension.write(&mut records));
        Ok(records)
    }
}
