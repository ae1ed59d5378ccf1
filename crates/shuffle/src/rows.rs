//! Joins segments into whole rows, on a [crew](thresh_exchange::Crew) and in one step.
//!
//! A segment has a *link* at one or both of its ends, which it may share with one other end. Nobody knows beforehand whether it does.
//!
//! 1. A segment is sent to the bucket of one of its links. If it has two, an empty half goes to the other, and the segment's id is the link
//!    between the halves. Once all have come, each bucket joins what shares a link, and closes the other ends. Every link that is left has two ends.
//! 2. The hash of a link gives it a priority. A row waits at whichever of its links has the higher one, is joined there, and goes on.
//!    That sends each link's bucket two records, and no chain of messages is much longer than 3 log2 n for a row of n segments.
//!    The same hash picks the member, so a row never returns to one that it has left, and the last joins of all long rows need no network.

use std::collections::HashMap;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_dna::mix;
use thresh_exchange::{Crew, Result, Team};

use crate::remainder::{Workplace, through_crew};
use crate::{Bucket, BucketLayout, Channel, Compact, Inbox, Outbox};

/// A part of a row, from its first end to its last. The whole row may not depend on the order in which its parts are joined.
pub trait Segment: Serialize + DeserializeOwned + Send {
    /// Swaps its ends.
    fn reverse(&mut self);

    /// Joins its last end to the first end of another.
    fn followed_by(self, next: Self) -> Self;
}

/// Some segments that have been joined. It is on its way to the link at its first end, or waits there.
#[derive(Serialize, Deserialize)]
struct Row<S> {
    links: [Option<u64>; 2],
    joined: Option<S>,
}

impl<S: Segment> Row<S> {
    fn reversed(mut self) -> Self {
        self.links.reverse();
        self.joined.iter_mut().for_each(S::reverse);
        self
    }

    fn followed_by(self, next: Self) -> Self {
        let joined = self.joined.into_iter().chain(next.joined).reduce(S::followed_by);
        Self { links: [self.links[0], next.links[1]], joined }
    }

    fn send(self, outbox: &mut Outbox) -> Result<()> {
        outbox.send_by_hash(mix(self.links[0].expect("it is sent to a link")), &Compact(self))
    }
}

/// Hands a segment over to the crew of [`join_rows`], unless it has no link. No other segment may have the same `id`.
pub fn hand_over<S: Segment>(outbox: &mut Outbox, id: u64, links: [Option<u64>; 2], segment: S) -> Result<()> {
    let joined = Some(segment);
    match links {
        [None, None] => Ok(()),
        [Some(_), None] => Row { links, joined }.send(outbox),
        [None, Some(_)] => Row { links, joined }.reversed().send(outbox),
        [first, last] => {
            Row { links: [first, Some(id)], joined }.send(outbox)?;
            Row::<S> { links: [last, Some(id)], joined: None }.send(outbox)
        }
    }
}

/// Like [`through_crew`], for segments that `produce` [hands over](hand_over). `finish` gets each whole row, and whether it is a cycle.
#[track_caller]
pub fn join_rows<S: Segment, const SHUFFLES: usize, const NUMBERS: usize>(
    team: &Team,
    crew: &Crew,
    layouts: [BucketLayout; SHUFFLES],
    produce: impl FnOnce(&[Channel; SHUFFLES], &Channel) -> Result<[u64; NUMBERS]>,
    finish: impl Fn(&[Channel; SHUFFLES], S, bool) -> Result<()> + Sync,
) -> Result<([Inbox; SHUFFLES], [u64; NUMBERS])> {
    /// It is the same on all nodes, whatever their threads.
    const BUCKETS: usize = 8;
    let waiting = [(); BUCKETS].map(|()| Mutex::new(HashMap::<_, Row<S>, foldhash::fast::FixedState>::default()));
    let handle = |channels: &[Channel; SHUFFLES], (bucket, is_first): (Bucket, bool), outbox: &mut Outbox| {
        let mut go_on = |row: Row<S>| {
            let [first, last] = row.links.map(|link| link.map(|it| (mix(it), it)));
            match first.cmp(&last) {
                std::cmp::Ordering::Equal => {
                    finish(channels, row.joined.expect("both halves are there"), first.is_some())
                }
                std::cmp::Ordering::Greater => row.send(outbox),
                std::cmp::Ordering::Less => row.reversed().send(outbox),
            }
        };
        let mut waiting = waiting[bucket.index].lock();
        for Compact(row) in bucket.records::<Compact<Row<S>>>() {
            match waiting.remove(&row.links[0]) {
                Some(other) => go_on(other.reversed().followed_by(row))?,
                None => drop(waiting.insert(row.links[0], row)),
            }
        }
        if is_first {
            std::mem::take(&mut *waiting)
                .into_values()
                .try_for_each(|row| go_on(Row { links: [None, row.links[1]], ..row }))?;
        }
        Ok(())
    };
    let delivered = through_crew(team, Workplace { crew, buckets: BUCKETS }, layouts, produce, handle)?;
    assert!(waiting.iter().all(|it| it.lock().is_empty()), "every link that is left open has two ends");
    Ok(delivered)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Segment for Vec<u64> {
        fn reverse(&mut self) {
            self[..].reverse();
        }

        fn followed_by(self, next: Self) -> Self {
            [self, next].concat()
        }
    }

    /// Row `len` has the segments from `1000 * len` on, on random strands. Every third is a cycle, and some others end in a link to nothing.
    #[test]
    fn rows_and_cycles_come_out_whole_and_in_order_on_any_crew_in_one_step() {
        let lengths = || (1..40_u64).chain([700]);
        for (nodes, members) in [(1, 1), (3, 1), (3, 2), (7, 7), (20, 5)] {
            let rows = Team::run_in_memory(nodes, 2, |team| {
                team.set_most_gathered_bytes(1);
                let produce = |_: &[Channel; 1], work: &Channel| {
                    work.map(lengths().collect(), |len, outbox| {
                        for id in (1000 * len..1001 * len).filter(|&id| mix(id) as usize % nodes == team.rank()) {
                            let next = if len % 3 == 0 { 1000 * len + (id + 1) % len } else { id + 1 };
                            let mut links = [Some(id), Some(next).filter(|_| next < 1001 * len || len % 2 == 0)];
                            let mut ends = vec![2 * id, 2 * id + 1];
                            if mix(id) >> 63 == 1 {
                                links.reverse();
                                ends[..].reverse();
                            }
                            hand_over(outbox, id, links, ends)?;
                        }
                        Ok(())
                    })?;
                    Ok([1])
                };
                let finish = |[out]: &[Channel; 1], row: Vec<u64>, is_cycle| {
                    out.with_outbox(|outbox| outbox.send(0, &Compact((row, is_cycle))))
                };
                let (crew, layout) = (team.crew(members).unwrap(), BucketLayout::with_buckets(team, 1));
                let ([inbox], [sum]) = join_rows(team, &crew, [layout], produce, finish).unwrap();
                assert_eq!((sum, crew.size() as u64), (nodes as u64, members));
                Vec::from_iter(inbox.take(0).unwrap().records::<Compact<(Vec<u64>, bool)>>().map(|it| it.0))
            });
            let mut rows = rows.concat();
            for (row, _) in &mut rows {
                if row[0] % 2 == 1 {
                    row[..].reverse();
                }
                let first = (0..row.len()).min_by_key(|&at| row[at]).unwrap();
                row.rotate_left(first);
            }
            rows.sort();
            assert_eq!(rows, Vec::from_iter(lengths().map(|len| ((2000 * len..2002 * len).collect(), len % 3 == 0))));
        }
    }
}
