//! Foresees the [roles](thresh_rules::roles) of a job's files from the first reads of each.

use thresh_rules::Options;
use thresh_rules::hifi::choice::Occurrence;
use thresh_rules::library::GivenAs;
use thresh_rules::roles::{Method, Part, Roles, Survey, Totals};

use super::input_size::InputSize;

/// What a plan can know of them. Each file is taken as a lane.
pub struct Foreseen {
    /// The numbers of the files that have mostly short reads.
    pub short: Vec<usize>,
    /// Those of the others.
    pub long: Vec<usize>,
    /// It is not known if it depends on how deep and accurate the long reads are.
    pub method: Option<Method>,
}

impl Foreseen {
    /// `given` says what a file was given as, and whether it has pairs.
    pub fn of(sizes: &[InputSize], options: &Options, given: impl Fn(usize) -> (GivenAs, bool)) -> Self {
        let figures = |(file, size): (usize, &InputSize)| {
            let ((given_as, is_paired), own) = (given(file), scaled(size.sample().summary().totals(), size));
            let is_paired = !options.single && (is_paired || own.pairs > 0);
            (given_as, Totals { pairs: u64::from(is_paired) * own.reads / 2, ..own })
        };
        let lanes = Vec::from_iter(sizes.iter().enumerate().map(figures));
        let starts = Starts(sizes, &lanes);
        let (method, roles) = match Roles::decide(options, &lanes, &starts) {
            Ok(roles) => (Some(roles.method), roles),
            Err(roles) => (Some(roles.method).filter(|&it| it == Method::Overlaps), roles),
        };
        let is_long = |&file: &usize| 2 * starts.long_in(file, &roles).bases > lanes[file].1.bases;
        let (long, short) = (0..sizes.len()).partition(is_long);
        Self { short, long, method }
    }

    /// The files from which the contigs are made, unless the long reads prove to be better.
    pub fn of_contigs(&self) -> &[usize] {
        if self.method == Some(Method::Overlaps) || self.short.is_empty() { &self.long } else { &self.short }
    }
}

/// The totals of a whole file, given those of its first reads or of some of them. The reads are an even number.
fn scaled(first: Totals, size: &InputSize) -> Totals {
    let times = size.bases() as f64 / size.sample().summary().bases.max(1) as f64;
    let [reads, pairs, bases, long_runs, long_run_bases] =
        [first.reads, first.pairs, first.bases, first.long_runs, first.long_run_bases]
            .map(|it| (it as f64 * times) as u64);
    Totals { reads: reads.next_multiple_of(2), pairs, bases, long_runs, long_run_bases, ..first }
}

/// What takes all reads fails, with the roles as far as they are decided.
struct Starts<'a>(&'a [InputSize], &'a [(GivenAs, Totals)]);

impl Starts<'_> {
    fn long_in(&self, file: usize, roles: &Roles) -> Totals {
        let (size, lengths) = (&self.0[file], roles.lengths(Part::Long, file, self.1[file].1.pairs > 0));
        scaled(size.sample().with_lengths(lengths).summary().totals(), size)
    }
}

impl Survey for Starts<'_> {
    type Error = Roles;

    fn long_totals(&self, roles: &Roles) -> Result<Vec<Totals>, Roles> {
        Ok((0..self.0.len()).map(|file| self.long_in(file, roles)).collect())
    }

    fn seeds(&self, roles: &Roles, _: u64) -> Result<Vec<(Occurrence, usize)>, Roles> {
        Err(roles.clone())
    }

    fn is_lacking(&self, roles: &Roles, _: u64) -> Result<bool, Roles> {
        Err(roles.clone())
    }
}
