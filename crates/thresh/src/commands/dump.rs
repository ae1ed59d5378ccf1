//! `thresh dump`, which prints a table or a matrix as text.

use anyhow::{Context, Result};

use crate::args;
use crate::args::lanes;
use crate::host::machine;
use crate::process::exit;

pub fn run(args: &args::Dump) -> Result<()> {
    let (saved, mut out) = (thresh_panel::Saved::at(&args.out)?, std::io::stdout().lock());
    rayon::ThreadPoolBuilder::new().num_threads(machine::cores()).build_global().context(exit::NO_MORE_THREADS)?;
    let result: Result<()> = match &args.seqs {
        Some(sequences) => thresh_panel::dump_sequences(&saved, &lanes::absolute(sequences)?, &mut out),
        None => thresh_panel::dump(&saved, &mut out).map_err(Into::into),
    };
    // A reader such as `head` has had enough.
    let is_unwanted = |error: &std::io::Error| error.kind() == std::io::ErrorKind::BrokenPipe;
    result.or_else(|error| if error.downcast_ref().is_some_and(is_unwanted) { Ok(()) } else { Err(error) })
}
