//! Reconciles the replicas of the saved batches, at the start of each epoch and again once the input is complete.
//!
//! Every member reports each of its replicas to the primary for that batch's name. The primary then tells the holders
//! which of them scans the batch, and whether it must send a second replica to another host or rack. No node learns of more
//! than its share of the batches.
//!
//! Every version of a stream's batch is kept and replicated, since any of them may yet be acknowledged. A file's
//! batch has two versions only if the file was changed between two epochs, and then the later one is used.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};

use crate::config::Location;
use crate::job::context::Member;
use crate::protocol::primary;
use crate::source::{BatchId, BatchVersion, Source, SourceChecksum, SourceId};
use crate::store::{Replica, Store};

/// What a member tells a primary about one of its replicas.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Holder {
    rank: usize,
    version: BatchVersion,
    is_first: bool,
}

/// What a primary tells a member to do with one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Order {
    /// Read it in each pass over the reads.
    Scan,
    /// The member of this rank scans it. If that member is slow, this one may take the batch over.
    Assist(usize),
    /// Send a replica to another member, since no other host or rack holds one, or only suppliers do.
    Replicate,
    /// Stop using it, since the file has been read again and gave other reads.
    Forget,
}

/// What one member learns from reconciling.
#[derive(Default)]
pub(super) struct Reconciled {
    /// The batches that this member scans, ascending. Each batch is scanned by exactly one member.
    pub to_scan: Vec<BatchId>,
    /// The batches that this member holds and another scans, each with the rank of that one, ascending.
    pub to_assist: Vec<(BatchId, usize)>,
    pub to_replicate: Vec<BatchVersion>,
    pub totals: Totals,
}

/// What is true of the whole team.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Totals {
    /// For each source, the checksum of all versions that the team holds.
    pub checksums: BTreeMap<SourceId, SourceChecksum>,
    /// Whether any member has been told to forget a replica.
    pub has_forgotten: bool,
}

impl Totals {
    fn merge(mut self, other: Self) -> Self {
        for (source, checksum) in other.checksums {
            self.checksums.entry(source).or_default().merge(checksum);
        }
        Self { has_forgotten: self.has_forgotten || other.has_forgotten, ..self }
    }
}

/// The whole team must call this, each member with the replicas that it holds.
pub(super) fn reconcile_replicas(
    member: &Member,
    store: &Store,
    sources: &[Source],
    replicas: &[Replica],
) -> Result<Reconciled> {
    let (team, rank) = (&*member.team, member.rank());
    let report = |&Replica { version, is_first, .. }: &Replica| {
        (primary(version.id, team.size()), Holder { rank, version, is_first })
    };
    let holders = exchange(team, replicas.iter().map(report))?;

    let firsts = replicas.iter().filter(|replica| replica.is_first).count();
    let (most, all) = team.all_reduce((firsts, firsts), |a, b| (a.0.max(b.0), a.1 + b.1))?;
    // They count as even if no member has more than about 5% above the mean.
    let firsts_are_even = most <= 1 + all / team.size() * 21 / 20;
    let streams = sources.iter().filter(|it| it.is_stream()).map(|it| it.id).collect();
    let Primary { totals, orders, .. } =
        Primary::new(&member.locations, &member.suppliers(), streams, firsts_are_even).decide(holders);

    let mut reconciled = Reconciled::default();
    for (order, version) in exchange(team, orders)? {
        match order {
            Order::Scan => reconciled.to_scan.push(version.id),
            Order::Assist(scanner) => reconciled.to_assist.push((version.id, scanner)),
            Order::Replicate => reconciled.to_replicate.push(version),
            Order::Forget => store.forget(version),
        }
    }
    reconciled.to_scan.sort_unstable();
    reconciled.to_assist.sort_unstable();
    Ok(Reconciled { totals: team.all_reduce(totals, Totals::merge)?, ..reconciled })
}

/// The decisions of one primary.
struct Primary<'a> {
    locations: &'a [Location],
    /// The ranks that will be left out as soon as their reads have been saved elsewhere.
    suppliers: &'a [usize],
    /// The [`Location::distance`] that two replicas must have.
    least_distance: u8,
    streams: BTreeSet<SourceId>,
    /// Whether the first replicas are spread so evenly that each batch may as well be scanned where its first one is.
    firsts_are_even: bool,
    /// How many batches this primary has given each rank to scan.
    scans: Vec<usize>,
    totals: Totals,
    /// Each order comes with the rank that it is for.
    orders: Vec<(usize, (Order, BatchVersion))>,
}

impl<'a> Primary<'a> {
    fn new(
        locations: &'a [Location],
        suppliers: &'a [usize],
        streams: BTreeSet<SourceId>,
        firsts_are_even: bool,
    ) -> Self {
        // Suppliers are sent replicas only if no other host is left, so their racks do not count.
        let fit = Vec::from_iter((0..locations.len()).filter(|it| !suppliers.contains(it)).map(|it| &locations[it]));
        let widest = fit.iter().map(|it| it.distance(fit[0])).max().unwrap_or(0);
        let (least_distance, scans) = (widest.max(Location::span_hosts(locations).into()), vec![0; locations.len()]);
        let (totals, orders) = Default::default();
        Self { locations, suppliers, least_distance, streams, firsts_are_even, scans, totals, orders }
    }

