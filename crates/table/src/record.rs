//! A super-k-mer, as it travels, is piled up and is compared.
//!
//! ```text
//! byte 0   the number of k-mers (six bits, never 0); whether the first junction is foreign; whether the last is
//! byte 1   the partition within the shard
//! then     k - 1 + kmers bases, four to a byte; bits left over in the last byte mean nothing
//! ```
//!
//! A record counts once, unless a zero byte and a seven-byte weight come before it. A weight of zero marks sequence
//! that is carried over from the previous round.

use bytemuck::{Pod, Zeroable};
use thresh_dna::Kmer;

/// Bytes that must be readable, or writable, from the start of any record, since records are moved whole.
pub const SLACK: usize = 80;
/// The weight of carried sequence.
pub const CARRIED: u64 = 0;
/// The header takes the room of this many bases.
pub const HEADER_BASES: usize = 8;
const WEIGHT_BYTES: usize = 8;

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
        usize::from(self.0 & 63)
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

/// The most k-mers in a record. Longer runs are chopped.
pub fn kmers_max(k: usize) -> usize {
    (64 * k.div_ceil(32) - HEADER_BASES - (k - 1)).min(63)
}

/// The size of a record, without any weight.
#[inline(always)]
pub fn encoded_len(kmers: usize, k: usize) -> usize {
    (HEADER_BASES + k - 1 + kmers).div_ceil(4)
}

#[inline(always)]
pub fn word_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

/// Fills `words` with the bases of `packed` from `first` on.
#[inline(always)]
fn load_bases(packed: &[u8], first: usize, words: &mut [u64]) {
    let (bytes, shift) = (&packed[first / 4..][..8 * words.len() + 1], first % 4 * 2);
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

#[inline(always)]
fn keep_bases(words: &mut [u64], len: usize) {
    for (at, word) in words.iter_mut().enumerate() {
        *word &= !u64::MAX.unbounded_shl(2 * len.saturating_sub(32 * at) as u32);
    }
}

/// A record's bytes in twice as many words as a k-mer has.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Record<const W: usize>([[u64; W]; 2]);

impl<const W: usize> Record<W> {
    /// The record whose bases start at `first`, followed by whatever follows them. `first` is at least 8.
    #[inline(always)]
    pub fn untrimmed(packed: &[u8], first: usize, header: Header) -> Self {
        let mut record = Self::zeroed();
        load_bases(packed, first - HEADER_BASES, record.0.as_flattened_mut());
        record.0[0][0] = record.0[0][0] & !0xffff | u64::from(header.0);
        record
    }

    /// With zeros after the last base, so that equal records have equal words.
    #[inline(always)]
    pub fn trimmed(mut self, k: usize) -> Self {
        let len = HEADER_BASES + k - 1 + self.header().kmers();
        keep_bases(self.0.as_flattened_mut(), len);
        self
    }

    #[inline(always)]
    pub fn header(&self) -> Header {
        Header(self.0[0][0] as u16)
    }

    /// The record's bytes with room to load from any of them. The first base is number [`HEADER_BASES`].
    #[inline(always)]
    pub fn bytes(&self) -> [u8; 2 * SLACK] {
        let mut bytes = [0; 2 * SLACK];
        self.write(&mut bytes);
        bytes
    }

    #[inline(always)]
    fn write(&self, bytes: &mut [u8]) {
        for (word, bytes) in self.0.as_flattened().iter().zip(bytes[..16 * W].chunks_exact_mut(8)) {
            bytes.copy_from_slice(&word.to_le_bytes());
        }
    }

    /// Appends the record to a stream, to be counted `weight` times.
    #[inline(always)]
    pub fn encode(&self, weight: u64, k: usize, stream: &mut Vec<u8>) {
        if weight != 1 {
            assert!(weight >> 56 == 0, "a weight has seven bytes");
            stream.extend_from_slice(&(weight << 8).to_le_bytes());
        }
        let end = stream.len() + encoded_len(self.header().kmers(), k);
        // A copy of fixed size and a step back cost far less than a copy of the right size.
        stream.extend_from_slice(&self.bytes()[..16 * W]);
        stream.truncate(end);
    }
}

/// The records that a slice holds, followed by [`SLACK`] bytes that mean nothing.
#[derive(Clone, Copy)]
pub struct Stream<'a> {
    pub padded: &'a [u8],
    pub k: usize,
}

/// Where a record lies in a [`Stream`].
#[derive(Clone, Copy)]
pub struct Entry {
    pub weight: u64,
    pub header: Header,
    /// The offset of the header.
    pub start: usize,
    /// The offset of the next record.
    pub end: usize,
}

impl Stream<'_> {
    /// The length without the padding.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.padded.len() - SLACK
    }

    /// The record whose weight, or else whose header, is at `offset`.
    #[inline(always)]
    pub fn entry(&self, offset: usize) -> Entry {
        let (mut start, mut weight, mut word) = (offset, 1, word_at(self.padded, offset));
        if word as u8 == 0 {
            std::hint::cold_path();
            (start, weight) = (offset + WEIGHT_BYTES, word >> 8);
            word = word_at(self.padded, start);
        }
        let header = Header(word as u16);
        Entry { weight, header, start, end: start + encoded_len(header.kmers(), self.k) }
    }

    /// Every record, with its offset.
    #[inline(always)]
    pub fn entries(self) -> impl Iterator<Item = (usize, Entry)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let offset = next;
            let entry = (offset < self.len()).then(|| self.entry(offset))?;
            next = entry.end;
            Some((offset, entry))
        })
    }

    /// The trimmed record of an entry.
    #[inline(always)]
    pub fn record<const W: usize>(&self, entry: Entry) -> Record<W> {
        let bytes = &self.padded[entry.start..][..16 * W];
        Record(std::array::from_fn(|half| std::array::from_fn(|at| word_at(bytes, 8 * (W * half + at)))))
            .trimmed(self.k)
    }
}
