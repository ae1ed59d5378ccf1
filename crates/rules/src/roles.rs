//! Decides, once for a job, by which [`Method`] its reads are assembled and what each lane is used for.
//!
//! [`Roles::decide`] is a pure function of the options and of the lanes' figures. The cluster, the reference and the plan all call it,
//! and differ only in the [`Survey`] by which they get those figures.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Options;
use crate::hifi::choice::{Occurrence, noisy_lanes, suffice};
use crate::library::GivenAs;
use crate::long_reads::LongReads;
use crate::warning::{Code, Warning};

/// An index, a UMI or a cell's barcode has at most this many letters.
pub const LONGEST_INDEX: u64 = 30;
/// The least mean length of long reads that are assembled by their overlaps.
const LEAST_MEAN_LENGTH: u64 = 2000;

/// The totals of some reads. A *run* has only the letters ACGT, and is long if it has over 512.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Each pair counts as two.
    pub reads: u64,
    /// The pairs among them.
    pub pairs: u64,
    /// Their letters.
    pub bases: u64,
    /// The number of long runs.
    pub long_runs: u64,
    /// The letters in those.
    pub long_run_bases: u64,
    /// The length of the longest of the other runs.
    pub longest_short_run: u64,
}

impl Totals {
    /// Those of both.
    pub fn merge(self, other: Self) -> Self {
        Self {
            reads: self.reads + other.reads,
            pairs: self.pairs + other.pairs,
            bases: self.bases + other.bases,
            long_runs: self.long_runs + other.long_runs,
            long_run_bases: self.long_run_bases + other.long_run_bases,
            longest_short_run: self.longest_short_run.max(other.longest_short_run),
        }
    }

    fn sum(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), Self::merge)
    }

    /// The reads that are in no pair.
    pub fn singles(self) -> u64 {
        self.reads - 2 * self.pairs
    }

    /// Whether the reads are long enough to be assembled by their overlaps. An option that speaks of k-mers asks for those.
    fn suit_overlaps(self, options: &Options) -> bool {
        let are_long =
            4 * self.long_run_bases > 3 * self.bases && self.long_run_bases >= LEAST_MEAN_LENGTH * self.long_runs;
        options.ks.is_empty() && options.min_count.is_none() && self.pairs == 0 && are_long
    }

    /// Whether the reads are single, equally long and as short as an index, beside true reads of this mean length.
    fn are_index(self, true_length: u64) -> bool {
        let len = self.longest_short_run;
        let is_far_shorter = (1..=LONGEST_INDEX).contains(&len) && true_length >= (2 * len).max(LONGEST_INDEX + 1);
        is_far_shorter && self.pairs == 0 && self.bases == len * self.reads
    }
}

/// How the contigs are made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    /// From the k-mers of the short reads. Any long reads join those contigs.
    #[default]
    Kmers,
    /// From the overlaps of the long reads, as [`hifi`](crate::hifi) describes. What only short reads have becomes alternates.
    Overlaps,
}

/// Why a lane is not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Unused {
    /// It holds index reads or UMIs.
    Index,
    /// Its long reads would spoil the accurate ones of other lanes.
    Noisy,
}

/// The two kinds of reads from which contigs are made. A lane may have both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// Those whose k-mers are counted.
    Short,
    /// Those that join the contigs of the short ones, or are assembled by their overlaps.
    Long,
}

/// The figures that take a pass over the reads. Each method is given the roles as far as they have been decided.
pub trait Survey {
    /// Why a pass may fail.
    type Error;

    /// The totals of the long reads in each lane, taken as single reads.
    fn long_totals(&self, roles: &Roles) -> Result<Vec<Totals>, Self::Error>;

    /// The [sampled seeds](crate::hifi::choice::sampled_seeds) of the long reads, which have so many bases, each with its lane.
    fn seeds(&self, roles: &Roles, bases: u64) -> Result<Vec<(Occurrence, usize)>, Self::Error>;

    /// Whether the long reads [lack](crate::hifi::choice::Counts::lacking_per_mille) too much of the short ones, which are so many.
    fn is_lacking(&self, roles: &Roles, short_reads: u64) -> Result<bool, Self::Error>;
}

/// What is done with the reads of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    /// How its contigs are made.
    pub method: Method,
    /// The role of each lane. That is what it was given as, unless the options or its reads say otherwise.
    pub lanes: Vec<GivenAs>,
    unused: Vec<Option<Unused>>,
    rule: LongReads,
}

impl Roles {
    /// Takes what each lane was given as, and its totals. A job of only short reads needs no survey.
    pub fn decide<S: Survey>(options: &Options, lanes: &[(GivenAs, Totals)], survey: &S) -> Result<Self, S::Error> {
        let mut roles = Self::as_given(options, lanes.iter().map(|it| it.0));
        if options.unitigs {
            return Ok(roles);
        }
        let totals = Vec::from_iter(lanes.iter().map(|it| it.1));
        roles.leave_out_indexes(&totals);
        let counted = roles.sum(&totals, GivenAs::is_counted);
        if counted.reads == 0 || counted.suit_overlaps(options) {
            roles.take_all_as_long(options, &totals);
        } else {
            roles.find_long_among_ordinary(&totals, survey)?;
        }
        if !(0..lanes.len()).any(|lane| roles.has(Part::Long, lane)) {
            return Ok(roles);
        }
        let long = survey.long_totals(&roles)?;
        let (all, is_settled) = (Totals::sum(long.iter().copied()), roles.method == Method::Overlaps);
        let is_one_lane = long.iter().filter(|it| it.reads > 0).count() == 1;
        if is_settled && is_one_lane || !is_settled && !all.suit_overlaps(options) {
            return Ok(roles);
        }
        let (mut seeds, mut alone) =
            (survey.seeds(&roles, all.bases)?, Self { method: Method::Overlaps, ..roles.clone() });
        noisy_lanes(&mut seeds, lanes.len()).into_iter().for_each(|lane| alone.unused[lane] = Some(Unused::Noisy));
        let accurate = seeds.into_iter().filter(|it| alone.unused[it.1].is_none()).map(|it| it.0);
        let short_reads = || counted.reads - roles.sum(&long, GivenAs::is_counted).reads;
        let is_better = suffice(accurate.collect()) && (is_settled || !survey.is_lacking(&alone, short_reads())?);
        Ok(if is_better { alone } else { roles })
    }

