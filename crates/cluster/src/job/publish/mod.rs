//! Puts the results in place.
//!
//! Each member holds a contiguous range of each file's text. Either all write their ranges into one draft on the host
//! of rank 0, or each writes a part of its own and a partner a copy of it. Drafts and parts are named for their
//! epoch, so a stale member can harm none but its own. `contigs.fa`, or the manifest of the parts, appears last, by
//! rename, when everything else is synced.

mod record;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc32fast::Hasher;
use serde::Serialize;
use thresh_dna::Spectrum;
use thresh_exchange::{Interrupted, Result, Sink};
use thresh_graph::{Contigs, Printer};
use thresh_rules::format::spectrum_tsv;

use crate::job::crew::Crew;
use crate::job::findings::Findings;
use crate::job::ingest::Reads;
use crate::protocol::ledger::Outcome;
use crate::protocol::messages::Phase;

/// The name of the contigs.
pub const CONTIGS: &str = "contigs.fa";
/// What takes its place when the output is left in parts.
pub const MANIFEST: &str = "manifest.json";
/// The name of the graph.
pub const GRAPH: &str = "graph.gfa";
/// Files whose names begin so are unfinished.
pub const DRAFT_PREFIX: &str = ".draft-";
const PART_PREFIX: &str = "part-";
const SPECTRUM: &str = "spectrum.tsv";

/// One member's range of a file.
struct Text<'a> {
    name: &'static str,
    /// The size of each piece.
    sizes: Vec<u64>,
    write_piece: &'a (dyn Fn(usize, &mut Vec<u8>) + Sync),
}

/// The files of an output that is left in parts.
type Manifest = BTreeMap<&'static str, Document>;

#[derive(Serialize)]
struct Document {
    bytes: u64,
    crc32: u32,
    /// Concatenated, they are the file.
    parts: Vec<Part>,
}

#[derive(Serialize)]
struct Part {
    bytes: u64,
    crc32: u32,
    /// Each is the whole part, in the output folder of its host.
    copies: Vec<Copy>,
}

#[derive(Serialize)]
struct Copy {
    #[serde(skip)]
    holder: usize,
    host: String,
    file: String,
}

pub(super) fn publish<const W: usize>(
    crew: &Crew,
    reads: &Reads,
    contigs: &Contigs,
    findings: &Findings,
) -> Result<()> {
    let (team, config) = (&*crew.team, crew.config());
    crew.enter(contigs.k(), Phase::Publish);
    let printer = Printer::new::<W>(team, contigs, config.terms.options.gfa)?;
    let pieces = || (0..printer.pieces()).collect::<Vec<_>>();

    let mut manifest = Manifest::new();
    let sizes = team.map(pieces(), |piece| Ok(printer.fasta_bytes(piece)))?;
    let fasta = Text { name: CONTIGS, sizes, write_piece: &|piece, out| printer.write_fasta(piece, out) };
    manifest.insert(CONTIGS, write(crew, &fasta)?);
    if config.terms.options.gfa {
        let write_piece = &|piece, out: &mut Vec<u8>| printer.write_gfa(piece, out);
        let sizes = team.map(pieces(), |piece| Ok(rendered(write_piece, piece, &mut Vec::new()).len() as u64))?;
        manifest.insert(GRAPH, write(crew, &Text { name: GRAPH, sizes, write_piece })?);
    }
    team.wait_for_self(crew.station.store.sync())??;
    let run = record::describe(crew, reads, findings, contigs, manifest[CONTIGS].crc32)?;

    let (out, spectrum) = (&config.out, &findings.tally.spectrum);
    let is_first_on_host = crew.locations.iter().position(|it| it.host == config.location.host) == Some(team.rank());
    let reveals = team.rank() == 0 || config.terms.parts && is_first_on_host;
    if config.terms.parts {
        name_parts(crew, &manifest).map_err(|error| cannot_write(crew, error))?;
    }
    if reveals {
        draft_summaries(crew, spectrum, &manifest).map_err(|error| cannot_write(crew, error))?;
    }
    if team.rank() == 0 {
        team.check()?;
        thresh_report::write(out, &run, spectrum).map_err(|error| cannot_write(crew, error))?;
    }
    // Every draft is now older than the next epoch, which can therefore clear it away.
    crew.barrier()?;
    if reveals {
        reveal(crew).map_err(|error| cannot_write(crew, error))?;
    }
    if team.rank() == 0 {
        tracing::info!(
            "wrote {} contigs of {} bases in {} on {}",
            run.contigs,
            run.contig_bases,
            out.display(),
            config.location.host
        );
    }
    crew.barrier()?;
    // A host that is not in the team may hold an earlier manifest, whose parts must then stay.
    if reveals && crew.roster.absent.is_empty() {
        clear_earlier(crew, PART_PREFIX).map_err(|error| cannot_write(crew, error))?;
    }
    Ok(())
}

