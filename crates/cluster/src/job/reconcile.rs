//! The roll call: each batch's holders and witnesses tell its primary, which says who scans it, who makes a second
//! copy and who becomes a further witness.
//!
//! A name stands for what its latest pledge says or, if it has none, for its latest copy.
//!
//! No node learns of more than its share of the batches.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};

use super::context::EpochContext;
use crate::config::Location;
use crate::protocol::primary;
use crate::source::{BatchId, Pledge, SourceChecksum, SourceId};
use crate::store::Replica;
use crate::store::witnesses::Seating;

/// What a member tells a primary of one batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Claim {
    rank: usize,
    role: Role,
    /// A holder tells of its copy in the same terms.
    says: Pledge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Role {
    Holder { first: bool },
    Witness,
}

/// What a primary tells a member to do with one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Order {
    /// Cut it into super-k-mers.
    Scan,
    /// The member of this rank scans it, and may need help.
    Assist(usize),
    /// No other host holds it.
    Copy,
    /// It was never acknowledged, and other reads have since been saved under its name.
    Forget,
    /// It has too few witnesses.
    Witness(Pledge),
}

/// One member's result.
#[derive(Default)]
pub(super) struct Reconciled {
    /// The digests of the batches that it registers, whether or not any member holds them.
    pub register: BTreeMap<BatchId, u64>,
    /// Each batch is scanned by exactly one member. Ascending.
    pub to_scan: Vec<BatchId>,
    /// Batches that it holds and others scan, each with its scanner. Ascending.
    pub to_assist: Vec<(BatchId, usize)>,
    pub to_copy: Vec<BatchId>,
    pub to_witness: Vec<Pledge>,
    pub totals: Totals,
}

/// What holds for the whole team.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Totals {
    /// Of all that the team holds.
    pub checksums: BTreeMap<SourceId, SourceChecksum>,
    tails: BTreeMap<SourceId, Tail>,
    /// Whether any member holds less than it did before the roll call.
    pub has_forgotten: bool,
}

/// The batch with the highest ordinal that is known of a source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Tail {
    ordinal: u64,
    is_last: bool,
}

impl Totals {
    /// How many batches those sources have whose last one is known.
    pub fn lengths(&self) -> BTreeMap<SourceId, u64> {
        self.tails.iter().filter(|(_, tail)| tail.is_last).map(|(&source, tail)| (source, tail.ordinal + 1)).collect()
    }

    fn reach(&mut self, source: SourceId, tail: Tail) {
        let known = self.tails.entry(source).or_insert(tail);
        *known = tail.max(*known);
    }

    fn merge(mut self, other: Self) -> Self {
        other
            .checksums
            .into_iter()
            .for_each(|(source, checksum)| self.checksums.entry(source).or_default().merge(checksum));
        other.tails.into_iter().for_each(|(source, tail)| self.reach(source, tail));
        Self { has_forgotten: self.has_forgotten || other.has_forgotten, ..self }
    }
}

/// The whole team must call this, each member with the copies and the pledges that it has.
pub(super) fn reconcile_replicas(
    context: &EpochContext,
    replicas: &[Replica],
    pledges: &[Pledge],
) -> Result<Reconciled> {
    let (team, rank) = (&*context.team, context.team.rank());
    let copies = replicas.iter().map(|&Replica { stamp, digest, is_last, .. }| Claim {
        rank,
        role: Role::Holder { first: stamp.first },
        says: Pledge { id: stamp.id, epoch: stamp.epoch, digest, is_last },
    });
    let claims = copies.chain(pledges.iter().map(|&says| Claim { rank, role: Role::Witness, says }));
    let claims = send(team, claims.map(|claim| (primary(claim.says.id, team.size()), claim)))?;

    let firsts = replicas.iter().filter(|held| held.stamp.first).count();
    let (most, all) = team.all_reduce((firsts, firsts), |a, b| (a.0.max(b.0), a.1 + b.1))?;
    // No member has taken in much over 5% more than its share.
    let firsts_are_even = most <= 1 + all / team.size() * 21 / 20;
    let streams = context.node.sources().iter().filter(|it| it.is_stream()).map(|it| it.id).collect();
    let Primary { register, totals, orders, .. } =
        Primary::new(&context.locations, context.view.epoch, streams, firsts_are_even).decide(claims);

    let mut reconciled = Reconciled { register, ..Reconciled::default() };
    for (order, id) in send(team, orders)? {
        match order {
            Order::Scan => reconciled.to_scan.push(id),
            Order::Assist(scanner) => reconciled.to_assist.push((id, scanner)),
            Order::Copy => reconciled.to_copy.push(id),
            Order::Forget => context.node.store.forget(id),
            Order::Witness(pledge) => reconciled.to_witness.push(pledge),
        }
    }
    reconciled.to_scan.sort_unstable();
    reconciled.to_assist.sort_unstable();
    Ok(Reconciled { totals: team.all_reduce(totals, Totals::merge)?, ..reconciled })
}

