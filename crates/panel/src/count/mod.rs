//! Counts the reads as for an assembly, chooses the thresholds, and has the k-mers sorted into a table.
//!
//! After a fault, only the shards that were lost are counted again, and the sort is repeated.

mod copies;
mod depths;
mod singletons;
mod sort;
mod thin;
mod windows;

use thresh_assembly::{Context, Course, Phase, Tables};
use thresh_dna::{Spectrum, with_width};
use thresh_exchange::Result;
use thresh_rules::{LEAST_MIN_COUNT, Options, Rules, SpectrumPeak};

use self::singletons::Singletons;
use self::sort::{Solids, Sorted, sort};
use crate::description::{Contents, Description, FORMAT};
use crate::layout::{INDEX_MARK, Layout, RECORDS_MARK};
use crate::{Pieces, Refusal};

const SORT: Phase = Phase::named("sort");

/// A table, of whose three files this node has one range each.
pub struct Counted {
    /// That of the whole table.
    pub description: Description,
    /// That of all k-mers, with their counts as they are in the reads.
    pub spectrum: Spectrum,
    /// Whether the threshold leaves out much of the genome.
    pub is_thin: bool,
    /// Whether many reads were given more than once.
    pub has_copies: bool,
    /// `kmers.kmc_pre`.
    pub index: Pieces,
    /// `kmers.kmc_suf`.
    pub records: Pieces,
    /// `kmers.sums`.
    pub sums: Pieces,
}

/// Makes the table of the reads, with the k and the threshold of the options. The whole team must call this.
pub fn count(context: &Context, tables: &Tables, max_count: u32) -> Result<Result<Counted, Refusal>> {
    let (team, k) = (context.team, context.options.ks[0]);
    context.progress.set_course(Course { ks: vec![k], compares: true, ..Course::default() });
    let (spectrum, lists) = thresh_assembly::count_for_saving(context, tables, k)?;
    let singletons = Singletons::of(context, &lists, k)?;
    let are_singletons_true = singletons.are_true && singletons.is_sure;
    let times = if are_singletons_true { 1 } else { copies::times_given(context, &spectrum, k)? };
    let (once, with_copies) = (copies::given_once(&spectrum, times), |least: u64| times * (least - 1) + 1);
    let by_peak = with_copies(Rules::new(&Options::DEFAULT, k, &once).min_count);
    let lacks_peak = SpectrumPeak::of(&once).is_none()
        || thin::would_lose_sequence(with_copies(LEAST_MIN_COUNT)..by_peak, context, &spectrum, &lists, k)?;
    let auto_min_count = match context.options.min_count {
        Some(1) if singletons.are_true => 1,
        _ if lacks_peak => with_copies(LEAST_MIN_COUNT),
        _ => by_peak,
    };
    let min_count = context.options.min_count.unwrap_or(auto_min_count);
    let kmers = spectrum.at_least(min_count);
    if kmers == 0 {
        return Ok(Err(match (context.reads.summary.reads, spectrum.at_least(1)) {
            (0, _) => "the input has no reads; check the files".to_owned(),
            (_, 0) => format!("no read has {k} letters of ACGT in a row; check the files, or lower -k"),
            _ => format!("no k-mer is in the reads {min_count} times; give more reads, or lower --min-count"),
        }));
    }
    if min_count > max_count.into() {
        return Ok(Err(format!("the least count of a solid k-mer is {min_count}; raise --max-count to that or more")));
    }

    context.enter(k, SORT);
    let total_count = spectrum.rows_in(min_count..).map(|(count, kmers)| count.min(max_count.into()) * kmers).sum();
    let (layout, solids) = (Layout::of_table(k, kmers, max_count), Solids { lists, min_count, max_count, total_count });
    let Sorted { totals, index, records, sums } = with_width!(k, W => sort::<W>(context, &solids, layout, kmers))?;
    let is_in_doubt = context.options.min_count == Some(1) && !singletons.is_sure;
    let contents = Contents::Table { min_count, max_count, auto_min_count, is_in_doubt };
    Ok(Ok(Counted {
        description: Description { format: FORMAT, k, kmers, checksum: totals.checksum, contents },
        is_thin: min_count.max(auto_min_count) > 1 && (are_singletons_true || lacks_peak),
        has_copies: times > 1,
        spectrum,
        sums,
        index: Pieces::of_file(team, INDEX_MARK, index, &layout.index_tail(kmers, min_count, max_count))?,
        records: Pieces::of_file(team, RECORDS_MARK, records, RECORDS_MARK)?,
    }))
}
