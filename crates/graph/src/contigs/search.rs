//! Searches the written sequences for k-mers. That shows which kept k-mers are [`missing`], and which sequences are [`held`].
//!
//! It is a join of two sets of sequences by their k-mers, once for the k of each round.
//!
//! 1. The kept unitigs and the written sequences are cut into [runs](super::runs), and each is sent to the bucket of its minimizer.
//!    That takes one to three bytes for each k-mer.
//! 2. The buckets [match](super::matching) them, and tell the lists that they came from.
//!
//! Most unitigs of the last graph are *visited* by a contig, which holds them whole. No other unitig has their k-mers, so they
//! are left out on both sides, and are read back from their contigs instead.
//!
//! Each kept k-mer enters a checksum where it is found or where it is written, so none can be lost on the way unnoticed.

use std::collections::BTreeMap;
use std::num::Wrapping;

use serde::{Deserialize, Serialize};
use thresh_dna::with_width;
use thresh_exchange::{Later, Result, Team};
use thresh_rules::format::Visit;
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, all_to_all, together};

use super::list::{Contig, StoredContigs};
use super::matching::{Outboxes, match_bucket};
use super::runs::{Cutter, Kind, Run, Source};
use super::{held, missing};
use crate::checksum::KmerChecksum;
use crate::graph::UnitigGraph;
use crate::kept::KeptList;
use crate::piece::Piece;

/// Adds the alternates that are needed for all k-mers of the graph and of its kept unitigs to be written.
///
/// Gives the checksum of those k-mers that this node has found or written. If any sequence `may_be_held`, it also gives the
/// questions about that which have reached each list of contigs.
pub(super) fn search(
    team: &Team,
    graph: &UnitigGraph,
    contigs: &[StoredContigs],
    alternates: &mut Vec<StoredContigs>,
    may_be_held: bool,
    before_hashing: impl FnOnce() -> Result<()>,
) -> Result<(KmerChecksum, Option<Inbox>)> {
    let sizes = Sizes::of_team(team, graph, contigs, alternates)?;
    let ((unvisited, mut kmers), mut asked) = (unvisited(team, graph, contigs)?, None);
    let all_kept = || unvisited.iter().chain(&graph.kept);
    let mut sizes = before_hashing().and_then(|()| sizes.get(team))?;
    sizes.kept_kmers.entry(graph.k()).and_modify(|kmers| *kmers = kmers.saturating_sub(sizes.visited_kmers));
    let by_list = BucketLayout::with_buckets(team, sizes.most_lists);
    assert!((sizes.most_lists * team.size()) >> Source::LIST_BITS == 0, "a team has fewer than four million lists");
    let mut sent_kmers = sizes.written_kmers;
    for (&k, &kept_kmers) in sizes.kept_kmers.iter().rev().filter(|&(&k, &kmers)| kmers > 0 || k == graph.k()) {
        let (is_last, kept) = (k == graph.k(), Vec::from_iter(all_kept().filter(|list| list.k == k)));
        // A contig that visits no unitig may lie within a visit of another.
        let skips_visits = is_last && !(may_be_held && sizes.any_without_visits);
        sent_kmers += kept_kmers;
        let words = Cutter::new(k).words_for(sent_kmers - u64::from(skips_visits) * sizes.visited_kmers);
        let join = Join { team, k, by_list, words, skips_visits, asks: is_last && may_be_held };
        let runs = join.send(&kept, contigs, alternates)?;
        let (found, [reports, questions]) = with_width!(k, W => join.match_all::<W>(runs))?;
        asked = asked.or((questions.team_words() > 0).then_some(questions));
        let write = |list| with_width!(k, W => missing::write_stretches::<W>(team, kept[list], &reports.take(list)?));
        let (more, added): (Vec<_>, Vec<_>) = team.map(reports.non_empty(), write)?.into_iter().unzip();
        alternates.extend(more);
        kmers = kmers + found + added.into_iter().sum();
    }
    Ok((kmers, asked))
}