/// A primary's decisions.
struct Primary<'a> {
    locations: &'a [Location],
    seating: Seating,
    spans_hosts: bool,
    epoch: u64,
    streams: BTreeSet<SourceId>,
    /// Whether first copies are spread so evenly that each may as well be scanned where it is.
    firsts_are_even: bool,
    /// How many batches it has given each rank.
    scans: Vec<usize>,
    register: BTreeMap<BatchId, u64>,
    totals: Totals,
    /// Each with the rank that it is for.
    orders: Vec<(usize, (Order, BatchId))>,
}

impl<'a> Primary<'a> {
    fn new(locations: &'a [Location], epoch: u64, streams: BTreeSet<SourceId>, firsts_are_even: bool) -> Self {
        let (seating, spans_hosts) = (Seating::of(locations), Location::span_hosts(locations));
        let (scans, (register, totals, orders)) = (vec![0; locations.len()], Default::default());
        Self { locations, seating, spans_hosts, epoch, streams, firsts_are_even, scans, register, totals, orders }
    }

    fn decide(mut self, mut claims: Vec<Claim>) -> Self {
        // Within each name, the claim that decides what it stands for comes first.
        claims.sort_unstable_by_key(|it| (it.says.id, it.role != Role::Witness, Reverse(it.says.epoch), it.rank));
        for claims in claims.chunk_by(|a, b| a.says.id == b.says.id) {
            let Pledge { id, digest, is_last, .. } = claims[0].says;
            self.register.insert(id, digest);
            self.totals.reach(id.source, Tail { ordinal: id.ordinal, is_last });
            let (witnesses, holders) = claims.split_at(claims.partition_point(|it| it.role == Role::Witness));
            let (sound, superseded): (Vec<Claim>, Vec<Claim>) = holders.iter().partition(|it| it.says.digest == digest);
            self.orders.extend(superseded.iter().map(|claim| (claim.rank, (Order::Forget, id))));
            self.totals.has_forgotten |= !superseded.is_empty();
            if !sound.is_empty() {
                self.totals.checksums.entry(id.source).or_default().add(id.ordinal, digest);
                self.direct_holders(id, &sound);
            }
            if self.streams.contains(&id.source) {
                let latest = witnesses.first().map_or(Pledge { epoch: self.epoch, ..claims[0].says }, |it| it.says);
                self.find_witnesses(latest, witnesses);
            }
        }
        self
    }

    fn direct_holders(&mut self, id: BatchId, holders: &[Claim]) {
        // A primary sees too few of a large team's batches to balance them as well as even ingestion already has.
        let cost = |claim: &&Claim| {
            let is_first = claim.role == Role::Holder { first: true };
            (!(self.firsts_are_even && is_first), self.scans[claim.rank], !is_first)
        };
        let scanner = holders.iter().min_by_key(cost).expect("it has holders").rank;
        self.scans[scanner] += 1;
        let order_for = |holder| if holder == scanner { Order::Scan } else { Order::Assist(scanner) };
        self.orders.extend(holders.iter().map(|claim| (claim.rank, (order_for(claim.rank), id))));
        let host = |rank: usize| &self.locations[rank].host;
        let is_apart = |it: &Claim| it.rank != scanner && (!self.spans_hosts || host(it.rank) != host(scanner));
        if self.locations.len() > 1 && !holders.iter().any(is_apart) {
            self.orders.push((scanner, (Order::Copy, id)));
        }
    }

