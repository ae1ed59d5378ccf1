//! Glues pieces into whole unitigs, across nodes.
//!
//! Two pieces that belong together share a *seam*: the k-mer, or the junction, at an open end of both. A seam's hash
//! gives it a bucket and a priority. Each piece goes to the more urgent of its open seams and waits there. When both of
//! a seam's pieces have arrived they are glued, and the result goes to the more urgent of the seams that it has left. A
//! piece with no open end is a whole unitig, and one whose two ends are the same seam is a cycle.
//!
//! - *Progress.* Both pieces of the most urgent seam of a chain go to it, so every round glues something.
//! - *Rounds.* The order of gluing is the chain's treap, with the seams' priorities as its heap order. The rounds are
//!   its height, about 3 log2 n for n seams.
//! - *Work.* A piece is sent once, when it is made, so n pieces cost fewer than 2n records. Bases are sent again at
//!   each level above them, but at two bits each they weigh less than the bookkeeping that would keep them still
//!   (`journal/joining.md`).
//! - *The tail.* The last rounds move almost nothing, yet each costs a frame on every link. So the last few pieces all
//!   go to one node, which does those rounds alone.
//! - *No conflicts.* A piece is in exactly one bucket at a time, and nothing depends on the order of arrival.

use thresh_dna::Kmer;
use thresh_exchange::{Result, Team};

use crate::piece::{self, Piece};
use crate::sequence::Word;
use crate::shuffle::{self, BucketLayout, Inbox, Outbox};

/// What the pieces share at their open ends.
#[derive(Clone, Copy)]
pub(crate) struct OverlapLength {
    k: usize,
    overlap: usize,
}

impl OverlapLength {
    /// A k-mer, as the fragments of two partitions do.
    pub fn kmers(k: usize) -> Self {
        Self { k, overlap: k }
    }

    /// A junction, as unitigs do once the branch between them is gone.
    pub fn junctions(k: usize) -> Self {
        Self { k, overlap: k - 1 }
    }

    /// Sends a piece to its next seam, or finishes it.
    #[inline]
    fn dispatch<const W: usize>(self, piece: &Piece, finished: &mut Vec<Word>, outbox: &mut Outbox) -> Result<()> {
        let Self { k, overlap } = self;
        if piece.open == [false; 2] {
            piece::write_linear::<W>(finished, piece.sequence, piece.total_count, k);
            return Ok(());
        }
        let ends = [OpenEnd::<W>::at(piece, 0, overlap), OpenEnd::at(piece, 1, overlap)];
        if piece.open[0] & piece.open[1] & (ends[0].key == ends[1].key) {
            let period = piece.sequence.len() - overlap;
            piece::write_cycle::<W>(finished, piece.sequence, period, piece.total_count, k);
            return Ok(());
        }
        outbox.push_by_hash(OpenEnd::more_urgent(piece.open, ends).hash, piece.record)
    }
}

/// One node's state between rounds.
pub(crate) struct Gluing {
    seams: OverlapLength,
    /// Lists of the unitigs that have been finished here.
    finished: Vec<Vec<Word>>,
    arrived: Inbox,
}

impl Gluing {
    /// Sends the pieces in some lists of records to their first seams.
    pub fn begin<const W: usize>(team: &Team, seams: OverlapLength, lists: Vec<&[Word]>) -> Result<Self> {
        let layout = BucketLayout::for_lists(team, &lists)?;
        let (finished, arrived) = shuffle::shuffle(team, layout, lists, |list, outbox| {
            let mut finished = Vec::new();
            Piece::read_all(list).try_for_each(|piece| seams.dispatch::<W>(&piece, &mut finished, outbox))?;
            Ok(finished)
        })?;
        Ok(Self { seams, finished, arrived })
    }

    /// Runs rounds until no piece is open. Gives the unitigs that were finished on this node, and the number of rounds
    /// that took an exchange.
    pub fn finish<const W: usize>(mut self, team: &Team) -> Result<(Vec<Vec<Word>>, u32)> {
        let (seams, layout) = (self.seams, self.arrived.layout);
        let mut waiting = vec![Vec::new(); layout.buckets_per_node];
        let mut rounds = 0;
        loop {
            let own = (self.arrived.words(), waiting.iter().map(Vec::len).sum::<usize>());
            let (moving, at_rest) = team.all_reduce(own, |left, right| (left.0 + right.0, left.1 + right.1))?;
            if moving == 0 {
                assert_eq!(at_rest, 0, "every seam has two pieces");
                break;
            }
            rounds += 1;
            if layout.with_volume(team, (moving + at_rest) as u64).is_light {
                self.finish_on_one_node::<W>(team, &waiting)?;
                break;
            }
            let work = waiting.iter_mut().zip(self.arrived.buckets()).filter(|(_, runs)| !runs.is_empty()).collect();
            let (finished, arrived) = shuffle::shuffle(team, layout, work, |(waiting, runs), outbox| {
                meet::<W>(seams, waiting, &runs, outbox)
            })?;
            self.finished.extend(finished.into_iter().filter(|list| !list.is_empty()));
            self.arrived = arrived;
        }
        Ok((self.finished, rounds))
    }

