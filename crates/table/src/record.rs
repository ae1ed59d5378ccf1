//! The *record* in which a super-k-mer is sent, stored and compared.
//!
//! A super-k-mer is a series of consecutive k-mers whose junctions belong to one partition. Its first and last junction
//! may be *foreign*, which means that they belong to another partition.
//!
//! ```text
//! byte 0   the number of k-mers (six bits, never 0); whether the first junction is foreign; whether the last is
//! byte 1   the partition within the shard
//! 2 bits   1 if the read had the reverse complement, or else 0
//! then     k - 1 + kmers bases, four to a byte; bits left over in the last byte mean nothing
//! ```
//!
//! A record counts once, unless it is preceded by its [`Weight`]. That begins with a byte whose number of k-mers is 0. The
//! count and the reversed reads follow in a byte each, or the whole weight in eight if the next bit of the first byte is set.

use bytemuck::{Pod, Zeroable};
use thresh_dna::{GREATEST_K, Kmer};

use thresh_dna::prefetch;

use crate::weight::Weight;

/// Records are loaded and stored in whole words, so this many bytes must be accessible from the start of any record.
pub const SLACK: usize = size_of::<Record<MOST_WORDS>>() + 16;
/// The words of the longest k-mer.
const MOST_WORDS: usize = GREATEST_K.div_ceil(32);
/// The most k-mers that a header can say. It does not depend on k.
pub const HEADER_KMERS_MAX: usize = 63;
/// The header and the strand take as much room as this many bases.
pub const HEADER_BASES: usize = 9;
/// How far ahead of the present record a reader prefetches. The hardware's own prefetching stops at every page
/// boundary.
pub const READ_AHEAD: usize = 2048;
const LONG_WEIGHT: u8 = 64;
const STRAND_SHIFT: u32 = u16::BITS;
const STRAND: u64 = 3 << STRAND_SHIFT;

/// The first two bytes of a record.
#[derive(Clone, Copy)]
pub struct Header(pub u16);

impl Header {
    #[inline(always)]
    pub fn new(kmers: usize, foreign: [bool; 2], partition: u32) -> Self {
        Self(kmers as u16 | u16::from(foreign[0]) << 6 | u16::from(foreign[1]) << 7 | (partition as u16) << 8)
    }

    #[inline(always)]
    pub fn kmers(self) -> usize {
        usize::from(self.0) & HEADER_KMERS_MAX
    }

    #[inline(always)]
    pub fn foreign(self) -> [bool; 2] {
        [self.0 & 64 != 0, self.0 & 128 != 0]
    }

    #[inline(always)]
    pub fn partition(self) -> usize {
        usize::from(self.0 >> 8)
    }
}

/// The most k-mers that a record can hold. Longer super-k-mers are chopped into several records.
///
/// There are three limits. The record must fit in a [`Record`], the bases after its first k-mer must fit in the words
/// of one k-mer, and the number of k-mers must fit in six bits.
pub fn kmers_max(k: usize) -> usize {
    let words = k.div_ceil(32);
    (64 * words - HEADER_BASES - (k - 1)).min(32 * words).min(HEADER_KMERS_MAX)
}

/// The size of a record, without any weight.
#[inline(always)]
pub fn encoded_len(kmers: usize, k: usize) -> usize {
    (HEADER_BASES + k - 1 + kmers + 3) >> 2
}

#[inline(always)]
pub fn word_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

/// Fills `words` with the bases of `packed` from `first` on.
#[inline(always)]
pub fn load_bases(packed: &[u8], first: usize, words: &mut [u64]) {
    let (bytes, shift) = (&packed[first / 4..first / 4 + 8 * words.len() + 1], first % 4 * 2);
    for (at, word) in words.iter_mut().enumerate() {
        // The two loads overlap, and agree where they do.
        *word = word_at(bytes, 8 * at) >> shift | word_at(bytes, 8 * at + 1) << (8 - shift);
    }
}

