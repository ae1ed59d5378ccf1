//! Orders contigs into chromosomes, after an assembly or as a job of its own. The work itself is in the `chromosomes` crate.
//!
//! A relative, and the contigs of `thresh scaffold`, are read and saved as the assemblies of an [evaluation](super::evaluate) are.

use thresh_assembly::{Checkpoint, Context, Course, Finished, Phase, Role, Slot, digest};
use thresh_chromosomes::{Contacts, Genome, Given, Libraries, Step, VisitBatch};
use thresh_evaluate::Batches;
use thresh_exchange::Result;
use thresh_rules::chromosomes::regions::Bounds;
use thresh_rules::library::GivenAs;

use super::evaluate::{Evaluator, SavedAssemblies};
use super::ingest::Reads;
use super::publish::{Ordered, Publisher};
use crate::protocol::job_state::Outcome;
use crate::provenance::Provenance;
use crate::task::Task;

/// FASTA files are read and saved.
const READ: Phase = Phase::named("load");
/// Hi-C pairs are placed in the contigs, and the contigs in a relative.
const PLACE: Phase = Phase::named("place");
/// The contigs are put in order.
const ORDER: Phase = Phase::named("order");
/// This comes after all stages of an assembly.
const STAGE: u16 = super::PUBLISHING_STAGE - 1;

/// Orders the contigs of an assembly, if the job has Hi-C or a relative. `reader` is given for the latter.
pub(super) fn of_assembly(
    (stages, task): (&Context, &Task),
    finished: &Finished,
    reader: Option<&Evaluator>,
    keys: &mut SavedAssemblies,
    reads: &Reads,
) -> Result<Option<Ordered>> {
    if !stages.has_hic() && reader.is_none() || finished.sequences.contigs.names().total() == 0 {
        return Ok(None);
    }
    stages.progress.begin_stage(STAGE);
    stages.enter(0, READ);
    let contigs = Genome::of_contigs(stages.team, &finished.sequences.contigs, stages.options)?;
    let contigs = (&contigs, reads.manifest);
    let Some(reader) = reader else { return order((stages, task), contigs, None, reads.provenance.clone()).map(Some) };
    let (saved, assemblies) = reader.find_or_save(stages, keys, 0)?;
    let provenance = Provenance { assemblies, ..reads.provenance.clone() };
    order((stages, task), contigs, Some(load(stages, reader, &saved, 0)?), provenance).map(Some)
}

/// The program of `thresh scaffold`.
pub(super) fn scaffold(
    publisher: &Publisher,
    stages: &Context,
    reader: &Evaluator,
    keys: &mut SavedAssemblies,
    reads: &Reads,
) -> Result<()> {
    stages.progress.set_course(Course { orders: true, ..Course::default() });
    stages.enter(0, READ);
    let (saved, assemblies) = reader.find_or_save(stages, keys, 1)?;
    let (contigs, name) = load(stages, reader, &saved, 0)?;
    let relative = (assemblies.len() > 1).then(|| load(stages, reader, &saved, 1)).transpose()?;
    let task = &publisher.out.config.spec.task;
    let origin = digest(&(reads.manifest, saved.version));
    let ordered =
        order((stages, task), (&contigs, origin), relative, Provenance { assemblies, ..reads.provenance.clone() })?;
    drop(contigs);
    let Some(scaffolds) = &ordered.scaffolds else {
        let reasons = Vec::from_iter(ordered.warnings.into_iter().map(|it| it.sentence)).join(". Also, ");
        let reasons = if reasons.is_empty() { "no host has given --hic or --relative" } else { &reasons };
        return Err(reader.reporter.fail(Outcome::Refused(format!("no chromosomes can be built: {reasons}"))));
    };
    stages.team.catch_up()?;
    publisher.publish_scaffolds(reads, &name, scaffolds, &ordered)
}

