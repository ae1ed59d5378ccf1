//! Tells an assembly from reads by the *depths* of some windows, each of which is the greatest count of its k-mers.
//!
//! No spectrum can tell: a family of repeats makes a peak as deep reads do, and most k-mers of noisy reads are singletons, as those
//! of an assembly are. But an assembly has its genes a fixed, small number of times, whereas the depth of reads is either great or
//! varies by chance. journal/thresholds-of-assemblies.md has the figures.

use std::ops::RangeInclusive;

use super::windows::CountedWindow;

/// Up to this depth a window is *unique*, since it may have an allele.
const UNIQUE_DEPTH: u64 = 2;
const GREATEST_PLOIDY: u64 = 8;
const POLYPLOID: RangeInclusive<u64> = UNIQUE_DEPTH + 1..=GREATEST_PLOIDY;
/// Any further copies in a polyploid are nearly alike, and make few singletons.
const MOST_SUBGENOMES: u64 = 4;
/// The depths of thin reads that overlap. Greater ones are often of repeats, whose copies differ as errors would.
const THINLY_READ: RangeInclusive<u64> = UNIQUE_DEPTH + 1..=4;
/// In most assemblies, more than one window in so many has no repeat.
const WINDOWS_PER_GENE: usize = 50;
/// In the most repetitive, one in so many has none.
const MOST_WINDOWS_PER_GENE: usize = 200;
/// Of its windows up to the greatest ploidy, more than one in so many is unique. Fewer are only the thinnest of thin reads.
const SHALLOW_PER_UNIQUE: usize = 8;
/// More than one in so many of its unique windows has a repeat at an end of its contig.
const UNIQUE_PER_FLANKED: usize = 50;

pub(super) struct Depths(pub Vec<CountedWindow>);

/// What most of the unique windows are.
#[derive(PartialEq, Eq)]
enum Unique {
    /// There are too few to speak of.
    Rare,
    Genes,
    /// Reads of a thin contaminant, which are unique from end to end.
    Contaminants,
    /// Their sequences are too short to show which.
    Either,
}

impl Depths {
    pub fn are_likelier_of_an_assembly(&self) -> bool {
        self.have_a_ploidy() || matches!(self.unique(), Unique::Genes | Unique::Either)
    }

    /// Whether they leave no real doubt of that.
    pub fn show_an_assembly(&self) -> bool {
        let is_likely = self.have_a_ploidy() || self.unique() == Unique::Genes;
        is_likely && (1..=GREATEST_PLOIDY).any(|depth| self.fall_after(1..=depth))
            || self.have_a_polyploids_spike()
            || self.have_genes_among_repeats()
    }

    /// Whether they leave no real doubt of reads, if those are the likelier.
    pub fn show_reads(&self) -> bool {
        let is_like_ploidy =
            |depth| self.are_notable(self.at(depth..=depth)) && self.fall_after(*POLYPLOID.start()..=depth);
        let lack_genes = !self.are_some(self.long_and_flanked()[1])
            && !self.are_some(self.at(UNIQUE_DEPTH + 1..=MOST_SUBGENOMES) / 2);
        // Noisy reads have little depth, but hardly any of them are as shallow as the genes of a hexaploid.
        let are_noisy = 2 * self.at(1..=12) > self.0.len() && 20 * self.at(1..=3) < self.0.len();
        !POLYPLOID.into_iter().any(is_like_ploidy) && (lack_genes || are_noisy || self.unique() == Unique::Contaminants)
    }

    /// No reads give that.
    pub fn have_a_polyploids_spike(&self) -> bool {
        POLYPLOID.into_iter().any(|depth| self.have_a_spike_at(depth))
    }

    /// Genes give that, but so do the worst of deep reads, and a thin contaminant.
    pub fn have_a_unique_spike(&self) -> bool {
        (1..=UNIQUE_DEPTH).any(|depth| self.have_a_spike_at(depth))
    }

    /// Whether this depth stands far above those around it.
    fn have_a_spike_at(&self, depth: u64) -> bool {
        let own = self.at(depth..=depth);
        self.are_some(own / 2) && own > self.at(1..=depth - 1).max(4 * self.at(depth + 1..=depth + 2))
    }

    /// Whether one ploidy is the depth of most.
    pub fn are_mostly_equal(&self) -> bool {
        (1..=GREATEST_PLOIDY).any(|depth| 2 * self.at(depth..=depth) > self.0.len())
    }

