//! Gives each k-mer of the reads its [`Verdict`].
//!
//! The strands are judged where a k-mer is counted. What is in balance but in no assembly is a *suspect*, and has to meet
//! those of its neighbours that are deep enough to matter. Two k-mers that differ in one base have the same first half on one
//! of their strands. So both strands of each suspect and of each deep k-mer are sent to the bucket of their first half.

use std::ops::Range;

use foldhash::HashMap;
use parking_lot::Mutex;
use thresh_dna::{Kmer, Solid, Spectrum};
use thresh_exchange::{Result, Team};
use thresh_rules::evaluation::{Verdict, Verdicts, is_of_dimers, least_telling_count};
use thresh_rules::trusted::{LEAST_TRUSTED_COUNT, error_millionths, is_balanced, least_trusted_count};
use thresh_shuffle::{self as shuffle, BucketLayout, Inbox, Outbox, Record, RecordBuckets};

/// A task holds about so many deep k-mers at most. A bucket may have far more, if they begin with one microsatellite.
const MOST_HELD: usize = 1 << 14;

/// A suspect with its count, or a deep k-mer with the least count that its neighbours need.
type Counted<const W: usize> = (Kmer<W>, u64);

/// What one node has found among its own k-mers.
pub(crate) struct Judge<const W: usize> {
    k: usize,
    error_millionths: u64,
    /// The least count of a deep k-mer.
    least_deep: u64,
    suspects: RecordBuckets,
    deep: RecordBuckets,
    verdicts: Mutex<Verdicts>,
}

impl<const W: usize> Judge<W> {
    /// Gets ready for so many shards of this node.
    pub fn new(team: &Team, k: usize, reads: &Spectrum, shards: usize) -> Self {
        let error_millionths = error_millionths(k, reads);
        let least_deep = least_telling_count(reads, error_millionths).unwrap_or(u64::MAX);
        let [suspects, deep] = [(); 2].map(|()| RecordBuckets::new(shards, team.pool()));
        Self { k, error_millionths, least_deep, suspects, deep, verdicts: Mutex::default() }
    }

    /// Takes k-mers of the reads, with the position of their shard on this node. `is_assembled` is given a position in `solids`.
    pub fn add(&self, shard: usize, solids: &[Solid<W>], is_assembled: impl Fn(usize) -> bool) -> std::io::Result<()> {
        let (mut suspects, mut deep, mut verdicts) = (Vec::new(), Vec::new(), Verdicts::default());
        let judged = solids.iter().enumerate().filter(|(_, it)| it.owned && it.count >= LEAST_TRUSTED_COUNT);
        for (position, solid @ &Solid { kmer, count, .. }) in judged {
            let strands = || [kmer, kmer.reverse_complement(self.k)].map(|it| it.letters(self.k));
            if !is_balanced(count, solid.rarer_strand()) || is_of_dimers(count, is_assembled(position), strands) {
                verdicts.add(Verdict::by_strands(is_assembled(position)), count);
            } else if !is_assembled(position) {
                (kmer, count).write(&mut suspects);
            }
            if count >= self.least_deep {
                (kmer, least_trusted_count(count, self.error_millionths)).write(&mut deep);
            }
        }
        self.verdicts.lock().merge(&verdicts);
        self.suspects.append(shard, &suspects)?;
        self.deep.append(shard, &deep)
    }

    /// Gives the verdicts of the whole team, which must call this together.
    pub fn finish(self, team: &Team) -> Result<Verdicts> {
        let [of_suspects, of_deep] = [&self.suspects, &self.deep].map(|it| shuffle::total(team, it.words()));
        let (of_suspects, of_deep) = (of_suspects?, of_deep?);
        let layout = BucketLayout::for_words(team, 2 * (of_suspects + of_deep));
        let suspects = self.send_strands(team, layout, &self.suspects)?;
        let deep = self.send_strands(team, layout, &self.deep)?;

        let layout = BucketLayout::for_words(team, 3 * of_suspects);
        let (_, met) = shuffle::all_to_all(team, layout, suspects.non_empty(), |bucket, outbox| {
            let mut held = Neighbours::<W> { k: self.k, needs: HashMap::default(), halves: HashMap::default() };
            deep.buckets().drain(bucket, |words| {
                Counted::<W>::read_all(words).try_for_each(|(kmer, need)| {
                    held.add(kmer, need);
                    if held.needs.len() < MOST_HELD { Ok(()) } else { held.meet(&suspects, bucket, outbox) }
                })
            })?;
            held.meet(&suspects, bucket, outbox)
        })?;
        drop((suspects, deep));

        met.map(team, |bucket| {
            let (mut met, mut verdicts) = (Vec::from_iter(bucket.records::<(Counted<W>, u64)>()), Verdicts::default());
            met.sort_unstable();
            for of_one in met.chunk_by(|a, b| a.0 == b.0) {
                let ((_, count), need) = of_one[of_one.len() - 1];
                Verdict::by_neighbours(count, need).into_iter().for_each(|verdict| verdicts.add(verdict, count));
            }
            self.verdicts.lock().merge(&verdicts);
            Ok(())
        })?;
        team.all_reduce(self.verdicts.into_inner(), |mut all, more| {
            all.merge(&more);
            all
        })
    }

