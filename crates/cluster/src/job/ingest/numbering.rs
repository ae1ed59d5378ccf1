//! Describes the complete input for the stages, which know a batch by its number among all batches of the job.

use std::collections::BTreeMap;

use thresh_assembly::Lane;
use thresh_reads::Summary;
use thresh_rules::library::GivenAs;

use super::inventory::BatchInventory;
use super::reconcile::Reconciled;
use crate::job::context::JobUpdates;
use crate::provenance::{Provenance, ReadLane, digest_of_names};
use crate::source::{BatchId, Source, hash_of};
use crate::store::Replica;

/// The complete reads of the job, as one member sees it.
#[derive(Clone)]
pub(in crate::job) struct Reads {
    /// A digest of all of it. Whatever is computed from it is tagged with this.
    pub manifest: u64,
    /// The totals of all batches.
    pub summary: Summary,
    /// How many batches there are in all.
    pub batches: usize,
    /// The most bases in one of those that this member holds.
    pub largest_batch: u64,
    /// The sources, in the order of their batches.
    pub lanes: Vec<Lane>,
    /// This member's share.
    pub to_scan: Vec<NumberedBatch>,
    /// Batches of other members' shares that it holds too, each with the rank that scans it.
    pub to_assist: Vec<(NumberedBatch, usize)>,
    /// What is recorded of them with the results.
    pub provenance: Provenance,
    /// Whether batches of pairs are among them, which are to be taken as single reads.
    pub is_unpaired: bool,
}

impl Reads {
    /// Tells apart the results that a job makes with the same options. A genome may have been replaced since the last, or thresh upgraded.
    pub fn origin_of_results(&self) -> u64 {
        hash_of(&(self.manifest, self.provenance.contents(), crate::version::version()))
    }

    /// The number of each batch that this member holds.
    pub fn held_numbers(&self) -> BTreeMap<BatchId, usize> {
        self.to_scan.iter().chain(self.to_assist.iter().map(|it| &it.0)).map(|it| (it.id, it.number)).collect()
    }

    /// The same reads without their pairing. A client may submit pairs to any job, and an earlier job may have saved some.
    pub fn unpaired(mut self) -> Self {
        if self.summary.pairs > 0 {
            (self.manifest, self.is_unpaired) = (hash_of(&(self.manifest, "unpaired")), true);
            self.summary.pairs = 0;
            self.lanes.iter_mut().for_each(|lane| lane.totals.pairs = 0);
        }
        self
    }
}

#[derive(Clone, Copy)]
pub(in crate::job) struct NumberedBatch {
    /// Its place among all batches of the job.
    pub number: usize,
    pub id: BatchId,
}

/// Numbers the batches of the complete input.
pub(super) fn number_batches(
    sources: &[Source],
    replicas: &[Replica],
    reconciled: Reconciled,
    provenance: Provenance,
) -> Reads {
    let places: BTreeMap<_, _> = sources.iter().enumerate().map(|(place, source)| (source.id, place)).collect();
    let (mut lanes, mut first_numbers, mut batches) = (Vec::new(), BTreeMap::new(), 0);
    for (&id, checksum) in &reconciled.totals.checksums {
        let (place, first) = (places[&id], batches);
        first_numbers.insert(id, first);
        batches += checksum.batches as usize;
        let Source { declared, .. } = &sources[place];
        lanes.push(Lane {
            name: sources[place].to_string(),
            files: declared.paths().files().map(|path| path.to_string()).collect(),
            place,
            given_as: declared.pairing.given_as,
            totals: reconciled.totals.of_sources.get(&id).copied().unwrap_or_default(),
            batches: first..batches,
        });
    }
    let numbered = |id: BatchId| NumberedBatch { number: first_numbers[&id.source] + id.ordinal as usize, id };
    let to_scan = reconciled.to_scan.into_iter().map(numbered).collect();
    let to_assist = reconciled.to_assist.into_iter().map(|(id, scanner)| (numbered(id), scanner)).collect();
    let others = lanes.iter().filter(|lane| lane.given_as != GivenAs::Ordinary).map(|lane| sources[lane.place].id);
    let manifest = hash_of(&(&reconciled.totals.checksums, Vec::from_iter(others)));
    Reads {
        manifest,
        summary: reconciled.totals.summary,
        batches,
        largest_batch: replicas.iter().map(|held| held.summary.bases).max().unwrap_or(0),
        lanes,
        to_scan,
        to_assist,
        provenance,
        is_unpaired: false,
    }
}

/// Describes the complete input, every copy of which has been compared with its batches.
pub(super) fn provenance(
    sources: &[Source],
    inventories: &[BatchInventory],
    reconciled: &Reconciled,
    updates: &JobUpdates,
    pairs_nothing: bool,
) -> Provenance {
    let lane = |(source, inventory)| read_lane(source, inventory, reconciled);
    let arguments = updates.arguments();
    let digest =
        |node| digest_of_names(arguments.named_by(node, sources).map(|source| &source.declared), pairs_nothing);
    Provenance {
        files: sources.iter().zip(inventories).filter_map(lane).collect(),
        streams: sources.iter().filter(|it| it.is_stream()).map(|it| it.declared.name.clone()).collect(),
        closings: sources.iter().filter_map(|it| it.closed).collect(),
        names: (0..arguments.naming_nodes).map(|node| (node, digest(node))).collect(),
        assemblies: Vec::new(),
    }
}

/// The same for one source, if it is a file.
pub(super) fn read_lane(source: &Source, inventory: &BatchInventory, reconciled: &Reconciled) -> Option<ReadLane> {
    let checksum = reconciled.totals.checksums.get(&source.id).copied().unwrap_or_default();
    Some(ReadLane::of(&source.declared, source.facts()?, checksum, inventory.origin_and_stamps()))
}
