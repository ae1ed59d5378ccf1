//! Joins pieces into whole unitigs, across nodes.
//!
//! Two pieces that belong together share a *seam*: the k-mer at an open end of both. A seam's hash gives it a bucket
//! and a priority. Each piece goes to the more urgent of its open seams and waits there. When both of a seam's pieces
//! have arrived they are glued, and the result goes to the more urgent of the seams that it has left. A piece with no
//! open end is a whole unitig, and one whose two ends are the same seam is a cycle.
//!
//! - *Progress.* Both pieces of the most urgent seam of a chain go to it, so every round glues something.
//! - *Rounds.* The order of gluing is the chain's treap, with the seams' priorities as its heap order. The rounds are
//!   its height, about 3 log2 n for n seams.
//! - *Work.* A piece is sent once, when it is made, so n pieces cost fewer than 2n records. Bases are sent again at
//!   each level above them, but at two bits each they weigh less than the bookkeeping that would keep them still
//!   (`journal/joining.md`).
//! - *No conflicts.* A piece is in exactly one bucket at a time, and nothing depends on the order of arrival.

use thresh_dna::Kmer;
use thresh_exchange::{Result, Team};

use crate::contigs::Contigs;
use crate::fragments::Fragments;
use crate::mail::{self, Inbox, Outbox, Routes};
use crate::piece::{self, Piece};
use crate::sequence::Word;

/// Fragments that have been sent to meet their neighbours.
pub struct Linked<'a> {
    k: usize,
    arrived: Inbox,
    whole: Vec<&'a [Word]>,
}

/// Sends each open fragment of this node's shards to the owner of one of its seams. One exchange and one reduction.
pub fn link<'a, const W: usize>(team: &Team, k: usize, shards: &[&'a Fragments]) -> Result<Linked<'a>> {
    let arrived = scatter::<W>(team, k, shards.iter().map(|shard| &shard.open[..]).collect())?;
    Ok(Linked { k, arrived, whole: shards.iter().map(|shard| &shard.whole[..]).collect() })
}

/// Glues the fragments into unitigs, and sorts those over the team.
pub fn join<const W: usize>(team: &Team, linked: Linked) -> Result<Contigs> {
    let Linked { k, arrived, whole } = linked;
    let (glued, rounds) = glue::<W>(team, k, arrived)?;
    Contigs::sort::<W>(team, k, whole.into_iter().chain(glued.iter().map(Vec::as_slice)).collect(), rounds)
}

fn scatter<const W: usize>(team: &Team, k: usize, lists: Vec<&[Word]>) -> Result<Inbox> {
    let words = team.all_reduce(lists.iter().map(|list| list.len() as u64).sum(), |left: u64, right| left + right)?;
    let routes = Routes::for_words(team, words);
    let (_, arrived) = mail::shuffle(team, routes, lists, |list, outbox| {
        Piece::read_all(list)
            .try_for_each(|piece| outbox.push(routes.address_of(Seam::<W>::next(&piece, k).hash), piece.record))
    })?;
    Ok(arrived)
}

/// Runs rounds until no piece is open. Gives the unitigs that were finished on this node, and the number of rounds.
fn glue<const W: usize>(team: &Team, k: usize, mut arrived: Inbox) -> Result<(Vec<Vec<Word>>, u32)> {
    let routes = arrived.routes;
    let mut buckets: Vec<Bucket> = (0..routes.buckets_per_node).map(|_| Bucket::default()).collect();
    let mut finished = Vec::new();
    let mut rounds = 0;
    loop {
        let work = buckets.iter_mut().zip(arrived.buckets()).filter(|(_, runs)| !runs.is_empty()).collect();
        let (outcomes, next) =
            mail::shuffle(team, routes, work, |(bucket, runs), outbox| bucket.meet::<W>(&runs, k, routes, outbox))?;
        arrived = next;
        rounds += 1;
        let sent = outcomes.iter().any(|outcome| outcome.sent);
        finished.extend(outcomes.into_iter().map(|outcome| outcome.finished).filter(|words| !words.is_empty()));
        if !team.all_reduce(sent, |left, right| left | right)? {
            assert!(buckets.iter().all(|bucket| bucket.waiting.is_empty()), "every seam has two pieces");
            return Ok((finished, rounds));
        }
    }
}

/// An open end of a piece.
#[derive(Clone, Copy)]
struct Seam<const W: usize> {
    /// The bases that the two pieces share, in canonical form.
    key: Kmer<W>,
    hash: u64,
    end: usize,
}

impl<const W: usize> Seam<W> {
    #[inline]
    fn at(piece: &Piece, end: usize, k: usize) -> Self {
        let key = piece.inward::<W>(end, k).canonical(k);
        Self { key, hash: key.digest(), end }
    }

