//! The table of decisions. Each row changes something in one case: a local job of three nodes was interrupted once it had
//! saved `reads.fq`, and the same command is run again.

use std::sync::Arc;

use serde_json::json;
use thresh_cluster::{SavedJob, Source, SourceChecksum};
use thresh_reads::{Lane, Stamp};

use self::Verdict::{Begins, IsRefused, Resumes};
use super::*;
use crate::output::receipt::{ReadFiles, Reads};

const PATH: &str = "/reads.fq";
const DOUBT: Verdict = IsRefused("may be another sample's");

#[derive(Clone, Copy, Debug)]
enum Verdict {
    /// The job with this id. The usual one has 1.
    Resumes(u64),
    Begins,
    IsRefused(&'static str),
}

struct Case {
    command: Command,
    declared: Vec<Declared>,
    nodes: usize,
    batch_size: u64,
    pipes_bring_reads: bool,
    jobs: Vec<Found>,
}

type Change = fn(&mut Case);

fn input(name: &str, kind: SourceKind) -> Declared {
    let (name, pairing) = (name.to_owned(), Default::default());
    Declared { name, pairing, kind, batch_size: 100, identities: Vec::new(), ignores_mates: false }
}

fn file(content: u64, stamp: u64) -> Declared {
    let facts = json!({"size": 9, "stamp": stamp, "fingerprint": content, "batches": null, "is_compressed": false,
                       "likely_text_bytes": 9, "long_window_bytes": 0});
    input(PATH, SourceKind::File(serde_json::from_value(facts).unwrap()))
}

fn checksum(content: u64) -> SourceChecksum {
    SourceChecksum { batches: 1, digest: content }
}

fn receipt(path: &str, content: u64, stamp: u64) -> Receipt {
    let lane = ReadFiles { paths: Lane::Single(path.into()), checksum: checksum(content), stamps: vec![Stamp(stamp)] };
    receipt_of(Reads { files: vec![lane], ..Reads::default() })
}

fn receipt_of(reads: Reads) -> Receipt {
    Receipt { out: "/result".into(), reads: Some(reads), id: 0, is_only_beside: false }
}

fn receipt_of_stream(closings: &[u64]) -> Receipt {
    let closings = closings.iter().map(|&content| checksum(content)).collect();
    receipt_of(Reads { streams: vec!["s".into()], closings, ..Reads::default() })
}

impl Case {
    fn new() -> Self {
        let identity = Identity {
            name: None,
            launcher: Launcher::Local,
            names: 1,
            command: 1,
            evaluated: 0,
            assembles: true,
            out: "".into(),
        };
        let (force, use_saved_pipes, has_streams, lacks_files, doubts_stamps, receipts) = Default::default();
        let (folder, receipt_of_state) = (None, None);
        let command = Command {
            identity,
            folder,
            force,
            use_saved_pipes,
            has_streams,
            lacks_files,
            dead_links: BTreeSet::new(),
            dead_queries: BTreeSet::new(),
            doubts_stamps,
            receipts,
            receipt_of_state,
        };
        let mut case = Self {
            command,
            declared: Vec::new(),
            nodes: 3,
            batch_size: 100,
            pipes_bring_reads: false,
            jobs: Vec::new(),
        };
        case.add_job(file(1, 1));
        case
    }

    /// The command as it is now has begun a job with this input, which replaces the earlier ones.
    fn add_job(&mut self, declared: Declared) {
        let (id, mut manifest) = (self.jobs.len() as u64 + 1, SavedJob::default());
        let closed = (declared.kind == SourceKind::Stream).then(|| checksum(id));
        manifest.sources = Arc::new(vec![Source { id, declared: declared.clone(), closed }]);
        self.declared = vec![declared];
        let mut record = self.command.identity.record(id, Some(3), self.declared.clone());
        (record.milestone, record.checksums) = (Milestone::Sealed, [(id, checksum(id))].into());
        self.jobs.iter_mut().for_each(|it| it.record.is_replaced = true);
        let (path, folders, manifests) = ("/job".into(), Vec::new(), vec![manifest]);
        self.jobs.push(Found {
            id,
            path,
            record,
            folders,
            copies: Vec::new(),
            manifests,
            has_batches: true,
            disks: None,
            last_team: Default::default(),
            is_at_home: false,
        });
    }

    fn job(&mut self) -> &mut Found {
        self.jobs.last_mut().unwrap()
    }

    fn start_by(&mut self, launcher: Launcher) {
        self.job().disks = launcher.home().map(|_| ["n1+0".to_owned()].into());
        self.job().is_at_home = launcher.home().is_some();
        (self.job().record.launcher, self.command.identity.launcher) = (launcher.clone(), launcher);
    }

