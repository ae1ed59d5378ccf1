//! Reconciles the replicas of the saved batches, at the start of each epoch and again once the input is complete.
//!
//! Every member reports each of its replicas to the primary for that batch's name, which tells the holders of each other. From
//! that and the team's [division](super::division), each works out which of them scans the batch, and which sends further
//! replicas if there are too few. No node learns of more than its share of the batches.
//!
//! Every version of a stream's batch is kept and replicated, since any of them may yet be acknowledged. A file's
//! batch has two versions only if the file was changed between two epochs, and then the later one is used.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Post, Result, Team};
use thresh_reads::Summary;
use thresh_rules::roles;

use super::division::{Division, Groups, short_of_batches};
use crate::job::context::Member;
use crate::protocol::primary;
use crate::source::{BatchId, BatchVersion, Source, SourceChecksum, SourceId};
use crate::store::placement::Placement;
use crate::store::{Replica, Store};

/// About what is said of one replica, in either direction.
const RECORD_BYTES: u64 = 40;

/// What a member tells a primary about one of its replicas.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Holder {
    rank: usize,
    version: BatchVersion,
    is_first: bool,
}

/// What a primary tells a member about one of its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Verdict {
    /// These ranks hold it. One that has read it, or has got it from a client, comes first.
    HeldBy(Vec<usize>),
    /// Stop using it, since the file has been read again and gave other reads.
    Forget,
}

/// A batch of which this member must send further replicas.
#[derive(Clone)]
pub(super) struct Lacking {
    pub version: BatchVersion,
    /// The ranks that are to get one.
    pub targets: Vec<usize>,
    pub is_streamed: bool,
    /// Whether only suppliers hold it.
    pub would_be_lost: bool,
}

/// What one member learns from reconciling.
#[derive(Default)]
pub(super) struct Reconciled {
    /// The batches that this member scans, ascending. Each batch is scanned by exactly one member.
    pub to_scan: Vec<BatchId>,
    /// The batches that this member holds and another scans, each with the rank of that one, ascending.
    pub to_assist: Vec<(BatchId, usize)>,
    /// The batches of which this member is the first holder, ascending. Each batch has exactly one.
    pub held_first: Vec<BatchId>,
    pub to_replicate: Vec<Lacking>,
    pub totals: Totals,
}

impl Reconciled {
    /// The checksum of all that the team holds of a source.
    pub fn held(&self, source: &Source) -> SourceChecksum {
        self.totals.checksums.get(&source.id).copied().unwrap_or_default()
    }
}

/// What is true of the whole team.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Totals {
    /// For each source, the checksum of all versions that the team holds.
    pub checksums: BTreeMap<SourceId, SourceChecksum>,
    /// The totals of their reads.
    pub summary: Summary,
    /// Those of each source.
    pub of_sources: BTreeMap<SourceId, roles::Totals>,
    /// Whether any member has been told to forget a replica.
    pub has_forgotten: bool,
    /// The digests of all `checksums` of which some member knows that their sources share no reads.
    pub without_overlaps: BTreeSet<u64>,
}

impl Totals {
    fn add_to_source(&mut self, source: SourceId, more: roles::Totals) {
        let own = self.of_sources.entry(source).or_default();
        *own = own.merge(more);
    }

    fn merge(mut self, other: Self) -> Self {
        for (source, checksum) in other.checksums {
            self.checksums.entry(source).or_default().merge(checksum);
        }
        self.summary.merge(&other.summary);
        other.of_sources.into_iter().for_each(|(source, more)| self.add_to_source(source, more));
        self.without_overlaps.extend(other.without_overlaps);
        Self { has_forgotten: self.has_forgotten || other.has_forgotten, ..self }
    }
}

