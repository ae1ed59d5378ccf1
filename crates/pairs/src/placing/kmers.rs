//! Collects indexed k-mers of many short sequences, so that their fingerprints can be computed side by side.

use thresh_graph::Sequence;
use thresh_rules::pairs::{PROBE_SPACING, middle_start};
use thresh_shuffle::Word;

use super::fingerprints::{PADDING, Question, append_questions};
use super::syncmers::{GROUP_KMERS, mark_indexed};
use crate::bits::lowest;

/// The list is full at so many k-mers. They and their questions then still fit in the cache.
const FULL_KMERS: usize = 1024;
/// The groups of k-mers are made up to a multiple of this, which fills whole vectors.
const GROUPS_AT_ONCE: usize = 16;
/// The marks that are read at once.
const WINDOW_KMERS: usize = 56;

/// Some k-mers that are chosen from sequences.
#[derive(Default)]
pub(crate) struct ChosenKmers {
    k: usize,
    /// The sequences. Each begins with a new word.
    bases: Vec<Word>,
    /// The bases at which the k-mers start.
    starts: Vec<u32>,
    /// Room for the groups of one sequence, and for their marks.
    groups: Vec<u32>,
    marks: Vec<u8>,
}

impl ChosenKmers {
    pub fn new(k: usize) -> Self {
        Self { k, ..Self::default() }
    }

    /// Adds the k-mers of a sequence whose starts `choose` appends to a list.
    #[inline]
    pub fn add(&mut self, sequence: Sequence, choose: impl FnOnce(Indexed, &mut Vec<u32>)) {
        let Self { k, bases, starts, groups, marks } = self;
        let (first_word, first) = (bases.len(), starts.len());
        bases.extend_from_slice(sequence.packed().as_chunks().0);
        assert!(32 * bases.len() <= u32::MAX as usize, "a sequence is far shorter than 2^32 bases");

        let bytes = sequence.packed();
        let halves = bytes.as_chunks().0.iter().map(|&half| u32::from(u16::from_le_bytes(half)));
        groups.clear();
        groups.extend(halves.clone().zip(halves.clone().skip(1)).map(|(low, high)| high << 16 | low));
        groups.extend(halves.clone().next_back());
        groups.resize((groups.len() + size_of::<u64>()).next_multiple_of(GROUPS_AT_ONCE), 0);
        mark_indexed(groups);
        marks.clear();
        marks.extend(groups.iter().map(|&marks| marks as u8));

        let kmers = (sequence.len() + 1).saturating_sub(*k);
        choose(Indexed { marks, middle: middle_start(*k), kmers }, starts);
        starts[first..].iter_mut().for_each(|start| *start += 32 * first_word as u32);
    }

    /// Whether it is time to [take](Self::take) them.
    pub fn is_full(&self) -> bool {
        self.starts.len().max(self.bases.len()) >= FULL_KMERS
    }

    /// Empties the list, and appends the question about each of its k-mers to `out`.
    pub fn take<const W: usize>(&mut self, out: &mut Vec<Question>) {
        self.bases.extend([Word::default(); PADDING / size_of::<Word>()]);
        append_questions::<W>(self.bases.as_flattened(), &self.starts, self.k, out);
        self.bases.clear();
        self.starts.clear();
    }
}

/// Says which k-mers of one sequence are indexed.
#[derive(Clone, Copy)]
pub(crate) struct Indexed<'a> {
    /// A bit for each base, which is set if the middle of an indexed k-mer may begin there.
    marks: &'a [u8],
    middle: usize,
    kmers: usize,
}

const _: () = assert!(GROUP_KMERS == u8::BITS as usize && PROBE_SPACING <= WINDOW_KMERS);

impl Indexed<'_> {
    /// A bit for each of `count` k-mers from this one on, as far as there are any.
    #[inline(always)]
    fn window(self, first: usize, count: usize) -> u64 {
        let at = first + self.middle;
        let bytes = self.marks[at / 8..].first_chunk().expect("the marks are followed by spare ones");
        lowest(u64::from_le_bytes(*bytes) >> (at % 8), count.min(self.kmers - first) as u32)
    }

    /// Visits the start of each.
    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(u32)) {
        for first in (0..self.kmers).step_by(WINDOW_KMERS) {
            let mut found = self.window(first, WINDOW_KMERS);
            while found != 0 {
                visit(first as u32 + found.trailing_zeros());
                found &= found - 1;
            }
        }
    }

    /// Visits the starts of those that are [probes](thresh_rules::pairs::PairRules::probes).
    #[inline(always)]
    pub fn for_each_probe(self, mut visit: impl FnMut(u32)) {
        let (mut passed, mut reach) = (0, 0);
        while passed < self.kmers {
            let within_reach = self.window(passed, reach).checked_ilog2();
            let first_beyond = || Some(self.window(passed, WINDOW_KMERS).trailing_zeros()).filter(|&it| it < u64::BITS);
            let Some(ahead) = within_reach.or_else(first_beyond) else {
                (passed, reach) = (passed + WINDOW_KMERS, 0);
                continue;
            };
            visit(passed as u32 + ahead);
            (passed, reach) = (passed + ahead as usize + 1, PROBE_SPACING);
        }
    }
}

#[cfg(test)]
mod tests {
    use thresh_graph::SequenceBuf;
    use thresh_rules::Options;
    use thresh_rules::pairs::{DepthSurvey, MIDDLE_BASES, is_indexed};

    use super::*;

    /// Runs of a short unit often have no indexed k-mer at all.
    #[test]
    fn the_indexed_kmers_and_the_probes_are_those_of_the_rules() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (k, mut bases) = (2 * rng.usize(7..64) + 1, Vec::new());
            for _ in 0..rng.usize(1..5) {
                let unit = Vec::from_iter((0..[2, 3, 200][rng.usize(..3)]).map(|_| rng.u8(..4)));
                bases.extend(unit.into_iter().cycle().take(rng.usize(1..200)));
            }
            let middle = |at: usize| bases[at + middle_start(k)..][..MIDDLE_BASES].iter().rev();
            let is_indexed = |&at: &usize| is_indexed(middle(at).fold(0, |all, &base| all << 2 | u32::from(base)));
            let plain = Vec::from_iter((0..(bases.len() + 1).saturating_sub(k)).filter(is_indexed).map(|at| at as i32));
            let (mut all, mut probes) = (Vec::new(), Vec::new());
            ChosenKmers::new(k).add(SequenceBuf::from_bases(&bases).sequence(), |indexed, _| {
                indexed.for_each(|at| all.push(at as i32));
                indexed.for_each_probe(|at| probes.push(at as i32));
            });
            assert_eq!(all, plain);
            let rules = DepthSurvey::new(Some(100)).rules(&Options::DEFAULT, k, |_| 0);
            assert!(rules.probes(plain.into_iter()).eq(probes));
        }
    }
}
