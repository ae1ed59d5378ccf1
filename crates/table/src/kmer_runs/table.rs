//! The steps by which one record finds its k-mers in the runs, or begins a run of its own.

use std::hint::select_unpredictable;

use thresh_dna::{Instructions, prefetch};

use super::bases::{LANES, are_opposite, common_bases};
use super::bits::{Bits, RankedBits};
use super::bucket::Bucket;
use super::hash::{Hash, hashes};
use super::{KmerRun, Meeting};
use crate::record::{Entry, HEADER_BASES, RecordSlice};
use crate::weight::Weight;

/// What a slot says of a junction besides its tag: its number, and in the lowest bit whether a k-mer of its run leaves it.
#[derive(Clone, Copy)]
pub struct Filed(pub u32);

impl Filed {
    const IS_LEFT: u32 = 1;

    #[inline(always)]
    pub fn new(junction: usize, is_left: bool) -> Self {
        Self(2 * junction as u32 + u32::from(is_left))
    }

    #[inline(always)]
    fn junction(self) -> u32 {
        self.0 / 2
    }
}

/// The k-mers of a record that have yet to be counted.
#[derive(Clone, Copy, Default)]
pub struct Rest {
    pub weight: Weight,
    /// The position of their first base in the slice of records.
    pub at: u32,
    pub kmers: u8,
    /// Whether the first and the last junction of these k-mers belong to another partition.
    foreign: [bool; 2],
    /// Whether the k-mers before them lie in a run that goes on with another base.
    has_left_a_run: bool,
}

impl Rest {
    #[inline(always)]
    pub fn new(Entry { weight, header, start, .. }: Entry) -> Self {
        let at = (4 * start + HEADER_BASES) as u32;
        Self { weight, at, kmers: header.kmers() as u8, foreign: header.foreign(), has_left_a_run: false }
    }
}

/// The k-mers that follow one junction in its run.
#[derive(Clone, Copy, Default)]
pub struct Tail {
    first_base: u32,
    first_junction: u32,
    kmers: u32,
}

/// The bucket and the tag of a junction.
pub type Address = (u32, u32);

/// The addresses of consecutive junctions.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Following {
    pub buckets: [u32; LANES],
    pub tags: [u32; LANES],
}

/// The parts of [`KmerRuns`](super::KmerRuns) that change while a group of records is added.
pub struct Table<'a, const W: usize> {
    pub instructions: Instructions,
    pub records: RecordSlice<'a>,
    pub buckets: &'a mut [Bucket],
    pub tag_bits: u32,
    pub(super) runs: &'a mut Vec<KmerRun>,
    pub run_starts: &'a mut RankedBits,
    pub(super) meetings: &'a mut Vec<Meeting>,
    pub rises: &'a mut [Weight],
    pub carried: &'a mut Bits,
    pub len: &'a mut usize,
}

