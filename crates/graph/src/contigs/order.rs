//! Sorts contigs over the team, longest first, in one shuffle.
//!
//! A histogram of their lengths says what share of all bases comes before each class of lengths. Within a class,
//! contigs are spread by their exact length and then by the hash of their first k-mer, which is the next key of the
//! order. So every bucket gets about the same number of bases, even if millions of contigs are equally long.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::ops::Range;

use thresh_exchange::{Result, Team};
use thresh_rules::sort_key;

use super::list::{Contig, StoredContigs};
use super::sorted::{Chunks, Contigs};
use crate::ids::IdRanges;
use crate::shuffle::{BucketLayout, Record, RecordList, all_to_all};
use crate::sorted::bucket_hash;

/// Each length below this is a class of its own. Very many contigs can have one such length, as alleles do.
const EXACT_LENGTHS: usize = 2048;
/// Greater lengths are in one class if they have so many leading bits in common.
const CLASS_BITS: u32 = 7;

/// How the words of a team's records are spread over the classes of length.
struct Histogram {
    /// For the least length of each class, the words that come before the class and with it.
    classes: BTreeMap<usize, Range<u64>>,
    words: u64,
}

impl Histogram {
    fn class_of(len: usize) -> Range<usize> {
        let width = if len < EXACT_LENGTHS { 1 } else { 1 << (len.ilog2() + 1 - CLASS_BITS) };
        len / width * width..(len / width + 1) * width
    }

    /// Adds up the words that each task of each node has in each class.
    fn of_team(team: &Team, parts: Vec<BTreeMap<usize, u64>>) -> Result<Self> {
        let merge = |mut all: BTreeMap<usize, u64>, more: BTreeMap<usize, u64>| {
            more.into_iter().for_each(|(class, words)| *all.entry(class).or_default() += words);
            all
        };
        let (mut classes, mut words) = (BTreeMap::new(), 0);
        for (class, own) in team.all_reduce(parts.into_iter().fold(BTreeMap::new(), merge), merge)?.into_iter().rev() {
            classes.insert(class, words..words + own);
            words += own;
        }
        Ok(Self { classes, words })
    }

    /// About what share of all words comes before a sequence, as a fraction of 2^64. This keeps the order.
    fn share_before(&self, len: usize, hash: u64) -> u64 {
        let class = Self::class_of(len);
        let within = (((class.end - 1 - len) as u128) << 64 | u128::from(hash)) / class.len() as u128;
        let Range { start, end } = self.classes[&class.start];
        (((u128::from(start) << 64) + within * u128::from(end - start)) / u128::from(self.words)) as u64
    }
}

/// One node's range of the sorted contigs.
pub(super) struct Sorted {
    pub names: IdRanges,
    /// The records of each bucket.
    pub chunks: Vec<RecordList>,
    pub bases: u64,
    /// The sum of the checksums of these contigs, and of those that this node has left out.
    pub checksum: u64,
}

impl Sorted {
    pub fn named(self, k: usize) -> Contigs {
        Contigs { k, names: self.names, chunks: Chunks::Listed(self.chunks) }
    }
}

/// Sorts the contigs of all nodes. Each list comes with the ascending positions of those that are left out.
pub(super) fn sort<const W: usize>(team: &Team, k: usize, lists: Vec<(StoredContigs, Vec<usize>)>) -> Result<Sorted> {
    let parts = team.map(lists.iter().collect(), |(list, held)| {
        let (records, mut classes) = (list.records.read()?, BTreeMap::new());
        let mut rest = &records[..];
        for index in 0.. {
            let before = rest.len();
            let Some(contig) = (before > 0).then(|| Contig::take(&mut rest)) else { break };
            let words = if held.binary_search(&index).is_ok() { 0 } else { before - rest.len() };
            *classes.entry(Histogram::class_of(contig.sequence.len()).start).or_default() += words as u64;
        }
        Ok(classes)
    })?;
    let histogram = Histogram::of_team(team, parts)?;

    let layout = BucketLayout::for_words(team, histogram.words);
    let (left_out, inbox) = all_to_all(team, layout, lists, |(list, held), outbox| {
        let mut left_out = 0_u64;
        for (index, contig) in Contig::read_all(&list.records.read()?).enumerate() {
            if held.binary_search(&index).is_ok() {
                left_out = left_out.wrapping_add(contig.checksum());
            } else {
                let share = histogram.share_before(contig.sequence.len(), bucket_hash::<W>(contig.sequence, k));
                outbox.send_by_hash(share, &contig)?;
            }
        }
        Ok(left_out)
    })?;

    let buckets = inbox.map(team, |bucket| {
        let key = |contig: Contig| (Reverse(contig.sequence.len()), sort_key::<W>(contig.sequence.kmer(0, k)));
        let mut contigs: Vec<_> = bucket.records().map(|contig| (key(contig), contig)).collect();
        contigs.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| break_tie(&a.1, &b.1)));
        let (mut records, mut count, mut bases, mut checksum) = (Vec::with_capacity(bucket.words()), 0, 0, 0_u64);
        for equal in contigs.chunk_by(|a, b| a.0 == b.0 && a.1.sequence.words().eq(b.1.sequence.words())) {
            equal[0].1.write(&mut records);
            (count, bases) = (count + 1, bases + equal[0].1.sequence.len() as u64);
            checksum = equal[1..].iter().fold(checksum, |sum, (_, duplicate)| sum.wrapping_add(duplicate.checksum()));
        }
        checksum = Contig::read_all(&records).fold(checksum, |sum, kept| sum.wrapping_add(kept.checksum()));
        Ok((RecordList::new(records, team.pool())?, count, bases, checksum))
    })?;
    Ok(Sorted {
        names: IdRanges::new(team, layout, buckets.iter().map(|bucket| bucket.1).collect())?,
        bases: buckets.iter().map(|bucket| bucket.2).sum(),
        checksum: buckets.iter().map(|bucket| bucket.3).chain(left_out).fold(0, u64::wrapping_add),
        chunks: buckets.into_iter().map(|bucket| bucket.0).collect(),
    })
}

/// Orders contigs of one length that begin with the same k-mer. Of those that are equal, the one that is kept is first.
fn break_tie(one: &Contig, other: &Contig) -> Ordering {
    let rest = |it: &Contig| (Reverse(it.total_count), Vec::from_iter(it.visits()), it.is_circular, it.origins);
    one.sequence.bases().cmp(other.sequence.bases()).then_with(|| rest(one).cmp(&rest(other)))
}
