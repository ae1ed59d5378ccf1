//! The junctions that one bucket owns while a graph is cleaned, with the ends that meet at each.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use thresh_dna::Kmer;
use thresh_pool::{Spill, change_items, pack_changed_items, pack_items, unpack_items};
use thresh_rules::pairs::DepthSurvey;
use thresh_rules::{CAUTIOUS_PASSES, Coverage, EndKind, Rules};
use thresh_shuffle::{Bucket, BucketId, Record, Word, sorted_by_hash};

use super::end::{CYCLE, ENTERS, End, FIRST, GONE, ListedEdge};
use super::message::{Address, Edge, EndId, FarKind, KINDS, Verdict, code_of};
use super::passage::{Offer, Passage};
use crate::piece::{DELETED, SET_ASIDE};

const EMPTY_SLOT: u32 = u32::MAX;

/// No end is ever added or moved, so a change costs nothing for the ends that it leaves alone.
#[derive(Default)]
pub(super) struct JunctionTable {
    id: BucketId,
    /// The ends of a junction follow one another.
    pub ends: Vec<End>,
    /// The edges that are not in the entries of their ends.
    edges: Vec<ListedEdge>,
    /// The positions of the ends, in a hash table by their ids. It is made when it is first needed.
    slots: OnceLock<Vec<u32>>,
    /// The positions of the ends whose unitigs some pass would remove. They may have changed since.
    pub suspects: Vec<u32>,
}

/// What a table has to tell others after a change.
#[derive(Default)]
pub(super) struct Outcome {
    pub kinds: Vec<(BucketId, FarKind)>,
    pub passages: Vec<Passage>,
    /// Records of [`Verdict`]s.
    pub verdicts: Vec<Word>,
}

impl JunctionTable {
    /// Takes the ends that were [announced](End::announce). Also gives the bases of the junctions with three or more, in order.
    pub fn new<const W: usize>(id: BucketId, announced: &Bucket) -> (Self, Vec<Word>) {
        let (mut table, mut branches) = (Self { id, ..Self::default() }, Vec::new());
        let mut ends = Vec::with_capacity(announced.words() / (super::end::RECORD_WORDS + W));
        for mut words in announced.slices() {
            while !words.is_empty() {
                ends.push(End::take::<W>(&mut words, &mut table.edges));
            }
        }
        // The high half of a digest has chosen the table.
        let keys = (0..).zip(&ends).map(|(at, (_, junction))| junction.digest() << 32 | at).collect();
        let junction_of = |key: &u64| -> &Kmer<W> { &ends[*key as u32 as usize].1 };
        table.ends.reserve_exact(ends.len());
        for alike in sorted_by_hash(keys, |key| key >> 32 << 32).chunk_by_mut(|a, b| a >> 32 == b >> 32) {
            if alike.iter().any(|key| junction_of(key) != junction_of(&alike[0])) {
                alike.sort_unstable_by_key(|key| *junction_of(key));
            }
            for same in alike.chunk_by(|a, b| junction_of(a) == junction_of(b)) {
                let first = table.ends.len();
                table.ends.extend(same.iter().map(|&key| ends[key as u32 as usize].0));
                table.ends[first].flags |= FIRST;
                if same.len() > 2 {
                    junction_of(&same[0]).write(&mut branches);
                }
            }
        }
        (table, branches)
    }

    fn slots(&self) -> Vec<u32> {
        let mut slots = vec![EMPTY_SLOT; 2 * self.ends.len()];
        for (at, end) in (0..).zip(&self.ends) {
            let slot = probe(&slots, end.id, |found| found == EMPTY_SLOT);
            slots[slot] = at;
        }
        slots
    }

    /// The position of one of this table's ends.
    #[inline]
    pub fn position_of(&self, id: EndId) -> usize {
        let slots = self.slots.get_or_init(|| self.slots());
        slots[probe(slots, id, |at| self.ends[at as usize].id == id)] as usize
    }

    /// The positions of all ends that have ever been at the junction of one.
    #[inline]
    pub fn junction_of(&self, at: usize) -> Range<usize> {
        let first = self.ends[..=at].iter().rposition(|end| end.has(FIRST)).expect("a junction has a first end");
        first..at + 1 + self.ends[at + 1..].iter().take_while(|end| !end.has(FIRST)).count()
    }

    /// Those of them that are still there.
    #[inline]
    pub fn present(&self, junction: Range<usize>) -> impl Iterator<Item = usize> + Clone {
        junction.filter(|&at| !self.ends[at].has(GONE))
    }

