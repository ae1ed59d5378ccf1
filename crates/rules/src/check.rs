//! Checks the [early guess](crate::Guess) of one copy's depth against the cleaned graph, and against a given genome size.
//!
//! The graph shows more than a spectrum does. It is free of the errors of deep molecules, and the length of a unitig tells what
//! it belongs to. Alleles, subgenomes and repeats cut each other into short unitigs, while a contaminant or an organelle has long
//! ones. But at a great k the peaks are thin and run together, so a guess stands unless the graph clearly refutes it.

use libm::{exp2, log, pow};
use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::depths::{Depths, LEAST_PEAK, MOST_COPIES};
use crate::{Contaminant, Coverage};

/// Two depths that differ by this factor are of different peaks.
pub(crate) const LEAST_RATIO_OF_PEAKS: f64 = 1.4;
/// A depth of so many times that of one haplotype is neither its own nor that of two.
const BETWEEN_PEAKS: std::ops::Range<f64> = LEAST_RATIO_OF_PEAKS..1.65;
/// What two copies share has so many times the depth of one.
const TWO_COPIES: std::ops::Range<f64> = 1.8..2.25;
/// Similar copies seldom leave a unitig of so many k-mers uncut.
const LEAST_LONG_KMERS: u64 = 4000;
/// Two unitigs of so many k-mers that meet may be no partners, but the flanks of a repeat in a simple genome.
const MOST_KMERS_OF_PARTNER: u64 = 20_000;
/// Long unitigs are not a contaminant's if this share of their ends have a partner. Gaps in the coverage make the other ends.
const LEAST_SHARE_WITH_PARTNERS: f64 = 0.3;
/// They may be the flanks of duplications if this share do, however long they are. In thin reads nearly all ends are gaps.
const LEAST_SHARE_OF_FLANKS: f64 = 0.01;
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
/// The size that follows from a depth, divided by the given size, must be in this range.
const SIZE_TOLERANCE: std::ops::Range<f64> = 0.72..1.45;
/// The graph's own depth is not moved off its peak unless it gives so many times the size. That allows for a size that is a quarter too
/// small beside a contaminant.
const LEAST_EXCESS: f64 = 1.6;

/// The k-mers in the unitigs of a graph, by the mean count of their unitig in tenths. There is one histogram for the unitigs
/// of fewer than k/2 k-mers, one for the other short ones, and one for the long ones. A fourth has the k-mers of each long
/// one once for each end at which it [has a partner](Self::add_end), but a fifth takes the very long ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnitigDepths([Spectrum; 5]);

impl UnitigDepths {
    /// Adds a unitig of a graph of k-mers of length `k`.
    pub fn add(&mut self, unitig: Coverage, k: usize) {
        let length = usize::from(2 * unitig.kmers >= k as u64) + usize::from(unitig.kmers >= LEAST_LONG_KMERS);
        self.add_to(length, unitig);
    }

    /// Adds one end of a unitig, given all that end on its side of the junction, itself among them. Where two copies part, each has the other as its
    /// *partner*, with about the same depth.
    pub fn add_end(&mut self, unitig: Coverage, branches: impl IntoIterator<Item = Coverage>) {
        let is_as_deep = |it: &Coverage| 2 * it.mean_tenths() > unitig.mean_tenths();
        if unitig.kmers >= LEAST_LONG_KMERS && branches.into_iter().filter(is_as_deep).count() > 1 {
            self.add_to(3 + usize::from(unitig.kmers >= MOST_KMERS_OF_PARTNER), unitig);
        }
    }

    fn add_to(&mut self, histogram: usize, unitig: Coverage) {
        // Six leading bits of each depth are enough, and keep small what every node sends.
        let tenths = unitig.mean_tenths();
        let step = 1 << (u64::BITS - tenths.leading_zeros()).saturating_sub(6);
        self.0[histogram].add(tenths / step * step + step / 2, unitig.kmers);
    }

