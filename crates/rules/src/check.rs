//! Checks the [early guess](crate::Guess) of one copy's depth against the cleaned graph, and against a given genome size.
//!
//! The graph is taken for up to two genomes: the part that similar copies cut into short unitigs, and the [plain](crate::second_genome)
//! parts. The sample's genome is the first, unless the second far outweighs it. Each [reading](Model::readings) of the depths
//! gives one copy a depth and the genome a size. Without a given size, the guess stands if that genome's peaks bear it out. With
//! one, the reading that fits best is taken.
//!
//! At a great k the peaks are thin and run together, so the graph only chooses among peaks. `journal/two-genomes.md` has the figures.

use std::ops::Range;

use libm::{exp2, log, pow};
use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::depths::{Depths, LEAST_PEAK, MOST_COPIES};
use crate::second_genome::{LEAST_LONG_KMERS, guess_without};
use crate::{Coverage, Options, ReadFacts};

/// Two depths that differ by this factor are of different peaks.
const LEAST_RATIO_OF_PEAKS: f64 = 1.4;
/// A size moves a guess that lies between two peaks, unless it is off by less than this factor.
const LEAST_RATIO_TO_MOVE: f64 = 1.2;
/// The plain parts are the sample's genome if they weigh so many times as much as the rest, whose k-mers lie in several peaks.
const LEAST_WEIGHT_OF_PLAIN: f64 = 3.0;
/// Gaps in the coverage cut plain parts off the genome. They are known by this share of as deep long unitigs that is still connected.
const MOST_CONNECTED_SHARE: f64 = 0.1;
/// The last k is chosen to leave the genome less than this depth, if the reads are long enough.
const AMPLE_DEPTH: f64 = 16.0;
/// Two copies that differ at a greater share of their bases are taken for subgenomes. A great k sees fewer of the differences that
/// crowd together, so this is lower than the limit of the guess.
const GREATEST_HETEROZYGOSITY: f64 = 0.009;
/// A guess that takes them for haplotypes stands up to this share.
const GREATEST_GUESSED_HETEROZYGOSITY: f64 = 0.02;
/// So does a given size up to this one, unless they are three. Three that differ so much are mostly those of a hexaploid.
const GREATEST_GIVEN_HETEROZYGOSITY: f64 = 0.03;
/// A unitig of half a k-mer's length that is so many copies deep is of an organelle or a plasmid. The variants of a repeat
/// would have cut it.
const LEAST_MOLECULE_COPIES: f64 = 8.0;
/// The size of a reading, divided by the given size, must be in this range.
const SIZE_TOLERANCE: Range<f64> = 0.72..1.45;
/// For the graph's own depth it may be up to this. That allows for a size that is a quarter too small beside a contaminant.
const MOST_EXCESS: f64 = 1.6;
/// A reading costs the logarithm of that ratio. It costs this much more if it needs plain parts that the genome is not connected to,
const COST_OF_UNCONNECTED: f64 = 0.25;
/// and this much if its depth is not that of a number of the genome's copies.
const COST_OF_OTHER_DEPTH: f64 = 0.5;

/// The k-mers in some unitigs, by the mean count of their unitig in tenths. There is one histogram for the unitigs
/// of fewer than k/2 k-mers, one for the other short ones, and one for the long ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnitigDepths([Spectrum; 3]);

impl UnitigDepths {
    /// Adds a unitig of a graph of k-mers of length `k`.
    pub fn add(&mut self, unitig: Coverage, k: usize) {
        let length = usize::from(2 * unitig.kmers >= k as u64) + usize::from(unitig.kmers >= LEAST_LONG_KMERS);
        // Six leading bits of each depth are enough, and keep small what every node sends.
        let tenths = unitig.mean_tenths();
        let step = 1 << (u64::BITS - tenths.leading_zeros()).saturating_sub(6);
        self.0[length].add(tenths / step * step + step / 2, unitig.kmers);
    }

