//! Brings the k-mers of the assemblies to the owners of their counts in the reads, and brings back what the reads say.
//!
//! Consecutive k-mers that have one owning partition travel as a *run*. So all copies of a k-mer meet in one bucket, whose
//! task counts them, looks each distinct k-mer up once, and answers each run. A bucket is read a little at a time, so the
//! millions of copies of a satellite take no more memory than one.

use std::ops::Range;

use foldhash::HashMap;
use parking_lot::Mutex;
use thresh_assembly::{Context, CountedReads};
use thresh_dna::{Kmer, Stretches};
use thresh_exchange::Result;
use thresh_graph::Sequence;
use thresh_rules::LEAST_MIN_COUNT;
use thresh_rules::evaluation::{Copies, CopySpectrum, MANY_COPIES, MOST_ASSEMBLIES, Verdicts, depth_of};
use thresh_shuffle::{self as shuffle, BucketId, BucketLayout, Compact, Inbox, Outbox, Record, RecordBuckets, Word};
use thresh_table::{Place, Plan, Shard};

use crate::batches::{Batches, MOST_LETTERS};
use crate::distinct::DistinctKmers;
use crate::errors::Judge;

/// A bucket should have about so many k-mers, so that their table stays in the cache.
const BUCKET_KMERS: u64 = 20_000;
/// What a task needs for each distinct k-mer besides two copies of it: its table, its copies and its count.
const BYTES_PER_KMER: usize = 64;
/// A task remembers the number of each k-mer of its runs if those have no more words than this. Otherwise it looks them up twice.
const MOST_REMEMBERED_WORDS: usize = 32 << 10;
/// Nearly all k-mers have a lower count than this. Those are tallied in an array.
const USUAL_COUNTS: usize = 128;
/// The most k-mers in a run. Its [`Answer`] has a bit for each.
const RUN_KMERS_MAX: usize = u32::BITS as usize;
/// The fields of a run's first word, from the lowest bits up: its number of k-mers, its partition, its position and its batch.
const KMERS_BITS: u32 = RUN_KMERS_MAX.ilog2() + 1;
const PARTITION_BITS: u32 = 8;
/// A batch has the letters that it repeats besides its new ones, so a position takes one bit more than those.
const POSITION_BITS: u32 = MOST_LETTERS.ilog2() + 1;
const BATCH_BITS: u32 = u64::BITS - POSITION_BITS - PARTITION_BITS - KMERS_BITS;

/// What the reads say of one run.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Answer {
    /// The position of its first k-mer among the letters of its batch.
    pub position: u32,
    pub kmers: u8,
    /// It has a bit for each k-mer that is in no read, from the lowest bit up.
    pub unsupported: u32,
    pub total_depth: u64,
}

pub(crate) struct Compared {
    /// The number of k-mers that the whole team has sent.
    pub kmers: u64,
    /// It lacks the k-mers that are only in the reads.
    pub copies: CopySpectrum,
    pub verdicts: Verdicts,
    /// It has a bucket of [`Answer`]s for each of this node's batches.
    pub answers: Inbox,
}

pub(crate) fn compare<const W: usize>(context: &Context, table: &CountedReads, batches: &Batches) -> Result<Compared> {
    let (team, k) = (context.team, table.plan.k());
    let routes = Routes::new(context, table, batches.letters.iter().sum());
    let own_buckets = table.shards.len() * routes.buckets_per_shard;
    context.progress.expect(batches.indices().len() + own_buckets);
    let (sent, runs) = shuffle::all_to_all(team, routes.layout, batches.indices(), |index, outbox| {
        let (labels, batch) = batches.get(index)?;
        // A k-mer that lies wholly in the repeated letters belongs to an earlier batch.
        let (first, mut spans, mut sent) = (labels.repeated.saturating_sub(k - 1), Vec::new(), 0);
        let stretches = batch.stretches(&mut spans);
        for span in stretches.spans {
            let positions = first.max(span.start as usize)..(span.end as usize + 1).saturating_sub(k);
            sent += positions.len() as u64;
            cut::<W>(stretches, positions, &table.plan, |place, positions| {
                let batch = batches.first + index;
                outbox.send_written(routes.bucket_of(place), |out| {
                    Run::write(batch, place.partition, stretches, positions, k, out)
                })
            })?;
        }
        context.progress.advance();
        Ok(sent)
    })?;

    let shards: Vec<_> = table.shards.iter().collect();
    let (idle_tallies, judge) =
        (Mutex::<Vec<Tally>>::default(), Judge::<W>::new(team, k, &table.spectrum, shards.len()));
    let (_, answers) = shuffle::all_to_all(team, batches.layout, (0..own_buckets).collect(), |bucket, outbox| {
        let (&number, shard) = shards[bucket / routes.buckets_per_shard];
        let task = Task { context, batches, k, shard, number, routes: &routes, runs: runs.buckets(), bucket };
        let mut tally = idle_tallies.lock().pop().unwrap_or_else(Tally::new);
        task.answer(&judge, &mut tally, outbox)?;
        idle_tallies.lock().push(tally);
        context.progress.advance();
        Ok(())
    })?;
    let mut copies = CopySpectrum::default();
    idle_tallies.into_inner().iter().for_each(|tally| tally.add_to(&mut copies));
    let (kmers, copies) = team.all_reduce((sent.iter().sum::<u64>(), copies), |(kmers, mut copies), more| {
        more.1.rows().for_each(|(count, of_kmer, kmers)| copies.add(count, of_kmer, kmers));
        (kmers + more.0, copies)
    })?;
    Ok(Compared { kmers, copies, verdicts: judge.finish(team)?, answers })
}