    /// The roles of a job that assembles nothing, or whose reads are not known. A command that pairs nothing can name neither mate
    /// pairs nor Hi-C, so it means lanes that an earlier one has saved as such to be ordinary reads.
    pub fn as_given(options: &Options, lanes: impl IntoIterator<Item = GivenAs>) -> Self {
        let is_ordinary = |given_as| options.unitigs || options.single && given_as != GivenAs::LongReads;
        let lanes = Vec::from_iter(lanes.into_iter().map(|it| if is_ordinary(it) { GivenAs::Ordinary } else { it }));
        Self { method: Method::Kmers, unused: vec![None; lanes.len()], lanes, rule: LongReads::AS_GIVEN }
    }

    /// Adds up the totals of the lanes of some roles, without those of index reads.
    fn sum(&self, totals: &[Totals], is_wanted: impl Fn(GivenAs) -> bool) -> Totals {
        let lanes = (0..totals.len()).filter(|&it| is_wanted(self.lanes[it]) && self.unused[it] != Some(Unused::Index));
        Totals::sum(lanes.map(|lane| totals[lane]))
    }

    fn leave_out_indexes(&mut self, totals: &[Totals]) {
        let true_length = totals.iter().map(|it| it.bases / it.reads.max(1)).max().unwrap_or(0);
        for (lane, own) in totals.iter().enumerate() {
            if self.lanes[lane] == GivenAs::Ordinary && own.are_index(true_length) {
                self.unused[lane] = Some(Unused::Index);
            }
        }
    }

    /// Long reads with next to no others are assembled together, however they were given.
    fn take_all_as_long(&mut self, options: &Options, totals: &[Totals]) {
        let is_meant = |role| matches!(role, GivenAs::Ordinary | GivenAs::LongReads);
        let have_overlaps = Totals { pairs: 0, ..self.sum(totals, is_meant) }.suit_overlaps(options);
        for (role, own) in self.lanes.iter_mut().zip(totals).filter(|it| is_meant(*it.0)) {
            let is_long = *role == GivenAs::LongReads || 2 * own.long_run_bases > own.bases;
            *role = if have_overlaps && is_long { GivenAs::LongReads } else { GivenAs::Ordinary };
        }
        self.method = if have_overlaps { Method::Overlaps } else { Method::Kmers };
    }

    fn find_long_among_ordinary<S: Survey>(&mut self, totals: &[Totals], survey: &S) -> Result<(), S::Error> {
        let counted = self.sum(totals, GivenAs::is_counted);
        self.rule = LongReads::among(counted.pairs, counted.singles(), counted.long_runs);
        if self.rule != LongReads::AS_GIVEN {
            let candidates = self.sum(&survey.long_totals(self)?, GivenAs::is_counted);
            self.rule = LongReads::of_candidates([candidates.reads, candidates.bases], counted.singles());
        }
        Ok(())
    }

    /// The lengths of those single or paired reads of a lane that are in one part.
    pub fn lengths(&self, part: Part, lane: usize, are_paired: bool) -> Range<usize> {
        let (role, unused) = (self.lanes[lane], self.unused[lane]);
        let least_long = self.rule.least_len(role, are_paired).unwrap_or(usize::MAX);
        match part {
            Part::Short if role.is_counted() && unused != Some(Unused::Index) => 0..least_long,
            Part::Long if unused.is_none() => least_long..usize::MAX,
            _ => 0..0,
        }
    }

    /// Whether a lane may have reads of one part.
    pub fn has(&self, part: Part, lane: usize) -> bool {
        [false, true].into_iter().any(|are_paired| !self.lengths(part, lane, are_paired).is_empty())
    }

    /// Whether all reads of a lane with these totals are short ones.
    pub fn is_all_short(&self, lane: usize, totals: Totals) -> bool {
        self.lengths(Part::Short, lane, totals.pairs > 0 && totals.singles() == 0) == (0..usize::MAX)
    }

    /// Names the lanes that are not used. `name` is asked about a lane by its number.
    pub fn warnings(&self, name: impl Fn(usize) -> String) -> Vec<Warning> {
        let named = |why| {
            let mut names = Vec::from_iter((0..self.lanes.len()).filter(|&it| self.unused[it] == Some(why)).map(&name));
            names.sort_unstable();
            (!names.is_empty()).then(|| names.join(", "))
        };
        let indexes = named(Unused::Index).map(|it| {
            format!("the reads in {it} were not used, since they are as short as an index or a UMI; leave them out")
        });
        let noisy = named(Unused::Noisy).map(|it| {
            format!(
                "the long reads in {it} were not used, since they agree with too few others, as noisy reads or a few of another \
                 genome do, and would spoil the contigs of the accurate ones; leave them out"
            )
        });
        [Code::UnusedReads.if_any(indexes), Code::UnusedLongReads.if_any(noisy)].into_iter().flatten().collect()
    }
}
