//! Describes the complete input for the stages, which know a batch by its number among all batches of the job.

use std::collections::{BTreeMap, BTreeSet};

use thresh_assembly::{Lane, MateLibrary};
use thresh_exchange::{Result, Team};
use thresh_reads::Summary;

use super::inventory::BatchInventory;
use super::reconcile::Reconciled;
use crate::job::context::JobUpdates;
use crate::provenance::{Provenance, ReadLane, digest_of_names};
use crate::source::{BatchId, Source, hash_of};
use crate::store::Replica;

/// The complete reads of the job, as one member sees it.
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
    /// The sources that are libraries of mate pairs.
    pub mate_libraries: Vec<MateLibrary>,
    /// The number of pairs in those.
    pub mate_pairs: u64,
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
    /// The same reads without their pairing. A client may submit pairs to any job, and an earlier job may have saved some.
    pub fn unpaired(mut self) -> Self {
        if self.summary.pairs > 0 {
            (self.manifest, self.is_unpaired) = (hash_of(&(self.manifest, "unpaired")), true);
            (self.summary.pairs, self.mate_pairs, self.mate_libraries) = (0, 0, Vec::new());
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

/// Numbers the batches of the complete input, and adds up their totals. The whole team must call this.
pub(super) fn number_batches(
    team: &Team,
    sources: &[Source],
    replicas: &[Replica],
    reconciled: Reconciled,
    provenance: Provenance,
) -> Result<Reads> {
    let libraries = || sources.iter().filter(|source| source.declared.pairing.has_mate_pairs());
    let (library_ids, mut summary, mut mate_pairs) =
        (BTreeSet::from_iter(libraries().map(|it| it.id)), Summary::default(), 0);
    let scanned = replicas.iter().filter(|held| reconciled.to_scan.binary_search(&held.version.id).is_ok());
    for held in scanned {
        summary.merge(&held.summary);
        mate_pairs += if library_ids.contains(&held.version.id.source) { held.summary.pairs } else { 0 };
    }
    let (summary, mate_pairs) = team.all_reduce((summary, mate_pairs), |mut all, more| {
        all.0.merge(&more.0);
        (all.0, all.1 + more.1)
    })?;

    let (mut first_numbers, mut batches) = (BTreeMap::new(), 0);
    for (&source, checksum) in &reconciled.totals.checksums {
        first_numbers.insert(source, batches);
        batches += checksum.batches as usize;
    }
    let names: BTreeMap<_, _> = sources.iter().map(|source| (source.id, source.to_string())).collect();
    let lane = |(source, &first_batch)| Lane { name: names.get(source).cloned().unwrap_or_default(), first_batch };
    let lanes = first_numbers.iter().map(lane).collect();
    let library = |source: &Source| {
        let (&first, checksum) = first_numbers.get(&source.id).zip(reconciled.totals.checksums.get(&source.id))?;
        Some(MateLibrary {
            name: source.declared.files().to_string(),
            batches: first..first + checksum.batches as usize,
        })
    };
    let mate_libraries = libraries().filter_map(library).collect();
    let numbered = |id: BatchId| NumberedBatch { number: first_numbers[&id.source] + id.ordinal as usize, id };
    let to_scan = reconciled.to_scan.into_iter().map(numbered).collect();
    let to_assist = reconciled.to_assist.into_iter().map(|(id, scanner)| (numbered(id), scanner)).collect();
    let manifest = hash_of(&(&reconciled.totals.checksums, library_ids));
    Ok(Reads {
        manifest,
        summary,
        batches,
        largest_batch: replicas.iter().map(|held| held.summary.bases).max().unwrap_or(0),
        lanes,
        mate_libraries,
        mate_pairs,
        to_scan,
        to_assist,
        provenance,
        is_unpaired: false,
    })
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
        names: (0..arguments.naming_nodes).map(|node| (node, digest(node))).collect(),
        assemblies: Vec::new(),
    }
}

/// The same for one source, if it is a file.
pub(super) fn read_lane(source: &Source, inventory: &BatchInventory, reconciled: &Reconciled) -> Option<ReadLane> {
    let checksum = reconciled.totals.checksums.get(&source.id).copied().unwrap_or_default();
    Some(ReadLane::of(&source.declared, source.facts()?, checksum, inventory.origin_and_stamps()))
}