/// The whole team must call this, each member with the replicas that it holds, and all with the same number of `batches`.
pub(super) fn reconcile_replicas(
    member: &Member,
    store: &Store,
    sources: &[Source],
    replicas: &[Replica],
    batches: u64,
    without_overlaps: Option<u64>,
) -> Result<Reconciled> {
    let (team, rank, bytes) = (&*member.team, member.rank(), batches * member.copies as u64 * RECORD_BYTES);
    let report = |&Replica { version, is_first, .. }: &Replica| {
        (primary(version.id, team.size()), Holder { rank, version, is_first })
    };
    let holders = exchange(team, bytes, replicas.iter().map(report))?;
    let streams = BTreeSet::from_iter(sources.iter().filter(|it| it.is_stream()).map(|it| it.id));
    let mut verdicts = exchange(team, bytes, judge(holders, &streams))?;
    verdicts.sort_unstable_by_key(|(version, _)| (version.id, version.digest));

    let summaries = BTreeMap::from_iter(replicas.iter().map(|it| ((it.version.id, it.version.digest), &it.summary)));
    let (mut totals, mut groups, mut held) = (Totals::default(), Groups::new(), Vec::new());
    totals.without_overlaps.extend(without_overlaps);
    for (version, verdict) in verdicts {
        let Verdict::HeldBy(holders) = verdict else {
            store.forget(version);
            totals.has_forgotten = true;
            continue;
        };
        if holders[0] == rank {
            totals.checksums.entry(version.id.source).or_default().add(version.id.ordinal, version.digest);
            let summary = summaries[&(version.id, version.digest)];
            totals.summary.merge(summary);
            totals.add_to_source(version.id.source, summary.totals());
            *groups.entry(holders.clone()).or_default() += 1;
        }
        held.push((version, holders));
    }
    let merge = |(totals, mut groups): (Totals, Groups), other: (Totals, Groups)| {
        other.1.into_iter().for_each(|(holders, count)| *groups.entry(holders).or_default() += count);
        (totals.merge(other.0), groups)
    };
    let divide = |(totals, groups)| {
        (
            totals,
            Division::new(&groups, &Vec::from_iter(team.capacities().iter().map(|it| it.threads))),
            if member.is_under_churn { short_of_batches(&groups, team.size()) } else { Vec::new() },
        )
    };
    let (totals, mut division, newcomers) = team.reduce_and_finish((totals, groups), merge, divide)?;

    let for_streams = (!streams.is_empty()).then(|| member.placement_for_streams());
    let (mut reconciled, suppliers) = (Reconciled { totals, ..Reconciled::default() }, member.suppliers());
    for (version, holders) in held {
        reconciled.held_first.extend((holders[0] == rank).then_some(version.id));
        let scanner = division.deal(&holders);
        if scanner != rank {
            reconciled.to_assist.push((version.id, scanner));
            continue;
        }
        reconciled.to_scan.push(version.id);
        let is_streamed = streams.contains(&version.id.source);
        let placement: &Placement = for_streams.as_ref().filter(|_| is_streamed).unwrap_or(&member.placement);
        let mut targets = placement.targets(&holders, member.copies, reconciled.to_replicate.len());
        // Otherwise the hosts that are never lost would end up with all the scanning.
        let partner = placement.partners().get(reconciled.to_scan.len() % placement.partners().len().max(1));
        let is_due =
            |it: &usize| newcomers.contains(it) && ![&holders, &targets, &suppliers].iter().any(|all| all.contains(it));
        let newcomer = partner.copied().filter(|it| !is_streamed && is_due(it));
        targets.extend(newcomer);
        if !targets.is_empty() {
            let would_be_lost = holders.iter().all(|it| suppliers.contains(it));
            reconciled.to_replicate.push(Lacking { version, targets, is_streamed, would_be_lost });
        }
    }
    Ok(reconciled)
}

