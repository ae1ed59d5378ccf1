//! Turns the paths on the command line into the inputs that a node declares to its job.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use thresh_cluster::{Declared, FileFacts, FileIdentity, Pairing, SourceKind};
use thresh_reads::Lane;

use crate::args::Job;

/// An input that can be read only once. Whoever opens it submits it as a stream.
#[derive(Clone)]
pub struct Pipe {
    pub stream: String,
    pub path: PathBuf,
    pub batch_size: u64,
}

/// Gives the inputs, and the pipes that feed some of them.
///
/// `earlier` is what the job began with, if this command resumes it. A pipe's stream is named by its path followed by
/// `reader`, since `/dev/stdin` is a different pipe on each host.
pub fn declare(job: &Job, earlier: &[Declared], reader: &str, host: &str) -> Result<(Vec<Declared>, Vec<Pipe>)> {
    // Under --peers, other nodes may have saved the batches of a file that is gone. Only the leader knows that.
    declare_all(job, earlier, reader, host, job.cluster.peers.is_some())
}

/// Gives the inputs as they are now, including those that are gone.
pub fn declare_as_found(job: &Job) -> Result<Vec<Declared>> {
    declare_all(job, &[], "", "", true).map(|(inputs, _)| inputs)
}

fn declare_all(
    job: &Job,
    earlier: &[Declared],
    reader: &str,
    host: &str,
    may_be_absent: bool,
) -> Result<(Vec<Declared>, Vec<Pipe>)> {
    let batch_size = job.cluster.batch_size;
    let stream = |name| Declared {
        name,
        pairing: Pairing::Single,
        kind: SourceKind::Stream,
        batch_size,
        identities: Vec::new(),
    };
    let kind_of =
        |name: &str| earlier.iter().find(|it| it.name == name && it.batch_size == batch_size).map(|it| &it.kind);
    let (mut inputs, mut pipes) = (Vec::from_iter(job.cluster.stream.iter().cloned().map(stream)), Vec::new());
    for path in job.assembly.paths()? {
        let name =
            path.to_str().with_context(|| format!("{} is not valid UTF-8; rename it", path.display()))?.to_owned();
        let pipe = Pipe { stream: format!("{name}{reader}"), path: path.clone(), batch_size };
        let is_descriptor = path == *"/dev/stdin" || path.starts_with("/dev/fd") || path.starts_with("/proc/self");
        let kind = match path.metadata() {
            Ok(metadata) if metadata.is_dir() => bail!("{name} is a folder; name the files in it"),
            Ok(metadata) if metadata.is_file() && !is_descriptor => {
                let known = if let Some(&SourceKind::File(facts)) = kind_of(&name) { Some(facts) } else { None };
                SourceKind::File(FileFacts::of(&Lane::Single(&path), batch_size, known)?)
            }
            Ok(_) => SourceKind::Stream,
            Err(_) if kind_of(&pipe.stream) == Some(&SourceKind::Stream) => SourceKind::Stream,
            Err(_) if kind_of(&name).is_some() || may_be_absent => SourceKind::AbsentFile,
            Err(error) => bail!("cannot read {name}: {error}; check the path"),
        };
        if kind == SourceKind::Stream {
            inputs.push(stream(pipe.stream.clone()));
            pipes.push(pipe);
        } else {
            let identities =
                if matches!(kind, SourceKind::File(_)) { FileIdentity::of_all([&*name], host) } else { Vec::new() };
            inputs.push(Declared { name, pairing: Pairing::Single, kind, batch_size, identities });
        }
    }
    Ok((inputs, pipes))
}

/// Refuses a job that names nothing to read.
pub fn ensure_any<T>(inputs: &[T]) -> Result<()> {
    ensure!(!inputs.is_empty(), "no reads were given; name FASTQ or FASTA files");
    Ok(())
}

/// Whether a job begun with `earlier` can go on with `inputs`, with nothing read through again.
pub fn are_same(earlier: &[Declared], inputs: &[Declared]) -> bool {
    // A file is still the same if another host sees it, or it has been restored under another inode.
    let is_same = |old: &Declared, new: &Declared| {
        *old == Declared { identities: old.identities.clone(), ..new.clone() }
            || old.name == new.name && new.kind == SourceKind::AbsentFile
    };
    have_same_names(earlier, inputs)
        && inputs.iter().all(|new| earlier.iter().any(|old| old.name == new.name && is_same(old, new)))
}

/// Whether both name the same files and streams, whatever those hold.
pub fn have_same_names(earlier: &[Declared], inputs: &[Declared]) -> bool {
    earlier.len() == inputs.len() && inputs.iter().all(|new| earlier.iter().any(|old| old.name == new.name))
}
