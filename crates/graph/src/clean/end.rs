//! The entry that a junction table has for an end of a unitig, and the record from which it is made.

use bytemuck::{Pod, Zeroable};
use thresh_dna::Kmer;
use thresh_exchange::Result;
use thresh_shuffle::{BucketId, Compact, Outbox, Record, Word};

use super::message::{Address, Edge, EndId, Path};
use crate::fields;
use crate::junction::JunctionSide;
use crate::piece::{Counts, Piece};
use crate::sequence::gc_bases_in;

/// The lowest two bits of an end's flags are the first base of the unitig beyond the junction.
pub(super) const BASE: u8 = 3;
/// These two say on which [side](JunctionSide) of the junction it is.
pub(super) const ENTERS: u8 = 1 << 2;
pub(super) const PALINDROME: u8 = 1 << 3;
const CARRIED: u8 = 1 << 4;
/// It is the first entry of its junction.
pub(super) const FIRST: u8 = 1 << 5;
/// Its unitig has been removed, or now runs through the junction.
pub(super) const GONE: u8 = 1 << 6;
/// It is gone, and stands for the cycle that it lies on.
pub(super) const CYCLE: u8 = 1 << 7;

/// The usual length of a record in words, beside its junction.
pub(super) const RECORD_WORDS: usize = 2;
/// The bits of its first word for the flags, the far table, the number and the store. The last seldom changes, and is then not sent.
const ADDRESS_BITS: [u32; 4] = [5, 21, 17, 21];
/// Those of its second for the k-mers, the G and C, and the balanced, rarer and total counts. If any number does not fit, that
/// word is zero, and all of them follow the junction.
const PATH_BITS: [u32; 5] = [10, 10, 10, 16, 18];

/// An end takes 28 bytes. If its edge has changed or does not fit, `kmers` is zero, and `total` is the position of the edge
/// in a list of the table.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct End {
    pub id: EndId,
    far_table: BucketId,
    total: u32,
    kmers: u16,
    gc_bases: u16,
    rarer: u16,
    balanced: u16,
    pub flags: u8,
    /// The G and C in the junction.
    pub junction_gc: u8,
    /// The [codes](super::message::KINDS) of its own kind, and of that of the far end.
    pub kinds: [u8; 2],
}

/// An [`Edge`] without padding.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct ListedEdge {
    kmers: u64,
    gc_bases: u64,
    total: u64,
    rarer: u64,
    balanced: u32,
    is_carried: u32,
    far_id: EndId,
    far_table: u64,
}

impl From<Edge> for ListedEdge {
    #[inline]
    fn from(Edge { path: Path { kmers, gc_bases, counts }, far }: Edge) -> Self {
        let (Counts { total, rarer, balanced, is_carried }, far_table) = (counts, far.table.into());
        Self { kmers, gc_bases, total, rarer, balanced, is_carried: is_carried.into(), far_id: far.id, far_table }
    }
}

impl From<ListedEdge> for Edge {
    #[inline]
    fn from(ListedEdge { kmers, gc_bases, total, rarer, balanced, is_carried, far_id, far_table }: ListedEdge) -> Self {
        let path = Path { kmers, gc_bases, counts: Counts { total, rarer, balanced, is_carried: is_carried != 0 } };
        Self { path, far: Address { table: far_table as BucketId, id: far_id } }
    }
}

impl End {
    #[inline]
    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Whether a path can pass from this end to another at its junction.
    #[inline]
    pub fn faces(&self, other: &Self) -> bool {
        self.has(PALINDROME) || self.has(ENTERS) != other.has(ENTERS)
    }

    #[inline]
    pub fn edge(&self, listed: &[ListedEdge]) -> Edge {
        if self.kmers == 0 {
            return listed[self.total as usize].into();
        }
        let (total, rarer, balanced) = (self.total.into(), self.rarer.into(), self.balanced.into());
        let counts = Counts { total, rarer, balanced, is_carried: self.has(CARRIED) };
        Edge { path: Path { kmers: self.kmers.into(), gc_bases: self.gc_bases.into(), counts }, far: self.first_far() }
    }

