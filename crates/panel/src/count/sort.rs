//! Sorts k-mers that counting has spread over the team by their minimizers.
//!
//! 1. A sample of the k-mers gives the bounds of buckets of about equal size, however skewed the genome is.
//! 2. A shuffle sends each k-mer to its bucket. The buckets ascend with the ranks, so each node has one range of both files.
//! 3. Each bucket is sorted and encoded by itself.
//!
//! If memory is very short, the last two steps are taken in several *passes*, each for some of every node's buckets.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_assembly::{Context, KmerList};
use thresh_dna::Kmer;
use thresh_exchange::{Result, Team};
use thresh_shuffle::{self as shuffle, Bucket, BucketId, BucketLayout, Inbox, counts_to_starts};

use crate::Pieces;
use crate::key::Key;
use crate::layout::Layout;
use crate::reader::Totals;
use crate::sums::{self, Summed, Summer};

/// A bucket should have about so many bytes, so that it is sorted in the cache.
const BUCKET_BYTES: u64 = 1 << 20;
/// Buckets that spill are larger if each would otherwise have less of the pool than this, since small writes are slow, and their list
/// takes memory. Those that are being sorted still get at most one part in so many of the pool.
const POOL_BYTES_PER_BUCKET: u64 = 512 << 10;
const POOL_PER_SORTED_BYTE: u64 = 10;
/// Beyond this, that list would outgrow the slack beside the pool. The k-mers are then sent in several passes.
const PASS_BYTES_PER_POOL_BYTE: u64 = 16;
/// With so many samples for each, hardly a bucket in a million has three times its share.
const SAMPLES_PER_BUCKET: u64 = 12;
/// A larger group of similar keys is not left to an insertion sort.
const MOST_INSERTED: usize = 12;
/// The search for a key's bucket begins with a look at so many of its bases.
const DIRECTORY_BASES: usize = 8;

/// This node's k-mers, of which those with such counts go into the table.
pub(super) struct Solids {
    pub lists: Vec<Arc<KmerList>>,
    pub min_count: u64,
    pub max_count: u32,
    /// What the counts in the whole table must add up to, by the spectrum.
    pub total_count: u64,
}

/// What this node has of a table.
pub(super) struct Sorted {
    /// Those of the whole table.
    pub totals: Totals,
    /// The index and the records of each of its buckets.
    pub index: Vec<Pieces>,
    pub records: Vec<Pieces>,
    /// Its range of `kmers.sums`.
    pub sums: Pieces,
}

pub(super) fn sort<const W: usize>(context: &Context, solids: &Solids, layout: Layout, kmers: u64) -> Result<Sorted> {
    let team = context.team;
    let passes = Passes::agree(team, kmers * size_of::<(Key<W>, u64)>() as u64 / team.size() as u64)?;
    context.progress.expect(passes.count * (solids.lists.len() + passes.buckets));
    let bounds = Bounds::<W>::sample(team, solids, layout, team.size() * passes.count * passes.buckets, kmers)?;
    let buckets = BucketLayout::with_buckets(team, passes.buckets);

    let (mut sent, mut written, mut index, mut records) = (Vec::new(), Totals::default(), Vec::new(), Vec::new());
    let (mut total_count, mut summed) = (0, Vec::new());
    for pass in 0..passes.count {
        let (to_ranks, inbox) = send(context, solids, &bounds, (passes, pass), buckets)?;
        let add = |a: Vec<Totals>, b: Vec<_>| a.into_iter().zip(b).map(|(a, b)| a.plus(b)).collect();
        sent = team.all_reduce(to_ranks, add)?;
        let before = sent[..team.rank()].iter().map(|it| it.kmers).sum::<u64>() + written.kmers;
        let sizes = (0..passes.buckets).map(|bucket| (inbox.buckets().words_in(bucket) / (W + 1)) as u64);
        let firsts = sizes.scan(before, |next, size| Some(std::mem::replace(next, *next + size)));
        let encoded = team.map(firsts.enumerate().collect(), |(bucket, first)| {
            let keys = bounds.of_bucket((team.rank() * passes.count + pass) * passes.buckets + bucket);
            encode(team, layout, inbox.take(bucket)?, keys, first).inspect(|_| context.progress.advance())
        })?;
        for ((sums, count), of_index, of_records) in encoded {
            (written, total_count) = (written.plus(sums.totals), total_count + count);
            summed.push(sums);
            index.push(of_index);
            records.push(of_records);
        }
    }
    let sent = sent.into_iter().fold(Totals::default(), Totals::plus);
    let (written, total_count) = team.all_reduce((written, total_count), |a, b| (a.0.plus(b.0), a.1 + b.1))?;
    context.verify("the k-mers of the table", written, Totals { kmers, ..sent })?;
    context.verify("the counts of the table", total_count, solids.total_count)?;
    Ok(Sorted { totals: written, index, records, sums: sums::file::<W>(team, summed)? })
}

