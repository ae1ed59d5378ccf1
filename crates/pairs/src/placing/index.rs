//! A distributed hash table from a third of the k-mers of the anchors to their positions.
//!
//! The key is a k-mer's [`fingerprint`], whose high bits choose the node, and there one of several [`Table`]s. Lookups are
//! batched: one shuffle takes the [questions](super::questions) to the nodes, and a second takes the answers back to the
//! task that asked. A node whose tables do not fit in memory together answers in several passes, each with some of them
//! and with the questions for those.

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Shares, Team};
use thresh_graph::shuffle::{BucketId, BucketLayout, Inbox, Outbox, Record, RecordBuckets, Word, all_to_all, total};
use thresh_graph::{Contigs, IdRanges, Sequence, Unitig, UnitigEnd, UnitigGraph};
use thresh_pool::SpillCell;
use thresh_rules::pairs::mate_pairs::SeedRules;
use thresh_rules::pairs::{FINGERPRINT_BITS, PairRules, Position};

use super::fingerprints::{Fingerprints, Question};
use super::questions::{Answers, Asked, QuestionRun, Questions, ReplyRun};
use super::syncmers::Syncmers;
use super::table::{Bin, Bins, Candidates, Entry, Table};
use crate::bits::{BitReader, BitWriter, width_of};
use crate::packed::{Streams, all_to_all_packed};
use crate::totals::Totals;

/// However small the pool is, the tables of one pass may take this much, since each pass is a step of the whole team.
const LEAST_PASS_BYTES: u64 = 16 << 10;
/// The bits that the distance from an end of an anchor takes.
const DISTANCE_BITS: u32 = Position::FAR.ilog2() + 1;
/// The number of questions whose entries are fetched from memory together.
const QUESTIONS_AT_ONCE: usize = 32;

/// One node's part of the index.
pub(crate) struct AnchorIndex {
    shares: Arc<Shares>,
    position_bits: u32,
    tables: Vec<SpillCell<Table>>,
    /// The number of passes in which questions are answered. It is the same on all nodes.
    passes: usize,
}

impl AnchorIndex {
    /// Indexes the k-mers of the anchors on all nodes.
    pub fn build<const W: usize>(team: &Team, graph: &UnitigGraph, rules: &PairRules, totals: &Totals) -> Result<Self> {
        let is_anchor = |unitig: &Unitig| rules.is_anchor(unitig.corrected(rules));
        let entries = team.map(graph.buckets(), |bucket| {
            let indexed = |anchor: Unitig| Position::indexed(anchor.coverage(rules.k).kmers) as usize;
            Ok(graph.bucket(bucket)?.iter().filter(is_anchor).map(indexed).sum::<usize>())
        })?;
        Self::of_entries(team, graph.ids(), entries.iter().sum(), Table::of, totals, |bucket, entries| {
            graph.bucket(bucket)?.iter().filter(is_anchor).try_for_each(|anchor| {
                let coverage = anchor.corrected(rules);
                let depth = rules.depth(coverage);
                entries.add::<W>(anchor.sequence, rules.k, |at| {
                    Position::new(anchor.id, depth, at as u64, coverage.kmers)
                        .map(|it| it.with_alleles(coverage.has_alleles))
                })
            })
        })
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
        Self::of_entries(
            team,
            contigs.names(),
            bases.iter().sum::<usize>() / 3,
            Table::of_unique,
            totals,
            |chunk, entries| {
                contigs.try_for_each(chunk, |name, contig| {
                    let position = seeds.positions(name, contig.sequence.len(), contig.total_count, contig.visits());
                    entries.add::<W>(contig.sequence, seeds.len, position)
                })
            },
        )
    }

