//! A distributed hash table from a third of the k-mers of the anchors to their positions.
//!
//! The key is a k-mer's [`fingerprint`], whose high bits choose the node, and there one of several [`Table`]s. Lookups are
//! batched: one shuffle takes the [questions](super::questions) to the nodes, and a second takes the answers back to the
//! task that asked. If the tables would not fit in memory, a node keeps its entries packed in [`Parts`], and answers in
//! several passes, each with the questions for some of those.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_dna::Instructions;
use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, IdRanges, Unitig, UnitigGraph};
use thresh_pool::{Priority, SpillCell};
use thresh_rules::pairs::mate_pairs::SeedRules;
use thresh_rules::pairs::{FINGERPRINT_BITS, PairRules, Position};
use thresh_shuffle::{BucketId, BucketLayout, Inbox, Outbox, Record, RecordBuckets, Stage, Staging, Word, all_to_all};

use super::entries::{Entries, EntryFormat, least_keys, most_keys};
use super::homes::{Homes, IndexMemo, Shape, Tables};
use super::parts::{Collector, KeyFilter, Parts};
use super::questions::{Answers, Asked, QuestionRun, Questions, ReplyRun};
use super::table::{Line, Table, look_up_all};
use crate::bits::BitReader;
use crate::packed::{Streams, all_to_all_packed, send_packed};
use crate::totals::Totals;

/// However small the pool is, the tables of one part may take this much, since a pass is a step of the whole team.
const LEAST_PART_BYTES: u64 = 16 << 10;
/// The tables of one part may take a byte for so many of the pool.
const POOL_PER_PART_BYTE: u64 = 3;
/// A pass takes several parts if it then needs no more than a byte for so many. What it needs evicts other data at each lookup.
const POOL_PER_PASS_BYTE: u64 = 8;

/// Makes a table of the entries in a bucket, whose positions have so many bits.
type MakeTable = fn(&RecordBuckets, usize, u32) -> Result<Table>;

/// One node's part of the index.
pub(crate) struct AnchorIndex {
    homes: Arc<Homes>,
    position_bits: u32,
    content: Content,
}

/// All nodes have the same kind, and as many parts.
enum Content {
    Tables(Tables),
    Packed {
        parts: Parts,
        make_table: MakeTable,
        /// Those of all nodes.
        entries: u64,
        pass_bytes: u64,
    },
}

/// How much the whole team asks of the index at one time. All nodes must have the same.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// The most tasks that any node has.
    pub most_tasks: usize,
    /// About the number of questions of all nodes together. A wrong one costs only time.
    pub questions: u64,
}

impl Demand {
    /// Adds up those of all nodes, which takes one reduction.
    pub fn of_team(team: &Team, tasks: usize, questions: usize) -> Result<Self> {
        let (most_tasks, questions) = team.all_reduce((tasks, questions as u64), |a, b| (a.0.max(b.0), a.1 + b.1))?;
        Ok(Self { most_tasks, questions })
    }
}

/// The index of a graph's anchors, which is built when it is first needed. A team that goes on from saved work may never need it.
pub(crate) struct LazyIndex<'a> {
    graph: &'a UnitigGraph,
    pub(super) rules: &'a PairRules,
    pub(super) totals: &'a Totals,
    memo: &'a IndexMemo,
    built: RefCell<Option<Rc<AnchorIndex>>>,
}

impl<'a> LazyIndex<'a> {
    pub fn new(graph: &'a UnitigGraph, rules: &'a PairRules, totals: &'a Totals, memo: &'a IndexMemo) -> Self {
        Self { graph, rules, totals, memo, built: Default::default() }
    }

    /// The whole team must call this.
    pub fn get<const W: usize>(&self, team: &Team) -> Result<Rc<AnchorIndex>> {
        let index = self.built.take().map_or_else(|| AnchorIndex::build::<W>(team, self).map(Rc::new), Ok)?;
        Ok(self.built.borrow_mut().insert(index).clone())
    }

    /// Drops the tables, those in the memo included.
    pub fn free(&self) {
        self.built.take();
        self.memo.clear();
    }
}

