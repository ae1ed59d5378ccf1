//! The stage that chooses the k of each round.

use thresh_exchange::Result;

use crate::checkpoint::{load_value, save_value};
use crate::context::Context;
use crate::count::{Input, Tables};
use crate::stage::Stage;

/// The k of the first round, which depends only on the options and on the lengths of the reads.
pub(crate) fn first_k(context: &Context) -> usize {
    context.options.first_k(|k| context.reads.summary.kmers(k))
}

/// Gives the k of each round, ascending. The whole team must call this.
///
/// Unless the user has given them, the later ones follow from the spectrum at the first k. The table that is counted
/// for that spectrum stays in `tables`, so the first round does not count again.
pub(crate) fn choose_ks(context: &Context, tables: &Tables) -> Result<Vec<usize>> {
    let (options, first_k) = (context.options, first_k(context));
    if options.unitigs || !options.ks.is_empty() {
        return Ok(std::iter::once(first_k).chain(options.ks.iter().skip(1).copied()).collect());
    }
    let choose = |()| {
        let input = Input { context, carried: None };
        let counted = tables.for_input(&input).count(&input, first_k)?;
        let later_ks = options.later_ks(|k| context.reads.summary.kmers(k), &counted.tally.spectrum);
        Ok([vec![first_k], later_ks].concat())
    };
    Stage::first(context, ()).then("choose k", (), choose).checkpoint(save_value, load_value).run()
}
