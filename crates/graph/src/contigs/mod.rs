//! The sequences that an assembly writes, in canonical form and order, and the text of its files.
//!
//! Unlike the unitigs of a graph, contigs may share k-mers, because each copy of a repeat can be part of another contig.
//! But no contig equals another or is part of one, on either strand. Between the lists in which they are spelt and the
//! files, their bases are sent once, to the node that writes them.

mod bases;
mod gfa;
mod held;
mod list;
mod matching;
mod missing;
mod order;
mod places;
mod runs;
mod saved;
mod search;
mod shelf;
mod sorted;
mod text;

use thresh_exchange::{Result, Team};
use thresh_rules::alternates::KEY_BASES;
use thresh_rules::format::Visit;
use thresh_shuffle::Inbox;

pub use self::bases::{Bases, BasesBuf, PAGE_BASES, page_ranges};
pub use self::list::{Contig, ContigList, StoredContigs};
pub use self::saved::{LaterOutline, Outline};
pub use self::shelf::{SentPages, Shelf};
use self::sorted::Chunks;
pub use self::sorted::Contigs;
pub use self::text::Text;
use crate::checksum::KmerChecksum;
use crate::graph::UnitigGraph;

/// One node's share of all sequences that are written.
pub struct Sequences {
    /// Those of `contigs.fa`.
    pub contigs: Contigs,
    /// Those of `alternates.fa`. Plain unitigs have no such file.
    pub alternates: Option<Contigs>,
    /// Those of `scaffolds.fa`, if pairs were used. Their visits name contigs, and their gaps hold other bases.
    pub scaffolds: Option<Contigs>,
    /// The total length of the alternates on all nodes.
    pub alternate_bases: u64,
    /// The checksum of the sequences of all nodes, as they were added to their lists.
    pub listed: u64,
    /// The checksum of those that were read back after sorting, or left out. It must equal `listed`.
    pub accounted_for: u64,
    /// The k-mers of the graph and of its kept unitigs that the sequences were found to have, on all nodes.
    pub kmers: KmerChecksum,
}

impl Sequences {
    /// Takes the unitigs of a graph in their own order, for `--unitigs`. Nothing is copied or sent.
    pub fn plain_unitigs(graph: &UnitigGraph) -> Self {
        let chunks = Chunks::Unitigs(graph.unitigs.clone());
        let contigs = Contigs { k: graph.k(), names: graph.ids().clone(), chunks };
        let kmers = KmerChecksum::default();
        Self { contigs, alternates: None, scaffolds: None, alternate_bases: 0, listed: 0, accounted_for: 0, kmers }
    }

    /// Takes each unitig of a graph as a contig, and the kept k-mers that those lack as alternates. No unitig can hold another.
    pub fn of_unitigs(team: &Team, graph: &UnitigGraph) -> Result<Self> {
        Self::sort(team, graph, [Self::list_unitigs(team, graph)?, Vec::new()], false, || Ok(()))
    }

    /// Lists this node's unitigs as contigs.
    pub fn list_unitigs(team: &Team, graph: &UnitigGraph) -> Result<Vec<StoredContigs>> {
        let circles = graph.circles(team)?;
        team.map(graph.buckets(), |bucket| {
            let mut list = ContigList::new(graph.k());
            for unitig in graph.bucket(bucket)?.iter() {
                let whole = Visit { start: 0, len: unitig.sequence.len(), unitig: unitig.id, is_reversed: false };
                list.push(unitig.sequence, unitig.total_count, &[whole], circles.contains(&unitig.id));
            }
            list.store(team)
        })
    }

    /// Takes the contigs and the alternates in the lists of all nodes, except those that a longer contig holds.
    /// The k-mers of the graph and of its kept unitigs that they lack become further alternates.
    ///
    /// No unitig may be visited twice, and no alternate may have a k-mer of a visited one.
    pub fn of_lists(
        team: &Team,
        graph: &UnitigGraph,
        contigs: Vec<StoredContigs>,
        alternates: Vec<StoredContigs>,
    ) -> Result<Self> {
        Self::sort(team, graph, [contigs, alternates], true, || Ok(()))
    }

