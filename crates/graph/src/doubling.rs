//! Joining by pointer doubling, with the sequences left in place until every fragment knows its position.
//!
//! Each end of each fragment keeps a [`Reach`]: the fragment 2^r steps beyond it, and the *anchor* among those passed,
//! which is the chain's last fragment or, on a cycle, the one of least id. One exchange doubles every reach.

use thresh_exchange::{Result, Team};

use crate::contigs::Contigs;
use crate::fragments::Fragments;
use crate::mail::{self, Address, Outbox, Routes};
use crate::piece::{self, Piece};
use crate::sequence::{Packer, Word};

/// Ids of ends are the address of the shard, then twice the fragment's index plus the end. Distances are in fragments.
#[derive(Clone, Copy, Default)]
struct Reach {
    /// The far end of the fragment 2^r steps away, unless the chain is shorter.
    jump: Option<u64>,
    span: u64,
    anchor: u64,
    anchor_distance: u64,
    /// Whether the anchor ends the chain.
    ended: bool,
    /// Whether the anchor was passed twice.
    cyclic: bool,
}

impl Reach {
    fn send(&self, to: u64, outbox: &mut Outbox) -> Result<()> {
        let distance = self.anchor_distance << 1 | u64::from(self.ended);
        let record = [to, self.anchor, distance, self.jump.unwrap_or(u64::MAX), self.span];
        outbox.push((to >> 32) as Address, &record.map(u64::to_le_bytes))
    }

    fn read(record: &[Word; 5]) -> (usize, Self) {
        let [to, anchor, distance, jump, span] = record.map(u64::from_le_bytes);
        let jump = (jump != u64::MAX).then_some(jump);
        let ended = distance & 1 != 0;
        (to as u32 as usize, Self { jump, span, anchor, anchor_distance: distance >> 1, ended, cyclic: false })
    }

    fn extend(&mut self, further: Self) {
        self.cyclic |= further.anchor == self.anchor;
        if further.ended || further.anchor < self.anchor {
            (self.anchor, self.anchor_distance) = (further.anchor, self.span + further.anchor_distance);
        }
        (self.jump, self.span, self.ended) = (further.jump, self.span + further.span, further.ended);
    }
}

/// The same as [`link`](crate::link) followed by [`join`](crate::join).
pub fn join_by_doubling<const W: usize>(team: &Team, k: usize, shards: &[&Fragments]) -> Result<Contigs> {
    let words = shards.iter().map(|shard| shard.open.len() as u64).sum::<u64>();
    let (words, most) = team.all_reduce((words, shards.len()), |a, b| (a.0 + b.0, a.1.max(b.1)))?;
    let (routes, homes) = (Routes::for_words(team, words), Routes::with_buckets(team, most.max(1)));
    let mut reaches = first_reaches::<W>(team, k, shards, routes, homes)?;
    let mut rounds = 0;
    let unsettled = |reaches: &Vec<Reach>| Ok(reaches.iter().any(|reach| !reach.ended && !reach.cyclic));
    while team.all_reduce(team.map(reaches.iter().collect(), unsettled)?.contains(&true), |a, b| a | b)? {
        double(team, homes, &mut reaches)?;
        rounds += 1;
    }
    let work = shards.iter().zip(reaches).collect();
    let (_, placed) = mail::shuffle(team, routes, work, |(shard, reaches), outbox| {
        let mut record = Vec::new();
        for (piece, reaches) in Piece::read_all(&shard.open).zip(reaches.chunks(2)) {
            let back = reaches[1].anchor < reaches[0].anchor;
            let reach = reaches[usize::from(back)];
            record.clear();
            record.extend([reach.anchor, reach.anchor_distance << 1 | u64::from(back)].map(u64::to_le_bytes));
            record.extend_from_slice(piece.record);
            outbox.push(routes.address_of(thresh_dna::mix(reach.anchor)), &record)?;
        }
        Ok(())
    })?;
    let glued = team.map(placed.buckets(), |runs| Ok(concatenate::<W>(&runs, k)))?;
    drop(placed);
    let lists = shards.iter().map(|shard| &shard.whole[..]).chain(glued.iter().map(Vec::as_slice));
    Contigs::sort::<W>(team, k, lists.collect(), rounds)
}

