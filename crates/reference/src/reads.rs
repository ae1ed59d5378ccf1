//! All the reads of a job, packed in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use thresh_dna::{Kmer, Stretches, base_of};

/// The input of [`assemble`](crate::assemble).
#[derive(Default)]
pub struct Reads {
    pub(crate) chunks: Vec<Chunk>,
    pub(crate) reads: u64,
    pub(crate) bases: u64,
}

impl Reads {
    /// Takes each item as one read. Case is folded, and any letter but ACGT splits its read.
    pub fn from_letters(reads: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let mut all = Self::default();
        let mut chunk = Chunk::default();
        for read in reads {
            all.reads += 1;
            all.bases += read.as_ref().len() as u64;
            read.as_ref().split(|&letter| base_of(letter).is_none()).for_each(|stretch| chunk.push(stretch));
            if chunk.len() >= Chunk::TYPICAL_BASES {
                all.chunks.push(std::mem::take(&mut chunk));
            }
        }
        all.chunks.push(chunk);
        all
    }

    /// How many runs of ACGT there are of each length.
    pub fn stretch_lengths(&self) -> BTreeMap<usize, u64> {
        let mut lengths = BTreeMap::new();
        for span in self.chunks.iter().flat_map(|chunk| &chunk.spans) {
            *lengths.entry(span.len()).or_default() += 1;
        }
        lengths
    }
}

/// Some runs of ACGT, laid out as in [`Stretches`]: one thread's task.
#[derive(Default)]
pub(crate) struct Chunk {
    packed: Vec<u8>,
    spans: Vec<Range<u32>>,
}

impl Chunk {
    const TYPICAL_BASES: usize = 1 << 20;

    fn len(&self) -> usize {
        self.spans.last().map_or(0, |span| span.end as usize)
    }

    fn push(&mut self, stretch: &[u8]) {
        let (start, end) = (self.len(), self.len() + stretch.len());
        self.packed.resize(end.div_ceil(4), 0);
        for (at, base) in (start..).zip(stretch.iter().filter_map(|&letter| base_of(letter))) {
            self.packed[at / 4] |= base << (at % 4 * 2);
        }
        self.spans.push(start as u32..u32::try_from(end).expect("a read is shorter than 4 Gb"));
    }

    /// Visits every occurrence of a k-mer, in canonical form.
    pub fn for_each_kmer<const W: usize>(&self, k: usize, mut visit: impl FnMut(Kmer<W>)) {
        let stretches = Stretches { packed: &self.packed, spans: &self.spans };
        for span in &self.spans {
            let bases = span.clone().map(|at| stretches.base(at as usize));
            kmers(bases, k).for_each(|kmer| visit(kmer.canonical(k)));
        }
    }
}

/// The k-mers of a sequence of bases, in order and on its strand.
pub(crate) fn kmers<const W: usize>(bases: impl Iterator<Item = u8>, k: usize) -> impl Iterator<Item = Kmer<W>> {
    let mut window = Kmer([0; W]);
    let windows = bases.map(move |base| {
        window = window.successor(base, k);
        window
    });
    windows.skip(k - 1)
}
