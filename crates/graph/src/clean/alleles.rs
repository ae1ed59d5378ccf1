//! Merges the two arms of each simple bubble that the rules take for alleles, and has the one that stays glued to its flanks.
//!
//! A *fork* is a junction with one unitig on one side, the *flank*, and two on the other, the *arms*. A bubble is two
//! arms that share a fork at each of their ends.
//!
//! 1. If both arms of a fork end in one table, it describes itself to that. Only one fork of a bubble does so.
//! 2. The other fork decides, by [`PairRules::merged_arm`]. One arm is set aside. The other takes over its count, and is marked
//!    as having alleles.
//! 3. The unitigs are glued at those junctions and nowhere else. Where a likely error has been left out, it may have
//!    been a true variant, so its neighbours must still stop at the branch.

use std::ops::Range;

use thresh_dna::Kmer;
use thresh_exchange::Result;
use thresh_rules::pairs::{Bubble, PairRules};
use thresh_rules::{Coverage, sort_key};
use thresh_shuffle::{Bucket, Outbox, Record, Word};

use super::end::{BASE, ENTERS};
use super::junction_table::JunctionTable;
use super::message::{EndId, Verdict};
use crate::piece::{HAS_ALLELES, SET_ASIDE};

/// Describes a fork to the table of its arms' far ends.
struct Description<const W: usize> {
    /// Those ends. The first is that of the arm with the lesser k-mer at this fork.
    far_ends: [EndId; 2],
    /// That k-mer.
    least_kmer: Kmer<W>,
    flank: EndId,
    /// The [figures] of the flank.
    figures: (Coverage, u64),
}

impl<const W: usize> Record<'_> for Description<W> {
    fn write(&self, out: &mut Vec<Word>) {
        let ids = [self.far_ends[0], self.far_ends[1], self.flank].map(|id| id.with(0));
        (ids, self.least_kmer, self.figures).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (ids, least_kmer, figures): ([u64; 3], _, _) = Record::take(words);
        let [one, other, flank] = ids.map(|word| EndId::split(word).0);
        Self { far_ends: [one, other], least_kmer, flank, figures }
    }
}

/// The positions of a fork's ends in its table.
struct Fork<const W: usize> {
    junction: Kmer<W>,
    positions: Range<usize>,
    arms: [usize; 2],
    flank: usize,
}

impl<const W: usize> Fork<W> {
    /// The forks of a table in order, given the bases of its [branches](JunctionTable::new).
    fn all<'a>(table: &'a JunctionTable, branches: &'a [Word]) -> impl Iterator<Item = Self> + 'a {
        let junction_at = |at: usize| (at < table.ends.len()).then(|| table.junction_of(at));
        let junctions = std::iter::successors(junction_at(0), move |before| junction_at(before.end));
        junctions.filter(|all| all.len() > 2).zip(Kmer::read_all(branches)).filter_map(|(positions, junction)| {
            let mut present = table.present(positions.clone());
            let [Some(a), Some(b), Some(c), None] = [(); 4].map(|()| present.next()) else { return None };
            let is_beside_a = |at: usize| table.ends[at].has(ENTERS) == table.ends[a].has(ENTERS);
            let (arms, flank) = match (is_beside_a(b), is_beside_a(c)) {
                (true, true) => return None,
                (true, false) => ([a, b], c),
                (false, true) => ([a, c], b),
                (false, false) => ([b, c], a),
            };
            let ends_in_one_table = table.edge(arms[0]).far.table == table.edge(arms[1]).far.table;
            ends_in_one_table.then_some(Self { junction, positions, arms, flank })
        })
    }

    /// The sort key of the k-mer with which an arm begins here.
    fn key(&self, table: &JunctionTable, arm: usize, k: usize) -> (u64, Kmer<W>) {
        let end = &table.ends[arm];
        let junction = self.junction.replaced_if(end.has(ENTERS), self.junction.reverse_complement(k - 1));
        sort_key(junction.predecessor(0, k).successor(end.flags & BASE, k))
    }
}

/// The coverage of an end's unitig, and its G and C.
fn figures(table: &JunctionTable, at: usize) -> (Coverage, u64) {
    let path = table.edge(at).path;
    (path.coverage(), path.gc_bases + u64::from(table.ends[at].junction_gc))
}

/// Describes the forks of a table that may be the first of a bubble.
pub(super) fn describe<const W: usize>(
    table: &JunctionTable,
    branches: &[Word],
    k: usize,
    outbox: &mut Outbox,
) -> Result<()> {
    for fork in Fork::<W>::all(table, branches) {
        let (near, mut far) = (fork.arms.map(|at| table.ends[at].id), fork.arms.map(|at| table.edge(at).far));
        if near[0].min(near[1]) < far[0].id.min(far[1].id) {
            let keys = fork.arms.map(|arm| fork.key(table, arm, k));
            far.rotate_left(usize::from(keys[1] < keys[0]));
            let description = Description {
                far_ends: far.map(|end| end.id),
                least_kmer: keys[0].min(keys[1]).1,
                flank: table.ends[fork.flank].id,
                figures: figures(table, fork.flank),
            };
            outbox.send(far[0].table, &description)?;
        }
    }
    Ok(())
}

/// Sends the stores the verdicts on the bubbles whose first forks are described. Gives the number of arms that are merged
/// into others, and of their k-mers.
pub(super) fn decide<const W: usize>(
    table: &JunctionTable,
    branches: &[Word],
    descriptions: &Bucket,
    rules: &PairRules,
    verdicts: &mut Vec<Word>,
) -> [u64; 2] {
    let (forks, mut merged_figures) = (Vec::from_iter(Fork::<W>::all(table, branches)), [0; 2]);
    for first in descriptions.records::<Description<W>>() {
        let mut arms = first.far_ends.map(|id| table.position_of(id));
        let fork = forks.get(forks.partition_point(|fork| fork.positions.end <= arms[0]));
        let Some(fork) = fork.filter(|fork| arms.iter().all(|arm| fork.arms.contains(arm))) else { continue };
        // The arms are put in the order that their ids would have.
        let keys = arms.map(|arm| fork.key(table, arm, rules.k));
        arms.rotate_left(usize::from(keys[1] < keys[0].min(sort_key(first.least_kmer))));
        let corrected = |(coverage, gc_bases)| rules.corrected(coverage, gc_bases);
        let coverages = arms.map(|arm| corrected(figures(table, arm)));
        let flanks = [first.figures, figures(table, fork.flank)].map(corrected);
        let Some(merged) = rules.merged_arm(Bubble { arms: coverages, flanks }) else { continue };

        let (kept, id) = (table.edge(arms[1 - merged]), |at: usize| table.ends[at].id);
        let total = kept.path.counts.total;
        let added_count = PairRules::merged_count(total, [coverages[1 - merged], coverages[merged]]) - total;
        Verdict::mark(id(arms[merged]), SET_ASIDE).write(verdicts);
        Verdict { end: id(arms[1 - merged]), is_open: true, marks: HAS_ALLELES, added_count }.write(verdicts);
        [kept.far.id, first.flank, id(fork.flank)].into_iter().for_each(|end| Verdict::open(end).write(verdicts));
        merged_figures = [merged_figures[0] + 1, merged_figures[1] + coverages[merged].kmers];
    }
    merged_figures
}
