//! Turns the paths into connections, brings each to the two ends that it connects, and sets repeats aside.
//!
//! A path stays with the end that it extends, its *source*. The owner of a repeat tells the sources of its connections, and they
//! step over it from then on. A source sends only what differs from what it has sent before.

use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, UnitigEnd, UnitigId};
use thresh_pool::{Loaded, Narrow, SpillCell};
use thresh_rules::pairs::{BothSides, Role, Verdict};
use thresh_shuffle::{Inbox, Outbox, Record, Word, all_to_all};

use super::anchors::{Anchor, Connected, Sides};
use super::connections::{self, Link, links};
use crate::end_lists::EndLists;
use crate::evidence::{Changes, Evidence, Path, extended, set_aside};
use crate::setting::Setting;

/// About the words that the connections of an end take when they are sent.
const WORDS_PER_SOURCE: u64 = 16;

/// The roles and the connections of this node's unitigs. Each list has a cell for each of the graph's buckets on this node.
pub(crate) struct Layout<'a> {
    /// The layout must be [renewed](Self::renew) after each further pass of extension.
    pub evidence: Evidence<'a>,
    pub(super) anchors: Vec<SpillCell<Narrow<Anchor>>>,
    /// The [`links`] of each end.
    pub(super) links: Vec<SpillCell<EndLists>>,
    /// Empty until the [routes](super::routes) are found.
    pub(super) routes: Vec<SpillCell<EndLists>>,
    /// The number of times that the connections have been changed.
    pub(super) updates: u8,
    /// That number when repeats were last looked for.
    judged: u8,
}

impl<'a> Layout<'a> {
    /// Connects the anchors by their first extensions, and sets the repeats aside.
    pub fn of(team: &Team, evidence: Evidence<'a>, changes: Changes) -> Result<Self> {
        let Setting { graph, rules, .. } = evidence.setting;
        let cells = team.map(graph.buckets(), |bucket| {
            let (unitigs, extensions) = (graph.bucket(bucket)?, evidence.buckets[bucket].read()?);
            let ids = graph.ids().of_local_bucket(bucket);
            let mut anchors = Vec::with_capacity(ids.clone().count());
            anchors.extend(unitigs.iter().map(|unitig| Anchor::new(rules, unitig, &extensions)));
            Ok((SpillCell::new(Narrow(anchors), team.pool())?, SpillCell::new(EndLists::new(ids), team.pool())?))
        })?;
        let (anchors, links) = cells.into_iter().unzip();
        let mut layout = Self { evidence, anchors, links, routes: Vec::new(), updates: 0, judged: 0 };
        let words = layout.connect(team, changes)?;
        layout.set_repeats_aside(team, true, words / 4)?;
        Ok(layout)
    }

    /// Takes in what further passes of extension have changed.
    pub fn renew(&mut self, team: &Team, changes: Changes) -> Result<()> {
        match self.connect(team, changes)? {
            0 => Ok(()),
            words => self.set_repeats_aside(team, false, words / 4),
        }
    }

    /// Doubts the anchors that their final extensions show to have several copies.
    pub(super) fn note_final_extensions(&mut self, team: &Team) -> Result<()> {
        let (Setting { graph, rules, .. }, update) = (self.evidence.setting, self.updates);
        let tasks = self.anchors.iter_mut().zip(&self.evidence.buckets).enumerate().collect();
        team.map(tasks, |(bucket, (anchors, extensions))| {
            let (ids, extensions) = (graph.ids().of_local_bucket(bucket), extensions.read()?);
            Ok(anchors
                .update(|all| ids.zip(&mut all.0).for_each(|(id, it)| it.note_final(rules, id, &extensions, update)))?)
        })?;
        Ok(())
    }

