//! Turns the paths on the command line into the inputs that a node declares to its job.

mod stray_assembly;
pub mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use thresh_cluster::{BEFORE_READER, Declared, FileFacts, FileIdentity, Likeness, Pairing, SourceKind, Task};

use thresh_reads::{Input, InputError, Lane, ReadFiles, Stamp, Stream, is_pipe, is_regular_file};
use thresh_rules::warning::{Code, Warning};

use crate::args::lanes::{identity, may_be_by_name, possible_mates};
use crate::args::{Assembly, Job};
use crate::process::look::Look;
use crate::process::many_files::look_at_each;
use crate::process::termination::WatchedPipe;
use crate::sizing::pipe_memory::PipeMemory;

/// An input that can be read only once. Whoever opens it submits it as a stream.
#[derive(Clone)]
pub struct Pipe {
    pub stream: String,
    /// One pipe, or two of mates. If one of two is a regular file, it is read like a pipe too.
    pub files: ReadFiles,
    pub batch_size: u64,
    pub pause_limit: Duration,
    /// See [`PipeMemory::queue_bytes`].
    queue_bytes: u64,
    /// Whether the job has no other reads. It then fails by itself if the pipe is empty, and clears its state away.
    pub is_only_input: bool,
}

impl Pipe {
    pub fn open(&self) -> Result<Lane<Stream<'static>>, InputError> {
        let streams = self.files.open_with_queues(self.queue_bytes, self.pause_limit)?;
        Ok(streams.map(|it| Stream { reader: Box::new(WatchedPipe::new(it.reader)), ..it }))
    }
}

/// Gives the inputs, and the pipes that feed some of them.
///
/// `earlier` is what the job began with, if this command resumes it. A pipe's stream is named by its path followed by
/// `reader`, since `/dev/stdin` is a different pipe on each host. `is_saved` tells whether all of a stream has been saved.
pub fn declare(
    job: &Job,
    earlier: &[Declared],
    is_saved: impl Fn(&str) -> bool,
    reader: &str,
    host: &str,
) -> Result<(Vec<Declared>, Vec<Pipe>)> {
    if let Some(inputs) = crate::inputs::unreadable::adopted() {
        return Ok((inputs, Vec::new()));
    }
    // Under --peers, other nodes may have saved the batches of a file that is gone. Only the leader knows that.
    let declare_as = |lanes| declare_all(job, lanes, earlier, reader, host, job.cluster.peers.is_some());
    let as_others = |error| Ok((crate::inputs::unreadable::declare_as_others(job, error)?, Vec::new()));
    let mut lanes = match lanes_of(job, earlier, is_saved) {
        Ok(lanes) => lanes,
        Err(error) => return as_others(error),
    };
    let needs_saved = || has_stream(earlier) || lanes.iter().flat_map(Lane::files).any(|path| is_gone(path));
    if let Some(begun) = as_begun(job, earlier, &lanes)
        && needs_saved()
        && declare_as(begun.clone()).is_ok_and(|(inputs, _)| are_same(earlier, &inputs, false))
    {
        tracing::warn!("the files stay paired as when this job began, since not all of its reads can be read anew");
        lanes = begun;
    }
    crate::args::lanes::log(&lanes, job.assembly.pairs_nothing(), |lane, files| job.assembly.given_as(lane, files));
    assert!(cover(&lanes, job.assembly.paths()?.iter()), "each path that is named is in exactly one lane");
    declare_as(lanes).or_else(as_others)
}

/// Whether each of these paths is in exactly one of the lanes, and no other is in any.
fn cover<'a>(lanes: &[ReadFiles], paths: impl Iterator<Item = &'a PathBuf>) -> bool {
    let (mut found, mut wanted) = (Vec::from_iter(lanes.iter().flat_map(Lane::files)), Vec::from_iter(paths));
    found.sort();
    wanted.sort();
    found == wanted
}

/// Gives the inputs of a node of `--peers` as they are now, including those that are gone.
pub fn declare_as_found(job: &Job, node_id: usize) -> Result<Vec<Declared>> {
    declare_all(job, job.assembly.lanes(|_| true)?, &[], &format!("{BEFORE_READER}{node_id}"), "", true)
        .map(|(inputs, _)| inputs)
}

