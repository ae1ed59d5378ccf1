//! Finds out whether the long reads beside short ones are assembled alone, as [`thresh_rules::hifi::choice`] describes.

use thresh_exchange::Result;
use thresh_reads::Batch;
use thresh_rules::hifi;
use thresh_rules::hifi::Cutter;
use thresh_rules::hifi::choice::{Counts, Probes, keep_distinct, probe, sampled_seeds, suffice};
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
        keep_distinct(probes);
        Ok(())
    };
    let probes = Probes::new(short.team.all_gather(short.scan_reads(|_| true, Vec::new, sample)?.concat())?.concat());
    let count = |counts: &mut Counts, _, batch: &Batch| {
        batch.packed_reads().for_each(|read| probes.count(read.len(), |at| read.word(at), counts));
        Ok(())
    };
    let of_long = short.reads_of(GivenAs::LongReads).scan(|| probes.uncounted(), count)?;
    let own = [of_long, short.scan_reads(|_| true, || probes.uncounted(), count)?];
    let [of_long, of_short] = short.team.all_reduce(
        own.map(|all| all.into_iter().fold(probes.uncounted(), Counts::merge)),
        |[long, short], [more_long, more_short]| [long.merge(more_long), short.merge(more_short)],
    )?;
    let lacking = of_long.lacking_per_mille(&of_short);
    if let (0, Some(per_mille)) = (short.team.rank(), lacking) {
        tracing::info!(
            "{:.1}% of the short reads' genome was not found in the long reads, or only thinly, so the short reads are assembled; \
             for longer contigs without that part, give the long reads alone",
            per_mille as f64 / 10.0
        );
    }
    Ok(lacking.is_none())
}

/// Whether the reads of a context are assembled by [`assemble_hifi`]. They must not have been trimmed.
pub fn are_hifi(Context { options, reads, .. }: &Context) -> bool {
    let summary = reads.summary;
    reads.lanes_given_as(GivenAs::LongReads).is_empty()
        && hifi::applies(options, summary.pairs, summary.bases, summary.long_stretches())
}