    fn send_strands(&self, team: &Team, layout: BucketLayout, kmers: &RecordBuckets) -> Result<Inbox> {
        let send = |shard, outbox: &mut Outbox| {
            kmers.drain(shard, |words| {
                let both = |(kmer, number): Counted<W>| [(kmer, number), (kmer.reverse_complement(self.k), number)];
                let mut strands = Counted::<W>::read_all(words).flat_map(both);
                strands.try_for_each(|it| outbox.send_by_hash(first_half(it.0, self.k).digest(), &it))
            })
        };
        Ok(shuffle::all_to_all(team, layout, kmers.non_empty(), send)?.1)
    }
}

/// Some deep k-mers of one bucket.
struct Neighbours<const W: usize> {
    k: usize,
    /// The least count that a neighbour of each needs.
    needs: HashMap<Kmer<W>, u64>,
    /// The greatest of those for each first half.
    halves: HashMap<Kmer<W>, u64>,
}

impl<const W: usize> Neighbours<W> {
    fn add(&mut self, kmer: Kmer<W>, need: u64) {
        self.needs.insert(kmer, need);
        let most = self.halves.entry(first_half(kmer, self.k)).or_default();
        *most = need.max(*most);
    }

    /// Sends on each suspect against which these k-mers speak, with the count that it needs. Then it forgets them.
    fn meet(&mut self, suspects: &Inbox, bucket: usize, outbox: &mut Outbox) -> Result<()> {
        let mut sent = Ok(());
        suspects.buckets().scan(bucket, |words| {
            for (kmer, count) in Counted::<W>::read_all(words) {
                let tells = |need: &&u64| Verdict::by_neighbours(count, **need).is_some();
                if sent.is_ok() && self.halves.get(&first_half(kmer, self.k)).filter(tells).is_some() {
                    let needs = variants(kmer, self.k / 2..self.k).filter_map(|it| self.needs.get(&it));
                    if let Some(&need) = needs.max().filter(tells) {
                        let kmer = kmer.canonical(self.k);
                        sent = outbox.send_by_hash(kmer.digest(), &((kmer, count), need));
                    }
                }
            }
        })?;
        self.needs.clear();
        self.halves.clear();
        sent
    }
}

fn first_half<const W: usize>(mut kmer: Kmer<W>, k: usize) -> Kmer<W> {
    for (at, word) in kmer.0.iter_mut().enumerate() {
        *word &= !u64::MAX.unbounded_shl(2 * (k / 2).saturating_sub(32 * at) as u32);
    }
    kmer
}

/// The k-mers that differ from one in a single base at one of these positions.
fn variants<const W: usize>(kmer: Kmer<W>, positions: Range<usize>) -> impl Iterator<Item = Kmer<W>> {
    positions.flat_map(move |at| {
        [1, 2, 3].map(|change: u64| {
            let mut variant = kmer;
            variant.0[at / 32] ^= change << (at % 32 * 2);
            variant
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One bucket gets several times as many deep k-mers as a task holds. Each suspect is the neighbour of two, of which only
    /// one is deep enough to condemn it.
    #[test]
    fn a_suspect_gets_one_verdict_however_many_k_mers_share_its_half() {
        const DEEP: u64 = 3 * MOST_HELD as u64;
        let k = 41;
        let solid = |kmer: Kmer<2>, count| Solid {
            kmer: kmer.canonical(k),
            count,
            strand_excess: 0,
            foreign: [false; 2],
            owned: true,
            carried: false,
        };
        let with_last = |number: u64, base: u64| {
            let middle = thresh_dna::mix(number);
            Kmer([0x11_1111_1111 | middle << 40, middle >> 48 | base << 16])
        };
        let verdicts = Team::run_in_memory(2, 2, |team| {
            let mut judge = Judge::<2>::new(team, k, &Spectrum::default(), 1);
            (judge.error_millionths, judge.least_deep) = (1000, 100);
            for (base, count) in [(0, 10), (1, 1000), (2, 10_000)] {
                let numbers = (team.rank() as u64..DEEP).step_by(team.size());
                judge.add(0, &Vec::from_iter(numbers.map(|it| solid(with_last(it, base), count))), |_| base > 0)?;
            }
            judge.finish(team)
        });
        let mut expected = Verdicts::default();
        (0..DEEP).for_each(|_| expected.add(Verdict::Error, 10));
        assert!(verdicts.into_iter().all(|it| it.unwrap() == expected));
    }
}
