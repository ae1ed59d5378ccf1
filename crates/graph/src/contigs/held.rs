//! Finds the contigs and alternates that a longer contig holds letter for letter, without sending their bases.
//!
//! A *seed* is a k-mer that is the minimizer of some window of a contig. No window is longer than the shortest
//! sequence that is looked for, so a contig that holds a sequence has all of its seeds.
//!
//! 1. Each list sends eight bytes for each seed of its contigs to the seed's owner. Each sequence also sends a question
//!    to the owner of one of its seeds.
//! 2. The owner passes the question on to each list that has the seed. Most seeds occur only once, and end here.
//! 3. Such a list compares the checksum of its contig around the seed with that in the question, and reports a match.
//!
//! A sequence asks about the seed in the middle of its longest unitig. No k-mer is in two unitigs, so hardly any seed is
//! asked about twice, and a repeat of many copies costs no more than its length in the contigs.
//!
//! An alternate may be shorter than a window. Its first k-mer is then [wanted](Wanted), which makes that a seed in every contig.

use std::ops::Range;

use parking_lot::Mutex;
use thresh_dna::{Instructions, Kmer, mix};
use thresh_exchange::{Result, Team};
use thresh_rules::LEAST_HELD_KMERS;
use thresh_rules::pairs::fingerprint;

use super::list::{Contig, StoredContigs};
use crate::sequence::Sequence;
use crate::shuffle::{BucketId, BucketLayout, Record, RecordList, Word, all_to_all};

/// The bases in a window, unless some sequence is shorter. A longer window gives fewer seeds, but they may lie further
/// from the unitig that makes them rare.
const WINDOW: usize = 200;
/// K-mers are ranked by at most so many bases in their middle, which fit in a word and are the same on both strands.
const RANKED_BASES: usize = 31;
/// A rank takes sixteen times the room of a base, so a long contig is ranked in pieces.
const WINDOWS_AT_ONCE: usize = if cfg!(test) { 150 } else { 1 << 16 };
/// The ranks of the wanted k-mers are noted in so many words. A chance match costs one more seed.
const WANTED_WORDS: usize = 1 << 16;

/// A bit for the rank of the first k-mer of each alternate that is shorter than a window.
struct Wanted(Vec<u64>);

impl Wanted {
    /// Notes the alternates of all nodes.
    fn of_team(team: &Team, k: usize, window: usize, alternates: &[StoredContigs]) -> Result<Self> {
        let bits = Mutex::new(vec![0; WANTED_WORDS]);
        team.map(alternates.iter().filter(|list| list.shortest < window).collect(), |list| {
            for alternate in Contig::read_all(&list.records.read()?).filter(|it| it.sequence.len() < window) {
                let (word, bit) = Self::place(ranks_of(alternate.sequence, k, 0..1)[0]);
                bits.lock()[word] |= bit;
            }
            Ok(())
        })?;
        let unite = |one: Vec<u64>, other: Vec<u64>| one.iter().zip(other).map(|(a, b)| a | b).collect();
        team.all_reduce(bits.into_inner(), unite).map(Self)
    }

    fn place(rank: u32) -> (usize, u64) {
        (rank as usize / 64 % WANTED_WORDS, 1 << (rank % 64))
    }

    /// Where the k-mers of a contig start that may be wanted.
    fn among(&self, contig: Sequence, k: usize) -> impl Iterator<Item = usize> {
        let kmers = contig.len() + 1 - k;
        let piece = move |first: usize| ranks_of(contig, k, first..kmers.min(first + WINDOWS_AT_ONCE));
        let places = (0..kmers).step_by(WINDOWS_AT_ONCE).flat_map(piece).map(Self::place);
        places.enumerate().filter(|&(_, (word, bit))| self.0[word] & bit != 0).map(|(at, _)| at)
    }
}

/// Some bits of a seed's fingerprint, with the list that has it or asks about it. A chance match costs one comparison.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mention(u64);

