//! Lets the ends learn their [`Route`]s. Each hop is one exchange, in which only what has changed in the routes travels.

use thresh_exchange::{Result, Team};
use thresh_graph::UnitigEnd;
use thresh_pool::SpillCell;
use thresh_rules::pairs::{ConnectedEnd, Role, Route, TOLD_ANCHORS, first_to_each};
use thresh_shuffle::{Bucket, Outbox, Record, Word, all_to_all, take_words};

use super::anchors::{Connected, Sides};
use super::connect::Layout;
use super::route_lists::{entry, find, told};
use crate::bits::lowest;
use crate::end_lists::EndLists;
use crate::setting::{END_BITS, Setting, place_of};

/// A route on its way from a neighbour to an end, which is given by the lowest [`END_BITS`] of its number.
struct Told<'a> {
    to: u64,
    from: UnitigEnd,
    /// The route begins with so many anchors of the one that was told before. Most hops only add one.
    kept: usize,
    /// The anchors that follow those.
    added: &'a [Word],
}

/// The bits that a number of anchors takes.
const COUNT_BITS: u32 = TOLD_ANCHORS.ilog2() + 1;

impl<'a> Record<'a> for Told<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let ends = self.from.number() << END_BITS | lowest(self.to, END_BITS);
        ((ends << COUNT_BITS | self.kept as u64) << COUNT_BITS | self.added.len() as u64).write(out);
        out.extend_from_slice(self.added);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let head = u64::take(words);
        let [kept, added] = [head >> COUNT_BITS, head].map(|bits| lowest(bits, COUNT_BITS) as usize);
        let to = head >> (2 * COUNT_BITS);
        Self { to, from: UnitigEnd::from_number(to >> END_BITS), kept, added: take_words(words, added) }
    }
}

impl Layout<'_> {
    /// Takes so many hops, if alleles are collapsed. Any earlier ones were taken after so many `updates` of the connections.
    pub(super) fn find_routes(&mut self, team: &Team, hops: usize, updates: u8) -> Result<()> {
        let setting @ Setting { graph, rules, .. } = self.evidence.setting;
        if !rules.collapses {
            return Ok(());
        }
        let layout = graph.ids().layout(team, 4 * graph.ids().total());
        let mut earlier = std::mem::take(&mut self.routes).into_iter();
        let tasks = graph.buckets().into_iter().map(|bucket| (bucket, earlier.next())).collect();
        let (mut cells, mut inbox) = all_to_all(team, layout, tasks, |(bucket, earlier), outbox| {
            let (own, earlier) = (self.connected(bucket)?, earlier.map(SpillCell::into_inner).transpose()?);
            let (mut routes, mut sides) = (earlier.unwrap_or_else(|| EndLists::new(own.ids.clone())), Sides::default());
            let mut entries = Vec::new();
            for id in own.with_role(Role::Anchor) {
                let [first, last] = own.ends(id, &mut sides);
                for both @ [ConnectedEnd { end, connections, .. }, _] in [[first, last], [last, first]] {
                    if own.anchor(id).changed_in > updates {
                        // No route is like the first entry, so a new neighbour is sure to be told.
                        let neighbours = first_to_each(connections).map(|at| connections[at].neighbour);
                        entries.clear();
                        entries.push(entry(1, Route::NONE));
                        neighbours.for_each(|it| entries.push(entry(it.number(), told(&routes, end, it))));
                        routes.set(end, entries.as_flattened());
                    }
                    tell(setting, &own, both, &mut routes, outbox)?;
                }
            }
            Ok(SpillCell::new(routes, team.pool())?)
        })?;
        for _ in 1..hops {
            if inbox.team_words() == 0 {
                break;
            }
            let (layout, tasks) = (graph.ids().layout(team, 2 * inbox.team_words()), cells.iter_mut().enumerate());
            (_, inbox) = all_to_all(team, layout, tasks.collect(), |(bucket, routes), outbox| {
                let (own, arrived, mut sides) = (self.connected(bucket)?, inbox.take(bucket)?, Sides::default());
                routes.update(|routes| {
                    let mut are_told = vec![[false; 2]; own.anchors.len()];
                    receive(routes, own.ids.start, &arrived, |place| are_told.as_flattened_mut()[place] = true);
                    for (id, are_told) in own.ids.clone().zip(are_told).filter(|&(_, are_told)| are_told != [false; 2])
                    {
                        let [first, last] = own.ends(id, &mut sides);
                        for (both, _) in [[first, last], [last, first]].into_iter().zip(are_told).filter(|it| it.1) {
                            tell(setting, &own, both, routes, outbox)?;
                        }
                    }
                    Ok(())
                })?
            })?;
        }
        team.map(cells.iter_mut().enumerate().collect(), |(bucket, routes)| {
            let (first_id, arrived) = (graph.ids().of_local_bucket(bucket).start, inbox.take(bucket)?);
            Ok(routes.update(|routes| receive(routes, first_id, &arrived, drop))?)
        })?;
        self.routes = cells;
        Ok(())
    }
}

/// Notes the routes that have arrived for the unitigs from `first_id` on, and visits the places of their ends.
fn receive(routes: &mut EndLists, first_id: u64, arrived: &Bucket, mut on_told: impl FnMut(usize)) {
    arrived.records().for_each(|Told { to, from, kept, added }| {
        let place = place_of(to, first_id);
        let entries = routes.get_mut(UnitigEnd::at_place(first_id, place)).as_chunks_mut().0;
        let rest = &mut entries[find(entries, from).expect("both ends have each connection")][1 + kept..];
        rest.fill(Word::default());
        rest[..added.len()].copy_from_slice(added);
        on_told(place);
    });
}

/// Tells the route of an end to the neighbours behind it, unless they know it.
#[inline]
fn tell(
    setting: Setting,
    own: &Connected,
    [connected, ConnectedEnd { connections: behind, .. }]: [ConnectedEnd; 2],
    routes: &mut EndLists,
    outbox: &mut Outbox,
) -> Result<()> {
    let ConnectedEnd { end, connections, .. } = connected;
    if behind.is_empty() {
        return Ok(());
    }
    let by = own.judge(connected, Some(routes)).choice().map(|at| &connections[at]);
    let route = by.map_or(Route::NONE, |by| own.rules.route(end, by, told(routes, end, by.neighbour)));
    let known = routes.get_mut(end).first_chunk_mut().expect("an anchor with connections has entries");
    let new = entry(0, route);
    let earlier = std::mem::replace(known, new);
    if earlier == new {
        return Ok(());
    }
    let anchors = &new[1..][..route.0.iter().filter(|&&word| word != 0).count()];
    let kept = anchors.iter().zip(&earlier[1..]).take_while(|(new, earlier)| new == earlier).count();
    let told = |to: UnitigEnd| Told { to: to.number(), from: end.opposite(), kept, added: &anchors[kept..] };
    first_to_each(behind).map(|at| behind[at].neighbour).try_for_each(|to| setting.send(outbox, to.unitig(), &told(to)))
}
