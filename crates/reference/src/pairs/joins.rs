//! Threads the extensions through the anchors, joins their ends, and spells the chains by walking along them.

use std::collections::BTreeMap;

use rayon::prelude::*;
use thresh_rules::UnitigEnd;
use thresh_rules::alternates::Origin;
use thresh_rules::format::Visit;
use thresh_rules::pairs::consensus::Consensus;
use thresh_rules::pairs::{
    ConnectedEnd, Connection, FLANK_BASES, MOST_ANCHORS_BEHIND, ROUTING_HOPS, Role, Route, Verdict,
};

use super::anchors::Anchors;
use super::bases::reverse_complement;
use super::consensus::{Extended, Extension};
use crate::contigs::Contig;
use crate::graph::Links;
use crate::junctions::End;

pub(super) struct Layout {
    /// The role of each unitig.
    pub roles: Vec<Role>,
    /// Whether each is [doubted](ConnectedEnd::is_doubted).
    are_doubted: Vec<bool>,
    /// The connections of each end, in order, and for each of them whether its extension runs away from that end.
    connections: Vec<(Vec<Connection>, Vec<bool>)>,
    /// The route that each end has last been told by each neighbour.
    told: Vec<BTreeMap<UnitigEnd, Route>>,
    /// The join at each end, once they have been made.
    pub joins: Vec<Option<Join>>,
    /// The fork that has refused each end.
    pub refusals: Vec<Option<Origin>>,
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

impl Layout {
    /// Connects the anchors by their first extensions, and sets the repeats aside.
    pub fn of(anchors: &Anchors, ends: &[Extended]) -> Self {
        let role = |id| if anchors.is_anchor(id) { Role::Anchor } else { Role::NoAnchor };
        let (roles, told) = ((0..ends.len() / 2).map(role).collect(), vec![BTreeMap::new(); ends.len()]);
        let is_doubted = |id: usize| {
            let are_disputed = [2 * id, 2 * id + 1].map(|end| {
                let Extension { bases, uncontested, stop } = &ends[end].extension;
                stop.is_disputed(bases.len(), *uncontested)
            });
            is_on_one_strand(anchors, ends, id)
                || anchors.rules.seems_shared(anchors.coverage(id), are_disputed)
                || anchors.rules.lies_within_array(
                    anchors.coverage(id),
                    [2 * id, 2 * id + 1].map(|end| ends[end].path.first().copied()),
                )
                || stops_show_copies(anchors, ends, id)
        };
        let are_doubted = (0..ends.len() / 2).map(is_doubted).collect();
        let mut layout =
            Self { roles, are_doubted, connections: Vec::new(), told, joins: Vec::new(), refusals: Vec::new() };
        layout.connect(anchors, ends);
        layout.set_repeats_aside(anchors, ends);
        layout
    }

    /// Makes the connections of the present paths.
    pub fn connect(&mut self, anchors: &Anchors, ends: &[Extended]) {
        let mut all = vec![Vec::new(); ends.len()];
        for source in (0..ends.len()).filter(|end| self.roles[end / 2] == Role::Anchor) {
            let hits = ends[source].path.iter().copied();
            let path = hits.filter(|hit| self.roles[hit.exit.unitig() as usize] == Role::Anchor);
            for sides in anchors.rules.connections(named(source), anchors.coverage(source / 2), path) {
                for ((end, connection), is_outward) in sides.into_iter().zip([true, false]) {
                    all[end.number() as usize].push((connection, is_outward));
                }
            }
        }
        all.iter_mut().for_each(|connections| connections.sort_unstable());
        self.connections = all.into_iter().map(|connections| connections.into_iter().unzip()).collect();
    }

    fn told(&self, end: usize, by: &Connection) -> Route {
        self.told[end].get(&by.neighbour).copied().unwrap_or(Route::NONE)
    }

    fn connected(&self, anchors: &Anchors, end: usize) -> ConnectedEnd<'_> {
        ConnectedEnd {
            end: named(end),
            anchor: anchors.coverage(end / 2),
            is_doubted: self.are_doubted[end / 2],
            connections: &self.connections[end].0,
        }
    }

    fn judge(&self, anchors: &Anchors, end: usize) -> Verdict {
        anchors.rules.judge(self.connected(anchors, end), |by| self.told(end, by))
    }

    fn set_repeats_aside(&mut self, anchors: &Anchors, ends: &[Extended]) {
        for end in 0..ends.len() {
            if let Verdict::Repeat(_) = self.judge(anchors, end) {
                self.roles[end / 2] = Role::Repeat;
            }
        }
        self.connect(anchors, ends);
    }

