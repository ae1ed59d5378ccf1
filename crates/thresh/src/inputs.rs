//! From the paths on the command line to the inputs that a node declares.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use thresh_cluster::{Declared, FileFacts, Pairing, SourceKind};
use thresh_reads::Lane;

use crate::args::Job;

/// An input that can be read only once. Whoever opens it submits it as a stream.
#[derive(Clone)]
pub struct Pipe {
    pub stream: String,
    pub path: PathBuf,
    pub batch_size: u64,
}

/// Gives the inputs, and the pipes that feed some of them. `earlier` is what was declared when this state folder was
/// first used. A pipe's stream is named by its path followed by `reader`, since one path is another pipe on each host.
pub fn declare(job: &Job, earlier: &[Declared], reader: &str) -> Result<(Vec<Declared>, Vec<Pipe>)> {
    let batch_size = job.cluster.batch_size;
    let stream = |name| Declared { name, pairing: Pairing::Single, kind: SourceKind::Stream, batch_size };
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
            // Other nodes may have saved its batches, which the leader knows.
            Err(_) if kind_of(&name).is_some() || job.cluster.peers.is_some() => SourceKind::AbsentFile,
            Err(error) => bail!("cannot read {name}: {error}; check the path"),
        };
        if kind == SourceKind::Stream {
            inputs.push(stream(pipe.stream.clone()));
            pipes.push(pipe);
        } else {
            inputs.push(Declared { name, pairing: Pairing::Single, kind, batch_size });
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
    let is_same = |a: &Declared, b: &Declared| a == b || a.name == b.name && b.kind == SourceKind::AbsentFile;
    earlier.len() == inputs.len() && inputs.iter().all(|input| earlier.iter().any(|old| is_same(old, input)))
}