/// The `len` bases of `packed` from `first` on, for any `len` up to `32 * W`.
#[inline(always)]
pub fn bases_at<const W: usize>(packed: &[u8], first: usize, len: usize) -> Kmer<W> {
    let mut words = [0; W];
    load_bases(packed, first, &mut words);
    keep_bases(&mut words, len);
    Kmer(words)
}

/// Clears all but the first `len` bases.
#[inline(always)]
pub fn keep_bases(words: &mut [u64], len: usize) {
    // Row `r` has its bits set for the first `256 + r` bases and clear after that, so a mask of any length is a slice
    // of a row.
    const { assert!(64 * MOST_WORDS <= 256, "the rows are as long as a record") };
    static MASKS: [[u8; 136]; 4] = {
        let (mut masks, mut at) = ([[0; 136]; 4], 0);
        while at < 4 * 65 {
            masks[at % 4][at / 4] = if at < 4 * 64 { 0xff } else { (1 << (at % 4 * 2)) - 1 };
            at += 1;
        }
        masks
    };
    let mask = &MASKS[len % 4][64 - len / 4 % 64..];
    words.iter_mut().enumerate().for_each(|(at, word)| *word &= word_at(mask, 8 * at));
}

/// The bytes of a record, held in twice as many words as a k-mer has.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Record<const W: usize>([[u64; W]; 2]);

impl<const W: usize> Record<W> {
    /// The record whose bases start at the position `first`, which must be at least [`HEADER_BASES`]. The words after its last base
    /// hold whatever follows it in `packed`.
    #[inline(always)]
    pub fn untrimmed(packed: &[u8], first: usize, header: Header) -> Self {
        let mut record = Self::zeroed();
        load_bases(packed, first - HEADER_BASES, record.0.as_flattened_mut());
        record.with_header(header)
    }

    /// Loads the record at the start of a slice, without trimming it.
    #[inline(always)]
    pub fn load(bytes: &[u8]) -> Self {
        bytemuck::pod_read_unaligned::<Self>(&bytes[..size_of::<Self>()]).little_endian()
    }

    #[inline(always)]
    pub fn with_header(mut self, header: Header) -> Self {
        self.0[0][0] = self.0[0][0] & !0xffff | u64::from(header.0);
        self
    }

    /// Clears the strand and everything after the last base, so that equal records have equal words.
    #[inline(always)]
    pub fn trimmed(mut self, k: usize) -> Self {
        let len = HEADER_BASES + k - 1 + self.header().kmers();
        keep_bases(self.0.as_flattened_mut(), len);
        self.0[0][0] &= !STRAND;
        self
    }

    /// Whether the records at the starts of two slices are equal but for their strands. The first has so many k-mers.
    #[inline(always)]
    pub fn are_equal(one: &[u8], other: &[u8], kmers: usize, k: usize) -> bool {
        let (one, other, mask) = (Self::load(one), Self::load(other), Self::mask(kmers, k));
        (0..2 * W).fold(0, |bits, at| bits | (one.words()[at] ^ other.words()[at]) & mask.words()[at]) == 0
    }

    /// The bits that [`Record::trimmed`] keeps of a record of so many k-mers.
    #[inline(always)]
    fn mask(kmers: usize, k: usize) -> Self {
        let mut mask = Self([[u64::MAX; W]; 2]);
        mask.0[0][0] = !STRAND;
        keep_bases(mask.0.as_flattened_mut(), HEADER_BASES + k - 1 + kmers);
        mask
    }

    /// The bits of the bases in a record of so many k-mers.
    #[inline(always)]
    pub fn mask_of_bases(kmers: usize, k: usize) -> Self {
        Self::mask(kmers, k).with_header(Header(0))
    }

    #[inline(always)]
    pub fn of_words(words: [[u64; W]; 2]) -> Self {
        Self(words)
    }

    #[inline(always)]
    pub fn words(&self) -> &[u64] {
        self.0.as_flattened()
    }

    #[inline(always)]
    pub fn header(&self) -> Header {
        Header(self.0[0][0] as u16)
    }

