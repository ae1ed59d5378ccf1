//! Finds the errors of a deep molecule that the shape of the graph does not give away, by their likeness to it.
//!
//! An *echo* is a short unitig that spells far deeper sequence, its *source*, but for a few bases. The two are compared by
//! short *words*, many of which lie between two errors. There are two [kinds](EchoKind), which are removed one after the other.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, mix};

use crate::clean::LEAST_DEEP_TENTHS;
use crate::{Coverage, Rules};

/// The length of a word. Next to none are alike by chance.
const WORD_BASES: usize = 19;
/// A word is packed into so many bits, below its count.
const WORD_BITS: usize = 2 * WORD_BASES;
/// One in so many words is compared.
const WORD_SPACING: u64 = 4;
/// A unitig spells a source if that has more than one in so many of its words. Errors that lie close together spoil over half.
const WORDS_PER_ALIKE: usize = 3;
/// Only so many of the deepest words are kept, since every node holds them. They are enough for two plastids.
const MOST_WORDS: usize = 1 << 16;
/// Counts are compared up to 2 to this power.
const LEVELS: usize = 64 - WORD_BITS;

/// Below this mean count, few errors recur.
const LEAST_SOURCE_COUNT: u64 = 32;
/// Up to this depth in reads, too few errors recur for lone ones to cut a sequence to pieces.
const MOST_ORDINARY_DEPTH: u64 = 200;
/// A source has at least so many times the count of a frequent echo. An error that depends on the context is on one strand, so
/// even two fifths of that strand's reads stay within this.
const LEAST_RATIO_TO_FREQUENT: u64 = 4;
/// A source has at least so many times the greatest count of a rare echo.
const LEAST_RATIO_TO_RARE: u64 = 16;
/// Beside a very deep source a chain of errors reaches this mean count, in tenths, however thin the genome is.
const MOST_RARE_TENTHS: u64 = 30;
/// What is longer than two errors make it, and has the depth of a genome, is no echo but a relative of its source, unless that
/// has more than so many times its count. Chains of frequent errors reach about that.
const MOST_RATIO_TO_RELATIVE: u64 = 32;
/// Such a chain has at least this mean count, since each two of its errors must recur together.
const LEAST_CHAIN_COUNT: u64 = 20;
/// An echo has at most so many times k k-mers.
const LONGEST_ECHO: u64 = 8;
/// Sequence that has an [outflow](Outflow) is a molecule only if its count is more than so many times that,
const LEAST_RATIO_TO_OUTFLOW: u64 = 4;
/// and so many times that of one copy. It could be a tandem array, but cleaning leaves few variants in so deep a one anyway.
const LEAST_COPIES_WITH_OUTFLOW: u64 = 100;
/// A molecule beside a genome has at least so many times the count of one copy.
const LEAST_COPIES: u64 = 2;

/// Why cleaning has left an echo in the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EchoKind {
    /// It is too frequent, or lies too close to others. At its ends it is just like a true variant of a repeat, so it is an
    /// echo only if the [`Outflow`] shows that its source is no repeat.
    Frequent,
    /// In a deep molecule a few reads share nearly every error, and a read with two errors bridges the k-mers of one to those of
    /// the other. So errors form chains that branch off each other, or off nothing. In length, count and ends, such a chain is
    /// just like a piece of a thinly read stretch. Its source must be long, which no unitig is in a repeat whose copies have
    /// true variants everywhere.
    Rare,
}

impl Rules {
    /// The kinds of echo that are looked for, in order. There are none unless the reads have errors, and something is deep enough to be a source.
    pub fn echo_kinds(&self) -> impl Iterator<Item = EchoKind> {
        [EchoKind::Frequent, EchoKind::Rare]
            .into_iter()
            .filter(|&kind| self.mean_misread_millionths > 0 && self.is_source(kind, self.deepest()))
    }

    fn is_source(&self, kind: EchoKind, unitig: Coverage) -> bool {
        let tenths = unitig.mean_tenths();
        tenths >= 10 * LEAST_SOURCE_COUNT
            && match kind {
                EchoKind::Frequent => self.copy_tenths.is_some(),
                EchoKind::Rare => unitig.kmers >= self.k as u64 && tenths >= LEAST_RATIO_TO_RARE * self.error_tenths,
            }
    }
}

