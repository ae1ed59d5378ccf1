//! Gets each member's range of a file onto the disks that are to hold it, as synced drafts.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crc32fast::Hasher;
use rustix::fs::{SeekFrom, seek};
use thresh_exchange::{Interrupted, Result, Sink};

use super::folder::{self, cannot_write};
use super::manifest::{Copy, Document, Part};
use crate::job::crew::Crew;

/// One member's range of a file.
pub(super) struct Text<'a> {
    pub name: &'static str,
    /// The size of each piece.
    pub sizes: Vec<u64>,
    pub write_piece: &'a (dyn Fn(usize, &mut Vec<u8>) + Sync),
}

/// The files that a member writes into, by the rank whose text goes there.
struct Files(BTreeMap<usize, Arc<File>>);

impl Sink for Files {
    fn accept(&self, from: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0[&from].write_all_at(bytes, offset)
    }
}

/// The whole team must call this.
pub(super) fn write(crew: &Crew, text: &Text) -> Result<Document> {
    let (crc32, copies) = match crew.config().terms.parts {
        true => write_parts(crew, text)?,
        false => (write_whole(crew, text)?, vec![Vec::new(); crew.team.size()]),
    };
    let ranges = crew.team.all_gather((crc32, text.sizes.iter().sum::<u64>()))?;
    let parts = ranges.iter().zip(copies).map(|(&(crc32, bytes), copies)| Part { bytes, crc32, copies }).collect();
    Ok(Document { bytes: ranges.iter().map(|&(_, bytes)| bytes).sum(), crc32: combined(ranges.into_iter()), parts })
}

/// Into one draft, which rank 0 makes. Gives the checksum of this member's range.
fn write_whole(crew: &Crew, text: &Text) -> Result<u32> {
    let (team, config) = (&*crew.team, crew.config());
    let made = (team.rank() == 0).then(|| create(crew, text.name)).transpose()?;
    let own = (text.sizes.iter().sum::<u64>(), config.incarnation);
    let (sizes, incarnations): (Vec<_>, Vec<_>) = team.all_gather(own)?.into_iter().unzip();

    let shares_host = crew.locations[0].host == config.location.host;
    let open = || File::options().write(true).open(folder::draft_by(crew, incarnations[0], text.name)).ok();
    let draft = shares_host.then(open).flatten();
    let files = (0..team.size()).filter_map(|rank| Some((rank, made.clone()?))).collect();
    let start = sizes[..team.rank()].iter().sum();
    let crc32 = deliver(crew, text, start, Files(files), draft.as_ref(), &[0])?;
    sync(crew, Vec::from_iter(made.clone()))?;
    made.map_or(Ok(()), |draft| ensure_filled(&draft, sizes.iter().sum()))
        .map_err(|error| cannot_write(crew, error))?;
    Ok(crc32)
}

/// Other processes have written into the draft by its name, so this makes sure that their text went into this very file,
/// and is still there: a range that is missing leaves it short, or leaves a hole.
fn ensure_filled(draft: &File, expected: u64) -> io::Result<()> {
    // An empty file has no hole to seek, and some filesystems cannot seek one.
    let filled = seek(draft, SeekFrom::Hole(0)).or_else(|_| draft.metadata().map(|it| it.len()))?;
    let damage = || io::Error::other(format!("a draft breaks off after {filled} of {expected} bytes"));
    (filled == expected).then_some(()).ok_or_else(damage)
}

/// Into a part on each member, and a copy on its partner. Gives this member's checksum, and every member's copies.
fn write_parts(crew: &Crew, text: &Text) -> Result<(u32, Vec<Vec<Copy>>)> {
    let team = &*crew.team;
    let partner = crew.copier.partners.first().copied();
    let own_holders: Vec<usize> = [team.rank()].into_iter().chain(partner).collect();
    let (mut files, mut copies) = (BTreeMap::new(), vec![Vec::new(); team.size()]);
    for (rank, holders) in team.all_gather(own_holders.clone())?.into_iter().enumerate() {
        for (copy, holder) in holders.into_iter().enumerate() {
            let file = folder::part_name(crew, text.name, rank, copy);
            if holder == team.rank() {
                files.insert(rank, create(crew, &file)?);
            }
            copies[rank].push(Copy { holder, host: crew.locations[holder].host.clone(), file });
        }
    }
    let made = files.values().cloned().collect();
    let crc32 = deliver(crew, text, 0, Files(files), None, &own_holders)?;
    sync(crew, made)?;
    Ok((crc32, copies))
}

fn create(crew: &Crew, name: &str) -> Result<Arc<File>> {
    File::create(folder::draft(crew, name)).map(Arc::new).map_err(|error| cannot_write(crew, error))
}

fn sync(crew: &Crew, files: Vec<Arc<File>>) -> Result<()> {
    let syncing = crew.station.scheduler.offload(move || files.iter().try_for_each(|file| file.sync_data()));
    // This is no sign of a slow node: one host may have to sync what all have written.
    crew.team.wait(syncing)?.map_err(|error| cannot_write(crew, error))
}

/// Writes this member's pieces straight into the draft if it has that open, and otherwise sends them to their holders.
/// Gives their checksum.
fn deliver(crew: &Crew, text: &Text, start: u64, files: Files, draft: Option<&File>, holders: &[usize]) -> Result<u32> {
    let (mut offsets, mut next) = (Vec::new(), start);
    for size in &text.sizes {
        offsets.push(next);
        next += size;
    }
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

pub(super) fn rendered<'a>(
    write_piece: &dyn Fn(usize, &mut Vec<u8>),
    piece: usize,
    buffer: &'a mut Vec<u8>,
) -> &'a [u8] {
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
