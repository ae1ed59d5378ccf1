//! Looks for the kept k-mers of one bucket, and those that are asked about, among its written ones. They are compared by their
//! 64-bit digests.

use std::sync::Arc;

use thresh_dna::{Instructions, prefetch};
use thresh_exchange::Result;
use thresh_pool::{Pool, Priority};
use thresh_shuffle::{Bucket, Outbox, Record, Word};

use super::held::Question;
use super::missing::Missing;
use super::runs::{Kind, Run};
use crate::checksum::{KmerChecksum, for_each_digest};

/// A bucket seeks so many k-mers at a time without asking the pool. Only that of a very frequent minimizer has more.
const OWN_KMERS: usize = 1 << 17;
/// The most that a sought k-mer takes, in the table and beside it.
const BYTES_PER_KMER: usize = 64;
/// So many digests are computed before they are looked up.
const BATCH: usize = 512;
const PREFETCHED: usize = 16;

/// The lowest bits of a slot say that it is in use, that its k-mer is written, and that it is asked about.
const USED: u64 = 1;
const WRITTEN: u64 = 2;
const ASKED: u64 = 4;
const FLAGS: u64 = 7;

/// A set of digests with linear probing. The bits that the flags replace choose the slot.
struct DigestTable(Vec<u64>);

impl DigestTable {
    #[inline(always)]
    fn prefetch(&self, digest: Option<&u64>) {
        prefetch(&self.0[digest.map_or(0, |&it| it as usize & (self.0.len() - 1))]);
    }

    /// The slot that has a digest, or else an empty one.
    #[inline(always)]
    fn slot(&self, digest: u64) -> usize {
        let mut at = digest as usize & (self.0.len() - 1);
        // One comparison stands for both, since only a collision should be a branch.
        while (self.0[at] & USED).min((self.0[at] ^ digest) & !FLAGS) != 0 {
            at = (at + 1) & (self.0.len() - 1);
        }
        at
    }
}

/// Where the results of a bucket go.
pub(super) struct Outboxes<'a, 'b, 'c> {
    /// The lists of kept unitigs are told what is [`Missing`].
    pub missing: &'a mut Outbox<'b>,
    /// The lists of contigs get the questions about their k-mers.
    pub questions: &'a mut Outbox<'c>,
}

/// Gives the checksum of the kept k-mers that are written.
pub(super) fn match_bucket<const W: usize>(
    bucket: &Bucket,
    k: usize,
    pool: &Arc<Pool>,
    mut outboxes: Outboxes,
) -> Result<KmerChecksum> {
    let (mut sought, mut written, mut kmers) = (Vec::new(), Vec::new(), 0);
    for mut words in bucket.slices() {
        while !words.is_empty() {
            let (record, run) = (words, Run::take(&mut words));
            if run.source.kind == Kind::Question {
                Question::take(&mut words);
            }
            if matches!(run.source.kind, Kind::Kept | Kind::Question) {
                kmers += run.sequence.len() + 1 - k;
                sought.push(record);
            } else {
                written.push(record);
            }
        }
    }
    let (mut parts, mut reservation) = (1, None);
    while kmers / parts > OWN_KMERS && reservation.is_none() {
        reservation = pool.try_reserve(BYTES_PER_KMER * kmers / parts, Priority::Working);
        parts <<= u32::from(reservation.is_none());
    }
    let mut found = KmerChecksum::default();
    for sought in sought.chunks(sought.len().div_ceil(parts).max(1)) {
        found = found + match_part::<W>(sought, &written, k, &mut outboxes)?;
    }
    Ok(found)
}