/// Answers the questions of a [search]. Gives the [positions](held::positions) of the sequences that are held, for each list of contigs and
/// then for each list of alternates that it was given.
pub(super) fn find_held(team: &Team, k: usize, contigs: &[StoredContigs], questions: Inbox) -> Result<Vec<Vec<usize>>> {
    let layout =
        BucketLayout::with_buckets(team, questions.layout().buckets_per_node).with_volume(team, questions.team_words());
    let (_, answers) = all_to_all(team, layout, questions.non_empty(), |list, outbox| {
        held::answer(&contigs[list], k, &questions.take(list)?, outbox)
    })?;
    answers.map(team, |answers| Ok(held::positions(&answers)))
}

/// Gives this node's unitigs that no contig visits, and the checksum of the others. Over all nodes, that is off unless each
/// contig has the bases of the unitigs that it visits.
fn unvisited(team: &Team, graph: &UnitigGraph, contigs: &[StoredContigs]) -> Result<(Vec<KeptList>, KmerChecksum)> {
    let (k, ids) = (graph.k(), graph.ids());
    let (in_contigs, visits) =
        all_to_all(team, ids.layout(team, ids.total()), contigs.iter().collect(), |list, outbox| {
            let records = list.records.read()?;
            let mut read_back = Wrapping(0);
            for contig in Contig::read_all(&records, &list.shelf) {
                for Visit { start, len, unitig, is_reversed } in contig.visits() {
                    read_back += contig.sequence.checksum_on_strand(start..start + len, is_reversed)?;
                    outbox.send(ids.bucket_of(unitig), &unitig)?;
                }
            }
            Ok(read_back)
        })?;
    let parts = team.map(graph.buckets(), |bucket| {
        let own = ids.of_local_bucket(bucket);
        let (mut is_visited, mut records) = (vec![false; (own.end - own.start) as usize], Vec::new());
        for id in visits.take(bucket)?.records::<u64>() {
            assert!(!std::mem::replace(&mut is_visited[(id - own.start) as usize], true), "no unitig is visited twice");
        }
        let chunk = graph.chunks()[bucket].read()?;
        let those = |wanted| chunk.pieces().zip(&is_visited).filter(move |&(_, &it)| it == wanted).map(|it| it.0);
        those(false).for_each(|piece| piece.write(&mut records));
        let in_graph: Wrapping<u64> = those(true).map(|piece| Wrapping(piece.sequence.checksum())).sum();
        Ok((KeptList::new(team, k, records)?, with_width!(k, W => KmerChecksum::of::<W>(those(true), k)), in_graph))
    })?;
    let (lists, visited, in_graph): (_, Vec<_>, Vec<_>) = parts.into_iter().collect();
    let [in_contigs, in_graph] = [in_contigs, in_graph].map(|sums| sums.into_iter().sum::<Wrapping<u64>>());
    let difference = KmerChecksum { kmers: 0, checksum: (in_contigs - in_graph).0 };
    Ok((lists, visited.into_iter().sum::<KmerChecksum>() + difference))
}

/// What the layouts follow from.
#[derive(Serialize, Deserialize)]
struct Sizes {
    /// The most lists that a node has, of kept unitigs or of written sequences.
    most_lists: usize,
    /// The kept k-mers at each k. At first they include all of the graph's.
    kept_kmers: BTreeMap<usize, u64>,
    written_kmers: u64,
    visited_kmers: u64,
    any_without_visits: bool,
}

impl Sizes {
    fn of_team(
        team: &Team,
        graph: &UnitigGraph,
        contigs: &[StoredContigs],
        alternates: &[StoredContigs],
    ) -> Result<Later<Self>> {
        fn add(mut all: BTreeMap<usize, u64>, (k, kmers): (usize, u64)) -> BTreeMap<usize, u64> {
            *all.entry(k).or_default() += kmers;
            all
        }
        let kmers_in =
            |bucket| Ok(graph.bucket(bucket)?.iter().map(|it| (it.sequence.len() + 1 - graph.k()) as u64).sum());
        let unitigs = team.map(graph.buckets(), kmers_in)?.into_iter().map(|kmers| (graph.k(), kmers));
        let kept = unitigs.chain(graph.kept.iter().map(|list| (list.k, list.kmers)));
        let own = Self {
            most_lists: kept.clone().count().max(contigs.len() + alternates.len()),
            kept_kmers: kept.fold(BTreeMap::new(), add),
            written_kmers: contigs.iter().chain(alternates).map(|list| list.sizes.kmers).sum(),
            visited_kmers: contigs.iter().map(|list| list.sizes.visited_kmers).sum(),
            any_without_visits: contigs.iter().any(|list| list.sizes.any_without_visits),
        };
        Ok(team.reduce_later(own, |one, other| Self {
            most_lists: one.most_lists.max(other.most_lists),
            kept_kmers: other.kept_kmers.into_iter().fold(one.kept_kmers, add),
            written_kmers: one.written_kmers + other.written_kmers,
            visited_kmers: one.visited_kmers + other.visited_kmers,
            any_without_visits: one.any_without_visits || other.any_without_visits,
        }))
    }
}