    pub(super) fn connected(&self, bucket: usize) -> Result<Connected<'_>> {
        let (Setting { graph, rules, .. }, anchors) = (self.evidence.setting, self.anchors[bucket].read()?);
        Ok(Connected { rules, ids: graph.ids().of_local_bucket(bucket), anchors, links: self.links[bucket].read()? })
    }

    pub(super) fn routes(&self, bucket: usize) -> Result<Option<Loaded<'_, EndLists>>> {
        Ok(self.routes.get(bucket).map(SpillCell::read).transpose()?)
    }

    /// Replaces the connections of the paths that have changed. Gives the words that this has taken on all nodes.
    fn connect(&mut self, team: &Team, Changes { earlier_paths, ends }: Changes) -> Result<u64> {
        let (setting, ids) = (self.evidence.setting, self.evidence.setting.graph.ids());
        let (layout, tasks) = (ids.layout(team, WORDS_PER_SOURCE * ends), earlier_paths.into_iter().enumerate());
        let (_, inbox) = all_to_all(team, layout, tasks.collect(), |(bucket, earlier), outbox| {
            let (anchors, extensions) = (self.anchors[bucket].read()?, self.evidence.buckets[bucket].read()?);
            let (first_id, mut sender) = (ids.of_local_bucket(bucket).start, Sender { setting, outbox, sent: 0 });
            for (source, earlier) in <(UnitigEnd, &[Word])>::read_all(&earlier.read()?) {
                let (anchor, (extension, path)) =
                    (anchors[source.place_from(first_id) / 2].coverage(), extended(extensions.get(source)));
                for (path, bases) in [(Path(earlier), None), (path, Some(extension.bases))] {
                    for sides in setting.rules.connections(source, anchor, path.hits_left()) {
                        sender.send(sides, bases)?;
                    }
                }
            }
            setting.totals.connections.went_in(sender.sent);
            Ok(())
        })?;
        self.take_in(team, &inbox).map(|()| inbox.team_words())
    }

    /// Has the paths step over the repeats that they still run into. New ones are looked for first if it `judges`. The notices to
    /// the sources take at most about so many `words`.
    pub(super) fn set_repeats_aside(&mut self, team: &Team, judges: bool, words: u64) -> Result<()> {
        let (setting, ids) = (self.evidence.setting, self.evidence.setting.graph.ids());
        let (repeats, notices) =
            all_to_all(team, ids.layout(team, words), setting.graph.buckets(), |bucket, outbox| {
                let (own, routes, mut sides) = (self.connected(bucket)?, self.routes(bucket)?, Sides::default());
                let may_differ = |&id: &UnitigId| routes.is_some() || own.anchor(id).changed_in > self.judged;
                let is_repeat = |&id: &UnitigId| {
                    let mut ends = own.ends(id, &mut sides).into_iter();
                    ends.any(|end| matches!(own.judge(end, routes.as_deref()), Verdict::Repeat(_)))
                };
                let new = if judges {
                    own.with_role(Role::Anchor).filter(may_differ).filter(is_repeat).collect()
                } else {
                    Vec::new()
                };
                let (mut sources, mut sent) = (Vec::new(), 0);
                for id in own.with_role(Role::Repeat).chain(new.iter().copied()) {
                    let all = UnitigEnd::both(id).into_iter().flat_map(|end| links(own.links.get(end)));
                    sources.extend(all.map(|link| link.connection().source));
                    sources.sort_unstable();
                    sources.dedup();
                    sent += sources.len();
                    sources.drain(..).try_for_each(|source| setting.send(outbox, source.unitig(), &(source, id)))?;
                }
                setting.totals.notices.went_in(sent);
                Ok(SpillCell::new(new, team.pool())?)
            })?;
        if judges {
            self.judged = self.updates;
        }
        if notices.team_words() == 0 {
            return Ok(());
        }

        let tasks = self.anchors.iter_mut().zip(&mut self.evidence.buckets).zip(repeats).enumerate().collect();
        let layout = ids.layout(team, WORDS_PER_SOURCE * notices.team_words());
        let (_, inbox) = all_to_all(team, layout, tasks, |(bucket, ((anchors, extensions), new)), outbox| {
            let (first_id, new) = (ids.of_local_bucket(bucket).start, new.into_inner()?);
            if !new.is_empty() {
                anchors.update(|anchors| new.iter().for_each(|id| anchors[(id - first_id) as usize].set_aside()))?;
            }
            let mut notices: Vec<(UnitigEnd, UnitigId)> = notices.take(bucket)?.records().collect();
            setting.totals.notices.came_out(notices.len());
            if notices.is_empty() {
                return Ok(());
            }
            notices.sort_unstable();
            let (anchors, mut sender) = (anchors.read()?, Sender { setting, outbox, sent: 0 });
            extensions.update(|extensions| sender.step_over(&notices, first_id, &anchors, extensions))??;
            setting.totals.connections.went_in(sender.sent);
            Ok(())
        })?;
        self.take_in(team, &inbox)
    }

    /// Applies the changes of connections that have arrived.
    fn take_in(&mut self, team: &Team, inbox: &Inbox) -> Result<()> {
        self.updates += 1;
        let (Setting { graph, totals, .. }, update) = (self.evidence.setting, self.updates);
        let tasks = self.anchors.iter_mut().zip(&mut self.links).enumerate();
        let tasks = tasks.filter(|&(bucket, _)| inbox.buckets().words_in(bucket) > 0).collect();
        team.map(tasks, |(bucket, (anchors, links))| {
            let (arrived, first_id) = (inbox.take(bucket)?, graph.ids().of_local_bucket(bucket).start);
            let changes = anchors.update(|anchors| {
                let ends = (first_id, 2 * anchors.len());
                let on_changed = |end: UnitigEnd| anchors[end.place_from(first_id) / 2].changed_in = update;
                links.update(|links| connections::apply(links, ends, &arrived, on_changed))
            })??;
            totals.connections.came_out(changes);
            Ok(())
        })?;
        Ok(())
    }
}