    fn decide(&self) -> Decision<'_> {
        let Self { nodes, batch_size, pipes_bring_reads, .. } = *self;
        let has_pipes = self.declared.iter().any(|it| it.name == "/pipe");
        decide(
            &self.command,
            &Inputs {
                declared: &self.declared,
                nodes,
                batch_size,
                has_pipes,
                pipes_bring_reads,
                are_paired_anew: false,
            },
            &self.jobs,
        )
    }
}

const PEERS: Change = |it| it.start_by(Launcher::Peers);
const SRUN: Change = |it| it.start_by(Launcher::Srun { home: "/out/state".into() });
const STREAM: Change = |it| {
    (it.jobs, it.command.has_streams) = (Vec::new(), true);
    it.add_job(input("s", SourceKind::Stream));
};
const PIPE: Change = |it| {
    it.jobs.clear();
    it.add_job(input("/pipe", SourceKind::Stream));
};
const KEPT: Change = |it| it.job().record.milestone = Milestone::Kept;
const SPENT: Change = |it| it.job().record.milestone = Milestone::Spent;
const NO_BATCHES: Change = |it| it.job().has_batches = false;
const NO_MANIFEST: Change = |it| it.job().manifests.clear();
const REPLACED: Change = |it| it.job().record.is_replaced = true;
/// The next sample has been staged at that path, and assembled into another OUT.
const NEXT_SAMPLE: Change = |it| {
    it.command.identity.command = 2;
    it.add_job(file(2, 2));
};

const FORCE: Change = |it| it.command.force = true;
const WORD: Change = |it| it.command.use_saved_pipes = true;
const NAME: Change = |it| it.command.identity.name = Some("a".into());
const OPEN: Change = |it| Arc::make_mut(&mut it.job().manifests[0].sources)[0].closed = None;
const TWO_NODES: Change = |it| it.nodes = 2;
const FOUR_NODES: Change = |it| it.nodes = 4;
const OTHER_OUT: Change = |it| it.command.identity.command = 9;
const FIRST_OUT: Change = |it| it.command.identity.command = 1;
const OTHER_HOME: Change = |it| {
    OTHER_OUT(it);
    (it.command.identity.launcher, it.job().is_at_home) = (Launcher::Srun { home: "/other/state".into() }, false);
};
const OTHER_ASSEMBLY: Change = |it| it.command.identity.evaluated = 9;
const OTHER_QUERY: Change = |it| it.command.dead_queries = [9].into();
const TOUCHED: Change = |it| it.declared = vec![file(1, 9)];
const EDITED: Change = |it| it.declared = vec![file(9, 9)];
const MORE_FILES: Change = |it| it.declared.push(Declared { name: "/more.fq".into(), ..file(9, 9) });
const GONE: Change = |it| (it.declared, it.command.lacks_files) = (vec![input(PATH, SourceKind::AbsentFile)], true);
const ITS_RESULT: Change = |it| it.command.receipts.push(receipt(PATH, 1, 1));
const OTHER_RESULT: Change = |it| it.command.receipts.push(receipt(PATH, 9, 9));
/// The command evaluates a file that the user has put into that result's folder.
const ONLY_BESIDE: Change = |it| it.command.receipts[0].is_only_beside = true;
/// The first release has made it of a stream.
const OLD_RESULT: Change = |it| it.command.receipts.push(receipt_of_stream(&[]));
/// The job of [`STREAM`] has made that. Users have such ids, so this one must not change.
const OF_THIS_JOB: Change = |it| it.command.receipts[0].id = 0x05ce_a3bb;

#[track_caller]
fn check(rows: &[(&[Change], Verdict)]) {
    for (row, (changes, expected)) in rows.iter().enumerate() {
        let mut case = Case::new();
        changes.iter().for_each(|change| change(&mut case));
        let (is_right, found) = match case.decide() {
            Decision::Resume(job) => (matches!(expected, Resumes(id) if *id == job.id), format!("resumes {}", job.id)),
            Decision::Begin => (matches!(expected, Begins), "begins".to_owned()),
            Decision::Refuse(why) => (matches!(expected, IsRefused(words) if why.contains(words)), why),
        };
        assert!(is_right, "row {row} should be {expected:?}: {found}");
    }
}

