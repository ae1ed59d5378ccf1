//! Looks up the mate pairs of this node's batches in the sorted contigs, and measures each library.
//!
//! The index is built and asked as that of the anchors is, once that one has been dropped. Both seeds of a read are asked
//! about at once, and the batch is read again when the answers have come.

use parking_lot::Mutex;
use thresh_dna::with_width;
use thresh_exchange::{Result, Task, Team};
use thresh_graph::{Contigs, UnitigEnd};
use thresh_reads::Batch;
use thresh_rules::pairs::mate_pairs::{MateLibrary, MateSample, NoMatePairs, ReadStart, SeedRules};
use thresh_rules::pairs::{Depth, PairRules};
use thresh_shuffle::{Record, RecordList, Word};

use super::index::{AnchorIndex, Demand};
use super::reads::Batches;
use super::usable::{NO_START, UsableReads};
use crate::totals::Totals;

/// What all nodes have measured of each library of mate pairs, or why it cannot be used.
pub type MateLibraries = Vec<Result<MateLibrary, NoMatePairs>>;

/// Where the mate pairs of this node's batches lie in the contigs.
#[derive(Default)]
pub(crate) struct PlacedMatePairs {
    pub libraries: MateLibraries,
    /// For each batch, its library, and two [`Placed`] records for each pair that lies in two contigs.
    batches: Vec<(usize, RecordList)>,
}

struct Placed(ReadStart);

impl Record<'_> for Placed {
    fn write(&self, out: &mut Vec<Word>) {
        let ReadStart { end, distances: [ahead, behind], depth } = self.0;
        (end, u64::from(ahead) << 32 | u64::from(behind) << 16 | u64::from(depth.0)).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (end, rest): (UnitigEnd, u64) = Record::take(words);
        Self(ReadStart { end, distances: [32, 16].map(|shift| (rest >> shift) as u16), depth: Depth(rest as u8) })
    }
}

/// The seeds that occur once in the contigs.
pub(crate) struct ContigIndex<'a> {
    index: AnchorIndex<'a>,
    seeds: SeedRules,
}

impl<'a> ContigIndex<'a> {
    pub fn build(team: &Team, contigs: &'a Contigs, seeds: SeedRules, totals: &'a Totals) -> Result<Self> {
        Ok(Self {
            index: with_width!(seeds.len, W => AnchorIndex::of_contigs::<W>(team, contigs, seeds, totals))?,
            seeds,
        })
    }

    /// Places the pairs of the batches with these `numbers`, which hold about so many `reads`. `take` is given those of each
    /// batch that this node has come to place, after its number and the batch itself.
    pub fn place<T: Send>(
        self,
        team: &Team,
        batches: &Batches,
        numbers: &[usize],
        reads: usize,
        take: impl Fn(usize, &Batch, &[[Option<ReadStart>; 2]]) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let Self { index, seeds } = self;
        let tasks = vec![(); team.most_batches(numbers.len())];
        let demand = Demand::of_team(team, tasks.len(), 2 * reads).get(team)?;
        let scan = batches.scan(team, numbers.to_vec(), None);
        let (numbers, replies) = index.look_up(team, tasks, demand, |(), questions| {
            let Some(Task { number, .. }) = scan.next()? else { return Ok(None) };
            let batch = (batches.get)(number)?;
            let reads = UsableReads::of(&batch);
            let starts = reads.outermost_indexed(seeds.len).into_iter();
            with_width!(seeds.len, W => reads.ask::<W, 2>(seeds.len, starts, questions.list()));
            Ok(Some(number))
        })?;
        drop(index);
        let tasks = numbers.into_iter().enumerate().filter_map(|(task, number)| Some((task, number?)));
        team.map(tasks.collect(), |(task, number)| {
            let mut answers = replies.take(task)?;
            let mut place = |starts: [u16; 2]| {
                let found = starts.map(|at| if at == NO_START { None } else { answers.take() });
                seeds.place(found, starts.map(|at| if at == NO_START { 0 } else { at.into() }))
            };
            let batch = (batches.get)(number)?;
            let starts = UsableReads::of(&batch).outermost_indexed(seeds.len);
            take(number, &batch, &Vec::from_iter(starts.as_chunks::<2>().0.iter().map(|pair| pair.map(&mut place))))
        })
    }
}

impl PlacedMatePairs {
    /// Takes no step at all if the job has no mate pairs.
    pub fn place(
        team: &Team,
        rules: &PairRules,
        batches: &Batches,
        contigs: &Contigs,
        totals: &Totals,
    ) -> Result<Self> {
        if batches.mate_libraries.is_empty() {
            return Ok(Self::default());
        }
        let own = Vec::from_iter(batches.mate_libraries.iter().flat_map(|lane| lane.numbers.iter().copied()));
        let library_of = |number| batches.mate_libraries.iter().position(|it| it.lane == (batches.lane_of)(number));
        let read_lens = Vec::from_iter(batches.mate_libraries.iter().map(|it| it.all.bases() / it.all.reads().max(1)));
        let seeds = SeedRules::new(rules, read_lens.iter().copied());
        let all_pairs = batches.mate_libraries.iter().map(|lane| lane.all.pairs as usize).sum::<usize>();
        let own_reads = 2 * all_pairs / team.size();

        totals.mate_pairs.went_in(if team.rank() == 0 { all_pairs } else { 0 });
        let samples = Mutex::new(vec![MateSample::default(); read_lens.len()]);
        let index = ContigIndex::build(team, contigs, seeds, totals)?;
        let placed = index.place(team, batches, &own, own_reads, |number, _, pairs| {
            let library = library_of(number).expect("only their batches are in the pass");
            let (mut sample, mut records) = (MateSample::default(), Vec::new());
            for &mates in pairs {
                sample.add(mates);
                if let [Some(first), Some(second)] = mates
                    && first.end.unitig() != second.end.unitig()
                {
                    (Placed(first), Placed(second)).write(&mut records);
                }
            }
            totals.mate_pairs.came_out(pairs.len());
            samples.lock()[library].merge(&sample);
            Ok((library, RecordList::new(records, team.pool())?))
        })?;
        let samples = team.all_reduce(samples.into_inner(), |mut all, more| {
            all.iter_mut().zip(&more).for_each(|(sample, more)| sample.merge(more));
            all
        })?;
        let libraries = samples.iter().zip(read_lens).map(|(sample, read_len)| sample.library(read_len)).collect();
        Ok(Self { libraries, batches: placed })
    }

    /// Drops the positions.
    pub fn into_libraries(self) -> MateLibraries {
        self.libraries
    }

    /// The number of this node's batches.
    pub fn batches(&self) -> usize {
        self.batches.len()
    }

    /// The number of this node's pairs that lie in two contigs.
    pub fn pairs(&self) -> usize {
        self.batches.iter().map(|(_, records)| records.words() / 4).sum()
    }

    /// Visits those of one batch, with the number of their library.
    pub fn for_each(&self, batch: usize, mut visit: impl FnMut(usize, [ReadStart; 2]) -> Result<()>) -> Result<()> {
        let (library, records) = &self.batches[batch];
        <(Placed, Placed)>::read_all(&records.read()?)
            .try_for_each(|(Placed(first), Placed(second))| visit(*library, [first, second]))
    }
}
