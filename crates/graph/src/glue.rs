//! Glues pieces into whole unitigs, across nodes.
//!
//! Two pieces that belong together have the same *overlap*, which is the k-mer or the (k-1)-mer at an open end of each.
//! The hash of an overlap gives it a bucket and a priority. Each piece is sent to the bucket of whichever of its open
//! ends has the higher priority, and waits there. When both pieces with an overlap have arrived, they are glued, and
//! the result is sent on in the same way. A piece with no open end is a whole unitig, and a piece with the same overlap
//! at both ends is a cycle.
//!
//! - Every round makes progress, because both pieces at the overlap of highest priority in a unitig are sent to it.
//! - The order in which a unitig's pieces are glued forms a treap, with the priorities as its heap order. The number of
//!   rounds is the height of that treap, which is about 3 log2 n for n pieces.
//! - A piece is sent once, when it is made, so n pieces cost fewer than 2n records. Bases are sent again each time that
//!   their piece is glued. At two bits each, that costs less than keeping track of where they are
//!   (`journal/joining.md`).
//! - The last rounds move almost nothing, yet each would cost a frame on every connection. So the last pieces are
//!   sent to a [`Crew`], which finishes them in one step.
//! - A piece is in exactly one bucket at a time, and nothing depends on the order of arrival, so there are no
//!   conflicts.
//!
//! Other work that takes many rounds can be done in the same exchanges, as a [`Companion`].

use std::cmp::Reverse;

use thresh_dna::{Instructions, Kmer, mix};
use thresh_exchange::{Crew, Result, Team};
use thresh_shuffle::{
    self as shuffle, Bucket, BucketLayout, Channel, Inbox, Outbox, Record, RecordBuckets, Word, Workplace,
};

use crate::piece::{self, GluedAt, Piece};

/// A crew finishes at most one part in so many of the pieces, so that a small job takes the same ways as a large one.
const LEAST_SHRINKAGE: u64 = 16;
/// A companion goes on without barriers once it has no more than so many times what one node would finish alone.
const CONVERSED_PER_GATHERED: u64 = 2;

/// A member of a crew glues in at most so many buckets.
const BUCKETS_IN_CREW: usize = 8;

/// The number of bases that two pieces share at their open ends.
#[derive(Clone, Copy)]
pub(crate) struct OverlapLength {
    k: usize,
    overlap: usize,
}

impl OverlapLength {
    /// The fragments of two partitions share a whole k-mer.
    pub fn kmers(k: usize) -> Self {
        Self { k, overlap: k }
    }

    /// Two unitigs share k-1 bases once the branch between them has been removed.
    pub fn junctions(k: usize) -> Self {
        Self { k, overlap: k - 1 }
    }

    /// Does [`Self::dispatch`] for the records of some pieces.
    #[inline(never)]
    fn dispatch_all<const W: usize>(
        self,
        pieces: &[Word],
        finished: &mut Vec<Word>,
        outbox: &mut Outbox,
    ) -> Result<()> {
        Instructions::best().run(
            #[inline(always)]
            || {
                for piece in Piece::read_all(pieces) {
                    self.dispatch::<W>(&piece, finished, outbox)?;
                }
                Ok(())
            },
        )
    }

    /// Sends a piece to the bucket where it is glued next, or appends it to `finished` if it is a whole unitig.
    #[inline(always)]
    fn dispatch<const W: usize>(self, piece: &Piece, finished: &mut Vec<Word>, outbox: &mut Outbox) -> Result<()> {
        let Self { k, overlap } = self;
        if piece.open == [false; 2] {
            piece::with_marks(
                finished,
                piece.marks(),
                #[inline(always)]
                |out| piece::write_linear::<W>(out, piece.sequence, piece.counts, k),
            );
            return Ok(());
        }
        let ends = [OpenEnd::<W>::at(piece, 0, overlap), OpenEnd::at(piece, 1, overlap)];
        if piece.open[0] & piece.open[1] & (ends[0].key == ends[1].key) {
            let period = piece.sequence.len() - overlap;
            piece::with_marks(finished, piece.marks(), |out| {
                piece::write_cycle::<W>(out, piece.sequence, period, piece.counts, k)
            });
            return Ok(());
        }
        // The high bits of the hash choose the bucket. If they set the priority too, the first buckets would get more
        // than their share of pieces.
        let [front, back] = ends.map(|end| (end.hash.rotate_left(32), end.key));
        let back_is_first = if front.0 == back.0 { back.1 < front.1 } else { back.0 < front.0 };
        let end = usize::from(!piece.open[0] | piece.open[1] & back_is_first);
        outbox.send_by_hash(ends[end].hash, &GluedAt(*piece, end))
    }
}

