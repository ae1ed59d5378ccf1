//! Finds the paths of new extensions, by looking up their probes in the index.
//!
//! A bucket asks as soon as it has been extended, so its questions travel while other buckets are being extended.

use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, RecordList, Word};
use thresh_graph::{SequenceBuf, UnitigBucket};
use thresh_pool::{Priority, SpillCell};

use super::extend::{Changes, Evidence};
use super::extensions::{Extension, NewExtension, Path};
use super::memo::ExtensionMemo;
use crate::end_lists::EndLists;
use crate::placing::{AnchorIndex, ChosenKmers, Demand, Questions};
use crate::setting::Setting;

/// About the number of k-mers of an extension that are looked up.
const PROBES_PER_END: u64 = 16;

impl Evidence<'_> {
    /// Runs a pass of extension, in which up to about so many `ends` get other bases on all nodes together. `extend` gives the
    /// [`NewExtension`]s of one bucket, given its unitigs and its present lists. They are noted in the `memo` if there is one.
    pub(super) fn run_pass<const W: usize>(
        &mut self,
        team: &Team,
        index: &AnchorIndex,
        ends: u64,
        memo: Option<&ExtensionMemo>,
        extend: impl Fn(usize, &UnitigBucket, &SpillCell<EndLists>) -> Result<Vec<Word>> + Sync,
    ) -> Result<Changes> {
        let Setting { graph, rules, .. } = self.setting;
        let demand = Demand { most_tasks: graph.ids().local_buckets(), questions: PROBES_PER_END * ends };
        let (asked, replies) = index.look_up(team, graph.buckets(), demand, |bucket, questions| {
            let unitigs = graph.bucket(bucket)?;
            let new = extend(bucket, &unitigs, &self.buckets[bucket])?;
            let starts = SpillCell::new(ask::<W>(rules.k, &unitigs, &new, questions), team.pool())?;
            let new = Arc::new(RecordList::with_priority(new, Priority::Low, team.pool())?);
            memo.inspect(|memo| memo.remember(new.clone()));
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