    /// Indexes sequences that have these `ids`. `add` adds those of one bucket, and this node has about `own_entries` in all.
    fn of_entries(
        team: &Team,
        ids: &IdRanges,
        own_entries: usize,
        make_table: fn(&RecordBuckets, usize) -> Result<Table>,
        totals: &Totals,
        add: impl Fn(usize, &mut Entries) -> Result<()> + Sync,
    ) -> Result<Self> {
        assert!(ids.total() <= Position::MOST_UNITIGS, "the graph has too many unitigs");
        let (shares, position_bits, id_bits) = (team.shares(), Position::bits(ids.total()), width_of(ids.total()));
        let bytes = Table::ENTRY_BYTES * total(team, own_entries)? / team.size() as u64;
        let pass_bytes = (team.pool().limit() / 3).max(LEAST_PASS_BYTES);
        let table_bytes = Table::USUAL_BYTES.min(pass_bytes / 4);
        let (tables, owners) = (bytes.div_ceil(table_bytes).max(1) as u32, shares.clone());

        let send_entries = |bucket, streams: &mut Streams| {
            let mut entries =
                Entries { streams, shares: &shares, id_bits, starts: Vec::new(), found: Default::default(), sent: 0 };
            add(bucket, &mut entries).map(|()| totals.indexed_kmers.went_in(entries.sent))
        };
        let unpack = move |bits: &mut BitReader, out: &mut Vec<Word>| {
            let entry = unpack_entry(id_bits, bits);
            entry.write(out);
            owners.locate(entry.key, tables).1 as usize
        };
        let entries =
            all_to_all_packed(team, (0..ids.local_buckets()).collect(), send_entries, tables as usize, unpack)?;

        let own_entries = entries.words() / 2;
        totals.indexed_kmers.came_out(own_entries);
        let passes = (Table::ENTRY_BYTES * own_entries as u64).div_ceil(pass_bytes);
        let passes = team.all_reduce(passes.clamp(1, tables.into()) as usize, usize::max)?;
        let table = |table| Ok(SpillCell::new(make_table(&entries, table)?, team.pool())?);
        Ok(Self { shares, position_bits, tables: team.map((0..tables as usize).collect(), table)?, passes })
    }

    /// Runs a task for each item on this node, which asks about some k-mers. Gives what each task has returned, and the
    /// replies. `questions` is about the number that this node asks in all.
    pub fn look_up<I: Send, N: Send>(
        &self,
        team: &Team,
        items: Vec<I>,
        questions: usize,
        ask: impl Fn(I, &mut Questions) -> Result<N> + Sync,
    ) -> Result<(Vec<N>, Replies)> {
        // A question or an answer takes about a word.
        let (most_tasks, words) = team.all_reduce((items.len(), questions as u64), |a, b| (a.0.max(b.0), a.1 + b.1))?;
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
                    team.size() * self.passes,
                    |key| self.pass_among_all(key),
                    askers.bucket_id(team.rank(), task),
                    |pass, run| outbox.send((pass * buckets_per_pass + bucket) as BucketId, &run),
                )?;
                Ok((notes, Mutex::new(Some(asked))))
            })?;
        let (notes, asked) = asked.into_iter().unzip();

        let mut inboxes = Vec::new();
        for pass in 0..self.passes {
            let [first, end] = [pass, pass + 1].map(|pass| (pass * self.tables.len()).div_ceil(self.passes));
            let loaded = team.map(self.tables[first..end].iter().collect(), |table| Ok(table.read()?))?;
            let mut tables = vec![Bins::EMPTY; self.tables.len()];
            tables[first..end].iter_mut().zip(&loaded).for_each(|(bins, table)| *bins = table.bins());
            let buckets = inbox.non_empty().into_iter().filter(|bucket| bucket / buckets_per_pass == pass).collect();
            let (_, replies) = all_to_all(team, askers, buckets, |bucket, outbox| {
                inbox.buckets().drain(bucket, |runs| self.answer(runs, &tables, outbox))
            })?;
            inboxes.push(replies);
        }
        Ok((notes, Replies { team_questions: words, position_bits: self.position_bits, asked, inboxes }))
    }

    /// The pass that answers about a key, if those of all nodes are numbered in the order of their ranks.
    #[inline]
    fn pass_among_all(&self, key: u64) -> usize {
        if self.passes == 1 {
            return self.shares.rank_of(key);
        }
        let (rank, table) = self.shares.locate(key, self.tables.len() as u32);
        rank * self.passes + table as usize * self.passes / self.tables.len()
    }

    /// Replies to some runs of questions. The tables that belong to another pass are given as empty ones.
    fn answer(&self, runs: &[Word], tables: &[Bins], outbox: &mut Outbox) -> Result<()> {
        let (mut reply, mut bins, mut lookups) = (BitWriter::default(), Vec::new(), Vec::new());
        let bin = |key| tables[self.shares.locate(key, tables.len() as u32).1 as usize].bin(key);
        for run in QuestionRun::read_all(runs) {
            let mut keys = run.keys();
            // Two groups of questions are under way, one a step ahead of the other.
            while keys.len() + bins.len() + lookups.len() > 0 {
                let answer = |it: Candidates| ReplyRun::put(&mut reply, it.position(), self.position_bits);
                lookups.drain(..).for_each(answer);
                lookups.extend(bins.drain(..).map(Bin::candidates));
                bins.extend(keys.by_ref().take(QUESTIONS_AT_ONCE).map(bin));
            }
            outbox.send(run.reply_to, &run.reply(reply.words()))?;
            reply.clear();
        }
        Ok(())
    }
}