/// Work that goes on from round to round in a gluing's exchanges, until it sends nothing more. It must not depend on
/// those rounds, since the last ones are run without barriers.
pub(crate) trait Companion: Sync {
    /// The number of its buckets on each node.
    fn buckets(&self) -> usize;

    /// Sends its first records that go with one of the gluing's tasks, given the position of that task.
    fn begin(&self, task: usize, outbox: &mut Outbox) -> Result<()>;

    /// Handles the records that have arrived in one of its buckets.
    fn advance(&self, arrived: &Bucket, outbox: &mut Outbox) -> Result<()>;
}

/// What a gluing has made.
pub(crate) struct Glued {
    /// The unitigs that were finished on this node. Which bucket one is in means nothing.
    pub unitigs: RecordBuckets,
    /// About the words that they take on all nodes.
    pub team_words: u64,
    /// The number of rounds that needed an exchange.
    pub rounds: u32,
}

/// One node's state between two rounds of gluing.
pub(crate) struct Gluing {
    buckets: Buckets,
    last: Delivered,
}

struct Buckets {
    length: OverlapLength,
    finished: RecordBuckets,
    /// The pieces whose neighbour has not arrived yet.
    waiting: RecordBuckets,
}

/// What a round has delivered.
struct Delivered {
    pieces: Inbox,
    companion: Inbox,
    /// The words of the pieces that all nodes have received, of those that they have finished, and of those that are waiting.
    moved: u64,
    finished: u64,
    waiting: u64,
}

/// Takes the pieces of one of the tasks with which a gluing begins.
pub(crate) struct Start<'a, 'b> {
    buckets: &'a Buckets,
    task: usize,
    outbox: &'a mut Outbox<'b>,
}

impl Start<'_, '_> {
    /// Takes the records of some unitigs in canonical form, and of some pieces.
    pub fn add<const W: usize>(&mut self, mut whole: Vec<Word>, pieces: &[Word]) -> Result<()> {
        let Buckets { length, finished, .. } = self.buckets;
        length.dispatch_all::<W>(pieces, &mut whole, self.outbox)?;
        Ok(finished.append(self.task % finished.count(), &whole)?)
    }
}

impl Gluing {
    /// Sends the pieces of some tasks to the buckets where they are glued first.
    pub fn begin<T: Send>(
        team: &Team,
        length: OverlapLength,
        layout: BucketLayout,
        companion: Option<&dyn Companion>,
        tasks: Vec<T>,
        add: impl Fn(T, &mut Start) -> Result<()> + Sync,
    ) -> Result<Self> {
        let [finished, waiting] = [(); 2].map(|()| RecordBuckets::new(layout.buckets_per_node, team.pool()));
        let buckets = Buckets { length, finished, waiting };
        let last = buckets.exchange(team, layout, companion, |[pieces, others]| {
            let tasks = tasks.into_iter().enumerate().collect();
            pieces.map(tasks, |(task, item), outbox| {
                add(item, &mut Start { buckets: &buckets, task, outbox })?;
                companion.map_or(Ok(()), |companion| others.with_outbox(|outbox| companion.begin(task, outbox)))
            })
        })?;
        Ok(Self { buckets, last })
    }

    /// Runs rounds until no piece has an open end, and the companion has ended.
    pub fn finish<const W: usize>(mut self, team: &Team, companion: Option<&dyn Companion>) -> Result<Glued> {
        let (mut rounds, at_first) = (0, self.last.moved);
        loop {
            let &Delivered { moved, finished, waiting, .. } = &self.last;
            let others = self.last.companion.team_words();
            if moved == 0 && team.gatherer(others * size_of::<Word>() as u64 / CONVERSED_PER_GATHERED).is_some() {
                if let Some(companion) = companion.filter(|_| others > 0) {
                    shuffle::until_quiet(team, &self.last.companion, |arrived, outbox| {
                        companion.advance(&arrived, outbox)
                    })?;
                }
                assert_eq!(self.buckets.waiting.words(), 0, "every overlap is shared by two pieces");
                return Ok(Glued { team_words: finished, unitigs: self.buckets.finished, rounds });
            }
            let left = moved + waiting;
            let crew = team.crew((left + others) * size_of::<Word>() as u64);
            let layout =
                self.last.pieces.layout().with_volume(team, left + others).with_guessed_volume(team, moved + others);
            match crew.filter(|_| (1..=at_first / LEAST_SHRINKAGE).contains(&left)) {
                Some(crew) => self.finish_pieces::<W>(team, layout, companion, &crew)?,
                None => {
                    let produce = |[pieces, others]: &[Channel; 2]| self.advance::<W>(companion, pieces, others);
                    self.last = self.buckets.exchange(team, layout, companion, produce)?;
                }
            }
            rounds += 1;
        }
    }

