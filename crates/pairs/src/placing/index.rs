//! A distributed hash table from a third of the k-mers of the anchors to their positions.
//!
//! The key is a k-mer's [`fingerprint`], whose high bits choose the node, and there one of several [`Table`]s. Lookups are
//! batched: one shuffle takes the [questions](super::questions) to the nodes, and a second takes the answers back to the
//! task that asked. If the tables would not fit in memory, it is a [`PackedIndex`].

use std::cell::RefCell;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Later, Result, Team};
use thresh_graph::{Contigs, UnitigGraph};
use thresh_pool::{Priority, SpillCell};
use thresh_rules::pairs::mate_pairs::SeedRules;
use thresh_rules::pairs::{FINGERPRINT_BITS, PairRules, Position};
use thresh_shuffle::{BucketId, BucketLayout, Inbox, StagingBuffer, all_to_all};

use super::entries::{EntryFormat, Routes, least_keys, most_keys};
use super::homes::{Homes, IndexMemo, Shape, Tables};
use super::packed_index::{LEAST_PASS_BYTES, Lookup, PackedIndex};
use super::questions::{Answers, Asked, Questions, answer};
use super::source::Source;
use super::table::Table;
use crate::bits::BitReader;
use crate::packed::{Streams, all_to_all_packed};
use crate::totals::Totals;

/// The tables of one band may take a byte for so many of the pool. An index of several bands is packed.
const POOL_PER_BAND_BYTE: u64 = 3;

/// One node's share of the index.
pub(crate) struct AnchorIndex<'a> {
    source: Source<'a>,
    built: Arc<Built>,
}

struct Built {
    homes: Arc<Homes>,
    content: Content,
}

/// All nodes have the same kind.
enum Content {
    Tables(Tables),
    Packed(PackedIndex),
}

/// How much the whole team asks of the index at one time. All nodes must have the same.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Demand {
    /// The most tasks that any node has.
    pub most_tasks: usize,
    /// About the number of questions of all nodes together. A wrong one costs only time.
    pub questions: u64,
}

impl Demand {
    /// Adds up those of all nodes, with the next reduction.
    pub fn of_team(team: &Team, tasks: usize, questions: usize) -> Later<Self> {
        let merge = |a: Self, b: Self| Self {
            most_tasks: a.most_tasks.max(b.most_tasks),
            questions: a.questions + b.questions,
        };
        team.reduce_later(Self { most_tasks: tasks, questions: questions as u64 }, merge)
    }
}

/// The index of a graph's anchors, which is built when it is first needed. A team that goes on from saved work may never need it.
pub(crate) struct LazyIndex<'a> {
    graph: &'a UnitigGraph,
    pub(super) rules: &'a PairRules,
    pub(super) totals: &'a Totals,
    memo: &'a IndexMemo,
    built: RefCell<Option<Arc<Built>>>,
}

impl<'a> LazyIndex<'a> {
    pub fn new(graph: &'a UnitigGraph, rules: &'a PairRules, totals: &'a Totals, memo: &'a IndexMemo) -> Self {
        Self { graph, rules, totals, memo, built: Default::default() }
    }

    /// The whole team must call this.
    pub fn get<const W: usize>(&self, team: &Team) -> Result<AnchorIndex<'a>> {
        let source = Source::anchors::<W>(self.graph, self.rules, self.totals);
        let built = self.built.take().map_or_else(|| Built::new(team, source, self.memo).map(Arc::new), Ok)?;
        Ok(AnchorIndex { source, built: self.built.borrow_mut().insert(built).clone() })
    }

    /// Drops the tables, those in the memo included.
    pub fn free(&self) {
        self.built.take();
        self.memo.clear();
    }
}

