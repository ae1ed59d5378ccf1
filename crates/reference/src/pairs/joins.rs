//! Threads the extensions through the anchors, joins their ends, and spells the chains by walking along them.

use std::collections::BTreeMap;

use thresh_rules::UnitigEnd;
use thresh_rules::alternates::{self, Origin};
use thresh_rules::format::Visit;
use thresh_rules::pairs::consensus::Consensus;
use thresh_rules::pairs::{BothSides, Connection, Role, THREADING_ROUNDS, Verdict, is_worth_threading_again};

use super::anchors::Anchors;
use super::bases::reverse_complement;
use super::consensus::Extended;
use crate::contigs::Contig;

pub(super) struct Layout {
    /// The role of each unitig.
    pub roles: Vec<Role>,
    /// The join at each end.
    pub joins: Vec<Option<Join>>,
    /// For each end of an allele, the least of the ends that have set it aside.
    origins: BTreeMap<UnitigEnd, Origin>,
}

#[derive(Clone)]
pub(super) struct Join {
    /// The end by which the next anchor is entered.
    pub neighbour: usize,
    /// The number of bases between the two anchors, which is negative if they overlap.
    pub gap: i32,
    /// Those bases, on the strand that runs towards the neighbour.
    pub between: Vec<u8>,
}

/// A connection, and whether its extension runs away from the end that has it.
type Oriented = (Connection, bool);

impl Layout {
    pub fn of(anchors: &Anchors, ends: &[Extended]) -> Self {
        let ids = 0..ends.len() / 2;
        let mut roles: Vec<_> =
            ids.map(|id| if anchors.is_anchor(id) { Role::Anchor } else { Role::NoAnchor }).collect();
        let judge = |end: usize, connections: &[Oriented]| {
            let connections: Vec<_> = connections.iter().map(|&(connection, _)| connection).collect();
            anchors.rules.judge(anchors.coverage(end / 2), is_on_one_strand(anchors, ends, end / 2), &connections)
        };
        let mut origins = BTreeMap::<_, Origin>::new();
        let anchors_left = |roles: &[Role]| roles.iter().filter(|&&role| role == Role::Anchor).count() as u64;
        let all_anchors = anchors_left(&roles);
        for _ in 0..THREADING_ROUNDS {
            let before = anchors_left(&roles);
            for (end, connections) in connections(anchors, ends, &roles).iter().enumerate() {
                match judge(end, connections) {
                    Verdict::Open | Verdict::Unique(_) => (),
                    Verdict::Repeat => roles[end / 2] = roles[end / 2].max(Role::Repeat),
                    Verdict::Alleles(ids) => {
                        let plain: Vec<_> = connections.iter().map(|&(connection, _)| connection).collect();
                        for (allele, origin) in alternates::origins(UnitigEnd::from_number(end as u64), &plain, &ids) {
                            roles[allele.unitig() as usize] = Role::Allele;
                            origins.entry(allele).and_modify(|it| *it = origin.min(*it)).or_insert(origin);
                        }
                    }
                }
            }
            if !is_worth_threading_again(before - anchors_left(&roles), all_anchors) {
                break;
            }
        }

        let offer = |(end, connections): (usize, &Vec<Oriented>)| {
            let Verdict::Unique(first) = judge(end, connections) else { return None };
            let (own, (connection, is_outward)) = (&ends[end].extension, connections[first]);
            let (named, anchor) = (UnitigEnd::from_number(end as u64), anchors.coverage(end / 2));
            anchors.rules.offers_join(named, anchor, &connection, own.bases.len(), own.stop).then(|| {
                let bases = bases_between(anchors, ends, &connection);
                let between = if is_outward { bases } else { reverse_complement(&bases) };
                Join { neighbour: connection.neighbour.number() as usize, gap: connection.gap, between }
            })
        };
        let offers: Vec<Option<Join>> = connections(anchors, ends, &roles).iter().enumerate().map(offer).collect();
        let is_accepted = |end: usize, join: &Join| {
            let overlap = (-join.gap).max(0) as usize;
            let (own, other) = (anchors.tail(end, overlap), reverse_complement(&anchors.tail(join.neighbour, overlap)));
            offers[join.neighbour].as_ref().is_some_and(|other| other.neighbour == end)
                && anchors.rules.may_overlap(own.iter().zip(&other).filter(|(a, b)| a != b).count())
        };
        let joins = offers.iter().enumerate().map(|(end, offer)| offer.clone().filter(|join| is_accepted(end, join)));
        Self { roles, joins: joins.collect(), origins }
    }

    /// Gives the alternates.
    pub fn alternates(&self, anchors: &Anchors, ends: &[Extended]) -> Vec<Contig> {
        let unitigs = anchors.graph.unitigs.iter().enumerate();
        let alternates = unitigs.filter(|&(id, unitig)| {
            let is_joined = self.joins[2 * id..][..2].iter().any(Option::is_some);
            let extensions = [2 * id, 2 * id + 1].map(|end| ends[end].extension.bases.len());
            let role = self.roles[id].as_written(is_on_one_strand(anchors, ends, id));
            anchors.rules.is_alternate(unitig.coverage(anchors.rules.k), role, is_joined)
                || !is_joined && anchors.rules.is_unconfirmed_variant(anchors.coverage(id), role, extensions)
        });
        let with_origins = |(id, unitig)| Contig {
            origins: UnitigEnd::both(id as u64).map(|end| self.origins.get(&end).copied()),
            ..Contig::of_unitig(id, unitig, anchors.rules.k)
        };
        alternates.map(with_origins).collect()
    }