/// Sends the entries of one task to their owners.
struct Entries<'a, 'b> {
    streams: &'a mut Streams<'b>,
    shares: &'a Shares,
    id_bits: u32,
    /// Room for the starts of one sequence's k-mers.
    starts: Vec<usize>,
    /// Room for their positions and their fingerprints.
    found: (Vec<Position>, Vec<Question>),
    sent: usize,
}

impl Entries<'_, '_> {
    /// Adds the indexed k-mers of a sequence that have a `position`, which is given the base at which one starts.
    #[inline]
    fn add<const W: usize>(
        &mut self,
        sequence: Sequence,
        k: usize,
        position: impl Fn(usize) -> Option<Position>,
    ) -> Result<()> {
        Syncmers::get().find(sequence, k, &mut self.starts);
        let (positions, questions) = &mut self.found;
        let mut kmers = Fingerprints::<W>::new(k, questions);
        for (at, position) in self.starts.drain(..).filter_map(|at| Some((at, position(at)?))) {
            kmers.push(sequence.kmer(at, k));
            positions.push(position);
        }
        drop(kmers);
        for (position, question) in positions.drain(..).zip(questions.drain(..)) {
            let (key, is_lesser) = (question.key(), question.is_lesser());
            self.streams
                .send(self.shares.rank_of(key), |bits| pack_entry(key, is_lesser, position, self.id_bits, bits))?;
            self.sent += 1;
        }
        Ok(())
    }
}

/// Packs an entry, given its position on the anchor's own strand. What it says of the anchor as a whole is often the same as in
/// the entry before.
#[inline]
fn pack_entry(key: u64, is_lesser: bool, position: Position, id_bits: u32, bits: &mut BitWriter) {
    let Position { end, before, after, .. } = position;
    let anchor = (end.unitig() << u8::BITS | u64::from(position.anchor_byte())) << (DISTANCE_BITS + 1)
        | u64::from(before + after);
    bits.put_repeating(anchor, id_bits + u8::BITS + DISTANCE_BITS + 1);
    bits.put(key >> (64 - FINGERPRINT_BITS), FINGERPRINT_BITS);
    bits.put(u64::from(before) << 1 | u64::from(is_lesser), DISTANCE_BITS + 1);
}

#[inline]
fn unpack_entry(id_bits: u32, bits: &mut BitReader) -> Entry {
    let anchor = bits.take_repeating(id_bits + u8::BITS + DISTANCE_BITS + 1);
    let (both_distances, anchor) = (anchor % (2 << DISTANCE_BITS), anchor >> (DISTANCE_BITS + 1));
    let [_, end] = UnitigEnd::both(anchor >> u8::BITS);
    let (key, place) = (bits.take(FINGERPRINT_BITS) << (64 - FINGERPRINT_BITS), bits.take(DISTANCE_BITS + 1));
    let (before, is_lesser) = (place >> 1, place & 1 == 1);
    let position = Position::of_parts(end, [before as u16, (both_distances - before) as u16], anchor as u8);
    Entry { key, position: position.reversed_if(!is_lesser).to_word() }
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
