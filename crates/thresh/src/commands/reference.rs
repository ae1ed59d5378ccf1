//! `thresh reference`, which assembles slowly in one process.

use anyhow::{Context, Result};

use crate::args::lanes;
use crate::process::exit;
use crate::state::lock;
use crate::{args, inputs, output};

pub fn run(args: &args::Reference) -> Result<()> {
    args.assembly.use_cram_reference();
    let (options, lanes) = (args.assembly.options()?, args.assembly.lanes(|_| false)?);
    inputs::ensure_any(&lanes)?;
    lanes::log(&lanes, args.assembly.pairs_nothing(), |lane, files| args.assembly.given_as(lane, files));
    inputs::warn_of_overlooked_mates(&args.assembly, lanes.clone());
    let forfeited = output::check_for_reference(&args.assembly)?;
    let _lock = lock::FolderLock::exclusive(&[&args.assembly.out])?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads.map_or(0, |it| it.get().into()));
    pool.build_global().context(exit::NO_MORE_THREADS)?;
    let batches = thresh_reference::Reads::read_lanes(&lanes)?;
    lanes.iter().try_for_each(inputs::ensure_not_empty)?;
    if !args.allow_overlaps {
        thresh_cluster::refuse_copies(&lanes, &batches).map_err(anyhow::Error::msg)?;
    }
    let given = |lane: usize| (args.assembly.given_as(lane, &lanes[lane]), lanes[lane].to_string());
    let mut reads = thresh_reference::Reads::from_lanes(batches, &options, given).checked(&options)?;
    reads.warnings.iter().for_each(|warning| tracing::warn!("{}", warning.sentence));
    let args::Evidence { hic, relative, contacts } = &args.assembly.evidence;
    reads.evidence.writes_contacts = *contacts;
    relative.iter().for_each(|path| thresh_files::heed_mode(path));
    reads.evidence.relative = relative.as_deref().map(thresh_reference::records).transpose()?;
    let assembly = thresh_reference::assemble(&reads, &options);
    let hic = Vec::from_iter(hic.iter().map(|[first, second]| format!("{},{}", first.display(), second.display())));
    let relative = relative.iter().map(|path| path.display().to_string()).collect::<String>();
    let warnings = assembly.chromosomes.iter().flat_map(|it| it.figures.warnings(&hic, &relative));
    warnings.for_each(|warning| tracing::warn!("{}", warning.sentence));
    assembly.unusable_pairs.inspect(|reason| tracing::warn!("{reason}"));
    assembly.distant.inspect(|pairs| tracing::warn!("{pairs}"));
    for (library, measured) in lanes.iter().zip(&assembly.mate_libraries) {
        measured.as_ref().err().inspect(|reason| tracing::warn!("{}", reason.warning(library)));
    }
    assembly.ensure_contigs(&options)?;
    assembly.write(&args.assembly.out, forfeited)
}
