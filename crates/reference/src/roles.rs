//! Gets the figures by which lanes in memory get their [roles](thresh_rules::roles).

use std::convert::Infallible;

use thresh_reads::Batch;
use thresh_rules::Options;
use thresh_rules::hifi::choice::{Occurrence, Probes, probe, sampled_seeds};
use thresh_rules::hifi::{Bases, Cutter};
use thresh_rules::library::GivenAs;
use thresh_rules::roles::{Part, Roles, Survey, Totals};

/// Takes the batches of each lane. `given_as` is asked about each by its number.
pub(crate) fn decide(lanes: &[Vec<Batch>], options: &Options, given_as: impl Fn(usize) -> GivenAs) -> Roles {
    let figures = Vec::from_iter(lanes.iter().enumerate().map(|(lane, batches)| (given_as(lane), totals(batches))));
    let Ok(roles) = Roles::decide(options, &figures, &InMemory(lanes));
    roles
}

/// The reads of one part among the batches of a lane.
pub(crate) fn part_of(batches: &[Batch], part: Part, roles: &Roles, lane: usize) -> Vec<Batch> {
    batches.iter().filter(|_| roles.has(part, lane)).map(|it| it.clone().part(part, roles, lane)).collect()
}

fn totals(batches: &[Batch]) -> Totals {
    batches.iter().map(|batch| batch.summary().totals()).fold(Totals::default(), Totals::merge)
}

struct InMemory<'a>(&'a [Vec<Batch>]);

impl InMemory<'_> {
    fn lanes(&self, part: Part, roles: &Roles) -> Vec<Vec<Batch>> {
        self.0.iter().enumerate().map(|(lane, batches)| part_of(batches, part, roles, lane)).collect()
    }
}

impl Survey for InMemory<'_> {
    type Error = Infallible;

    fn long_totals(&self, roles: &Roles) -> Result<Vec<Totals>, Infallible> {
        Ok(self.lanes(Part::Long, roles).iter().map(|batches| totals(batches)).collect())
    }

    fn seeds(&self, roles: &Roles, all_bases: u64) -> Result<Vec<(Occurrence, usize)>, Infallible> {
        let (mut seeds, mut cutter, mut words) = (Vec::new(), Cutter::default(), Vec::new());
        for (lane, batches) in self.lanes(Part::Long, roles).iter().enumerate() {
            for read in batches.iter().flat_map(Batch::packed_reads) {
                let bases = Bases::pack(read.len(), |at| read.word(at), &mut words);
                seeds.extend(sampled_seeds(bases, all_bases, &mut cutter).map(|it| (it, lane)));
            }
        }
        Ok(seeds)
    }

    fn is_lacking(&self, roles: &Roles, short_reads: u64) -> Result<bool, Infallible> {
        let [short, long] = [Part::Short, Part::Long].map(|part| self.lanes(part, roles).concat());
        let sampled = short.iter().flat_map(Batch::packed_reads);
        let probes = Probes::new(sampled.filter_map(|it| probe(it.len(), |at| it.word(at), short_reads)).collect());
        let counts = |batches: &[Batch]| {
            let (all, mut counts) = (batches.iter().flat_map(Batch::packed_reads), probes.uncounted());
            all.for_each(|read| probes.count(read.len(), |at| read.word(at), &mut counts));
            counts
        };
        Ok(counts(&long).lacking_per_mille(&counts(&short)).is_some())
    }
}