/// Collects the deepest words of the sources. The result does not depend on the order in which they come.
#[derive(Default, Serialize, Deserialize)]
pub struct SourceWords(Vec<u64>);

impl SourceWords {
    /// Adds the words of a unitig, if it is a source for this kind of echo.
    pub fn add(&mut self, rules: &Rules, kind: EchoKind, unitig: Coverage, base: impl Fn(usize) -> u8) {
        if rules.is_source(kind, unitig) {
            let count = (unitig.mean_tenths() / 10).min((1 << LEVELS) - 1);
            for word in words((0..unitig.kmers as usize + rules.k - 1).map(base)) {
                self.0.push(count << WORD_BITS | word);
                if self.0.len() >= 2 * MOST_WORDS {
                    self.keep_deepest();
                }
            }
        }
    }

    /// Adds the words of other unitigs of the same graph.
    pub fn merge(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self.keep_deepest();
        self
    }

    fn keep_deepest(&mut self) {
        self.0.sort_unstable_by_key(|&it| (unpack(it).0, !it));
        self.0.dedup_by_key(|it| unpack(*it).0);
        self.0.sort_unstable_by_key(|&it| !it);
        self.0.truncate(MOST_WORDS);
    }
}

/// A word and its count.
fn unpack(packed: u64) -> (u64, u64) {
    (packed & ((1 << WORD_BITS) - 1), packed >> WORD_BITS)
}

/// The words of a sequence that are compared, in canonical form.
fn words(bases: impl Iterator<Item = u8>) -> impl Iterator<Item = u64> {
    let windows = bases.scan(Kmer([0]), |window, base| {
        *window = window.successor(base, WORD_BASES);
        Some(*window)
    });
    let words = windows.skip(WORD_BASES - 1).map(|word| word.canonical(WORD_BASES).0[0]);
    words.filter(|&word| mix(word).is_multiple_of(WORD_SPACING))
}

/// For each power of two, the summed counts of the unitigs that lead from sequence of at least that count into other sequence.
///
/// Every copy of a repeat has two flanks, so the outflow of a repeat is twice its own count. A molecule has only that of its
/// few pieces in the nucleus. So where the outflow is small, all that is so deep belongs to molecules.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Outflow([u64; LEVELS]);

impl Outflow {
    /// Adds the outflow of other unitigs of the same graph.
    pub fn merge(self, other: Self) -> Self {
        Self(std::array::from_fn(|level| self.0[level] + other.0[level]))
    }

    /// The powers of two from which on all sequence belongs to molecules, each with its outflow. That and the count of one
    /// `copy` are in tenths.
    fn levels_of_molecules(&self, copy: u64) -> impl Iterator<Item = (u64, u64)> {
        let is_closed = move |&(count, tenths): &(u64, u64)| {
            10 * count > LEAST_RATIO_TO_OUTFLOW * tenths
                && (tenths < copy || 10 * count > LEAST_COPIES_WITH_OUTFLOW * copy)
        };
        (0..).map(|level| 1 << level).zip(self.0).filter(is_closed).filter(|it| it.0 >= LEAST_SOURCE_COUNT)
    }
}

/// What becomes of an echo.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    /// Whether it could be true, and so is a [minor variant](Rules::is_minor_variant).
    pub is_minor_variant: bool,
}

/// Compares unitigs with the sources of one kind of echo. Each is given by its coverage and by its base at each position.
pub struct Sources<'a> {
    rules: &'a Rules,
    kind: EchoKind,
    counts: HashMap<u64, u64>,
}

impl<'a> Sources<'a> {
    /// Takes the words of the whole graph.
    pub fn new(rules: &'a Rules, kind: EchoKind, mut words: SourceWords) -> Self {
        words.keep_deepest();
        Self { rules, kind, counts: words.0.into_iter().map(unpack).collect() }
    }

    /// Adds a unitig to the outflow, if that is needed.
    pub fn add_outflow(&self, outflow: &mut Outflow, unitig: Coverage, base: impl Fn(usize) -> u8) {
        if self.kind == EchoKind::Frequent && unitig.mean_tenths() > self.rules.error_tenths {
            let [least, most] = self.likeness(unitig, base).map(|count| (u64::BITS - count.leading_zeros()) as usize);
            outflow.0[least..most].iter_mut().for_each(|tenths| *tenths += unitig.mean_tenths());
        }
    }

