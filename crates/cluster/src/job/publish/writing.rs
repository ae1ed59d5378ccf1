//! Writes a large result as synced drafts. Each member of the team holds one contiguous range of its text.
//!
//! The text is then read back and compared with its checksum, in case another program or the filesystem has damaged it.
//! Those reads usually come from the page cache, so they do not test the disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{SeekFrom, seek};
use thresh_exchange::{Interrupted, Result, Scheduler, Sink};
use thresh_files::Drafts;
use tokio::time::timeout;

use super::checksum::{self, combined};
use super::folder::cannot_write;
use super::manifest::{Copy, Document, Part};
use crate::job::context::EpochContext;

/// A sync that is slower than this is taken to hang.
const SYNCED_BYTES_PER_SECOND_MIN: u64 = 4 << 20;

/// One member's range of a file.
pub(super) struct Text<'a> {
    pub name: &'static str,
    /// The size of each piece.
    pub sizes: Vec<u64>,
    pub write_piece: &'a WritePiece<'a>,
}

/// Appends the text of one piece to a buffer.
pub(super) type WritePiece<'a> = dyn Fn(usize, &mut Vec<u8>) -> Result<()> + Sync + 'a;

/// Receives text from other members, and writes each sender's text into the file that is meant for it.
struct Files {
    by_sender: BTreeMap<usize, Arc<File>>,
    scheduler: Arc<dyn Scheduler>,
}

impl Files {
    fn new(context: &EpochContext, by_sender: BTreeMap<usize, Arc<File>>) -> Self {
        Self { by_sender, scheduler: context.node.scheduler.clone() }
    }
}

impl Sink for Files {
    fn accept(&self, from: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // OUT may be on a slow file server, and the threads that serve links also send this node's heartbeats.
        let mut written = Ok(());
        self.scheduler.step_aside(&mut || written = self.by_sender[&from].write_all_at(bytes, offset));
        written
    }
}

/// The outcome of writing one file, as one member sees it.
struct Written {
    /// The checksum of this member's own range.
    crc32: u32,
    /// The ranges that this member must read back: the rank that made each, the file that holds it, and its offset there.
    to_read: Vec<(usize, Arc<File>, u64)>,
    /// For each rank, where the copies of its part are. These lists are empty without `--parts`.
    copies: Vec<Vec<Copy>>,
}

/// Writes, syncs and verifies the drafts of one file. The whole team must call this.
pub(super) fn write(context: &EpochContext, drafts: &Drafts, text: &Text) -> Result<Document> {
    let Written { crc32, to_read, copies } = if context.config().spec.parts {
        write_parts(context, drafts, text)?
    } else {
        write_whole(context, drafts, text)?
    };
    let ranges = context.team.all_gather((crc32, text.sizes.iter().sum::<u64>()))?;
    for (rank, file, start) in to_read {
        let (crc32, bytes) = ranges[rank];
        if checksum::of_range(&context.team, &file, start..start + bytes).map_err(|it| blame_out(context, it))? != crc32
        {
            return Err(cannot_write(context, format!("a draft of {} does not hold what was written", text.name)));
        }
    }
    let parts = ranges.iter().zip(copies).map(|(&(crc32, bytes), copies)| Part { bytes, crc32, copies }).collect();
    Ok(Document { bytes: ranges.iter().map(|&(_, bytes)| bytes).sum(), crc32: combined(ranges.into_iter()), parts })
}

/// Writes all ranges into one draft, which rank 0 makes. Text from other hosts is not read back, because one host would
/// then have to read the whole output, which may be larger than its cache.
fn write_whole(context: &EpochContext, drafts: &Drafts, text: &Text) -> Result<Written> {
    let (team, config) = (&*context.team, context.config());
    let made = (team.rank() == 0).then(|| create(context, drafts, text.name)).transpose()?;
    let own = (text.sizes.iter().sum::<u64>(), config.incarnation);
    let (sizes, incarnations): (Vec<_>, Vec<_>) = team.all_gather(own)?.into_iter().unzip();

    let shares_host = context.locations[0].host == config.location.host;
    let draft = shares_host.then(|| drafts.open_by(incarnations[0], text.name).ok()).flatten().map(Arc::new);
    let files = (0..team.size()).filter_map(|rank| Some((rank, made.clone()?))).collect();
    let start = sizes[..team.rank()].iter().sum();
    let crc32 = deliver(context, text, start, Files::new(context, files), draft.as_deref(), &[0])?;
    sync(context, Vec::from_iter(made.clone()))?;
    made.map_or(Ok(()), |draft| ensure_filled(&draft, sizes.iter().sum()))
        .map_err(|error| cannot_write(context, error))?;
    let to_read = Vec::from_iter(draft.map(|draft| (team.rank(), draft, start)));
    Ok(Written { crc32, to_read, copies: vec![Vec::new(); team.size()] })
}