/// Groups the files into lanes. A command that pairs nothing can use batches of pairs that an earlier run has saved.
fn lanes_of(job: &Job, earlier: &[Declared], is_saved: impl Fn(&str) -> bool) -> Result<Vec<ReadFiles>> {
    // Files that are only named like mates have been taken as single reads. Once either is gone, only the state knows that.
    let saved_singly =
        |path: &PathBuf| earlier.iter().find(|it| it.pairing == Pairing::SINGLE && Path::new(&it.name) == path);
    // The first release took index reads for mates. To refuse those now would strand what a stream has brought.
    let is_settled = |first: &Path| {
        let is_saved_pair = |it: &Declared| it.paths().second().is_some() && Path::new(it.paths().first()) == first;
        !job.assembly.force && has_stream(earlier) && earlier.iter().any(is_saved_pair)
    };
    let mut lanes = Vec::new();
    for (index, lane) in job.assembly.lanes(is_settled)?.into_iter().enumerate() {
        // A command that uses no pairs can do with the reads as they were saved.
        let is_saved_otherwise = |it: &Declared| {
            it.paths().files().any(|path| lane.files().any(|own| own == *path)) && it.paths().map(PathBuf::from) != lane
        };
        if job.assembly.pairs_nothing() && earlier.iter().any(is_saved_otherwise) {
            lanes.extend(lane.into_files().map(Lane::Single));
            continue;
        }
        let saved: Vec<_> = lane.files().filter_map(saved_singly).collect();
        if saved.len() < 2 || !lane.files().any(|path| is_gone(path)) {
            lanes.push(lane);
            continue;
        }
        ensure!(index >= job.assembly.given_mates(), lost_pairs(&lane));
        lanes.extend(lane.into_files().map(Lane::Single));
    }
    // Only the files could show that they are no mates, and the command that has saved them did not look.
    let is_unexamined = |path: &&PathBuf| saved_singly(path).is_some_and(|it| it.ignores_mates);
    let singles = lanes.iter().filter(|it| !it.has_pairs() && !job.assembly.pairs_nothing()).map(Lane::first);
    let unexamined = BTreeSet::from_iter(singles.filter(is_unexamined));
    for &first in &unexamined {
        for second in possible_mates(first).filter(|it| unexamined.contains(it)) {
            ensure!(!is_gone(first) && !is_gone(&second), lost_pairs(&Lane::Paired(first.clone(), second)));
        }
    }
    // Reads that can be read anew may have been given --single, or other contents, because their pairs were faulty.
    // Those of a pipe that has been saved to its end were not.
    let (assembly, paths) = (&job.assembly, job.assembly.paths()?);
    let needs_saved = job.cluster.use_saved_pipes || paths.iter().any(|path| is_gone(path));
    let is_unitigs = assembly.pairs_nothing() && assembly.checks_mates();
    let is_same_pipe = |saved: &Declared| {
        let is_given_as_pairs = paths[..assembly.paths_of_pairs()].iter().any(|path| path == *saved.paths().first());
        is_given_as_pairs && (!assembly.force || job.cluster.peers.is_some())
    };
    let is_taken_over = |saved: &&Declared| {
        assembly.pairs_nothing() && (needs_saved || is_same_pipe(saved) && is_saved(&saved.name))
            || is_unitigs && (saved.kind != SourceKind::Stream || is_same_pipe(saved))
    };
    for saved in earlier.iter().filter(is_taken_over) {
        let saved = saved.paths().map(PathBuf::from);
        if saved.has_pairs() && saved.files().all(|path| lanes.contains(&Lane::Single(path.clone()))) {
            lanes.retain(|lane| saved.files().all(|path| path != lane.first()));
            lanes.push(saved);
        }
    }
    Ok(lanes)
}

fn lost_pairs(lane: &ReadFiles) -> String {
    format!(
        "{lane} are gone, or one of them is, and their reads were saved without pairing them; restore them and start \
         afresh with --force, or do without the pairs by giving --single"
    )
}