impl AnchorIndex {
    /// Indexes the k-mers of the anchors on all nodes.
    fn build<const W: usize>(team: &Team, &LazyIndex { graph, rules, totals, memo, .. }: &LazyIndex) -> Result<Self> {
        let is_anchor = |unitig: &Unitig| rules.is_anchor(unitig.corrected(rules));
        let entries = team.map(graph.buckets(), |bucket| {
            let indexed = |anchor: Unitig| Position::indexed(anchor.coverage(rules.k).kmers) as usize;
            Ok(graph.bucket(bucket)?.iter().filter(is_anchor).map(indexed).sum::<usize>())
        })?;
        Self::of_entries::<W>(
            team,
            graph.ids(),
            rules.k,
            entries.iter().sum(),
            Table::of,
            (totals, memo),
            |bucket, entries| {
                graph.bucket(bucket)?.iter().filter(is_anchor).try_for_each(|anchor| {
                    let coverage = anchor.corrected(rules);
                    let depth = rules.depth(coverage);
                    entries.add(anchor.sequence, |at| {
                        Position::new(anchor.id, depth, at as u64, coverage.kmers)
                            .map(|it| it.with_alleles(coverage.has_alleles))
                    })
                })
            },
        )
    }

    /// Indexes the seeds that occur once in the contigs of all nodes.
    pub fn of_contigs<const W: usize>(
        team: &Team,
        contigs: &Contigs,
        seeds: &SeedRules,
        totals: &Totals,
    ) -> Result<Self> {
        let bases = team.map((0..contigs.chunks()).collect(), |chunk| {
            let mut bases = 0;
            contigs.for_each(chunk, |_, contig| bases += contig.sequence.len()).map(|()| bases)
        })?;
        Self::of_entries::<W>(
            team,
            contigs.names(),
            seeds.len,
            bases.iter().sum::<usize>() / 3,
            Table::of_unique,
            (totals, &IndexMemo::default()),
            |chunk, entries| {
                contigs.try_for_each(chunk, |name, contig| {
                    let position = seeds.positions(name, contig.sequence.len(), contig.total_count, contig.visits());
                    contig
                        .sequence
                        .for_each_window(seeds.len, |start, window| entries.add(window, |at| position(start + at)))
                })
            },
        )
    }