    /// Takes contigs and alternates that are not paths through a [`UnitigGraph`], and only sorts and names them.
    pub fn without_graph(team: &Team, k: usize, lists: [Vec<StoredContigs>; 2]) -> Result<Self> {
        Self::order(team, k, lists, None, KmerChecksum::default())
    }

    /// Adds, as alternates, the k-mers of another graph and of its kept unitigs that the sequences lack. [`Self::kmers`] is then that graph's.
    pub fn complete(&mut self, team: &Team, graph: &UnitigGraph) -> Result<()> {
        let k = graph.k();
        assert_eq!(k, self.contigs.k, "the graph has the k of the sequences");
        let list = |sorted: &Contigs, listed: for<'a> fn(Contig<'a>) -> Contig<'a>| {
            team.map(Vec::from_iter(0..sorted.chunks()), |chunk| {
                let mut list = ContigList::new(k);
                sorted.for_each(chunk, |_, contig| list.add(listed(contig)))?;
                list.store(team)
            })
        };
        // What the contigs visit is none of this graph's unitigs.
        let contigs = list(&self.contigs, |it| Contig::bare(it.sequence, it.k, it.total_count))?;
        let mut alternates = self.alternates.take().map_or(Ok(Vec::new()), |sorted| list(&sorted, |it| it))?;
        let (found, _) = search::search(team, graph, &contigs, &mut alternates, false, || Ok(()))?;
        drop(contigs);
        let ([sorted], kmers) = order::sort(team, k, [KEY_BASES], [alternates], |_| Ok(Vec::new()), found, 0)?;
        self.listed = self.listed.wrapping_add(sorted.listed);
        self.accounted_for = self.accounted_for.wrapping_add(sorted.accounted_for);
        (self.alternates, self.alternate_bases, self.kmers) = (Some(sorted.contigs), sorted.bases, kmers);
        Ok(())
    }

    /// Sorts the scaffolds in the lists of all nodes, and adds them to the checksums.
    pub fn add_scaffolds(&mut self, team: &Team, lists: Vec<StoredContigs>) -> Result<()> {
        let k = self.contigs.k;
        let ([sorted], _) = order::sort(team, k, [k], [lists], |_| Ok(Vec::new()), KmerChecksum::default(), 0)?;
        self.listed = self.listed.wrapping_add(sorted.listed);
        self.accounted_for = self.accounted_for.wrapping_add(sorted.accounted_for);
        self.scaffolds = Some(sorted.contigs);
        Ok(())
    }

    /// Does the same. Unless any sequence `may_be_held` by a longer one, that is not looked for. `before_hashing` is called after
    /// the first step, before anything is sent by its hash.
    pub fn sort(
        team: &Team,
        graph: &UnitigGraph,
        lists: [Vec<StoredContigs>; 2],
        may_be_held: bool,
        before_hashing: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let [contigs, mut alternates] = lists;
        let (kmers, questions) = search::search(team, graph, &contigs, &mut alternates, may_be_held, before_hashing)?;
        Self::order(team, graph.k(), [contigs, alternates], questions, kmers)
    }

    /// The `questions` of a search decide which sequences are left out.
    fn order(
        team: &Team,
        k: usize,
        lists: [Vec<StoredContigs>; 2],
        questions: Option<Inbox>,
        kmers: KmerChecksum,
    ) -> Result<Self> {
        let find_held =
            |[contigs, _]: &[Vec<_>; 2]| questions.map_or(Ok(Vec::new()), |it| search::find_held(team, k, contigs, it));
        let ([contigs, alternates], kmers) = order::sort(team, k, [k, KEY_BASES], lists, find_held, kmers, 0)?;
        Ok(Self {
            contigs: contigs.contigs,
            alternates: Some(alternates.contigs),
            scaffolds: None,
            kmers,
            alternate_bases: alternates.bases,
            listed: contigs.listed.wrapping_add(alternates.listed),
            accounted_for: contigs.accounted_for.wrapping_add(alternates.accounted_for),
        })
    }
}
