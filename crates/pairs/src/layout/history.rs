//! What one bucket has sent and received in each round of threading.
//!
//! A layout is defined by rounds that start from all anchors. But a later pass changes few extensions, so each round goes
//! nearly as it did in the layout before. A bucket therefore keeps the lists that it has sent and received in each round, and
//! sends only the [differences](toggled). What it holds of the later rounds is out of date until they come, which does no
//! harm, since a round depends only on those before it.

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_graph::{UnitigEnd, UnitigId};
use thresh_rules::alternates::Origin;
use thresh_rules::pairs::{Role, THREADING_ROUNDS};

use crate::evidence::{AnchorBucket, ChangedSource, Notice, SourceState};

/// An end of an allele, and an end that sets it aside.
pub(super) type Finding = (UnitigEnd, Origin);

#[derive(Serialize, Deserialize)]
pub(super) struct History {
    first_id: UnitigId,
    /// One for each unitig. Only anchors have one.
    anchors: Vec<Option<Anchor>>,
    rounds: [Round; THREADING_ROUNDS],
    /// The notices that these anchors have been sent, in order.
    notices: Vec<Notice>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Anchor {
    /// The rounds in which it is found to be a repeat, as a bit for each.
    repeat: u16,
    /// Those in which it is found to be an allele.
    allele: u16,
    /// When and why it was set aside, as of the last time that its connections were sent.
    sent: Option<(u8, Role)>,
}

impl Anchor {
    fn set_aside(self) -> Option<(u8, Role)> {
        let round = (self.repeat | self.allele).trailing_zeros();
        (round < u16::BITS)
            .then(|| (round as u8, if self.allele >> round & 1 == 1 { Role::Allele } else { Role::Repeat }))
    }
}

/// Each list is in order.
#[derive(Default, Serialize, Deserialize)]
struct Round {
    findings_sent: Vec<Finding>,
    findings_received: Vec<Finding>,
    notices_sent: Vec<Notice>,
}

impl History {
    pub fn new(anchors: &AnchorBucket) -> Self {
        let (first_id, rounds, notices) = (anchors.ids().start, Default::default(), Vec::new());
        let anchors = anchors.ids().map(|id| anchors.is_anchor(id).then(Anchor::default)).collect();
        Self { first_id, anchors, rounds, notices }
    }

    fn anchor(&self, id: UnitigId) -> Option<Anchor> {
        self.anchors[(id - self.first_id) as usize]
    }

    /// The role of a unitig after so many rounds.
    pub fn role(&self, id: UnitigId, rounds: usize) -> Role {
        let Some(anchor) = self.anchor(id) else { return Role::NoAnchor };
        anchor.set_aside().filter(|&(round, _)| usize::from(round) < rounds).map_or(Role::Anchor, |(_, role)| role)
    }

    pub fn is_set_aside_in(&self, id: UnitigId, round: usize) -> bool {
        self.anchor(id).is_some_and(|it| (it.repeat | it.allele).trailing_zeros() == round as u32)
    }

    /// The numbers of all anchors, of those that are set aside in this round, and of those whose role has changed since
    /// their connections were sent.
    pub fn census(&self, round: usize) -> [u64; 3] {
        self.anchors.iter().flatten().fold([0; 3], |[all, aside, changed], it| {
            let is_set_aside = it.set_aside().is_some_and(|(first, _)| usize::from(first) == round);
            [all + 1, aside + u64::from(is_set_aside), changed + u64::from(it.set_aside() != it.sent)]
        })
    }

    /// For each end of an allele, the least of the ends that have set it aside.
    pub fn origins(&self, id: UnitigId) -> [Option<Origin>; 2] {
        let (round, _) = self.anchor(id).and_then(Anchor::set_aside).expect("an allele has been set aside");
        let findings = &self.rounds[usize::from(round)].findings_received;
        let first = |end| findings.get(findings.partition_point(|it| it.0 < end)).filter(|it| it.0 == end);
        UnitigEnd::both(id).map(|end| first(end).map(|&(_, origin)| origin))
    }

    /// Takes the repeats and the alleles that the ends here show in a round. Gives the findings that must be sent.
    pub fn judged(&mut self, round: usize, repeats: &[UnitigId], findings: Vec<Finding>) -> Vec<Finding> {
        mark(&mut self.anchors, self.first_id, round, repeats.iter().copied(), |it| &mut it.repeat);
        replace(&mut self.rounds[round].findings_sent, findings)
    }

