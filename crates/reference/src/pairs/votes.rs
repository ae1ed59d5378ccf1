//! A prototype that extends an end by votes at the branches of the unitig graph, without any consensus of bases.
//!
//! Each read is turned into the list of unitigs that its k-mers lie in. The walk from an end enters the successor that
//! most of the end's reads have at a plausible distance. Anchors, recruiting, threading and spelling are left as they
//! are, so only the way of extending is compared.
//!
//! `THRESH_VOTES=2,3,0 thresh reference ...` turns it on. The numbers are the least votes for a branch, the least ratio
//! to its rival, and the least votes for a unitig that is the only successor. If that is 0, a unitig is always
//! followed to its end.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use thresh_dna::Kmer;
use thresh_rules::pairs::consensus::{MOST_READS, Stop};
use thresh_rules::pairs::{Library, fingerprint};

use super::Anchors;
use super::consensus::{Extension, Read};
use crate::graph::Links;
use crate::junctions::End;
use crate::unitig::kmers;

pub(super) struct Votes<'a, const W: usize> {
    anchors: &'a Anchors<'a>,
    links: Links,
    /// The fingerprint of every k-mer, the end that its lesser strand points towards, and the k-mers before it there.
    index: Vec<(u64, u32, u32)>,
    thresholds: [usize; 3],
}

impl<'a, const W: usize> Votes<'a, W> {
    pub fn if_asked_for(anchors: &'a Anchors<'a>) -> Option<Self> {
        let thresholds: Vec<_> = std::env::var("THRESH_VOTES").ok()?.split(',').flat_map(str::parse).collect();
        let (k, unitigs) = (anchors.rules.k, &anchors.graph.unitigs);
        let entries = |id: usize| {
            let last = (unitigs[id].bases.len() - k) as u32;
            (0..).zip(unitigs[id].kmers::<W>(k)).map(move |(at, kmer)| {
                let (key, is_lesser) = fingerprint(kmer, kmer.reverse_complement(k));
                (key, 2 * id as u32 + u32::from(is_lesser), if is_lesser { at } else { last - at })
            })
        };
        let mut index: Vec<_> = (0..unitigs.len()).into_par_iter().flat_map_iter(entries).collect();
        index.par_sort_unstable();
        Some(Self { anchors, links: anchors.graph.links(), index, thresholds: thresholds.try_into().ok()? })
    }

    /// The unitigs of a read, each as the end that the read points towards and its start relative to the read.
    /// With each come the first and the last of its k-mers that the read has.
    fn unitigs_of(&self, bases: &[u8]) -> BTreeMap<(usize, i32), [i32; 2]> {
        let k = self.anchors.rules.k;
        let find = |(at, kmer): (i32, Kmer<W>)| {
            let (key, is_lesser) = fingerprint(kmer, kmer.reverse_complement(k));
            let (_, exit, before) = self.index[self.index.binary_search_by_key(&key, |entry| entry.0).ok()?];
            let (exit, before) = (exit as usize, before as i32);
            let after = (self.anchors.len(exit / 2) - k) as i32 - before;
            Some(if is_lesser { (exit, at - before) } else { (exit ^ 1, at - after) })
        };
        let mut unitigs = BTreeMap::new();
        for (at, kmer) in (0..).zip(kmers::<W>(bases.iter().copied(), k)) {
            if let Some((exit, start)) = find((at, kmer)) {
                unitigs.entry((exit, start)).or_insert([at - start; 2])[1] = at - start;
            }
        }
        unitigs
    }

    pub fn extend(&self, end: usize, mut reads: Vec<Read>, library: &Library, is_deep: bool) -> Extension {
        let (anchors, k, [least, ratio, least_alone]) = (self.anchors, self.anchors.rules.k as i32, self.thresholds);
        reads.sort_by_key(|read| (read.signature, read.insert_start));
        reads.dedup_by_key(|read| read.signature);
        reads.truncate(MOST_READS);

        // For each unitig, the range of starts that each of its reads allows it.
        let mut votes = BTreeMap::<usize, Vec<_>>::new();
        for Read { insert_start, bases, .. } in reads {
            let (first, last, bases) = match insert_start {
                None => (1 - k, 1 - k, [anchors.tail(end, k as usize - 1), bases].concat()),
                Some(start) => {
                    let before = start - bases.len() as i32;
                    (before + library.shortest, before + library.longest, bases)
                }
            };
            for ((exit, start), seen) in self.unitigs_of(&bases) {
                votes.entry(exit).or_default().push((first + start..=last + start, seen));
            }
        }

        let (mut extension, mut exit, mut seen) = (Extension::default(), end, BTreeSet::new());
        let mut is_contested = false;
        while extension.bases.len() < library.longest as usize {
            let start = extension.bases.len() as i32 + 1 - k;
            let voters = |exit| votes.get(&exit).into_iter().flatten().filter(|it| it.0.contains(&start));
            let count = |exit| voters(exit).count();
            let successors = self.links.of(End::both(exit / 2)[exit % 2]).iter().map(|entry| entry.index() ^ 1);
            let mut ranked: Vec<_> = successors.map(|exit| (count(exit), exit)).collect();
            ranked.sort_unstable_by(|a, b| b.cmp(a));
            let Some(&(top, next)) = ranked.first() else { break };
            let rival = ranked.get(1).map_or(0, |it| it.0);
            if rival >= 2 && (is_deep || top < ratio * rival) || !seen.insert(next) {
                extension.stop = if is_deep || rival < 2 { Stop::Repeat } else { Stop::Disagreement };
                break;
            }
            if top < if ranked.len() == 1 { least_alone } else { least + rival } {
                break;
            }
            // A unitig may be part one copy and part another, so it is followed only as far as the voters cover it.
            let mut spans: Vec<_> = voters(next).map(|it| it.1).collect();
            spans.sort_unstable();
            let covered = spans.iter().fold(0, |to, &[first, last]| if first < to + k { to.max(last + 1) } else { to });
            let bases = &anchors.towards(next)[k as usize - 1..];
            let taken = if least_alone == 0 { bases.len() } else { covered as usize };
            extension.bases.extend(&bases[..taken]);
            extension.bases.truncate(library.longest as usize);
            is_contested |= rival >= 2;
            if !is_contested && top > 0 {
                extension.uncontested = extension.bases.len();
            }
            if taken < bases.len() {
                break;
            }
            exit = next;
        }
        extension
    }
}
