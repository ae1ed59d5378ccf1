//! Decides how the missing batches of files are to be read. Every member works out the same assignment.
//!
//! There are two ways. If the files divide well among the members, each member reads its own and saves what it reads,
//! without waiting for any other. That is the cheaper way. Otherwise the whole team reads the files together, in slices
//! (see the crate `thresh-slices`), which shares out both the reading and the saving however few the files are.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use thresh_reads::{PARALLEL_GZIP_THREADS, is_named_like_frames};

use super::inventory::BatchInventory;
use crate::source::{FileFacts, Source, SourceId};

/// Members read alone only if none would then save this many times the mean.
const MOST_SAVED: f64 = 1.5;
/// A load within this many batches of the mean counts as even, since batches cannot be divided.
const SPARE_BATCHES: u64 = 2;
/// A file is small if each thread has the text of so many to read.
const SMALL_FILES_PER_THREAD: u64 = 4;
/// How many threads that read gzip slices it takes to match one that reads a file alone: if each has a file to itself,
/// and if they share files and so inflate them twice. Both include the waiting in supersteps (`journal/slices.md`).
const THREADS_WITH_OWN_FILES: f64 = 1.6;
const THREADS_SHARING_FILES: f64 = 4.0;

/// Reading that one member does alone. A source is given by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadTask {
    /// One batch of an uncompressed file of single reads.
    Batch { source: usize, ordinal: u64 },
    /// All missing batches of a source that can only be read from its start.
    Whole { source: usize },
}

impl ReadTask {
    pub fn source(&self) -> usize {
        let (&Self::Whole { source } | &Self::Batch { source, .. }) = self;
        source
    }
}

/// Who reads what.
pub(super) struct Assignment {
    /// The sources that the team reads together: the index of each, and the ranks that read it.
    pub sliced: Vec<(usize, Vec<usize>)>,
    /// For each rank, what it reads alone.
    pub tasks: Vec<Vec<ReadTask>>,
    /// For each rank, how many times an even share of all sources that is, rounded up.
    pub shares: Vec<usize>,
    /// For each rank, about the size of that text.
    pub text_bytes: Vec<u64>,
}

/// The team that is to read.
pub(super) struct Members {
    /// The threads of each rank.
    pub threads: Vec<usize>,
    /// Sick members that are in the team only for their reads. They read only what nobody else can.
    pub suppliers: Vec<usize>,
}

/// A source with missing batches that some member can read.
struct Readable<'a> {
    index: usize,
    source: &'a Source,
    facts: &'a FileFacts,
    inventory: &'a BatchInventory,
    readers: Vec<usize>,
}

/// What one rank would read alone.
#[derive(Clone, Default)]
struct Load {
    tasks: Vec<ReadTask>,
    text_bytes: u64,
    /// The number of files that it reads from their start.
    whole_files: usize,
}

impl Assignment {
    /// Assigns all missing batches that some member can read. The sources in `unsliceable` have failed in slices, and the
    /// ranks that have been `relieved` for being slow read only what no other can.
    pub fn new(
        sources: &[Source],
        inventories: &[BatchInventory],
        unsliceable: &BTreeSet<SourceId>,
        relieved: &[usize],
        members: &Members,
    ) -> Self {
        let readable = sources.iter().zip(inventories).enumerate().filter_map(|(index, (source, inventory))| {
            let (sick, fit): (Vec<_>, Vec<_>) = inventory.readers().partition(|rank| members.suppliers.contains(rank));
            let (slow, fast): (Vec<_>, Vec<_>) = fit.into_iter().partition(|rank| relieved.contains(rank));
            let readable = Readable {
                index,
                source,
                facts: source.facts()?,
                inventory,
                readers: [fast, slow, sick].into_iter().find(|it| !it.is_empty())?,
            };
            (!inventory.is_complete()).then_some(readable)
        });
        // A supplier may be gone at any moment, so what only it can read does not wait for the rest.
        let (urgent, others): (Vec<_>, Vec<_>) =
            readable.partition(|file| members.suppliers.contains(&file.readers[0]));
        let readable = if urgent.is_empty() { others } else { urgent };
        let text_bytes: u64 = readable.iter().map(|file| file.facts.likely_text_bytes).sum();
        let small_bytes = text_bytes / members.threads.iter().sum::<usize>() as u64 / SMALL_FILES_PER_THREAD;
        let can_be_sliced = |file: &Readable| !unsliceable.contains(&file.source.id);
        // A member that reads alone has only one thread for each uncompressed file of mates, and after a fault it has
        // to inflate a compressed file again from its start. Slices of frames are no more work than the whole. None of
        // that matters for one of many small files.
        let needs_slices = |Readable { source, facts, inventory, .. }: &Readable| {
            facts.batches.is_none()
                && (!facts.is_compressed || !inventory.is_blank() || is_named_like_frames(&source.declared.name))
                && facts.likely_text_bytes > small_bytes
        };
        let (mut sliced, mut alone): (Vec<_>, Vec<_>) =
            readable.into_iter().partition(|file| can_be_sliced(file) && needs_slices(file));

        // Files that cannot be divided are placed first, from the largest down.
        alone.sort_by_key(|file| (file.facts.batches.is_some(), Reverse(file.facts.size)));
        let mut loads = share_out(&alone, &members.threads);
        if !is_saved_evenly(&alone, &loads, members) || are_slices_faster(&alone, &loads, &members.threads) {
            sliced.extend(alone.extract_if(.., |file| can_be_sliced(file)));
            loads = share_out(&alone, &members.threads);
        }
        let sliced = sliced.into_iter().map(|file| (file.index, file.readers)).collect();
        let all: u64 = sources.iter().filter_map(Source::facts).map(|facts| 1 + facts.likely_text_bytes).sum();
        let shares =
            loads.iter().map(|it| (it.text_bytes * loads.len() as u64).div_ceil(all.max(1)) as usize).collect();
        let text_bytes = loads.iter().map(|it| it.text_bytes).collect();
        Self { sliced, shares, text_bytes, tasks: loads.into_iter().map(|load| load.tasks).collect() }
    }