fn first_reaches<const W: usize>(
    team: &Team,
    k: usize,
    shards: &[&Fragments],
    routes: Routes,
    homes: Routes,
) -> Result<Vec<Vec<Reach>>> {
    let (mut reaches, seams) = mail::shuffle(team, routes, (0..shards.len()).collect(), |shard, outbox| {
        let (mut reaches, mut record) = (Vec::new(), Vec::new());
        for piece in Piece::read_all(&shards[shard].open) {
            for end in 0..2 {
                let id = u64::from(homes.address(team.rank(), shard)) << 32 | reaches.len() as u64;
                reaches.push(Reach { anchor: id, ended: true, ..Reach::default() });
                if piece.open[end] {
                    let key = piece.inward::<W>(end, k).canonical(k);
                    let goes_on = u64::from(piece.open[end ^ 1]);
                    record.clear();
                    record.extend(key.0.into_iter().chain([id, goes_on]).map(u64::to_le_bytes));
                    outbox.push(routes.address_of(key.digest()), &record)?;
                }
            }
        }
        Ok(reaches)
    })?;
    let (_, mates) = mail::shuffle(team, homes, seams.buckets(), |runs, outbox| {
        let mut ends: Vec<_> = runs.iter().flat_map(|run| run.chunks(W + 2)).collect();
        ends.sort_unstable_by_key(|end| std::array::from_fn::<_, W, _>(|at| u64::from_le_bytes(end[at])));
        for (at, end) in ends.iter().enumerate() {
            let (to, mate) = (u64::from_le_bytes(end[W]), ends[at ^ 1]);
            outbox.push((to >> 32) as Address, &[end[W], mate[W], mate[W + 1]])?;
        }
        Ok(())
    })?;
    drop(seams);
    team.map(reaches.iter_mut().zip(mates.buckets()).collect(), |(reaches, runs)| {
        for record in runs.iter().flat_map(|run| run.as_chunks::<3>().0) {
            let [to, mate, goes_on] = record.map(u64::from_le_bytes);
            let (anchor, ended, span) = (mate ^ 1, goes_on == 0, 1);
            reaches[to as u32 as usize] =
                Reach { jump: Some(anchor), span, anchor, anchor_distance: span, ended, cyclic: false };
        }
        Ok(())
    })?;
    Ok(reaches)
}

/// Whoever is 2^r steps away on one side learns what lies on the other.
fn double(team: &Team, homes: Routes, reaches: &mut [Vec<Reach>]) -> Result<()> {
    let (_, news) = mail::shuffle(team, homes, reaches.iter_mut().collect(), |reaches, outbox| {
        for ends in reaches.chunks_mut(2) {
            for end in 0..2 {
                if let Some(jump) = ends[end].jump.filter(|_| ends[end ^ 1].span > 0) {
                    ends[end ^ 1].send(jump ^ 1, outbox)?;
                }
            }
            // An end that has seen the last fragment is shorter than the next round's jump.
            ends.iter_mut().filter(|reach| reach.ended).for_each(|reach| reach.jump = None);
        }
        Ok(())
    })?;
    team.map(reaches.iter_mut().zip(news.buckets()).collect(), |(reaches, runs)| {
        for (to, further) in runs.iter().flat_map(|run| run.as_chunks().0).map(Reach::read) {
            if !reaches[to].ended {
                reaches[to].extend(further);
            }
        }
        Ok(())
    })?;
    Ok(())
}

fn concatenate<const W: usize>(runs: &[&[Word]], k: usize) -> Vec<Word> {
    let mut placed = Vec::new();
    for mut run in runs.iter().copied() {
        while let [anchor, place, rest @ ..] = run {
            let piece = Piece::read(rest);
            placed.push((u64::from_le_bytes(*anchor), u64::from_le_bytes(*place), piece));
            run = &rest[piece.record.len()..];
        }
    }
    placed.sort_unstable_by_key(|&(anchor, place, _)| (anchor, place));
    let (mut out, mut packer) = (Vec::new(), Packer::default());
    for chain in placed.chunk_by(|left, right| left.0 == right.0) {
        let sequences = chain.iter().map(|(_, place, piece)| piece.sequence.reversed_if(place & 1 == 1));
        for (at, sequence) in sequences.enumerate() {
            if at == 0 {
                packer.restart(sequence.kmer::<W>(0, k), k);
            }
            (k..sequence.bases()).for_each(|at| packer.push(sequence.base(at)));
        }
        let (sequence, total_count) = (packer.sequence(), chain.iter().map(|link| link.2.total_count).sum());
        if chain[0].2.open == [true; 2] {
            piece::write_cycle::<W>(&mut out, sequence, sequence.bases() - k, total_count, k);
        } else {
            piece::write_linear::<W>(&mut out, sequence, total_count, k);
        }
    }
    out
}
