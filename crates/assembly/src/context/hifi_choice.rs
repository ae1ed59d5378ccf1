//! Finds out whether the long reads beside short ones are assembled alone, as [`thresh_rules::hifi::choice`] describes.

use thresh_exchange::Result;
use thresh_reads::Batch;
use thresh_rules::hifi;
use thresh_rules::hifi::Cutter;
use thresh_rules::hifi::choice::{Probes, probe, sampled_seeds, suffice};
use thresh_rules::library::GivenAs;

use super::Context;
use crate::checkpoint::{Role, Slot, digest, save_value};

/// Whether they are, given the context of the short ones. The whole team must call this.
pub(crate) fn are_better_alone(short: &Context) -> Result<bool> {
    let slot =
        Slot { checkpoints: short.checkpoints, key: digest(&(short.reads.digest, "alone")), role: Role::Replacement };
    match slot.find()? {
        Some(checkpoint) => Ok(checkpoint.summary()),
        None => save_value(are_deep(short)? && have_short_reads(short)?, slot),
    }
}

fn are_deep(short: &Context) -> Result<bool> {
    let long = short.reads_of(GivenAs::LongReads);
    let [_, bases] = long.totals();
    let own = long.scan(<(Vec<_>, Cutter, Vec<_>)>::default, |(keys, cutter, words), _, batch| {
        batch
            .packed_reads()
            .for_each(|read| keys.extend(sampled_seeds(thresh_hifi::bases_of(read, words), bases, cutter)));
        Ok(())
    })?;
    let all = short.team.all_gather(Vec::from_iter(own.into_iter().flat_map(|it| it.0)))?;
    Ok(suffice(all.concat()))
}

fn have_short_reads(short: &Context) -> Result<bool> {
    let sample = |probes: &mut Vec<_>, _, batch: &Batch| {
        probes
            .extend(batch.packed_reads().filter_map(|it| probe(it.len(), |at| it.word(at), short.reads.summary.reads)));
        // A read may have millions of copies.
        probes.sort_unstable();
        probes.dedup();
        Ok(())
    };
    let probes = Probes::new(short.team.all_gather(short.scan_reads(|_| true, Vec::new, sample)?.concat())?.concat());
    let own = short.reads_of(GivenAs::LongReads).scan(
        || probes.unmarked(),
        |marks, _, batch| {
            batch.packed_reads().for_each(|read| probes.mark(read.len(), |at| read.word(at), marks));
            Ok(())
        },
    )?;
    let either = |one: Vec<bool>, other: Vec<bool>| one.into_iter().zip(other).map(|(a, b)| a | b).collect();
    Ok(Probes::are_found(&short.team.all_reduce(own.into_iter().fold(probes.unmarked(), either), either)?))
}

/// Whether the reads of a context are assembled by [`assemble_hifi`]. They must not have been trimmed.
pub fn are_hifi(Context { options, reads, .. }: &Context) -> bool {
    let summary = reads.summary;
    reads.lanes_given_as(GivenAs::LongReads).is_empty()
        && hifi::applies(options, summary.pairs, summary.bases, summary.long_stretches())
}
