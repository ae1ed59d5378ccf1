//! Draws some windows of the input, and looks up the counts of their k-mers. They show which k-mers lie together, as no spectrum does.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_assembly::{Context, KmerList};
use thresh_dna::{Kmer, LETTERS, mix, with_width};
use thresh_exchange::{Result, Team};
use thresh_reads::Batch;

const WINDOW_BASES: usize = 512;
/// No run of a sequencer has half of its bases in reads of this length.
const SCAFFOLD_BASES: usize = 250_000;
/// Only the longest runs of Nanopore have half of their bases in reads of this length.
const CONTIG_BASES: usize = 30_000;
const WORD_BASES: usize = 32;
const MOST_WINDOWS: usize = 1000;
/// So many bits can number the windows and their companions.
const NUMBER_BITS: u32 = (2 * MOST_WINDOWS).ilog2() + 1;
/// So many leading bits of a hash rule out most of the k-mers that no window has.
const FILTER_BITS: u32 = 22;
/// The unit of [`Counts::distinct`].
pub(super) const ONE_KMER: u64 = 1 << 16;

/// An N stands as some base.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Window {
    hash: u64,
    letters: Vec<u8>,
    ends: Vec<Vec<u8>>,
}

impl Window {
    /// Both ends of its sequence, unless that is hardly longer than the window.
    pub fn ends(&self, _k: usize) -> Vec<Vec<u8>> {
        self.ends.clone()
    }

    /// The k-mers that differ in one base from a few of its own, which lie evenly apart from the first to the last.
    pub fn variants(&self, k: usize) -> Vec<Vec<u8>> {
        let (steps, mut variants) = ((WINDOW_BASES / (3 * k)).max(2) - 1, Vec::new());
        for step in 0..=steps {
            let kmer = &self.letters[step * (self.letters.len() - k) / steps..][..k];
            let with = |at: usize| LETTERS.map(|letter| [&kmer[..at], &[letter], &kmer[at + 1..]].concat());
            variants.extend((0..k).flat_map(with).filter(|it| it != kmer));
        }
        variants
    }
}

/// Gives the sequences that are looked up together with a window, for some k.
pub(super) type Companion = fn(&Window, usize) -> Vec<Vec<u8>>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Survey {
    pub scaffold_bases: u64,
    pub contig_bases: u64,
    /// Those of the sequences that end in low qualities.
    pub fading_bases: u64,
    /// Those with the least hashes, which are the same however the reads are spread, and how often the input has each.
    windows: BTreeMap<Window, u64>,
}

/// What the table says of the k-mers of a window.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Counts {
    pub greatest: u64,
    pub present: u64,
    /// Its share of the input's distinct k-mers. One with a count of 3 adds a third.
    pub distinct: u64,
}

impl Counts {
    fn plus(self, more: Self) -> Self {
        Self {
            greatest: self.greatest.max(more.greatest),
            present: self.present + more.present,
            distinct: self.distinct + more.distinct,
        }
    }
}

pub(super) struct CountedWindow {
    pub own: Counts,
    pub companion: Counts,
    pub has_ends: bool,
    pub kmers: u64,
    pub times: u64,
}

impl Survey {
    /// The whole team must call this.
    pub fn of(context: &Context, k: usize) -> Result<Self> {
        let look = |survey: &mut Self, _, batch: &Batch| {
            survey.add(batch, k.max(WORD_BASES));
            Ok(())
        };
        let own = context.scan_reads(|_| true, Self::default, look)?.into_iter().fold(Self::default(), Self::plus);
        context.team.all_reduce(own, Self::plus)
    }

    fn add(&mut self, batch: &Batch, least_bases: usize) {
        let mut greatest_hash = self.greatest_hash();
        for read in batch.packed_reads().filter(|read| read.len() >= least_bases) {
            let length = read.len();
            self.scaffold_bases += if length > SCAFFOLD_BASES { length as u64 } else { 0 };
            self.contig_bases += if length > CONTIG_BASES { length as u64 } else { 0 };
            self.fading_bases += if read.low_quality_tail() > 0 { length as u64 } else { 0 };
            let spell =
                |start, bases| Vec::from_iter((start..start + bases).map(|at| LETTERS[usize::from(read.base(at))]));
            let bases = length.min(WINDOW_BASES);
            for start in (0..=length - bases).step_by(WINDOW_BASES) {
                let words = mix(mix(read.word(start)) ^ read.word(start + bases - WORD_BASES));
                let hash = mix(words ^ (start + length) as u64);
                if hash <= greatest_hash {
                    let ends = [0, length - bases / 2].into_iter().filter(|_| 2 * length >= 3 * WINDOW_BASES);
                    let ends = ends.map(|start| spell(start, bases / 2)).collect();
                    self.offer(Window { hash, letters: spell(start, bases), ends }, 1);
                    greatest_hash = self.greatest_hash();
                }
            }
        }
    }