/// How a node's range of the k-mers is divided. The buckets of the team ascend by rank, then by pass.
#[derive(Clone, Copy)]
struct Passes {
    count: usize,
    /// Those of one node in one pass.
    buckets: usize,
}

impl Passes {
    /// Gives the same on every node, if each is to get about so many bytes.
    fn agree(team: &Team, bytes: u64) -> Result<Self> {
        let own = [team.pool().limit(), team.pool().limit() / team.threads() as u64].map(|it| it.max(BUCKET_BYTES));
        let [pool, of_thread] = team.all_reduce(own, |a, b| [a[0].min(b[0]), a[1].min(b[1])])?;
        let count = (bytes / PASS_BYTES_PER_POOL_BYTE).div_ceil(pool).max(1);
        let [fewest, most] =
            [of_thread / POOL_PER_SORTED_BYTE, 0].map(|it| (bytes / count).div_ceil(it.max(BUCKET_BYTES)));
        Ok(Self { count: count as usize, buckets: (pool / POOL_BYTES_PER_BUCKET).clamp(fewest, most).max(1) as usize })
    }
}

/// Sends the k-mers of one pass to their buckets. Gives the totals of what this node has for each rank, in any pass.
fn send<const W: usize>(
    context: &Context,
    solids: &Solids,
    bounds: &Bounds<W>,
    (passes, pass): (Passes, usize),
    buckets: BucketLayout,
) -> Result<(Vec<Totals>, Inbox)> {
    let (blank, k) = (vec![Totals::default(); context.team.size()], bounds.layout.k);
    let route = |bucket: usize| {
        let (rank, is_due) = (bucket / passes.buckets / passes.count, bucket / passes.buckets % passes.count == pass);
        (rank as u32, is_due.then(|| buckets.bucket_id(rank, bucket % passes.buckets)))
    };
    let (routes, all) = (Vec::from_iter((0..bounds.keys.len() - 1).map(route)), Mutex::new(blank.clone()));
    let (_, inbox) = shuffle::all_to_all(context.team, buckets, solids.lists.clone(), |list, outbox| {
        let mut to_ranks = blank.clone();
        list.for_each(|kmer, count| {
            if count < solids.min_count {
                return Ok(());
            }
            let (key, count) = (Key::of(kmer, k), count.min(solids.max_count.into()));
            let (rank, bucket) = routes[bounds.bucket_of(key) as usize];
            to_ranks[rank as usize] += Totals::of(key, &[count]);
            bucket.map_or(Ok(()), |bucket| outbox.send(bucket, &(key.0, count)))
        })?;
        all.lock().iter_mut().zip(to_ranks).for_each(|(all, more)| *all += more);
        context.progress.advance();
        Ok(())
    })?;
    Ok((all.into_inner(), inbox))
}

/// Sorts a bucket that has these keys, and whose first record has this number. Gives its checksums with the sum of its
/// counts, its index and its records.
fn encode<const W: usize>(
    team: &Team,
    layout: Layout,
    bucket: Bucket,
    keys: Range<Key<W>>,
    first_record: u64,
) -> Result<((Summed, u64), Pieces, Pieces)> {
    let _entries = team.pool().reserve(12 * bucket.words())?;
    let entries = sorted(bucket, layout.k, &keys);
    let (summed, records) = encode_records(team, layout, &entries)?;
    let count = entries.iter().map(|&(_, count)| count).sum();
    Ok(((summed, count), encode_index(team, layout, &entries, keys, first_record)?, records))
}

/// Deals the entries out to about as many groups by their first 32 bases, which leaves few of them out of order.
fn sorted<const W: usize>(bucket: Bucket, k: usize, keys: &Range<Key<W>>) -> Vec<(Key<W>, u64)> {
    let head = |key: Key<W>| key.bits_from(if W == 1 { 0 } else { 2 * k - 64 });
    let (len, least) = (bucket.words() / (W + 1), head(keys.start));
    let width = head(keys.end.min(Key::mask(2 * k))).saturating_sub(least);
    let shift = (width / len.max(2) as u64).checked_ilog2().map_or(0, |bits| bits + 1);
    let group = |key| ((head(Key(key)) - least) >> shift) as usize;
    let (mut places, mut entries) = (vec![0; (width >> shift) as usize + 1], vec![(Key::FIRST, 0); len]);
    bucket.records::<(Kmer<W>, u64)>().for_each(|(key, _)| places[group(key)] += 1);
    counts_to_starts(&mut places);
    bucket.records::<(Kmer<W>, u64)>().for_each(|(key, count)| {
        let place = &mut places[group(key)];
        entries[*place] = (Key(key), count);
        *place += 1;
    });
    for (&start, &end) in
        [&0].into_iter().chain(&places).zip(&places).filter(|&(start, end)| end - start > MOST_INSERTED)
    {
        entries[start..end].sort_unstable_by_key(|&(key, _)| key);
    }
    for mut at in 1..entries.len() {
        let entry = entries[at];
        while at > 0 && entry.0.0.is_less_than(entries[at - 1].0.0) {
            entries[at] = entries[at - 1];
            at -= 1;
        }
        entries[at] = entry;
    }
    entries
}