    /// The bytes of the record, followed by zeros so that a word can be loaded from any of them. The first base is at
    /// the position [`HEADER_BASES`].
    #[inline(always)]
    pub fn bytes(&self) -> [u8; 2 * SLACK] {
        let mut bytes = [0; 2 * SLACK];
        bytes[..size_of::<Self>()].copy_from_slice(bytemuck::bytes_of(&self.little_endian()));
        bytes
    }

    /// Converts to or from the byte order of the wire.
    #[inline(always)]
    fn little_endian(mut self) -> Self {
        self.0.as_flattened_mut().iter_mut().for_each(|word| *word = word.to_le());
        self
    }

    /// Appends the record to a buffer, with a weight that says how many times it counts.
    #[inline(always)]
    pub fn encode(mut self, weight: Weight, k: usize, buffer: &mut Vec<u8>) {
        match weight.count() {
            1 => (),
            count @ ..256 => buffer.extend_from_slice(&[0, count as u8, weight.reversed() as u8]),
            _ => {
                buffer.push(LONG_WEIGHT);
                buffer.extend_from_slice(&weight.0.to_le_bytes());
            }
        }
        self.0[0][0] = self.0[0][0] & !STRAND | (weight.reversed() & 1) << STRAND_SHIFT;
        buffer.reserve(size_of::<Self>());
        let (start, len) = (buffer.len(), encoded_len(self.header().kmers(), k).min(size_of::<Self>()));
        // A copy of fixed size costs far less than a copy of the right size.
        // SAFETY: there is room for the whole record, and the buffer grows by no more than was written.
        unsafe {
            let end = buffer.as_mut_ptr().add(start);
            end.cast::<Self>().write_unaligned(self.little_endian());
            buffer.set_len(start + len);
            prefetch(end.wrapping_add(64 + size_of::<Self>()));
        }
    }
}

/// A series of records, followed by [`SLACK`] bytes of padding.
#[derive(Clone, Copy)]
pub struct RecordSlice<'a> {
    pub padded: &'a [u8],
    pub k: usize,
}

/// Where a record lies in a [`RecordSlice`].
#[derive(Clone, Copy)]
pub struct Entry {
    pub weight: Weight,
    pub header: Header,
    /// The offset of the header.
    pub start: usize,
    /// The offset of the next record.
    pub end: usize,
}

impl RecordSlice<'_> {
    /// The length without the padding.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.padded.len() - SLACK
    }

    /// The record that starts at `offset`. If it has a weight, the offset is that of the weight.
    #[inline(always)]
    pub fn entry(&self, offset: usize) -> Entry {
        let (mut start, mut word) = (offset, word_at(self.padded, offset));
        let mut weight = Weight::new(1, word >> STRAND_SHIFT & 1);
        if Header(word as u16).kmers() == 0 {
            std::hint::cold_path();
            (start, weight) = match word as u8 & LONG_WEIGHT {
                0 => (offset + 3, Weight::new(word >> 8 & 0xff, word >> 16 & 0xff)),
                _ => (offset + 9, Weight(word_at(self.padded, offset + 1))),
            };
            word = word_at(self.padded, start);
        }
        let header = Header(word as u16);
        Entry { weight, header, start, end: start + encoded_len(header.kmers(), self.k) }
    }

    /// Every record, with its offset.
    #[inline(always)]
    pub fn entries(self) -> impl Iterator<Item = (usize, Entry)> {
        let mut next = 0;
        std::iter::from_fn(
            #[inline(always)]
            move || {
                if next >= self.len() {
                    return None;
                }
                let entry = self.entry(next);
                prefetch(self.padded.as_ptr().wrapping_add(next + READ_AHEAD));
                Some((std::mem::replace(&mut next, entry.end), entry))
            },
        )
    }

    /// The trimmed record of an entry.
    #[inline(always)]
    pub fn record<const W: usize>(&self, entry: Entry) -> Record<W> {
        Record::load(&self.padded[entry.start..]).trimmed(self.k)
    }
}