impl Built {
    /// Indexes the sequences of all nodes.
    fn new(team: &Team, source: Source, memo: &IndexMemo) -> Result<Self> {
        let (ids, position_bits) = (source.ids().total(), source.position_bits());
        assert!(ids <= Position::MOST_UNITIGS, "the graph has too many unitigs");
        // All nodes must have the same tables and bands, whatever their memory.
        let shares = team.shares();
        let [own_share, greatest] =
            [shares.all().nth(team.rank()), shares.all().max()].map(|it| u64::from(it.unwrap_or(1)));
        let limits = (team.pool().limit(), (team.pool().limit() / own_share).saturating_mul(greatest));
        let own = (source.own_entries(team)?, limits, memo.inventory(team.rank()));
        let (all_entries, (least_limit, for_greatest_share), kept) = team.all_reduce(own, |mut a, b| {
            b.2.into_iter().for_each(|(shape, tables)| a.2.entry(shape).or_default().extend(tables));
            (a.0 + b.0, (a.1.0.min(b.1.0), a.1.1.min(b.1.1)), a.2)
        })?;
        let node_keys = most_keys(&least_keys(team.size(), |key| shares.rank_of(key)));
        let bytes = Table::ENTRY_BYTES * ((u128::from(all_entries) * u128::from(node_keys)) >> FINGERPRINT_BITS) as u64;
        let band_bytes = (least_limit / POOL_PER_BAND_BYTE).max(LEAST_PASS_BYTES);
        // A small host has a small share, and must not keep the large ones from holding their tables.
        let bands =
            if bytes <= for_greatest_share / POOL_PER_BAND_BYTE { 1 } else { bytes.div_ceil(band_bytes).max(1) };
        let tables = bytes.div_ceil(Table::USUAL_BYTES.min(band_bytes / 4));
        let tables = tables.max(Table::least_tables(node_keys, position_bits)).next_multiple_of(bands);
        let mended = Homes::mended(kept, team.size(), band_bytes as f64 / (Table::ENTRY_BYTES * all_entries) as f64);
        let (shape, bands) =
            (Shape { shares: shares.all().collect(), tables_per_share: tables as u32 }, bands as usize);
        let homes = Arc::new(mended.filter(|_| bands == 1).unwrap_or_else(|| Homes::new(shape)));
        let kept = memo.retain(&homes, team.rank());

        // Any node of a mended index may be sent any key.
        let (starts, own) = match homes.is_mended() {
            true => (least_keys(1, |_| 0), 0),
            false => (least_keys(team.size() * bands, |key| homes.run_of(key, bands)), team.rank() * bands),
        };
        let format = EntryFormat::new(ids, team.size() * bands, most_keys(&starts));
        if bands > 1 {
            let (least_keys, whole) = (starts[own..][..bands].to_vec(), Mutex::default());
            let packed = PackedIndex { least_keys, format, entries: all_entries, least_pool: least_limit, whole };
            return Ok(Self { homes, content: Content::Packed(packed) });
        }

        let (new, owners, least_key) = (homes.new_tables(team.rank()), homes.clone(), starts[own]);
        let mut places = vec![0_u32; homes.tables()];
        (0..).zip(&new).for_each(|(place, &table)| places[table] = place);
        let entries = all_to_all_packed(
            team,
            source.buckets(),
            |bucket, streams: &mut Streams| {
                source.send(bucket, Routes { format, homes: &homes, bands, filter: None }, streams)
            },
            new.len(),
            #[inline(always)]
            move |bits: &mut BitReader, buffer: &mut StagingBuffer| {
                let entry = format.take(bits, least_key).unpack();
                buffer.append_short(places[owners.table_of(entry.key)] as usize, 2, |room| *room = entry.words())
            },
        )?;
        source.totals.indexed_kmers.came_out(entries.words() / 2);
        let built = team.map((0..new.len()).collect(), |table| {
            Ok(SpillCell::with_priority(source.table(&entries, table)?, Priority::Low, team.pool())?)
        })?;
        let tables = Tables::from_iter(kept.into_iter().chain(new.into_iter().zip(built.into_iter().map(Arc::new))));
        memo.keep(homes.shape.clone(), tables.clone());
        Ok(Self { homes, content: Content::Tables(tables) })
    }
}