    /// The number of the ranks that read anything alone.
    pub fn readers(&self) -> usize {
        self.tasks.iter().filter(|it| !it.is_empty()).count()
    }

    pub fn is_empty(&self) -> bool {
        self.sliced.is_empty() && self.tasks.iter().all(Vec::is_empty)
    }
}

/// Gives each task to the rank that would then have the least for each thread, of those that can read its file.
fn share_out(files: &[Readable], threads: &[usize]) -> Vec<Load> {
    let mut loads = vec![Load::default(); threads.len()];
    for &Readable { index, source, facts, inventory, ref readers } in files {
        let text_bytes = facts.batches.map_or(facts.likely_text_bytes, |batches| facts.size / batches.max(1));
        let entry = |load: &Load, rank: usize| ((load.text_bytes + text_bytes) / threads[rank] as u64, rank);
        let mut readers: BTreeSet<_> = readers.iter().map(|&rank| entry(&loads[rank], rank)).collect();
        let mut assign = |task, whole_files| {
            let (_, rank) = readers.pop_first().expect("the file has readers");
            loads[rank].tasks.push(task);
            loads[rank].text_bytes += 1 + text_bytes;
            loads[rank].whole_files += whole_files;
            readers.insert(entry(&loads[rank], rank));
        };
        match facts.batches {
            Some(_) => inventory.missing().for_each(|ordinal| assign(ReadTask::Batch { source: index, ordinal }, 0)),
            None => assign(ReadTask::Whole { source: index }, source.declared.files().files().count()),
        }
    }
    loads
}

/// Loads are scaled to a member with the mean threads. It saves the first copy of all that it reads, and an equal part of the second copies of what the others read.
fn is_saved_evenly(files: &[Readable], loads: &[Load], members: &Members) -> bool {
    let savers = loads.len().saturating_sub(members.suppliers.len()) as u64;
    let total: u64 = loads.iter().map(|load| load.text_bytes).sum();
    let all_threads: usize = members.threads.iter().sum();
    let scaled =
        |(load, threads): (&Load, &usize)| load.text_bytes * all_threads as u64 / (threads * loads.len()) as u64;
    let most = loads.iter().zip(&members.threads).map(scaled).max().unwrap_or(0).min(total);
    let spare = SPARE_BATCHES * files.iter().map(|file| file.source.declared.batch_size).max().unwrap_or(0);
    savers < 2
        || most <= total / savers + spare
        || ((most + (total - most) / (savers - 1)) as f64) < MOST_SAVED * 2.0 * total as f64 / savers as f64
}