/// Gives each shard some buckets on its owner, which share out its partitions.
struct Routes {
    layout: BucketLayout,
    buckets_per_shard: usize,
    first_buckets: Vec<BucketId>,
}

impl Routes {
    fn new(context: &Context, table: &CountedReads, kmers: u64) -> Self {
        let buckets_per_shard = (kmers / table.owners.len() as u64).div_ceil(BUCKET_KMERS).next_power_of_two() as usize;
        let mut owned = vec![0; context.team.size()];
        let positions = Vec::from_iter(table.owners.iter().map(|&owner| {
            owned[owner] += buckets_per_shard;
            (owner, owned[owner] - buckets_per_shard)
        }));
        let layout = BucketLayout::with_buckets(context.team, owned.into_iter().max().unwrap_or(0));
        let first_buckets = positions.into_iter().map(|(owner, bucket)| layout.bucket_id(owner, bucket)).collect();
        Self { layout, buckets_per_shard, first_buckets }
    }

    fn bucket_of(&self, place: Place) -> BucketId {
        self.first_buckets[place.shard as usize] + self.bucket_in_shard(place.partition) as BucketId
    }

    fn bucket_in_shard(&self, partition: u32) -> usize {
        partition as usize & (self.buckets_per_shard - 1)
    }
}

/// Divides the k-mers at consecutive positions into runs. A k-mer belongs to the partition of the first junction of its
/// canonical strand.
fn cut<const W: usize>(
    stretches: Stretches,
    positions: Range<usize>,
    plan: &Plan,
    mut send: impl FnMut(Place, Range<usize>) -> Result<()>,
) -> Result<()> {
    if positions.is_empty() {
        return Ok(());
    }
    let mut send_all = |(place, start), end: usize| {
        (start..end).step_by(RUN_KMERS_MAX).try_for_each(|first| send(place, first..end.min(first + RUN_KMERS_MAX)))
    };
    let (k, word_at, mut run, mut sent) = (plan.k(), |at| word_at(stretches, at), None, Ok(()));
    plan.locate_along::<W>(positions.start..positions.end + 1, word_at, |junction, place| {
        let before = *run.get_or_insert((place, junction));
        if before.0 != place && sent.is_ok() {
            let between = Kmer::<W>(std::array::from_fn(|word| word_at(junction - 1 + 32 * word))).prefix(k);
            let start = junction - usize::from(between.reverse_complement(k).is_less_than(between));
            (sent, run) = (send_all(before, start), Some((place, start)));
        }
    });
    sent.and_then(|()| send_all(run.expect("there is a junction"), positions.end))
}

/// The 32 bases of a batch from a position on. Those beyond its end are arbitrary.
#[inline(always)]
fn word_at(stretches: Stretches, at: usize) -> u64 {
    // The bases are followed by padding.
    let bytes = stretches.packed.get(at / 4..).and_then(<[u8]>::first_chunk);
    bytes.map_or(0, |bytes| (u128::from_le_bytes(*bytes) >> (at % 4 * 2)) as u64)
}

/// Consecutive k-mers of a batch that one partition owns. Reading one takes k, so it is no [`Record`].
struct Run<'a> {
    batch: usize,
    position: u32,
    partition: u32,
    bases: Sequence<'a>,
}