/// Each run is given by the words that begin with its record.
fn match_part<const W: usize>(
    sought: &[&[Word]],
    written: &[&[Word]],
    k: usize,
    outboxes: &mut Outboxes,
) -> Result<KmerChecksum> {
    let (mut digests, mut questions) = (Vec::new(), Vec::new());
    add_digests::<W>(sought, k, usize::MAX, &mut digests);
    let mut table = DigestTable(vec![0; (5 * digests.len() / 2).next_power_of_two()]);
    let mut slots = vec![0; digests.len()];
    for (at, (&digest, slot)) in digests.iter().zip(&mut slots).enumerate() {
        table.prefetch(digests.get(at + PREFETCHED));
        *slot = table.slot(digest) as u32;
        table.0[*slot as usize] = digest & !FLAGS | USED;
    }
    for (run, kmers, mut rest) in with_kmers(sought, k) {
        if run.source.kind == Kind::Question {
            table.0[slots[kmers.start] as usize] |= ASKED;
            questions.push((slots[kmers.start] as usize, Question::take(&mut rest)));
        }
    }
    questions.sort_unstable_by_key(|&(slot, _)| slot);
    mark_written::<W>(&mut table, written, k, &questions, outboxes.questions)?;

    let mut found = KmerChecksum::default();
    for (run, kmers, _) in with_kmers(sought, k).filter(|(run, ..)| run.source.kind == Kind::Kept) {
        let (is_written, mut start) = (|at: usize| table.0[slots[at] as usize] & WRITTEN != 0, kmers.start);
        while start < kmers.end {
            let (are_written, mut end, mut checksum) = (is_written(start), start, 0_u64);
            while end < kmers.end && is_written(end) == are_written {
                (checksum, end) = (checksum.wrapping_add(digests[end]), end + 1);
            }
            if are_written {
                found = found + KmerChecksum { kmers: (end - start) as u64, checksum };
            } else {
                let first = run.source.first + start - kmers.start;
                outboxes.missing.send(run.source.list, &Missing(first..first + end - start))?;
            }
            start = end;
        }
    }
    Ok(found)
}

/// Marks the k-mers of some written runs, and passes on the questions about them. Those are sorted by their slots.
fn mark_written<const W: usize>(
    table: &mut DigestTable,
    mut written: &[&[Word]],
    k: usize,
    questions: &[(usize, Question)],
    outbox: &mut Outbox,
) -> Result<()> {
    let mut digests = Vec::new();
    while !written.is_empty() {
        digests.clear();
        let batch;
        (batch, written) = written.split_at(add_digests::<W>(written, k, BATCH, &mut digests));
        for (at, &digest) in digests.iter().enumerate() {
            table.prefetch(digests.get(at + PREFETCHED));
            let slot = table.slot(digest);
            table.0[slot] |= WRITTEN;
            if table.0[slot] & ASKED != 0
                && let Some((Run { source, .. }, kmers, _)) = with_kmers(batch, k).find(|it| it.1.contains(&at))
                && source.kind == Kind::Contig
            {
                let asked = questions[questions.partition_point(|it| it.0 < slot)..].iter();
                let kmer = (source.first + at - kmers.start) as u64;
                asked.take_while(|it| it.0 == slot).try_for_each(|it| outbox.send(source.list, &(kmer, it.1)))?;
            }
        }
    }
    Ok(())
}

/// Each of some runs, with the positions of its k-mers among those of all, and the words that follow its record.
fn with_kmers<'a>(
    runs: &[&'a [Word]],
    k: usize,
) -> impl Iterator<Item = (Run<'a>, std::ops::Range<usize>, &'a [Word])> {
    let mut end = 0;
    runs.iter().copied().map(move |mut words| {
        let (run, start) = (Run::take(&mut words), end);
        end += run.sequence.len() + 1 - k;
        (run, start..end, words)
    })
}

/// Appends the digests of the k-mers of the first runs, until there are `enough`. Gives the number of those runs.
fn add_digests<const W: usize>(runs: &[&[Word]], k: usize, enough: usize, digests: &mut Vec<u64>) -> usize {
    let instructions = Instructions::best();
    instructions.run(
        #[inline(always)]
        || {
            let mut taken = 0;
            while taken < runs.len() && digests.len() < enough {
                for_each_digest::<W>(
                    instructions,
                    Run::take(&mut { runs[taken] }).sequence,
                    k,
                    #[inline(always)]
                    |block, count| {
                        let len = digests.len() + count;
                        digests.extend_from_slice(&block);
                        digests.truncate(len);
                    },
                );
                taken += 1;
            }
            taken
        },
    )
}
