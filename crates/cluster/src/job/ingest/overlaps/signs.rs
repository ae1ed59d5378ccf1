//! The signs that two sources share reads. Equal reads alone prove nothing, since deep lanes have many by chance.
//!
//! | Sign | What it shows |
//! |---|---|
//! | Equal sums | A whole copy in any order, or a copy of the first or second mates |
//! | A common row | A common stretch, as of two files that were each joined with the same lane |
//! | One has all probes of the other, and many of them just once | A part in any order, as a subsample is |
//! | Both have the same duplicates | A common lane in any order. See [`Splits`] |

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use thresh_reads::{ReadSums, Sketch};

use super::couples::{Couple, Couples};

/// Independent lanes without errors have all probes, and so many of them just once, one time in ten billion at the worst depth.
const LEAST_FOUND_ONCE: u64 = 64;
/// A probe that more sources have is taken to be in all, and a fragment that more have is ignored. That keeps the cost linear.
const MOST_HOLDERS_OF_PROBE: usize = 64;
const MOST_HOLDERS_OF_FRAGMENT: usize = 4;

const IS_ROW: u8 = 1;
const IS_PROBE: u8 = 2;
const IS_BY_CHANCE: u8 = 4;
const IS_NEAR_COPY: u8 = 8;

/// A [`SampledRead`](thresh_reads::SampledRead) or a row, on its way to the owner of its digest.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Sample {
    digest: u64,
    source: u32,
    fragment: u16,
    count: u8,
    flags: u8,
}

impl Sample {
    pub fn all_of(sketch: &Sketch, source: usize, is_probe: impl Fn(u64) -> bool) -> impl Iterator<Item = Self> {
        let source = source as u32;
        let reads = sketch.reads.iter().map(move |it| {
            let flags = u8::from(is_probe(it.digest)) * IS_PROBE
                + u8::from(it.is_by_chance) * IS_BY_CHANCE
                + u8::from(it.is_near_copy) * IS_NEAR_COPY;
            Self { digest: it.digest, source, fragment: it.fragment, count: it.count, flags }
        });
        reads.chain(sketch.rows.iter().map(move |&digest| Self {
            digest,
            source,
            fragment: 0,
            count: 1,
            flags: IS_ROW,
        }))
    }

    /// Which of so many buckets it belongs in.
    pub fn place(&self, buckets: u64) -> u64 {
        thresh_dna::mix(self.digest) % buckets
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Sound,
    /// One source may be a part of another. Only a close look can tell.
    Doubt,
    EqualMates(usize),
    Shared(Couple),
}

/// What some of the batches and samples show.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Signs {
    sources: BTreeMap<usize, OfSource>,
    splits: BTreeMap<Couple, Splits>,
    /// The least couple that has a row in common.
    shared: Option<Couple>,
}

#[derive(Default, Serialize, Deserialize)]
struct OfSource {
    reads: u64,
    sums: ReadSums,
    /// The sampled fragments that it has just once, and just twice.
    singles: u64,
    duplicates: u64,
    /// The sources that have all of its probes, ascending, each with the number of those that it has just once. `None` is all sources.
    wholes: Option<Vec<(usize, u64)>>,
}

/// How the copies of the sampled fragments are split between two sources.
///
/// Independent lanes split them at random, whether they are of PCR or of chance. So one and one is no more frequent than two and none,
/// and two and two less so than three and one. A common lane gives even splits only. Lanes whose duplicates were removed one by one
/// also give one and one, so two and two is needed besides. Sorted reads that are dealt in turn into several files are split evenly too.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Splits {
    one_and_one: u64,
    two_and_two: u64,
    three_and_one: u64,
    two_and_one: u64,
    two_and_more: u64,
    /// Those of two and two whose copies lie together in both sources.
    sorted: u64,
}

impl Splits {
    /// Files that each join several such lanes have up to twice as many of one and one as of two and none.
    fn show_common_lane(&self, singles: u64, duplicates: u64) -> bool {
        let two_and_other = duplicates - 2 * self.two_and_two;
        let one_and_none = singles - 2 * self.one_and_one - self.two_and_one - self.three_and_one;
        self.one_and_one >= LEAST_FOUND_ONCE + 3 * two_and_other
            && self.two_and_two >= 12 + 4 * self.three_and_one
            && !self.show_dealing(one_and_none, two_and_other - self.two_and_one - self.two_and_more)
    }