    /// Whether this is an end of an anchor, and is joined to nothing.
    pub fn is_open(&self, end: usize) -> bool {
        self.roles[end / 2] == Role::Anchor && self.joins[end].is_none()
    }

    pub fn open_ends(&self) -> u64 {
        (0..self.joins.len()).filter(|&end| self.is_open(end)).count() as u64
    }

    /// Gives the contigs that are written.
    pub fn spell(&self, anchors: &Anchors, ends: &[Extended]) -> Vec<Contig> {
        let (rules, mut contigs) = (&anchors.rules, Vec::new());
        let mut is_spelt = vec![false; self.roles.len()];
        // What no walk from an open end reaches is a circle. Its walk begins at the first end of its least unitig.
        let open_ends = (0..ends.len()).filter(|&end| self.joins[end].is_none());
        for entry in open_ends.chain((0..ends.len()).step_by(2)) {
            if is_spelt[entry / 2] {
                continue;
            }
            let (mut bases, mut exit, mut members) = (anchors.towards(entry ^ 1), entry ^ 1, vec![entry / 2]);
            let visit = |entry: usize, end: usize| {
                let len = anchors.len(entry / 2);
                Visit { start: end - len, len, unitig: entry as u64 / 2, is_reversed: entry % 2 == 1 }
            };
            let mut visits = vec![visit(entry, bases.len())];
            while let Some(join) = &self.joins[exit] {
                bases.extend(&join.between);
                if join.neighbour == entry {
                    break;
                }
                exit = join.neighbour ^ 1;
                bases.extend(&anchors.towards(exit)[(-join.gap).max(0) as usize..]);
                members.push(exit / 2);
                // If two alleles differ where they overlap, the contig does not hold the second whole.
                if bases.ends_with(&anchors.towards(exit)) {
                    visits.push(visit(join.neighbour, bases.len()));
                }
            }
            members.iter().for_each(|&id| is_spelt[id] = true);

            let [before, after] = [entry, exit].map(|end| &ends[end].extension);
            let role = self.roles[entry / 2];
            let is_circular = self.joins[entry].is_some()
                || members.len() == 1 && anchors.graph.unitigs[entry / 2].is_circle(rules.k);
            if role == Role::Anchor && !is_circular {
                let [before, after] = [before, after].map(|flank| &flank.bases[..flank.uncontested]);
                bases = [&reverse_complement(before), &bases, after].concat();
                let first = rules.doubtful_bases(before.len(), |len| bases[..len.min(bases.len())].has_tandem_repeat());
                let last = rules
                    .doubtful_bases(after.len(), |len| bases[bases.len().saturating_sub(len)..].has_tandem_repeat());
                bases.truncate(bases.len() - last);
                bases.drain(..first);
                visits.iter_mut().for_each(|visit| visit.start += before.len() - first);
            }
            let coverage = members.iter().map(|&id| anchors.graph.unitigs[id].coverage(rules.k)).sum();
            let extensions = [before.bases.len(), after.bases.len()];
            let role = role.as_written(is_on_one_strand(anchors, ends, entry / 2));
            let is_written = members.len() > 1 || rules.is_written_alone(anchors.coverage(entry / 2), role, extensions);
            if is_written && bases.len() >= rules.min_contig_len {
                let total_count = rules.total_count(coverage, bases.len());
                contigs.push(Contig { bases, total_count, visits, is_circular, origins: [None; 2] });
            }
        }
        contigs
    }
}

fn is_on_one_strand(anchors: &Anchors, ends: &[Extended], id: usize) -> bool {
    anchors.rules.is_on_one_strand(anchors.coverage(id), [2 * id, 2 * id + 1].map(|end| ends[end].counts))
}

/// The connections of each end, in order.
fn connections(anchors: &Anchors, ends: &[Extended], roles: &[Role]) -> Vec<Vec<Oriented>> {
    let mut connections = vec![Vec::new(); ends.len()];
    let mut add = |[(exit, outward), (entry, inward)]: BothSides| {
        connections[exit.number() as usize].push((outward, true));
        connections[entry.number() as usize].push((inward, false));
    };
    let path = |end: UnitigEnd| {
        ends[end.number() as usize].path.iter().copied().filter(|hit| roles[hit.exit.unitig() as usize] == Role::Anchor)
    };
    for (id, &role) in (0..).zip(roles) {
        let (rules, both, anchor) = (&anchors.rules, UnitigEnd::both(id), anchors.coverage(id as usize));
        if matches!(role, Role::Anchor | Role::Allele) {
            both.into_iter().flat_map(|end| rules.connections(end, (anchor, role), path(end))).for_each(&mut add);
        }
        if role == Role::Allele {
            rules.bridge(id, anchor, both.map(|end| path(end).next())).into_iter().for_each(&mut add);
        }
    }
    connections.iter_mut().for_each(|connections| connections.sort_unstable());
    connections
}

/// The bases between the two anchors of a connection, on the strand of its source's extension.
fn bases_between(
    anchors: &Anchors,
    ends: &[Extended],
    &Connection { offset, source, gap, .. }: &Connection,
) -> Vec<u8> {
    if gap <= 0 {
        return Vec::new();
    }
    let source = source.number() as usize;
    let behind = [reverse_complement(&ends[source ^ 1].extension.bases), anchors.towards(source)].concat();
    let whole = [&behind[..], &ends[source].extension.bases].concat();
    whole[(behind.len() as i32 + offset) as usize..][..gap as usize].to_vec()
}
