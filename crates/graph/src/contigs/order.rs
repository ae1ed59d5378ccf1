//! Sorts contigs over the team, longest first, in one shuffle.
//!
//! A histogram of their lengths says what share of all bases comes before each class of lengths. Within a class,
//! contigs are spread by their exact length and then by the hash of their first k-mer, which is the next key of the
//! order. So every bucket gets about the same number of bases, even if millions of contigs are equally long.

use std::cmp::{Ordering, Reverse};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::with_width;
use thresh_exchange::{Later, Result, Team};
use thresh_rules::sort_key;
use thresh_shuffle::{BucketLayout, Channel, Inbox, RecordList, together};

use super::bases::PAGE_BASES;
use super::list::{Contig, StoredContigs};
use super::shelf::{SentPages, Shelf};
use super::sorted::{Chunks, Contigs};
use crate::checksum::KmerChecksum;
use crate::ids::IdRanges;
use crate::sorted::bucket_hash;

/// Each length below this is a class of its own. Very many contigs can have one such length, as alleles do.
const EXACT_LENGTHS: usize = 2048;
/// Greater lengths are in one class if they have so many leading bits in common.
const CLASS_BITS: u32 = 7;

/// Enough classes for any length below 4 Gb.
const CLASSES: usize = EXACT_LENGTHS + ((u32::BITS - EXACT_LENGTHS.ilog2()) << (CLASS_BITS - 1)) as usize;

/// The number of the class of a length, and the lengths that are in it.
fn class_of(len: usize) -> (usize, Range<usize>) {
    if len < EXACT_LENGTHS {
        return (len, len..len + 1);
    }
    let (shift, doublings) = (len.ilog2() + 1 - CLASS_BITS, (len / EXACT_LENGTHS).ilog2() as usize);
    let (leading, per_doubling) = (len >> shift, 1 << (CLASS_BITS - 1));
    (EXACT_LENGTHS + doublings * per_doubling + leading % per_doubling, leading << shift..(leading + 1) << shift)
}

/// The lists of one kind of sequence. Each comes with the ascending positions of those that are left out.
type Lists = Vec<(StoredContigs, Vec<usize>)>;

/// How the words of a team's records are spread over the classes of length. For each class, it has the words of that
/// class and of all longer ones.
struct Histogram(Vec<u64>);

/// The [`Histogram`] of each kind of sequence, which rides on the next step.
pub(super) struct Histograms(Later<Vec<u64>>);

impl Histograms {
    /// Adds up the words that all nodes have in each class. Those of sequences that are then left out do no harm.
    pub fn of_team(team: &Team, kinds: &[Vec<StoredContigs>]) -> Result<Self> {
        let lists =
            Vec::from_iter(kinds.iter().enumerate().flat_map(|(kind, lists)| lists.iter().map(move |it| (kind, it))));
        let empty = || vec![0; kinds.len() * CLASSES];
        let parts = team.for_each(lists.len(), empty, |words, task| {
            let (kind, list) = lists[task];
            let records = list.records.read()?;
            let mut rest = &records[..];
            while let before @ 1.. = rest.len() {
                let contig = Contig::take(&mut rest, &list.shelf);
                words[kind * CLASSES + class_of(contig.sequence.len()).0] +=
                    (before - rest.len() + contig.sequence.paged_words()) as u64;
            }
            Ok(())
        })?;
        let add = |one: Vec<u64>, other: Vec<u64>| one.iter().zip(other).map(|(a, b)| a + b).collect();
        Ok(Self(team.reduce_later(parts.into_iter().fold(empty(), add), add)))
    }

    fn get(self, team: &Team) -> Result<Vec<Histogram>> {
        let cumulative = |words: &[u64]| {
            let mut from_here = [words, &[0]].concat();
            (0..CLASSES).rev().for_each(|class| from_here[class] += from_here[class + 1]);
            Histogram(from_here)
        };
        Ok(self.0.get(team)?.chunks(CLASSES).map(cumulative).collect())
    }
}

impl Histogram {
    fn words(&self) -> u64 {
        self.0[0]
    }

    fn any_is_long(&self) -> bool {
        self.0[class_of(PAGE_BASES).0] > 0
    }

    /// About what share of all words comes before a sequence, as a fraction of 2^64. This keeps the order.
    fn share_before(&self, len: usize, hash: u64) -> u64 {
        let (class, lengths) = class_of(len);
        let within = (((lengths.end - 1 - len) as u128) << 64 | u128::from(hash)) / lengths.len() as u128;
        let (start, end) = (self.0[class + 1], self.0[class]);
        (((u128::from(start) << 64) + within * u128::from(end - start)) / u128::from(self.words())) as u64
    }
}