    /// Handles what has arrived.
    fn advance<const W: usize>(
        &self,
        companion: Option<&dyn Companion>,
        pieces: &Channel,
        others: &Channel,
    ) -> Result<Vec<()>> {
        let Self { buckets, last } = self;
        // The companion's tasks are the less even ones, so they go first, beginning with the largest.
        let mut tasks = Vec::from_iter(last.companion.non_empty().into_iter().map(|at| (companion, at)));
        tasks.sort_by_cached_key(|&(_, at)| Reverse(last.companion.buckets().words_in(at)));
        tasks.extend(last.pieces.non_empty().into_iter().map(|at| (None, at)));
        pieces.map(tasks, |(companion, at), outbox| match companion {
            Some(it) => others.with_outbox(|outbox| it.advance(&last.companion.take(at)?, outbox)),
            None => buckets.glue_bucket::<W>(&last.pieces.take(at)?, outbox),
        })
    }

    /// Takes a round, within which a crew finishes all pieces that are left.
    fn finish_pieces<const W: usize>(
        &mut self,
        team: &Team,
        layout: BucketLayout,
        companion: Option<&dyn Companion>,
        crew: &Crew,
    ) -> Result<()> {
        let Buckets { length, waiting, .. } = &self.buckets;
        let hand_over = |[others]: &[Channel; 1], pieces: &Channel| {
            self.advance::<W>(companion, pieces, others)?;
            pieces.map(waiting.non_empty(), |at, outbox| {
                waiting.take(at)?.records().try_for_each(|it @ GluedAt(piece, end)| {
                    outbox.send_by_hash(OpenEnd::<W>::at(&piece, end, length.overlap).hash, &it)
                })
            })?;
            Ok([])
        };
        let place = Workplace { crew, buckets: layout.buckets_per_node.min(BUCKETS_IN_CREW) };
        let glue =
            |_: &[Channel; 1], (arrived, _), outbox: &mut Outbox| self.buckets.glue_bucket::<W>(&arrived, outbox);
        let ([others], []) = shuffle::through_crew(team, place, [layout_of(companion, layout)], hand_over, glue)?;
        let last = &mut self.last;
        last.finished += std::mem::take(&mut last.moved) + std::mem::take(&mut last.waiting);
        last.companion = others;
        Ok(())
    }
}

/// The layout of a companion's records, given that of the pieces.
fn layout_of(companion: Option<&dyn Companion>, mut layout: BucketLayout) -> BucketLayout {
    layout.buckets_per_node = companion.map_or(1, Companion::buckets);
    layout
}

impl Buckets {
    #[track_caller]
    fn exchange(
        &self,
        team: &Team,
        layout: BucketLayout,
        companion: Option<&dyn Companion>,
        produce: impl FnOnce(&[Channel; 2]) -> Result<Vec<()>>,
    ) -> Result<Delivered> {
        let layouts = [layout, layout_of(companion, layout)];
        let ([pieces, companion], [finished, waiting]) = shuffle::together(team, layouts, |channels| {
            produce(channels).map(|_| [&self.finished, &self.waiting].map(|buckets| buckets.words() as u64))
        })?;
        Ok(Delivered { moved: pieces.team_words(), pieces, companion, finished, waiting })
    }

    /// Glues those pieces of a bucket that share an overlap, whether they have just arrived or were waiting. The others
    /// are left waiting.
    fn glue_bucket<const W: usize>(&self, arrived: &Bucket, outbox: &mut Outbox) -> Result<()> {
        let waited = self.waiting.take(arrived.index)?;
        let mut present = Vec::with_capacity(waited.words() + arrived.words());
        waited.copy_to(&mut present);
        arrived.copy_to(&mut present);
        drop(waited);
        let [mut records, mut glued] = [(); 2].map(|()| Vec::with_capacity(present.len()));
        Instructions::best().run(
            #[inline(always)]
            || {
                let Pairing { pairs, single } = Pairing::of::<W>(&present, self.length.overlap);
                for place in single {
                    piece_at(&present, place).0.write(&mut records);
                }
                for [left, right] in pairs {
                    write_glued(&mut glued, piece_at(&present, left), piece_at(&present, right), self.length.overlap);
                }
            },
        );
        drop(present);
        self.waiting.append(arrived.index, &records)?;
        records.clear();
        self.length.dispatch_all::<W>(&glued, &mut records, outbox)?;
        Ok(self.finished.append(arrived.index, &records)?)
    }
}