    /// Whether most are shallow but for repeats, and those that overlap others have few singletons.
    pub fn are_thin_and_accurate(&self) -> bool {
        // The worst of deep reads are unique and have deep ends too, but are few, and overlap none that would show their errors.
        let unique = self.at(1..=UNIQUE_DEPTH);
        let are_no_outliers = 4 * unique > self.0.len() || 8 * self.at(THINLY_READ) > unique;
        let are_mostly_shallow = 3 * self.at(1..=GREATEST_PLOIDY) > 2 * self.0.len();
        (are_mostly_shallow || are_no_outliers && self.have_genes_among_repeats()) && self.percent_of_singletons() <= 25
    }

    /// Whether those that overlap a few others have mostly singletons.
    pub fn are_noisy(&self) -> bool {
        self.percent_of_singletons() > 50
    }

    /// Among the k-mers of the windows that overlap a few others.
    fn percent_of_singletons(&self) -> u64 {
        let overlapping = self.0.iter().filter(|it| THINLY_READ.contains(&it.own.greatest));
        let [present, kmers] = overlapping.fold([0, 0], |sums, it| [sums[0] + it.own.present, sums[1] + it.kmers]);
        100 * kmers.saturating_sub(present) / kmers.max(1)
    }

    /// Whether a third of the unique windows have a repeat at an end of their sequence.
    fn have_genes_among_repeats(&self) -> bool {
        let [long, flanked] = self.long_and_flanked();
        self.are_some(flanked) && 3 * flanked > long
    }

    /// Whether some are as shallow as the genes of an assembly, and have a repeat in their sequence, as no thin contaminant has.
    pub fn have_genes(&self) -> bool {
        let is_gene =
            |it: &&CountedWindow| it.own.greatest <= MOST_SUBGENOMES && it.companion.greatest > GREATEST_PLOIDY;
        self.are_some(self.0.iter().filter(is_gene).count())
    }

    /// Chance does not give one depth to a third of the windows that are about as deep or less so.
    fn have_a_ploidy(&self) -> bool {
        POLYPLOID.into_iter().any(|depth| {
            let is_noisy = |it: &CountedWindow| depth > MOST_SUBGENOMES && 3 * it.own.present < it.kmers;
            let some = self.0.iter().filter(|it| it.own.greatest == depth && !is_noisy(it)).count();
            self.are_notable(some) && 3 * some > self.at(1..=depth + 2)
        })
    }

    /// Whether the last of these depths is the commonest of them, and commoner than the next two together.
    fn fall_after(&self, depths: RangeInclusive<u64>) -> bool {
        let last = *depths.end();
        let own = self.at(last..=last);
        self.are_some(own) && own > self.at(last + 1..=last + 2) && depths.into_iter().all(|it| self.at(it..=it) <= own)
    }

    fn unique(&self) -> Unique {
        let is_like_reads = |&&CountedWindow { own, kmers, .. }: &&_| {
            own.greatest > GREATEST_PLOIDY || own.greatest > UNIQUE_DEPTH && 2 * own.present < kmers
        };
        let (unique, [long, flanked]) = (self.at(1..=UNIQUE_DEPTH), self.long_and_flanked());
        if !self.are_notable(unique) || SHALLOW_PER_UNIQUE * unique < self.at(1..=GREATEST_PLOIDY) {
            Unique::Rare
        } else if 3 * self.0.iter().filter(is_like_reads).count() < 2 * self.0.len()
            || UNIQUE_PER_FLANKED * flanked > long
        {
            Unique::Genes
        } else if 2 * long > unique {
            Unique::Contaminants
        } else {
            Unique::Either
        }
    }

    /// Counts the unique windows whose sequences have ends beyond them, and those with a repeat there.
    fn long_and_flanked(&self) -> [usize; 2] {
        let long = self.0.iter().filter(|it| it.own.greatest <= UNIQUE_DEPTH && it.has_ends);
        [long.clone().count(), long.filter(|it| it.companion.greatest > GREATEST_PLOIDY).count()]
    }

    /// Counts the windows with these depths. Singletons are not looked up, so a window of only those has the count 0.
    fn at(&self, depths: RangeInclusive<u64>) -> usize {
        self.0.iter().filter(|it| depths.contains(&it.own.greatest.max(1))).count()
    }

    fn are_notable(&self, windows: usize) -> bool {
        WINDOWS_PER_GENE * windows > self.0.len()
    }

    fn are_some(&self, windows: usize) -> bool {
        MOST_WINDOWS_PER_GENE * windows > self.0.len()
    }
}