/// Whether a job began with the very files that a command has `declared`, and only an upgrade has made their names pair them otherwise.
pub fn are_paired_anew(job: &Job, earlier: &[Declared], declared: &[Declared]) -> bool {
    let is_file = |it: &Declared| matches!(it.kind, SourceKind::File(_));
    let is_current =
        |it: &Declared| matches!(it.kind, SourceKind::File(then) if then.are_current(&it.files(), Stamp::of));
    let lanes = Vec::from_iter(declared.iter().map(|it| it.paths().map(PathBuf::from)));
    let is_earlier = |lane: &ReadFiles| earlier.iter().any(|it| it.paths().map(PathBuf::from) == *lane);
    declared.iter().all(is_file)
        && as_begun(job, earlier, &lanes).is_some_and(|it| it.len() == earlier.len() && it.iter().all(is_earlier))
        && earlier.iter().all(is_current)
}

/// Gives the command's `lanes` as its job began with them, if they were others then.
///
/// Files are paired by their reads too, which those that are gone no longer show, and an earlier release paired some differently.
fn as_begun(job: &Job, earlier: &[Declared], lanes: &[ReadFiles]) -> Option<Vec<ReadFiles>> {
    if job.assembly.pairs_nothing() || earlier.is_empty() {
        return None;
    }
    let (given, by_name) = lanes.split_at(job.assembly.paths_of_pairs() - job.assembly.given_mates());
    let named = BTreeSet::from_iter(by_name.iter().flat_map(Lane::files));
    let saved =
        earlier.iter().filter(|it| !it.ignores_mates || it.files().has_pairs()).map(|it| it.paths().map(PathBuf::from));
    let begun = Vec::from_iter(saved.filter(|it| may_be_by_name(it) && it.files().all(|path| named.contains(path))));
    (cover(&begun, named.into_iter()) && begun.iter().any(|lane| !by_name.contains(lane)))
        .then(|| [given, &begun].concat())
}

fn has_stream(inputs: &[Declared]) -> bool {
    inputs.iter().any(|it| it.kind == SourceKind::Stream)
}

