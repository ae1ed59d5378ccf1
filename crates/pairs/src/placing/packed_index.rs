//! An index that is too large to be kept as tables.
//!
//! Its entries are kept packed, in [`Bands`]. A lookup goes through those in a few passes. Each notes its questions in a
//! [`KeyFilter`], and makes tables of only the entries that pass, which are a quarter of them at the most.
//!
//! The sequences take a third of the room of even those entries, and are there anyway. So if every node can hold a filter of all
//! questions, no entries are kept: those that pass are sent afresh. That holds for all lookups of a thin sample on one host, and for the
//! late and small ones of others.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_shuffle::{BucketLayout, Inbox, RecordBuckets, Staging, all_to_all};

use super::bands::{Bands, Collector};
use super::entries::{EntryFormat, Routes};
use super::filter::KeyFilter;
use super::homes::Homes;
use super::questions::{QuestionRun, answer};
use super::source::Source;
use super::table::Table;
use crate::packed::{Streams, send_packed};

/// A pass takes several bands if it then needs no more than a byte for so many of the pool. What it needs evicts other data.
const POOL_PER_PASS_BYTE: u64 = 8;
/// However small the pool is, a pass may need this much, since each is a step of the whole team.
pub(super) const LEAST_PASS_BYTES: u64 = 16 << 10;
/// A filter of all questions has a byte for each, unless it would then take more than one for so many of the pool.
const POOL_PER_FILTER_BYTE: u64 = 4;
/// With so many questions for each byte, it lets a sixth of the other entries pass.
const MOST_QUESTIONS_PER_FILTER_BYTE: u64 = 2;
/// The filter of one pass has so many for each.
const FILTER_BYTES: u64 = 2;

pub(super) struct PackedIndex {
    /// The least key of each of this node's bands. All nodes have as many.
    pub least_keys: Vec<u64>,
    pub format: EntryFormat,
    /// About the entries of all nodes, and the least of their pools.
    pub entries: u64,
    pub least_pool: u64,
    /// All of this node's entries, if the latest lookup has needed those.
    pub whole: Mutex<Option<Arc<Bands>>>,
}

/// One lookup in a packed index.
pub(super) struct Lookup<'a> {
    pub team: &'a Team,
    pub index: &'a PackedIndex,
    pub homes: &'a Homes,
    pub source: Source<'a>,
    /// It has as many buckets for each band.
    pub questions: &'a Inbox,
    /// The layout of the replies.
    pub askers: BucketLayout,
}

impl Lookup<'_> {
    /// Gives the replies of each pass, given about the number of `questions` on all nodes.
    pub fn run(&self, questions: u64) -> Result<Vec<Inbox>> {
        let Self { team, index: &PackedIndex { entries, least_pool, ref whole, .. }, .. } = *self;
        let earlier = whole.lock().take();
        let filter_bytes = questions.min(least_pool / POOL_PER_FILTER_BYTE);
        // Sending the filters must cost far less than reading all entries. Within a host it costs next to nothing.
        let sent_bytes = questions * if team.spans_hosts() { team.size() as u64 } else { 1 };
        let is_selected = questions <= MOST_QUESTIONS_PER_FILTER_BYTE * filter_bytes && sent_bytes <= entries;
        let own = if is_selected {
            drop(earlier);
            Arc::new(self.collect(Some(&self.filter_of_all(filter_bytes)?))?)
        } else {
            let all = earlier.map_or_else(|| self.collect(None).map(Arc::new), Ok)?;
            whole.lock().insert(all).clone()
        };
        // A question takes its own room and that in the filter, and may find an entry.
        let bytes = (4 + FILTER_BYTES) * questions + Table::ENTRY_BYTES * entries.min(questions + entries / 50);
        let (bands, pass_bytes) = (self.bands(), (least_pool / POOL_PER_PASS_BYTE).max(LEAST_PASS_BYTES));
        let passes = (bytes / team.size() as u64).div_ceil(pass_bytes).clamp(1, bands as u64) as usize;
        let is_filtered = is_selected && filter_bytes == questions;
        (0..passes)
            .map(|pass| self.answer(&own, is_filtered, pass * bands / passes..(pass + 1) * bands / passes))
            .collect()
    }

    fn bands(&self) -> usize {
        self.index.least_keys.len()
    }

    fn filter_of_all(&self, bytes: u64) -> Result<KeyFilter> {
        let (filter, buckets) = (KeyFilter::for_all_keys(bytes, self.team.pool())?, self.questions.buckets());
        self.team.map(buckets.non_empty(), |bucket| Ok(buckets.scan(bucket, |runs| filter.add_questions(runs))?))?;
        filter.unite(self.team).map(|()| filter)
    }

    /// Sends all entries to their owners, or those that pass a filter.
    fn collect(&self, filter: Option<&KeyFilter>) -> Result<Bands> {
        let Self { team, index: &PackedIndex { format, ref least_keys, .. }, homes, source, .. } = *self;
        let routes = Routes { format, homes, bands: self.bands(), filter };
        let collector = Arc::new(Collector::new(self.bands(), team.pool())?);
        let send = |bucket, streams: &mut Streams| source.send(bucket, routes, streams);
        send_packed(team, source.buckets(), self.bands(), send, collector.clone())?;
        let (bands, entries) = collector.finish(format, least_keys)?;
        source.totals.indexed_kmers.came_out(entries);
        Ok(bands)
    }

    /// Answers the questions about `some` of the bands. Those may have passed a filter of full size already.
    fn answer(&self, bands: &Bands, is_filtered: bool, some: Range<usize>) -> Result<Inbox> {
        let Self { team, homes, source, questions: inbox, .. } = *self;
        let share_of = |all: usize| some.start * all / self.bands()..some.end * all / self.bands();
        let questions = team.map(share_of(inbox.buckets().count()).collect(), |bucket| inbox.take(bucket))?;
        let keys: u64 = questions.iter().flat_map(|it| it.records()).map(|run: QuestionRun| u64::from(run.keys)).sum();
        let tables_per_node = homes.shape.tables_per_share as usize;
        let numbers = share_of(tables_per_node);
        let first = team.rank() * tables_per_node + numbers.start;
        let entries = Arc::new(RecordBuckets::new(numbers.len(), team.pool()));
        if keys > 0 {
            let filter =
                (!is_filtered).then(|| KeyFilter::for_some_keys(FILTER_BYTES * keys, team.pool())).transpose()?;
            if let Some(filter) = &filter {
                team.map(questions.iter().flat_map(|it| it.slices()).collect(), |runs| {
                    filter.add_questions(runs);
                    Ok(())
                })?;
            }
            let staging = Staging::new(entries.clone());
            bands.select(team, some.clone(), filter.as_ref(), &staging, |key| homes.table_of(key) - first)?;
        }
        let built = team.map((0..numbers.len()).collect(), |bucket| {
            let table = source.table(&entries, bucket)?;
            Ok((team.pool().reserve(size_of_val(table.lines()))?, table))
        })?;
        let mut tables = vec![Table::EMPTY; homes.tables()];
        tables[first..].iter_mut().zip(&built).for_each(|(lines, (_, table))| *lines = table.lines());
        let (_, replies) = all_to_all(team, self.askers, questions, |bucket, outbox| {
            bucket.slices().try_for_each(|runs| answer(runs, (homes, &tables), source.position_bits(), outbox))
        })?;
        Ok(replies)
    }
}