    /// Dealing gives two and one, but hardly any two and none. Around a common lane, their ratio is at least a quarter of that of one and
    /// none to one and one. Half of that, less three for chance, is taken as the bound.
    fn show_dealing(&self, one_and_none: u64, two_and_none: u64) -> bool {
        2 * self.sorted > self.two_and_two
            && 8 * (two_and_none + 3) * self.one_and_one < self.two_and_one * one_and_none
    }
}

impl Signs {
    pub fn add_batch(&mut self, source: usize, reads: u64, sums: ReadSums) {
        self.add(source, OfSource { reads, sums, ..OfSource::default() });
    }

    pub fn note_shared(&mut self, couple: Couple) {
        self.shared = Some(self.shared.map_or(couple, |known| known.min(couple)));
    }

    /// Each digest among these must come with all of its samples.
    pub fn add_samples(&mut self, mut samples: Vec<Sample>, couples: Couples) {
        samples.sort_unstable_by_key(|it| (it.digest, it.source));
        for equal in samples.chunk_by_mut(|a, b| a.digest == b.digest) {
            let holders = holders_of(equal);
            let others = |one| holders.iter().filter(move |it| couples.are_compared([one, it.source]));
            if holders.iter().all(|it| it.flags & IS_ROW != 0) {
                let couple = holders.iter().find_map(|it| Some([it.source, others(it.source).next()?.source]));
                couple.into_iter().for_each(|it| self.note_shared(it));
            }
            for part in holders.iter().filter(|it| it.flags & IS_PROBE != 0 && holders.len() <= MOST_HOLDERS_OF_PROBE) {
                let wholes = Some(others(part.source).map(|it| (it.source, u64::from(it.count == 1))).collect());
                self.add(part.source, OfSource { wholes, ..OfSource::default() });
            }
            // A batch that has the read very often has not told its fragments apart.
            if equal.iter().all(|it| it.fragment != 0 || it.count <= 2) {
                equal.sort_unstable_by_key(|it| (it.fragment, it.source));
                let fragments = equal.chunk_by(|a, b| a.fragment == b.fragment).filter(|it| it[0].fragment != 0);
                fragments.for_each(|copies| self.add_fragment(&holders_of(copies)));
            }
        }
    }

    fn add_fragment(&mut self, holders: &[Holder]) {
        if holders.len() > MOST_HOLDERS_OF_FRAGMENT || holders.iter().all(|it| it.flags & IS_BY_CHANCE == 0) {
            return;
        }
        for (index, first) in holders.iter().enumerate() {
            let own = self.sources.entry(first.source).or_default();
            own.singles += u64::from(first.count == 1);
            own.duplicates += u64::from(first.count == 2);
            for second in holders[index + 1..].iter().filter(|it| first.count.min(it.count) <= 2) {
                let splits = self.splits.entry([first.source, second.source]).or_default();
                match (first.count.max(second.count), first.count.min(second.count)) {
                    (1, 1) => splits.one_and_one += 1,
                    (2, 1) => splits.two_and_one += 1,
                    (3, 1) => splits.three_and_one += 1,
                    (2, 2) => {
                        splits.two_and_two += 1;
                        splits.sorted += u64::from(first.flags & second.flags & IS_NEAR_COPY != 0);
                    }
                    (_, 2) => splits.two_and_more += 1,
                    _ => {}
                }
            }
        }
    }