#[test]
fn a_job_is_replaced_only_for_other_inputs() {
    check(&[
        (&[], Resumes(1)),
        (&[|it| it.jobs.clear()], Begins),
        (&[FORCE], Resumes(1)),
        (&[KEPT, OTHER_OUT], Resumes(1)),
        (&[EDITED], Resumes(1)),
        (&[EDITED, FORCE], Begins),
        (&[TOUCHED, FORCE], Begins),
        (&[FORCE, |it| it.command.doubts_stamps = true], Begins),
        (&[TOUCHED, FORCE, PEERS], Resumes(1)),
        (&[MORE_FILES], Resumes(1)),
        (&[MORE_FILES, NO_BATCHES], Begins),
        (&[NO_BATCHES], Resumes(1)),
        (&[NO_MANIFEST, NO_BATCHES, EDITED, OTHER_OUT], Begins),
        (&[NO_MANIFEST, EDITED, OTHER_OUT], Begins),
        (&[NO_MANIFEST, NO_BATCHES, EDITED, OTHER_OUT, PEERS], Begins),
        (&[NO_MANIFEST, PEERS], Resumes(1)),
        (&[NO_MANIFEST, NO_BATCHES, GONE, PEERS], Resumes(1)),
        (&[NO_MANIFEST, NO_BATCHES, GONE, PEERS, OTHER_OUT], DOUBT),
        (&[NO_MANIFEST, NO_BATCHES, SRUN], Resumes(1)),
        (&[PEERS, |it| it.declared.clear()], IsRefused("now names none")),
        (&[PIPE, FORCE, |it| it.pipes_bring_reads = true], Begins),
        (&[PIPE, FORCE], Resumes(1)),
        (&[PIPE, |it| it.batch_size = 9], IsRefused("--batch-size 100")),
    ]);
}

#[test]
fn no_job_begins_for_a_command_that_needs_the_saved_reads_of_the_last() {
    check(&[
        (&[GONE, MORE_FILES, FORCE], IsRefused("would discard its saved reads")),
        (&[PIPE, WORD, MORE_FILES, FORCE], IsRefused("would discard the reads that --use-saved-pipes")),
        (&[STREAM, MORE_FILES, FORCE], Begins),
        (&[STREAM, PEERS, MORE_FILES, FORCE], Resumes(1)),
        (&[STREAM, SRUN, MORE_FILES, FORCE], IsRefused("began with other inputs")),
        (&[STREAM, SRUN, |it| it.command.identity.launcher = Launcher::Local], IsRefused("with 3 tasks and `-o /out`")),
        (&[STREAM, SRUN, OTHER_HOME, |it| it.job().is_at_home = true], IsRefused("under srun")),
        (&[STREAM, SRUN, OTHER_HOME], Begins),
        (&[STREAM, |it| it.command.identity.launcher = Launcher::Peers], IsRefused("began on one machine")),
        (&[|it| it.command.identity.launcher = Launcher::Peers], Begins),
        (&[SRUN, OTHER_HOME, GONE], IsRefused("run this on n1")),
    ]);
}

#[test]
fn a_job_is_found_on_any_number_of_nodes() {
    check(&[
        (&[FOUR_NODES], IsRefused("--nodes 3")),
        (&[FOUR_NODES, FORCE], Begins),
        (&[FOUR_NODES, FORCE, GONE], IsRefused("would discard")),
        (&[FOUR_NODES, PEERS], Resumes(1)),
        (&[TWO_NODES, SRUN, FORCE], Resumes(1)),
        (&[FOUR_NODES, PEERS, MORE_FILES], Begins),
        (&[TWO_NODES, SRUN, MORE_FILES], Begins),
        (&[STREAM, FOUR_NODES, PEERS], Resumes(1)),
        (&[STREAM, FOUR_NODES, PEERS, MORE_FILES], IsRefused("began with 3 peers")),
        (&[FOUR_NODES, PEERS, GONE], IsRefused("would discard")),
        (&[FOUR_NODES, SRUN, NO_BATCHES, GONE], IsRefused("would discard")),
        (&[STREAM, TWO_NODES, SRUN], Resumes(1)),
        (&[STREAM, TWO_NODES, PEERS], IsRefused("began with 3 peers")),
        (&[STREAM, TWO_NODES, PEERS, FORCE], IsRefused("began with 3 peers")),
        (&[STREAM, OPEN, TWO_NODES, SRUN, NO_BATCHES], IsRefused("began with 3 tasks")),
    ]);
}