    /// Takes the findings that have arrived in a round.
    pub fn receive(&mut self, round: usize, findings: Vec<Finding>) {
        let all = &mut self.rounds[round].findings_received;
        *all = toggled(all, findings);
        mark(&mut self.anchors, self.first_id, round, all.iter().map(|it| it.0.unitig()), |it| &mut it.allele);
    }

    /// Takes the notices about the anchors here that are set aside in a round. Gives those that must be sent.
    pub fn notify(&mut self, round: usize, notices: Vec<Notice>) -> Vec<Notice> {
        replace(&mut self.rounds[round].notices_sent, notices)
    }

    /// Takes the notices that have arrived, and visits each source that they concern or whose role has changed.
    pub fn step_over(
        &mut self,
        notices: Vec<Notice>,
        mut visit: impl FnMut(ChangedSource) -> Result<()>,
    ) -> Result<()> {
        let updated = toggled(&self.notices, notices);
        let earlier = std::mem::replace(&mut self.notices, updated);
        let mut lists = [&earlier[..], &self.notices[..]];
        for (id, anchor) in (self.first_id..).zip(&mut self.anchors).filter_map(|(id, it)| Some((id, it.as_mut()?))) {
            let [before, now] = lists.each_mut().map(|list| take_notices(list, id));
            if before != now || anchor.sent != anchor.set_aside() {
                let before = Some(SourceState { set_aside: anchor.sent, notices: before });
                anchor.sent = anchor.set_aside();
                let now = SourceState { set_aside: anchor.sent, notices: now };
                visit(ChangedSource { id, before, now, is_extended: false })?;
            }
        }
        Ok(())
    }

    /// The state in which an anchor's connections were last sent.
    pub fn state(&self, id: UnitigId) -> SourceState<'_> {
        let mut later = &self.notices[self.notices.partition_point(|it| it.source < id)..];
        SourceState { set_aside: self.anchor(id).and_then(|it| it.sent), notices: take_notices(&mut later, id) }
    }

    pub fn heap_bytes(&self) -> usize {
        let of_round = |it: &Round| {
            (it.findings_sent.capacity() + it.findings_received.capacity()) * size_of::<Finding>()
                + it.notices_sent.capacity() * size_of::<Notice>()
        };
        size_of_val(&self.anchors[..])
            + size_of_val(&self.notices[..])
            + self.rounds.iter().map(of_round).sum::<usize>()
    }
}

/// Splits the notices of one source off the start of a list.
fn take_notices<'a>(list: &mut &'a [Notice], source: UnitigId) -> &'a [Notice] {
    let own;
    (own, *list) = list.split_at(list.iter().take_while(|it| it.source == source).count());
    own
}

/// Sets the bit of a round in one field of these anchors, and clears it in all others.
fn mark(
    anchors: &mut [Option<Anchor>],
    first_id: UnitigId,
    round: usize,
    ids: impl Iterator<Item = UnitigId>,
    field: impl Fn(&mut Anchor) -> &mut u16,
) {
    anchors.iter_mut().flatten().for_each(|anchor| *field(anchor) &= !(1 << round));
    for id in ids {
        *field(anchors[(id - first_id) as usize].as_mut().expect("only anchors have connections")) |= 1 << round;
    }
}

/// Replaces a sorted list, and gives the items that have come or gone.
fn replace<T: Ord + Copy>(list: &mut Vec<T>, mut new: Vec<T>) -> Vec<T> {
    new.sort_unstable();
    new.dedup();
    let changes = toggled(list, new.clone());
    *list = new;
    changes
}

/// A sorted list with each of some distinct items taken out if it is there, and put in if it is not.
pub(super) fn toggled<T: Ord + Copy>(list: &[T], mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    let (mut old, mut new) = (list.iter().copied().peekable(), Vec::with_capacity(list.len() + items.len()));
    for item in items {
        new.extend(std::iter::from_fn(|| old.next_if(|&it| it < item)));
        if old.next_if_eq(&item).is_none() {
            new.push(item);
        }
    }
    new.extend(old);
    new
}