    fn add(&mut self, source: usize, more: OfSource) {
        let own = self.sources.entry(source).or_default();
        own.reads += more.reads;
        own.singles += more.singles;
        own.duplicates += more.duplicates;
        own.sums = own.sums.plus(more.sums);
        match (&mut own.wholes, more.wholes) {
            (Some(wholes), Some(others)) => wholes.retain_mut(|(whole, once)| {
                others.binary_search_by_key(whole, |it| it.0).map(|at| *once += others[at].1).is_ok()
            }),
            (wholes @ None, others) => *wholes = others,
            (Some(_), None) => {}
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        other.sources.into_iter().for_each(|(source, more)| self.add(source, more));
        other.shared.into_iter().for_each(|it| self.note_shared(it));
        for (couple, more) in other.splits {
            let own = self.splits.entry(couple).or_default();
            own.one_and_one += more.one_and_one;
            own.two_and_two += more.two_and_two;
            own.three_and_one += more.three_and_one;
            own.two_and_one += more.two_and_one;
            own.two_and_more += more.two_and_more;
            own.sorted += more.sorted;
        }
        self
    }

    /// Judges the signs of the whole job. Unless they are of a close look, a source has too few probes to prove it a part.
    pub fn judge(self, couples: Couples, is_close: bool) -> Verdict {
        let sources = || self.sources.iter().map(|(&source, own)| (source, own));
        if let Some((source, _)) =
            sources().find(|it| it.1.sums.has_equal_mates() && couples.may_have_equal_mates(it.0))
        {
            return Verdict::EqualMates(source);
        }
        let mut sums =
            Vec::from_iter(sources().flat_map(|(source, own)| own.sums.telling().map(move |it| (it, source))));
        sums.sort_unstable();
        let equal = sums.chunk_by(|a, b| a.0 == b.0).flat_map(|all| all.iter().map(move |a| (a, all)));
        let copy = equal.flat_map(|(a, all)| all.iter().map(|b| [a.1, b.1])).find(|&it| couples.may_be_copies(it));
        let part = sources().filter(|_| is_close).find_map(|(part, own)| {
            own.wholes.iter().flatten().find(|it| it.1 >= LEAST_FOUND_ONCE).map(|&(whole, _)| [whole, part])
        });
        let common = self.splits.iter().find(|&(&couple, splits)| {
            let [a, b] = couple.map(|source| &self.sources[&source]);
            couples.have_telling_duplicates(couple)
                && splits.show_common_lane(a.singles + b.singles, a.duplicates + b.duplicates)
        });
        let may_be_part =
            |own: &OfSource| own.reads >= LEAST_FOUND_ONCE && own.wholes.as_ref().is_none_or(|it| !it.is_empty());
        match copy.or(part).or(self.shared).or(common.map(|it| *it.0)) {
            Some(couple) => Verdict::Shared(couple),
            None if !is_close && couples.0.len() > 1 && self.sources.values().any(may_be_part) => Verdict::Doubt,
            None => Verdict::Sound,
        }
    }
}

/// All samples of one source among some equal ones.
struct Holder {
    source: usize,
    count: u64,
    flags: u8,
}

/// The samples must be sorted by source.
fn holders_of(equal: &[Sample]) -> Vec<Holder> {
    let holder = |own: &[Sample]| Holder {
        source: own[0].source as usize,
        count: own.iter().map(|it| u64::from(it.count)).sum(),
        flags: own.iter().fold(0, |flags, it| flags | it.flags),
    };
    equal.chunk_by(|a, b| a.source == b.source).map(holder).collect()
}

#[cfg(test)]
mod tests {
    use thresh_reads::{Batch, Sampling};

    use super::*;
    use crate::pairing::Pairing;
    use crate::source::{Declared, Source, SourceKind};

    type Lane = Vec<[u8; 40]>;

    /// So many reads, each of which is drawn from the same `choices`.
    fn lane(seed: u64, reads: usize, choices: u64) -> Lane {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut read = |_| {
            let mut letters = fastrand::Rng::with_seed(rng.u64(..choices));
            std::array::from_fn(|_| b"ACGT"[letters.usize(..4)])
        };
        (0..reads).map(&mut read).collect()
    }

    fn shuffled(mut lane: Lane) -> Lane {
        fastrand::Rng::with_seed(1).shuffle(&mut lane);
        lane
    }

    fn without_duplicates(mut lane: Lane) -> Lane {
        lane.sort_unstable();
        lane.dedup();
        shuffled(lane)
    }

    /// Judges two lanes by a sample that has no probes but those of their first batches.
    fn judge(lanes: [&Lane; 2], sampling: &Sampling, is_close: bool) -> Verdict {
        judge_as(|reads| Batch::from_reads(reads, false), lanes, sampling, is_close)
    }

    fn judge_as(
        pack: impl Fn(&[[u8; 40]]) -> Batch,
        lanes: [&Lane; 2],
        sampling: &Sampling,
        is_close: bool,
    ) -> Verdict {
        let declared = |id| Declared {
            name: format!("/{id}"),
            pairing: Pairing::SINGLE,
            kind: SourceKind::Stream,
            batch_size: 0,
            identities: Vec::new(),
            ignores_mates: false,
        };
        let sources = [0, 1].map(|id| Source { id, declared: declared(id), closed: None });
        let (mut signs, mut samples) = (Signs::default(), Vec::new());
        for (source, lane) in lanes.into_iter().enumerate() {
            for (ordinal, reads) in lane.chunks(30_000).enumerate() {
                let sketch = Sketch::of(&pack(reads), sampling);
                signs.add_batch(source, reads.len() as u64, sketch.sums);
                samples.extend(Sample::all_of(&sketch, source, |_| ordinal == 0 && !is_close));
            }
        }
        signs.add_samples(samples, Couples(&sources));
        signs.judge(Couples(&sources), is_close)
    }

