//! Unitigs as plain vectors of bases, and the canonical form of a cycle.

use thresh_dna::{Kmer, LETTERS};
use thresh_rules::pairs::{DepthSurvey, PairRules};
use thresh_rules::{Coverage, sort_key};

/// The k-mers of a sequence of bases, in order and on its strand.
pub fn kmers<const W: usize>(bases: impl Iterator<Item = u8>, k: usize) -> impl Iterator<Item = Kmer<W>> {
    let mut window = Kmer([0; W]);
    let windows = bases.map(move |base| {
        window = window.successor(base, k);
        window
    });
    windows.skip(k - 1)
}

/// A path without branches, in which no k-mer occurs twice.
#[derive(Clone, Debug, Default)]
pub struct Unitig {
    /// The bases, one to a byte.
    pub bases: Vec<u8>,
    /// The sum of the counts of its k-mers.
    pub total_count: u64,
    /// The sum of their counts on the strand that has fewer.
    pub rarer_count: u64,
    /// See [`Coverage::balanced_count`].
    pub balanced_count: u32,
    /// See [`Coverage::is_carried`].
    pub is_carried: bool,
    /// Whether alleles have been merged in it.
    pub has_alleles: bool,
}

impl Unitig {
    pub(crate) fn letters(&self) -> Vec<u8> {
        self.bases.iter().map(|&base| LETTERS[usize::from(base)]).collect()
    }

    pub(crate) fn coverage(&self, k: usize) -> Coverage {
        Coverage {
            kmers: (self.bases.len() + 1 - k) as u64,
            total_count: self.total_count,
            balanced_count: self.balanced_count,
            is_carried: self.is_carried,
            is_lopsided: Coverage::are_lopsided(self.total_count, self.rarer_count),
            has_alleles: self.has_alleles,
        }
    }

    pub(crate) fn gc_bases(&self) -> u64 {
        self.bases.iter().filter(|&&base| b"CG".contains(&LETTERS[usize::from(base)])).count() as u64
    }

    pub(crate) fn add_to(&self, survey: &mut DepthSurvey, k: usize) {
        let (junction, later) = self.bases.split_at(k - 1);
        if self.bases.ends_with(junction) {
            survey.add_loop(self.coverage(k), Self { bases: later.to_vec(), ..Self::default() }.gc_bases(), k);
        } else {
            survey.add(self.coverage(k), self.gc_bases(), k);
        }
    }

    /// The coverage without GC bias.
    pub(crate) fn corrected(&self, rules: &PairRules) -> Coverage {
        rules.corrected(self.coverage(rules.k), self.gc_bases())
    }

    pub(crate) fn kmers<const W: usize>(&self, k: usize) -> impl Iterator<Item = Kmer<W>> {
        kmers(self.bases.iter().copied(), k)
    }

    pub(crate) fn first<const W: usize>(&self, k: usize) -> Kmer<W> {
        self.kmers(k).next().expect("a unitig holds a k-mer")
    }

    pub(crate) fn last<const W: usize>(&self, k: usize) -> Kmer<W> {
        let tail = &self.bases[self.bases.len() - k..];
        kmers(tail.iter().copied(), k).next().expect("the tail is one k-mer")
    }

    /// Appends a path that overlaps this one by k-1 bases. If this path is empty, it becomes a copy of the other.
    pub(crate) fn append(&mut self, next: &Unitig, k: usize) {
        let overlap = self.bases.len().min(k - 1);
        assert_eq!(self.bases[self.bases.len() - overlap..], next.bases[..overlap]);
        self.bases.extend(&next.bases[overlap..]);
        self.total_count += next.total_count;
        self.balanced_count = self.balanced_count.max(next.balanced_count);
        self.is_carried |= next.is_carried;
        self.rarer_count += next.rarer_count;
        self.has_alleles |= next.has_alleles;
    }

    pub(crate) fn reversed(mut self) -> Self {
        self.bases.reverse();
        self.bases.iter_mut().for_each(|base| *base ^= 3);
        self
    }

    /// The canonical form of a path whose last k-mer leads back to its first.
    pub(crate) fn into_canonical_cycle<const W: usize>(self, k: usize) -> Self {
        let least = |strand: &Self| strand.kmers::<W>(k).map(sort_key).zip(0..).min().expect("a unitig holds a k-mer");
        let strands = [self.clone().reversed(), self];
        let strand = strands.into_iter().min_by_key(least).expect("there are two strands");
        let circle = &strand.bases[..strand.bases.len() + 1 - k];
        let bases = circle.iter().cycle().skip(least(&strand).1).take(strand.bases.len()).copied().collect();
        Self { bases, ..strand }
    }
}