fn declare_all(
    job: &Job,
    lanes: Vec<ReadFiles>,
    earlier: &[Declared],
    reader: &str,
    host: &str,
    may_be_absent: bool,
) -> Result<(Vec<Declared>, Vec<Pipe>)> {
    let (batch_size, pause_limit) = (job.cluster.batch_size, Duration::from_secs(job.cluster.pause_limit));
    let declared = |name, pairing, kind| Declared {
        name,
        pairing,
        kind,
        batch_size,
        identities: Vec::new(),
        ignores_mates: job.assembly.pairs_nothing(),
    };
    let stream = |name, pairing| declared(name, pairing, SourceKind::Stream);
    // A command that pairs nothing takes a lane of pairs as it was saved. One that only
    // counts k-mers does so with long reads too, since it treats all reads alike.
    let is_unitigs = job.options()?.unitigs;
    let given_as = |index, names: &Lane<String>| {
        let saved = earlier.iter().find(|it| job.assembly.pairs_nothing() && it.paths().first() == names.first());
        saved
            .filter(|_| names.has_pairs() || is_unitigs)
            .map_or(job.assembly.given_as(index, &names.as_ref().map(PathBuf::from)), |saved| saved.pairing.given_as)
    };
    let kind_of =
        |name: &str| earlier.iter().find(|it| it.name == name && it.batch_size == batch_size).map(|it| &it.kind);
    let mut inputs: Vec<_> = job.cluster.stream.iter().map(|name| stream(name.clone(), Pairing::SINGLE)).collect();
    let (mut pipes, is_only_input) = (Vec::new(), job.cluster.peers.is_none() && inputs.len() + lanes.len() == 1);
    // Each lane gives its input, and its pipe if it has one.
    let declare_lane = |(index, files): &(usize, ReadFiles)| {
        let (index, files) = (*index, files.clone());
        let names = files.as_ref().try_map(|path| {
            path.to_str()
                .map(str::to_owned)
                .with_context(|| format!("{} is not valid UTF-8; rename it", path.display()))
        })?;
        let (name, pairing) = (names.first().clone(), Pairing::of(&names).under(given_as(index, &names)));
        let pipe =
            Pipe { stream: format!("{name}{reader}"), files, batch_size, pause_limit, queue_bytes: 0, is_only_input };
        let _look = Look::at_input(pipe.files.to_string().as_ref());
        let (mut has_pipe, mut has_absent) = (false, false);
        for path in pipe.files.files() {
            match is_pipe(path) {
                Ok(_) if path.is_dir() => bail!("{} is a folder; name the files in it", path.display()),
                Ok(is_pipe) => has_pipe |= is_pipe,
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    let advice = "check the path, and that this host can reach it";
                    return Err(error).with_context(|| format!("cannot read {} ({advice})", path.display()));
                }
                Err(_) if kind_of(&pipe.stream) == Some(&SourceKind::Stream) => has_pipe = true,
                Err(error) if kind_of(&name).is_some() || may_be_absent => {
                    if error.raw_os_error().is_none() {
                        tracing::warn!("cannot read {}: {error}", path.display());
                    }
                    has_absent = true
                }
                Err(error) => bail!("cannot read {}: {error}; check the path", path.display()),
            }
        }
        if has_pipe {
            Ok((stream(pipe.stream.clone(), pairing), Some(pipe)))
        } else if has_absent {
            // A lane is compared with its saved reads as a whole, so nothing would show that this half has changed.
            if let Some(mate) = pipe.files.files().find(|path| !is_gone(path)) {
                let gone = pipe.files.files().find(|&path| path != mate).unwrap_or(mate).display();
                let of_peers =
                    if may_be_absent { ". In a new job, each host names only the files that it has" } else { "" };
                bail!(
                    "cannot find the mates of {}, in {gone}; restore them, or remove this file too{of_peers}",
                    mate.display()
                );
            }
            Ok((declared(name, pairing, SourceKind::AbsentFile), None))
        } else {
            let kind = SourceKind::File(FileFacts::of(&names, batch_size, Stamp::of)?);
            // A job that has no reads at all says so itself.
            if !is_only_input && kind_of(&name).is_none() {
                ensure_not_empty(&pipe.files)?;
            }
            let identities = names.files().filter_map(|path| FileIdentity::of(path, host).transpose());
            let identities = identities.collect::<Result<_, _>>()?;
            Ok((Declared { identities, ..declared(name, pairing, kind) }, None))
        }
    };
    for lane in look_at_each(&Vec::from_iter(lanes.into_iter().enumerate()), declare_lane) {
        let (input, pipe) = lane?;
        inputs.push(input);
        pipes.extend(pipe);
    }
    let queue_bytes = PipeMemory::of(job, &inputs).queue_bytes;
    Ok((inputs, pipes.into_iter().map(|pipe| Pipe { queue_bytes, ..pipe }).collect()))
}

/// Logs and returns the warnings about files that seem to hold pairs, and are taken as single reads without the user
/// having asked for that. Pipes cannot be looked at.
pub fn warn_of_overlooked_mates(assembly: &Assembly, lanes: impl IntoIterator<Item = ReadFiles>) -> Vec<Warning> {
    let is_suspect =
        |lane: &ReadFiles| !lane.has_pairs() && is_regular_file(lane.first()) && !assembly.has_long_reads_in(lane);
    let singles: Vec<_> = lanes.into_iter().filter(|lane| !assembly.pairs_nothing() && is_suspect(lane)).collect();
    let warnings = crate::args::lanes::overlooked_mates(singles.iter().map(|lane| lane.first().as_path()));
    warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    warnings.into_iter().map(|it| Code::UnpairedReads.saying(it)).collect()
}

