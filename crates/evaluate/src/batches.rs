//! Saves the batches of the assemblies, and deals them out to the team.
//!
//! The batches of all files are numbered in order, those of the first assembly first. A node has one range of them, so the
//! lines that it writes about them are one range of each file.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_assembly::{Checkpoint, Progress, Slot};
use thresh_exchange::{Interrupted, Post, Result, Sink, Team};
use thresh_pool::{Pool, Priority, SpillCell};
use thresh_reads::{
    Batch, FastaSlice, InputError, Labels, Seams, SequenceDigest, for_each_spelt_batch, longest_window_bytes,
};
use thresh_shuffle::{self as shuffle, BucketLayout, Compact};
use xxhash_rust::xxh3::xxh3_64;

/// The reason why the assemblies cannot be evaluated, in words for the user.
pub type Refusal = String;

/// The most new letters in a batch. What is known of its k-mers then takes a few megabytes.
pub(crate) const MOST_LETTERS: usize = 1 << 20;

/// A plain file is read in slices of at least about so many batches.
const SLICE_BATCHES: u64 = 256;
/// A gzip file is inflated on up to so many threads of its reader, if the pool has room for them.
const MOST_DECODING_THREADS: usize = 8;
const BYTES_PER_DECODING_THREAD: usize = 32 << 20;

/// A file of an assembly, or a slice of one. An assembly has several files only if it was left in parts.
pub struct FastaFile {
    /// The number of the assembly, from 0.
    pub assembly: usize,
    /// Its path, if this node is the one to read it.
    pub path: Option<PathBuf>,
    /// The number of the slice, and that of all slices of its file.
    pub slice: [u64; 2],
}

impl FastaFile {
    /// The slices that a file is worth, if there are so many threads to read it.
    pub fn slices(path: &Path, batch_letters: usize, threads: usize) -> u64 {
        let least = SLICE_BATCHES * batch_letters.clamp(1, MOST_LETTERS) as u64;
        (FastaSlice::plain_bytes(path).unwrap_or(0) / least).clamp(1, threads as u64)
    }
}

/// What a file has held. The summary of the checkpoint begins with a list of these.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Extent {
    assembly: usize,
    batches: usize,
    letters: u64,
    digest: SequenceDigest,
}

/// What precedes the packed letters in a part of the checkpoint.
#[derive(Serialize, Deserialize)]
struct Head {
    file: usize,
    ordinal: usize,
    labels: Labels,
}

/// Keeps the parts that arrive, by their tags.
struct Arrivals {
    pool: Arc<Pool>,
    arrived: Mutex<BTreeMap<u64, SpillCell<Vec<u8>>>>,
}

impl Sink for Arrivals {
    fn accept(&self, _: usize, tag: u64, bytes: &[u8]) -> io::Result<()> {
        let part = SpillCell::new(bytes.to_vec(), &self.pool)?;
        self.arrived.lock().insert(tag, part);
        Ok(())
    }
}

/// Runs an exchange, and gives the parts that this node was sent, in the order of their tags.
fn exchange<T>(team: &Team, send: impl FnOnce(&Post) -> Result<T>) -> Result<(T, Vec<SpillCell<Vec<u8>>>)> {
    let parts = Arc::new(Arrivals { pool: team.pool().clone(), arrived: Mutex::default() });
    let result = team.exchange_into(parts.clone(), send)?;
    Ok((result, std::mem::take(&mut *parts.arrived.lock()).into_values().collect()))
}

/// Why the reading of a file stopped.
enum Stop {
    Input(InputError),
    Team(Interrupted),
}

impl From<InputError> for Stop {
    fn from(error: InputError) -> Self {
        Self::Input(error)
    }
}

/// The slice with this number among all, if this node reads it.
fn own_slice(files: &[FastaFile], file: usize) -> Option<FastaSlice> {
    let FastaFile { assembly, path, slice: [number, count] } = &files[file];
    let is_first = file == 0 || files[file - 1].assembly != *assembly;
    Some(FastaSlice { path: path.clone()?, number: *number, count: *count, is_first })
}

