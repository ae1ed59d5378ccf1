//! Draws some windows of the input, and looks up the counts of their k-mers. They show which k-mers lie together, as no spectrum does.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_assembly::{Context, KmerList};
use thresh_dna::{Kmer, LETTERS, mix, with_width};
use thresh_exchange::{Result, Team};
use thresh_reads::Batch;

pub(super) const WINDOW_BASES: usize = 512;
/// No run of a sequencer has half of its bases in reads of this length.
const SCAFFOLD_BASES: usize = 250_000;
/// A shorter contig often has no repeat at all.
const SHORT_BASES: usize = 4500;
const WORD_BASES: usize = 32;
const MOST_WINDOWS: usize = 1000;
/// So many bits can number the windows and their companions.
const NUMBER_BITS: u32 = (2 * MOST_WINDOWS).ilog2() + 1;
/// The unit of [`Counts::distinct`].
pub(super) const ONE_KMER: u64 = 1 << 16;

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Window {
    hash: u64,
    /// Its own, and then those of a *companion* from elsewhere in its sequence, if that is longer. An N stands as some base.
    letters: Vec<u8>,
    /// The companion is then made of both ends of the sequence.
    is_of_short_sequence: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Survey {
    pub scaffold_bases: u64,
    /// Those of the sequences that were looked at.
    pub bases: u64,
    /// Those of the ones that end in low qualities.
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
    pub is_of_short_sequence: bool,
    pub kmers: u64,
    pub times: u64,
}

impl Survey {
    /// Looks at the sequences that are longer than this. The whole team must call it.
    pub fn of(context: &Context, bases: usize) -> Result<Self> {
        let look = |survey: &mut Self, _, batch: &Batch| {
            survey.add(batch, bases.max(WORD_BASES));
            Ok(())
        };
        let own = context.scan_reads(|_| true, Self::default, look)?.into_iter().fold(Self::default(), Self::plus);
        context.team.all_reduce(own, Self::plus)
    }

    fn add(&mut self, batch: &Batch, longer_than: usize) {
        for read in batch.packed_reads().filter(|read| read.len() > longer_than) {
            let (length, is_of_short_sequence) = (read.len(), read.len() <= SHORT_BASES);
            self.scaffold_bases += if length > SCAFFOLD_BASES { length as u64 } else { 0 };
            self.bases += length as u64;
            self.fading_bases += if read.low_quality_tail() > 0 { length as u64 } else { 0 };
            let starts = length.saturating_sub(WINDOW_BASES);
            for start in (0..starts.max(1)).step_by(WINDOW_BASES) {
                let end = length.min(start + WINDOW_BASES);
                let hash = mix(mix(mix(read.word(start)) ^ read.word(end - WORD_BASES)) ^ (start + length) as u64);
                if self.windows.len() < MOST_WINDOWS
                    || self.windows.keys().next_back().is_some_and(|it| hash <= it.hash)
                {
                    let halves = match (start + starts / 2).checked_rem(starts) {
                        Some(_) if is_of_short_sequence => vec![0, length - WINDOW_BASES / 2],
                        Some(opposite) => vec![opposite, opposite + WINDOW_BASES / 2],
                        None => Vec::new(),
                    };
                    let places = (start..end).chain(halves.into_iter().flat_map(|it| it..it + WINDOW_BASES / 2));
                    let letters = places.map(|at| LETTERS[usize::from(read.base(at))]).collect();
                    self.offer(Window { hash, letters, is_of_short_sequence }, 1);
                }
            }
        }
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
        self.bases += more.bases;
        self.fading_bases += more.fading_bases;
        more.windows.into_iter().for_each(|(window, times)| self.offer(window, times));
        self
    }

    /// The whole team must call this, each node with its own k-mers. Those below the `least` count are taken for absent.
    pub fn count(&self, team: &Team, lists: &[Arc<KmerList>], k: usize, least: u64) -> Result<Vec<CountedWindow>> {
        let counts = with_width!(k, W => self.look_up::<W>(team, lists, k, least))?;
        let counted = |((window, &times), counts): ((&Window, &u64), &[Counts])| CountedWindow {
            own: counts[0],
            companion: counts[1],
            is_of_short_sequence: window.is_of_short_sequence,
            kmers: (window.letters.len().min(WINDOW_BASES) + 1 - k) as u64,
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
    ) -> Result<Vec<Counts>> {
        // Each has the hash of a k-mer above the number of its window.
        let most: usize = self.windows.keys().map(|it| it.letters.len()).sum();
        let (_room, mut asked) = (team.pool().reserve(most * size_of::<u64>())?, Vec::with_capacity(most));
        let key = |kmer: Kmer<W>| kmer.digest() << NUMBER_BITS;
        for (pair, window) in (0_u64..).zip(self.windows.keys()) {
            for (number, letters) in (2 * pair..).zip(window.letters.chunks(WINDOW_BASES)) {
                let kmers = letters.windows(k).filter_map(Kmer::<W>::from_letters);
                asked.extend(kmers.map(|it| key(it.canonical(k)) + number));
            }
        }
        asked.sort_unstable();
        let counts = Mutex::new(vec![Counts::default(); 2 * self.windows.len()]);
        let note = |kmer, count| {
            if count >= least {
                let key = key(kmer);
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