    /// Earlier pledges do not count, even of the same reads, since one of other reads may lie in between.
    fn find_witnesses(&mut self, latest: Pledge, claims: &[Claim]) {
        let witnesses: Vec<usize> = claims.iter().filter(|claim| claim.says == latest).map(|it| it.rank).collect();
        let further = self.seating.further_witnesses(&witnesses, latest.id.ordinal as usize);
        self.orders.extend(further.into_iter().map(|rank| (rank, (Order::Witness(latest), latest.id))));
    }
}

/// One exchange of small records. Gives those for this member.
fn send<T: Serialize + DeserializeOwned>(team: &Team, records: impl IntoIterator<Item = (usize, T)>) -> Result<Vec<T>> {
    let messages = team.exchange(|post| {
        let encode = |record| postcard::to_stdvec(&record).expect("records can be encoded");
        records.into_iter().try_for_each(|(to, record)| post.send(to, 0, &encode(record)))
    })?;
    Ok(messages.iter().map(|message| postcard::from_bytes(&message.bytes).expect("a member encoded it")).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(ordinal: u64) -> BatchId {
        BatchId { source: 7, ordinal }
    }

    fn locations() -> [Location; 3] {
        ["a", "a", "b"].map(|host| Location { host: host.to_owned(), rack: None })
    }

    fn holder((rank, ordinal, digest, epoch): (usize, u64, u64, u64)) -> Claim {
        let says = Pledge { id: id(ordinal), epoch, digest, is_last: false };
        Claim { rank, role: Role::Holder { first: rank == 0 }, says }
    }

    #[test]
    fn the_latest_pledge_overrules_any_copy_and_gets_enough_witnesses() {
        let locations = locations();
        let witness = |claim| Claim { role: Role::Witness, ..holder(claim) };
        let latest = witness((0, 0, 5, 3));
        let claims = vec![holder((2, 0, 6, 4)), witness((2, 0, 6, 2)), witness((1, 0, 5, 1)), latest];
        let Primary { register, orders, totals, .. } = Primary::new(&locations, 5, [7].into(), true).decide(claims);
        assert_eq!(register, [(id(0), 5)].into());
        assert!(totals.checksums.is_empty() && totals.has_forgotten);
        let expected = [(2, Order::Forget), (2, Order::Witness(latest.says)), (1, Order::Witness(latest.says))];
        assert_eq!(orders, expected.map(|(rank, order)| (rank, (order, id(0)))));
    }

    #[test]
    fn a_batch_is_copied_unless_two_hosts_hold_its_latest_content() {
        let locations = locations();
        let claims = [(0, 0, 5, 1), (2, 0, 5, 1), (0, 1, 6, 1), (1, 1, 6, 1), (0, 2, 7, 1), (2, 2, 8, 2)].map(holder);
        let Primary { register, orders, .. } = Primary::new(&locations, 3, [].into(), true).decide(claims.to_vec());
        assert_eq!(register.into_values().collect::<Vec<_>>(), [5, 6, 8]);
        let (scan, copy, forget) = (Order::Scan, Order::Copy, Order::Forget);
        let expected = [
            (0, scan, 0),
            (2, Order::Assist(0), 0),
            (0, scan, 1),
            (1, Order::Assist(0), 1),
            (0, copy, 1),
            (0, forget, 2),
            (2, scan, 2),
            (2, copy, 2),
        ];
        assert_eq!(orders, expected.map(|(holder, order, ordinal)| (holder, (order, id(ordinal)))));
    }
}