    /// The number of ends of anchors that have no next connection.
    pub fn unconnected_ends(&self, anchors: &Anchors) -> u64 {
        let of_anchors = (0..2 * self.roles.len()).filter(|end| self.roles[end / 2] == Role::Anchor);
        of_anchors.filter(|&end| self.judge(anchors, end).next().is_none()).count() as u64
    }

    /// The ends that may be extended again, each followed by the ends behind it. Each comes with its distance from the first.
    pub fn open_ends(&self, anchors: &Anchors, longest_insert: i32) -> Vec<Vec<(usize, i32)>> {
        let next = |end: usize| self.judge(anchors, end).next().map(|at| self.connections[end].0[at]);
        let walk_back = |open: usize| {
            let mut walk = vec![(open, 0)];
            while let (last, distance) = walk[walk.len() - 1]
                && walk.len() + usize::from(next(open).is_some()) <= MOST_ANCHORS_BEHIND
                && let Some(by) = next(last ^ 1)
                && let Some(step) = anchors.rules.step_back(named(last ^ 1), anchors.coverage(last / 2), &by)
                && distance as u64 + step < longest_insert as u64
                && next(by.neighbour.number() as usize).is_some()
            {
                walk.push((by.neighbour.number() as usize, distance + step as i32));
            }
            walk
        };
        let is_passed_over = |end: usize, neighbour: usize| {
            let verdict = self.judge(anchors, neighbour);
            verdict.passed_over(&self.connections[neighbour].0).any(|it| it == named(end))
        };
        let is_open = |&end: &usize| {
            self.roles[end / 2] == Role::Anchor
                && next(end).is_none_or(|by| is_passed_over(end, by.neighbour.number() as usize))
        };
        (0..2 * self.roles.len()).filter(is_open).map(walk_back).collect()
    }

    fn find_routes(&mut self, anchors: &Anchors, hops: usize) {
        for _ in (0..hops).filter(|_| anchors.rules.collapses) {
            let route = |end: usize| {
                let by = self.judge(anchors, end).choice().map(|at| &self.connections[end].0[at]);
                by.map_or(Route::NONE, |by| anchors.rules.route(named(end), by, self.told(end, by)))
            };
            for (end, route) in anchors.ends().map(route).collect::<Vec<_>>().into_iter().enumerate() {
                for behind in &self.connections[end ^ 1].0 {
                    self.told[behind.neighbour.number() as usize].insert(named(end ^ 1), route);
                }
            }
        }
    }

    /// Makes the joins, once the extensions are final.
    pub fn join(&mut self, anchors: &Anchors, ends: &[Extended]) {
        (0..ends.len() / 2).for_each(|id| self.are_doubted[id] |= stops_show_copies(anchors, ends, id));
        self.find_routes(anchors, ROUTING_HOPS[0]);
        for &hops in &ROUTING_HOPS[1..] {
            self.set_repeats_aside(anchors, ends);
            self.find_routes(anchors, hops);
        }

        let offer = |end: usize| {
            let (at, (connections, are_outward)) = (self.judge(anchors, end).next()?, &self.connections[end]);
            let (own, by) = (&ends[end].extension, connections[at]);
            let bases =
                |len: usize| [&anchors.tail(end, anchors.rules.k - 1), &own.bases[..len.min(own.bases.len())]].concat();
            anchors.rules.offers_join(self.connected(anchors, end), &by, own.bases.len(), own.stop, bases).then(|| {
                let source = &ends[by.source.number() as usize].extension.bases;
                let bases = if by.gap > 0 { &source[by.offset as usize..][..by.gap as usize] } else { &[] };
                let between = if are_outward[at] { bases.to_vec() } else { reverse_complement(bases) };
                Join { neighbour: by.neighbour.number() as usize, gap: by.gap, between }
            })
        };
        let offers: Vec<Option<Join>> = (0..ends.len()).map(offer).collect();
        let (mut joins, mut refusals) = (vec![None; ends.len()], vec![None; ends.len()]);
        for (end, offer) in offers.iter().enumerate() {
            let Some(&Join { neighbour, gap, .. }) = offer.as_ref() else { continue };
            let Some(answer) = &offers[neighbour] else { continue };
            let overlap = (-gap).max(0) as usize;
            let (own, other) = (anchors.tail(end, overlap), reverse_complement(&anchors.tail(neighbour, overlap)));
            if answer.neighbour != end {
                refusals[end] = anchors.rules.collapses.then_some(Origin { end: named(neighbour), gap });
            } else if anchors.rules.may_overlap(own.iter().zip(&other).filter(|(a, b)| a != b).count()) {
                joins[end] = offer.clone();
            }
        }
        (self.joins, self.refusals) = (joins, refusals);
    }