/// The files that a member writes into, by the rank whose text goes there.
struct Files(BTreeMap<usize, Arc<File>>);

impl Sink for Files {
    fn accept(&self, from: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0[&from].write_all_at(bytes, offset)
    }
}

/// Writes and syncs a draft, or the parts of one.
fn write(crew: &Crew, text: &Text) -> Result<Document> {
    let (team, config) = (&*crew.team, crew.config());
    let partner = crew.copier.partners.first().map(|&(rank, _)| rank);
    let holders: Vec<Vec<usize>> = match config.terms.parts {
        true => team.all_gather([team.rank()].into_iter().chain(partner).collect())?,
        false => vec![vec![0]; team.size()],
    };
    let name_of = |rank: usize, copy: usize| match config.terms.parts {
        true => format!("{}{rank:04}{}-{}", epoch_prefix(crew, PART_PREFIX), ["", "-copy"][copy], text.name),
        false => text.name.to_owned(),
    };

    let (mut created, mut files) = (BTreeMap::new(), BTreeMap::new());
    for (rank, holders) in holders.iter().enumerate() {
        let Some(name) = holders.iter().position(|&holder| holder == team.rank()).map(|copy| name_of(rank, copy))
        else {
            continue;
        };
        if !created.contains_key(&name) {
            let file = File::create(draft(crew, &name)).map_err(|error| cannot_write(crew, error))?;
            created.insert(name.clone(), Arc::new(file));
        }
        files.insert(rank, created[&name].clone());
    }
    let own = (text.sizes.iter().sum::<u64>(), config.incarnation);
    let (sizes, incarnations): (Vec<_>, Vec<_>) = team.all_gather(own)?.into_iter().unzip();
    let start = if config.terms.parts { 0 } else { sizes[..team.rank()].iter().sum() };
    let shares_draft = !config.terms.parts && crew.locations[0].host == config.location.host;
    let open_draft = || File::options().write(true).open(draft_by(crew, incarnations[0], text.name)).ok();
    let draft = shares_draft.then(open_draft).flatten();

    let crc32 = deliver(crew, text, start, Files(files), draft.as_ref(), &holders[team.rank()])?;
    let syncing = crew.station.scheduler.offload(move || created.values().try_for_each(|file| file.sync_data()));
    // This is no sign of a slow node: one host may have to sync what all have written.
    team.wait(syncing)?.map_err(|error| cannot_write(crew, error))?;

    let copy = |rank, (copy, &holder): (usize, &usize)| Copy {
        holder,
        host: crew.locations[holder].host.clone(),
        file: name_of(rank, copy),
    };
    let part = |(rank, crc32): (usize, u32)| Part {
        bytes: sizes[rank],
        crc32,
        copies: holders[rank].iter().enumerate().map(|it| copy(rank, it)).collect(),
    };
    let parts: Vec<Part> = team.all_gather(crc32)?.into_iter().enumerate().map(part).collect();
    Ok(Document {
        bytes: sizes.iter().sum(),
        crc32: combined(parts.iter().map(|part| (part.crc32, part.bytes))),
        parts,
    })
}

/// Writes this member's pieces straight into the draft if it has that open, and otherwise sends them to their holders.
/// Gives their checksum.
fn deliver(crew: &Crew, text: &Text, start: u64, files: Files, draft: Option<&File>, holders: &[usize]) -> Result<u32> {
    let offsets: Vec<u64> =
        text.sizes.iter().scan(start, |next, size| Some(std::mem::replace(next, *next + size))).collect();
    crew.reporter.expect(offsets.len());
    let delivered = crew.team.exchange_into(Arc::new(files), |post| {
        crew.team.for_each(offsets.len(), <(Vec<u8>, Vec<_>)>::default, |(buffer, checksums), piece| {
            let bytes = rendered(text.write_piece, piece, buffer);
            assert_eq!(bytes.len() as u64, text.sizes[piece], "a piece has the size that it was said to");
            checksums.push((piece, crc32fast::hash(bytes)));
            crew.reporter.advance();
            match draft {
                Some(draft) => Ok(draft.write_all_at(bytes, offsets[piece])?),
                None => holders.iter().try_for_each(|&holder| post.send(holder, offsets[piece], bytes)),
            }
        })
    });
    let delivered = delivered
        .map_err(|cause| if let Interrupted::Local(error) = cause { cannot_write(crew, error) } else { cause })?;
    let checksums: BTreeMap<usize, u32> = delivered.into_iter().flat_map(|(_, checksums)| checksums).collect();
    Ok(combined(checksums.into_values().zip(text.sizes.iter().copied())))
}

