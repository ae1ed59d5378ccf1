//! Counts the reads, and sorts their k-mers into a table.
//!
//! 1. The reads are counted as for an assembly. That spreads the k-mers over the team by their minimizers.
//! 2. A sample of the k-mers gives the bounds of buckets of about equal size, however skewed the genome is.
//! 3. One shuffle sends each k-mer to its bucket. The buckets ascend with the ranks, so each node has one range of both files.
//! 4. Each bucket is sorted and encoded by itself.
//!
//! After a fault, only the shards that were lost are counted again, and the other steps are repeated.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use thresh_assembly::{Context, Course, KmerList, Phase, Tables};
use thresh_dna::{Kmer, Spectrum, with_width};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{self, BucketId, BucketLayout, Inbox};
use thresh_rules::{Options, Rules};

use crate::description::{Contents, Description, FORMAT};
use crate::key::Key;
use crate::layout::{INDEX_MARK, Layout, RECORDS_MARK};
use crate::reader::Totals;
use crate::{Pieces, Refusal};

const SORT: Phase = Phase::named("sort");
/// A bucket should have about so many bytes, so that it is sorted in the cache.
const BUCKET_BYTES: u64 = 1 << 20;
/// Buckets that spill are larger if each would otherwise have less of the pool than this, since small writes are slow, and their list
/// takes memory. Those that are being sorted still get at most one part in so many of the pool.
const POOL_BYTES_PER_BUCKET: u64 = 512 << 10;
const POOL_PER_SORTED_BYTE: u64 = 10;
/// With so many samples for each, hardly a bucket in a million has three times its share.
const SAMPLES_PER_BUCKET: u64 = 12;
/// The search for a key's bucket begins with a look at so many of its bases.
const DIRECTORY_BASES: usize = 8;

/// A table, of whose two files this node has one range each.
pub struct Counted {
    /// That of the whole table.
    pub description: Description,
    /// That of all k-mers, with their counts as they are in the reads.
    pub spectrum: Spectrum,
    /// `kmers.kmc_pre`.
    pub index: Pieces,
    /// `kmers.kmc_suf`.
    pub records: Pieces,
}

/// Makes the table of the reads, with the k and the threshold of the options. The whole team must call this.
pub fn count(context: &Context, tables: &Tables, max_count: u32) -> Result<Result<Counted, Refusal>> {
    let (team, k) = (context.team, context.options.ks[0]);
    context.progress.set_course(Course { ks: vec![k], compares: true, ..Course::default() });
    let (spectrum, lists) = thresh_assembly::count_for_saving(context, tables, k)?;
    let auto_min_count = Rules::new(&Options::DEFAULT, k, &spectrum).min_count;
    let min_count = context.options.min_count.unwrap_or(auto_min_count);
    let kmers = spectrum.at_least(min_count);
    if kmers == 0 {
        return Ok(Err(match (context.reads.summary.reads, spectrum.at_least(1)) {
            (0, _) => "the input has no reads; check the files".to_owned(),
            (_, 0) => format!("no read has {k} letters of ACGT in a row; check the files, or lower -k"),
            _ => format!("no k-mer is in the reads {min_count} times; give more reads, or lower --min-count"),
        }));
    }
    if min_count > max_count.into() {
        return Ok(Err(format!("the least count of a solid k-mer is {min_count}; raise --max-count to that or more")));
    }

    context.enter(k, SORT);
    let (layout, solids) = (Layout::of_table(k, kmers, max_count), Solids { lists, min_count, max_count });
    let (totals, index, records) = with_width!(k, W => sort::<W>(context, &solids, layout, kmers))?;
    let contents = Contents::Table { min_count, max_count, auto_min_count };
    Ok(Ok(Counted {
        description: Description { format: FORMAT, k, kmers, checksum: totals.checksum, contents },
        spectrum,
        index: Pieces::of_file(team, INDEX_MARK, index, &layout.index_tail(kmers, min_count, max_count))?,
        records: Pieces::of_file(team, RECORDS_MARK, records, RECORDS_MARK)?,
    }))
}

/// This node's k-mers, of which those with such counts go into the table.
struct Solids {
    lists: Vec<Arc<KmerList>>,
    min_count: u64,
    max_count: u32,
}

