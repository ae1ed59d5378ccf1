//! Tells what library each lane holds, and gathers the lanes that are alike. This is only for the user to read: no contig
//! depends on it.

use thresh_pairs::LaneSamples;
use thresh_report::{Library, LibraryInserts, UsedFor};
use thresh_rules::library::{GivenAs, Kind, ReadLengths};
use thresh_rules::pairs::mate_pairs::NoMatePairs;
use thresh_rules::pairs::{CoarseSample, Inserts, SHORT_MATE_SEED};
use thresh_rules::warning::Code;

use crate::contigs::Statistics;
use crate::reads::{Lane, Reads};

/// A lane with fewer pairs than this is not worth indexing the contigs for.
const LEAST_PAIRS: u64 = 500;
/// So many reads of a broad library give its median insert to within 1%. Anchors show only the few that lie near their ends.
const AMPLE_READS: u64 = 5000;
/// The read lengths and the median inserts of the lanes of one library differ by less than one part in so many.
const ALIKE_PARTS: u64 = 10;
const MOST_LANES_MEASURED_SINGLY: usize = 64;

/// What has been measured of one lane, or of several that are alike.
struct Measured<'a> {
    lanes: Vec<&'a Lane>,
    lengths: ReadLengths,
    /// What the anchors have shown of it, and the inserts that this gives.
    sample: CoarseSample,
    inserts: Option<Inserts>,
    /// What the contigs have shown of it, if it was placed there.
    in_contigs: Option<Result<LibraryInserts, NoMatePairs>>,
}

/// The libraries of a job, as far as they have been measured.
pub(crate) struct Libraries<'a> {
    /// One for each lane, by its number.
    lanes: Vec<Measured<'a>>,
    /// Whether the ordinary pairs have joined the unitigs.
    has_joined: bool,
}

impl<'a> Libraries<'a> {
    /// `samples` are given if the ordinary pairs have joined the unitigs.
    pub fn new(reads: &Reads<'a>, mut samples: Option<LaneSamples>) -> Self {
        let lanes = reads.lanes.iter().zip(reads.lengths).enumerate().map(|(number, (lane, &lengths))| {
            let sample = samples.as_mut().and_then(|it| it.remove(&number)).unwrap_or_default();
            Measured { lanes: vec![lane], lengths, inserts: sample.inserts().ok(), sample, in_contigs: None }
        });
        Self { lanes: lanes.collect(), has_joined: samples.is_some() }
    }

    /// The ordinary lanes of pairs that the anchors have not shown to be paired-end reads alone. With `if_rough`, also those that
    /// they have measured only roughly.
    pub fn in_doubt(&self, if_rough: bool) -> Vec<usize> {
        let measured: u64 = self.lanes.iter().flat_map(|it| &it.inserts).map(|it| it.sizes.at_least(0)).sum();
        let is_in_doubt = |it: &Measured| {
            it.given_as() == GivenAs::Ordinary
                && it.lengths.pairs >= LEAST_PAIRS
                && it.failed_mates().is_none()
                && it
                    .inserts
                    .as_ref()
                    .is_none_or(|inserts| inserts.may_have_distant_pairs() || if_rough && measured < AMPLE_READS)
        };
        (0..self.lanes.len()).filter(|&lane| is_in_doubt(&self.lanes[lane])).collect()
    }

    /// Notes what the contigs have shown of the lanes with these numbers.
    pub fn add(&mut self, lanes: &[usize], in_contigs: thresh_pairs::MateLibraries) {
        for (&lane, found) in lanes.iter().zip(in_contigs) {
            self.lanes[lane].in_contigs = Some(found.map(|library| LibraryInserts::of_mate_pairs(&library)));
        }
    }

    /// Records the libraries, and warns of those that are not what they were given as.
    pub fn record(self, statistics: &mut Statistics) {
        let Self { mut lanes, has_joined } = self;
        // The largest lanes are measured best, so the others are compared with them.
        lanes.retain(|it| it.lengths.reads() > 0);
        lanes.sort_by_key(|it| (std::cmp::Reverse(it.lengths.reads()), &it.lanes[0].files));
        let mut libraries = Vec::<Measured>::new();
        for lane in lanes {
            let distance = |library: &&mut Measured| library.median().zip(lane.median()).map(|(a, b)| a.abs_diff(b));
            match libraries.iter_mut().filter(|library| library.is_like(&lane)).min_by_key(distance) {
                Some(library) => library.take_in(lane),
                None => libraries.push(lane),
            }
        }
        libraries.iter_mut().for_each(Measured::measure);
        libraries.iter_mut().for_each(|library| library.lanes.sort_by_key(|lane| lane.place));
        libraries.sort_by_key(|library| (library.given_as(), library.lanes[0].place));
        for library in libraries {
            statistics.warnings.extend(Code::UnusedPairs.if_any(library.warning(has_joined)));
            statistics.libraries.push(library.report(has_joined));
        }
    }
}