impl Mention {
    const KEY: u64 = u64::MAX << 24;
    /// This is set if the rest of a [`Question`] follows.
    const IS_QUESTION: u64 = 1 << 23;
    /// This is set if the list has the seed more than once.
    const IS_REPEATED: u64 = 1 << 22;
    const LIST: u64 = (1 << 22) - 1;

    fn new(key: u64, flags: u64, list: BucketId) -> Self {
        assert!(u64::from(list) <= Self::LIST, "a team has fewer than four million lists of contigs");
        Self(key | flags | u64::from(list))
    }

    fn key(self) -> u64 {
        self.0 & Self::KEY
    }

    fn list(self) -> BucketId {
        (self.0 & Self::LIST) as BucketId
    }

    fn has(self, flag: u64) -> bool {
        self.0 & flag != 0
    }
}

/// Asks whether a sequence is held. It describes the strand on which the seed is the lesser of its two forms.
struct Question {
    seed: Mention,
    /// The position of the sequence in its list.
    index: u64,
    len: usize,
    /// Where the seed starts.
    offset: usize,
    checksum: u64,
}

impl Record<'_> for Question {
    fn write(&self, out: &mut Vec<Word>) {
        [self.seed.0, self.index, (self.len << 32 | self.offset) as u64, self.checksum].write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let [seed, index, place, checksum] = Record::take(words);
        Self { seed: Mention(seed), index, len: (place >> 32) as usize, offset: place as u32 as usize, checksum }
    }
}

