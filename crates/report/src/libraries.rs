//! The libraries of reads, as they appear in `run.json`, the log and the report.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_rules::library::Kind;
use thresh_rules::pairs::Inserts;
use thresh_rules::pairs::mate_pairs::MateLibrary;

use crate::chart::{Axis, Chart};
use crate::html::card;
use crate::plots::{TALL, largest};
use crate::text::{self, exact, plural};

/// The log and the report describe so many libraries. `run.json` has them all.
const MOST_SHOWN: usize = 12;
/// The histogram of a library's inserts has about so many bars up to its median.
const BARS_TO_MEDIAN: u64 = 40;

/// One or more lanes whose reads are alike in kind, in length and in their inserts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Library {
    /// What it proved to be.
    pub kind: Kind,
    /// What it was used for.
    pub used_for: UsedFor,
    /// The one or two files of each lane, or the name of its stream.
    pub lanes: Vec<Vec<String>>,
    /// Its reads, of which a pair has two.
    pub reads: u64,
    /// Their bases after trimming.
    pub bases: u64,
    /// The mean length after trimming of the first and of the second mates, or that of the single reads.
    pub read_lengths: Vec<u64>,
    /// Its inserts, if they could be measured.
    pub inserts: Option<LibraryInserts>,
}

/// The most that a library was used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UsedFor {
    /// These are long reads that could not be used.
    Nothing,
    /// Its k-mers were counted.
    Kmers,
    /// So were any pairs in it that have short inserts, since it was given among the ordinary pairs. Most have not.
    ShortPairs,
    /// Its pairs also ordered the contigs.
    Scaffolds,
    /// Its pairs, or the two ends of its reads, also joined unitigs into contigs. Long reads have only joined contigs.
    Contigs,
}

/// The inserts of one library, between the outer ends of its reads. Of mate pairs, these are only the long ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LibraryInserts {
    /// Their median.
    pub median: u64,
    /// Their lower and upper quartile.
    pub quartiles: [u64; 2],
    /// Whether the mates face `inward` or `outward`.
    pub orientation: String,
    /// The share of the measured pairs that have such an insert, in percent.
    pub percent: u64,
    /// The least size in each bar of a histogram, with a number in proportion to its inserts.
    pub histogram: Vec<(u64, u64)>,
}

impl LibraryInserts {
    /// Takes the figures of short inserts.
    pub fn of(inserts: &Inserts) -> Self {
        Self::new(inserts.quartiles, false, inserts.inward_percent, inserts.sizes.rows())
    }

    /// Takes the figures of mate pairs.
    pub fn of_mate_pairs(library: &MateLibrary) -> Self {
        Self::new(library.quartiles, library.faces_outwards, library.long_percent, library.outer_sizes())
    }

    fn new(
        [lower, median, upper]: [u64; 3],
        faces_outwards: bool,
        percent: u64,
        sizes: impl Iterator<Item = (u64, u64)>,
    ) -> Self {
        let mut bars = BTreeMap::new();
        sizes.for_each(|(size, inserts)| *bars.entry(size - size % bar_width(median)).or_default() += inserts);
        let orientation = if faces_outwards { "outward" } else { "inward" }.to_owned();
        Self { median, quartiles: [lower, upper], orientation, percent, histogram: bars.into_iter().collect() }
    }

    fn plot(&self) -> String {
        let width = bar_width(self.median) as f64;
        let all = self.histogram.iter().map(|&(_, inserts)| inserts as f64).sum::<f64>();
        let bars = self.histogram.iter().map(|&(size, inserts)| (size as f64, inserts as f64 / all));
        let highest = largest(bars.clone().map(|(_, share)| share));
        let end = 1.2 * (width + largest(bars.clone().filter(|bar| bar.1 >= highest / 100.0).map(|bar| bar.0)));
        let y = Axis::linear(1.1 * highest, text::percent);
        let mut chart = Chart::new("Insert sizes", TALL, "insert size", Axis::linear(end, text::bases), y);
        let shown = bars.filter(|bar| bar.0 + width <= end);
        chart.boxes("solid", shown.map(|(size, share)| [(size, 0.0), (size + 0.88 * width, share)]));
        chart.mark("guide", self.median as f64, &format!("median {}", exact(self.median)));
        chart.finish()
    }
}