impl<'a> Run<'a> {
    /// Appends the run of the k-mers at some `positions` of a batch. Its last word may have further bases.
    fn write(
        batch: usize,
        partition: u32,
        stretches: Stretches,
        positions: Range<usize>,
        k: usize,
        out: &mut Vec<Word>,
    ) {
        assert!(batch >> BATCH_BITS == 0 && partition >> PARTITION_BITS == 0, "a run's fields fit in one word");
        let place = (batch << POSITION_BITS | positions.start) << PARTITION_BITS | partition as usize;
        ((place << KMERS_BITS | positions.len()) as u64).write(out);
        (positions.start..positions.end + k - 1).step_by(32).for_each(|at| word_at(stretches, at).write(out));
    }

    fn read_all(mut words: &'a [Word], k: usize) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let mut fields = (!words.is_empty()).then(|| u64::take(&mut words))?;
            let [kmers, partition, position] = [KMERS_BITS, PARTITION_BITS, POSITION_BITS].map(|bits| {
                let field = fields & ((1 << bits) - 1);
                fields >>= bits;
                field as u32
            });
            let bases = Sequence::take_bases(&mut words, kmers as usize + k - 1);
            Some(Self { batch: fields as usize, position, partition, bases })
        })
    }

    #[inline(always)]
    fn canonical_kmers<const W: usize>(&self, k: usize) -> impl Iterator<Item = Kmer<W>> {
        let mut forward = self.bases.kmer::<W>(0, k);
        let (mut reverse, mut coming) = (forward.reverse_complement(k), self.bases.window(k as isize));
        (k..self.bases.len() + 1).map(move |_| {
            let (kmer, base) = (forward.replaced_if(reverse.is_less_than(forward), reverse), coming as u8 & 3);
            (forward, reverse, coming) = (forward.successor(base, k), reverse.predecessor(base ^ 3, k), coming >> 2);
            kmer
        })
    }
}

/// The work on one bucket of runs, which are all of the shard with this number.
struct Task<'a> {
    context: &'a Context<'a>,
    batches: &'a Batches,
    k: usize,
    shard: &'a Shard,
    number: u32,
    routes: &'a Routes,
    runs: &'a RecordBuckets,
    bucket: usize,
}

impl Task<'_> {
    /// Answers each run, tallies the distinct k-mers, and shows the reads' k-mers of the same partitions to the judge.
    fn answer<const W: usize>(&self, judge: &Judge<W>, tally: &mut Tally, outbox: &mut Outbox) -> Result<()> {
        let (k, words) = (self.k, self.runs.words_in(self.bucket));
        let mut distinct = DistinctKmers::<W>::new((3 * words).min(BUCKET_KMERS as usize));
        let (mut numbered, mut partitions, mut copies) = (NumberedRuns::default(), Vec::new(), Vec::new());
        self.runs.scan(self.bucket, |runs| {
            if words > MOST_REMEMBERED_WORDS {
                numbered = NumberedRuns::default();
            }
            for run in Run::read_all(runs, k) {
                let (numbers, assembly) = (numbered.add(&run, k, &mut distinct), self.batches.assembly_of(run.batch));
                if copies.len() < distinct.kmers().len() {
                    copies.resize(distinct.kmers().len() + (1 << 10), [0_u64; MOST_ASSEMBLIES]);
                    partitions.resize(copies.len(), 0);
                }
                for &number in numbers {
                    copies[number as usize][assembly] += 1;
                    partitions[number as usize] = run.partition as u8;
                }
            }
        })?;
        let _room = self.context.team.pool().reserve(copies.len() * (2 * size_of::<Kmer<W>>() + BYTES_PER_KMER))?;
        let counts = self.count_and_judge(&distinct, &partitions, judge)?;
        counts.iter().zip(&copies).for_each(|(&count, &copies)| tally.add(count, copies));

        if words <= MOST_REMEMBERED_WORDS {
            self.runs.clear(self.bucket);
            return numbered.answer(&counts, &copies, outbox);
        }
        self.runs.drain(self.bucket, |runs| {
            let mut numbered = NumberedRuns::default();
            Run::read_all(runs, k).for_each(|run| _ = numbered.add(&run, k, &mut distinct));
            numbered.answer(&counts, &copies, outbox)
        })
    }

    /// Gives the count of each distinct k-mer, given the partition of each. The judge must see the reads' solid k-mers anyway, so
    /// those are looked up among the distinct ones, and only the k-mers that are left are looked up in the table.
    fn count_and_judge<const W: usize>(
        &self,
        distinct: &DistinctKmers<W>,
        partitions: &[u8],
        judge: &Judge<W>,
    ) -> Result<Vec<u64>> {
        let (mut counts, mut are_assembled) = (vec![0; distinct.kmers().len()], Vec::new());
        let is_own = |partition| self.routes.bucket_in_shard(partition) == self.bucket % self.routes.buckets_per_shard;
        self.shard.solids_in(is_own, LEAST_MIN_COUNT, |solids| {
            are_assembled.clear();
            are_assembled.extend(solids.iter().map(|solid| {
                let number = solid.owned.then(|| distinct.get(solid.kmer)).flatten();
                number.inspect(|&number| counts[number as usize] = solid.count).is_some()
            }));
            judge.add(self.bucket / self.routes.buckets_per_shard, solids, |position| are_assembled[position])
        })?;
        let (rare, mut found) = (Vec::from_iter((0..counts.len()).filter(|&number| counts[number] == 0)), Vec::new());
        let query = |&number: &usize| {
            (Place { shard: self.number, partition: partitions[number].into() }, distinct.kmers()[number])
        };
        self.shard.lookup_rare(&Vec::from_iter(rare.iter().map(query)), &mut found)?;
        rare.into_iter().zip(found).for_each(|(number, count)| counts[number] = count);
        Ok(counts)
    }
}