    #[inline]
    pub fn edge(&self, at: usize) -> Edge {
        self.ends[at].edge(&self.edges)
    }

    /// All that the rules ask about the unitig of an end.
    #[inline]
    fn facts(&self, at: usize) -> (Coverage, [EndKind; 2]) {
        (self.edge(at).path.coverage(), self.ends[at].kinds.map(|code| KINDS[usize::from(code)]))
    }

    /// Judges every junction for the first time.
    pub fn judge_all(&mut self, rules: &Rules, outcome: &mut Outcome) {
        let mut at = 0;
        while at < self.ends.len() {
            let junction = self.junction_of(at);
            at = junction.end;
            self.judge(junction, rules, outcome);
        }
    }

    /// Judges the junctions of some ends again.
    fn judge_changed(&mut self, mut changed: Vec<usize>, rules: &Rules, outcome: &mut Outcome) {
        changed.sort_unstable();
        changed.dedup_by_key(|at| self.junction_of(*at).start);
        changed.into_iter().for_each(|at| self.judge(self.junction_of(at), rules, outcome));
    }

    /// Makes a passage of a junction, or else classifies its ends.
    fn judge(&mut self, junction: Range<usize>, rules: &Rules, outcome: &mut Outcome) {
        let (mut present, mut count) = ([(0, Coverage::default()); 8], 0);
        for at in self.present(junction) {
            (present[count], count) = ((at, self.edge(at).path.coverage()), count + 1);
        }
        let present = &present[..count];
        if let &[(one, _), (other, _)] = present
            && self.ends[one].has(ENTERS) != self.ends[other].has(ENTERS)
        {
            let ends = [one, other].map(|at| Address { table: self.id, id: self.ends[at].id });
            ends.iter().for_each(|end| Verdict::open(end.id).write(&mut outcome.verdicts));
            // A unitig that closes a cycle by itself keeps its ends. Gluing only cuts it open at the right place.
            if self.edge(one).far != ends[1] {
                [one, other].into_iter().for_each(|at| self.ends[at].flags |= GONE);
                return outcome.passages.push(Passage::new(ends, [one, other].map(|at| self.edge(at))));
            }
        }
        for &(at, coverage) in present {
            let end = &self.ends[at];
            let is_dead_end = !present.iter().any(|other| end.faces(&self.ends[other.0]));
            let beside = present.iter().filter(|other| self.ends[other.0].has(ENTERS) == end.has(ENTERS));
            let code = code_of(rules.end_kind(coverage, is_dead_end, beside.map(|other| other.1)));
            if std::mem::replace(&mut self.ends[at].kinds[0], code) != code {
                let far = self.edge(at).far;
                outcome.kinds.push((far.table, FarKind(far.id, code)));
                self.check(at, rules);
            }
        }
    }

    /// Lists an end as a suspect if it has become one. What a cautious pass removes, a later one would too.
    fn check(&mut self, at: usize, rules: &Rules) {
        let (unitig, ends) = self.facts(at);
        if !self.ends[at].has(GONE) && rules.is_artifact(unitig, ends, CAUTIOUS_PASSES) {
            self.suspects.push(at as u32);
        }
    }

    /// Takes what other junctions have sent in one step.
    pub fn receive(&mut self, kinds: &Bucket, offers: Vec<Offer>, rules: &Rules, outcome: &mut Outcome) {
        for FarKind(id, code) in kinds.records() {
            let at = self.position_of(id);
            self.ends[at].kinds[1] = code;
            self.check(at, rules);
        }
        let mut changed = Vec::new();
        for Offer { to, side, is_cycle, .. } in offers {
            let at = self.position_of(to.id);
            let (before, end) = (self.edge(at).path, &mut self.ends[at]);
            if is_cycle {
                (end.flags, end.kinds) = (end.flags | CYCLE, [0; 2]);
                end.set_edge(side.edge, &mut self.edges);
            } else if !end.has(GONE) {
                // The new far end forgets the kinds too.
                end.kinds = [0; 2];
                end.set_edge(Edge { path: before + side.edge.path, ..side.edge }, &mut self.edges);
                changed.push(at);
            }
        }
        self.judge_changed(changed, rules, outcome);
    }

    /// Removes the ends of the unitigs that are artifacts in this pass, and gives their number. The tables of their far ends
    /// know the same, and do so too.
    pub fn remove_artifacts(&mut self, rules: &Rules, pass: usize, outcome: &mut Outcome) -> usize {
        let mut removed = Vec::new();
        for at in std::mem::take(&mut self.suspects).into_iter().map(|at| at as usize) {
            let (unitig, ends) = self.facts(at);
            if self.ends[at].has(GONE) {
                continue;
            } else if rules.is_artifact(unitig, ends, pass) {
                self.remove(at, rules, outcome);
                removed.push(at);
            } else {
                self.check(at, rules);
            }
        }
        let count = removed.len();
        self.judge_changed(removed, rules, outcome);
        count
    }