/// Sizes are measured in steps of 16 bases, so a bar holds a whole number of those.
fn bar_width(median: u64) -> u64 {
    (median / BARS_TO_MEDIAN).max(1).next_multiple_of(16)
}

/// A library that was given as mate pairs and used, as `mate_pairs` in `run.json` lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MatePairs {
    /// Its two files.
    pub files: String,
    /// Whether the mates of its long inserts face `outward` or `inward`.
    pub orientation: String,
    /// The median of the long inserts, between the outer ends of the trimmed reads.
    pub median_insert: u64,
    /// Their lower and upper quartile.
    pub quartiles: [u64; 2],
    /// The share of the measured pairs that are long, in percent. Most others are short and face the other way.
    pub long_percent: u64,
}

impl MatePairs {
    /// Lists those among the libraries.
    pub fn among(libraries: &[Library]) -> Vec<Self> {
        let of = |library: &Library| {
            let LibraryInserts { median, quartiles, orientation, percent, .. } = library.inserts.clone()?;
            let files = library.lanes[0].join(" and ");
            Some(Self { files, orientation, median_insert: median, quartiles, long_percent: percent })
        };
        libraries.iter().filter(|library| library.used_for == UsedFor::Scaffolds).filter_map(of).collect()
    }
}

impl Library {
    fn describe(&self) -> String {
        let kind = match self.kind {
            Kind::PairedEnd => "paired-end reads",
            Kind::Merged => "merged mates",
            Kind::Single => "single reads",
            Kind::Long => "long reads",
            Kind::MatePairs => "mate pairs",
            Kind::HiC => "Hi-C pairs",
            Kind::UnmeasuredPairs => "pairs that could not be measured,",
        };
        let inserts = self.inserts.as_ref().map_or(String::new(), |it| match self.read_lengths.len() {
            1 => String::new(),
            _ => {
                let ([lower, upper], median) = (it.quartiles.map(exact), exact(it.median));
                format!(
                    "; {}% face {}s, with a median insert of {median} bp (quartiles {lower} and {upper})",
                    it.percent, it.orientation
                )
            }
        });
        let used = match (self.used_for, self.read_lengths.len()) {
            (UsedFor::ShortPairs, _) => "only its k-mers and any pairs with short inserts were used",
            (UsedFor::Kmers, _) => "only its k-mers were used",
            (UsedFor::Scaffolds, _) => "used for the scaffolds",
            (UsedFor::Nothing, _) => "not used",
            (UsedFor::Contigs, 1) if self.kind != Kind::Long => "the two ends of each were used as a pair",
            (UsedFor::Contigs, _) => "used for the contigs",
        };
        let more = self.lanes.len() - 1;
        format!(
            "{kind} of {} bp, {} in {}{}{inserts}; {used}",
            Vec::from_iter(self.read_lengths.iter().map(|&len| exact(len))).join(" + "),
            text::bases(self.bases as f64),
            self.lanes[0].join(" and "),
            if more > 0 { format!(", and in {}", plural(more, "more lane")) } else { String::new() },
        )
    }
}

/// The lines of the log.
pub(crate) fn lines(libraries: &[Library]) -> impl Iterator<Item = String> {
    let shown = (1..=MOST_SHOWN).zip(libraries).map(|(number, it)| format!("library {number}: {}", it.describe()));
    shown.chain(left_out(libraries))
}

/// The cards of the report.
pub(crate) fn cards(libraries: &[Library]) -> String {
    let shown = (1..=MOST_SHOWN).zip(libraries).map(|(number, library)| {
        let plot = library.inserts.as_ref().map(LibraryInserts::plot).unwrap_or_default();
        card(&format!("Library {number}"), &text::sentence(&library.describe()), &plot)
    });
    shown.chain(left_out(libraries).map(|line| card("More libraries", &text::sentence(&line), ""))).collect()
}

fn left_out(libraries: &[Library]) -> Option<String> {
    (libraries.len() > MOST_SHOWN).then(|| format!("run.json lists all {} libraries", libraries.len()))
}
