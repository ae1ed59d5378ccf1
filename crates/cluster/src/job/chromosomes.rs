//! Orders contigs into chromosomes, after an assembly or as a job of its own. The work itself is in the `chromosomes` crate.
//!
//! A relative, and the contigs of `thresh scaffold`, have been [saved](super::genomes) with the reads.

use thresh_assembly::{Checkpoint, Context, Course, Finished, Phase, Role, Slot, Stage, digest};
use thresh_chromosomes::{Contacts, Genome, Given, Libraries, Step, VisitBatch};
use thresh_evaluate::Batches;
use thresh_exchange::Result;
use thresh_rules::chromosomes::regions::Bounds;
use thresh_rules::library::GivenAs;

use super::ingest::Reads;
use super::publish::{Ordered, Publisher};
use crate::protocol::job_state::Outcome;
use crate::task::Task;

/// The contigs and the relative are dealt out.
const READ: Phase = Phase::named("load");
/// Hi-C pairs are placed in the contigs, and the contigs in a relative.
const PLACE: Phase = Phase::named("place");
/// The contigs are put in order.
const ORDER: Phase = Phase::named("order");
/// This comes after all stages of an assembly.
const STAGE: u16 = super::PUBLISHING_STAGE - 1;

/// Orders the contigs of an assembly, if the job has Hi-C or has saved a `relative`. The `key` is that of this stage.
pub(super) fn of_assembly(
    publisher: &Publisher,
    stages: &Context,
    (finished, key): (&Finished, u64),
    relative: Option<&Checkpoint>,
) -> Result<Option<Ordered>> {
    if !stages.has_hic() && relative.is_none() || finished.sequences.contigs.names().total() == 0 {
        return Ok(None);
    }
    stages.progress.begin_stage(STAGE);
    stages.enter(0, READ);
    let contigs = Genome::of_contigs(stages.team, &finished.sequences.contigs, stages.options)?;
    let relative = relative.map(|saved| load(publisher, stages, saved, 0)).transpose()?;
    order((stages, &publisher.out.config.spec.task), (&contigs, key), relative).map(Some)
}

/// The program of `thresh scaffold`.
pub(super) fn scaffold(publisher: &Publisher, stages: &Context, saved: &Checkpoint, reads: &Reads) -> Result<()> {
    stages.progress.set_course(Course { orders: true, ..Course::default() });
    stages.enter(0, READ);
    let (task, contents) = (&publisher.out.config.spec.task, reads.provenance.contents());
    let order = |(contigs, name), key| {
        let relative = (contents.len() > 1).then(|| load(publisher, stages, saved, 1)).transpose()?;
        Ok((order((stages, task), (&contigs, key), relative)?, name))
    };
    let contigs = Stage::first(stages, ()).then("load", contents[0], |()| load(publisher, stages, saved, 0));
    let (ordered, name) = contigs.then_with_key("order", stages.options, order).run()?;
    let Some(scaffolds) = &ordered.scaffolds else {
        let reasons = Vec::from_iter(ordered.warnings.into_iter().map(|it| it.sentence)).join(". Also, ");
        let reasons = if reasons.is_empty() { "no host has given --hic or --relative" } else { &reasons };
        return Err(publisher.out.reporter.fail(Outcome::Refused(format!("no chromosomes can be built: {reasons}"))));
    };
    stages.team.catch_up()?;
    publisher.publish_scaffolds(reads, &name, scaffolds, &ordered)
}

/// Gives the saved genome with this number, and what messages call it.
fn load(publisher: &Publisher, stages: &Context, saved: &Checkpoint, number: usize) -> Result<(Genome, String)> {
    let (team, name) = (stages.team, publisher.out.config.spec.task.genomes()[number].display().to_string());
    let refuse = |flaw: &str| publisher.out.reporter.fail(Outcome::Refused(format!("{name} {flaw}")));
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

/// Gives the contacts of the Hi-C in these lanes, which are saved beside the latest checkpoint. The `key` is that of the stage
/// which is given the contigs.
fn contacts(stages: &Context, contigs: &Genome, lanes: &[usize], key: u64) -> Result<Contacts> {
    let (team, all) = (stages.team, stages.reads.lanes);
    let slot = Slot { checkpoints: stages.checkpoints, key: digest(&(key, "contacts", lanes)), role: Role::Supplement };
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
    slot.save(&contacts.summary, contacts.portions(), |index| contacts.portion(index))?;
    Ok(contacts)
}

fn order(
    (stages, task): (&Context, &Task),
    (contigs, key): (&Genome, u64),
    relative: Option<(Genome, String)>,
) -> Result<Ordered> {
    let (all, progress) = (stages.reads.lanes, stages.progress);
    let mut lanes = Vec::from_iter((0..all.len()).filter(|&lane| all[lane].given_as == GivenAs::HiC));
    lanes.sort_by_key(|&lane| all[lane].place);
    stages.enter(0, PLACE);
    let contacts = (!lanes.is_empty()).then(|| contacts(stages, contigs, &lanes, key)).transpose()?;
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
    Ok(Ordered { scaffolds, report, warnings })
}