/// Gives the saved genome with this number, and what messages call it.
fn load(stages: &Context, reader: &Evaluator, saved: &Checkpoint, number: usize) -> Result<(Genome, String)> {
    let (team, name) = (stages.team, reader.spec.assemblies[number].display().to_string());
    let refuse = |flaw: &str| reader.reporter.fail(Outcome::Refused(format!("{name} {flaw}")));
    let batches = Batches::deal(team, saved, number..number + 1)?;
    if let Some((_, flaw)) = batches.find_flaw(team)? {
        return Err(refuse(&flaw));
    } else if batches.letters == [0] {
        return Err(refuse("has names, but no bases"));
    }
    let genome = Genome::of_batches(team, batches.indices(), |index| batches.get(index))?;
    stages.verify("the letters of the sequences", genome.bases(), batches.letters[0])?;
    Ok((genome, name))
}

/// Gives the contacts of the Hi-C in these lanes, which are saved beside the latest checkpoint. `origin` stands for all that the contigs
/// depend on besides the options and the reads.
fn contacts(stages: &Context, contigs: &Genome, lanes: &[usize], origin: u64) -> Result<Contacts> {
    let (team, all) = (stages.team, stages.reads.lanes);
    let roles = Vec::from_iter(all.iter().map(|it| (it.given_as, it.place, &it.batches)));
    let key = digest(&("contacts", origin, roles, stages.options));
    let slot = Slot { checkpoints: stages.checkpoints, key, role: Role::Supplement };
    if let Some(found) = slot.find()? {
        return Contacts::restore(team, found.summary(), found.share.clone(), |number| Ok((found.read)(number)?));
    }
    let hic = stages.reads_of(GivenAs::HiC);
    let totals =
        lanes.iter().map(|lane| if hic.lanes.contains(lane) { hic.totals_of(*lane) } else { [0; 2] }).collect();
    let scan = &|visit: &VisitBatch| {
        let library_of = |number| lanes.iter().position(|&lane| all[lane].batches.contains(&number));
        hic.scan(|| (), |(), number, batch| visit(library_of(number).expect("it is of Hi-C"), number, batch)).map(drop)
    };
    let contacts = Contacts::place(team, contigs, &Libraries { totals, scan })?;
    slot.save(&contacts.libraries, contacts.portions(), |index| contacts.portion(index))?;
    Ok(contacts)
}

fn order(
    (stages, task): (&Context, &Task),
    (contigs, origin): (&Genome, u64),
    relative: Option<(Genome, String)>,
    provenance: Provenance,
) -> Result<Ordered> {
    let (all, progress) = (stages.reads.lanes, stages.progress);
    let mut lanes = Vec::from_iter((0..all.len()).filter(|&lane| all[lane].given_as == GivenAs::HiC));
    lanes.sort_by_key(|&lane| all[lane].place);
    stages.enter(0, PLACE);
    let contacts = (!lanes.is_empty()).then(|| contacts(stages, contigs, &lanes, origin)).transpose()?;
    let announce = &|step| match step {
        Step::Order => progress.enter(0, ORDER),
        Step::Advance => {
            progress.expect(1);
            progress.advance();
        }
    };
    let (relative, name) = relative.unzip();
    let (writes_contacts, options) = (task.writes_contacts(), stages.options);
    let given = Given { contacts, writes_contacts, relative, bounds: Bounds::USUAL, options, announce };
    let (scaffolds, figures) = thresh_chromosomes::scaffold(stages.team, contigs, given)?;
    scaffolds.iter().flat_map(|it| &it.totals).try_for_each(|it| stages.verify(it.what, it.found, it.expected))?;
    let names = Vec::from_iter(lanes.iter().map(|&lane| all[lane].files.join(",")));
    let warnings = figures.warnings(&names, name.as_deref().unwrap_or_default());
    let files = lanes.iter().map(|&lane| all[lane].files.clone());
    let report = thresh_report::Chromosomes::new(figures, files.collect(), name);
    Ok(Ordered { scaffolds, report, warnings, provenance })
}