/// Gives the seams of each slice. It gives none for an assembly of one slice, or with a flaw in any. Its files are then read whole,
/// so that an error can name its record. The whole team must call this.
fn find_seams(team: &Team, progress: &dyn Progress, files: &[FastaFile]) -> Result<Vec<Option<Seams>>> {
    let assemblies = || files.chunk_by(|one, next| one.assembly == next.assembly);
    if assemblies().all(|it| it.len() == 1) {
        return Ok(vec![None; files.len()]);
    }
    let are_shared = assemblies().flat_map(|it| std::iter::repeat_n(it.len() > 1, it.len()));
    let own = are_shared.enumerate().filter(|it| it.1).filter_map(|(file, _)| Some((file, own_slice(files, file)?)));
    let own = team.map(own.collect(), |(file, slice)| {
        let advance = || {
            progress.expect(1);
            progress.advance();
            team.check().map_err(Stop::Team)
        };
        match slice.ends(advance) {
            Err(Stop::Team(cause)) => Err(cause),
            Err(Stop::Input(error)) => Err(Interrupted::Local(error.to_string())),
            Ok(ends) => Ok((file, ends)),
        }
    })?;
    let (mut ends, mut seams) = (BTreeMap::from_iter(team.all_gather(own)?.into_iter().flatten()), Vec::new());
    for count in assemblies().map(<[_]>::len) {
        let end = seams.len() + count;
        let found: Option<Vec<_>> = (seams.len()..end).map(|file| ends.remove(&file).flatten()).collect();
        seams.extend(found.iter().flat_map(|it| Seams::of_all(it)).map(Some));
        seams.resize(end, None);
    }
    Ok(seams)
}

/// Reads each file or slice on one node, in batches of at most `batch_letters`, and spreads those over the ranks of the `keepers`.
/// Those of the first `spelt` assemblies have their [`Labels::spelling`]. A node asks whether an assembly `is_unchanged` once it has
/// read its share of that.
pub fn read(
    (team, progress): (&Team, &dyn Progress),
    (files, keepers): (&[FastaFile], &[usize]),
    (batch_letters, spelt): (usize, usize),
    is_unchanged: &(dyn Fn(usize) -> Result<bool> + Sync),
) -> Result<Result<Unsaved, Refusal>> {
    let own = Vec::from_iter((0..files.len()).filter_map(|file| Some((file, own_slice(files, file)?))));
    let seams = find_seams(team, progress, files)?;
    let read = |post: &Post, file: usize, slice: &FastaSlice| {
        let (mut extent, path) = (Extent { assembly: files[file].assembly, ..Extent::default() }, &slice.path);
        let _window = team.pool().reserve(longest_window_bytes(path, &|| true) as usize)?;
        let (batch_letters, is_spelt) = (batch_letters.clamp(1, MOST_LETTERS), files[file].assembly < spelt);
        let deliver = |labels: Labels, batch: Batch| {
            let ordinal = extent.batches;
            extent.batches += 1;
            extent.digest.append(labels.digest);
            extent.letters += batch.summary().bases - labels.repeated as u64;
            let mut part = postcard::to_stdvec(&Head { file, ordinal, labels }).expect("plain data can be encoded");
            part.extend_from_slice(batch.bytes());
            progress.expect(1);
            progress.advance();
            let tag = (ordinal * files.len() + file) as u64;
            post.send(keepers[(file + ordinal) % keepers.len()], tag, &part).map_err(Stop::Team)
        };
        let read = match seams[file].clone() {
            Some(seams) => slice.for_each_batch(seams, (batch_letters, is_spelt), deliver),
            None if slice.number == 0 => {
                let threads = team.threads().min(MOST_DECODING_THREADS);
                let room = team.pool().try_reserve(threads * BYTES_PER_DECODING_THREAD, Priority::Working);
                for_each_spelt_batch(path, (batch_letters, is_spelt), room.as_ref().map_or(1, |_| threads), deliver)
            }
            None => Ok(()),
        };
        match read {
            Err(Stop::Team(cause)) => Err(cause),
            Err(Stop::Input(error)) if !error.is_bad_content() => Err(Interrupted::Local(error.to_string())),
            Err(Stop::Input(error)) => Ok(Err(error.to_string())),
            Ok(()) if !is_unchanged(extent.assembly)? => {
                Ok(Err(format!("{} changed while it was being read; run again once it is complete", path.display())))
            }
            Ok(()) => Ok(Ok(extent)),
        }
    };
    let (own, parts) = exchange(team, |post| team.map(own, |(file, slice)| Ok((file, read(post, file, &slice)?))))?;
    let all: BTreeMap<_, _> = team.all_gather(own)?.into_iter().flatten().collect();
    assert_eq!(all.len(), files.len(), "each file has a reader");
    Ok(all.into_values().collect::<Result<_, _>>().map(|extents| Unsaved { extents, parts }))
}

/// This node's share of the batches that a team has [`read`].
pub struct Unsaved {
    extents: Vec<Extent>,
    parts: Vec<SpillCell<Vec<u8>>>,
}

impl Unsaved {
    /// That of all that has been read of the assembly with this number.
    pub fn digest_of(&self, assembly: usize) -> SequenceDigest {
        let mut digest = SequenceDigest::default();
        self.extents.iter().filter(|it| it.assembly == assembly).for_each(|it| digest.append(it.digest));
        digest
    }