    fn finish_on_one_node<const W: usize>(&mut self, team: &Team, waiting: &[Vec<Word>]) -> Result<()> {
        let lists = self.arrived.buckets().into_iter().flatten().chain(waiting.iter().map(Vec::as_slice)).collect();
        let (_, mut arrived) = shuffle::shuffle(team, BucketLayout::ONE_BUCKET, lists, |list, outbox| {
            Piece::read_all(list).try_for_each(|piece| outbox.push(0, piece.record))
        })?;
        let mut waiting = Vec::new();
        while !arrived.is_empty() {
            let runs = arrived.buckets().concat();
            let (finished, next) = shuffle::shuffle_alone(|outbox| meet::<W>(self.seams, &mut waiting, &runs, outbox))?;
            self.finished.push(finished);
            arrived = next;
        }
        assert!(waiting.is_empty(), "every seam has two pieces");
        Ok(())
    }
}

/// Pairs the pieces that came to a bucket with each other and with those that wait there, and glues the pairs.
/// Gives the unitigs that this finishes.
fn meet<const W: usize>(
    seams: OverlapLength,
    waiting: &mut Vec<Word>,
    runs: &[&[Word]],
    outbox: &mut Outbox,
) -> Result<Vec<Word>> {
    let mut parts = vec![&waiting[..]];
    parts.extend(runs);
    let present = parts.concat();
    let Pairing { pairs, single } = Pairing::of::<W>(&present, seams.overlap);
    let visitor = |visit: u32| (Piece::read(&present[visit as usize / 2..]), visit as usize % 2);

    *waiting = Vec::new();
    single.into_iter().for_each(|visit| waiting.extend_from_slice(visitor(visit).0.record));

    let (mut finished, mut record) = (Vec::new(), Vec::new());
    for [left, right] in pairs {
        record.clear();
        write_glued(&mut record, visitor(left), visitor(right), seams.overlap);
        seams.dispatch::<W>(&Piece::read(&record), &mut finished, outbox)?;
    }
    finished.shrink_to_fit();
    Ok(finished)
}

/// An open end of a piece.
#[derive(Clone, Copy)]
struct OpenEnd<const W: usize> {
    /// The bases that the two pieces share, in canonical form.
    key: Kmer<W>,
    hash: u64,
    end: usize,
}

impl<const W: usize> OpenEnd<W> {
    #[inline]
    fn at(piece: &Piece, end: usize, overlap: usize) -> Self {
        let key = piece.inward::<W>(end, overlap).canonical(overlap);
        Self { key, hash: key.digest(), end }
    }

    /// The seam at which a piece is glued next.
    #[inline]
    fn next(piece: &Piece, overlap: usize) -> Self {
        Self::more_urgent(piece.open, [Self::at(piece, 0, overlap), Self::at(piece, 1, overlap)])
    }

    #[inline]
    fn more_urgent(open: [bool; 2], [front, back]: [Self; 2]) -> Self {
        // The hash's high bits choose the bucket. Were they the priority too, the first buckets would get more pieces.
        let priority = |seam: Self| (seam.hash.rotate_left(32), seam.key);
        std::hint::select_unpredictable(!open[0] | open[1] & (priority(back) < priority(front)), back, front)
    }
}

/// Who met whom in a bucket. Each number is twice the offset of a piece's record, plus the end that is at the seam.
struct Pairing {
    pairs: Vec<[u32; 2]>,
    single: Vec<u32>,
}

impl Pairing {
    fn of<const W: usize>(records: &[Word], overlap: usize) -> Self {
        assert!(records.len() < 1 << 31, "a bucket is far smaller than 16 GiB");
        let mut offset = 0;
        let visits = Piece::read_all(records).map(|piece| {
            let seam = OpenEnd::<W>::next(&piece, overlap);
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
    let len = first.len() + second.len() - overlap;
    piece::write(out, open, left.total_count + right.total_count, len, first.followed_by(second, overlap));
}