    /// No window with a greater hash can be among those that are drawn.
    fn greatest_hash(&self) -> u64 {
        self.windows.keys().next_back().filter(|_| self.windows.len() == MOST_WINDOWS).map_or(u64::MAX, |it| it.hash)
    }

    /// Whether the input has an eighth of its windows more than once.
    pub fn has_many_equal(&self) -> bool {
        8 * self.windows.values().filter(|&&times| times > 1).count() > self.windows.len()
    }

    fn offer(&mut self, window: Window, times: u64) {
        *self.windows.entry(window).or_default() += times;
        if self.windows.len() > MOST_WINDOWS {
            self.windows.pop_last();
        }
    }

    fn plus(mut self, more: Self) -> Self {
        self.scaffold_bases += more.scaffold_bases;
        self.contig_bases += more.contig_bases;
        self.fading_bases += more.fading_bases;
        more.windows.into_iter().for_each(|(window, times)| self.offer(window, times));
        self
    }

    /// The whole team must call this, each node with its own k-mers. Those below the `least` count are taken for absent.
    pub fn count(
        &self,
        team: &Team,
        lists: &[Arc<KmerList>],
        k: usize,
        least: u64,
        companion: Companion,
    ) -> Result<Vec<CountedWindow>> {
        let counts = with_width!(k, W => self.look_up::<W>(team, lists, k, least, companion))?;
        let counted = |((window, &times), counts): ((&Window, &u64), &[Counts])| CountedWindow {
            own: counts[0],
            companion: counts[1],
            has_ends: !window.ends.is_empty(),
            kmers: (window.letters.len() + 1 - k) as u64,
            times,
        };
        Ok(self.windows.iter().zip(counts.chunks(2)).map(counted).collect())
    }

    /// Gives the counts of each window, and then those of its companion.
    fn look_up<const W: usize>(
        &self,
        team: &Team,
        lists: &[Arc<KmerList>],
        k: usize,
        least: u64,
        companion: Companion,
    ) -> Result<Vec<Counts>> {
        let sequences = || self.windows.keys().flat_map(|window| [vec![window.letters.clone()], companion(window, k)]);
        let (most, filter_words) =
            (sequences().flatten().map(|it| it.len() + 1 - k).sum::<usize>(), (1 << FILTER_BITS) / 64);
        let _room = team.pool().reserve((most + filter_words) * size_of::<u64>())?;
        // Each has the hash of a k-mer above the number of its window.
        let mut asked = Vec::with_capacity(most);
        let key = |kmer: Kmer<W>| kmer.digest() << NUMBER_BITS;
        for (number, sequences) in (0_u64..).zip(sequences()) {
            let kmers = sequences.iter().flat_map(|letters| letters.windows(k)).filter_map(Kmer::<W>::from_letters);
            asked.extend(kmers.map(|it| key(it.canonical(k)) + number));
        }
        asked.sort_unstable();
        let mut filter = vec![0_u64; filter_words];
        let bit = |key: u64| (key >> (64 - FILTER_BITS)) as usize;
        asked.iter().for_each(|&key| filter[bit(key) / 64] |= 1 << (bit(key) % 64));
        let counts = Mutex::new(vec![Counts::default(); 2 * self.windows.len()]);
        let note = |kmer, count| {
            let key = key(kmer);
            if count >= least && filter[bit(key) / 64] >> (bit(key) % 64) & 1 == 1 {
                let numbers = asked[asked.partition_point(|&it| it < key)..].iter().map(|it| (it - key) as usize);
                for number in numbers.take_while(|&number| number < 2 * self.windows.len()) {
                    let counts = &mut counts.lock()[number];
                    *counts = counts.plus(Counts { greatest: count, present: 1, distinct: ONE_KMER / count });
                }
            }
            Ok(())
        };
        team.map(lists.to_vec(), |list| list.for_each(note))?;
        let both = |a: Vec<Counts>, b: Vec<Counts>| a.into_iter().zip(b).map(|(a, b)| a.plus(b)).collect();
        team.all_reduce(counts.into_inner(), both)
    }
}