/// Gives the totals of the whole table, and the index and the records of each of this node's buckets.
fn sort<const W: usize>(
    context: &Context,
    solids: &Solids,
    layout: Layout,
    kmers: u64,
) -> Result<(Totals, Vec<Pieces>, Vec<Pieces>)> {
    let team = context.team;
    let own_buckets = buckets_per_node(team, kmers * size_of::<(Key<W>, u64)>() as u64 / team.size() as u64)?;
    context.progress.expect(solids.lists.len() + own_buckets);
    let bounds = Bounds::<W>::sample(team, solids, layout, own_buckets * team.size(), kmers)?;

    let buckets = BucketLayout::with_buckets(team, own_buckets);
    let (sent, inbox) = shuffle::all_to_all(team, buckets, solids.lists.clone(), |list, outbox| {
        let mut sent = Totals::default();
        list.for_each(|kmer, count| {
            if count < solids.min_count {
                return Ok(());
            }
            let (key, count) = (Key::of(kmer, layout.k), count.min(solids.max_count.into()));
            sent += Totals::of(key, &[count]);
            outbox.send(bounds.bucket_of(key), &(key.0, count))
        })?;
        context.progress.advance();
        Ok(sent)
    })?;

    let encoded =
        team.map(first_records::<W>(team, &inbox)?.into_iter().enumerate().collect(), |(bucket, first)| {
            let bucket = inbox.take(bucket)?;
            let _entries = team.pool().reserve(8 * bucket.words())?;
            let mut entries = Vec::with_capacity(bucket.words() / (W + 1));
            entries.extend(bucket.records::<(Kmer<W>, u64)>().map(|(key, count)| (Key(key), count)));
            entries.sort_unstable_by_key(|&(key, _)| key);
            let keys = bounds.of_bucket(buckets.bucket_id(team.rank(), bucket.index));
            drop(bucket);
            let (totals, records) = encode_records(team, layout, &entries)?;
            context.progress.advance();
            Ok((totals, encode_index(team, layout, &entries, keys, first)?, records))
        })?;
    let (written, index, records): (Vec<_>, _, _) = encoded.into_iter().collect();
    let own = [sent, written].map(|all| all.into_iter().fold(Totals::default(), Totals::plus));
    let [sent, written] = team.all_reduce(own, |a, b| [a[0].plus(b[0]), a[1].plus(b[1])])?;
    context.verify("the k-mers of the table", written, Totals { kmers, ..sent })?;
    Ok((written, index, records))
}

/// Gives the same number on every node, if each gets about so many bytes.
fn buckets_per_node(team: &Team, bytes: u64) -> Result<usize> {
    let pool = team.pool().limit();
    let fewest = bytes.div_ceil((pool / team.threads() as u64 / POOL_PER_SORTED_BYTE).max(BUCKET_BYTES));
    let own = (pool / POOL_BYTES_PER_BUCKET).clamp(fewest, bytes.div_ceil(BUCKET_BYTES));
    team.all_reduce(own.max(1) as usize, usize::max)
}

/// The number that the first record of each of this node's buckets has in the table.
fn first_records<const W: usize>(team: &Team, inbox: &Inbox) -> Result<Vec<u64>> {
    let mut words: u64 = team.all_gather(inbox.words() as u64)?[..team.rank()].iter().sum();
    let first = |bucket| {
        let first = words / (W as u64 + 1);
        words += inbox.buckets().words_in(bucket) as u64;
        first
    };
    Ok(inbox.indices().into_iter().map(first).collect())
}

fn encode_records<const W: usize>(
    team: &Team,
    layout: Layout,
    entries: &[(Key<W>, u64)],
) -> io::Result<(Totals, Pieces)> {
    let (totals, mut pieces) = (entries.iter().map(|&(key, count)| Totals::of(key, &[count])), Pieces::default());
    for entries in entries.chunks(BUCKET_BYTES as usize / layout.record_bytes()) {
        pieces.push(team, layout.encode_counts(entries))?;
    }
    Ok((totals.fold(Totals::default(), Totals::plus), pieces))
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

    fn of_bucket(&self, bucket: BucketId) -> Range<Key<W>> {
        self.keys[bucket as usize]..self.keys[bucket as usize + 1]
    }
}
