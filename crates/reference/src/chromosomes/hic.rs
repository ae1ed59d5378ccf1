//! Places the Hi-C pairs, cuts the contigs, and puts the pieces in order.

use rayon::prelude::*;
use thresh_reads::{Batch, PackedRead};
use thresh_rules::chromosomes::contacts::{Hit, Ligation, PairCounts, seeds_of_mate};
use thresh_rules::chromosomes::cuts::{Rates, Spans};
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::order::{Seat, Setting};
use thresh_rules::chromosomes::outline::Outline;
use thresh_rules::chromosomes::pieces::{Depth, Piece};
use thresh_rules::chromosomes::profile::{Counts, Densities};
use thresh_rules::chromosomes::regions::{Backbone, Bounds, GROWING_ROUNDS, Votes, order_region};
use thresh_rules::chromosomes::seeds::{Copies, ReadLengths, Seeding, Site};
use thresh_rules::chromosomes::{Contact, Distances};

use super::genome::Genome;

/// Gives the contacts of the libraries that can be used, and counts them in the figures. Also gives the copies of
/// their seeds in the contigs.
pub(super) fn contacts(
    genome: &Genome,
    libraries: &[Vec<Batch>],
    figures: &mut Figures,
) -> (Vec<Ligation>, Option<Copies>) {
    if libraries.is_empty() {
        return (Vec::new(), None);
    }
    let mut lengths = ReadLengths::default();
    libraries.iter().flatten().flat_map(Batch::pairs).for_each(|pair| lengths.add(pair.map(|mate| mate.len())));
    let seedings = lengths.seedings();
    let ((sites, copies), mut contacts) = (genome.unique_seeds(&seedings.all().iter().copied().collect()), Vec::new());
    let first_hit = |mate: PackedRead, seeding: Seeding| {
        let mut seeds = Vec::new();
        mate.stretches().for_each(|it| seeds_of_mate(seeding, it, |at| mate.word(at), |seed| seeds.push(seed)));
        seeds.iter().find_map(|&seed| Some(Hit::new(Site::of(seed, 0), *sites.get(&seed.key)?)))
    };
    for batches in libraries {
        let first_hits = |pair: [PackedRead; 2]| {
            let seeding = seedings.of_pair(pair.each_ref().map(|mate| mate.len()));
            pair.map(|mate| first_hit(mate, seeding?))
        };
        let hits: Vec<_> = batches.par_iter().flat_map_iter(|it| it.pairs().map(first_hits)).collect();
        let mut counts = PairCounts { pairs: hits.len() as u64, ..PairCounts::default() };
        let ligations = hits.into_iter().filter_map(|[first, second]| counts.add_placed([first?, second?]));
        let ligations = Vec::from_iter(ligations.map(|it| (it.pixel(), it)));
        contacts.extend(ligations.into_iter().filter(|_| counts.verdict().is_ok()));
        figures.libraries.push(counts);
    }
    contacts.sort_unstable();
    contacts.dedup_by_key(|it| it.0);
    figures.contacts = contacts.len() as u64;
    (contacts.into_iter().map(|it| it.1).collect(), Some(copies))
}

/// A piece, with its seat if it has one.
type Seated = (Piece, Option<Seat>);

/// Cuts and orders contigs by the positions of their contacts. Gives all pieces, and the number of chromosomes.
pub fn order(contigs: &[Outline], contacts: &[Contact], bounds: Bounds) -> (Vec<Seated>, usize) {
    let (pieces, contacts, depth) = cut(contigs, contacts);
    let problem = Problem::new(&pieces, &contacts, depth, bounds);
    let (regions, usable) = (bounds.regions(depth), || pieces.iter().map(|it| it.is_usable(depth).then_some(it)));
    let mut labels = Vec::from_iter(usable().map(|piece| piece.map(|_| 0)));
    if regions > 1 {
        labels = usable().map(|piece| bounds.first_label(piece?, depth)).collect();
        (0..GROWING_ROUNDS).for_each(|_| problem.vote(&mut labels));
        labels =
            usable().zip(labels).map(|(piece, label)| Some(label.unwrap_or(piece?.ends.start) % regions)).collect();
        labels = problem.order(&labels, true).0.into_iter().map(|it| Some(it?.1)).collect();
        problem.vote(&mut labels);
    }
    let (seats, chromosomes) = problem.order(&labels, false);
    (pieces.iter().zip(seats).map(|(piece, seat)| (piece.clone(), seat.map(|it| it.0))).collect(), chromosomes)
}