    /// Says whether a unitig is an echo, given the outflow of the whole graph, and whether pairs will join its unitigs.
    pub fn echo(
        &self,
        outflow: &Outflow,
        has_pairs: bool,
        unitig: Coverage,
        base: impl Fn(usize) -> u8,
    ) -> Option<Echo> {
        let (rules, k, tenths) = (self.rules, self.rules.k as u64, unitig.mean_tenths());
        let least_source = match self.kind {
            _ if unitig.kmers > LONGEST_ECHO * k => return None,
            EchoKind::Frequent => {
                let copy = rules.copy_tenths?;
                let least = if rules.is_too_thin_for_genome(unitig) { tenths } else { tenths.max(LEAST_COPIES * copy) };
                // Fewer k-mers than those of the deepest count are no molecule, but may be the core of a satellite.
                // What is longer than two errors make it is left to be a piece of a copy, if so many reads lead out.
                let suits = |&(count, outflow): &(u64, u64)| {
                    10 * count > least && count <= rules.deepest_count && (unitig.kmers <= 2 * k || tenths > outflow)
                };
                let (molecule, _) = outflow.levels_of_molecules(copy).find(suits)?;
                molecule.max(LEAST_RATIO_TO_FREQUENT * tenths / 10)
            }
            EchoKind::Rare if tenths <= rules.error_tenths => 1,
            EchoKind::Rare if tenths <= MOST_RARE_TENTHS => LEAST_DEEP_TENTHS / 10,
            _ => return None,
        };
        let source = match self.kind {
            EchoKind::Frequent => self.likeness(unitig, base)[0],
            EchoKind::Rare => self.count_of((0..(unitig.kmers + k - 1) as usize).map(base), WORDS_PER_ALIKE),
        };
        let stands_out = rules.stands_out(unitig, Coverage::new(1, source));
        let is_minor_variant = unitig.kmers > 2 * k || stands_out;
        // The pairs know a chain of unusually frequent errors by its strand, but surely so only if it is deeper than one copy.
        let is_left_to_pairs = stands_out && (rules.is_repeat(unitig) || tenths < 10 * LEAST_CHAIN_COUNT);
        let is_relative = self.kind == EchoKind::Frequent
            && unitig.kmers > 2 * k
            && !rules.is_too_thin_for_genome(unitig)
            && (MOST_RATIO_TO_RELATIVE * tenths >= 10 * source || has_pairs && is_left_to_pairs);
        // Cleaning has already weighed a rare, lone substitution in a genome of ordinary depth, and has let it stay.
        let depth = source * (rules.kmers_per_read + k - 1) / rules.kmers_per_read.max(1);
        let is_in_genome = rules.copy_tenths.is_none_or(|copy| 10 * source < LEAST_COPIES * copy);
        let is_judged = is_in_genome
            && depth <= MOST_ORDINARY_DEPTH
            && unitig.kmers == k
            && LEAST_RATIO_TO_RARE * tenths <= 10 * source;
        (source >= least_source && !is_relative && !is_judged).then_some(Echo { is_minor_variant })
    }

    /// The count of the deepest source that a unitig spells throughout, and of the deepest that it spells at either junction.
    fn likeness(&self, unitig: Coverage, base: impl Fn(usize) -> u8) -> [u64; 2] {
        let (kmers, overlap) = (unitig.kmers as usize, self.rules.k - 1);
        let [first, last] = [0, kmers].map(|start| self.count_of((start..start + overlap).map(&base), 4));
        let whole =
            if first.min(last) > 0 { self.count_of((0..kmers + overlap).map(base), WORDS_PER_ALIKE) } else { 0 };
        [whole.min(first).min(last), first.max(last)]
    }

    /// The count that the sources give to more than one in so many of the words of a sequence.
    fn count_of(&self, bases: impl Iterator<Item = u8>, one_in: usize) -> u64 {
        let mut all = 0;
        let mut counts = Vec::from_iter(words(bases).inspect(|_| all += 1).filter_map(|word| self.counts.get(&word)));
        counts.sort_unstable_by_key(|&count| !count);
        counts.get(all / one_in).map_or(0, |&&count| count)
    }
}