/// One node's range of the sorted sequences of one kind, with figures of all nodes together.
pub(super) struct Sorted {
    pub contigs: Contigs,
    pub bases: u64,
    /// The sum of the checksums of the sequences as they were listed.
    pub listed: u64,
    /// That of the sorted ones, and of those that were left out.
    pub accounted_for: u64,
}

/// What a node tells the others of its range.
#[derive(Serialize, Deserialize)]
struct Summary {
    /// The number of sequences in each bucket.
    counts: Vec<u64>,
    bases: u64,
    listed: u64,
    accounted_for: u64,
}

impl Contigs {
    /// Sorts and names the contigs in the lists of all nodes, for a stage that goes on to make others of them. Also gives
    /// their checksums before and after, which must be equal. There are at least as many chunks as `least_words` would fill.
    pub fn sorted(team: &Team, k: usize, lists: Vec<StoredContigs>, least_words: u64) -> Result<(Self, [u64; 2])> {
        let ([sorted], _) = sort(team, k, [k], [lists], |_| Ok(Vec::new()), Default::default(), least_words)?;
        Ok((sorted.contigs, [sorted.listed, sorted.accounted_for]))
    }
}

/// Sorts the sequences of all nodes, each kind by itself, in the same three steps. Each has so many `key_bases`, by which
/// sequences of one length are ordered. The nodes' checksums of `kmers` are added up on the way. `find_held` says for each list in turn
/// which of its sequences are left out. If it takes a step, that spares the first.
pub(super) fn sort<const KINDS: usize>(
    team: &Team,
    k: usize,
    key_bases: [usize; KINDS],
    kinds: [Vec<StoredContigs>; KINDS],
    find_held: impl FnOnce(&[Vec<StoredContigs>; KINDS]) -> Result<Vec<Vec<usize>>>,
    kmers: KmerChecksum,
    least_words: u64,
) -> Result<([Sorted; KINDS], KmerChecksum)> {
    let (histograms, mut held) = (Histograms::of_team(team, &kinds)?, find_held(&kinds)?.into_iter());
    let kinds = kinds.map(|lists| Lists::from_iter(lists.into_iter().map(|it| (it, held.next().unwrap_or_default()))));
    let (histograms, mut checksums) = (histograms.get(team)?, Vec::new());
    let layout_for = |words: u64| BucketLayout::for_words(team, words.max(least_words)).with_volume(team, words);
    let layouts: [_; KINDS] = std::array::from_fn(|kind| layout_for(histograms[kind].words()));
    let pages: [SentPages; KINDS] = std::array::from_fn(|_| SentPages::default());
    let (inboxes, [kmers, checksum]) = together(team, layouts, |channels| {
        for (kind, (lists, key)) in kinds.into_iter().zip(key_bases).enumerate() {
            let (histogram, channel, pages) = (&histograms[kind], &channels[kind], &pages[kind]);
            checksums.push(with_width!(key, W => send::<W>(key, lists, histogram, channel, pages))?);
        }
        Ok([kmers.kmers, kmers.checksum])
    })?;
    let (mut ranges, mut summaries) = (Vec::new(), Vec::new());
    for (kind, ((inbox, pages), key)) in inboxes.into_iter().zip(pages).zip(key_bases).enumerate() {
        let (team_words, any_is_long) = (histograms[kind].words(), histograms[kind].any_is_long());
        let shelf = pages.deliver(team, layouts[kind], any_is_long)?;
        let (lists, summary) = with_width!(key, W => sort_buckets::<W>(team, key, inbox, &shelf, checksums[kind]))?;
        ranges.push((layouts[kind], Chunks::Listed { lists, shelf, team_words, any_is_long }));
        summaries.push(summary);
    }
    let (summaries, mut ranges) = (team.all_gather(summaries)?, ranges.into_iter());
    let sorted = std::array::from_fn(|kind| {
        let ((layout, chunks), all) =
            (ranges.next().expect("each kind was sorted"), summaries.iter().map(|it| &it[kind]));
        let names = IdRanges::new(team, layout, all.clone().flat_map(|it| it.counts.iter().copied()));
        let sum = |field: fn(&Summary) -> u64| all.clone().map(field).fold(0, u64::wrapping_add);
        Sorted {
            contigs: Contigs { k, names, chunks },
            bases: sum(|it| it.bases),
            listed: sum(|it| it.listed),
            accounted_for: sum(|it| it.accounted_for),
        }
    });
    Ok((sorted, KmerChecksum { kmers, checksum }))
}

