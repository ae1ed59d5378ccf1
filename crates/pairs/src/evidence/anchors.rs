//! The extensions of the anchors in one bucket of the graph, and their paths.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use thresh_graph::{SequenceBuf, UnitigBucket, UnitigEnd, UnitigId};
use thresh_pool::Spill;
use thresh_rules::Coverage;
use thresh_rules::pairs::consensus::{ReadCounts, Stop};
use thresh_rules::pairs::{Connection, Hit, PairRules, Verdict};

use super::read::{END_BITS, Header};
use crate::setting::Setting;

/// The unitigs of one bucket, whose ids are consecutive.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnchorBucket {
    first_id: UnitigId,
    unitigs: Vec<Extended>,
    /// The ends that have got other bases in the latest pass, unless that was the first, each with the path that it had
    /// before. They are in order.
    pub(super) earlier_paths: Vec<(UnitigEnd, Vec<Hit>)>,
    /// Those ends, and the ones whose extensions have only got another reason to stop. They are in order too.
    pub changed: Vec<UnitigEnd>,
}

#[derive(Serialize, Deserialize)]
struct Extended {
    coverage: Coverage,
    /// Its first end and its last. Most unitigs are no anchors, and have none.
    ends: Option<Box<[End; 2]>>,
}

/// One end of an anchor.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct End {
    pub extension: Extension,
    /// The anchors that the extension runs through.
    pub path: Vec<Hit>,
    /// The pass that made the extension, counted from 0.
    pub pass: u8,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Extension {
    pub bases: SequenceBuf,
    /// The number of bases before the first that is unconfirmed, or on which several reads disagreed with the rest.
    pub uncontested: usize,
    pub stop: Stop,
    /// The reads that the first extension of its end had.
    pub counts: ReadCounts,
}

impl Extension {
    pub fn len(&self) -> usize {
        self.bases.sequence().len()
    }
}

impl AnchorBucket {
    /// The unitigs of one of the graph's buckets, before any is extended.
    pub(super) fn new(Setting { graph, rules, .. }: Setting, bucket: usize, unitigs: &UnitigBucket) -> Self {
        let ids = graph.ids().of_local_bucket(bucket);
        assert!(2 * (ids.end - ids.start) <= 1 << END_BITS, "a bucket of the graph has too many unitigs");
        let unitigs = unitigs.iter().map(|unitig| {
            let coverage = unitig.corrected(rules);
            Extended { coverage, ends: rules.is_anchor(coverage).then(Box::default) }
        });
        Self { first_id: ids.start, unitigs: unitigs.collect(), earlier_paths: Vec::new(), changed: Vec::new() }
    }

    /// The ids of all unitigs in the bucket, whether they are anchors or not.
    pub fn ids(&self) -> std::ops::Range<UnitigId> {
        self.first_id..self.first_id + self.unitigs.len() as u64
    }

    /// The number of ends that those unitigs have.
    pub(super) fn ends(&self) -> usize {
        2 * self.unitigs.len()
    }

    /// The place of an end among those.
    #[inline]
    pub(super) fn place(&self, end: UnitigEnd) -> usize {
        end.place_from(self.first_id)
    }

    /// The place of the end that has recruited a read.
    #[inline]
    pub(super) fn place_of(&self, read: Header) -> usize {
        (read.end_bits().wrapping_sub(2 * self.first_id) % (1 << END_BITS)) as usize
    }

    /// The end that has this place.
    pub(super) fn end_at(&self, place: usize) -> UnitigEnd {
        UnitigEnd::at_place(self.first_id, place)
    }

    fn unitig(&self, id: UnitigId) -> &Extended {
        &self.unitigs[(id - self.first_id) as usize]
    }

    /// The coverage of a unitig, corrected for GC bias.
    pub fn coverage(&self, id: UnitigId) -> Coverage {
        self.unitig(id).coverage
    }

    pub fn is_anchor(&self, id: UnitigId) -> bool {
        self.unitig(id).ends.is_some()
    }

    /// See [`PairRules::is_on_one_strand`]. Only an anchor can be.
    pub fn is_on_one_strand(&self, rules: &PairRules, id: UnitigId) -> bool {
        let Extended { coverage, ends } = self.unitig(id);
        ends.as_ref()
            .is_some_and(|ends| rules.is_on_one_strand(*coverage, ends.each_ref().map(|it| it.extension.counts)))
    }

    /// See [`PairRules::judge`].
    pub fn judge(&self, rules: &PairRules, end: UnitigEnd, connections: &[Connection]) -> Verdict {
        rules.judge(self.coverage(end.unitig()), self.is_on_one_strand(rules, end.unitig()), connections)
    }

    pub fn end(&self, end: UnitigEnd) -> &End {
        &self.unitig(end.unitig()).ends.as_ref().expect("the unitig is an anchor")[end.side()]
    }

    /// The ends that the latest pass has given other bases than they had, in order.
    pub fn with_new_paths(&self) -> impl Iterator<Item = UnitigEnd> {
        self.earlier_paths.iter().map(|&(end, _)| end)
    }

    /// The path that an end had before the latest pass.
    pub(super) fn path_before(&self, end: UnitigEnd) -> &[Hit] {
        let replaced = self.earlier_paths.binary_search_by_key(&end, |&(end, _)| end);
        replaced.map_or(&self.end(end).path, |at| &self.earlier_paths[at].1)
    }

    /// The ends of the anchors, in order.
    pub(super) fn ends_of_anchors(&self) -> impl Iterator<Item = (UnitigEnd, &End)> {
        self.ids().filter(|&id| self.is_anchor(id)).flat_map(UnitigEnd::both).map(|end| (end, self.end(end)))
    }

    pub(super) fn end_mut(&mut self, end: UnitigEnd) -> &mut End {
        let unitig = &mut self.unitigs[(end.unitig() - self.first_id) as usize];
        &mut unitig.ends.as_mut().expect("the unitig is an anchor")[end.side()]
    }
}

impl Spill for AnchorBucket {
    fn heap_bytes(&self) -> usize {
        let of_end = |end: &End| size_of::<End>() + end.extension.len() / 4 + end.path.capacity() * size_of::<Hit>();
        let ends = self.unitigs.iter().flat_map(|unitig| unitig.ends.as_deref()).flatten();
        let earlier = self.earlier_paths.iter().map(|it| size_of_val(it) + it.1.capacity() * size_of::<Hit>());
        size_of_val(&self.unitigs[..])
            + size_of_val(&self.changed[..])
            + earlier.sum::<usize>()
            + ends.map(of_end).sum::<usize>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        postcard::to_stdvec(self).expect("plain data can be encoded").into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("this process encoded it")
    }
}
