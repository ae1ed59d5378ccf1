//! Extends an end one base at a time, and counts the votes afresh at each. [`thresh_rules::pairs::consensus`] has the rules.

use std::collections::BTreeMap;

use thresh_rules::pairs::consensus::{
    Call, Caller, MOST_MISMATCHES, MOST_READS, ReadCounts, SEED, Stop, is_periodic, may_place,
};
use thresh_rules::pairs::{Hit, Inserts};

use super::bases::pack;

/// A read on the strand that runs out through the end.
pub(super) struct Read {
    pub signature: u16,
    /// Where the insert of a mate begins, counted from the end. An overhang has none.
    pub insert_start: Option<i32>,
    pub bases: Vec<u8>,
}

#[derive(Clone, Default)]
pub(super) struct Extension {
    pub bases: Vec<u8>,
    /// The number of its bases that [may be written](thresh_rules::pairs::consensus::Reach::uncontested) at an open end.
    pub uncontested: usize,
    pub stop: Stop,
}

/// The extension of one end, and the anchors that it runs through.
#[derive(Default)]
pub(super) struct Extended {
    pub extension: Extension,
    pub path: Vec<Hit>,
    /// The reads that its first extension had.
    pub counts: ReadCounts,
}

/// A read whose place is known.
struct Voter<'a> {
    bases: &'a [u8],
    /// The position of its first base in the consensus.
    start: i32,
    mismatches: usize,
    is_mate: bool,
}

impl Voter<'_> {
    fn base_at(&self, position: usize) -> Option<u8> {
        self.bases.get(usize::try_from(position as i32 - self.start).ok()?).copied()
    }
}

/// The reads that an end is extended with.
pub(super) fn chosen(mut reads: Vec<Read>) -> Vec<Read> {
    let words = |read: &Read| read.bases.chunks(32).map(pack).collect::<Vec<_>>();
    reads.sort_by_cached_key(|read| (read.signature, read.insert_start, read.bases.len(), words(read)));
    reads.dedup_by_key(|read| read.signature);
    reads.truncate(MOST_READS);
    reads
}

pub(super) fn extend(context: &[u8], mut reads: Vec<Read>, inserts: &Inserts, caller: Caller) -> Extension {
    let by_all = vote(context, &reads, inserts, caller);
    if by_all.stop != Stop::Repeat {
        return by_all;
    }
    reads.retain(|read| read.insert_start.is_none());
    let by_overhangs = vote(context, &reads, inserts, caller);
    if by_overhangs.bases.len() > by_all.bases.len() {
        Extension { stop: Stop::Repeat, ..by_overhangs }
    } else {
        by_all
    }
}

fn vote(context: &[u8], reads: &[Read], inserts: &Inserts, caller: Caller) -> Extension {
    let end = context.len();
    let mut voters = Vec::new();
    // For each seed, the mates that have it, and how many of their bases come up to its end.
    let mut seeds = BTreeMap::<Vec<u8>, Vec<(usize, usize)>>::new();
    for (number, read) in reads.iter().enumerate() {
        if read.insert_start.is_none() {
            voters.push(Voter { bases: &read.bases, start: end as i32, mismatches: 0, is_mate: false });
            continue;
        }
        for (index, seed) in
            read.bases.chunks_exact(SEED).enumerate().filter(|(_, seed)| !is_periodic(pack(seed) as u32))
        {
            seeds.entry(seed.to_vec()).or_default().push((number, (index + 1) * SEED));
        }
    }

    let has_likely_insert = |read: &Read, start: i32| {
        let insert = read.insert_start.map(|insert_start| start + read.bases.len() as i32 - end as i32 - insert_start);
        insert.is_some_and(|insert| inserts.allows(insert))
    };

    let (mut consensus, mut is_placed) = (context.to_vec(), vec![false; reads.len()]);
    let (mut reach, mut stop) = (caller.reach(end), Stop::OutOfReads);
    for position in SEED..end + inserts.longest as usize {
        for (number, seed_end) in seeds.remove(&consensus[position - SEED..position]).into_iter().flatten() {
            let (read, start) = (&reads[number], position as i32 - seed_end as i32);
            let mut voter = Voter { bases: &read.bases, start, mismatches: 0, is_mate: true };
            let differs = |&at: &usize| voter.base_at(at).is_some_and(|base| base != consensus[at]);
            voter.mismatches = (start.max(0) as usize..consensus.len()).filter(differs).count();
            let before_end = read.bases.len().min((consensus.len() as i32 - start) as usize);
            if !is_placed[number] && has_likely_insert(read, start) && may_place(voter.mismatches, before_end) {
                is_placed[number] = true;
                voters.push(voter);
            }
        }
        if position < end {
            continue;
        }

        voters.retain(|voter| voter.mismatches < MOST_MISMATCHES && voter.base_at(position).is_some());
        for start in caller.short_overlaps().map(|overlap| position - overlap) {
            for (read, is_placed) in reads.iter().zip(&mut is_placed) {
                if voters.is_empty()
                    && !*is_placed
                    && read.bases.len() > SEED
                    && !is_periodic(pack(&read.bases[..SEED]) as u32)
                    && read.bases.starts_with(&consensus[start..])
                    && has_likely_insert(read, start as i32)
                {
                    *is_placed = true;
                    voters.push(Voter { bases: &read.bases, start: start as i32, mismatches: 0, is_mate: true });
                }
            }
        }
        let votes = |with_mates: bool| {
            let (mut votes, voters) = ([0; 4], voters.iter().filter(|it| with_mates || !it.is_mate));
            voters.filter_map(|voter| voter.base_at(position)).for_each(|base| votes[usize::from(base)] += 1);
            votes
        };
        let call = caller.call(votes(true), || votes(false), &consensus[..], &reach);
        let (base, penalty) = match call {
            Call::Clear(base) | Call::Contested(base) | Call::Unconfirmed(base) => (base, 1),
            Call::Allele(base) => (base, MOST_MISMATCHES),
            Call::Stop(reason) => {
                stop = reason;
                break;
            }
        };
        voters
            .iter_mut()
            .filter(|voter| voter.base_at(position) != Some(base))
            .for_each(|voter| voter.mismatches += penalty);
        consensus.push(base);
        reach.note(call, voters.iter().filter(|it| it.is_mate).map(|it| it.start));
    }
    let (kept, stop) = reach.kept(stop);
    consensus.truncate(kept);
    Extension { uncontested: reach.uncontested() - end, bases: consensus.split_off(end), stop }
}