fn rendered<'a>(write_piece: &dyn Fn(usize, &mut Vec<u8>), piece: usize, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    write_piece(piece, buffer);
    buffer
}

/// The CRC-32 of a whole, from the CRC-32 and size of each of its pieces.
fn combined(pieces: impl Iterator<Item = (u32, u64)>) -> u32 {
    let mut whole = Hasher::new();
    pieces.for_each(|(crc32, bytes)| whole.combine(&Hasher::new_with_initial_len(crc32, bytes)));
    whole.finalize()
}

/// Drafts the small files.
fn draft_summaries(crew: &Crew, spectrum: &Spectrum, manifest: &Manifest) -> io::Result<()> {
    write_synced(&draft(crew, SPECTRUM), spectrum_tsv(spectrum).as_bytes())?;
    if crew.config().terms.parts {
        write_synced(&draft(crew, MANIFEST), &serde_json::to_vec_pretty(manifest)?)?;
    }
    Ok(())
}

/// Gives this member's parts the names by which a manifest may know them.
fn name_parts(crew: &Crew, manifest: &Manifest) -> io::Result<()> {
    let out = &crew.config().out;
    let copies = manifest.values().flat_map(|document| &document.parts).flat_map(|part| &part.copies);
    for copy in copies.filter(|copy| copy.holder == crew.team.rank()) {
        fs::rename(draft(crew, &copy.file), out.join(&copy.file))?;
    }
    File::open(out)?.sync_all()
}

fn draft(crew: &Crew, name: &str) -> PathBuf {
    draft_by(crew, crew.config().incarnation, name)
}

/// A draft is named for the process that makes it. Hosts may share a folder, and nodes of one host may not: what an
/// earlier job has left in one must never be taken for the draft of rank 0.
fn draft_by(crew: &Crew, incarnation: u64, name: &str) -> PathBuf {
    crew.config().out.join(format!("{}{incarnation:x}-{name}", epoch_prefix(crew, DRAFT_PREFIX)))
}

/// Renames this epoch's drafts into place. Those of earlier epochs go first, so that a stale member that wakes up here
/// cannot put a manifest of parts that are gone over the right one.
fn reveal(crew: &Crew) -> io::Result<()> {
    let (terms, out) = (&crew.config().terms, &crew.config().out);
    let folder = File::open(out)?;
    clear_earlier(crew, DRAFT_PREFIX)?;
    fs::rename(draft(crew, SPECTRUM), out.join(SPECTRUM))?;
    if terms.options.gfa && !terms.parts {
        fs::rename(draft(crew, GRAPH), out.join(GRAPH))?;
    }
    folder.sync_all()?;
    let last = if terms.parts { MANIFEST } else { CONTIGS };
    fs::rename(draft(crew, last), out.join(last))?;
    folder.sync_all()
}

/// Removes the drafts or the parts that earlier epochs have left.
fn clear_earlier(crew: &Crew, kind: &str) -> io::Result<()> {
    let out = &crew.config().out;
    for name in fs::read_dir(out)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok()) {
        let epoch = name.strip_prefix(kind).and_then(|rest| rest.split_once('-')?.0.parse::<u64>().ok());
        if epoch.is_some_and(|epoch| epoch < crew.roster.epoch) {
            // Another host that shares the folder may have been quicker.
            let _ = fs::remove_file(out.join(name));
        }
    }
    Ok(())
}

fn epoch_prefix(crew: &Crew, kind: &str) -> String {
    format!("{kind}{}-", crew.roster.epoch)
}

fn write_synced(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_data()
}

/// Every member would meet the same trouble with a shared folder, so it ends the job, which can then be resumed.
/// A stale member, whose draft a later epoch has cleared away, is not listened to.
fn cannot_write(crew: &Crew, error: impl std::fmt::Display) -> Interrupted {
    let (out, host) = (crew.config().out.display(), &crew.config().location.host);
    crew.fail(Outcome::Failed(format!(
        "cannot write in {out} on {host}: {error}; make room or mend it, and run the same command again"
    )))
}