/// Gives the positions of the sequences that are held, in ascending order for each list of contigs and then for each
/// list of alternates. Only contigs can hold others.
pub(super) fn find<const W: usize>(
    team: &Team,
    k: usize,
    contigs: &[StoredContigs],
    alternates: &[StoredContigs],
) -> Result<Vec<Vec<usize>>> {
    let lists: Vec<_> = contigs.iter().chain(alternates).enumerate().collect();
    let own_shortest = lists.iter().map(|(_, list)| list.shortest).fold(WINDOW, usize::min);
    let own = (lists.len(), own_shortest, lists.iter().map(|(_, list)| list.records.words() as u64).sum::<u64>());
    let (most_lists, shortest, words) = team.all_reduce(own, |a, b| (a.0.max(b.0), a.1.min(b.1), a.2 + b.2))?;
    let window = shortest.max(LEAST_HELD_KMERS + k - 1);
    let wanted = (shortest < window).then(|| Wanted::of_team(team, k, window, alternates)).transpose()?;
    let (by_list, seeds) = (BucketLayout::with_buckets(team, most_lists), 64 * words / (window + 2 - k) as u64);

    let (tables, mentions) =
        all_to_all(team, BucketLayout::for_words(team, seeds), lists, |(number, list), outbox| {
            let (list_id, mut table) = (by_list.bucket_id(team.rank(), number), Vec::new());
            for (index, contig) in (0..).zip(Contig::read_all(&list.records.read()?)) {
                let (is_contig, is_short) = (number < contigs.len(), contig.sequence.len() < window);
                let starts = if is_short { Vec::new() } else { seeds_of(contig.sequence, k, window) };
                if !(is_contig && is_short) {
                    let (key, sequence, offset) = oriented::<W>(contig.sequence, k, most_central(&contig, &starts, k));
                    let seed = Mention::new(key, Mention::IS_QUESTION, list_id);
                    outbox.send_by_hash(
                        key,
                        &Question { seed, index, len: sequence.len(), offset, checksum: sequence.checksum() },
                    )?;
                }
                if is_contig {
                    let starts = starts.into_iter().chain(wanted.iter().flat_map(|it| it.among(contig.sequence, k)));
                    table.extend(starts.map(|at| [oriented::<W>(contig.sequence, k, at).0, index << 32 | at as u64]));
                }
            }
            table.sort_unstable_by_key(|&[key, _]| key);
            for same in table.chunk_by(|a, b| a[0] == b[0]) {
                let (key, flags) = (same[0][0], if same.len() > 1 { Mention::IS_REPEATED } else { 0 });
                outbox.send_by_hash(key, &Mention::new(key, flags, list_id).0)?;
            }
            Ok(RecordList::new(table.as_flattened().iter().map(|word| word.to_le_bytes()).collect(), team.pool())?)
        })?;

    let (_, asked) = all_to_all(team, by_list.with_volume(team, words / 8), mentions.indices(), |bucket, outbox| {
        let (mut records, mut holders, mut questions) = (Vec::new(), Vec::new(), Vec::new());
        mentions.take(bucket)?.copy_to(&mut records);
        let mut rest = &records[..];
        while let Some(first) = rest.first().map(|&word| Mention(u64::from_le_bytes(word))) {
            if first.has(Mention::IS_QUESTION) {
                questions.push(Question::take(&mut rest));
            } else {
                holders.push(Mention(u64::take(&mut rest)));
            }
        }
        holders.sort_unstable();
        for question in questions {
            let from = holders.partition_point(|holder| holder.key() < question.seed.key());
            let same = holders[from..].iter().take_while(|holder| holder.key() == question.seed.key());
            for holder in same.filter(|it| it.list() != question.seed.list() || it.has(Mention::IS_REPEATED)) {
                outbox.send(holder.list(), &question)?;
            }
        }
        Ok(())
    })?;

    let (_, answers) = all_to_all(team, by_list.with_volume(team, words / 64), asked.non_empty(), |number, outbox| {
        let (records, table) = (contigs[number].records.read()?, tables[number].read()?);
        let (holders, (table, _)) = (Vec::from_iter(Contig::read_all(&records)), table.as_chunks::<2>());
        for question in asked.take(number)?.records::<Question>() {
            let key_of = |entry: &[Word; 2]| u64::from_le_bytes(entry[0]);
            let from = table.partition_point(|entry| key_of(entry) < question.seed.key());
            let mut same = table[from..].iter().take_while(|entry| key_of(entry) == question.seed.key());
            let holds = |entry: &[Word; 2]| {
                let place = u64::from_le_bytes(entry[1]);
                let (_, holder, at) = oriented::<W>(holders[(place >> 32) as usize].sequence, k, place as u32 as usize);
                let fits = |start: &usize| start + question.len <= holder.len() && question.len < holder.len();
                let part =
                    at.checked_sub(question.offset).filter(fits).map(|start| holder.part(start..start + question.len));
                part.is_some_and(|part| part.sequence().checksum() == question.checksum)
            };
            if same.any(holds) {
                outbox.send(question.seed.list(), &question.index)?;
            }
        }
        Ok(())
    })?;
    answers.map(team, |bucket| {
        let mut held: Vec<_> = bucket.records::<u64>().map(|index| index as usize).collect();
        held.sort_unstable();
        held.dedup();
        Ok(held)
    })
}

/// The key of the seed that starts at `at`. Also gives the strand on which that seed is the lesser of its two forms,
/// and where it starts there.
#[inline]
fn oriented<const W: usize>(sequence: Sequence<'_>, k: usize, at: usize) -> (u64, Sequence<'_>, usize) {
    let (other, other_at) = (sequence.reversed_if(true), sequence.len() - k - at);
    let (digest, is_lesser) = fingerprint::<W>(sequence.kmer(at, k), other.kmer(other_at, k));
    if is_lesser { (digest & Mention::KEY, sequence, at) } else { (digest & Mention::KEY, other, other_at) }
}

/// The seed that is nearest to the middle of a contig's longest unitig. Without any, it is the first k-mer.
fn most_central(contig: &Contig, seeds: &[usize], k: usize) -> usize {
    let longest = contig.visits().max_by_key(|visit| visit.len);
    let middle = longest.map_or(contig.sequence.len() / 2, |visit| visit.start + visit.len / 2);
    seeds.iter().copied().min_by_key(|at| (at + k / 2).abs_diff(middle)).unwrap_or(0)
}