/// Sends the changes of connections that one bucket makes, and counts their records.
struct Sender<'a, 'b> {
    setting: Setting<'a>,
    outbox: &'a mut Outbox<'b>,
    sent: usize,
}

impl Sender<'_, '_> {
    /// Sends a connection to its two ends, given the extension of its source. Without that it is withdrawn.
    #[inline]
    fn send(&mut self, sides: BothSides, extension: Option<Sequence>) -> Result<()> {
        for ((end, connection), is_inward) in sides.into_iter().zip([false, true]) {
            let window = extension.map(|bases| {
                let (offset, gap) = (connection.offset as isize, connection.gap as isize);
                let start = if is_inward { bases.len() as isize - offset - gap } else { offset };
                move |at: usize| bases.reversed_if(is_inward).window(start + at as isize)
            });
            self.outbox.send_written(self.setting.graph.ids().bucket_of(end.unitig()), |out| {
                end.write(out);
                Link::append(connection, window, out);
            })?;
        }
        self.sent += sides.len();
        Ok(())
    }

    /// Has some sources step over repeats. The `notices` are in order, and each is a source and a repeat on its path. A source that
    /// is itself a repeat withdraws all its connections.
    fn step_over(
        &mut self,
        notices: &[(UnitigEnd, UnitigId)],
        first_id: UnitigId,
        anchors: &[Anchor],
        extensions: &mut EndLists,
    ) -> Result<()> {
        let (rules, mut earlier) = (self.setting.rules, Vec::new());
        for notices in notices.chunk_by(|a, b| a.0 == b.0) {
            let (source, is_repeat) = (notices[0].0, |id| notices.iter().any(|&(_, repeat)| repeat == id));
            let (anchor, list) = (anchors[source.place_from(first_id) / 2].coverage(), extensions.get_mut(source));
            earlier.extend(rules.connections(source, anchor, extended(list).1.hits_left()));
            set_aside(list, |hit| is_repeat(source.unitig()) || is_repeat(hit.exit.unitig()));
            let (extension, path) = extended(list);
            for sides in rules.connections(source, anchor, path.hits_left()) {
                match earlier.iter().position(|&it| it == sides) {
                    Some(known) => _ = earlier.swap_remove(known),
                    None => self.send(sides, Some(extension.bases))?,
                }
            }
            earlier.drain(..).try_for_each(|sides| self.send(sides, None))?;
        }
        Ok(())
    }
}
