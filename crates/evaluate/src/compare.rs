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
use thresh_graph::shuffle::{self, BucketId, BucketLayout, Compact, Inbox, Outbox, Record, RecordBuckets, Word};
use thresh_rules::LEAST_MIN_COUNT;
use thresh_rules::evaluation::{Copies, CopySpectrum, MANY_COPIES, MOST_ASSEMBLIES, Verdicts, depth_of};
use thresh_table::{Locator, Place, Shard};

use crate::batches::{Batches, MOST_LETTERS};
use crate::errors::Judge;

/// A bucket should have about so many k-mers, so that their table stays in the cache.
const BUCKET_KMERS: u64 = 20_000;
/// What a task needs for each distinct k-mer besides two copies of it: its table, its copies and its count.
const BYTES_PER_KMER: usize = 64;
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
        let (stretches, mut locator) = (batch.stretches(&mut spans), Locator::<W>::new(&table.plan));
        for span in stretches.spans {
            let positions = first.max(span.start as usize)..(span.end as usize + 1).saturating_sub(k);
            sent += positions.len() as u64;
            cut(stretches, positions, k, &mut locator, |place, positions| {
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
    let (copies, judge) =
        (Mutex::new(CopySpectrum::default()), Judge::<W>::new(team, k, &table.spectrum, shards.len()));
    let (_, answers) = shuffle::all_to_all(team, batches.layout, (0..own_buckets).collect(), |bucket, outbox| {
        let (&number, shard) = shards[bucket / routes.buckets_per_shard];
        let task = Task { context, batches, k, shard, number, routes: &routes, runs: runs.buckets(), bucket };
        let tally = task.answer(&judge, outbox)?;
        context.progress.advance();
        // Tallies that were kept until the end would take memory that the pool does not count.
        let mut copies = copies.lock();
        tally.into_iter().for_each(|((count, of_kmer), kmers)| copies.add(count, of_kmer, kmers));
        Ok(())
    })?;
    let (kmers, copies) =
        team.all_reduce((sent.iter().sum::<u64>(), copies.into_inner()), |(kmers, mut copies), more| {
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
    k: usize,
    locator: &mut Locator<W>,
    mut send: impl FnMut(Place, Range<usize>) -> Result<()>,
) -> Result<()> {
    if positions.is_empty() {
        return Ok(());
    }
    let mut kmer = Kmer([0; W]);
    (positions.start..positions.start + k - 1).for_each(|at| kmer = kmer.successor(stretches.base(at), k));
    let (mut before, mut run) = (locator.locate(kmer.suffix()), None);
    for at in positions.clone() {
        kmer = kmer.successor(stretches.base(at + k - 1), k);
        let after = locator.locate(kmer.suffix());
        let place = if before == after || kmer == kmer.canonical(k) { before } else { after };
        before = after;
        match run {
            Some((of_run, start)) if of_run == place && at - start < RUN_KMERS_MAX => continue,
            Some((of_run, start)) => send(of_run, start..at)?,
            None => {}
        }
        run = Some((place, at));
    }
    run.map_or(Ok(()), |(place, start)| send(place, start..positions.end))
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
        for at in (positions.start..positions.end + k - 1).step_by(32) {
            let bytes = stretches.packed[at / 4..].first_chunk().expect("the bases are followed by padding");
            ((u128::from_le_bytes(*bytes) >> (at % 4 * 2)) as u64).write(out);
        }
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

    fn canonical_kmers<const W: usize>(&self, k: usize) -> impl Iterator<Item = Kmer<W>> {
        let mut forward = self.bases.kmer::<W>(0, k);
        let (mut reverse, mut coming) = (forward.reverse_complement(k), self.bases.window(k as isize));
        (k..=self.bases.len()).map(move |_| {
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
    /// Answers each run, and shows the reads' k-mers of the same partitions to the judge. Gives the number of distinct k-mers
    /// in the runs that have each count and copies.
    fn answer<const W: usize>(&self, judge: &Judge<W>, outbox: &mut Outbox) -> Result<HashMap<(u64, Copies), u64>> {
        let (mut indices, mut queries) = (HashMap::<Kmer<W>, u32>::default(), Vec::new());
        let mut copies = Vec::<[u64; MOST_ASSEMBLIES]>::new();
        indices.reserve((3 * self.runs.words_in(self.bucket)).min(2 * BUCKET_KMERS as usize));
        self.runs.scan(self.bucket, |words| {
            for run in Run::read_all(words, self.k) {
                let assembly = self.batches.assembly_of(run.batch);
                for kmer in run.canonical_kmers(self.k) {
                    let index = *indices.entry(kmer).or_insert_with(|| {
                        queries.push((Place { shard: self.number, partition: run.partition }, kmer));
                        copies.push([0; _]);
                        queries.len() as u32 - 1
                    });
                    copies[index as usize][assembly] += 1;
                }
            }
        })?;
        let _room = self.context.team.pool().reserve(queries.len() * (2 * size_of::<Kmer<W>>() + BYTES_PER_KMER))?;
        let counts = self.count_and_judge(&queries, &indices, judge)?;

        let capped = |index: usize| copies[index].map(|it| it.min(MANY_COPIES.into()) as u8);
        let mut tally = HashMap::default();
        for (index, &count) in counts.iter().enumerate() {
            *tally.entry((count, capped(index))).or_default() += 1;
        }
        self.runs.drain(self.bucket, |words| {
            Run::read_all(words, self.k).try_for_each(|run| {
                let mut answer = Answer { position: run.position, kmers: 0, unsupported: 0, total_depth: 0 };
                for index in run.canonical_kmers::<W>(self.k).map(|kmer| indices[&kmer] as usize) {
                    answer.unsupported |= u32::from(counts[index] == 0) << answer.kmers;
                    answer.total_depth += depth_of(counts[index], copies[index].iter().sum());
                    answer.kmers += 1;
                }
                outbox.send(run.batch as BucketId, &Compact(answer))
            })
        })?;
        Ok(tally)
    }

    /// Gives the count of each query. The judge must see the reads' solid k-mers anyway, so those are looked up among the queries,
    /// and only the queries that are left are looked up in the table.
    fn count_and_judge<const W: usize>(
        &self,
        queries: &[(Place, Kmer<W>)],
        indices: &HashMap<Kmer<W>, u32>,
        judge: &Judge<W>,
    ) -> Result<Vec<u64>> {
        let (mut counts, mut are_assembled) = (vec![0; queries.len()], Vec::new());
        let is_own = |partition| self.routes.bucket_in_shard(partition) == self.bucket % self.routes.buckets_per_shard;
        self.shard.solids_in(is_own, LEAST_MIN_COUNT, |solids| {
            are_assembled.clear();
            for solid in solids {
                let index = solid.owned.then(|| indices.get(&solid.kmer)).flatten();
                are_assembled.push(index.inspect(|&&index| counts[index as usize] = solid.count).is_some());
            }
            judge.add(self.bucket / self.routes.buckets_per_shard, solids, |position| are_assembled[position])
        })?;
        let (rare, mut found) = (Vec::from_iter((0..counts.len()).filter(|&index| counts[index] == 0)), Vec::new());
        self.shard.lookup_rare(&Vec::from_iter(rare.iter().map(|&index| queries[index])), &mut found)?;
        rare.into_iter().zip(found).for_each(|(index, count)| counts[index] = count);
        Ok(counts)
    }
}
