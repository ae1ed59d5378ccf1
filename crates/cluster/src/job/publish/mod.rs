//! Writes the results, and puts them in place.
//!
//! Each member of the team holds a contiguous range of each file's text. Usually all ranges go into one draft, which
//! rank 0 makes: members that can open it write there themselves, and the others send their text. Under `--parts`, each
//! writes a part of its own, and a partner writes a copy of it. Drafts and parts are named for their epoch, so a node
//! that has been left out of the team can harm none but its own. Each output folder has one [publisher](folders), which
//! alone replaces the assembly there. `contigs.fa`, or the manifest of the parts, appears last, when everything else is synced.

mod checksum;
mod chromosomes;
mod confirm;
mod delivery;
mod folder;
mod folder_survey;
mod folders;
mod manifest;
mod packing;
mod reading_back;
mod record;
mod routes;
mod tables;
mod writing;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_assembly::{Finished, Progress};
use thresh_evaluate::Places;
use thresh_exchange::{Interrupted, Result, Scheduler, Team};
use thresh_files::Drafts;
use thresh_files::out::{AGP, ALTERNATES, CONTIGS, COPIES, ERRORS, GRAPH, SCAFFOLDS, SEQUENCES, SPECTRUM, TABLE};
use thresh_graph::{Sequences, Text};
use thresh_report::{Evaluation, Round, Run};
use thresh_rules::evaluation::Comparison;
use thresh_rules::format::spectrum_tsv;
use thresh_rules::{NoContigs, Options};

pub(super) use self::chromosomes::Ordered;
pub(super) use self::confirm::Confirmed;
pub(super) use self::folder::OutFolder;
use self::folder::SmallFiles;
use self::folders::Folders;
use self::manifest::Manifest;
pub(super) use self::record::Recorder;
use self::writing::DraftWriter;
use crate::job::context::{Phases, Publication};
use crate::job::ingest::Reads;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::Phase;
use crate::store::Store;

/// Publishing comes after all stages of the assembly, however many there are.
pub(super) const PUBLISHING_STAGE: u16 = u16::MAX;

/// What a member needs to publish. The whole team must call each of its methods.
pub(super) struct Publisher<'a> {
    pub out: OutFolder<'a>,
    pub phases: Phases<'a>,
    pub recorder: Recorder<'a>,
    pub scheduler: &'a Arc<dyn Scheduler>,
    /// The saved reads are synced before any result appears.
    pub store: &'a Arc<Store>,
    /// What this node knows of the last publication, in this epoch or an earlier one.
    pub publication: &'a Mutex<Option<Publication>>,
    /// How often this team has begun to publish.
    pub turns: AtomicU64,
}

