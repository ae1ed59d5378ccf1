//! The roll call: each batch's holders tell its registrar, which says who scans it and who makes a second copy.
//!
//! No node learns of more than its share of the batches.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};

use super::crew::Crew;
use crate::config::Location;
use crate::source::{BatchId, Extent, SourceId};
use crate::store::Held;
use crate::store::desk::registrar;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Claim {
    holder: usize,
    id: BatchId,
    digest: u64,
    epoch: u64,
    first: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Order {
    Scan,
    /// The member of this rank scans it, and may need help.
    Assist(usize),
    /// No other host holds it.
    Copy,
    /// It was never acknowledged, and other reads have since been saved under its name.
    Forget,
}

/// One member's result.
#[derive(Default)]
pub(super) struct Roll {
    /// The digests of the batches that it registers.
    pub register: BTreeMap<BatchId, u64>,
    /// Each batch is scanned by exactly one member. Ascending.
    pub to_scan: Vec<BatchId>,
    /// Batches that it holds and others scan, each with its scanner. Ascending.
    pub to_assist: Vec<(BatchId, usize)>,
    pub to_copy: Vec<BatchId>,
    /// Of all that the team holds.
    pub extents: BTreeMap<SourceId, Extent>,
}

pub(super) fn call(crew: &Crew, holdings: &[Held]) -> Result<Roll> {
    let (team, holder) = (&*crew.team, crew.team.rank());
    let claim = |held: &Held| Claim {
        holder,
        id: held.stamp.id,
        digest: held.digest,
        epoch: held.stamp.epoch,
        first: held.stamp.first,
    };
    let claims = send(team, holdings.iter().map(|held| (registrar(held.stamp.id, team.size()), claim(held))))?;

    let firsts = holdings.iter().filter(|held| held.stamp.first).count();
    let (most, all) = team.all_reduce((firsts, firsts), |a, b| (a.0.max(b.0), a.1 + b.1))?;
    let firsts_are_even = most <= 1 + all / team.size() * 21 / 20;
    let (register, orders) = decide(claims, &crew.locations, firsts_are_even);

    let mut roll = Roll::default();
    for (order, id) in send(team, orders)? {
        match order {
            Order::Scan => roll.to_scan.push(id),
            Order::Assist(scanner) => roll.to_assist.push((id, scanner)),
            Order::Copy => roll.to_copy.push(id),
            Order::Forget => crew.station.store.forget(id),
        }
    }
    roll.to_scan.sort_unstable();
    roll.to_assist.sort_unstable();
    register.iter().for_each(|(id, &digest)| roll.extents.entry(id.source).or_default().add(id.ordinal, digest));
    roll.extents = team.all_reduce(roll.extents, |mut all, more| {
        more.into_iter().for_each(|(source, extent)| all.entry(source).or_default().merge(extent));
        all
    })?;
    Ok(Roll { register, ..roll })
}

/// Each with the rank that it is for.
type Orders = Vec<(usize, (Order, BatchId))>;

/// A registrar's decisions.
fn decide(mut claims: Vec<Claim>, locations: &[Location], firsts_are_even: bool) -> (BTreeMap<BatchId, u64>, Orders) {
    let spans_hosts = Location::span_hosts(locations);
    let are_apart = |a: usize, b: usize| a != b && (!spans_hosts || locations[a].host != locations[b].host);
    let (mut register, mut orders, mut scans) = (BTreeMap::new(), Vec::new(), vec![0; locations.len()]);
    claims.sort_unstable_by_key(|claim| (claim.id, Reverse(claim.epoch), claim.holder));
    for claims in claims.chunk_by(|a, b| a.id == b.id) {
        let Claim { id, digest, .. } = claims[0];
        register.insert(id, digest);
        let (sound, superseded): (Vec<Claim>, Vec<Claim>) = claims.iter().partition(|claim| claim.digest == digest);
        orders.extend(superseded.iter().map(|claim| (claim.holder, (Order::Forget, id))));

        // A registrar sees too few of a large team's batches to balance them as well as even ingestion already has.
        let cost = |claim: &&Claim| (!(firsts_are_even && claim.first), scans[claim.holder], !claim.first);
        let scanner = sound.iter().min_by_key(cost).expect("the latest claim is sound").holder;
        scans[scanner] += 1;
        let order_for = |holder| if holder == scanner { Order::Scan } else { Order::Assist(scanner) };
        orders.extend(sound.iter().map(|claim| (claim.holder, (order_for(claim.holder), id))));
        if locations.len() > 1 && !sound.iter().any(|claim| are_apart(scanner, claim.holder)) {
            orders.push((scanner, (Order::Copy, id)));
        }
    }
    (register, orders)
}

/// One exchange of small records. Gives those for this member.
fn send<T: Serialize + DeserializeOwned>(team: &Team, records: impl IntoIterator<Item = (usize, T)>) -> Result<Vec<T>> {
    let parcels = team.exchange(|post| {
        let encode = |record| postcard::to_stdvec(&record).expect("records can be encoded");
        records.into_iter().try_for_each(|(to, record)| post.send(to, 0, &encode(record)))
    })?;
    Ok(parcels.iter().map(|parcel| postcard::from_bytes(&parcel.bytes).expect("a member encoded it")).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_copied_unless_two_hosts_hold_its_latest_content() {
        let locations = ["a", "a", "b"].map(|host| Location { host: host.to_owned(), rack: None });
        let id = |ordinal| BatchId { source: 7, ordinal };
        let claim =
            |(holder, ordinal, digest, epoch)| Claim { holder, id: id(ordinal), digest, epoch, first: holder == 0 };
        let claims = [(0, 0, 5, 1), (2, 0, 5, 1), (0, 1, 6, 1), (1, 1, 6, 1), (0, 2, 7, 1), (2, 2, 8, 2)].map(claim);
        let (register, orders) = decide(claims.to_vec(), &locations, true);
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