    /// Adds other unitigs of the same graph.
    pub fn merge(mut self, other: Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(own, more)| own.merge(more));
        self
    }

    /// The number of k-mers.
    pub(crate) fn kmers(&self) -> u64 {
        self.0.iter().map(|it| it.at_least(0)).sum()
    }

    fn without(&self, some: &Self) -> Self {
        let mut rest = Self::default();
        for ((rest, all), some) in rest.0.iter_mut().zip(&self.0).zip(&some.0) {
            let left = all.rows().map(|(tenths, kmers)| (tenths, kmers.saturating_sub(some.at(tenths))));
            left.filter(|row| row.1 > 0).for_each(|(tenths, kmers)| rest.add(tenths, kmers));
        }
        rest
    }

    fn long_ones(&self) -> Self {
        Self([Spectrum::default(), Spectrum::default(), self.0[2].clone()])
    }

    /// The depths of the unitigs of some of the three lengths.
    fn of(&self, lengths: Range<usize>) -> Depths {
        let mut all = Spectrum::default();
        self.0[lengths].iter().for_each(|it| all.merge(it));
        Depths::new(&all, 10)
    }

    /// The bases that those up to some length stand for, if one copy has this depth.
    fn size(&self, lengths: usize, copy: f64) -> f64 {
        let copies = |depth: f64| if 2.0 * MOST_COPIES * depth < copy { 0.0 } else { depth / copy };
        let once_if_molecule = |depth| if depth > LEAST_MOLECULE_COPIES * copy { 1.0 } else { copies(depth) };
        self.of(0..1).sum(copies) + self.of(1..lengths).sum(once_if_molecule)
    }
}

/// What a graph has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked {
    /// The depth of one copy, in tenths. It is the guessed one, unless that is refuted.
    pub copy_tenths: u64,
    /// Whether a given size fits. One that does not changes nothing.
    pub fits_size: bool,
}

/// What a graph is held against.
#[derive(Clone, Copy)]
pub struct Check {
    k: usize,
    guessed: Option<f64>,
    size: Option<f64>,
    /// Whether the user has stated the depth, which is then not checked.
    is_stated: bool,
}

impl Check {
    /// Takes the k of the graph, and the guessed depth of one copy in tenths.
    pub fn new(options: &Options, k: usize, guessed_tenths: Option<u64>) -> Self {
        let (guessed, size) = (guessed_tenths.map(|it| it as f64 / 10.0), options.genome_size.map(|it| it as f64));
        Self { k, guessed, size, is_stated: options.copy_depth_tenths.is_some() }
    }

    /// Checks a graph whose unitigs have these depths. `find_plain` gives those of its [plain](crate::second_genome) parts. That takes
    /// many steps, so it is asked only if it would matter whether the long unitigs are plain.
    pub fn run<E>(
        self,
        facts: &ReadFacts,
        all: &UnitigDepths,
        find_plain: impl FnOnce() -> Result<UnitigDepths, E>,
    ) -> Result<Checked, E> {
        let beside = |plain: &UnitigDepths| self.of_two_genomes(all, plain, |it| guess_without(facts, self.k, it));
        let of_one = self.of_one_genome(all);
        if beside(&all.long_ones()) == of_one {
            return Ok(of_one);
        }
        // Repeats can bring all of a small, cut genome near to one long unitig.
        let plain = find_plain()?;
        Ok(if 8 * plain.long_ones().kmers() < plain.kmers() { of_one } else { beside(&plain) })
    }

    /// Checks a graph that is taken to have no plain part.
    pub(crate) fn of_one_genome(self, all: &UnitigDepths) -> Checked {
        self.of_two_genomes(all, &UnitigDepths::default(), |_| None)
    }

    fn of_two_genomes(
        self,
        all: &UnitigDepths,
        plain: &UnitigDepths,
        guess_without: impl FnOnce(&Depths) -> Option<f64>,
    ) -> Checked {
        let model = Model::new(self, all, plain).filter(|_| !self.is_stated);
        let own = model.as_ref().map_or(self.guessed.unwrap_or(1.0), |it| it.own_depth(guess_without));
        let for_size = model.zip(self.size).and_then(|(model, size)| model.depth_for_size(own, size));
        let is_kept = |&guessed: &f64| match for_size.filter(|&depth| depth != own) {
            Some(depth) => log(guessed / depth).abs() < log(LEAST_RATIO_TO_MOVE),
            None => is_same_peak(guessed, own),
        };
        let depth = self.guessed.filter(is_kept).or(for_size).unwrap_or(own);
        Checked { copy_tenths: ((10.0 * depth).round() as u64).max(1), fits_size: for_size.is_some() }
    }
}