    /// Indexes the k-mers of sequences that have these `ids`. `add` adds those of one bucket, and this node has about `own_entries` in all.
    fn of_entries<const W: usize>(
        team: &Team,
        ids: &IdRanges,
        k: usize,
        own_entries: usize,
        make_table: MakeTable,
        (totals, memo): (&Totals, &IndexMemo),
        add: impl Fn(usize, &mut Entries<W>) -> Result<()> + Sync,
    ) -> Result<Self> {
        assert!(ids.total() <= Position::MOST_UNITIGS, "the graph has too many unitigs");
        let position_bits = Position::bits(ids.total());
        // All nodes must have the same tables and parts, whatever their memory.
        let own = (own_entries as u64, team.pool().limit(), memo.inventory(team.rank()));
        let (all_entries, least_limit, kept) = team.all_reduce(own, |mut a, b| {
            b.2.into_iter().for_each(|(shape, tables)| a.2.entry(shape).or_default().extend(tables));
            (a.0 + b.0, a.1.min(b.1), a.2)
        })?;
        let shares = team.shares();
        let node_keys = most_keys(&least_keys(team.size(), |key| shares.rank_of(key)));
        let bytes = Table::ENTRY_BYTES * ((u128::from(all_entries) * u128::from(node_keys)) >> FINGERPRINT_BITS) as u64;
        let part_bytes = (least_limit / POOL_PER_PART_BYTE).max(LEAST_PART_BYTES);
        let parts = bytes.div_ceil(part_bytes).max(1);
        let tables = bytes.div_ceil(Table::USUAL_BYTES.min(part_bytes / 4));
        let tables = tables.max(Table::least_tables(node_keys, position_bits)).next_multiple_of(parts);
        let mended = Homes::mended(kept, team.size(), part_bytes as f64 / (Table::ENTRY_BYTES * all_entries) as f64);
        let (shape, parts) =
            (Shape { shares: shares.all().collect(), tables_per_share: tables as u32 }, parts as usize);
        let homes = Arc::new(mended.filter(|_| parts == 1).unwrap_or_else(|| Homes::new(shape)));
        let kept = memo.retain(&homes, team.rank());

        // Any node of a mended index may be sent any key.
        let (starts, own) = match homes.is_mended() {
            true => (least_keys(1, |_| 0), 0),
            false => (least_keys(team.size() * parts, |key| homes.run_of(key, parts)), team.rank() * parts),
        };
        let format = EntryFormat::new(ids.total(), team.size() * parts, most_keys(&starts));
        let buckets = Vec::from_iter(0..ids.local_buckets());
        let send_entries = |bucket, streams: &mut Streams| {
            let mut entries = Entries::new(k, format, (&homes, parts), streams);
            add(bucket, &mut entries)?;
            entries.finish().map(|sent| totals.indexed_kmers.went_in(sent))
        };
        if parts > 1 {
            let collector = Arc::new(Collector::new(parts, team.pool())?);
            send_packed(team, buckets, parts, send_entries, collector.clone())?;
            let (parts, entries) = collector.finish(format, &starts[own..])?;
            totals.indexed_kmers.came_out(entries);
            let pass_bytes = (least_limit / POOL_PER_PASS_BYTE).max(LEAST_PART_BYTES);
            let content = Content::Packed { parts, make_table, entries: all_entries, pass_bytes };
            return Ok(Self { homes, position_bits, content });
        }

        let (new, owners, least_key) = (homes.new_tables(team.rank()), homes.clone(), starts[own]);
        let mut places = vec![0_u32; homes.tables()];
        (0..).zip(&new).for_each(|(place, &table)| places[table] = place);
        let entries = all_to_all_packed(
            team,
            buckets,
            send_entries,
            new.len(),
            #[inline(always)]
            move |bits: &mut BitReader, stage: &mut Stage| {
                let entry = format.take(bits, least_key).unpack();
                stage.append_short(places[owners.table_of(entry.key)] as usize, 2, |room| *room = entry.words())
            },
        )?;
        totals.indexed_kmers.came_out(entries.words() / 2);
        let built = team.map((0..new.len()).collect(), |table| {
            Ok(SpillCell::with_priority(make_table(&entries, table, position_bits)?, Priority::Low, team.pool())?)
        })?;
        let tables = Tables::from_iter(kept.into_iter().chain(new.into_iter().zip(built.into_iter().map(Arc::new))));
        memo.keep(homes.shape.clone(), tables.clone());
        Ok(Self { homes, position_bits, content: Content::Tables(tables) })
    }

    fn parts(&self) -> usize {
        match &self.content {
            Content::Tables(_) => 1,
            Content::Packed { parts, .. } => parts.count(),
        }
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
        let parts = self.parts();
        let askers = BucketLayout::with_buckets(team, most_tasks).with_volume(team, words);
        let buckets_per_part = BucketLayout::for_words(team, words).buckets_per_node.div_ceil(parts);
        let owners = BucketLayout::with_buckets(team, buckets_per_part * parts).with_volume(team, words);
        let (asked, inbox) =
            all_to_all(team, owners, items.into_iter().enumerate().collect(), |(task, item), outbox| {
                let mut questions = Questions::default();
                let notes = ask(item, &mut questions)?;
                // Any bucket of the right part will do, since a node answers from all tables of a part at once.
                let bucket = (team.rank() * most_tasks + task) % buckets_per_part;
                let asked = questions.send(
                    team.pool(),
                    self.homes.run_of(u64::MAX, parts) + 1,
                    |key| self.homes.run_of(key, parts),
                    askers.bucket_id(team.rank(), task),
                    |keys, run| outbox.send((self.homes.part_of(keys) * buckets_per_part + bucket) as BucketId, &run),
                )?;
                Ok((notes, Mutex::new(Some(asked))))
            })?;
        let (notes, asked) = asked.into_iter().unzip();

        // A question takes half a word.
        let team_questions = 2 * inbox.team_words();
        let inboxes = match &self.content {
            Content::Tables(tables) => vec![self.answer_from_tables(team, tables, &inbox, askers)?],
            &Content::Packed { entries, pass_bytes, .. } => {
                // A question takes its own room and that in the filter, and may find an entry.
                let found = entries.min(team_questions + entries / 50);
                let bytes = (4 + KeyFilter::KEY_BYTES) * team_questions + Table::ENTRY_BYTES * found;
                let passes = (bytes / team.size() as u64).div_ceil(pass_bytes).clamp(1, parts as u64) as usize;
                let own = |pass: usize| pass * parts / passes..(pass + 1) * parts / passes;
                (0..passes)
                    .map(|pass| self.answer_from_parts(team, own(pass), &inbox, askers))
                    .collect::<Result<_>>()?
            }
        };
        Ok((notes, Replies { team_questions, position_bits: self.position_bits, asked, inboxes }))
    }