    #[test]
    fn the_usual_sketches_clear_sound_lanes_and_leave_no_part_without_a_doubt() {
        let judge = |lanes| judge(lanes, &Sampling::default(), false);
        let [first, second, third] = [1, 2, 3].map(|seed| lane(seed, 60_000, 1 << 40));
        let (joined, copy) = ([&second[..], &first].concat(), shuffled(first.clone()));
        assert_eq!(judge([&first, &second]), Verdict::Sound);
        assert_eq!(judge([&first, &copy]), Verdict::Shared([0, 1]));
        assert_eq!(judge([&first, &joined]), Verdict::Shared([0, 1]));
        let (tiny, begins_with_part) = (copy[..64].to_vec(), [&copy[..30_000], &third].concat());
        for part in [&tiny, &begins_with_part] {
            assert_eq!(judge([&first, part]), Verdict::Doubt);
        }
    }

    #[test]
    fn a_shuffled_common_lane_is_told_from_lanes_of_any_depth_with_or_without_their_duplicates() {
        let judge = |[a, b]: [Lane; 2]| judge([&a, &shuffled(b)], &Sampling::dense(1, 1, []), true);
        for choices in [300, 3_000, 10_000, 30_000, 100_000, 300_000] {
            let [a, b, c, d] = [1, 2, 3, 4].map(|seed| lane(seed, 5000, choices));
            let [e, f, g, h] = [&a, &b, &c, &d].map(|it| without_duplicates(it.clone()));
            let other = |seed| lane(seed, 500, 1000);
            if choices > 300 {
                assert_eq!(judge([[&e[..], &f].concat(), [&g[..], &h].concat()]), Verdict::Sound, "{choices}");
                assert_eq!(judge([[e.clone(), other(5)].concat(), [f.clone(), other(6)].concat()]), Verdict::Sound);
                assert_eq!(judge([e, f]), Verdict::Sound, "{choices}");
            }
            assert_eq!(judge([a.clone(), [&b[..], &d].concat()]), Verdict::Sound, "{choices}");
            if choices >= 100_000 {
                assert_eq!(judge([[&a[..], &c].concat(), [b, c].concat()]), Verdict::Shared([0, 1]), "{choices}");
            }
        }
    }

    #[test]
    fn sorted_pairs_that_were_dealt_in_turn_are_told_from_a_common_lane_in_any_order() {
        let mate = |read: &[u8; 40]| std::array::from_fn::<_, 40, _>(|at| read[39 - at]);
        let pairs = |reads: &[[u8; 40]]| Batch::from_pairs(reads.iter().map(|it| [*it, mate(it)]), false);
        let judge = |[a, b]: [Lane; 2]| judge_as(pairs, [&a, &b], &Sampling::dense(1, 1, []), true);
        let sorted = |mut lane: Lane| {
            lane.sort_unstable();
            lane
        };
        for choices in [10_000, 30_000, 60_000, 100_000, 300_000] {
            let all = sorted(lane(1, 30_000, choices));
            for files in [2, 3] {
                let dealt = [0, 1].map(|file| all.iter().copied().skip(file).step_by(files).collect());
                assert_eq!(judge(dealt), Verdict::Sound, "{choices} in {files}");
            }
        }
        let [first, second, common] = [1, 2, 3].map(|seed| sorted(lane(seed, 5000, 1 << 40)));
        assert_eq!(judge([[first, common.clone()].concat(), [second, common].concat()]), Verdict::Shared([0, 1]));
        for own in [300, 1500, 5000, 8000] {
            let (common, own) = (lane(1, 5000, 200_000), [2, 3].map(|seed| lane(seed, own, 200_000)));
            let joined = |own: Lane| [own, common.clone()].concat();
            assert_eq!(judge(own.clone().map(joined).map(sorted)), Verdict::Shared([0, 1]));
            assert_eq!(judge(own.map(without_duplicates).map(joined).map(shuffled)), Verdict::Shared([0, 1]));
        }
    }
}
