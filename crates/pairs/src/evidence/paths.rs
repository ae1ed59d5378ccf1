//! Finds the paths of new extensions, by looking up their probes in the index.
//!
//! A bucket asks as soon as it has been extended, so its questions travel while other buckets are being extended.

use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_graph::{SequenceBuf, UnitigBucket};
use thresh_pool::{Priority, SpillCell};
use thresh_shuffle::{Record, RecordList, Word, all_to_all};

use super::extensions::{Changes, Evidence, Extension, NewExtension, Path};
use super::memo::{ExtensionMemo, send_to_owners};
use super::saved::{PassStore, Passes, SavedPasses};
use crate::end_lists::EndLists;
use crate::placing::{AnchorIndex, ChosenKmers, Demand, LazyIndex, Questions};
use crate::setting::Setting;

/// About the number of k-mers of an extension that are looked up.
const PROBES_PER_END: u64 = 16;

/// One pass of extension. The first has the number 0.
#[derive(Clone, Copy)]
pub(crate) struct Pass<'a> {
    pub number: usize,
    pub index: &'a LazyIndex<'a>,
    pub store: &'a dyn PassStore,
}

impl Evidence<'_> {
    /// Runs a pass of extension, in which up to about so many `ends` get other bases on all nodes together. `extend` gives the
    /// [`NewExtension`]s of one bucket, given its unitigs and its present lists. They are noted in the `memo` if there is one.
    ///
    /// A team under churn saves them before it finds their paths, so that no team needs both the recruits and the index.
    pub(super) fn run_pass<const W: usize>(
        &mut self,
        team: &Team,
        Pass { number, index, store }: Pass,
        ends: u64,
        memo: Option<&ExtensionMemo>,
        extend: impl Fn(usize, &UnitigBucket, &SpillCell<EndLists>) -> Result<Vec<Word>> + Sync,
    ) -> Result<Changes> {
        let extend = |bucket, unitigs: &UnitigBucket, lists: &SpillCell<EndLists>| {
            let new = Arc::new(RecordList::with_priority(extend(bucket, unitigs, lists)?, Priority::Low, team.pool())?);
            memo.inspect(|memo| memo.remember(new.clone()));
            Ok(new)
        };
        if !store.is_under_churn() {
            return self.find_paths::<W>(team, &index.get::<W>(team)?, ends, extend);
        }
        let graph = self.setting.graph;
        let new = team.map(graph.buckets(), |bucket| extend(bucket, &graph.bucket(bucket)?, &self.buckets[bucket]))?;
        let part = |bucket: usize| Ok(new[bucket].read()?.as_flattened().to_vec());
        store.save(Passes::WithoutPaths(number), ends, new.len(), &part)?;
        self.find_paths::<W>(team, &index.get::<W>(team)?, ends, |bucket, _, _| Ok(new[bucket].clone()))
    }

    /// Finds the paths of the extensions that another team has saved without them.
    pub fn finish_pass<const W: usize>(
        &mut self,
        team: &Team,
        index: &LazyIndex,
        saved: SavedPasses,
    ) -> Result<Changes> {
        let (setting, SavedPasses { open: ends, portions, read }) = (self.setting, saved);
        let layout = setting.graph.ids().layout(team, PROBES_PER_END * ends);
        let (_, inbox) = all_to_all(team, layout, (0..portions).collect(), |part, outbox| {
            send_to_owners(setting, read(part)?.as_chunks().0, outbox)
                .map(|sent| setting.totals.restored_ends.went_in(sent))
        })?;
        self.find_paths::<W>(team, &index.get::<W>(team)?, ends, |bucket, _, _| {
            let mut new = Vec::new();
            inbox.take(bucket)?.copy_to(&mut new);
            setting.totals.restored_ends.came_out(NewExtension::read_all(&new).count());
            Ok(Arc::new(RecordList::with_priority(new, Priority::Low, team.pool())?))
        })
    }

    fn find_paths<const W: usize>(
        &mut self,
        team: &Team,
        index: &AnchorIndex,
        ends: u64,
        extend: impl Fn(usize, &UnitigBucket, &SpillCell<EndLists>) -> Result<Arc<RecordList>> + Sync,
    ) -> Result<Changes> {
        let Setting { graph, rules, .. } = self.setting;
        let demand = Demand { most_tasks: graph.ids().local_buckets(), questions: PROBES_PER_END * ends };
        let (asked, replies) = index.look_up(team, graph.buckets(), demand, |bucket, questions| {
            let unitigs = graph.bucket(bucket)?;
            let new = extend(bucket, &unitigs, &self.buckets[bucket])?;
            let starts = SpillCell::new(ask::<W>(rules.k, &unitigs, &new.read()?, questions), team.pool())?;
            Ok((new, starts))
        })?;
        self.change(team, asked, replies.team_questions / PROBES_PER_END, |bucket, (new, starts), changed| {
            let (new, starts, mut answers) = (new.read()?, starts.into_inner()?, replies.take(bucket)?);
            let (mut starts, mut probes, mut path, mut list) = (&starts[..], Vec::new(), Vec::new(), Vec::new());
            changed.reserve(new.len() * 3 / 2);
            for (end, extension) in NewExtension::read_all(&new) {
                let count = *starts.split_off_first().expect("each end has been asked about");
                let own = starts.split_off(..usize::from(count)).expect("its probes follow");
                probes.clear();
                probes.extend(own.iter().map(|&start| (i32::from(start) + 1 - rules.k as i32, answers.take())));
                rules.find_path(&probes, &mut path);
                list.clear();
                extension.write(&mut list);
                Path::write(&path, &mut list);
                changed.set(end, &list);
            }
            Ok(())
        })
    }
}

/// Asks about the probes of some [`NewExtension`]s. Gives for each the number of its probes, and where each of them starts.
fn ask<const W: usize>(k: usize, unitigs: &UnitigBucket, new: &[Word], questions: &mut Questions) -> Vec<u16> {
    let (mut notes, mut kmers, mut whole) = (Vec::new(), ChosenKmers::new(k), SequenceBuf::default());
    for (end, Extension { bases, .. }) in NewExtension::read_all(new) {
        let anchor = unitigs.get(end.unitig()).towards(end);
        whole.clear();
        whole.append(anchor, anchor.len() - (k - 1)..anchor.len());
        whole.append(bases, 0..bases.len());
        kmers.add(whole.sequence(), |indexed, starts| {
            let first = starts.len();
            indexed.for_each_probe(|start| starts.push(start));
            notes.push((starts.len() - first) as u16);
            notes.extend(starts[first..].iter().map(|&start| start as u16));
        });
        if kmers.is_full() {
            kmers.take::<W>(questions.list());
        }
    }
    kmers.take::<W>(questions.list());
    notes.shrink_to_fit();
    notes
}