/// Refuses an assembly or a relative that is plainly unusable, before any reads are read. One that is gone may be on
/// another host, or saved.
pub fn check_assemblies(job: &Job) -> Result<()> {
    if let Task::Matrix(panel) = &job.task {
        look_at_each(&panel.files(), |file| thresh_files::heed_mode(file));
    }
    let reads = if job.task.genomes().is_empty() { Vec::new() } else { job.assembly.paths()? };
    let reads = BTreeSet::from_iter(reads.iter().map(|path| identity(path)));
    for path in job.task.genomes() {
        let _look = Look::at_input(path);
        thresh_files::parts::files_of(path).iter().for_each(|file| thresh_files::heed_mode(file));
        if is_gone(path) {
            continue;
        }
        let is_pipe = is_pipe(path).with_context(|| format!("cannot read {}; check the path", path.display()))?;
        ensure!(!is_pipe, "{} is not a regular file; give the assembly as one, compressed or not", path.display());
        thresh_files::parts::ensure_not_displaced(path).with_context(|| format!("cannot use {}", path.display()))?;
        Input::open(path)?.ensure_fasta()?;
        ensure!(
            !reads.contains(&identity(path)),
            "{} is among the reads too, and would vouch for itself; name only the reads there",
            path.display()
        );
    }
    let files: Vec<_> = job.task.genomes().iter().map(|path| path.canonicalize().unwrap_or(path.clone())).collect();
    ensure!(files.len() < 2 || files[0] != files[1], "{} is given twice; name it once", files[0].display());
    crate::inputs::stray_assembly::ensure_none(job)
}

/// Refuses an assembly or a relative that this host does not find.
pub fn ensure_genomes_are_here(job: &Job) -> Result<()> {
    for path in job.task.genomes().iter().filter(|it| thresh_files::parts::locate(it).is_none()) {
        let _look = Look::at_input(path);
        thresh_reads::look_at(path).with_context(|| format!("cannot read {}; check the path", path.display()))?;
    }
    Ok(())
}

/// Makes ready for the first look at the inputs.
pub fn prepare(job: &Job) {
    job.assembly.use_cram_reference();
    if job.cluster.use_saved_pipes {
        thresh_reads::take_unreadable_for_gone();
    }
}

/// Whether there is known to be no such file, or the user has said to do without one that cannot be read. Any other may well be there.
pub fn is_gone(path: &Path) -> bool {
    thresh_reads::look_at(path).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Refuses a lane without a byte, since its download or its writer may have failed, or it may be a folder in a bucket. But trimmers leave
/// such a file if no read has lost its mate, and name it so.
pub fn ensure_not_empty(lane: &ReadFiles) -> Result<()> {
    let is_empty = |path: &PathBuf| thresh_reads::Object::open(path).is_ok_and(|it| it.size() == 0);
    ensure!(
        !lane.files().all(is_empty) || thresh_reads::is_named_for_orphans(&lane.first().to_string_lossy()),
        "{lane} is empty, and so holds no reads; check what has written it, or leave it out; if it is a folder in a bucket, name the files in it"
    );
    Ok(())
}

/// Refuses a job that names nothing to read.
pub fn ensure_any<T>(inputs: &[T]) -> Result<()> {
    ensure!(!inputs.is_empty(), "no reads were given; name FASTQ or FASTA files");
    Ok(())
}

/// Whether a job begun with `earlier` can go on with `inputs`. A file with a new stamp would have to be read through to
/// know. It counts as the same only if `ignores_stamps` is set, or if a new job might be unable to read another input.
pub fn are_same(earlier: &[Declared], inputs: &[Declared], ignores_stamps: bool) -> bool {
    let ignores_stamps = ignores_stamps || inputs.iter().any(|input| !matches!(input.kind, SourceKind::File(_)));
    // A file is still the same if another host sees it, or another kind of command names it.
    let is_same = |old: &Declared, new: &Declared| match new.kind.likeness_to(&old.kind) {
        Likeness::Same => new.is_named_like(old),
        Likeness::Touched => new.is_named_like(old) && ignores_stamps,
        Likeness::Changed => false,
        Likeness::Absent => true,
    };
    have_same_names(earlier, inputs) && has_namesakes(earlier, inputs, is_same)
}

/// Whether both name the same files and streams and pair them alike, whatever those hold.
pub fn have_same_names(earlier: &[Declared], inputs: &[Declared]) -> bool {
    earlier.len() == inputs.len() && has_namesakes(earlier, inputs, |old, new| old.pairing == new.pairing)
}

/// Whether each input has an earlier one of its name that it `fits`.
fn has_namesakes(earlier: &[Declared], inputs: &[Declared], fits: impl Fn(&Declared, &Declared) -> bool) -> bool {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    earlier.iter().for_each(|old| by_name.entry(&old.name).or_default().push(old));
    inputs.iter().all(|new| by_name.get(&new.name).is_some_and(|all| all.iter().any(|old| fits(old, new))))
}