/// Gives the pieces, the contacts that count by their stretched positions, and the depth of the ends that do.
fn cut(contigs: &[Outline], contacts: &[Contact]) -> (Vec<Piece>, Vec<Contact>, Depth) {
    let contig_at = |position| contigs.partition_point(|it| it.bases.end <= position);
    let (mut counts, mut densities) = (Vec::from_iter(contigs.iter().cloned().map(Counts::new)), Densities::default());
    contacts.iter().flatten().for_each(|&end| counts[contig_at(end)].add(end));
    counts.iter().for_each(|it| it.add_to(&mut densities));
    let (limit, mut usual) = (densities.limit(), Rates::default());
    let mut spans = Vec::from_iter(counts.into_iter().map(|it| Spans::new(it.profile(limit))));
    for ends in contacts.iter().flat_map(|&[one, other]| [[one, other], [other, one]]) {
        spans[contig_at(ends[0])].add(ends, &mut usual);
    }
    spans.iter().for_each(|it| it.add_pairs(&mut usual));
    let mut depth = Depth { bases: contigs.last().map_or(0, |it| it.bases.end), ends: 0 };
    let mut firsts = Vec::new();
    for contig in &spans {
        firsts.push(depth.ends);
        depth.ends += contig.profile.ends();
    }
    let pieces = spans.iter().zip(&firsts).flat_map(|(contig, &first)| contig.pieces(first, &usual, depth));
    let stretch = |position| {
        let contig = contig_at(position);
        Some(firsts[contig] + spans[contig].profile.stretch_end(position)?)
    };
    let contacts = contacts.iter().filter_map(|&[one, other]| Some([stretch(one)?, stretch(other)?]));
    (pieces.collect(), contacts.collect(), depth)
}

struct Problem<'a> {
    pieces: &'a [Piece],
    /// The contacts between two usable pieces, with the numbers of those.
    contacts: Vec<(Contact, [usize; 2])>,
    inner: Distances,
    depth: Depth,
    bounds: Bounds,
}

impl<'a> Problem<'a> {
    fn new(pieces: &'a [Piece], all: &[Contact], depth: Depth, bounds: Bounds) -> Self {
        let (mut contacts, mut inner) = (Vec::new(), Distances::default());
        pieces.iter().filter(|it| it.is_usable(depth)).for_each(|it| inner.add_sequence(it.weight()));
        for &contact in all {
            match contact.map(|end| pieces.partition_point(|it| it.ends.end <= end)) {
                owners if owners.iter().any(|&it| !pieces[it].is_usable(depth)) => {}
                [one, other] if one == other => inner.add_contact(contact[0].abs_diff(contact[1])),
                owners => contacts.push((contact, owners)),
            }
        }
        Self { pieces, contacts, inner, depth, bounds }
    }

    fn vote(&self, labels: &mut [Option<u64>]) {
        let mut votes = Votes::default();
        for [own, other] in self.contacts.iter().flat_map(|&(_, [one, other])| [[one, other], [other, one]]) {
            labels[other].into_iter().for_each(|label| votes.add(own, label));
        }
        votes.settle(labels);
    }

    /// Takes the region of each piece. Gives its seat in a chromosome with its next region, and the number of chromosomes.
    fn order(&self, regions: &[Option<u64>], is_rough: bool) -> (Vec<Option<(Seat, u64)>>, usize) {
        let Self { pieces, depth, bounds, .. } = *self;
        let of_region = |region| {
            let members = Vec::from_iter((0..pieces.len()).filter(|&it| regions[it] == Some(region)));
            let inside = self.contacts.iter().filter(|it| it.1.map(|piece| regions[piece]) == [Some(region); 2]);
            let sample = bounds.of_region(inside.clone().count() as u64);
            let setting = Setting { depth, inner: &self.inner, sampled: sample.share(), is_rough, goes_on: &|| true };
            let contacts = inside.map(|it| it.0).filter(|&it| sample.has(it)).collect();
            (order_region(&Vec::from_iter(members.iter().map(|&it| pieces[it].clone())), contacts, setting), members)
        };
        let (mut seats, mut scaffolds) = (vec![None; pieces.len()], Vec::new());
        for ((own_seats, own), members) in (0..bounds.regions(depth)).into_par_iter().map(of_region).collect::<Vec<_>>()
        {
            members.into_iter().zip(own_seats).for_each(|(piece, seat)| seats[piece] = Some(seat));
            scaffolds.extend(own);
        }

        let (backbone, sample) = (Backbone::new(scaffolds), bounds.of_backbone(depth));
        let (mut between, mut inner) = (Vec::new(), self.inner.without_sequences());
        for &(contact, owners) in &self.contacts {
            let [Some(one), Some(other)] = owners.map(|piece| backbone.find(seats[piece]?)) else { continue };
            let places = [one.place_of(&pieces[owners[0]], contact[0]), other.place_of(&pieces[owners[1]], contact[1])];
            if backbone.is_beside(one, places[1]) {
                inner.add_contact(places[0].abs_diff(places[1]));
            } else if sample.has(places) {
                between.push(places);
            }
        }
        let chromosomes = backbone.order(between, inner, (sample, depth), &|| true);
        let seats = pieces.iter().zip(seats).map(|(piece, seat)| {
            let seat = chromosomes.seat(&backbone, piece, seat?)?;
            Some((seat, chromosomes.region(piece, seat, bounds.regions(depth))))
        });
        (seats.collect(), chromosomes.count())
    }
}