    /// Whether this is an end of an anchor, and is neither joined nor refused.
    pub fn is_free(&self, end: usize) -> bool {
        self.roles[end / 2] == Role::Anchor && self.joins[end].is_none() && self.refusals[end].is_none()
    }

    /// Gives the contigs that are written, and the alternates.
    pub fn spell(&self, anchors: &Anchors, ends: &[Extended]) -> [Vec<Contig>; 2] {
        let (rules, mut contigs, mut alternates) = (&anchors.rules, Vec::new(), Vec::new());
        let (mut is_spelt, are_circles) = (vec![false; self.roles.len()], anchors.graph.are_circles());
        let links = rules.keeps_alleles.then(|| anchors.graph.links());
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
                    bases.extend_from_within(rules.repeated_by_circle((-join.gap).max(0) as usize));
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

            let coverage = members.iter().map(|&id| anchors.graph.unitigs[id].coverage(rules.k)).sum();
            let (corrected, origins) =
                (members.iter().map(|&id| anchors.coverage(id)), [entry, exit].map(|end| self.refusals[end]));
            if rules.is_other_allele(corrected, bases.len(), origins.iter().flatten().count()) {
                let total_count = rules.total_count(coverage, bases.len());
                alternates.push(Contig { bases, total_count, origins, ..Contig::default() });
                continue;
            }

            let [before, after] = [entry, exit].map(|end| &ends[end].extension);
            let role = self.roles[entry / 2];
            let is_circular = self.joins[entry].is_some() || members.len() == 1 && are_circles[entry / 2];
            if role == Role::Anchor && !is_circular {
                let [before, after] =
                    [entry, exit].map(|end| flank(anchors, links.as_ref(), end, &ends[end].extension));
                bases = [&reverse_complement(&before)[..], &bases, &after].concat();
                let first = rules.doubtful_bases(before.len(), |len| bases[..len.min(bases.len())].has_tandem_repeat());
                let last = rules
                    .doubtful_bases(after.len(), |len| bases[bases.len().saturating_sub(len)..].has_tandem_repeat());
                bases.truncate(bases.len() - last);
                bases.drain(..first);
                visits.iter_mut().for_each(|visit| visit.start += before.len() - first);
            }
            let extensions = [before.bases.len(), after.bases.len()];
            let has_hits = [entry, exit].iter().any(|&end| !ends[end].path.is_empty());
            let is_written = members.len() > 1
                || !is_on_one_strand(anchors, ends, entry / 2)
                    && rules.is_written_alone(anchors.coverage(entry / 2), role, extensions, has_hits);
            if is_written && bases.len() >= rules.min_contig_len {
                let total_count = rules.total_count(coverage, bases.len());
                contigs.push(Contig { bases, total_count, visits, is_circular, ..Contig::default() });
            }
        }
        [contigs, alternates]
    }
}

/// What is written beyond an open end. The `links` are given if alleles are kept.
fn flank(anchors: &Anchors, links: Option<&Links>, end: usize, extension: &Extension) -> Vec<u8> {
    let of_graph = links.and_then(|links| {
        let &[next] = links.of(End::both(end / 2)[end % 2]) else { return None };
        let bases = anchors.towards(next.index() ^ 1).into_iter().skip(anchors.rules.k - 1).take(FLANK_BASES);
        (links.of(next).len() > 1).then(|| Vec::from_iter(bases))
    });
    let longer = of_graph.filter(|it| it.len() > extension.uncontested);
    longer.unwrap_or_else(|| extension.bases[..extension.uncontested].to_vec())
}

fn is_on_one_strand(anchors: &Anchors, ends: &[Extended], id: usize) -> bool {
    anchors.rules.is_on_one_strand(anchors.coverage(id), [2 * id, 2 * id + 1].map(|end| ends[end].counts))
}

fn stops_show_copies(anchors: &Anchors, ends: &[Extended], id: usize) -> bool {
    anchors.rules.stops_show_copies(anchors.coverage(id), [2 * id, 2 * id + 1].map(|end| ends[end].extension.stop))
}

fn named(end: usize) -> UnitigEnd {
    UnitigEnd::from_number(end as u64)
}