/// A primary's verdict on each replica, with the rank that it is for.
fn judge(mut holders: Vec<Holder>, streams: &BTreeSet<SourceId>) -> Vec<(usize, (BatchVersion, Verdict))> {
    let mut verdicts = Vec::new();
    // Among the replicas of one version, the earliest comes first, and speaks for all.
    holders.sort_unstable_by_key(|&Holder { version: it, rank, .. }| (it.id, it.digest, it.epoch, rank));
    for of_name in holders.chunk_by(|a, b| a.version.id == b.version.id) {
        let latest = of_name.iter().max_by_key(|it| (it.version.epoch, Reverse(it.rank))).expect("it has holders");
        let is_stream = streams.contains(&latest.version.id.source);
        for of_version in of_name.chunk_by(|a, b| a.version.digest == b.version.digest) {
            let version = of_version[0].version;
            let ranks = |is_first| of_version.iter().filter(move |it| it.is_first == is_first).map(|it| it.rank);
            let verdict = match is_stream || version.digest == latest.version.digest {
                true => Verdict::HeldBy(ranks(true).chain(ranks(false)).collect()),
                false => Verdict::Forget,
            };
            verdicts.extend(of_version.iter().map(|holder| (holder.rank, (version, verdict.clone()))));
        }
    }
    verdicts
}

/// Sends each record to the rank that it comes with, and returns the records that were sent to this member. The whole team
/// sends about so many `bytes`.
fn exchange<T: Serialize + DeserializeOwned>(
    team: &Team,
    bytes: u64,
    records: impl IntoIterator<Item = (usize, T)>,
) -> Result<Vec<T>> {
    let encode = |record| postcard::to_stdvec(&record).expect("records can be encoded");
    let send = |post: &Post| records.into_iter().try_for_each(|(to, record)| post.send(to, 0, &encode(record)));
    let inbox = Arc::new(Mutex::new(Vec::new()));
    team.exchange_summing(team.volume(bytes), inbox.clone(), send)?;
    let messages = inbox.lock();
    Ok(messages.iter().map(|message| postcard::from_bytes(&message.bytes).expect("a member encoded it")).collect())
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Forget, HeldBy};
    use super::*;
    use crate::spec::Location;
    use crate::store::placement::Origin;

    #[test]
    fn a_batch_is_replicated_unless_two_hosts_hold_it() {
        let locations = ["a", "a", "b"].map(|host| Location { host: host.to_owned(), rack: None });
        let placement = Placement::new(0, &[0, 1, 2], &locations, &[], Origin::Files);
        assert_eq!([&[0, 2][..], &[0, 1], &[0]].map(|it| placement.targets(it, 2, 0)), [vec![], vec![2], vec![2]]);
    }

    #[test]
    fn a_batch_is_replicated_unless_two_racks_hold_it_or_only_a_supplier_is_in_another() {
        let locations = [("a", "x"), ("b", "x"), ("c", "y")]
            .map(|(host, rack)| Location { host: host.to_owned(), rack: Some(rack.to_owned()) });
        for (ranks, suppliers, is_replicated) in [([0, 1], &[][..], true), ([0, 2], &[], false), ([0, 1], &[2], false)]
        {
            let placement = Placement::new(0, &[0, 1, 2], &locations, suppliers, Origin::Files);
            assert_eq!(!placement.targets(&ranks, 2, 0).is_empty(), is_replicated, "{ranks:?}");
        }
    }

    #[test]
    fn a_file_keeps_its_latest_version_and_a_stream_keeps_all() {
        let verdicts = |streams: &[SourceId]| {
            let holder = |(rank, digest, epoch)| {
                let (id, origin) = (BatchId { source: 3, ordinal: 0 }, Default::default());
                Holder { rank, version: BatchVersion { id, digest, epoch, origin }, is_first: rank == 2 }
            };
            let holders = [(0, 7, 1), (1, 8, 2), (2, 8, 2)].map(holder).to_vec();
            let verdicts = judge(holders, &streams.iter().copied().collect());
            Vec::from_iter(verdicts.into_iter().map(|(rank, (version, verdict))| (rank, version.digest, verdict)))
        };
        let later = |rank| (rank, 8, HeldBy(vec![2, 1]));
        assert_eq!(verdicts(&[]), [(0, 7, Forget), later(1), later(2)]);
        assert_eq!(verdicts(&[3]), [(0, 7, HeldBy(vec![0])), later(1), later(2)]);
    }
}