#[test]
fn the_saved_reads_of_a_file_serve_only_a_command_that_is_known_to_mean_them() {
    check(&[
        (&[GONE], Resumes(1)),
        (&[GONE, FORCE, OTHER_RESULT], Resumes(1)),
        (&[GONE, OTHER_OUT], DOUBT),
        (&[GONE, OTHER_ASSEMBLY], DOUBT),
        (&[GONE, OTHER_QUERY], DOUBT),
        (&[GONE, OTHER_QUERY, WORD], Resumes(1)),
        (&[GONE, OTHER_QUERY, KEPT, ITS_RESULT], DOUBT),
        (&[GONE, OTHER_QUERY, |it| it.job().record.first_links = Some([9].into())], Resumes(1)),
        (&[GONE, SPENT, PEERS], Resumes(1)),
        (&[GONE, KEPT], DOUBT),
        (&[GONE, KEPT, WORD], Resumes(1)),
        (&[GONE, KEPT, ITS_RESULT], Resumes(1)),
        (&[GONE, KEPT, ITS_RESULT, ONLY_BESIDE], DOUBT),
        (&[GONE, KEPT, ITS_RESULT, ONLY_BESIDE, WORD], Resumes(1)),
        (&[GONE, KEPT, OTHER_RESULT, ONLY_BESIDE, WORD], DOUBT),
        (&[GONE, KEPT, OTHER_RESULT], DOUBT),
        (&[GONE, KEPT, OTHER_OUT], DOUBT),
        (&[GONE, KEPT, OTHER_OUT, WORD], Resumes(1)),
        (&[GONE, KEPT, OTHER_OUT, NAME], Resumes(1)),
        (&[GONE, KEPT, OTHER_OUT, ITS_RESULT], Resumes(1)),
        (&[GONE, KEPT, OTHER_OUT, OTHER_RESULT, ITS_RESULT], Resumes(1)),
        (&[GONE, KEPT, OTHER_OUT, OTHER_RESULT, WORD, NAME], DOUBT),
        (&[GONE, KEPT, OTHER_OUT, |it| it.command.receipts.push(receipt("/copy.fq", 1, 9))], Resumes(1)),
        (&[GONE, KEPT, OTHER_OUT, |it| it.command.receipts.push(receipt(PATH, 9, 1))], Resumes(1)),
        (&[GONE, KEPT, OTHER_OUT, |it| it.command.receipts.push(receipt("/copy.fq", 9, 9))], DOUBT),
        (&[GONE, KEPT, WORD, ITS_RESULT, |it| it.command.receipts[0].reads = None], DOUBT),
        (&[GONE, KEPT, OTHER_OUT, |it| it.command.receipt_of_state = Some(receipt(PATH, 1, 1))], Resumes(1)),
        (&[GONE, KEPT, OTHER_OUT, |it| it.command.receipt_of_state = Some(receipt(PATH, 9, 9))], DOUBT),
        (&[KEPT, OTHER_OUT, OTHER_RESULT], Resumes(1)),
    ]);
}

#[test]
fn so_do_those_of_a_stream() {
    check(&[
        (&[STREAM], Resumes(1)),
        (&[STREAM, KEPT, NAME], IsRefused("its streams are closed")),
        (&[STREAM, KEPT, WORD], Resumes(1)),
        (&[STREAM, KEPT, WORD, |it| it.command.receipts.push(receipt_of_stream(&[1]))], Resumes(1)),
        (&[STREAM, KEPT, WORD, |it| it.command.receipts.push(receipt_of_stream(&[9]))], DOUBT),
        (&[STREAM, OTHER_OUT, WORD, |it| it.command.receipts.push(receipt_of_stream(&[9]))], DOUBT),
        (&[STREAM, KEPT, WORD, OLD_RESULT], DOUBT),
        (&[STREAM, KEPT, WORD, OLD_RESULT, OF_THIS_JOB], Resumes(1)),
        (&[STREAM, FORCE, WORD, OLD_RESULT], Resumes(1)),
    ]);
}

#[test]
fn of_several_jobs_a_command_means_its_own_or_that_of_its_result_or_the_latest() {
    check(&[
        (&[NEXT_SAMPLE, OTHER_OUT], Resumes(2)),
        (&[NEXT_SAMPLE, FIRST_OUT, GONE], Resumes(1)),
        (&[NEXT_SAMPLE, OTHER_OUT, GONE, ITS_RESULT], Resumes(1)),
        (&[NEXT_SAMPLE, OTHER_OUT, GONE, WORD], Resumes(2)),
        (&[NEXT_SAMPLE, OTHER_OUT, GONE, |it| it.command.folder = Some(1)], Resumes(1)),
        (&[|it| it.command.folder = Some(9)], Begins),
        (&[REPLACED, OTHER_OUT], Begins),
        (&[REPLACED, |it| it.job().record.command = None], Begins),
        (&[SPENT], Begins),
        (&[SPENT, PEERS], Resumes(1)),
        (&[SPENT, PEERS, FORCE], Begins),
        (&[STREAM, SPENT, PEERS, FORCE, |it| it.job().record.taken_up_by = Some(1)], Resumes(1)),
        (&[STREAM, SPENT, PEERS, FORCE, |it| it.job().record.taken_up_by = Some(1), OTHER_OUT], Begins),
        (&[SPENT, PEERS, NO_MANIFEST], Begins),
        (&[SRUN], Resumes(1)),
        (&[SRUN, |it| it.job().disks = None], Begins),
        (&[SRUN, OTHER_HOME], Begins),
        (&[SRUN, KEPT, OTHER_HOME], Resumes(1)),
        (&[SRUN, KEPT, OTHER_HOME, OTHER_RESULT], Begins),
        (&[SRUN, KEPT, OTHER_HOME, |it| it.command.identity.names = 9], Begins),
    ]);
}
