//! Lets a node of `--peers` join its job although its files fail or hang, as on a stale mount. The others then read them.
//!
//! It must still say which reads it means, since hosts may have different ones at one path. So it declares them as another node
//! has, if they are the very same files. Their stamps show that, or failing those, the mounts of the two hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use thresh_cluster::{Client, Declared, ShownInputs, SourceKind};
use thresh_files::Whereabouts;
use thresh_reads::{Stamp, url};
use thresh_transport::{Endpoint, Secret};

use crate::args::{Job, peer_list};
use crate::host::machine;
use crate::process::exit;
use crate::process::look::Look;
use crate::state::StateDir;

const POLL: Duration = Duration::from_millis(200);
/// A file that is silent for this long may be left to others until it answers.
const PATIENCE: Duration = Duration::from_secs(2);

/// What another node has declared, while the files of this one were hanging.
static ADOPTED: OnceLock<Vec<Declared>> = OnceLock::new();

/// What this host can tell of the file at one path.
#[derive(Default)]
struct Signs {
    stamp: Option<Stamp>,
    whereabouts: Option<Whereabouts>,
}

type Files = BTreeMap<PathBuf, Signs>;

/// Waits until the files of this command answer, or another node turns out to read the same. Nothing may have looked at them yet.
pub fn await_files(job: &Job) -> Result<()> {
    let Some(peers) = job.cluster.peers.as_deref() else { return Ok(()) };
    let paths: BTreeSet<_> = job.assembly.given_paths().map(crate::args::lanes::absolute).collect::<Result<_, _>>()?;
    let probed = paths.clone();
    let (begun, mut _look) = (in_background(|news| probed.into_iter().for_each(|path| probe(path, &news))), None);
    let mut await_silence = |limit| loop {
        match begun.recv_timeout(limit) {
            Ok(path) => _look = Look::at_input(&path),
            Err(end) => return end == RecvTimeoutError::Timeout,
        }
    };
    if await_silence(PATIENCE)
        && let Some(inputs) = ask(job, &peer_list(peers)?, &signs_of(&paths), || await_silence(POLL))?
    {
        tracing::warn!("the reads do not answer on this host, and are left to the other nodes until they do");
        ADOPTED.get_or_init(|| inputs);
        thresh_reads::set_hung(paths);
        std::thread::spawn(move || {
            begun.into_iter().for_each(drop);
            thresh_reads::set_hung(BTreeSet::new());
        });
        return Ok(());
    }
    while await_silence(PATIENCE) {}
    Ok(())
}

/// The inputs of this command, if [`await_files`] has taken them from another node.
pub fn adopted() -> Option<Vec<Declared>> {
    ADOPTED.get().cloned()
}

/// The work may hang for ever.
fn in_background<T: Send + 'static>(work: impl FnOnce(Sender<T>) + Send + 'static) -> Receiver<T> {
    let (news, received) = mpsc::channel();
    let _ = std::thread::Builder::new().spawn(|| work(news));
    received
}

/// Says that it begins, and reads a byte at each end of a file. Any error is met again when the file is declared.
fn probe(path: PathBuf, news: &Sender<PathBuf>) {
    let _ = news.send(path.clone());
    // A server is down for all hosts, so no other would come to declare its objects.
    while url::is_url(&path) && thresh_reads::look_at(&path).is_err_and(|error| url::is_passing(&error)) {
        std::thread::sleep(POLL);
    }
    if thresh_reads::is_regular_file(&path)
        && let Ok(file) = thresh_reads::Object::open(&path)
    {
        let last = file.size().saturating_sub(1);
        [0, last].into_iter().for_each(|offset| drop(file.read_exact_at(&mut [0], offset)));
    }
}

