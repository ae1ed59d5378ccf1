//! Compares one or two assemblies with the reads, through the same k-mer table that assembles them.
//!
//! [`thresh_rules::evaluation`] defines what is computed. The steps are these, and the whole team takes each together.
//!
//! 1. [`read`] cuts the FASTA files into batches, which are saved in a checkpoint. A batch is a small part of a chromosome.
//! 2. The batches are dealt out in order, so that each node has one range of them (`batches`).
//! 3. The reads are counted.
//! 4. The k-mers of the batches go to the owners of their counts, in runs, and what the reads say comes back (`compare`).
//!    The k-mers of the reads are tested for errors along with that (`errors`).
//! 5. Each node turns the answers into its range of `sequences.tsv` and `errors.bed` (`places`).
//!
//! After a fault, [`evaluate`] is called again. It then counts only the shards that were lost, and repeats the other steps.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod batches;
mod compare;
mod distinct;
mod errors;
mod places;

use thresh_assembly::{Checkpoint, Context, Course, Phase, Tables, Workload, mebibytes};
use thresh_dna::with_width;
use thresh_exchange::Result;
use thresh_rules::evaluation::{Comparison, choose_k};

pub use crate::batches::{Batches, FastaFile, Refusal, Unsaved, note_in, read};
pub use crate::places::Places;

const COMPARE: Phase = Phase::named("compare");
/// Thousands of buckets take memory that the pool does not count, in their lists of spills and in what the allocator
/// wastes. A node sets aside a byte of its pool for that, for so many letters of its share of the assemblies.
const LETTERS_PER_UNCOUNTED_BYTE: u64 = 4;

/// Compares the assemblies that have been [saved](Unsaved::save) with the reads. `names` are what messages call them.
pub fn evaluate(
    context: &Context,
    tables: &Tables,
    saved: &Checkpoint,
    names: &[String],
) -> Result<Result<(Comparison, Places), Refusal>> {
    let (team, options) = (context.team, context.options);
    let batches = Batches::deal(team, saved, 0..names.len())?;
    if let Some((assembly, flaw)) = batches.find_flaw(team)? {
        return Ok(Err(format!("{} {flaw}", names[assembly])));
    }
    // A host that lacks an assembly, or has it highly compressed, could not tell this at its start.
    let (workload, memory) = (Workload { bases: 0, ..context.node.workload }, context.node.memory);
    let least = workload.minimum_to_evaluate(batches.letters.iter().sum());
    if (workload.minimum()..least).contains(&memory) {
        let [least, memory] = [least, memory].map(mebibytes);
        return Ok(Err(format!(
            "each node needs at least {least} of memory for these assemblies, and one has {memory}; raise --memory"
        )));
    }
    let largest = batches.letters.iter().copied().max().unwrap_or(0);
    let k = options.ks.first().copied().unwrap_or_else(|| choose_k(largest, context.reads.summary.bases));
    context.progress.set_course(Course { ks: vec![k], compares: true, ..Course::default() });
    let table = thresh_assembly::count_for_comparison(context, tables, k, batches.letters.iter().sum())?;

    context.enter(k, COMPARE);
    let (pool, own_letters) = (team.pool(), batches.letters.iter().sum::<u64>() / team.size() as u64);
    let _uncounted = pool.reserve((own_letters / LETTERS_PER_UNCOUNTED_BYTE).min(pool.limit() / 2) as usize)?;
    let compared = with_width!(k, W => compare::compare::<W>(context, &table, &batches))?;
    let (places, assemblies) = places::find(team, k, &batches, compared.answers)?;
    let answered: u64 = assemblies.iter().map(|totals| totals.support.kmers).sum();
    context.verify("the k-mers of the assemblies that were looked up", answered, compared.kmers)?;
    let lengths: Vec<u64> = assemblies.iter().map(|totals| totals.bases).collect();
    context.verify("the lengths of the sequences", &lengths, &batches.letters)?;

    // The other k-mers of the reads have no copy.
    let mut copies = compared.copies;
    let found = copies.spectrum(|_| true);
    let excess = found.rows().find(|&(count, kmers)| kmers > table.spectrum.at(count));
    context.verify("the k-mers that were found beyond those of the reads", excess, None)?;
    table.spectrum.rows().for_each(|(count, kmers)| copies.add(count, [0; _], kmers - found.at(count)));
    Ok(Ok((Comparison::new(options, k, copies, compared.verdicts, assemblies), places)))
}
