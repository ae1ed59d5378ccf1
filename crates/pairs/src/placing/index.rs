//! A distributed hash table from a third of the k-mers of the anchors to their positions.
//!
//! The key is a k-mer's [`fingerprint`], whose high bits choose the node, and there one of several [`Table`]s. Lookups are
//! batched: one shuffle takes the [questions](super::questions) to the nodes, and a second takes the answers back to the
//! task that asked. A node whose tables do not fit in memory together answers in several passes, each with some of them
//! and with the questions for those.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_dna::Instructions;
use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, IdRanges, Unitig, UnitigGraph};
use thresh_pool::{Priority, SpillCell};
use thresh_rules::pairs::mate_pairs::SeedRules;
use thresh_rules::pairs::{FINGERPRINT_BITS, PairRules, Position};
use thresh_shuffle::{BucketId, BucketLayout, Inbox, Outbox, Record, RecordBuckets, Stage, Word, all_to_all};

use super::entries::{Entries, EntryFormat};
use super::homes::{Homes, IndexMemo, Shape, Tables};
use super::questions::{Answers, Asked, QuestionRun, Questions, ReplyRun};
use super::table::{Line, Table, look_up_all};
use crate::bits::BitReader;
use crate::packed::{Streams, all_to_all_packed};
use crate::totals::Totals;

/// However small the pool is, the tables of one pass may take this much, since each pass is a step of the whole team.
const LEAST_PASS_BYTES: u64 = 16 << 10;
/// Passes are made smaller than they must be only while there are at most so many, and so many on all nodes together. A task sends
/// a run of questions to each of those, and short runs are costly.
const MOST_SMALL_PASSES: (usize, usize) = (16, 128);

