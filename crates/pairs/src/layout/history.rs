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

use crate::evidence::{AnchorBucket, ChangedSource, Notice, SourceState, places_where};

/// An end of an allele, and an end that sets it aside.
pub(super) type Finding = (UnitigEnd, Origin);

/// What a round of threading has done in some buckets.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Census {
    /// All anchors, whether they are set aside or not.
    pub anchors: u64,
    /// Those that are set aside in this round.
    pub set_aside: u64,
    /// The reasons to send connections again, such as anchors whose role may have changed since theirs were sent.
    pub changes: u64,
}

impl Census {
    pub fn merge(self, other: Self) -> Self {
        Self {
            anchors: self.anchors + other.anchors,
            set_aside: self.set_aside + other.set_aside,
            changes: self.changes + other.changes,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct History {
    first_id: UnitigId,
    /// One for each unitig.
    unitigs: Vec<Findings>,
    /// The unitigs that are anchors.
    is_anchor: Vec<bool>,
    anchors: u64,
    /// The anchors whose findings have changed since their connections were last sent.
    touched: Vec<UnitigId>,
    /// For each round, the number of anchors that are set aside in it.
    set_aside: [u64; THREADING_ROUNDS],
    rounds: [Round; THREADING_ROUNDS],
    /// The notices that these anchors have been sent, in order.
    notices: Vec<Notice>,
}

/// What has been found about one anchor.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Findings {
    /// The rounds in which each of its ends shows it to be a repeat, as a bit for each.
    repeat: [Rounds; 2],
    /// Those in which it is found to be an allele.
    allele: Rounds,
    /// When and why it was set aside, as of the last time that its connections were sent.
    sent: Option<(u8, Role)>,
}

type Rounds = u8;
const _: () = assert!(THREADING_ROUNDS <= Rounds::BITS as usize);

impl Findings {
    fn rounds(self) -> Rounds {
        self.repeat[0] | self.repeat[1] | self.allele
    }

    fn set_aside(self) -> Option<(u8, Role)> {
        let round = self.rounds().trailing_zeros();
        (round < Rounds::BITS)
            .then(|| (round as u8, if self.allele >> round & 1 == 1 { Role::Allele } else { Role::Repeat }))
    }
}

/// Each list is in order.
#[derive(Default, Serialize, Deserialize)]
struct Round {
    /// Each comes after the end that has sent it.
    findings_sent: Vec<(UnitigEnd, Finding)>,
    findings_received: Vec<Finding>,
    notices_sent: Vec<Notice>,
}

impl History {
    pub fn new(anchors: &AnchorBucket) -> Self {
        let is_anchor = Vec::from_iter(anchors.ids().map(|id| anchors.is_anchor(id)));
        let (rounds, notices, touched, set_aside) = Default::default();
        Self {
            first_id: anchors.ids().start,
            unitigs: vec![Findings::default(); is_anchor.len()],
            anchors: is_anchor.iter().filter(|&&it| it).count() as u64,
            is_anchor,
            touched,
            set_aside,
            rounds,
            notices,
        }
    }

    fn findings(&self, id: UnitigId) -> Findings {
        self.unitigs[(id - self.first_id) as usize]
    }

    /// Sets or clears the bit of a round in one field of an anchor's findings.
    fn mark(&mut self, id: UnitigId, round: usize, is_set: bool, field: impl Fn(&mut Findings) -> &mut Rounds) {
        assert!(self.is_anchor[(id - self.first_id) as usize], "only anchors have connections");
        let findings = &mut self.unitigs[(id - self.first_id) as usize];
        if (*field(findings) >> round & 1 == 1) != is_set {
            findings.set_aside().inspect(|&(round, _)| self.set_aside[usize::from(round)] -= 1);
            *field(findings) ^= 1 << round;
            findings.set_aside().inspect(|&(round, _)| self.set_aside[usize::from(round)] += 1);
            self.touched.push(id);
        }
    }

    /// The role of a unitig after so many rounds.
    #[inline]
    pub fn role(&self, id: UnitigId, rounds: usize) -> Role {
        let kept = if self.is_anchor[(id - self.first_id) as usize] { Role::Anchor } else { Role::NoAnchor };
        self.findings(id).set_aside().filter(|&(round, _)| usize::from(round) < rounds).map_or(kept, |(_, role)| role)
    }

    /// All anchors, whether they are set aside or not.
    pub fn anchors(&self) -> impl Iterator<Item = UnitigId> {
        places_where(&self.is_anchor, |it| it).map(|place| self.first_id + place as u64)
    }

    /// The anchors that are set aside in a round.
    pub fn set_aside_in(&self, round: usize) -> impl Iterator<Item = UnitigId> {
        let so_far = Rounds::MAX >> (Rounds::BITS as usize - 1 - round);
        places_where(&self.unitigs, move |it| it.rounds() & so_far == 1 << round).map(|at| self.first_id + at as u64)
    }

    /// Counts the anchors after a round.
    pub fn census(&self, round: usize) -> Census {
        Census { anchors: self.anchors, set_aside: self.set_aside[round], changes: self.touched.len() as u64 }
    }

    /// For each end of an allele, the least of the ends that have set it aside.
    pub fn origins(&self, id: UnitigId) -> [Option<Origin>; 2] {
        let (round, _) = self.findings(id).set_aside().expect("an allele has been set aside");
        let findings = &self.rounds[usize::from(round)].findings_received;
        let first = |end| findings.get(findings.partition_point(|it| it.0 < end)).filter(|it| it.0 == end);
        UnitigEnd::both(id).map(|end| first(end).map(|&(_, origin)| origin))
    }

    /// Takes the repeats and the alleles that some `ends` here show when they are judged again in a round. The first two
    /// lists are in order. Gives the findings that must be sent.
    pub fn judged(
        &mut self,
        round: usize,
        ends: &[UnitigEnd],
        repeats: &[UnitigEnd],
        findings: Vec<Finding>,
    ) -> Vec<Finding> {
        let mut repeats = repeats.iter().peekable();
        for end in ends {
            self.mark(end.unitig(), round, repeats.next_if_eq(&end).is_some(), |it| &mut it.repeat[end.side()]);
        }
        let (sent, mut ends) = (&mut self.rounds[round].findings_sent, ends.iter().peekable());
        let is_judged = |(end, _): &(UnitigEnd, Finding)| {
            while ends.next_if(|&it| it < end).is_some() {}
            ends.peek() == Some(&end)
        };
        let mut replaced = Vec::from_iter(sent.iter().copied().filter(is_judged));
        let changes = replace(&mut replaced, findings.into_iter().map(|it| (it.1.end, it)).collect());
        *sent = toggled(sent, changes.clone());
        changes.into_iter().map(|(_, finding)| finding).collect()
    }

    /// Takes the findings that have arrived in a round.
    pub fn receive(&mut self, round: usize, findings: Vec<Finding>) {
        let all = toggled(&self.rounds[round].findings_received, findings.clone());
        for id in findings.into_iter().map(|it| it.0.unitig()) {
            let is_allele = all.binary_search_by_key(&id, |it| it.0.unitig()).is_ok();
            self.mark(id, round, is_allele, |it| &mut it.allele);
        }
        self.rounds[round].findings_received = all;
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
        let mut ids = std::mem::take(&mut self.touched);
        ids.extend(notices.iter().map(|it| it.source));
        ids.sort_unstable();
        ids.dedup();
        let updated = toggled(&self.notices, notices);
        let earlier = std::mem::replace(&mut self.notices, updated);
        for id in ids {
            let [before, now] = [&earlier, &self.notices].map(|list| notices_of(list, id));
            let findings = &mut self.unitigs[(id - self.first_id) as usize];
            if before != now || findings.sent != findings.set_aside() {
                let before = Some(SourceState { set_aside: findings.sent, notices: before });
                findings.sent = findings.set_aside();
                let now = SourceState { set_aside: findings.sent, notices: now };
                visit(ChangedSource { id, before, now, is_extended: false })?;
            }
        }
        Ok(())
    }

    /// The state in which an anchor's connections were last sent.
    pub fn state(&self, id: UnitigId) -> SourceState<'_> {
        SourceState { set_aside: self.findings(id).sent, notices: notices_of(&self.notices, id) }
    }

    pub fn heap_bytes(&self) -> usize {
        fn bytes<T>(list: &Vec<T>) -> usize {
            list.capacity() * size_of::<T>()
        }
        let of_round = |it: &Round| bytes(&it.findings_sent) + bytes(&it.findings_received) + bytes(&it.notices_sent);
        let lists = bytes(&self.unitigs) + bytes(&self.is_anchor) + bytes(&self.touched) + bytes(&self.notices);
        lists + self.rounds.iter().map(of_round).sum::<usize>()
    }
}

/// The notices of one source, out of a list that is in order.
fn notices_of(list: &[Notice], source: UnitigId) -> &[Notice] {
    let later = &list[list.partition_point(|it| it.source < source)..];
    &later[..later.iter().take_while(|it| it.source == source).count()]
}

/// Replaces a sorted list, and gives the items that have come or gone.
fn replace<T: Ord + Copy>(list: &mut Vec<T>, mut new: Vec<T>) -> Vec<T> {
    new.sort_unstable();
    new.dedup();
    let changes = toggled_in_order(list, &new);
    *list = new;
    changes
}

/// A sorted list with each of some distinct items taken out if it is there, and put in if it is not.
pub(super) fn toggled<T: Ord + Copy>(list: &[T], mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    toggled_in_order(list, &items)
}

fn toggled_in_order<T: Ord + Copy>(list: &[T], items: &[T]) -> Vec<T> {
    let (mut old, mut new) = (list.iter().copied().peekable(), Vec::with_capacity(list.len() + items.len()));
    for &item in items {
        new.extend(std::iter::from_fn(|| old.next_if(|&it| it < item)));
        if old.next_if_eq(&item).is_none() {
            new.push(item);
        }
    }
    new.extend(old);
    new
}
