//! What is reported of the chromosomes, and the warnings that follow from it.

use serde::{Deserialize, Serialize};

use super::contacts::PairCounts;
use super::picture::{Axis, MOST_CONTACTS, Picture, SIDE};
use super::pieces::{AMPLE_CONTACTS_PER_MB, Depth};
use super::regions::Sample;
use super::relative::{Guide, Kinship, LEAST_SHARED_PERCENT};
use super::scaffolds::{Evidence, Section, Totals, Writer};
use super::seeds::Copies;
use crate::warning::{Code, Warning};

/// No more scaffolds than this are listed.
pub(super) const MOST_LISTED: usize = 200;
/// A scaffold is listed, and is taken for a chromosome or an arm, if the longest is less than so many times as long.
const LONGEST_RATIO: u64 = 20;
/// Contacts are not used if there are fewer for each megabase.
const LEAST_CONTACTS_PER_MB: u64 = 100;

/// What the evidence has shown and done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Figures {
    /// What has ordered the contigs, if anything could.
    pub ordered_by: Option<Evidence>,
    /// The bases in all contigs.
    pub contig_bases: u64,
    /// One for each library of Hi-C.
    pub libraries: Vec<PairCounts>,
    /// The distinct contacts of the libraries that could be used.
    pub contacts: u64,
    /// Those of their ends that [count](super::profile), once that is known.
    pub counted_ends: Option<u64>,
    /// Whether the contigs have two haplotypes that the evidence cannot keep apart.
    pub has_both_haplotypes: bool,
    /// The bases that a relative has placed, if that is why it is not used.
    pub placed_in_vain: Option<u64>,
    /// How close the relative is, if one was given.
    pub kinship: Option<Kinship>,
    /// What all scaffolds hold.
    pub totals: Totals,
    /// The long scaffolds, in the order of the file.
    pub chromosomes: Vec<Listed>,
    /// It is drawn if Hi-C has ordered the contigs.
    pub contact_map: Option<Picture>,
    /// It is drawn if a relative has been used.
    pub dot_plot: Option<Picture>,
}

/// A long scaffold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Its name.
    pub name: String,
    /// The letters of all scaffolds before it.
    pub letters_before: u64,
    /// What it holds.
    #[serde(flatten)]
    pub totals: Totals,
}

impl Figures {
    /// The size of the problem that Hi-C poses.
    pub fn depth(&self) -> Depth {
        Depth { bases: self.contig_bases, ends: self.counted_ends.unwrap_or(2 * self.contacts) }
    }

    /// Whether the contacts are enough to be used.
    fn has_contacts(&self) -> bool {
        self.depth().contacts_per_mb() >= LEAST_CONTACTS_PER_MB
    }

    /// Chooses the evidence, once the contacts and the kinship are known. A relative does not stand in for Hi-C that has failed,
    /// since its structure would then pass for the sample's own. The copies are of the seeds of any Hi-C, or else of the relative's.
    pub fn choose_evidence(&mut self, copies: Copies) -> Option<Evidence> {
        self.has_both_haplotypes = copies.hide_each_other();
        self.ordered_by = match self.libraries.is_empty() {
            _ if self.has_both_haplotypes => None,
            true => self.kinship.filter(|it| it.is_close()).map(|_| Evidence::Relative),
            false => self.has_contacts().then_some(Evidence::HiC),
        };
        self.ordered_by
    }

    /// Says whether the chromosomes are kept. Those of a relative are not if it has laid two haplotypes into each, or has ordered
    /// next to nothing. Contigs that are whole chromosomes need no join.
    pub fn accept(&mut self, chromosomes: &[Section], guides: &[Guide], copies: Copies) -> bool {
        if self.ordered_by == Some(Evidence::Relative) {
            let matches = || chromosomes.iter().filter_map(|it| it.guide);
            let room: u64 = matches().map(|(guide, _)| guides[guide].bases.end - guides[guide].bases.start).sum();
            let (placed, laid): (u64, u64) =
                (matches().map(|it| it.1).sum(), chromosomes.iter().map(|it| it.totals.bases()).sum());
            let least_percent =
                if chromosomes.iter().any(|it| it.totals.joins > 0) { LEAST_SHARED_PERCENT } else { 50 };
            self.has_both_haplotypes = copies.are_doubled() && 2 * laid > 3 * room;
            self.placed_in_vain = (100 * placed < least_percent * self.contig_bases).then_some(placed);
            self.ordered_by.take_if(|_| self.has_both_haplotypes || self.placed_in_vain.is_some());
        }
        self.ordered_by.is_some()
    }