impl Measured<'_> {
    fn given_as(&self) -> GivenAs {
        self.lanes[0].given_as
    }

    fn kind(&self) -> Kind {
        match self.in_contigs {
            Some(Ok(_)) => Kind::MatePairs,
            Some(Err(NoMatePairs::HiC)) => Kind::HiC,
            _ if self.lengths.looks_ligated() => Kind::HiC,
            Some(Err(NoMatePairs::Short { .. })) => Kind::PairedEnd,
            _ if self.lengths.pairs > 0 && self.inserts.is_some() => Kind::PairedEnd,
            _ => self.lengths.kind(),
        }
    }

    /// Which mates are mostly too short to be found, and their mean length.
    fn failed_mates(&self) -> Option<(&'static str, u64)> {
        let mut means = ["first", "second"].into_iter().zip(self.lengths.means());
        means.find(|&(_, len)| self.lengths.pairs >= LEAST_PAIRS && len < SHORT_MATE_SEED as u64)
    }

    fn median(&self) -> Option<u64> {
        match &self.in_contigs {
            Some(Ok(inserts)) => Some(inserts.median),
            _ => self.short_inserts().map(|inserts| inserts.quartiles[1]),
        }
    }

    /// The inserts that the anchors have shown, with the quartiles that rest on more reads.
    fn short_inserts(&self) -> Option<Inserts> {
        let inserts = self.inserts.clone()?;
        Some(match self.in_contigs {
            Some(Err(NoMatePairs::Short { measured: (quartiles, reads) })) if reads > inserts.sizes.at_least(0) => {
                Inserts { quartiles, ..inserts }
            }
            _ => inserts,
        })
    }

    /// Whether another lane belongs to this library. One that is too small to be measured goes by its read lengths.
    fn is_like(&self, lane: &Self) -> bool {
        let is_close = |(one, other): (u64, u64)| ALIKE_PARTS * one.abs_diff(other) <= one;
        let is_small = (1..LEAST_PAIRS).contains(&lane.lengths.pairs) && self.lengths.pairs > 0;
        [self, lane].iter().all(|it| it.given_as() == GivenAs::Ordinary)
            && self.lengths.means().into_iter().zip(lane.lengths.means()).all(is_close)
            && (is_small || self.kind() == lane.kind() && self.median().zip(lane.median()).is_none_or(is_close))
    }

    fn take_in(&mut self, lane: Self) {
        self.lanes.extend(lane.lanes);
        self.lengths.merge(&lane.lengths);
        self.sample.merge(&lane.sample);
        // One of thousands of lanes hardly moves its library.
        if self.lanes.len() <= MOST_LANES_MEASURED_SINGLY || self.lanes.len().is_multiple_of(MOST_LANES_MEASURED_SINGLY)
        {
            self.measure();
        }
    }

    fn measure(&mut self) {
        self.inserts = self.sample.inserts().ok();
    }

    fn warning(&self, has_joined: bool) -> Option<String> {
        let more = self.lanes.len() - 1;
        let name = format!(
            "{}{}",
            self.lanes[0].name,
            if more > 0 { format!(", and in {more} more lanes,") } else { String::new() }
        );
        if let Some((mates, len)) = self.failed_mates() {
            return Some(format!(
                "the pairs in {name} are of little use as pairs, since their {mates} reads have only {len} bases on average after \
                 trimming; check whether that read of the run has failed"
            ));
        }
        let found = match self.kind() {
            Kind::HiC => Err(NoMatePairs::HiC),
            _ => self.in_contigs.as_ref()?.as_ref().map_err(|reason| *reason),
        };
        let remark = match (self.given_as(), found) {
            (GivenAs::MatePairs, found) => return Some(found.err()?.warning(self.lanes[0].files.join(" and "))),
            (_, Ok(_)) => "look like mate pairs; give them with --mate-pairs R1,R2",
            (_, Err(NoMatePairs::HiC)) => {
                "look like Hi-C pairs; give them with --hic R1,R2 if they are, and otherwise check that the files are in step"
            }
            (_, Err(NoMatePairs::Short { .. })) if has_joined && self.inserts.is_none() => {
                "only count towards the graph, since too few of them could be placed at the last k; give a lesser one with -k \
                 if they are much shorter than the other reads"
            }
            (_, Err(_)) => return None,
        };
        Some(format!("the pairs in {name} {remark}"))
    }

    fn report(&self, has_joined: bool) -> Library {
        let kind = self.kind();
        let inserts = match (&self.in_contigs, kind) {
            (Some(Ok(inserts)), _) => Some(inserts.clone()),
            (_, Kind::HiC) => None,
            _ => self.short_inserts().as_ref().map(LibraryInserts::of),
        };
        let used_for = match (self.given_as(), kind) {
            (GivenAs::MatePairs, Kind::MatePairs) => UsedFor::Scaffolds,
            (GivenAs::Ordinary, Kind::MatePairs | Kind::HiC) if has_joined => UsedFor::ShortPairs,
            (GivenAs::Ordinary, _) if has_joined && inserts.is_some() => UsedFor::Contigs,
            _ => UsedFor::Kmers,
        };
        Library {
            kind,
            used_for,
            lanes: self.lanes.iter().map(|lane| lane.files.clone()).collect(),
            reads: self.lengths.reads(),
            bases: self.lengths.bases(),
            read_lengths: self.lengths.means(),
            inserts,
        }
    }
}