/// The join at one k.
struct Join<'a> {
    team: &'a Team,
    k: usize,
    /// It has a bucket for each list. The lists of alternates follow those of contigs.
    by_list: BucketLayout,
    /// About the words in the runs of all nodes.
    words: u64,
    skips_visits: bool,
    asks: bool,
}

impl Join<'_> {
    fn send(&self, kept: &[&KeptList], contigs: &[StoredContigs], alternates: &[StoredContigs]) -> Result<Inbox> {
        let Self { team, k, .. } = *self;
        let layout = BucketLayout::with_buckets(team, BucketLayout::for_words(team, self.words).buckets_per_node);
        let tasks = (0..contigs.len() + alternates.len() + kept.len()).collect();
        let source = |kind, list| Source { kind, list: self.by_list.bucket_id(team.rank(), list), first: 0 };
        let (_, runs) = all_to_all(team, layout.with_guessed_volume(team, self.words), tasks, |task, outbox| {
            let Some(list) = task.checked_sub(contigs.len() + alternates.len()) else {
                return match contigs.get(task) {
                    Some(list) => self.send_written(list, source(Kind::Contig, task), outbox),
                    None => self.send_written(&alternates[task - contigs.len()], source(Kind::Alternate, task), outbox),
                };
            };
            let (mut source, mut cutter) = (source(Kind::Kept, list), Cutter::new(k));
            for Piece { sequence, .. } in Piece::read_all(&kept[list].records.read()?) {
                cutter.send(Run { source, sequence }, 0..sequence.len() + 1 - k, outbox)?;
                source.first += sequence.len() + 1 - k;
            }
            Ok(())
        })?;
        Ok(runs)
    }

    fn send_written(&self, list: &StoredContigs, mut source: Source, outbox: &mut Outbox) -> Result<()> {
        let (k, mut cutter) = (self.k, Cutter::new(self.k));
        for (index, contig @ Contig { sequence, .. }) in (0..).zip(Contig::read_all(&list.records.read()?, &list.shelf))
        {
            let (mut visits, mut first) = (contig.visits().filter(|_| self.skips_visits).peekable(), 0_usize);
            sequence.for_each_window(k, |start, sequence| {
                let end = start + sequence.len() + 1 - k;
                let window = Run { source: Source { first: source.first + start, ..source }, sequence };
                while let Some(visit) = visits.next_if(|visit| visit.start < end) {
                    cutter.send(window, first.saturating_sub(start)..visit.start - start, outbox)?;
                    first = visit.start + visit.len + 1 - k;
                }
                cutter.send(window, first.saturating_sub(start)..end - start, outbox)
            })?;
            if self.asks {
                held::ask(&contig, source, index, &mut cutter, outbox)?;
            }
            source.first += sequence.len() + 1 - k;
        }
        Ok(())
    }

    /// Gives the checksum of the kept k-mers that this node has found, and for its lists what is missing and what is asked.
    fn match_all<const W: usize>(&self, runs: Inbox) -> Result<(KmerChecksum, [Inbox; 2])> {
        let (team, mut found) = (self.team, Vec::new());
        let layout = self.by_list.with_guessed_volume(team, runs.team_words() / 16);
        let (inboxes, []) = together(team, [layout; 2], |[missing, questions]| {
            found = missing.map(runs.non_empty(), |index, missing| {
                let bucket = runs.take(index)?;
                questions.with_outbox(|questions| {
                    match_bucket::<W>(&bucket, self.k, team.pool(), Outboxes { missing, questions })
                })
            })?;
            Ok([])
        })?;
        Ok((found.into_iter().sum(), inboxes))
    }
}
