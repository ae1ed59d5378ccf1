//! Places the reads in the anchors, and sends each end the reads that it recruits.
//!
//! These are two passes over each node's own batches. Only the fingerprints of k-mers travel in the first. The inserts
//! are measured in between, so that the second sends only the reads that can reach beyond an end.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use thresh_dna::{Kmer, reverse_complement_word};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Inbox, Outbox, Record, Word, all_to_all, total};
use thresh_pool::{Priority, SpillCell};
use thresh_reads::{Batch, PackedRead};
use thresh_rules::pairs::{
    InsertSample, LONGEST_READ, PairRules, Position, Recruit, SEARCHED_KMERS, SIGNATURE_BASES, Signature,
};

use crate::anchors::Setting;
use crate::index::{AnchorIndex, Answers, indexed_bits};
use crate::memo::{Memo, PlacedBatch};
use crate::read::{Header, Read};

/// The questions for one pair: the first and the last indexed k-mer of one mate, and then those of the other.
const QUESTIONS_PER_PAIR: usize = 4;
/// The memory that a task may take for recruited reads when the pool has none to give.
const UNRESERVED_BYTES: usize = 4 << 20;

/// This node's share of the reads. Each batch is in the share of exactly one node.
pub struct Batches<'a> {
    /// The number that each batch of the share has in the whole job.
    pub numbers: &'a [usize],
    /// About how many pairs they hold.
    pub pairs: usize,
    /// Reads one of them, given its number.
    pub get: &'a (dyn Fn(usize) -> io::Result<Batch> + Sync),
}

/// Where the pairs of this node's batches lie in the anchors.
pub(crate) struct PlacedReads {
    /// One for each batch of the share.
    batches: Vec<Arc<PlacedBatch>>,
}

/// The reads that the ends of this node's anchors have recruited.
pub(crate) struct Recruits {
    /// For each bucket of the graph, the records of its reads in no particular order.
    pub inbox: Inbox,
}

impl Recruits {
    /// Visits the reads of one bucket, in as many parts as memory demands. All reads of an end are in the same part.
    pub fn for_each_part(&self, team: &Team, bucket: usize, mut visit: impl FnMut(Vec<Read>)) -> Result<()> {
        let words = self.inbox.buckets().words_in(bucket);
        // The list of the reads takes about as much as their records.
        let bytes = 2 * words * size_of::<Word>();
        let reservation = team.pool().try_reserve(bytes, Priority::Working);
        let parts = if reservation.is_some() { 1 } else { bytes.div_ceil(UNRESERVED_BYTES) as u64 };
        let mut records = Vec::with_capacity(words / parts.max(1) as usize);
        for part in 0..parts {
            records.clear();
            self.inbox.buckets().scan(bucket, |all| match parts {
                1 => records.extend_from_slice(all),
                _ => Read::read_all(all)
                    .filter(|read| read.header.end(0) % parts == part)
                    .for_each(|read| read.write(&mut records)),
            })?;
            visit(Read::read_all(&records).collect());
        }
        Ok(())
    }
}

impl PlacedReads {
    /// Looks up the reads that are not in the memo yet. Also gives the inserts of all pairs that lie within one anchor.
    pub fn place<const W: usize>(
        team: &Team,
        index: &AnchorIndex<W>,
        rules: &PairRules,
        batches: &Batches,
        memo: &Memo,
    ) -> Result<(Self, InsertSample)> {
        let k = rules.k;
        let mut new = batches.numbers.to_vec();
        new.retain(|number| !memo.batches.lock().contains_key(number));
        let new_pairs = batches.pairs * new.len() / batches.numbers.len().max(1);
        index.look_up(
            team,
            (new.len(), QUESTIONS_PER_PAIR * new_pairs),
            |task, questions| {
                let mut starts = Vec::new();
                for read in (batches.get)(new[task])?.pairs().flatten().map(Usable::of) {
                    for start in read.outermost_indexed(k) {
                        questions.ask(start.map(|at| read.kmer(at, k)))?;
                        starts.push(start.unwrap_or_default() as u16);
                    }
                }
                Ok((new[task], SpillCell::new(starts, team.pool())?))
            },
            |(number, starts), Answers(words)| {
                let (mut sample, starts) = (InsertSample::default(), starts.into_inner()?);
                for (pair, starts) in
                    words.chunks_exact(QUESTIONS_PER_PAIR).zip(starts.chunks_exact(QUESTIONS_PER_PAIR))
                {
                    let [a, b, c, d] = positions(pair);
                    let place =
                        |found, at: usize| rules.placements(found, [starts[at].into(), starts[at + 1].into()]).next();
                    if let (Some(first), Some(second)) = (place([a, b], 0), place([c, d], 2)) {
                        sample.add([first, second]);
                    }
                }
                let positions = SpillCell::with_priority(words, Priority::Low, team.pool())?;
                memo.batches.lock().insert(number, Arc::new(PlacedBatch { positions, inserts: sample }));
                Ok(())
            },
        )?;
        let batches: Vec<_> = batches.numbers.iter().map(|number| memo.batches.lock()[number].clone()).collect();
        let own = batches.iter().map(|batch| batch.inserts.clone()).fold(InsertSample::default(), InsertSample::merge);
        Ok((Self { batches }, team.all_reduce(own, InsertSample::merge)?))
    }