/// Where the seeds of a sequence start. If several k-mers of a window have the least rank, all are seeds, so that both
/// strands have the same.
fn seeds_of(sequence: Sequence, k: usize, window: usize) -> Vec<usize> {
    let (kmers, width, mut seeds) = (sequence.len() + 1 - k, window + 1 - k, Vec::new());
    for first in (0..=kmers - width).step_by(WINDOWS_AT_ONCE) {
        let ranks = ranks_of(sequence, k, first..kmers.min(first + WINDOWS_AT_ONCE + width - 1));
        let found = Instructions::best().run(
            #[inline(always)]
            || least_of_windows(&ranks, width),
        );
        seeds.extend(found.into_iter().map(|at| first + at));
    }
    // Windows that were ranked apart may share seeds.
    seeds.sort_unstable();
    seeds.dedup();
    seeds
}

#[inline(always)]
fn least_of_windows(ranks: &[u32], width: usize) -> Vec<usize> {
    let (mut seeds, mut start) = (Vec::new(), 0);
    while let Some(first_window) = ranks.get(start..start + width) {
        let mut least = first_window.iter().fold(u32::MAX, |least, &rank| least.min(rank));
        // Slide on for as long as the window has the latest seed.
        let (mut latest, mut at, mut end) = (start, start, start + width);
        while let Some(found) = first_at_most(&ranks[at..end], least) {
            (least, latest) = (ranks[at + found], at + found);
            seeds.push(latest);
            (at, end) = (latest + 1, ranks.len().min(latest + width));
        }
        start = latest + 1;
    }
    seeds
}

/// The position of the first rank that is at most `limit`. Sixteen are compared at a time.
#[inline(always)]
fn first_at_most(ranks: &[u32], limit: u32) -> Option<usize> {
    let (blocks, rest) = ranks.as_chunks::<16>();
    for (number, block) in blocks.iter().enumerate() {
        let found = (0..16).fold(0_u16, |found, at| found | u16::from(block[at] <= limit) << at);
        if found != 0 {
            return Some(16 * number + found.trailing_zeros() as usize);
        }
    }
    rest.iter().position(|&rank| rank <= limit).map(|at| 16 * blocks.len() + at)
}

fn ranks_of(sequence: Sequence, k: usize, starts: Range<usize>) -> Vec<u32> {
    let ranked = RANKED_BASES.min(k);
    let (first, kmers) = (starts.start + (k - ranked) / 2, starts.len());
    let mut ranks = vec![0; kmers.next_multiple_of(32)];
    // Each k-mer is cut out of the words around it, so that the compiler can work on several at once.
    Instructions::best().run(
        #[inline(always)]
        || {
            for (start, ranks) in (first..).step_by(32).zip(ranks.as_chunks_mut::<32>().0) {
                let [word, next] = [start, start + 32].map(|at| sequence.window(at as isize));
                for (at, rank) in ranks.iter_mut().enumerate() {
                    let forward = Kmer([word >> (2 * at) | next << 1 << (63 - 2 * at)]).prefix(ranked);
                    *rank = mix(forward.0[0].min(forward.reverse_complement(ranked).0[0])) as u32;
                }
            }
        },
    );
    ranks.truncate(kmers);
    ranks
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SequenceBuf;

    #[test]
    fn the_seeds_are_the_least_kmers_of_all_windows_on_either_strand() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let k = [15, 31, 33, 101][rng.usize(..4)];
            let (window, unit) = (k + rng.usize(..100), Vec::from_iter((0..rng.usize(1..900)).map(|_| rng.u8(..4))));
            let bases: SequenceBuf = unit.iter().copied().cycle().take(window + rng.usize(..700)).collect();
            let (sequence, mut expected) = (bases.sequence(), std::collections::BTreeSet::new());
            for (start, ranks) in ranks_of(sequence, k, 0..sequence.len() + 1 - k).windows(window + 1 - k).enumerate() {
                expected.extend((start..).zip(ranks).filter(|it| Some(it.1) == ranks.iter().min()).map(|it| it.0));
            }
            assert!(seeds_of(sequence, k, window).iter().eq(&expected));
            let other = seeds_of(sequence.reversed_if(true), k, window);
            assert!(other.iter().rev().map(|at| sequence.len() - k - at).eq(expected));
        }
    }
}