    /// Saves the batches, with a note that [`note_in`] gives back. The whole team must call this.
    pub fn save(self, slot: Slot, note: &impl Serialize) -> Result<Checkpoint> {
        slot.save(&(&self.extents, note), self.parts.len(), |index| Ok(self.parts[index].read()?.to_vec()))
    }
}

/// See [`Unsaved::save`].
pub fn note_in<T: DeserializeOwned>(saved: &Checkpoint) -> T {
    saved.summary::<(Vec<Extent>, T)>().1
}

/// This node's range of the batches.
pub struct Batches {
    /// The letters in each assembly.
    pub letters: Vec<u64>,
    /// It has a bucket for each batch, whose id is the number of the batch.
    pub layout: BucketLayout,
    /// The number of this node's first batch.
    pub first: usize,
    /// The number of the first batch of the second assembly, or of all batches if there is none.
    second_assembly: usize,
    parts: Vec<SpillCell<Vec<u8>>>,
}

impl Batches {
    /// Deals out those of some of the saved assemblies, which are then numbered from 0. The whole team must call this.
    pub fn deal(team: &Team, saved: &Checkpoint, assemblies: Range<usize>) -> Result<Self> {
        let extents: Vec<Extent> = postcard::from_bytes(&saved.summary).expect("`save` encoded it");
        let (mut letters, mut firsts, mut count) = (vec![0; assemblies.len()], Vec::new(), 0);
        for extent in &extents {
            firsts.push(assemblies.contains(&extent.assembly).then_some(count));
            if assemblies.contains(&extent.assembly) {
                letters[extent.assembly - assemblies.start] += extent.letters;
                count += extent.batches;
            }
        }
        let layout = BucketLayout::with_buckets(team, count.div_ceil(team.size()));
        let send = |post: &Post, part| {
            let part = (saved.read)(part)?;
            let Head { file, ordinal, .. } = postcard::from_bytes(&part).expect("`save` encoded it");
            let Some(number) = firsts[file].map(|first| first + ordinal) else { return Ok(()) };
            post.send(number / layout.buckets_per_node, number as u64, &part)
        };
        let (_, parts) = exchange(team, |post| team.map(saved.share.clone(), |part| send(post, part)))?;
        let second_assembly = extents.iter().filter(|it| it.assembly == assemblies.start).map(|it| it.batches).sum();
        Ok(Self { letters, layout, first: team.rank() * layout.buckets_per_node, second_assembly, parts })
    }

    /// The positions of this node's batches in its range.
    pub fn indices(&self) -> Vec<usize> {
        (0..self.parts.len()).collect()
    }

    /// The assembly of the batch with this number.
    pub fn assembly_of(&self, number: usize) -> usize {
        usize::from(number >= self.second_assembly)
    }

    /// Reads one of this node's batches.
    pub fn get(&self, index: usize) -> Result<(Labels, Batch)> {
        let part = self.parts[index].read()?;
        let (Head { labels, .. }, batch) = postcard::take_from_bytes(&part).expect("`save` encoded it");
        Ok((labels, Batch::decode(batch.to_vec().into()).map_err(io::Error::other)?))
    }

    /// Gives an assembly whose sequences cannot be listed by their names, with the reason. Only the second may be empty,
    /// as `alternates.fa` can be.
    pub fn find_flaw(&self, team: &Team) -> Result<Option<(usize, String)>> {
        if self.second_assembly == 0 {
            return Ok(Some((0, "holds no sequence; give the assembly as FASTA".to_owned())));
        }
        let (_, inbox) = shuffle::all_to_all(team, self.layout, self.indices(), |index, outbox| {
            let (Labels { names, repeated, .. }, _) = self.get(index)?;
            let assembly = self.assembly_of(self.first + index);
            let mut begun_here = names.into_iter().skip(usize::from(repeated > 0));
            begun_here.try_for_each(|name| outbox.send_by_hash(xxh3_64(name.as_bytes()), &Compact((assembly, name))))
        })?;
        let flawed = inbox.map(team, |bucket| {
            let mut names: Vec<(usize, String)> = bucket.records().map(|Compact(name)| name).collect();
            names.sort_unstable();
            Ok(names.chunk_by(|a, b| a == b).find(|it| it.len() > 1 || it[0].1.is_empty()).map(|it| it[0].clone()))
        })?;
        let first = team.all_reduce(flawed.into_iter().flatten().min(), |a, b| a.into_iter().chain(b).min())?;
        Ok(first.map(|(assembly, name)| match name.is_empty() {
            true => (assembly, "has a sequence without a name; put one right after each `>`".to_owned()),
            false => {
                (assembly, format!("has several sequences named {name:?}; make the names differ with `seqkit rename`"))
            }
        }))
    }
}