    /// The seam at which a piece is glued next.
    #[inline]
    fn next(piece: &Piece, k: usize) -> Self {
        Self::more_urgent(piece.open, [Self::at(piece, 0, k), Self::at(piece, 1, k)])
    }

    #[inline]
    fn more_urgent(open: [bool; 2], [front, back]: [Self; 2]) -> Self {
        // The hash's high bits choose the bucket. Were they the priority too, the first buckets would get more pieces.
        let priority = |seam: Self| (seam.hash.rotate_left(32), seam.key);
        std::hint::select_unpredictable(!open[0] | open[1] & (priority(back) < priority(front)), back, front)
    }
}

/// The pieces at a bucket's seams whose partners have not come yet.
#[derive(Default)]
struct Bucket {
    waiting: Vec<Word>,
}

/// What one round made of one bucket.
#[derive(Default)]
struct Outcome {
    finished: Vec<Word>,
    sent: bool,
}

impl Bucket {
    /// Pairs the pieces that arrived with each other and with those that wait, and sends on what they make.
    fn meet<const W: usize>(
        &mut self,
        runs: &[&[Word]],
        k: usize,
        routes: Routes,
        outbox: &mut Outbox,
    ) -> Result<Outcome> {
        let present = [&[&self.waiting[..]], runs].concat().concat();
        let Pairing { pairs, single } = Pairing::of::<W>(&present, k);
        let visitor = |visit: u32| (Piece::read(&present[visit as usize / 2..]), visit as usize % 2);

        self.waiting = Vec::new();
        single.into_iter().for_each(|visit| self.waiting.extend_from_slice(visitor(visit).0.record));

        let (mut outcome, mut record) = (Outcome::default(), Vec::new());
        for [left, right] in pairs {
            record.clear();
            write_glued(&mut record, visitor(left), visitor(right), k);
            let piece = Piece::read(&record);
            if piece.open == [false; 2] {
                piece::write_linear::<W>(&mut outcome.finished, piece.sequence, piece.total_count, k);
                continue;
            }
            let seams = [Seam::<W>::at(&piece, 0, k), Seam::at(&piece, 1, k)];
            if seams[0].key == seams[1].key && piece.open == [true; 2] {
                let period = piece.sequence.bases() - k;
                piece::write_cycle::<W>(&mut outcome.finished, piece.sequence, period, piece.total_count, k);
            } else {
                outbox.push(routes.address_of(Seam::more_urgent(piece.open, seams).hash), &record)?;
                outcome.sent = true;
            }
        }
        outcome.finished.shrink_to_fit();
        Ok(outcome)
    }
}

/// Who met whom in a bucket. Each number is twice the offset of a piece's record, plus the end that is at the seam.
struct Pairing {
    pairs: Vec<[u32; 2]>,
    single: Vec<u32>,
}

impl Pairing {
    fn of<const W: usize>(records: &[Word], k: usize) -> Self {
        assert!(records.len() < 1 << 31, "a bucket is far smaller than 16 GiB");
        let mut offset = 0;
        let visits = Piece::read_all(records).map(|piece| {
            let seam = Seam::<W>::next(&piece, k);
            let visit = 2 * offset + seam.end as u32;
            offset += piece.record.len() as u32;
            (seam.key, seam.hash as u32, visit)
        });
        let visits: Vec<_> = visits.collect();

        let mut slots = vec![u32::MAX; (4 * visits.len()).next_power_of_two()];
        let mut pairs = vec![[0; 2]; visits.len() / 2 + 1];
        let (mut paired, mut pair_count) = (vec![false; visits.len()], 0);
        for (index, &(key, hash, visit)) in visits.iter().enumerate() {
            // An empty slot holds the greatest number, so a key that is new finds itself.
            let mut slot = hash as usize & (slots.len() - 1);
            while visits[index.min(slots[slot] as usize)].0 != key {
                slot = (slot + 1) & (slots.len() - 1);
            }
            let first = index.min(slots[slot] as usize);
            slots[slot] = first as u32;
            pairs[pair_count] = [visits[first].2, visit];
            pair_count += usize::from(first != index);
            (paired[first], paired[index]) = (first != index, first != index);
        }
        pairs.truncate(pair_count);
        let single = visits.iter().zip(paired).filter(|(_, paired)| !paired).map(|(visit, _)| visit.2).collect();
        Self { pairs, single }
    }
}

/// Appends the record of two pieces, glued at the given end of each.
#[inline]
fn write_glued(
    out: &mut Vec<Word>,
    (left, left_end): (Piece, usize),
    (right, right_end): (Piece, usize),
    overlap: usize,
) {
    let (first, second) = (left.sequence.reversed_if(left_end == 0), right.sequence.reversed_if(right_end == 1));
    let open = [left.open[left_end ^ 1], right.open[right_end ^ 1]];
    let len = first.bases() + second.bases() - overlap;
    piece::write(out, open, left.total_count + right.total_count, len, first.followed_by(second, overlap));
}