impl<'a> AnchorIndex<'a> {
    /// Indexes the seeds that occur once in the contigs of all nodes.
    pub fn of_contigs<const W: usize>(
        team: &Team,
        contigs: &'a Contigs,
        seeds: SeedRules,
        totals: &'a Totals,
    ) -> Result<Self> {
        let source = Source::contigs::<W>(contigs, seeds, totals);
        Ok(Self { source, built: Arc::new(Built::new(team, source, &IndexMemo::default())?) })
    }

    /// Runs a task for each item on this node, which asks about some k-mers. Gives what each task has returned, and the
    /// replies.
    pub fn look_up<I: Send, N: Send>(
        &self,
        team: &Team,
        items: Vec<I>,
        Demand { most_tasks, questions: words }: Demand,
        ask: impl Fn(I, &mut Questions) -> Result<N> + Sync,
    ) -> Result<(Vec<N>, Replies)> {
        // A question or an answer takes about a word.
        let Built { homes, content } = &*self.built;
        let bands = if let Content::Packed(packed) = content { packed.least_keys.len() } else { 1 };
        let askers = BucketLayout::with_buckets(team, most_tasks).with_volume(team, words);
        let buckets_per_band = BucketLayout::for_words(team, words).buckets_per_node.div_ceil(bands);
        let owners = BucketLayout::with_buckets(team, buckets_per_band * bands).with_volume(team, words);
        let (asked, inbox) =
            all_to_all(team, owners, items.into_iter().enumerate().collect(), |(task, item), outbox| {
                let mut questions = Questions::default();
                let notes = ask(item, &mut questions)?;
                // Any bucket of the right band will do, since a node answers from all tables of a band at once.
                let bucket = (team.rank() * most_tasks + task) % buckets_per_band;
                let asked = questions.send(
                    team.pool(),
                    homes.run_of(u64::MAX, bands) + 1,
                    |key| homes.run_of(key, bands),
                    askers.bucket_id(team.rank(), task),
                    |keys, run| outbox.send((homes.band_of(keys) * buckets_per_band + bucket) as BucketId, &run),
                )?;
                Ok((notes, Mutex::new(Some(asked))))
            })?;
        let (notes, asked) = asked.into_iter().unzip();

        // A question takes half a word.
        let team_questions = 2 * inbox.team_words();
        let inboxes = match content {
            Content::Tables(tables) => vec![self.answer_from_tables(team, tables, &inbox, askers)?],
            Content::Packed(index) => {
                Lookup { team, index, homes, source: self.source, questions: &inbox, askers }.run(team_questions)?
            }
        };
        Ok((notes, Replies { team_questions, position_bits: self.source.position_bits(), asked, inboxes }))
    }

    fn answer_from_tables(&self, team: &Team, own: &Tables, questions: &Inbox, askers: BucketLayout) -> Result<Inbox> {
        let loaded = team.map(own.iter().collect(), |(&number, table)| Ok((number, table.read()?)))?;
        let homes = &*self.built.homes;
        let mut tables = vec![Table::EMPTY; homes.tables()];
        loaded.iter().for_each(|(number, table)| tables[*number] = table.lines());
        let (_, replies) = all_to_all(team, askers, questions.non_empty(), |bucket, outbox| {
            questions
                .buckets()
                .drain(bucket, |runs| answer(runs, (homes, &tables), self.source.position_bits(), outbox))
        })?;
        Ok(replies)
    }
}

/// The replies to one node's tasks.
pub(crate) struct Replies {
    /// About the number of questions that all nodes have asked.
    pub team_questions: u64,
    position_bits: u32,
    asked: Vec<Mutex<Option<Asked>>>,
    /// One for each pass, with a bucket for each task.
    inboxes: Vec<Inbox>,
}

impl Replies {
    /// Takes out the answers to the task with this number.
    pub fn take(&self, task: usize) -> Result<Answers> {
        let asked = self.asked[task].lock().take().expect("the answers of a task are taken once");
        let buckets = self.inboxes.iter().map(|inbox| inbox.take(task)).collect::<Result<Vec<_>>>()?;
        asked.answers(buckets.iter().flat_map(|bucket| bucket.records()), self.position_bits)
    }
}