impl Publisher<'_> {
    /// Publishes an assembly.
    pub fn publish(
        &self,
        reads: &Reads,
        trimming: Option<thresh_report::Trimming>,
        finished: &Finished,
        ordered: Option<&Ordered>,
    ) -> Result<()> {
        let k = finished.statistics.rounds.last().map_or(0, |round| round.k);
        let (drafts, config, team) = (self.begin(k, reads), self.out.config, &*self.out.member.team);
        let (folders, texts) =
            Folders::survey(&self.out, &drafts, || texts(team, &config.spec.options, finished, ordered))?;
        let (manifest, measured) =
            self.write((&drafts, &folders), &texts, || record::measure(team, finished, ordered, reads))?;
        let (run, measurements) =
            self.recorder.describe(reads, trimming, finished, measured, manifest[CONTIGS].crc32)?;
        if run.contigs == 0 {
            return Err(self.fail_without_contigs(&run));
        }
        let render = || thresh_report::render(&config.out, config.spec.job_name.as_deref(), &run, &measurements);
        let small = SmallFiles {
            tables: vec![(SPECTRUM, spectrum_tsv(&measurements.spectrum))],
            reports: if team.rank() == 0 { render() } else { Vec::new() },
            steps: self.recorder.steps_file(&run.job),
            summary: run.summary(),
            warnings: run.warnings,
            provenance: &reads.provenance,
        };
        self.put_in_place((&drafts, &folders), &manifest, &small, reads)
    }

    /// Does the same for the evaluation of the assemblies with these names.
    pub fn publish_evaluation(
        &self,
        reads: &Reads,
        names: &[String],
        comparison: &Comparison,
        places: &Places,
    ) -> Result<()> {
        let (drafts, config, team) = (self.begin(comparison.k, reads), self.out.config, &*self.out.member.team);
        let texts = Vec::from_iter([SEQUENCES, ERRORS].into_iter().zip(places.texts(team)?));
        let (folders, texts) = Folders::survey(&self.out, &drafts, || Ok(texts))?;
        let (manifest, ()) = self.write((&drafts, &folders), &texts, || Ok(()))?;
        let job = self.recorder.describe_job(reads)?;
        let steps = self.recorder.steps_file(&job);
        let evaluation = Evaluation::new(job, names, comparison, config.input_warnings.clone());
        let render = || thresh_report::render_evaluation(&config.out, &evaluation, comparison);
        let spectrum = spectrum_tsv(&comparison.copies.spectrum(|_| true));
        let small = SmallFiles {
            tables: vec![(SPECTRUM, spectrum), (COPIES, comparison.copies.tsv(names.len()))],
            reports: if team.rank() == 0 { render() } else { Vec::new() },
            steps,
            summary: evaluation.summary(),
            warnings: evaluation.warnings,
            provenance: &reads.provenance,
        };
        self.put_in_place((&drafts, &folders), &manifest, &small, reads)
    }

    /// Looks whether the result that was last published still exists.
    pub fn confirm(&self) -> Result<Option<Confirmed>> {
        confirm::confirm(&self.out, self.publication)
    }

    fn begin(&self, k: usize, reads: &Reads) -> Drafts {
        self.phases.begin_stage(PUBLISHING_STAGE);
        self.phases.enter(k, Phase::PUBLISH);
        self.out.drafts().in_turn(self.turns.fetch_add(1, Relaxed)).with_reads(Some(reads.origin_of_results()))
    }

    /// Writes the drafts of the large results, and waits until they and the saved reads are synced.
    fn write<T>(
        &self,
        (drafts, folders): (&Drafts, &Folders),
        texts: &[(&'static str, Text)],
        meanwhile: impl FnOnce() -> Result<T>,
    ) -> Result<(Manifest, T)> {
        let out = folders.describe(self.out);
        let writer = DraftWriter { out: &out, folders, scheduler: self.scheduler, store: self.store };
        let written = writer.write(drafts, texts, meanwhile)?;
        self.out.member.team.wait_for_self(self.store.sync())??;
        Ok(written)
    }

    fn put_in_place(
        &self,
        place: (&Drafts, &Folders),
        manifest: &Manifest,
        small: &SmallFiles,
        reads: &Reads,
    ) -> Result<()> {
        place.1.describe(self.out).put_in_place(place, manifest, small)?;
        let published =
            confirm::list_published(&self.out, place.1, manifest, (reads.origin_of_results(), small.provenance));
        *self.publication.lock() = Some(published);
        Ok(())
    }

    /// Ends the job because it has made no contig, and says the likely reason.
    fn fail_without_contigs(&self, run: &Run) -> Interrupted {
        if run.hifi.is_some() {
            return self.fail_without_result(run.job.reads, thresh_rules::hifi::NO_CONTIGS.to_owned());
        }
        let (Round { k, min_count, kmers_solid: solid, .. }, last) =
            (&run.rounds[0], &run.rounds[run.rounds.len() - 1]);
        let (reads, bases, kmers) = (run.job.reads, run.job.bases, run.kmers_total);
        let figures = NoContigs { reads, bases, k: *k, kmers, min_count: *min_count, solid: *solid, last_k: last.k };
        self.fail_without_result(reads, figures.explain(&run.options))
    }

    /// Ends the job because so many reads have given nothing to publish.
    pub fn fail_without_result(&self, reads: u64, reason: String) -> Interrupted {
        // Streamed reads are kept, since they may do with other options. Without any reads there is nothing to keep.
        self.out.reporter.fail(if reads > 0 {
            self.out.updates.outcome_of_bad_input(reason)
        } else {
            Outcome::BadInput(reason)
        })
    }
}

/// This member's range of each large file, with its name.
fn texts<'a>(
    team: &Team,
    options: &Options,
    finished: &'a Finished,
    ordered: Option<&'a Ordered>,
) -> Result<Vec<(&'static str, Text<'a>)>> {
    let (Sequences { contigs, alternates, scaffolds, .. }, mut texts) = (&finished.sequences, Vec::new());
    if options.gfa {
        texts.push((GRAPH, Text::of_graph(team, &finished.graph, contigs, options)?));
    }
    if let Some(alternates) = alternates {
        let place = || Text::of_alternates(team, alternates, contigs, options);
        let (table, alternates) = Text::of_table_after(team, contigs, finished.scale, options, place)?;
        texts.extend([(ALTERNATES, alternates), (TABLE, table)]);
    }
    if let Some(scaffolds) = ordered.and_then(|it| it.scaffolds.as_ref()) {
        texts.extend(chromosomes::texts(team, scaffolds)?);
    } else if let Some(scaffolds) = scaffolds {
        texts.extend([SCAFFOLDS, AGP].into_iter().zip(Text::of_scaffolds(team, scaffolds, options)?));
    }
    texts.push((CONTIGS, Text::of_contigs(team, contigs, options)?));
    Ok(texts)
}
