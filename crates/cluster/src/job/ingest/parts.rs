//! Finds a source whose reads are some of another's, in any order, as those of a subsample are.
//!
//! A few reads of each source are its *probes*, which are counted in all others. Deep lanes of a small genome have all of each other's
//! reads too, but then many times over. So a source is a part of one that has all its probes, and many of them only once. Independent
//! lanes without errors do that once in ten billion at the worst depth.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_reads::{Batch, PackedRead, digest_of};

use super::Ingest;
use super::repeats::Couple;
use crate::source::{Source, SourceId};
use crate::store::Replica;

const PROBES: usize = 256;
const START_BITS: u32 = 18;
const LEAST_FOUND_ONCE: usize = 64;
/// The counts of so many couples of sources are held at a time.
const COUPLES_AT_ONCE: usize = 4096;

/// The least digests of the reads in the first batches of each source, each after its batch's ordinal.
type Probes = BTreeMap<SourceId, Vec<(u64, u64)>>;

/// How often a source has each of the probes of another.
type Counts = BTreeMap<[SourceId; 2], Vec<u8>>;

impl Ingest<'_> {
    /// Gives a source and a part of it, as a couple that `is_wanted`. Otherwise it has shown `visit` every batch that such a couple has.
    /// The whole team must call this.
    pub(super) fn find_part<'a>(
        &self,
        sources: &'a [Source],
        share: &[&Replica],
        is_wanted: impl Fn(Couple) -> bool,
        visit: impl Fn(SourceId, &Batch) + Sync,
    ) -> Result<Option<Couple<'a>>> {
        let compared = sources.iter().filter(|&a| sources.iter().any(|b| is_wanted([a, b])));
        let compared = BTreeMap::from_iter(compared.map(|it| (it.id, it)));
        if compared.is_empty() {
            return Ok(None);
        }
        let probes = self.probes(share)?;
        let mut by_digest = Vec::new();
        for (&source, own) in &probes {
            by_digest.extend(own.iter().enumerate().map(|(probe, &(_, digest))| (digest, source, probe)));
        }
        by_digest.sort_unstable();
        let from = |digest: u64| &by_digest[by_digest.partition_point(|it| it.0 < digest)..];

        let mut starts = FixedBitSet::with_capacity(1 << START_BITS);
        by_digest.iter().for_each(|it| starts.insert((it.0 >> (u64::BITS - START_BITS)) as usize));

        for searched in Vec::from_iter(compared.keys().copied()).chunks(COUPLES_AT_ONCE.div_ceil(compared.len())) {
            let counts = Mutex::new(Counts::new());
            let is_searched = |it: &Replica| searched.contains(&it.version.id.source);
            self.read_back(share, is_searched, |id, batch| {
                visit(id.source, batch);
                let digests =
                    batch.packed_reads().filter(|read| starts.contains(start_of(read) as usize)).map(probe_of);
                let mut found = Vec::from_iter(digests.filter(|&it| from(it).first().is_some_and(|next| next.0 == it)));
                found.sort_unstable();
                let mut counts = counts.lock();
                for equal in found.chunk_by(|a, b| a == b) {
                    for &(_, part, probe) in from(equal[0]).iter().take_while(|it| it.0 == equal[0]) {
                        let count =
                            &mut counts.entry([id.source, part]).or_insert_with(|| vec![0; probes[&part].len()])[probe];
                        *count = count.saturating_add(equal.len().try_into().unwrap_or(u8::MAX));
                    }
                }
            })?;
            let counts = self.member.team.all_reduce(counts.into_inner(), add_counts)?;
            let parts = counts.iter().filter(|(_, counts)| shows_part(counts));
            let mut parts = parts.filter_map(|([whole, part], _)| Some([*compared.get(whole)?, *compared.get(part)?]));
            if let Some(couple) = parts.find(|&couple| is_wanted(couple)) {
                return Ok(Some(couple));
            }
        }
        Ok(None)
    }

    fn probes(&self, share: &[&Replica]) -> Result<Probes> {
        let (mut reads_before, mut wanted) = (BTreeMap::<SourceId, u64>::new(), BTreeSet::new());
        for (id, reads) in BTreeMap::from_iter(share.iter().map(|it| (it.version.id, it.summary.reads))) {
            let before = reads_before.entry(id.source).or_default();
            wanted.extend((*before < PROBES as u64).then_some(id));
            *before += reads;
        }
        let is_wanted = |it: &Replica| wanted.contains(&it.version.id);
        let own = self.read_back(share, is_wanted, |id, batch| {
            let all = batch.packed_reads().map(|read| (id.ordinal, probe_of(read))).collect();
            add_probes(Probes::new(), Probes::from([(id.source, all)]))
        })?;
        self.member.team.all_reduce(own.into_iter().fold(Probes::new(), add_probes), add_probes)
    }
}

fn start_of(read: &PackedRead) -> u64 {
    thresh_dna::mix(read.first_word()) >> (u64::BITS - START_BITS)
}

/// A digest whose highest bits depend only on the read's first bases. So most reads need no other to be told from all probes.
fn probe_of(read: PackedRead) -> u64 {
    start_of(&read) << (u64::BITS - START_BITS) | digest_of(read) >> START_BITS
}

fn shows_part(counts: &[u8]) -> bool {
    !counts.contains(&0) && counts.iter().filter(|&&count| count == 1).count() >= LEAST_FOUND_ONCE
}

fn add_probes(mut all: Probes, more: Probes) -> Probes {
    for (source, more) in more {
        let own = all.entry(source).or_default();
        let (both, mut digests) = (BTreeSet::from_iter(own.iter().copied().chain(more)), BTreeSet::new());
        *own = both.into_iter().filter(|&(_, digest)| digests.insert(digest)).take(PROBES).collect();
    }
    all
}

fn add_counts(mut all: Counts, more: Counts) -> Counts {
    for (couple, more) in more {
        let own = all.entry(couple).or_insert_with(|| vec![0; more.len()]);
        own.iter_mut().zip(more).for_each(|(count, more)| *count = count.saturating_add(more));
    }
    all
}