/// A graph as up to two genomes.
struct Model<'a> {
    check: Check,
    all: &'a UnitigDepths,
    cut: UnitigDepths,
    plain: &'a UnitigDepths,
    /// Whether the sample's genome is the cut part. Otherwise it is the plain ones, and the rest are its repeats.
    is_cut: bool,
    /// The depths of that genome, and the one that most of its k-mers have.
    genome: Depths,
    fullest: f64,
}

impl<'a> Model<'a> {
    fn new(check: Check, all: &'a UnitigDepths, plain: &'a UnitigDepths) -> Option<Self> {
        // The variants of a deep molecule cut it too. Where the sample has no peak, repeats could outweigh a thin genome.
        let (cut, ample) = (all.without(plain), check.guessed.map_or(LEAST_PEAK, |depth| AMPLE_DEPTH.min(2.0 * depth)));
        let weight = |part: &UnitigDepths| part.of(0..3).heaviest(ample).map_or(0.0, |(_, weight)| weight);
        let is_cut = LEAST_WEIGHT_OF_PLAIN * weight(&cut) >= weight(plain);
        let genome = if is_cut { &cut } else { all }.of(0..3);
        let fullest = genome.fullest(if check.guessed.is_some() { AMPLE_DEPTH } else { LEAST_PEAK })?;
        Some(Self { check, all, cut, plain, is_cut, genome, fullest })
    }

    /// Whether the k-mers at the depth `shared` could be those that the copies at the depth `own` have in common, if they differ at
    /// no more than a given share of their bases.
    fn could_share(&self, [own, shared]: [f64; 2], divergence: f64) -> bool {
        let [apart, common] = [own, shared].map(|depth| self.genome.occurrences_near(depth));
        (own..MOST_COPIES * own).contains(&shared)
            && common > pow(1.0 - divergence, self.check.k as f64) * (apart + common)
    }

    /// The depth of one copy if no size is given. A second genome may have misled the guess, which is then made again. That counts only
    /// if the graph by itself says the same.
    fn own_depth(&self, guess_without: impl FnOnce(&Depths) -> Option<f64>) -> f64 {
        let (fullest, kmers_near) = (self.fullest, |depth| self.genome.near(depth, |_| 1.0));
        let are_alleles = self.is_cut && self.could_share([fullest, 2.0 * fullest], GREATEST_HETEROZYGOSITY);
        let by_graph = if are_alleles { 2.0 * fullest } else { fullest };
        let stands = |&depth: &f64| {
            is_same_peak(depth, fullest)
                || self.could_share([fullest, depth], GREATEST_GUESSED_HETEROZYGOSITY)
                || (fullest / MOST_COPIES..fullest).contains(&depth) && 2.0 * kmers_near(depth) > kmers_near(fullest)
        };
        let Some(guessed) = self.check.guessed else { return by_graph };
        let (plain, connected) = (self.plain.of(0..3), self.cut.of(2..3));
        let is_second = |depth| connected.near(depth, |_| 1.0) < MOST_CONNECTED_SHARE * plain.near(depth, |_| 1.0);
        let second = plain.only(is_second);
        let is_in_doubt = self.is_cut && !second.is_empty() && !is_same_peak(guessed, by_graph);
        let again = is_in_doubt.then(|| guess_without(&second)).flatten();
        again.filter(|&it| is_same_peak(it, by_graph)).or(Some(guessed).filter(stands)).unwrap_or(by_graph)
    }