    /// Sends each read to the ends that recruit it.
    pub fn recruit(self, team: &Team, setting: Setting, batches: &Batches) -> Result<Recruits> {
        let layout = setting.graph.ids().layout(team, total(team, 8 * batches.pairs)?);
        let tasks = batches.numbers.iter().zip(self.batches).collect();
        let (_, inbox) = all_to_all(team, layout, tasks, |(&number, placed), outbox| {
            let (batch, words) = ((batches.get)(number)?, placed.positions.read()?);
            for (pair, words) in batch.pairs().zip(words.chunks_exact(QUESTIONS_PER_PAIR)) {
                let ([first, second], [a, b, c, d]) = (pair.map(Usable::of), positions(words));
                send_recruits(setting, [first, second], [a, b], outbox)?;
                send_recruits(setting, [second, first], [c, d], outbox)?;
            }
            Ok(())
        })?;
        Ok(Recruits { inbox })
    }
}

type Found = Option<Position>;

#[inline]
fn positions(words: &[u64]) -> [Found; QUESTIONS_PER_PAIR] {
    let mut positions = Answers::positions(words);
    std::array::from_fn(|_| positions.next().flatten())
}

/// Sends what one read of a pair recruits, given where its two k-mers were found.
#[inline]
fn send_recruits(setting: Setting, [read, mate]: [Usable; 2], found: [Found; 2], outbox: &mut Outbox) -> Result<()> {
    let Setting { rules, library, .. } = setting;
    if found == [None; 2] {
        return Ok(());
    }
    for placement in rules.placements(found, read.outermost_indexed(rules.k).map(Option::unwrap_or_default)) {
        for recruit in rules.recruits(library, placement, read.len()) {
            let (end, [sent, other], range, is_reversed, insert_start) = match recruit {
                Recruit::Ahead { end, bases } => (end, [read, mate], read.len() - bases..read.len(), false, None),
                Recruit::Behind { end, bases } => (end, [read, mate], 0..bases, true, None),
                Recruit::Mate { end, insert_start } => (end, [mate, read], 0..mate.len(), true, Some(insert_start)),
            };
            let signature = Signature::new(sent.first_bases(), other.first_bases());
            if signature.is_kept_by(&placement) {
                let mut words = [Word::default(); LONGEST_READ.div_ceil(32)];
                let header = Header::new(end, signature.short(), insert_start, range.len());
                outbox
                    .send(setting.bucket_of(end), &Read { header, words: sent.pack(range, is_reversed, &mut words) })?;
            }
        }
    }
    Ok(())
}

/// The part of a read that is used: the first of its longest runs of ACGT, up to [`LONGEST_READ`] bases.
#[derive(Clone, Copy)]
struct Usable<'a> {
    /// The read up to the end of that part.
    read: PackedRead<'a>,
    start: usize,
}

impl<'a> Usable<'a> {
    #[inline]
    fn of(read: PackedRead<'a>) -> Self {
        let longer = |best: Range<usize>, run: Range<usize>| if run.len() > best.len() { run } else { best };
        let run = if read.has_unknown() { read.stretches().fold(0..0, longer) } else { 0..read.len() };
        Self { read: read.truncated(run.end.min(run.start + LONGEST_READ)), start: run.start }
    }

    #[inline]
    fn len(self) -> usize {
        self.read.len() - self.start
    }

    /// Up to 32 bases from a position on, of which the first `count` are kept.
    #[inline]
    fn word(self, at: usize, count: usize) -> u64 {
        self.read.word(self.start + at) & u64::MAX >> (64 - 2 * count)
    }

    #[inline]
    fn first_bases(self) -> u64 {
        if self.len() == 0 { 0 } else { self.word(0, SIGNATURE_BASES) }
    }

    /// Where the two k-mers that are looked up start.
    #[inline]
    fn outermost_indexed(self, k: usize) -> [Option<usize>; 2] {
        let Some(last_kmer) = self.len().checked_sub(k) else { return [None; 2] };
        let (kmers, last_start) = (SEARCHED_KMERS.min(last_kmer + 1), (last_kmer + 1).saturating_sub(SEARCHED_KMERS));
        let [first, last] = [0, last_start].map(|at| indexed_bits(self.word(at, 32), self.word(at + k - 1, 32), kmers));
        [
            (first != 0).then(|| first.trailing_zeros() as usize / 2),
            last.checked_ilog2().map(|bit| last_start + bit as usize / 2),
        ]
    }

    #[inline]
    fn kmer<const W: usize>(self, at: usize, k: usize) -> Kmer<W> {
        Kmer(std::array::from_fn(|word| self.word(at + 32 * word, 32))).prefix(k)
    }

    /// Packs some of the bases, or their reverse complement, and gives the words that this fills.
    #[inline]
    fn pack(self, range: Range<usize>, is_reversed: bool, words: &mut [Word]) -> &[Word] {
        let words = &mut words[..range.len().div_ceil(32)];
        for (index, word) in words.iter_mut().enumerate() {
            let count = (range.len() - 32 * index).min(32);
            let bases = match is_reversed {
                false => self.word(range.start + 32 * index, count),
                true => reverse_complement_word(self.word(range.end - 32 * index - count, 32)) >> (64 - 2 * count),
            };
            *word = bases.to_le_bytes();
        }
        words
    }
}