/// Runs whose k-mers are given by their numbers among the [`DistinctKmers`].
#[derive(Default)]
struct NumberedRuns {
    /// The batch, the position and the number of k-mers of each.
    runs: Vec<(BucketId, u32, u8)>,
    numbers: Vec<u32>,
}

impl NumberedRuns {
    /// Adds a run, and gives the numbers of its k-mers.
    #[inline(always)]
    fn add<const W: usize>(&mut self, run: &Run, k: usize, distinct: &mut DistinctKmers<W>) -> &[u32] {
        let first = self.numbers.len();
        for kmer in run.canonical_kmers(k) {
            self.numbers.push(distinct.add(kmer));
        }
        self.runs.push((run.batch as BucketId, run.position, (self.numbers.len() - first) as u8));
        &self.numbers[first..]
    }

    /// Sends each run its [`Answer`], given the count and the copies of each distinct k-mer.
    fn answer(&self, counts: &[u64], copies: &[[u64; MOST_ASSEMBLIES]], outbox: &mut Outbox) -> Result<()> {
        let mut numbers = self.numbers.iter().map(|&number| number as usize);
        self.runs.iter().try_for_each(|&(batch, position, kmers)| {
            let mut answer = Answer { position, kmers, unsupported: 0, total_depth: 0 };
            for (at, number) in (0..kmers).zip(&mut numbers) {
                answer.unsupported |= u32::from(counts[number] == 0) << at;
                answer.total_depth += depth_of(counts[number], copies[number].iter().sum());
            }
            outbox.send(batch, &Compact(answer))
        })
    }
}

/// The number of distinct k-mers that have each count and copies, as one thread has found them.
struct Tally {
    /// By the count, and by the copies in each assembly.
    usual: Vec<[[u64; MANY_COPIES as usize + 1]; MANY_COPIES as usize + 1]>,
    others: HashMap<(u64, Copies), u64>,
}

impl Tally {
    fn new() -> Self {
        Self { usual: vec![Default::default(); USUAL_COUNTS], others: HashMap::default() }
    }

    #[inline]
    fn add(&mut self, count: u64, copies: [u64; MOST_ASSEMBLIES]) {
        let copies @ [first, second] = copies.map(|it| it.min(MANY_COPIES.into()) as u8);
        match self.usual.get_mut(count as usize) {
            Some(kmers) => kmers[usize::from(first)][usize::from(second)] += 1,
            None => *self.others.entry((count, copies)).or_default() += 1,
        }
    }

    fn add_to(&self, spectrum: &mut CopySpectrum) {
        self.others.iter().for_each(|(&(count, copies), &kmers)| spectrum.add(count, copies, kmers));
        for (count, by_first) in (0..).zip(&self.usual) {
            for (first, by_second) in (0..).zip(by_first) {
                (0..).zip(by_second).for_each(|(second, &kmers)| spectrum.add(count, [first, second], kmers));
            }
        }
    }
}