/// Compares the times that the compressed files would take. A time is given as the bytes that one thread inflates in it.
fn are_slices_faster(files: &[Readable], loads: &[Load], threads: &[usize]) -> bool {
    let time_alone = |(load, &threads): (&Load, &usize)| {
        // A member with threads to spare inflates each file on several, which about doubles its speed.
        let busy = load.whole_files * if threads >= PARALLEL_GZIP_THREADS * load.whole_files { 2 } else { 1 };
        load.text_bytes as f64 / busy.min(threads) as f64
    };
    let alone = loads.iter().zip(threads).filter(|(load, _)| load.whole_files > 0).map(time_alone).fold(0.0, f64::max);
    let readers: BTreeSet<_> = files.iter().flat_map(|file| &file.readers).collect();
    let (all_threads, whole_files) =
        (readers.iter().map(|&&rank| threads[rank]).sum::<usize>(), loads.iter().map(|load| load.whole_files).sum());
    let speed =
        (all_threads.min(whole_files) as f64 / THREADS_WITH_OWN_FILES).max(all_threads as f64 / THREADS_SHARING_FILES);
    (loads.iter().map(|load| load.text_bytes).sum::<u64>() as f64) < alone * speed
}

#[cfg(test)]
mod tests {
    use thresh_reads::Stamp;

    use super::*;
    use crate::pairing::Pairing;
    use crate::source::{Declared, SourceKind};

    /// Assigns equal lanes of gzip files, given whether a rank `sees` a lane.
    fn assign(lanes: u64, pairing: &Pairing, members: &Members, sees: impl Fn(usize, u64) -> bool) -> Assignment {
        let size = 1 << 30;
        let facts = FileFacts {
            size,
            stamp: Stamp::default(),
            fingerprint: 0,
            batches: None,
            is_compressed: true,
            likely_text_bytes: 5 * size,
            long_window_bytes: 0,
            container_bases: 0,
        };
        let source = |id| {
            let (name, pairing, kind) = (format!("{id}"), pairing.clone(), SourceKind::File(facts));
            Source {
                id,
                declared: Declared {
                    name,
                    pairing,
                    kind,
                    batch_size: 8 << 20,
                    identities: Vec::new(),
                    ignores_mates: false,
                },
                closed: None,
            }
        };
        let sources: Vec<_> = (0..lanes).map(source).collect();
        let inventory = |source: &Source| {
            (0..members.threads.len())
                .map(|rank| BatchInventory::of(source, &[], false, rank, sees(rank, source.id).then(Stamp::default)))
                .reduce(BatchInventory::merge)
                .unwrap()
        };
        let inventories: Vec<_> = sources.iter().map(inventory).collect();
        Assignment::new(&sources, &inventories, &BTreeSet::new(), &[], members)
    }

    /// Returns whether such lanes, which every node can see, are read in slices.
    fn are_sliced(lanes: u64, pairing: &Pairing, nodes: usize, threads: usize) -> bool {
        let members = Members { threads: vec![threads; nodes], suppliers: Vec::new() };
        !assign(lanes, pairing, &members, |_, _| true).sliced.is_empty()
    }

    #[test]
    fn what_only_a_supplier_can_read_comes_before_all_else() {
        let members = Members { threads: vec![1; 3], suppliers: vec![2] };
        let Assignment { sliced, tasks, .. } =
            assign(2, &Pairing::SINGLE, &members, |rank, lane| lane == 0 || rank == 2);
        assert_eq!(
            Vec::from_iter(sliced.iter().map(|it| it.0).chain(tasks.iter().flatten().map(ReadTask::source))),
            [1]
        );
    }

    #[test]
    fn lanes_are_dealt_by_threads() {
        let lanes_of = |lanes, threads: [usize; 4]| {
            let members = Members { threads: threads.into(), suppliers: Vec::new() };
            Vec::from_iter(assign(lanes, &Pairing::SINGLE, &members, |_, _| true).tasks.iter().map(Vec::len))
        };
        assert_eq!([lanes_of(4, [1, 4, 4, 4]), lanes_of(14, [4, 1, 1, 1])], [[0, 2, 1, 1], [8, 2, 2, 2]]);
    }

    #[test]
    fn slices_are_used_only_where_reading_alone_would_be_slow_or_uneven() {
        let paired = Pairing::of(&thresh_reads::Lane::Paired("reads".into(), "mates".into()));
        for (lanes, nodes, threads) in [(8, 8, 4), (8, 16, 2), (400, 400, 4), (1, 1, 8), (1, 2, 2)] {
            assert!(!are_sliced(lanes, &paired, nodes, threads), "{lanes} lanes on {nodes} x {threads}");
        }
        for (lanes, nodes, threads) in [(1, 3, 1), (1, 8, 4), (1, 400, 4), (8, 16, 1), (8, 64, 1), (1, 2, 32)] {
            assert!(are_sliced(lanes, &paired, nodes, threads), "{lanes} lanes on {nodes} x {threads}");
        }
        assert!(!are_sliced(2, &Pairing::SINGLE, 3, 1) && are_sliced(2, &Pairing::SINGLE, 8, 4));
    }
}