    /// Adds other unitigs of the same graph.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(own, more)| own.merge(more));
    }

    /// The number of k-mers in the graph.
    pub(crate) fn kmers(&self) -> u64 {
        self.0[..3].iter().map(|it| it.at_least(0)).sum()
    }

    /// The depth of one copy, in tenths, and whether a given size fits the graph. That depth is the guessed one, unless the graph or
    /// the size shows it to be of another peak. A size that does not fit changes nothing.
    pub fn copy_tenths(&self, k: usize, guessed_tenths: Option<u64>, genome_size: Option<u64>) -> (u64, bool) {
        let (guessed, size) = (guessed_tenths.map(|tenths| tenths as f64 / 10.0), genome_size.map(|size| size as f64));
        let own = self.own_depth(k, guessed).or(guessed).unwrap_or(1.0);
        let for_size = size.and_then(|size| self.depth_for_size(k, own, guessed, size));
        let depth = for_size.unwrap_or(own);
        let depth = guessed.filter(|&guessed| is_same_peak(guessed, depth)).unwrap_or(depth);
        let of_alleles = size.and_then(|size| self.twice_that_of_alleles(depth, size));
        (((10.0 * of_alleles.unwrap_or(depth)).round() as u64).max(1), for_size.or(of_alleles).is_some())
    }

    /// In thin reads of a very heterozygous diploid, the guess may lie between the peak of the alleles and that of one copy. Gives
    /// the second, if the graph shows the first and the size agrees better with that.
    fn twice_that_of_alleles(&self, depth: f64, size: f64) -> Option<f64> {
        let (alleles, size_at) = (self.of(0..2).fullest(AMPLE_DEPTH)?, self.size_by_depth(depth));
        let misfit = |depth| log(size_at(depth) / size).abs();
        let fits = SIZE_TOLERANCE.contains(&(size_at(2.0 * alleles) / size)) && misfit(2.0 * alleles) < misfit(depth);
        (BETWEEN_PEAKS.contains(&(depth / alleles)) && fits).then_some(2.0 * alleles)
    }

    /// The depths of the unitigs of some of the three lengths.
    fn of(&self, lengths: std::ops::Range<usize>) -> Depths {
        let mut all = Spectrum::default();
        self.0[lengths].iter().for_each(|it| all.merge(it));
        Depths::new(&all, 10)
    }

    /// Whether the genome is cut into short unitigs. It is then known by those, and the long ones may be of something else.
    fn is_cut(&self, guessed: Option<f64>) -> bool {
        // The variants of a molecule cut it too.
        let ample = guessed.map_or(LEAST_PEAK, |depth| AMPLE_DEPTH.min(2.0 * depth));
        let weight = |depths: Depths| depths.heaviest(ample).map_or(0.0, |(_, weight)| weight);
        2.0 * weight(self.of(0..2)) >= weight(self.of(2..3))
    }

    /// The long unitigs that may have misled a `guessed` depth of one copy. The short ones alone would give a deeper one, and these are
    /// thinner than that and have no partners.
    pub(crate) fn contaminant(&self, k: usize, guessed_tenths: u64) -> Option<Contaminant> {
        let (guessed, genome, long) = (guessed_tenths as f64 / 10.0, self.of(0..2), self.of(2..3));
        let own = with_alleles_merged(&genome, k, genome.fullest(AMPLE_DEPTH)?);
        let is_thinner = |depth| LEAST_RATIO_OF_PEAKS * depth < own;
        let (peak, height) = long.peaks(|_| 1.0).into_iter().find(|it| is_thinner(it.0))?;
        let share_of_ends = |histogram| self.of(histogram).near(peak, |_| 1.0) / (2.0 * height);
        let has_partners = share_of_ends(3..4) >= LEAST_SHARE_WITH_PARTNERS;
        let may_be_flanks = share_of_ends(3..5) >= LEAST_SHARE_OF_FLANKS;
        let sum = |term: fn(f64) -> f64| long.sum(|it| if is_same_peak(it, peak) { term(it) } else { 0.0 });
        let (kmers, occurrences) = (sum(|_| 1.0), sum(|depth| depth));
        (self.is_cut(Some(guessed)) && is_thinner(guessed) && !has_partners).then(|| Contaminant {
            kmers: kmers as u64,
            tenths: (10.0 * occurrences / kmers).round() as u64,
            may_be_flanks,
        })
    }

    fn own_depth(&self, k: usize, guessed: Option<f64>) -> Option<f64> {
        let (genome, others) =
            if self.is_cut(guessed) { (self.of(0..2), self.of(2..3)) } else { (self.of(0..3), self.of(0..0)) };
        // Where the sample has no peak, repeats could outweigh a thin genome.
        let fullest = genome.fullest(if guessed.is_some() { AMPLE_DEPTH } else { LEAST_PEAK })?;
        // Foreign k-mers may have made the alleles of a genome outnumber the rest in the sample.
        let stands = |&guessed: &f64| match is_same_peak(guessed, fullest) {
            true => 4.0 * others.near(guessed, |_| 1.0) <= genome.near(guessed, |_| 1.0),
            false => could_share(&genome, k, [fullest, guessed], GREATEST_GUESSED_HETEROZYGOSITY),
        };
        let own = with_alleles_merged(&genome, k, fullest);
        // Long unitigs with just half of that depth are mostly what two copies do not have in common. If they are a contaminant,
        // the guess is made again without it.
        let unshared = others.fullest(AMPLE_DEPTH).filter(|long| TWO_COPIES.contains(&(own / long)));
        let is_of_unshared = |guessed| unshared.is_some_and(|long| is_same_peak(guessed, long));
        Some(guessed.filter(|it| stands(it) || is_of_unshared(*it)).unwrap_or(own))
    }

    /// The size of the genome for any depth of one copy, given the graph's own.
    fn size_by_depth(&self, own: f64) -> impl Fn(f64) -> f64 {
        let (shortest, first_other) = (self.of(0..1), if self.is_cut(Some(own)) { 2 } else { 3 });
        let (longer, others) = (self.of(1..first_other), self.of(first_other..3));
        move |copy| {
            let copies = |depth: f64| if 2.0 * MOST_COPIES * depth < copy { 0.0 } else { depth / copy };
            shortest.sum(copies)
                + longer.sum(|depth| if depth > LEAST_MOLECULE_COPIES * copy { 1.0 } else { copies(depth) })
                + others.sum(|depth| (LEAST_RATIO_OF_PEAKS * depth > copy).into())
        }
    }

    /// The depth that gives the size most nearly, if any that the graph allows gives it at all.
    fn depth_for_size(&self, k: usize, own: f64, guessed: Option<f64>, size: f64) -> Option<f64> {
        let (all, size_at) = (self.of(0..3), self.size_by_depth(own));
        let nearest = |depths: &mut dyn Iterator<Item = f64>| {
            let fits = depths.map(|it| (it, size_at(it) / size)).filter(|it| SIZE_TOLERANCE.contains(&it.1));
            fits.min_by(|a, b| log(a.1).abs().total_cmp(&log(b.1).abs())).map(|(depth, _)| depth)
        };
        let has_share = |depth: f64, share: f64| all.occurrences_near(depth) > share * all.occurrences_near(own);
        // The copies that have the graph's own depth may be haplotypes after all, or several subgenomes may share it.
        // The size says how many haplotypes: that of one of three subgenomes must not merge two of them.
        let copies = (size_at(own) / size).round();
        // A deep contaminant must not pass for what they share.
        let genome = self.of(0..if self.is_cut(Some(own)) { 2 } else { 3 });
        let could_be_haplotypes = |&merged: &f64| {
            let may_be_hexaploid = merged > 2.0 && copies <= 3.0;
            let most = if may_be_hexaploid { GREATEST_GUESSED_HETEROZYGOSITY } else { GREATEST_GIVEN_HETEROZYGOSITY };
            merged > 1.0 && [&all, &genome].into_iter().all(|it| could_share(it, k, [own, merged * own], most))
        };
        let haplotypes = [copies, copies + 1.0].into_iter().filter(could_be_haplotypes).map(|copies| copies * own);
        let is_subgenome =
            |&it: &f64| (own / MOST_COPIES..own / LEAST_RATIO_OF_PEAKS).contains(&it) && has_share(it, 0.1);
        let subgenomes = all.peaks(|depth| depth).into_iter().map(|it| it.0).filter(is_subgenome);
        // Otherwise the size is of another genome, or the peak of one copy has run into that of its alleles or of two copies.
        let is_other_genome = |&(depth, kmers): &(f64, f64)| !is_same_peak(depth, own) && 10.0 * kmers > size;
        let others = self.of(2..3).peaks(|_| 1.0).into_iter().filter(is_other_genome).map(|it| it.0);
        let between = (-8..=8).map(|step| own * exp2(f64::from(step) / 8.0));
        let between = between.chain([own / 3.0, own / 4.0]).filter(|&it| has_share(it, 0.3));
        // A graph that has been built again has the depth that the size gave the first one as its guess.
        let guessed = guessed.filter(|&it| has_share(it, 0.05));
        nearest(&mut haplotypes.chain(subgenomes).chain([own]))
            .or_else(|| (1.0..LEAST_EXCESS).contains(&(size_at(own) / size)).then_some(own))
            .or_else(|| nearest(&mut others.chain(between).chain(guessed)))
    }
}

/// Whether two depths are too near each other to be of different numbers of copies.
pub(crate) fn is_same_peak(one: f64, other: f64) -> bool {
    one.max(other) < LEAST_RATIO_OF_PEAKS * one.min(other)
}

/// The depth of one copy by the graph alone, given that of its fullest peak.
fn with_alleles_merged(genome: &Depths, k: usize, fullest: f64) -> f64 {
    if could_share(genome, k, [fullest, 2.0 * fullest], GREATEST_HETEROZYGOSITY) { 2.0 * fullest } else { fullest }
}

/// Whether the k-mers at the depth `shared` could be those that the copies at the depth `own` have in common, if they differ at
/// no more than a given share of their bases.
fn could_share(depths: &Depths, k: usize, [own, shared]: [f64; 2], divergence: f64) -> bool {
    let [apart, common] = [own, shared].map(|depth| depths.occurrences_near(depth));
    (own..MOST_COPIES * own).contains(&shared) && common > pow(1.0 - divergence, k as f64) * (apart + common)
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
        let [between, right] = [88, 115].map(|guess| depths.copy_tenths(55, Some(guess), Some(540_000)).0);
        assert!((115..=125).contains(&between) && right == 115, "{between} and {right}");
    }
}
