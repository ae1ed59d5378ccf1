//! A distributed hash table from half of the k-mers of the anchors to their positions.
//!
//! The key is a k-mer's [`fingerprint`], whose high bits choose the bucket and so the node. Each bucket is a table with
//! open addressing, small enough for the cache. Lookups are batched: one shuffle takes the questions to the buckets, and
//! a second takes the answers back to the task that asked.

use thresh_dna::Kmer;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{
    Bucket, BucketId, BucketLayout, Inbox, Outbox, Record, RecordBuckets, Word, all_to_all, total,
};
use thresh_graph::{Sequence, Unitig, UnitigGraph};
use thresh_pool::SpillCell;
use thresh_rules::pairs::{PairRules, Position, fingerprint};

use crate::totals::Totals;

/// Stands for no position, in a slot of a table and in an answer.
const ABSENT: u64 = u64::MAX;
/// A task remembers this many of its recent questions. A satellite repeat can fill a large share of the reads, and
/// all questions about one of its k-mers would otherwise go to one node.
const RECENT_QUESTIONS: usize = 1 << 10;

/// One node's buckets of the index.
pub(crate) struct AnchorIndex<const W: usize> {
    k: usize,
    layout: BucketLayout,
    tables: Tables,
}

enum Tables {
    /// One for each bucket. Each slot is a fingerprint and the word of its position.
    Built(Vec<SpillCell<Vec<[u64; 2]>>>),
    /// The tables would not fit in memory, so the entries stay in the buckets where they arrived, and a table is built
    /// whenever it is needed. That costs less than writing the tables, which are half as large again, to disk.
    Entries(Inbox),
}

impl<const W: usize> AnchorIndex<W> {
    /// Indexes the k-mers of the anchors on all nodes.
    pub fn build(team: &Team, graph: &UnitigGraph, rules: &PairRules, totals: &Totals) -> Result<Self> {
        assert!(graph.ids().total() <= Position::MOST_UNITIGS, "the graph has too many unitigs");
        let k = rules.k;
        let is_anchor = |unitig: &Unitig| rules.is_anchor(unitig.corrected(rules));
        let entries = team.map(graph.buckets(), |bucket| {
            let indexed = |anchor: Unitig| Position::indexed(anchor.coverage(k).kmers) as usize;
            Ok(graph.bucket(bucket)?.iter().filter(is_anchor).map(indexed).sum::<usize>())
        })?;
        let layout = BucketLayout::for_words(team, total(team, entries.iter().sum())?);

        let (_, inbox) = all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
            let mut sent = 0;
            for anchor in graph.bucket(bucket)?.iter().filter(is_anchor) {
                let coverage = anchor.corrected(rules);
                let depth = rules.depth(coverage);
                for at in indexed_kmers(anchor.sequence, k) {
                    let Some(position) = Position::new(anchor.id, depth, at as u64, coverage.kmers) else { continue };
                    let kmer = anchor.sequence.kmer::<W>(at, k);
                    let (key, is_lesser) = fingerprint(kmer, kmer.reverse_complement(k));
                    outbox.send_by_hash(key, &[key, position.reversed_if(!is_lesser).to_word()])?;
                    sent += 1;
                }
            }
            totals.indexed_kmers.went_in(sent);
            Ok(())
        })?;
        totals.indexed_kmers.came_out(inbox.words() / 2);
        if 4 * (inbox.words() * size_of::<Word>()) as u64 > team.pool().limit() {
            return Ok(Self { k, layout, tables: Tables::Entries(inbox) });
        }
        let tables = Tables::Built(team.map(inbox.indices(), |bucket| {
            let table = table_of(inbox.buckets(), bucket)?;
            drop(inbox.take(bucket)?);
            Ok(SpillCell::new(table, team.pool())?)
        })?);
        Ok(Self { k, layout, tables })
    }

    /// Runs `tasks` tasks on this node. Each asks about some k-mers in `ask`, and is later given their positions, in
    /// the same order, in `answered`, together with whatever `ask` has returned. `questions` is about the number that this node asks in all.
    pub fn look_up<N: Send, T: Send>(
        &self,
        team: &Team,
        (tasks, questions): (usize, usize),
        ask: impl Fn(usize, &mut Questions<W>) -> Result<N> + Sync,
        answered: impl Fn(N, Answers) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let (most_tasks, words) = team.all_reduce((tasks, 2 * questions as u64), |a, b| (a.0.max(b.0), a.1 + b.1))?;
        let askers = BucketLayout::with_buckets(team, most_tasks).with_volume(team, words);
        let (asked, inbox) =
            all_to_all(team, self.layout.with_volume(team, words), (0..tasks).collect(), |task, outbox| {
                let (reply_to, recent) = (askers.bucket_id(team.rank(), task), vec![(0, u32::MAX); RECENT_QUESTIONS]);
                let mut questions = Questions { k: self.k, outbox, reply_to, recent, asked: Asked::default() };
                let notes = ask(task, &mut questions)?;
                Ok((questions.asked, notes))
            })?;
        let (_, replies) =
            all_to_all(team, askers, inbox.non_empty(), |bucket, outbox| self.answer(&inbox.take(bucket)?, outbox))?;

        team.map(asked.into_iter().enumerate().collect(), |(task, (Asked { count, repeated }, notes))| {
            let mut words = vec![ABSENT; count as usize];
            replies.take(task)?.records().for_each(|[number, position]: [u64; 2]| words[number as usize] = position);
            for (number, first) in repeated {
                let is_other_strand = (number ^ first) & 1 == 1;
                let position = position_of(words[first as usize / 2]);
                words[number as usize / 2] = position.map_or(ABSENT, |it| it.reversed_if(is_other_strand).to_word());
            }
            answered(notes, Answers(words))
        })
    }

    /// Replies to the questions that have an answer.
    fn answer(&self, questions: &Bucket, outbox: &mut Outbox) -> Result<()> {
        let table: &[[u64; 2]] = match &self.tables {
            Tables::Built(tables) => &tables[questions.index].read()?,
            Tables::Entries(inbox) => &table_of(inbox.buckets(), questions.index)?,
        };
        for [key, tag] in questions.records::<[u64; 2]>() {
            if let Some(position) = position_of(table[slot_of(table, key)][1]) {
                let (reply_to, number) = ((tag >> 32) as BucketId, tag as u32);
                outbox.send(reply_to, &[u64::from(number / 2), position.reversed_if(number % 2 == 1).to_word()])?;
            }
        }
        Ok(())
    }
}