/// Gives the checksum of all sequences in the lists, and that of those that are left out.
fn send<const W: usize>(
    k: usize,
    lists: Lists,
    histogram: &Histogram,
    channel: &Channel,
    pages: &SentPages,
) -> Result<[u64; 2]> {
    let listed = lists.iter().map(|(list, _)| list.checksum).fold(0, u64::wrapping_add);
    let left_out = channel.map(lists, |(list, held), outbox| {
        let mut left_out = 0_u64;
        for (index, contig) in Contig::read_all(&list.records.read()?, &list.shelf).enumerate() {
            if held.binary_search(&index).is_ok() {
                left_out = left_out.wrapping_add(contig.checksum());
            } else {
                let share = histogram.share_before(contig.sequence.len(), bucket_hash::<W>(contig.sequence.head(), k));
                pages.send(outbox, outbox.bucket_of(share), contig.sequence, |out| contig.write(out))?;
            }
        }
        Ok(left_out)
    })?;
    Ok([listed, left_out.into_iter().fold(0, u64::wrapping_add)])
}

/// Gives the records of each of this node's buckets.
fn sort_buckets<const W: usize>(
    team: &Team,
    k: usize,
    inbox: Inbox,
    shelf: &Shelf,
    [listed, left_out]: [u64; 2],
) -> Result<(Vec<RecordList>, Summary)> {
    let buckets = inbox.map(team, |bucket| {
        let key = |contig: Contig| (Reverse(contig.sequence.len()), sort_key::<W>(contig.sequence.head().kmer(0, k)));
        let mut contigs =
            Vec::from_iter(bucket.slices().flat_map(|it| Contig::read_all(it, shelf)).map(|it| (key(it), it)));
        contigs.sort_unstable_by_key(|it| it.0);
        let (mut records, mut count, mut bases, mut checksum) = (Vec::with_capacity(bucket.words()), 0, 0, 0_u64);
        for tied in contigs.chunk_by_mut(|a, b| a.0 == b.0) {
            sort_tied(tied)?;
            for (at, (_, contig)) in tied.iter().enumerate() {
                if at > 0 && tied[at - 1].1.sequence.compare(contig.sequence)?.is_eq() {
                    checksum = checksum.wrapping_add(contig.checksum());
                } else {
                    contig.write(&mut records);
                    (count, bases) = (count + 1, bases + contig.sequence.len() as u64);
                }
            }
        }
        checksum = Contig::read_all(&records, shelf).fold(checksum, |sum, kept| sum.wrapping_add(kept.checksum()));
        Ok((RecordList::new(records, team.pool())?, count, bases, checksum))
    })?;
    let summary = Summary {
        counts: buckets.iter().map(|bucket| bucket.1).collect(),
        bases: buckets.iter().map(|bucket| bucket.2).sum(),
        listed,
        accounted_for: buckets.iter().map(|bucket| bucket.3).fold(left_out, u64::wrapping_add),
    };
    Ok((buckets.into_iter().map(|bucket| bucket.0).collect(), summary))
}

/// Sorts contigs of one length that begin with the same k-mer. A comparison may fail to read a page, which the library's sorts
/// cannot pass on, so each is inserted by a binary search.
fn sort_tied<K>(tied: &mut [(K, Contig)]) -> Result<()> {
    for at in 1..tied.len() {
        let mut outcome = Ok(());
        let place = tied[..at].partition_point(|earlier| {
            break_tie(&earlier.1, &tied[at].1).map_err(|error| outcome = Err(error)).is_ok_and(Ordering::is_lt)
        });
        outcome?;
        tied[place..=at].rotate_right(1);
    }
    Ok(())
}

/// Orders two of those. If they are equal, the one that is kept is first.
fn break_tie(one: &Contig, other: &Contig) -> Result<Ordering> {
    let rest = |it: &Contig| (Reverse(it.total_count), Vec::from_iter(it.visits()), it.is_circular, it.origins);
    Ok(one.sequence.compare(other.sequence)?.then_with(|| rest(one).cmp(&rest(other))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_classes_follow_one_another_and_cover_all_lengths() {
        let mut len = 0;
        for class in 0..CLASSES {
            let (number, lengths) = class_of(len);
            assert_eq!((number, lengths.start), (class, len));
            assert_eq!(class_of(lengths.end - 1).0, class);
            len = lengths.end;
        }
        assert_eq!(len, 1 << 32);
    }
}