impl<const W: usize> Table<'_, W> {
    /// The bucket and the tag of a hash. A palindrome has the tag zero.
    #[inline(always)]
    pub fn address(&self, Hash { sum, palindrome }: Hash) -> Address {
        let bucket = (u64::from(sum.wrapping_mul(0x9e37_79b1)) * u64::from(self.buckets.len() as u32)) >> 32;
        (bucket as u32, sum.wrapping_mul(0x2c1b_3c6d) & self.tag_bits & !palindrome)
    }

    /// Guesses without a branch where a record's next k-mers lie. Most records follow the first run that has their junction. One
    /// that has just left that run has an error, which it may share with a later one.
    #[inline(always)]
    pub fn guess(&self, rest: &Rest, (bucket, tag): Address) -> Tail {
        let slot = self.buckets[bucket as usize].pick(
            tag | Filed::IS_LEFT,
            self.tag_bits | Filed::IS_LEFT,
            rest.has_left_a_run,
        );
        // If no slot has the tag, any junction will do.
        let tail = self.tail(select_unpredictable(slot == 0, Filed::new(1, true), Filed(slot & !self.tag_bits)));
        prefetch(self.rises.as_ptr().wrapping_add(tail.first_junction as usize));
        prefetch(self.records.padded.as_ptr().wrapping_add(tail.first_base as usize / 4));
        prefetch(self.records.padded.as_ptr().wrapping_add(tail.first_base as usize / 4 + 16 * W));
        tail
    }

    #[inline(always)]
    fn tail(&self, filed: Filed) -> Tail {
        let junction = filed.junction();
        let Some(run) = self.runs.get(self.run_starts.last_up_to(junction as usize)) else { return Tail::default() };
        let place = junction - run.first_junction;
        Tail { first_base: run.first_base + place, first_junction: junction, kmers: u32::from(run.kmers) - place }
    }

    /// How many of a record's next k-mers are those of a tail, without a branch.
    #[inline(always)]
    pub fn overlap(&self, rest: &Rest, tail: Tail) -> u32 {
        let bases = common_bases::<W>(self.instructions, self.records, rest.at as usize, tail.first_base as usize);
        // The compiler turns a plain minimum into a branch here, even if it is told not to.
        let lesser = |one: u32, other: u32| {
            let excess = one.wrapping_sub(other);
            other.wrapping_add(excess & (excess as i32 >> 30) as u32)
        };
        let kmers = bases as u32 - lesser(bases as u32, self.records.k as u32 - 1);
        lesser(kmers, lesser(rest.kmers.into(), tail.kmers))
    }

    /// Counts that overlap.
    #[inline(always)]
    pub fn count_overlap(&mut self, rest: &mut Rest, tail: Tail, kmers: u32) {
        rest.has_left_a_run = kmers < tail.kmers;
        self.count(rest, rest.weight, tail.first_junction as usize, kmers as usize);
    }

    /// Counts a record's next k-mer if its reverse complement enters this junction in its run, and says whether it does.
    #[inline(always)]
    fn count_opposite(&mut self, rest: &mut Rest, tail: Tail) -> bool {
        let is_there = are_opposite::<W>(self.records, rest.at as usize, tail.first_base as usize - 1)
            && !self.run_starts.bits.get(tail.first_junction as usize);
        if is_there {
            self.count(rest, rest.weight.flipped_if(true), tail.first_junction as usize - 1, 1);
        }
        is_there
    }

    /// Counts a record's next k-mers as those from the number `first` on.
    #[inline(always)]
    fn count(&mut self, rest: &mut Rest, weight: Weight, first: usize, kmers: usize) {
        if weight == Weight::CARRIED {
            std::hint::cold_path();
            self.carried.set_all_if(kmers > 0, first..first + kmers.max(1));
        }
        self.rises[first] += weight;
        self.rises[first + kmers] = self.rises[first + kmers] - weight;
        (rest.at, rest.kmers) = (rest.at + kmers as u32, rest.kmers - kmers as u8);
        rest.foreign[0] &= kmers == 0;
    }

    /// Searches thoroughly for a record's next k-mer, which another record of the group may just have entered. If it is
    /// new, it begins a run.
    #[inline(always)]
    pub fn count_or_lay(&mut self, rest: &mut Rest, (bucket, tag): Address, following: &mut Following) {
        let (mut at, meetings) = (bucket as usize, self.meetings.len());
        loop {
            let bucket = self.buckets[at];
            for filed in bucket.numbers(tag, self.tag_bits).map(Filed) {
                let tail = self.tail(filed);
                let kmers = self.overlap(rest, tail);
                if kmers > 0 {
                    self.count_overlap(rest, tail, kmers);
                }
                if kmers > 0 || self.count_opposite(rest, tail) {
                    return self.meetings.truncate(meetings);
                }
                self.meet(*self.len, filed);
            }
            if !bucket.is_full() {
                return self.lay(rest, (at, tag), following);
            }
            at = self.bucket_after(at);
        }
    }

    /// Finds the addresses of the junctions from a position on.
    #[inline(always)]
    pub fn find_following(&self, first: usize, following: &mut Following) {
        let (hashes, mut found) = (hashes::<W>(self.instructions, self.records, first), Following::default());
        for lane in 0..LANES {
            (found.buckets[lane], found.tags[lane]) = self.address(hashes.get(lane));
        }
        *following = found;
    }

    #[inline(always)]
    pub fn prefetch(&self, bucket: u32) {
        prefetch(self.buckets.as_ptr().wrapping_add(bucket as usize));
    }

    /// Makes a run of a record's next k-mers, up to the first junction that may be known or a palindrome. Only the k-mer after
    /// such a one could have been seen before. The bucket `first` has room for the run's first junction.
    #[inline(always)]
    fn lay(&mut self, rest: &mut Rest, (first, first_tag): (usize, u32), following: &mut Following) {
        let (first_junction, most) = (*self.len, usize::from(rest.kmers));
        self.buckets[first].push(first_tag | Filed::new(first_junction, true).0);
        let mut kmers = 1;
        let (mut at, tag) = loop {
            let entered = self.enter_new(following, (most - kmers).min(LANES), first_junction + kmers);
            kmers += entered;
            if entered < LANES {
                break (following.buckets[entered] as usize, following.tags[entered]);
            }
            self.find_following(rest.at as usize + kmers, following);
            following.buckets.iter().for_each(|&bucket| self.prefetch(bucket));
        };
        let foreign = [rest.foreign[0], rest.foreign[1] & (kmers == most)];
        self.run_starts.push(first_junction);
        self.runs.push(KmerRun {
            first_base: rest.at,
            first_junction: first_junction as u32,
            kmers: kmers as u8,
            foreign,
        });
        loop {
            let bucket = self.buckets[at];
            bucket.numbers(tag, self.tag_bits).for_each(|other| self.meet(first_junction + kmers, Filed(other)));
            if !bucket.is_full() {
                break;
            }
            at = self.bucket_after(at);
        }
        self.buckets[at].push(tag | Filed::new(first_junction + kmers, false).0);
        for (place, tag) in [(0, first_tag), (kmers, tag)] {
            if tag == 0 {
                self.meet(first_junction + place, Filed::new(first_junction + place, false));
            }
        }
        *self.len += kmers + 1;
        self.count(rest, rest.weight, first_junction, kmers);
        rest.has_left_a_run = false;
    }

    /// Enters up to so many junctions under consecutive numbers, for as long as they are plainly new. Says how many those are.
    #[inline(always)]
    fn enter_new(&mut self, junctions: &Following, most: usize, first: usize) -> usize {
        let (buckets, tag_bits) = (&mut *self.buckets, self.tag_bits);
        for lane in 0..most.min(LANES) {
            let (mut at, tag) = (junctions.buckets[lane] as usize, junctions.tags[lane]);
            loop {
                let bucket = &mut buckets[at];
                if bucket.has_room_and_lacks(tag, tag_bits) {
                    break bucket.push(tag + Filed::new(first + lane, true).0);
                }
                std::hint::cold_path();
                if bucket.has_tag(tag, tag_bits) {
                    return lane;
                }
                at = (at + 1) % buckets.len();
            }
        }
        most
    }

    #[inline(always)]
    fn meet(&mut self, end: usize, other: Filed) {
        self.meetings.push(Meeting { end: end as u32, other: other.junction() });
    }

    /// Enters a junction at this address, whatever is there.
    #[inline(always)]
    pub fn enter(&mut self, (bucket, tag): Address, filed: Filed) {
        let mut at = bucket as usize;
        while self.buckets[at].is_full() {
            at = self.bucket_after(at);
        }
        self.buckets[at].push(tag | filed.0);
    }

    #[inline(always)]
    fn bucket_after(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }
}