/// Applies [`is_indexed`](thresh_rules::pairs::is_indexed) to up to 32 consecutive k-mers at once, given a word of their
/// first bases and one of their last. Bit `2 * i` of the result is set if k-mer `i` is indexed.
#[inline]
pub(crate) fn indexed_bits(first_bases: u64, last_bases: u64, kmers: usize) -> u64 {
    (first_bases ^ last_bases) & 0x5555_5555_5555_5555 >> (64 - 2 * kmers.min(32))
}

/// Where the indexed k-mers of a sequence start.
pub(crate) fn indexed_kmers(sequence: Sequence, k: usize) -> impl Iterator<Item = usize> {
    let kmers = (sequence.len() + 1).saturating_sub(k);
    (0..kmers).step_by(32).flat_map(move |start| {
        let [first, last] = [start, start + k - 1].map(|at| sequence.window(at as isize));
        let bits = std::iter::successors(Some(indexed_bits(first, last, kmers - start)), |&bits| {
            Some(bits & bits.wrapping_sub(1))
        });
        bits.take_while(|&bits| bits != 0).map(move |bits| start + bits.trailing_zeros() as usize / 2)
    })
}

fn table_of(entries: &RecordBuckets, bucket: usize) -> Result<Vec<[u64; 2]>> {
    // An entry is two words, so the table is two thirds full.
    let mut table = vec![[0, ABSENT]; entries.words_in(bucket) * 3 / 4 + 1];
    entries.scan(bucket, |records| {
        for [key, position] in <[u64; 2]>::read_all(records) {
            let slot = slot_of(&table, key);
            table[slot] = [key, position.min(table[slot][1])];
        }
    })?;
    Ok(table)
}

/// The slot that holds a key, or else the empty one where it belongs.
#[inline]
fn slot_of(table: &[[u64; 2]], key: u64) -> usize {
    let mut slot = ((u64::from(key as u32) * table.len() as u64) >> 32) as usize;
    while table[slot][0] != key && table[slot][1] != ABSENT {
        slot = if slot + 1 == table.len() { 0 } else { slot + 1 };
    }
    slot
}

#[inline]
fn position_of(word: u64) -> Option<Position> {
    (word != ABSENT).then(|| Position::from_word(word))
}

/// Collects the questions of one task.
///
/// A question is numbered with twice its place among them, plus one if its k-mer is not the lesser strand.
pub(crate) struct Questions<'a, 'b, const W: usize> {
    k: usize,
    outbox: &'a mut Outbox<'b>,
    reply_to: BucketId,
    /// The fingerprints and the numbers of some questions that have been sent.
    recent: Vec<(u64, u32)>,
    asked: Asked,
}

#[derive(Default)]
struct Asked {
    count: u32,
    /// The number of each question that was not sent, with that of an earlier one about the same k-mer.
    repeated: Vec<(u32, u32)>,
}

impl<const W: usize> Questions<'_, '_, W> {
    /// Asks where a k-mer lies. `None` takes a place among the questions, and gets no answer.
    #[inline]
    pub fn ask(&mut self, kmer: Option<Kmer<W>>) -> Result<()> {
        self.asked.count += 1;
        let Some(kmer) = kmer else { return Ok(()) };
        let (key, is_lesser) = fingerprint(kmer, kmer.reverse_complement(self.k));
        let number = 2 * (self.asked.count - 1) + u32::from(!is_lesser);
        let recent = &mut self.recent[key as usize % RECENT_QUESTIONS];
        if recent.0 == key && recent.1 != u32::MAX {
            self.asked.repeated.push((number, recent.1));
            return Ok(());
        }
        *recent = (key, number);
        self.outbox.send_by_hash(key, &[key, u64::from(self.reply_to) << 32 | u64::from(number)])
    }
}

/// The answers to one task's questions, as a word for each.
pub(crate) struct Answers(pub Vec<u64>);

impl Answers {
    /// The positions that some of these words stand for.
    #[inline]
    pub fn positions(words: &[u64]) -> impl Iterator<Item = Option<Position>> {
        words.iter().copied().map(position_of)
    }
}