    /// The sizes that the genome may have if one copy has this depth, each with its cost. The first is that of the genome alone.
    fn readings(&self, copy: f64) -> [(f64, f64); 3] {
        let (long, cut) = (self.plain.of(2..3), self.cut.size(3, copy));
        let (as_deep, repeats) = (long.sum(|depth| is_same_peak(depth, copy).into()), self.plain.size(2, copy));
        let [alone, with_more] = match self.is_cut {
            true => [(cut, 0.0), (cut + as_deep, COST_OF_UNCONNECTED)],
            false => [as_deep, long.sum(|_| 1.0)].map(|long| (cut + repeats + long, 0.0)),
        };
        [alone, with_more, (as_deep, COST_OF_UNCONNECTED + COST_OF_OTHER_DEPTH)]
    }

    /// The depth of the reading that costs least, if any gives the size at all.
    fn depth_for_size(&self, own: f64, size: f64) -> Option<f64> {
        let has_share =
            |depth, share: f64| self.genome.occurrences_near(depth) > share * self.genome.occurrences_near(own);
        let excess = |depth| self.readings(depth)[0].0 / size;
        // The size says how many haplotypes there are: that of one of three subgenomes must not merge two of them.
        let haplotypes = [own, self.fullest].into_iter().filter(|_| self.is_cut).flat_map(|one| {
            let copies = excess(one).round();
            let could_be = move |&merged: &f64| {
                let may_be_hexaploid = merged > 2.0 && copies <= 3.0;
                let most =
                    if may_be_hexaploid { GREATEST_GUESSED_HETEROZYGOSITY } else { GREATEST_GIVEN_HETEROZYGOSITY };
                merged > 1.0 && self.could_share([one, merged * one], most)
            };
            [copies, copies + 1.0].into_iter().filter(could_be).map(move |merged| merged * one)
        });
        let is_subgenome =
            |&it: &f64| (own / MOST_COPIES..own / LEAST_RATIO_OF_PEAKS).contains(&it) && has_share(it, 0.1);
        let peaks = self.genome.peaks(|depth| depth).into_iter().map(|it| it.0);
        let subgenomes = peaks.filter(|it| self.is_cut && is_subgenome(it));
        // Otherwise the size is of another genome, or the peak of one copy has run into that of its alleles or of two copies.
        let is_genome = |&(depth, kmers): &(f64, f64)| !is_same_peak(depth, own) && 10.0 * kmers > size;
        let others = self.all.of(2..3).peaks(|_| 1.0).into_iter().filter(is_genome).map(|it| it.0);
        let between = (-8..=8).map(|step| own * exp2(f64::from(step) / 8.0)).chain([own / 3.0, own / 4.0]);
        let others = others.chain(between.filter(|&it| has_share(it, 0.3))).map(|it| (it, COST_OF_OTHER_DEPTH));

        let depths = haplotypes.chain(subgenomes).chain([own]).map(|it| (it, 0.0)).chain(others);
        let fits = depths.flat_map(|(depth, cost)| {
            let most = if depth == own { MOST_EXCESS } else { SIZE_TOLERANCE.end };
            let fit = move |(found, more): (f64, f64)| {
                (SIZE_TOLERANCE.start..most)
                    .contains(&(found / size))
                    .then(|| (depth, cost + more + log(found / size).abs()))
            };
            self.readings(depth).into_iter().filter_map(fit)
        });
        fits.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(depth, _)| depth)
    }
}

/// Whether two depths are too near each other to be of different numbers of copies.
pub(crate) fn is_same_peak(one: f64, other: f64) -> bool {
    one.max(other) < LEAST_RATIO_OF_PEAKS * one.min(other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_moves_a_guess_that_lies_between_the_alleles_and_one_copy() {
        // One haplotype has 500,000 k-mers, of which the other shares two fifths.
        let mut depths = UnitigDepths::default();
        for (unitigs, mean) in [(6000, 6), (2000, 12)] {
            (0..unitigs).for_each(|_| depths.add(Coverage::new(100, 100 * mean), 55));
        }
        let options = Options { genome_size: Some(540_000), ..Options::DEFAULT };
        let [between, right] =
            [88, 115].map(|guess| Check::new(&options, 55, Some(guess)).of_one_genome(&depths).copy_tenths);
        assert!((115..=125).contains(&between) && right == 115, "{between} and {right}");
    }
}
