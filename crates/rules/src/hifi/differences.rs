//! Cuts a short alternate down to what differs from the sequence that it lies beside, which is its *host*.
//!
//! A lone variant, or an error that recurs, makes a path of two reads' length that equals the contig in all other bases.
//! The stretches that the host has too are left out, and tell the exact places of the rest.

use std::ops::Range;

use foldhash::HashMap;

use super::spell::FLANK;
use super::{HEADER_K, places, total_count};
use crate::alternates::Origin;
use crate::format::Visit;
use crate::long_reads::reverse_complement;

/// An alternate is looked for so many bases from where it is expected.
const SLACK: usize = 25_000;
/// It is found by one of its 32-mers in so many.
const PROBE_SPACING: usize = 128;
/// A shorter stretch that both have may be of another copy of a repeat.
const SHORTEST_SHARED: usize = 400;
/// Differences that are nearer to each other stay together.
const SHORTEST_LEFT_OUT: usize = 2000;
/// If more bases than this would stay between the shared stretches, it is a haplotype, and is written in one piece.
const MOST_DIFFERING: usize = 2500;
/// A consensus of fewer reads miscounts a run far more often than two alleles differ by one.
const SURE_DEPTH: u64 = 6;

/// An alternate, or a part of one.
pub struct Alternate {
    /// One to a byte.
    pub bases: Vec<u8>,
    /// The sum of the counts of its k-mers.
    pub total_count: u64,
    /// What its ends face.
    pub origins: [Option<Origin>; 2],
}

/// Some bases of the alternate, and the same in the host.
type Shared = [Range<usize>; 2];

fn kmers(bases: &[u8]) -> impl Iterator<Item = u64> {
    bases.iter().scan(0, |kmer, &base| Some(*kmer << 2 | u64::from(base)).inspect(|&next| *kmer = next)).skip(31)
}

/// The long stretches that both have, in the order of both.
fn shared(own: &[u8], host: &[u8]) -> Vec<Shared> {
    let probes = || kmers(own).enumerate().step_by(PROBE_SPACING);
    // How often the host has each, and where last.
    let mut found = HashMap::from_iter(probes().map(|(_, kmer)| (kmer, (0_u32, 0))));
    for (there, kmer) in kmers(host).enumerate() {
        found.get_mut(&kmer).into_iter().for_each(|it| *it = (it.0 + 1, there));
    }
    let (mut all, mut passed) = (Vec::new(), [0; 2]);
    for (at, (count, there)) in probes().map(|(at, kmer)| (at, found[&kmer])) {
        if count != 1 || at < passed[0] || there < passed[1] {
            continue;
        }
        let backwards = own[passed[0]..at].iter().rev().zip(host[passed[1]..there].iter().rev());
        let before = backwards.take_while(|(a, b)| a == b).count();
        let after = own[at..].iter().zip(&host[there..]).take_while(|(a, b)| a == b).count();
        if before + after >= SHORTEST_SHARED {
            all.push([at - before..at + after, there - before..there + after]);
            passed = [at + after, there + after];
        }
    }
    all
}

/// Makes one stretch of those that only miscounted runs lie between.
fn pass_miscounts(shared: &mut Vec<Shared>, both: [&[u8]; 2]) {
    shared.dedup_by(|later, earlier| {
        let runs =
            |at: usize| both[at][earlier[at].end - 1..=later[at].start].chunk_by(|a, b| a == b).map(|run| run[0]);
        let is_miscount = runs(0).eq(runs(1));
        if is_miscount {
            (earlier[0].end, earlier[1].end) = (later[0].end, later[1].end);
        }
        is_miscount
    });
}

/// The parts that are written of so many bases, each with the places in the host at which it begins and ends.
fn parts(len: usize, shared: &[Shared]) -> Vec<(Range<usize>, [i64; 2])> {
    let ([own_first, first], [own_last, last]) = (&shared[0], &shared[shared.len() - 1]);
    let ends = [first.start as i64 - own_first.start as i64, (last.end + len - own_last.end) as i64];
    let (mut parts, mut start) = (Vec::new(), Some((0, ends[0])));
    for [own, host] in
        shared.iter().filter(|[own, _]| own.len() >= SHORTEST_LEFT_OUT || own.start == 0 || own.end == len)
    {
        let part = |(at, there)| (at..own.start + FLANK, [there, (host.start + FLANK) as i64]);
        parts.extend(start.filter(|_| own.start > 0).map(part));
        start = (own.end < len).then(|| (own.end - FLANK, (host.end - FLANK) as i64));
    }
    parts.extend(start.map(|(at, there)| (at..len, [there, ends[1]])));
    let differing =
        parts.iter().map(|(part, _)| part.end.min(own_last.end).saturating_sub(part.start.max(own_first.start)));
    match &parts[..] {
        [(first, [begin, _]), .., (last, [_, end])] if differing.sum::<usize>() > MOST_DIFFERING => {
            vec![(first.start..last.end, [*begin, *end])]
        }
        _ => parts,
    }
}

impl Alternate {
    /// What is written of it. `visit` is that of [its host's tile](places::host_tile), and `bases_of` gives some of the host's `len` bases.
    pub fn differences<E>(
        self,
        (visit, len): (Visit, usize),
        bases_of: impl FnOnce(Range<usize>) -> Result<Vec<u8>, E>,
    ) -> Result<Vec<Self>, E> {
        let (side, origin) = (0..2).find_map(|side| Some((side, self.origins[side]?))).expect("it has a host");
        let (expected, is_reversed) = places::position(origin, side, visit);
        let [from, to] = [-1, 1].map(|sign| (expected + sign * (self.bases.len() + SLACK) as i64).clamp(0, len as i64));
        let own = if is_reversed { reverse_complement(&self.bases) } else { self.bases.clone() };
        let (host, kmers) = (bases_of(from as usize..to as usize)?, (own.len() + 1 - HEADER_K) as u64);
        let mut shared = shared(&own, &host);
        if self.total_count < SURE_DEPTH * kmers {
            pass_miscounts(&mut shared, [&own, &host]);
        }
        if shared.is_empty() {
            return Ok(vec![self]);
        }
        let part = |(range, ends): (Range<usize>, [i64; 2])| Self {
            total_count: total_count(range.len(), self.total_count * range.len() as u64 / kmers),
            bases: own[range].to_vec(),
            origins: places::between(visit.unitig, visit.len, ends.map(|it| from + it - visit.start as i64)),
        };
        Ok(parts(own.len(), &shared).into_iter().map(part).collect())
    }
}