    /// Removes the ends of the unitigs that are [left out](Rules::is_left_out), and judges nothing again.
    pub fn filter(&mut self, rules: &Rules, min_len: Option<usize>, outcome: &mut Outcome) {
        for at in 0..self.ends.len() {
            let (unitig, ends) = self.facts(at);
            if self.ends[at].flags & (GONE | CYCLE) != GONE && rules.is_left_out(unitig, ends, min_len) {
                self.remove(at, rules, outcome);
            }
        }
    }

    fn remove(&mut self, at: usize, rules: &Rules, outcome: &mut Outcome) {
        if self.stands_for_unitig(at) {
            let (unitig, ends) = self.facts(at);
            let mark = if rules.is_trusted(unitig, ends) { SET_ASIDE } else { DELETED };
            Verdict::mark(self.ends[at].id, mark).write(&mut outcome.verdicts);
        }
        self.ends[at].flags = self.ends[at].flags & !CYCLE | GONE;
    }

    /// This holds for exactly one end of each unitig in the graph.
    #[inline]
    fn stands_for_unitig(&self, at: usize) -> bool {
        let end = &self.ends[at];
        end.has(CYCLE) || !end.has(GONE) && end.id < self.edge(at).far.id
    }

    /// Adds this table's ends, and the unitigs that they stand for.
    pub fn survey(&self, k: usize, survey: &mut DepthSurvey) {
        let coverage = |at| self.edge(at).path.coverage();
        for at in self.present(0..self.ends.len()) {
            let is_beside = |&other: &usize| self.ends[other].has(ENTERS) == self.ends[at].has(ENTERS);
            let all = std::iter::once(at).flat_map(|at| self.present(self.junction_of(at)));
            survey.add_end(coverage(at), all.filter(is_beside).map(coverage), k);
        }
        for at in (0..self.ends.len()).filter(|&at| self.stands_for_unitig(at)) {
            let (end, Edge { path, far }) = (&self.ends[at], self.edge(at));
            let leads_back = |other: usize| self.ends[other].id == far.id && end.faces(&self.ends[other]);
            if end.has(CYCLE) || far.table == self.id && self.junction_of(at).any(leads_back) {
                survey.add_loop(path.coverage(), path.gc_bases, k);
            } else {
                survey.add(path.coverage(), path.gc_bases + u64::from(end.junction_gc), k);
            }
        }
    }
}

#[inline]
fn probe(slots: &[u32], id: EndId, is_wanted: impl Fn(u32) -> bool) -> usize {
    let hash = (u64::from(id.store) << 32 | u64::from(id.number)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut slot = (((hash >> 32) * slots.len() as u64) >> 32) as usize;
    while !is_wanted(slots[slot]) {
        slot = if slot + 1 == slots.len() { 0 } else { slot + 1 };
    }
    slot
}

/// The lists are packed, but for the slots, which are made again.
impl Spill for JunctionTable {
    const IS_PACKED: bool = true;

    fn heap_bytes(&self) -> usize {
        self.ends.heap_bytes()
            + 2 * self.ends.len() * size_of::<u32>()
            + self.suspects.heap_bytes()
            + self.edges.heap_bytes()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        let mut bytes = self.id.to_le_bytes().to_vec();
        pack_items(&self.ends, &mut bytes);
        pack_items(&self.edges, &mut bytes);
        pack_items(&self.suspects, &mut bytes);
        bytes.into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let (id, mut rest) = bytes.split_first_chunk().expect("a table begins with its id");
        let (ends, edges, suspects) = (unpack_items(&mut rest), unpack_items(&mut rest), unpack_items(&mut rest));
        Self { id: BucketId::from_le_bytes(*id), ends, edges, slots: OnceLock::new(), suspects }
    }

    fn changes_since(&self, earlier: &Self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        pack_changed_items(&self.ends, &earlier.ends, &mut bytes);
        pack_changed_items(&self.edges, &earlier.edges, &mut bytes);
        pack_items(&self.suspects, &mut bytes);
        Some(bytes)
    }

    fn apply(&mut self, mut changes: &[u8]) {
        change_items(&mut self.ends, &mut changes);
        change_items(&mut self.edges, &mut changes);
        self.suspects = unpack_items(&mut changes);
    }
}
