//! The chromosomes that Hi-C or a relative has given, as they appear in `run.json`, the log and the report.

mod cards;
mod picture;
mod scaffolding;

use serde::{Deserialize, Serialize};
use thresh_rules::chromosomes::contacts::PairCounts;
use thresh_rules::chromosomes::figures::{Figures, Listed};
use thresh_rules::chromosomes::picture::Picture;
use thresh_rules::chromosomes::scaffolds::{Evidence, Totals};

pub use self::scaffolding::Scaffolding;
use crate::text::{exact, percent, plural};

/// More libraries of Hi-C share one line of the log.
const MOST_LISTED_LIBRARIES: usize = 4;

/// What has ordered the contigs, and what has come of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chromosomes {
    /// It is not given if no evidence could be used.
    pub ordered_by: Option<Evidence>,
    /// The libraries of Hi-C.
    pub hic: Vec<HiCLibrary>,
    /// The distinct contacts of those that were used.
    pub contacts: u64,
    /// The relative, if one was given.
    pub relative: Option<Relative>,
    /// The bases in all contigs.
    pub contig_bases: u64,
    /// Those of them that are in the long scaffolds.
    pub placed_bases: u64,
    /// What all scaffolds hold.
    #[serde(flatten)]
    pub totals: Totals,
    /// The long scaffolds, in the order of the file.
    pub longest: Vec<Listed>,
    #[serde(skip)]
    contact_map: Option<Picture>,
    #[serde(skip)]
    dot_plot: Option<Picture>,
}

/// A library of Hi-C.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HiCLibrary {
    /// Its files.
    pub files: Vec<String>,
    /// Whether its contacts count.
    pub used: bool,
    /// What has become of its pairs.
    #[serde(flatten)]
    pub counts: PairCounts,
}

/// The genome of a relative.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relative {
    /// Its file.
    pub path: String,
    /// Whether it is used.
    pub used: bool,
    /// The share of the unique k-mers of the contigs that it has too.
    pub shared_kmers: f64,
}

impl Chromosomes {
    /// Takes the figures, the files of each library, and the path of any relative.
    pub fn new(figures: Figures, files: Vec<Vec<String>>, relative: Option<String>) -> Self {
        let (placed_bases, used) = (figures.placed_bases(), figures.uses_relative());
        let Figures {
            ordered_by,
            contig_bases,
            libraries,
            contacts,
            kinship,
            totals,
            chromosomes: longest,
            contact_map,
            dot_plot,
            ..
        } = figures;
        let library = |(files, counts): (_, PairCounts)| HiCLibrary { files, used: counts.verdict().is_ok(), counts };
        let hic = files.into_iter().zip(libraries).map(library).collect();
        let relative = relative.zip(kinship).map(|(path, it)| Relative { path, used, shared_kmers: it.shared() });
        Self { ordered_by, hic, contacts, relative, contig_bases, placed_bases, totals, longest, contact_map, dot_plot }
    }

    pub(crate) fn placed_share(&self) -> f64 {
        self.placed_bases as f64 / self.contig_bases.max(1) as f64
    }

    /// The lines of the log, which the report has too.
    pub(crate) fn describe(&self) -> Vec<String> {
        let together = if self.hic.len() > MOST_LISTED_LIBRARIES { self.hic.len() } else { 1 };
        let libraries = self.hic.chunks(together).map(|libraries| {
            let mut counts = PairCounts::default();
            libraries.iter().for_each(|it| counts += it.counts);
            let files = if let [one] = libraries { one.files.join(",") } else { format!("{together} libraries") };
            let [placed, distant] =
                [counts.placed, counts.distant].map(|it| percent(it as f64 / counts.pairs.max(1) as f64));
            let pairs = plural(counts.pairs as usize, "pair");
            format!("Hi-C: {placed} of the {pairs} in {files} were placed, and {distant} lie over 1 kb apart")
        });
        libraries.chain(self.ordered_by.into_iter().flat_map(|evidence| self.describe_order(evidence))).collect()
    }

    fn describe_order(&self, evidence: Evidence) -> [String; 2] {
        let Totals { joins, weak_joins, cuts, unlike_relative, .. } = self.totals;
        let (relative, joins) = (self.relative.as_ref().filter(|it| it.used), plural(joins as usize, "join"));
        let (long, share) = (plural(self.longest.len(), "long scaffold"), percent(self.placed_share()));
        let unlike = format!("{} unlike the relative", plural(unlike_relative as usize, "contig"));
        let (source, doubts) = match (evidence, relative) {
            (Evidence::Relative, relative) => {
                let path = relative.map_or("the relative", |it| &it.path);
                (format!("their structure is that of {path}, and may not be this sample's"), unlike)
            }
            (Evidence::HiC, relative) => {
                let named =
                    relative.map_or(String::new(), |it| format!(", and are named and turned after {}", it.path));
                let doubts = [plural(weak_joins as usize, "weak join"), plural(cuts as usize, "cut")];
                let doubts = Vec::from_iter(doubts.into_iter().chain(relative.map(|_| unlike)));
                (format!("they follow from {} contacts{named}", exact(self.contacts)), doubts.join(", "))
            }
        };
        [
            format!("chromosomes: {long} with {share} of the contigs' bases, after {joins}; {source}"),
            format!("doubts: {doubts}, in doubts.tsv"),
        ]
    }
}