/// Other processes have written into the draft by its name, so this makes sure that their text went into this very file,
/// and is still there: a range that is missing leaves it short, or leaves a hole.
fn ensure_filled(draft: &File, expected: u64) -> io::Result<()> {
    // An empty file has no hole to seek, and some filesystems cannot seek one.
    let filled = seek(draft, SeekFrom::Hole(0)).or_else(|_| draft.metadata().map(|it| it.len()))?;
    let damage = || io::Error::other(format!("a draft breaks off after {filled} of {expected} bytes"));
    (filled == expected).then_some(()).ok_or_else(damage)
}

/// Writes each member's range into a part on its own host, and into a copy on the node that holds its second copies.
fn write_parts(context: &EpochContext, drafts: &Drafts, text: &Text) -> Result<Written> {
    let team = &*context.team;
    let partner = context.replicator.partners.first().copied();
    let own_holders: Vec<usize> = [team.rank()].into_iter().chain(partner).collect();
    let (mut files, mut copies) = (BTreeMap::new(), vec![Vec::new(); team.size()]);
    for (rank, holders) in team.all_gather(own_holders.clone())?.into_iter().enumerate() {
        for (copy, holder) in holders.into_iter().enumerate() {
            let file = drafts.part_name(rank, &[["", "copy-"][copy], text.name].concat());
            if holder == team.rank() {
                files.insert(rank, create(context, drafts, &file)?);
            }
            copies[rank].push(Copy { holder, host: context.locations[holder].host.clone(), file });
        }
    }
    let made = files.values().cloned().collect();
    let to_read = files.iter().map(|(&rank, file)| (rank, file.clone(), 0)).collect();
    let crc32 = deliver(context, text, 0, Files::new(context, files), None, &own_holders)?;
    sync(context, made)?;
    Ok(Written { crc32, to_read, copies })
}

fn create(context: &EpochContext, drafts: &Drafts, name: &str) -> Result<Arc<File>> {
    drafts.create(name).map(Arc::new).map_err(|error| cannot_write(context, error))
}

/// Reports a local I/O error as a problem with OUT. It would otherwise be taken for a fault of this node's state folder.
fn blame_out(context: &EpochContext, cause: Interrupted) -> Interrupted {
    if let Interrupted::Local(error) = cause { cannot_write(context, error) } else { cause }
}

/// Syncs drafts, with a time-out that grows with their size. One host may have to sync what the whole team has written,
/// so the leader must not take it for a slow node meanwhile.
fn sync(context: &EpochContext, files: Vec<Arc<File>>) -> Result<()> {
    let bytes: u64 = files.iter().filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum();
    let limit = 2 * context.view.disk_timeout() + Duration::from_secs(bytes / SYNCED_BYTES_PER_SECOND_MIN);
    let syncing = context.node.scheduler.offload(move || files.iter().try_for_each(|file| file.sync_data()));
    let hung = |_| Interrupted::Local(format!("{} has not answered for {limit:.0?}", context.config().out.display()));
    context
        .team
        .wait(async { timeout(limit, syncing).await })?
        .map_err(hung)?
        .map_err(|error| cannot_write(context, error))
}

/// Writes this member's pieces straight into the draft if it has that open, and otherwise sends them to their holders.
/// Gives their checksum.
fn deliver(
    context: &EpochContext,
    text: &Text,
    start: u64,
    files: Files,
    draft: Option<&File>,
    holders: &[usize],
) -> Result<u32> {
    let (mut offsets, mut next) = (Vec::new(), start);
    for size in &text.sizes {
        offsets.push(next);
        next += size;
    }
    context.reporter.expect(offsets.len());
    let delivered = context.team.exchange_into(Arc::new(files), |post| {
        context.team.for_each(offsets.len(), <(Vec<u8>, Vec<_>)>::default, |(buffer, checksums), piece| {
            let bytes = rendered(text.write_piece, piece, buffer)?;
            assert_eq!(bytes.len() as u64, text.sizes[piece], "a piece has the size that it was said to");
            checksums.push((piece, crc32fast::hash(bytes)));
            context.reporter.advance();
            match draft {
                Some(draft) => Ok(draft.write_all_at(bytes, offsets[piece])?),
                None => holders.iter().try_for_each(|&holder| post.send(holder, offsets[piece], bytes)),
            }
        })
    });
    let delivered = delivered.map_err(|cause| blame_out(context, cause))?;
    let checksums: BTreeMap<usize, u32> = delivered.into_iter().flat_map(|(_, checksums)| checksums).collect();
    Ok(combined(checksums.into_values().zip(text.sizes.iter().copied())))
}

/// The text of one piece, made in `buffer`.
pub(super) fn rendered<'a>(
    write_piece: &dyn Fn(usize, &mut Vec<u8>) -> Result<()>,
    piece: usize,
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8]> {
    buffer.clear();
    write_piece(piece, buffer)?;
    Ok(buffer)
}
