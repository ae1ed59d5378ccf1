//! Decides how the missing batches of files are to be read. Every member works out the same assignment.
//!
//! There are two ways. If the files divide evenly among the members, each member reads its own and saves what it reads,
//! without waiting for any other. That is the cheaper way. Otherwise the whole team reads the files together, in slices
//! (see the crate `thresh-slices`), which shares out both the reading and the saving however few the files are.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::inventory::BatchInventory;
use crate::source::{FileFacts, Source, SourceId};

/// Members read alone if none would get over this percentage of the mean load. Slices take 1.3 to 2.3 times the CPU
/// time, so they would be no faster. Second copies are spread evenly, so no member then saves over 1.4 times the mean.
const MOST_LOAD_PERCENT: u64 = 160;
/// A load within this many batches of the mean counts as even too, since batches cannot be divided.
const SPARE_BATCHES: u64 = 2;

/// Reading that one member does alone. A source is given by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadTask {
    /// One batch of an uncompressed file of single reads.
    Batch { source: usize, ordinal: u64 },
    /// All missing batches of a source that can only be read from its start.
    Whole { source: usize },
}

/// Who reads what.
pub(super) struct Assignment {
    /// The sources that the team reads together: the index of each, and the ranks that read it.
    pub sliced: Vec<(usize, Vec<usize>)>,
    /// For each rank, what it reads alone.
    pub tasks: Vec<Vec<ReadTask>>,
}

type Readable<'a> = (usize, &'a BatchInventory, &'a FileFacts);

impl Assignment {
    /// Assigns all missing batches that some member can read. The sources in `unsliceable` have failed in slices.
    ///
    /// `suppliers` are sick members that are in the team only for their reads. They read only what nobody else can.
    pub fn new(
        sources: &[Source],
        inventories: &[BatchInventory],
        unsliceable: &BTreeSet<SourceId>,
        ranks: usize,
        suppliers: &[usize],
    ) -> Self {
        let readable =
            inventories.iter().enumerate().filter(|(_, it)| !it.is_complete() && it.readers().next().is_some());
        let readable = readable.filter_map(|(index, inventory)| Some((index, inventory, sources[index].facts()?)));
        let can_be_sliced = |&(index, ..): &Readable| !unsliceable.contains(&sources[index].id);
        let gains_by_slices = |&(_, inventory, facts): &Readable| match facts.batches {
            Some(_) => false,
            // A member that reads alone has only one thread for each uncompressed file of mates, and after a fault it
            // has to inflate a compressed file again from its start.
            None => !facts.is_compressed || !inventory.is_blank(),
        };
        let (mut sliced, mut alone): (Vec<_>, Vec<_>) =
            readable.partition(|it| can_be_sliced(it) && gains_by_slices(it));

        let (mut tasks, loads) = share_out(&mut alone, ranks, suppliers);
        let spare =
            SPARE_BATCHES * alone.iter().map(|&(index, ..)| sources[index].declared.batch_size).max().unwrap_or(0);
        let most =
            loads.iter().sum::<u64>() / (ranks - suppliers.len()).max(1) as u64 * MOST_LOAD_PERCENT / 100 + spare;
        if loads.iter().any(|&load| load > most) {
            sliced.extend(alone.extract_if(.., |it| can_be_sliced(it)));
            (tasks, _) = share_out(&mut alone, ranks, suppliers);
        }
        Self {
            sliced: sliced.into_iter().map(|(index, inventory, _)| (index, readers(inventory, suppliers))).collect(),
            tasks,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.sliced.is_empty() && self.tasks.iter().all(Vec::is_empty)
    }
}

fn readers(inventory: &BatchInventory, suppliers: &[usize]) -> Vec<usize> {
    let (sick, fit): (Vec<_>, Vec<_>) = inventory.readers().partition(|rank| suppliers.contains(rank));
    if fit.is_empty() { sick } else { fit }
}

/// Gives each task to the least loaded rank that can read its file. Returns each rank's tasks and bytes of text.
fn share_out(files: &mut [Readable], ranks: usize, suppliers: &[usize]) -> (Vec<Vec<ReadTask>>, Vec<u64>) {
    let (mut tasks, mut loads) = (vec![Vec::new(); ranks], vec![0; ranks]);
    // Files that cannot be divided are placed first, from the largest down.
    files.sort_by_key(|(_, _, facts)| (facts.batches.is_some(), Reverse(facts.size)));
    for &(source, inventory, facts) in &*files {
        let mut readers: BTreeSet<_> =
            readers(inventory, suppliers).into_iter().map(|rank| (loads[rank], rank)).collect();
        let mut assign = |task, bytes| {
            let (_, rank) = readers.pop_first().expect("the file has readers");
            tasks[rank].push(task);
            loads[rank] += bytes;
            readers.insert((loads[rank], rank));
        };
        match facts.batches {
            Some(batches) => inventory
                .missing()
                .for_each(|ordinal| assign(ReadTask::Batch { source, ordinal }, 1 + facts.size / batches)),
            None => assign(ReadTask::Whole { source }, 1 + facts.likely_text_bytes),
        }
    }
    (tasks, loads)
}