    #[inline]
    fn first_far(&self) -> Address {
        Address { table: self.far_table, id: EndId { number: self.id.number ^ 1, ..self.id } }
    }

    pub fn set_edge(&mut self, edge: Edge, listed: &mut Vec<ListedEdge>) {
        if self.kmers == 0 {
            listed[self.total as usize] = edge.into();
        } else {
            (self.kmers, self.total) = (0, listed.len() as u32);
            listed.push(edge.into());
        }
    }

    /// Sends the records of both ends of a unitig to the tables of their junctions, given the id of its first end.
    #[inline]
    pub fn announce<const W: usize>(unitig: &Piece, k: usize, first: EndId, outbox: &mut Outbox) -> Result<()> {
        let sides = [JunctionSide::<W>::at_end(unitig.sequence, 0, k), JunctionSide::at_end(unitig.sequence, 1, k)];
        let tables = [outbox.bucket_of(sides[0].junction.digest()), outbox.bucket_of(sides[1].junction.digest())];
        let (len, counts, all_gc) = (unitig.sequence.len(), unitig.counts, unitig.sequence.gc_bases());
        let bases = [unitig.sequence.base(k - 1), unitig.sequence.base(len - k) ^ 3];
        for (end, JunctionSide { junction, enters, palindrome }) in sides.into_iter().enumerate() {
            let flags = [(enters, ENTERS), (palindrome, PALINDROME), (counts.is_carried, CARRIED)];
            let flags = flags.into_iter().fold(bases[end], |all, (is_set, flag)| all | (u8::from(is_set) * flag));
            let address = [flags.into(), tables[end ^ 1], first.number + end as u32, first.store].map(u64::from);
            let (kmers, gc_bases) = ((len + 1 - k) as u64, all_gc - gc_bases_in(junction.0));
            let path = [kmers, gc_bases, counts.balanced.into(), counts.rarer, counts.total];
            outbox.send_written(tables[end], |out| {
                match fields::pack(address, ADDRESS_BITS).zip(fields::pack(path, PATH_BITS)) {
                    Some(words) => (words, junction).write(out),
                    None => ([0; RECORD_WORDS], junction, Compact((address, path))).write(out),
                }
            })?;
        }
        Ok(())
    }

    /// Reads such a record, and also gives the junction.
    #[inline]
    pub fn take<const W: usize>(words: &mut &[Word], listed: &mut Vec<ListedEdge>) -> (Self, Kmer<W>) {
        let ([address, path], junction): ([u64; RECORD_WORDS], Kmer<W>) = Record::take(words);
        let ([flags, far_table, number, store], [kmers, gc_bases, balanced, rarer, total]) = match path {
            0 => Compact::take(words).0,
            _ => (fields::unpack(address, ADDRESS_BITS), fields::unpack(path, PATH_BITS)),
        };
        let mut end = Self {
            id: EndId { store: store as BucketId, number: number as u32 },
            far_table: far_table as BucketId,
            total: total as u32,
            kmers: kmers as u16,
            gc_bases: gc_bases as u16,
            rarer: rarer as u16,
            balanced: balanced as u16,
            flags: flags as u8,
            junction_gc: gc_bases_in(junction.0) as u8,
            kinds: [0; 2],
        };
        if (total >> u16::BITS | kmers | gc_bases | rarer | balanced) >> u16::BITS != 0 {
            let counts = Counts { total, rarer, balanced: balanced as u32, is_carried: end.has(CARRIED) };
            (end.kmers, end.total) = (0, listed.len() as u32);
            listed.push(Edge { path: Path { kmers, gc_bases, counts }, far: end.first_far() }.into());
        }
        (end, junction)
    }
}