    fn answer_from_tables(&self, team: &Team, own: &Tables, questions: &Inbox, askers: BucketLayout) -> Result<Inbox> {
        let loaded = team.map(own.iter().collect(), |(&number, table)| Ok((number, table.read()?)))?;
        let mut tables = vec![Table::EMPTY; self.homes.tables()];
        loaded.iter().for_each(|(number, table)| tables[*number] = table.lines());
        let (_, replies) = all_to_all(team, askers, questions.non_empty(), |bucket, outbox| {
            questions.buckets().drain(bucket, |runs| self.answer(runs, &tables, outbox))
        })?;
        Ok(replies)
    }

    /// Answers the questions about some parts of a packed index.
    fn answer_from_parts(&self, team: &Team, own: Range<usize>, inbox: &Inbox, askers: BucketLayout) -> Result<Inbox> {
        let Content::Packed { parts, make_table, .. } = &self.content else { unreachable!("only that has parts") };
        let share_of = |all: usize| own.start * all / parts.count()..own.end * all / parts.count();
        let questions = team.map(share_of(inbox.buckets().count()).collect(), |bucket| inbox.take(bucket))?;
        let keys = questions.iter().flat_map(|bucket| bucket.records()).map(|run: QuestionRun| run.keys as usize).sum();
        let filter = KeyFilter::new(keys, team.pool())?;
        team.map(questions.iter().collect(), |bucket| {
            let mut keys = Vec::new();
            Instructions::best().run(
                #[inline(always)]
                || {
                    for runs in bucket.slices() {
                        keys.clear();
                        QuestionRun::read_all(runs).for_each(|run| run.unpack(&mut keys));
                        filter.add_all(&keys);
                    }
                },
            );
            Ok(())
        })?;

        let tables_per_node = self.homes.shape.tables_per_share as usize;
        let numbers = share_of(tables_per_node);
        let first = team.rank() * tables_per_node + numbers.start;
        let entries = Arc::new(RecordBuckets::new(numbers.len(), team.pool()));
        if keys > 0 {
            let staging = Staging::new(entries.clone());
            parts.select(team, own.clone(), &filter, &staging, |key| self.homes.table_of(key) - first)?;
        }
        drop(filter);
        let built = team.map((0..numbers.len()).collect(), |bucket| {
            let table = make_table(&entries, bucket, self.position_bits)?;
            Ok((team.pool().reserve(size_of_val(table.lines()))?, table))
        })?;
        let mut tables = vec![Table::EMPTY; self.homes.tables()];
        tables[first..].iter_mut().zip(&built).for_each(|(lines, (_, table))| *lines = table.lines());
        let (_, replies) = all_to_all(team, askers, questions, |bucket, outbox| {
            bucket.slices().try_for_each(|runs| self.answer(runs, &tables, outbox))
        })?;
        Ok(replies)
    }

    /// Replies to some runs of questions. The tables that belong to another pass are given as empty ones.
    fn answer(&self, runs: &[Word], tables: &[&[Line]], outbox: &mut Outbox) -> Result<()> {
        let (mut reply, mut words) = (Vec::new(), Vec::new());
        Instructions::best().run(
            #[inline(always)]
            || {
                for run in QuestionRun::read_all(runs) {
                    run.unpack(&mut words);
                }
                look_up_all(&mut words, self.position_bits, |key| tables[self.homes.table_of(key)]);
                let mut positions = &mut words[..];
                for run in QuestionRun::read_all(runs) {
                    let own = positions.split_off_mut(..run.keys as usize).expect("each key has its answer");
                    ReplyRun::pack(own, self.position_bits, &mut reply);
                    outbox.send(run.reply_to, &run.reply(&reply))?;
                }
                Ok(())
            },
        )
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
