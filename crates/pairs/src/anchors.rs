//! What each node knows of its own unitigs while they are extended and joined.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{BucketId, BucketLayout};
use thresh_graph::{SequenceBuf, UnitigBucket, UnitigGraph};
use thresh_pool::{Spill, SpillCell};
use thresh_rules::Coverage;
use thresh_rules::pairs::consensus::Stop;
use thresh_rules::pairs::{DepthSurvey, Hit, Library, PairRules, Role};

/// Surveys the depths of the unitigs on all nodes.
pub fn survey(team: &Team, graph: &UnitigGraph) -> Result<DepthSurvey> {
    let parts = team.for_each(graph.buckets().len(), DepthSurvey::default, |survey, bucket| {
        graph.bucket(bucket)?.iter().for_each(|unitig| survey.add(unitig.coverage(graph.k()), graph.k()));
        Ok(())
    })?;
    team.all_reduce(parts.into_iter().fold(DepthSurvey::default(), DepthSurvey::merge), DepthSurvey::merge)
}

/// One node's unitigs, with the extensions and the joins of those that are anchors.
pub(crate) struct Anchors<'a> {
    pub setting: Setting<'a>,
    /// One for each of the graph's buckets on this node.
    pub buckets: Vec<SpillCell<AnchorBucket>>,
}

/// What stays the same from the first extension to the contigs.
#[derive(Clone, Copy)]
pub(crate) struct Setting<'a> {
    pub graph: &'a UnitigGraph,
    pub rules: &'a PairRules,
    pub library: &'a Library,
}

impl Setting<'_> {
    /// The bucket that holds the unitig with this end.
    #[inline]
    pub fn bucket_of(&self, end: u64) -> BucketId {
        self.graph.ids().bucket_of(end / 2)
    }

    /// The layout for a shuffle to those buckets, given the words that this node sends. This takes one reduction.
    /// Gives `None` if no node sends anything.
    pub fn layout(&self, team: &Team, own_words: usize) -> Result<Option<BucketLayout>> {
        let words = thresh_graph::shuffle::total(team, own_words)?;
        Ok((words > 0).then(|| self.graph.ids().layout(team, words)))
    }

    /// The layout for a shuffle that carries about so many words for each unitig of the graph.
    pub fn layout_per_unitig(&self, team: &Team, words: u64) -> BucketLayout {
        self.graph.ids().layout(team, words * self.graph.ids().total())
    }
}

/// The unitigs of one bucket, whose ids are consecutive.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnchorBucket {
    first_id: u64,
    unitigs: Vec<UnitigState>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct UnitigState {
    pub coverage: Coverage,
    pub role: Role,
    /// Its first end and its last. Most unitigs are no anchors, and have none.
    ends: Option<Box<[End; 2]>>,
}

/// One end of an anchor.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct End {
    pub extension: Extension,
    /// The anchors that the extension runs through. There are fewer than 64.
    pub path: Vec<Hit>,
    /// One bit for each hit of the path, which is set if that anchor has been set aside.
    pub skipped: u64,
    pub join: Option<Join>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Extension {
    pub bases: SequenceBuf,
    /// The number of bases before the first on which several reads disagreed with the rest.
    pub uncontested: usize,
    pub stop: Stop,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    /// The end by which the next anchor is entered.
    pub neighbour: u64,
    /// The number of bases between the two anchors, which is negative if they overlap.
    pub gap: i32,
    /// Those bases, on the strand that runs towards the neighbour.
    pub between: SequenceBuf,
}

impl AnchorBucket {
    /// The unitigs of one of the graph's buckets, before any is extended.
    pub fn new(Setting { graph, rules, .. }: Setting, bucket: usize, unitigs: &UnitigBucket) -> Self {
        let unitigs = unitigs.iter().map(|unitig| {
            let coverage = unitig.coverage(rules.k);
            let ends = rules.is_anchor(coverage).then(Box::default);
            UnitigState { coverage, role: if ends.is_some() { Role::Anchor } else { Role::NoAnchor }, ends }
        });
        Self { first_id: graph.ids().of_local_bucket(bucket).start, unitigs: unitigs.collect() }
    }

    /// The unitigs with their ids.
    pub fn unitigs(&self) -> impl Iterator<Item = (u64, &UnitigState)> {
        (self.first_id..).zip(&self.unitigs)
    }

    /// The ends of the anchors that have not been set aside, with their numbers.
    pub fn ends(&self) -> impl Iterator<Item = (u64, &End)> {
        let anchors = self.unitigs().filter(|(_, unitig)| unitig.role == Role::Anchor);
        anchors.flat_map(|(id, unitig)| (2 * id..).zip(unitig.ends()))
    }

    /// The number of the first end of the first unitig.
    pub fn first_end(&self) -> u64 {
        2 * self.first_id
    }

    fn index(&self, id: u64) -> usize {
        (id - self.first_id) as usize
    }

    pub fn unitig(&self, id: u64) -> &UnitigState {
        &self.unitigs[self.index(id)]
    }

    /// Gives an anchor another role, unless it has one that takes precedence.
    pub fn set_aside(&mut self, id: u64, role: Role) {
        let index = self.index(id);
        self.unitigs[index].role = self.unitigs[index].role.max(role);
    }

    pub fn end(&self, end: u64) -> &End {
        &self.unitig(end / 2).ends()[end as usize % 2]
    }

    pub fn end_mut(&mut self, end: u64) -> &mut End {
        let index = self.index(end / 2);
        &mut self.unitigs[index].ends.as_mut().expect("the unitig is an anchor")[end as usize % 2]
    }

    /// Forgets all joins, and brings back the anchors that were set aside. The extensions stay.
    pub fn forget_joins(&mut self) {
        for unitig in &mut self.unitigs {
            for end in unitig.ends.iter_mut().flat_map(|ends| ends.iter_mut()) {
                (unitig.role, end.skipped, end.join) = (Role::Anchor, 0, None);
            }
        }
    }
}

impl UnitigState {
    /// The two ends of an anchor, or none for another unitig.
    pub fn ends(&self) -> &[End] {
        self.ends.as_ref().map_or(&[], |ends| &ends[..])
    }

    pub fn is_joined(&self) -> bool {
        self.ends().iter().any(|end| end.join.is_some())
    }
}

impl Spill for AnchorBucket {
    fn heap_bytes(&self) -> usize {
        let of_end = |end: &End| {
            let bases =
                end.extension.bases.sequence().len() + end.join.as_ref().map_or(0, |join| join.gap.max(0) as usize);
            size_of::<End>() + bases / 4 + end.path.capacity() * size_of::<Hit>()
        };
        size_of_val(&self.unitigs[..]) + self.unitigs.iter().flat_map(UnitigState::ends).map(of_end).sum::<usize>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        postcard::to_stdvec(self).expect("plain data can be encoded").into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("this process encoded it")
    }
}