/// An open end of a piece.
#[derive(Clone, Copy)]
struct OpenEnd<const W: usize> {
    /// The overlap, which is the bases that the two pieces share, in canonical form.
    key: Kmer<W>,
    hash: u64,
}

impl<const W: usize> OpenEnd<W> {
    #[inline(always)]
    fn at(piece: &Piece, end: usize, overlap: usize) -> Self {
        let key = piece.sequence.kmer::<W>(end * (piece.sequence.len() - overlap), overlap).canonical(overlap);
        // The words are multiplied side by side, which is quicker than the digest.
        let factors = [0x9e37_79b9_7f4a_7c15_u64, 0xd6e8_feb8_6659_fd93, 0xc2b2_ae3d_27d4_eb4f, 0xff51_afd7_ed55_8ccd];
        let product = |(word, factor): (u64, u64)| (word ^ word >> 32).wrapping_mul(factor);
        Self { key, hash: mix(key.0.into_iter().zip(factors).map(product).fold(1, u64::wrapping_add)) }
    }
}

/// The pieces of a bucket that share an overlap, and those whose neighbour has not arrived. Each number is twice the
/// offset of a piece's record, plus the end at which the piece is to be glued.
struct Pairing {
    pairs: Vec<[u32; 2]>,
    single: Vec<u32>,
}

impl Pairing {
    #[inline(always)]
    fn of<const W: usize>(records: &[Word], overlap: usize) -> Self {
        assert!(records.len() < 1 << 31, "a bucket is far smaller than 16 GiB");
        let mut offset = 0;
        let mut ends = Vec::with_capacity(records.len() / (1 + W));
        for GluedAt(piece, end) in GluedAt::read_all(records) {
            let OpenEnd { key, hash } = OpenEnd::<W>::at(&piece, end, overlap);
            ends.push((key, hash as u32, 2 * offset + end as u32));
            offset += piece.record.len() as u32;
        }

        let mut slots = vec![u32::MAX; (4 * ends.len()).next_power_of_two()];
        let mut pairs = vec![[0; 2]; ends.len() / 2 + 1];
        let (mut paired, mut pair_count) = (vec![false; ends.len()], 0);
        for (index, &(key, hash, place)) in ends.iter().enumerate() {
            // An empty slot holds the greatest number, so a key that is new finds its own index without a branch.
            let mut slot = hash as usize & (slots.len() - 1);
            while ends[index.min(slots[slot] as usize)].0 != key {
                slot = (slot + 1) & (slots.len() - 1);
            }
            let first = index.min(slots[slot] as usize);
            slots[slot] = first as u32;
            pairs[pair_count] = [ends[first].2, place];
            pair_count += usize::from(first != index);
            (paired[first], paired[index]) = (first != index, first != index);
        }
        pairs.truncate(pair_count);
        let single = ends.iter().zip(paired).filter(|(_, paired)| !paired).map(|(place, _)| place.2).collect();
        Self { pairs, single }
    }
}

/// The piece and the end that one of a [`Pairing`]'s numbers stands for.
#[inline(always)]
fn piece_at(records: &[Word], place: u32) -> (Piece<'_>, usize) {
    (Piece::read(&records[place as usize / 2..]), place as usize % 2)
}

/// Appends the record of two pieces, glued at the given end of each.
#[inline(always)]
fn write_glued(
    out: &mut Vec<Word>,
    (left, left_end): (Piece, usize),
    (right, right_end): (Piece, usize),
    overlap: usize,
) {
    let (first, second) = (left.sequence.reversed_if(left_end == 0), right.sequence.reversed_if(right_end == 1));
    let open = [left.open[left_end ^ 1], right.open[right_end ^ 1]];
    let len = first.len() + second.len() - overlap;
    piece::with_marks(
        out,
        left.marks() | right.marks(),
        #[inline(always)]
        |out| {
            piece::write(out, open, left.counts + right.counts, len, first.followed_by(second, overlap));
        },
    );
}