    fn decide(mut self, mut holders: Vec<Holder>) -> Self {
        // Among the replicas of one version, the earliest comes first, and speaks for all.
        holders.sort_unstable_by_key(|&Holder { version: it, rank, .. }| (it.id, it.digest, it.epoch, rank));
        for of_name in holders.chunk_by(|a, b| a.version.id == b.version.id) {
            let latest = of_name.iter().max_by_key(|it| (it.version.epoch, Reverse(it.rank))).expect("it has holders");
            let is_stream = self.streams.contains(&latest.version.id.source);
            for of_version in of_name.chunk_by(|a, b| a.version.digest == b.version.digest) {
                let version = of_version[0].version;
                let BatchId { source, ordinal } = version.id;
                if !is_stream && version.digest != latest.version.digest {
                    self.orders.extend(of_version.iter().map(|holder| (holder.rank, (Order::Forget, version))));
                    self.totals.has_forgotten = true;
                    continue;
                }
                self.totals.checksums.entry(source).or_default().add(ordinal, version.digest);
                self.direct_holders(version, of_version);
            }
        }
        self
    }

    fn direct_holders(&mut self, version: BatchVersion, holders: &[Holder]) {
        // In a large team a primary sees too few batches to balance them well. So if the first replicas are already
        // spread evenly, they are the ones that are scanned.
        let cost = |it: &&Holder| (!(self.firsts_are_even && it.is_first), self.scans[it.rank], !it.is_first);
        let scanner = holders.iter().min_by_key(cost).expect("it has holders").rank;
        self.scans[scanner] += 1;
        let order_for = |holder| if holder == scanner { Order::Scan } else { Order::Assist(scanner) };
        self.orders.extend(holders.iter().map(|holder| (holder.rank, (order_for(holder.rank), version))));

        let distance = |rank: usize| self.locations[rank].distance(&self.locations[scanner]);
        let is_apart = |it: &Holder| it.rank != scanner && distance(it.rank) >= self.least_distance;
        let would_be_lost = holders.iter().all(|it| self.suppliers.contains(&it.rank));
        if self.locations.len() > 1 && (would_be_lost || !holders.iter().any(is_apart)) {
            self.orders.push((scanner, (Order::Replicate, version)));
        }
    }
}

/// Sends each record to the rank that it comes with, and returns the records that were sent to this member.
fn exchange<T: Serialize + DeserializeOwned>(
    team: &Team,
    records: impl IntoIterator<Item = (usize, T)>,
) -> Result<Vec<T>> {
    let encode = |record| postcard::to_stdvec(&record).expect("records can be encoded");
    let messages = team.exchange_listed(records.into_iter().map(|(to, record)| (to, encode(record))).collect())?;
    Ok(messages.iter().map(|message| postcard::from_bytes(&message.bytes).expect("a member encoded it")).collect())
}

#[cfg(test)]
mod tests {
    use super::Order::{Assist, Forget, Replicate, Scan};
    use super::*;

    const SOURCE: SourceId = 7;

    /// Takes the rank, ordinal, digest and epoch of each replica. Ranks 0 and 1 share a host, and rank 2 has its own.
    /// Returns the rank, order and digest of each order.
    fn orders(is_stream: bool, replicas: &[(usize, u64, u64, u64)]) -> Vec<(usize, Order, u64)> {
        let locations = ["a", "a", "b"].map(|host| Location { host: host.to_owned(), rack: None });
        let holder = |&(rank, ordinal, digest, epoch)| {
            let version =
                BatchVersion { id: BatchId { source: SOURCE, ordinal }, digest, epoch, origin: Default::default() };
            Holder { rank, version, is_first: rank == 0 }
        };
        let streams = is_stream.then_some(SOURCE).into_iter().collect();
        let primary = Primary::new(&locations, &[], streams, true).decide(replicas.iter().map(holder).collect());
        primary.orders.into_iter().map(|(rank, (order, version))| (rank, order, version.digest)).collect()
    }

    #[test]
    fn a_batch_is_replicated_unless_two_hosts_hold_it() {
        let orders = orders(false, &[(0, 0, 5, 1), (2, 0, 5, 1), (0, 1, 6, 1), (1, 1, 6, 1)]);
        assert_eq!(orders, [(0, Scan, 5), (2, Assist(0), 5), (0, Scan, 6), (1, Assist(0), 6), (0, Replicate, 6)]);
    }

    #[test]
    fn a_batch_is_replicated_unless_two_racks_hold_it_or_only_a_supplier_is_in_another() {
        let locations = [("a", "x"), ("b", "x"), ("c", "y")]
            .map(|(host, rack)| Location { host: host.to_owned(), rack: Some(rack.to_owned()) });
        let id = BatchId { source: SOURCE, ordinal: 0 };
        let version = BatchVersion { id, digest: 5, epoch: 1, origin: Default::default() };
        for (ranks, suppliers, is_replicated) in [([0, 1], &[][..], true), ([0, 2], &[], false), ([0, 1], &[2], false)]
        {
            let holders = ranks.map(|rank| Holder { rank, version, is_first: rank == 0 }).to_vec();
            let orders = Primary::new(&locations, suppliers, BTreeSet::new(), true).decide(holders).orders;
            assert_eq!(orders.iter().any(|(_, (order, _))| *order == Replicate), is_replicated, "{ranks:?}");
        }
    }

    #[test]
    fn a_file_keeps_its_latest_version_and_a_stream_keeps_all() {
        let replicas = [(0, 0, 7, 1), (2, 0, 8, 2)];
        assert_eq!(orders(false, &replicas), [(0, Forget, 7), (2, Scan, 8), (2, Replicate, 8)]);
        assert_eq!(orders(true, &replicas), [(0, Scan, 7), (0, Replicate, 7), (2, Scan, 8), (2, Replicate, 8)]);
    }
}