/// One node's part of the index.
pub(crate) struct AnchorIndex {
    homes: Arc<Homes>,
    position_bits: u32,
    tables: Tables,
    /// The number of passes in which questions are answered. It is the same on all nodes.
    passes: usize,
    /// Whether the tables are too large for any to stay in memory from one lookup to the next.
    stays_on_disk: bool,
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
        make_table: fn(&RecordBuckets, usize, u32) -> Result<Table>,
        (totals, memo): (&Totals, &IndexMemo),
        add: impl Fn(usize, &mut Entries<W>) -> Result<()> + Sync,
    ) -> Result<Self> {
        assert!(ids.total() <= Position::MOST_UNITIGS, "the graph has too many unitigs");
        let position_bits = Position::bits(ids.total());
        let format = EntryFormat::new(team, ids.total());
        // All nodes must have the same tables and passes, whatever their memory.
        let own = (own_entries as u64, team.pool().limit(), memo.inventory(team.rank()));
        let (all_entries, least_limit, kept) = team.all_reduce(own, |mut a, b| {
            b.2.into_iter().for_each(|(shape, tables)| a.2.entry(shape).or_default().extend(tables));
            (a.0 + b.0, a.1.min(b.1), a.2)
        })?;
        let bytes =
            Table::ENTRY_BYTES * ((u128::from(all_entries) * u128::from(format.most_keys)) >> FINGERPRINT_BITS) as u64;
        let stays_on_disk = bytes > least_limit / 2;
        let pass_bytes = pass_bytes(bytes, least_limit, team.size(), stays_on_disk);
        let tables = bytes.div_ceil(Table::USUAL_BYTES.min(pass_bytes / 4));
        let tables = tables.max(Table::least_tables(format.most_keys, position_bits));
        let passes = bytes.div_ceil(pass_bytes).clamp(1, tables) as usize;
        let mended = Homes::mended(kept, team.size(), pass_bytes as f64 / (Table::ENTRY_BYTES * all_entries) as f64);
        let shape = Shape { shares: team.shares().all().collect(), tables_per_share: tables as u32 };
        let homes = Arc::new(mended.filter(|_| passes == 1).unwrap_or_else(|| Homes::new(shape)));
        let (mut tables, new) = (memo.retain(&homes, team.rank()), homes.new_tables(team.rank()));
        let (format, owners) = (if homes.is_mended() { format.with_whole_keys() } else { format }, homes.clone());
        let mut places = vec![0_u32; homes.tables()];
        (0..).zip(&new).for_each(|(place, &table)| places[table] = place);

        let send_entries = |bucket, streams: &mut Streams| {
            let mut entries = Entries::new(k, format, &homes, streams);
            add(bucket, &mut entries)?;
            entries.finish().map(|sent| totals.indexed_kmers.went_in(sent))
        };
        let entries = all_to_all_packed(
            team,
            (0..ids.local_buckets()).collect(),
            send_entries,
            new.len(),
            #[inline(always)]
            move |bits: &mut BitReader, stage: &mut Stage| {
                let entry = format.unpack(bits);
                let words = [entry.key.to_le_bytes(), entry.position.to_le_bytes()];
                stage.append_short(places[owners.table_of(entry.key)] as usize, words.len(), |room| *room = words)
            },
        )?;

        totals.indexed_kmers.came_out(entries.words() / 2);
        let table = |table| {
            let table = make_table(&entries, table, position_bits)?;
            Ok(match stays_on_disk {
                true => SpillCell::on_disk(&table, team.pool())?,
                false => SpillCell::with_priority(table, Priority::Low, team.pool())?,
            })
        };
        let built = team.map((0..new.len()).collect(), table)?;
        tables.extend(new.into_iter().zip(built.into_iter().map(Arc::new)));
        if passes == 1 {
            memo.keep(homes.shape.clone(), tables.clone());
        }
        Ok(Self { homes, position_bits, tables, passes, stays_on_disk })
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
        let askers = BucketLayout::with_buckets(team, most_tasks).with_volume(team, words);
        let buckets_per_pass = BucketLayout::for_words(team, words).buckets_per_node.div_ceil(self.passes);
        let owners = BucketLayout::with_buckets(team, buckets_per_pass * self.passes).with_volume(team, words);
        let (asked, inbox) =
            all_to_all(team, owners, items.into_iter().enumerate().collect(), |(task, item), outbox| {
                let mut questions = Questions::default();
                let notes = ask(item, &mut questions)?;
                // Any bucket of the right pass will do, since a node answers from all tables of a pass at once.
                let bucket = (team.rank() * most_tasks + task) % buckets_per_pass;
                let asked = questions.send(
                    team.pool(),
                    self.homes.run_of(u64::MAX, self.passes) + 1,
                    |key| self.homes.run_of(key, self.passes),
                    askers.bucket_id(team.rank(), task),
                    |keys, run| outbox.send((self.homes.pass_of(keys) * buckets_per_pass + bucket) as BucketId, &run),
                )?;
                Ok((notes, Mutex::new(Some(asked))))
            })?;
        let (notes, asked) = asked.into_iter().unzip();

        let mut inboxes = Vec::new();
        for pass in 0..self.passes {
            let [first, end] = [pass, pass + 1].map(|pass| (pass * self.tables.len()).div_ceil(self.passes));
            let loaded = team.map(self.tables.iter().take(end).skip(first).collect(), |(&number, table)| {
                Ok((number, if self.stays_on_disk { table.read_in_passing()? } else { table.read()? }))
            })?;
            let mut tables = vec![Table::EMPTY; self.homes.tables()];
            loaded.iter().for_each(|(number, table)| tables[*number] = table.lines());
            let buckets = inbox.non_empty().into_iter().filter(|bucket| bucket / buckets_per_pass == pass).collect();
            let (_, replies) = all_to_all(team, askers, buckets, |bucket, outbox| {
                inbox.buckets().drain(bucket, |runs| self.answer(runs, &tables, outbox))
            })?;
            inboxes.push(replies);
        }
        Ok((
            notes,
            Replies { team_questions: 2 * inbox.team_words(), position_bits: self.position_bits, asked, inboxes },
        ))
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

/// What the tables of one pass may take, if all have so many `bytes`. That is a third of the pool. But tables that come from disk
/// evict as much other data at each lookup, so they should take only a twelfth.
fn pass_bytes(bytes: u64, pool_bytes: u64, nodes: usize, stays_on_disk: bool) -> u64 {
    let most_passes = (MOST_SMALL_PASSES.1 / nodes).clamp(1, MOST_SMALL_PASSES.0) as u64;
    let wanted = if stays_on_disk { bytes.div_ceil(most_passes).max(pool_bytes / 12) } else { u64::MAX };
    wanted.min(pool_bytes / 3).max(LEAST_PASS_BYTES)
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