fn encode_records<const W: usize>(
    team: &Team,
    layout: Layout,
    entries: &[(Key<W>, u64)],
) -> io::Result<(Summed, Pieces)> {
    let (mut summer, mut pieces) = (Summer::new(layout), Pieces::default());
    entries.iter().for_each(|&(key, count)| summer.add(key, &[count]));
    for entries in entries.chunks(BUCKET_BYTES as usize / layout.record_bytes()) {
        pieces.push(team, layout.encode_counts(entries))?;
    }
    Ok((summer.finish(team)?, pieces))
}

/// A bucket has the entries of the prefixes whose least possible key is among its `keys`.
fn encode_index<const W: usize>(
    team: &Team,
    layout: Layout,
    entries: &[(Key<W>, u64)],
    keys: Range<Key<W>>,
    first_record: u64,
) -> io::Result<Pieces> {
    let (mut pieces, mut bytes, mut before) = (Pieces::default(), Vec::new(), 0);
    for prefix in layout.prefixes_below(keys.start)..layout.prefixes_below(keys.end) {
        let first_key = layout.first_key(prefix);
        before += entries[before..].iter().take_while(|&&(key, _)| key < first_key).count();
        bytes.extend_from_slice(&(first_record + before as u64).to_le_bytes());
        if bytes.len() as u64 >= BUCKET_BYTES {
            pieces.push(team, std::mem::take(&mut bytes))?;
        }
    }
    pieces.push(team, bytes).map(|()| pieces)
}

/// The ranges of keys that the buckets of the whole team have.
struct Bounds<const W: usize> {
    /// The least key of each bucket, and then [`Key::END`].
    keys: Vec<Key<W>>,
    /// Its prefixes are those of the directory.
    layout: Layout,
    /// The bucket of each prefix's least key, and then the last bucket.
    directory: Vec<BucketId>,
}

impl<const W: usize> Bounds<W> {
    fn sample(team: &Team, solids: &Solids, layout: Layout, buckets: usize, kmers: u64) -> Result<Self> {
        let stride = (kmers / KmerList::SAMPLED / SAMPLES_PER_BUCKET) as usize / buckets;
        let own =
            solids.lists.iter().flat_map(|list| list.sample::<W>()).filter(|&(_, count)| count >= solids.min_count);
        let own = Vec::from_iter(own.step_by(stride.max(1)).flat_map(|(kmer, _)| Key::of(kmer, layout.k).0.0));
        let keys_of = |words: Vec<u64>| Vec::from_iter(words.as_chunks().0.iter().map(|&it| Key::<W>(Kmer(it))));
        let quantiles = |words| {
            let mut sample = keys_of(words);
            sample.sort_unstable();
            let bound = |bucket| sample.get(bucket * sample.len() / buckets).unwrap_or(&Key::END).0.0;
            Vec::from_iter([0; W].into_iter().chain((1..=buckets).flat_map(bound)))
        };
        let words = team.reduce_and_finish(own, |a, b| [a, b].concat(), quantiles)?;
        Ok(Self::new(keys_of(words), layout))
    }

    fn new(keys: Vec<Key<W>>, layout: Layout) -> Self {
        let layout = Layout { prefix_bases: DIRECTORY_BASES, ..layout };
        let bucket = |prefix| keys.partition_point(|&key| key <= layout.first_key(prefix)) as BucketId - 1;
        Self { directory: (0..=layout.prefixes()).map(bucket).collect(), keys, layout }
    }

    #[inline]
    fn bucket_of(&self, key: Key<W>) -> BucketId {
        let prefix = self.layout.prefix_of(key) as usize;
        let (first, last) = (self.directory[prefix], self.directory[prefix + 1]);
        first + self.keys[first as usize + 1..last as usize + 1].partition_point(|&bound| bound <= key) as BucketId
    }

    fn of_bucket(&self, bucket: usize) -> Range<Key<W>> {
        self.keys[bucket]..self.keys[bucket + 1]
    }
}