    /// Whether a relative has ordered the contigs, or could name the chromosomes of Hi-C.
    pub fn uses_relative(&self) -> bool {
        self.kinship.is_some_and(Kinship::is_close) && self.placed_in_vain.is_none() && !self.has_both_haplotypes
    }

    /// Takes the sections of the whole file, of which so many are chromosomes.
    pub fn note_scaffolds(&mut self, writer: &Writer, sections: &[Section], chromosomes: usize) {
        let longest = sections[..chromosomes].iter().map(|it| it.totals.letters).max().unwrap_or(0);
        for (number, &Section { totals, .. }) in sections.iter().enumerate() {
            if number < chromosomes && LONGEST_RATIO * totals.letters > longest && self.chromosomes.len() < MOST_LISTED
            {
                let name = writer.name(self.totals.scaffolds);
                self.chromosomes.push(Listed { name, letters_before: self.totals.letters, totals });
            }
            self.totals += totals;
        }
    }

    /// The bases of the contigs that are in the listed scaffolds.
    pub fn placed_bases(&self) -> u64 {
        self.chromosomes.iter().map(|it| it.totals.bases()).sum()
    }

    /// Says what could not be used. It takes what messages call each library, and the relative.
    pub fn warnings(&self, libraries: &[String], relative: &str) -> Vec<Warning> {
        if self.has_both_haplotypes {
            return vec![Code::BothHaplotypes.saying(
                "the contigs have most of their sequence twice, as two haplotypes do, and those cannot be kept apart; give \
                 one haplotype at a time",
            )];
        }
        let unused = self.libraries.iter().zip(libraries).filter_map(|(counts, name)| {
            Some(
                Code::UnusedHiC
                    .saying(format!("the Hi-C library {name} is not used, since {}", counts.verdict().err()?)),
            )
        });
        let (mut warnings, per_mb) = (Vec::from_iter(unused), self.depth().contacts_per_mb());
        if warnings.len() < self.libraries.len() && per_mb < AMPLE_CONTACTS_PER_MB {
            let outcome = match self.ordered_by.is_some() {
                true => "so chromosomes may be broken or joined end to end",
                false => "which are too few to build chromosomes",
            };
            warnings.push(Code::FewContacts.saying(format!(
                "Hi-C gives only {per_mb} contacts for each megabase, {outcome}; {AMPLE_CONTACTS_PER_MB} or more are needed, so \
                 sequence the library more deeply"
            )));
        }
        let why = match (self.placed_in_vain, self.kinship.filter(|it| !it.is_close())) {
            (Some(bases), _) => Some(format!(
                "it places only {:.1}% of the contigs' bases",
                100.0 * bases as f64 / self.contig_bases as f64
            )),
            (_, distant) => distant
                .map(|it| format!("its longer sequences have only {:.1}% of the contigs' k-mers", 100.0 * it.shared())),
        };
        warnings.extend(Code::DistantRelative.if_any(why.map(|why| {
            format!(
                "the relative {relative} is not used, since {why}; give the chromosomes of the same species, or of one that \
                 differs in under 5% of its bases"
            )
        })));
        warnings
    }
}

impl Axis {
    fn of_scaffolds(figures: &Figures) -> Self {
        let listed = figures.chromosomes.iter();
        Self::new(
            listed.map(|it| (it.name.clone(), it.letters_before..it.letters_before + it.totals.letters)).collect(),
        )
    }
}

impl Picture {
    /// An empty contact map, whose points are letters of the scaffolds. Each contact is added once, either way round.
    pub fn contact_map(figures: &Figures) -> Self {
        Self { axes: [(); 2].map(|()| Axis::of_scaffolds(figures)), cells: vec![0; SIDE * SIDE] }
    }

    /// An empty dot plot, whose points are a letter of the scaffolds and a position in the relative.
    pub fn dot_plot(figures: &Figures, guides: &[Guide]) -> Self {
        let mut longest = Vec::from_iter(guides.iter().map(|it| (it.name.clone(), it.bases.clone())));
        longest.sort_by_key(|(_, it)| std::cmp::Reverse(it.end - it.start));
        longest.truncate(MOST_LISTED);
        longest.sort_by_key(|(_, it)| it.start);
        Self { axes: [Axis::of_scaffolds(figures), Axis::new(longest)], cells: vec![0; SIDE * SIDE] }
    }

    /// The contacts that are drawn, by their positions in the contigs. It needs only the figures of the libraries.
    pub fn sample_of_contacts(figures: &Figures) -> Sample {
        Sample::of(MOST_CONTACTS, figures.libraries.iter().map(|it| it.distant).sum())
    }
}