/// Each file gets a thread, since any may hang.
fn signs_of(paths: &BTreeSet<PathBuf>) -> Files {
    let look = |path: &PathBuf| {
        let path = path.clone();
        in_background(move |news| {
            let mut whereabouts = None;
            Whereabouts::trace(&path, |next| {
                whereabouts.clone_from(&next);
                let _ = news.send(Signs { stamp: None, whereabouts: next });
            });
            let _ = news.send(Signs { stamp: Stamp::of(&path).ok(), whereabouts });
        })
    };
    let (looks, end) = (Vec::from_iter(paths.iter().map(look)), Instant::now() + PATIENCE / 2);
    let latest = |news: Receiver<Signs>| {
        std::iter::from_fn(|| news.recv_timeout(end.saturating_duration_since(Instant::now())).ok()).last()
    };
    paths.iter().cloned().zip(looks.into_iter().map(|news| latest(news).unwrap_or_default())).collect()
}

/// Gives the inputs of a command that has failed to declare them with this error, or else the error.
pub fn declare_as_others(job: &Job, error: anyhow::Error) -> Result<Vec<Declared>> {
    let Some(peers) = job.cluster.peers.as_deref().filter(|_| exit::code(&error) == exit::TRY_AGAIN) else {
        return Err(error);
    };
    tracing::warn!("{error:#}; looking for another node that reads the same files");
    let (files, began) = (signs_of(&BTreeSet::from_iter(job.assembly.paths()?)), Instant::now());
    let rest = || {
        std::thread::sleep(POLL);
        began.elapsed().as_secs() < job.cluster.pause_limit
    };
    let remedy = "repair this host, or if the others have all reads, start its node without naming any reads";
    ask(job, &peer_list(peers)?, &files, rest)?.ok_or_else(|| error.context(remedy))
}

/// Asks the other nodes until one has the same inputs, all have answered, or the `rest` between two tries gives `false`.
fn ask(job: &Job, peers: &[String], files: &Files, mut rest: impl FnMut() -> bool) -> Result<Option<Vec<Declared>>> {
    let secret_file = job.cluster.secret_file.clone().map_or_else(|| StateDir::of(job)?.secret_file(job), Ok)?;
    let endpoint = Arc::new(Endpoint::new(&Secret::load_or_create(&secret_file)?));
    let (client, runtime) =
        (Client::new(endpoint, job.cluster.job_name.as_deref(), peers, Duration::ZERO), machine::runtime(1)?);
    let mut silent = BTreeSet::from_iter((0..peers.len()).filter(|&node| Some(node) != job.cluster.rank));
    while !silent.is_empty() && rest() {
        for node in silent.clone() {
            match runtime.block_on(client.inputs_of(node)) {
                Some(inputs) if are_meant(job, files, &inputs) => return Ok(Some(inputs.declared)),
                Some(_) => drop(silent.remove(&node)),
                None => {}
            }
        }
    }
    Ok(None)
}

/// Whether another node's inputs are the streams of this command, and its `own` files.
fn are_meant(job: &Job, own: &Files, shown: &ShownInputs) -> bool {
    let (streams, files): (Vec<_>, Vec<_>) = shown.declared.iter().partition(|it| it.kind == SourceKind::Stream);
    let is_here = |file: &&Declared| {
        let (SourceKind::File(facts), paths) = (&file.kind, file.files().map(Path::new)) else { return false };
        match paths.as_ref().try_map(|&path| own[path].stamp.ok_or(())) {
            Ok(stamps) => stamps.first().with(stamps.second().copied().unwrap_or_default()) == facts.stamp,
            Err(()) => paths
                .files()
                .all(|&path| own[path].whereabouts.as_ref().is_some_and(|it| shown.whereabouts[path].contains(it))),
        }
    };
    shown.declared.iter().all(|it| it.batch_size == job.cluster.batch_size)
        && BTreeSet::from_iter(streams.iter().map(|it| &it.name)) == BTreeSet::from_iter(&job.cluster.stream)
        && shown.whereabouts.keys().eq(own.keys())
        && files.iter().all(is_here)
}
