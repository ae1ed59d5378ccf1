//! Cuts a read into tokens.
//!
//! Most errors of HiFi reads miscount a run of one base or of two. So each run of one base is first *compressed* to one base, and
//! each run of two to two units. The read is then cut in the middle of each minimizer. Both strands get the same cuts.

use thresh_dna::{Instructions, mix};

use super::Bases;
use super::compress::Compressed;

/// The length of the k-mers whose minimizers cut a read, in compressed bases. They fill a `u32`.
const K: usize = 16;
/// A k-mer cuts if its hash is less than all others in a window of so many. A token is about half as long. An array of a short
/// unit has no such k-mer, and is one token.
const WINDOW: u32 = 160;
/// A k-mer with a greater hash is hardly ever a minimizer, so it is not tried.
const GREATEST_HASH: u32 = u32::MAX / WINDOW * 16;
/// No more tokens of a read are used, so that a place in it fits 16 bits.
pub const MOST_TOKENS: usize = (1 << 15) - 1;

/// The length that each code stands for. The lesser codes are exact, and the others are within an eighth.
static LENGTHS: [u32; 256] = {
    let (mut lengths, mut code) = ([0; 256], 0);
    while code < 256 {
        lengths[code] = if code < 192 { code } else { (24 * (8 + code % 8)) << (code / 8 - 24) } as u32;
        code += 1;
    }
    lengths
};

/// What stands for the compressed bases between two cuts. From the highest bit down, it has 22 bits of a hash that is the same on
/// both strands, 8 for its length, one that says whether it is [weak](Self::is_weak), and one for its strand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Token(pub u32);

impl Token {
    const WEAK: u32 = 2;

    /// `hashes` are those of its two strands, which must differ.
    pub(super) fn new([forward, backward]: [u32; 2], len: u32) -> Self {
        let hash = mix(u64::from(forward.min(backward)) << 32 | u64::from(forward.max(backward))) as u32;
        let code = if len < 192 { len } else { LENGTHS.partition_point(|&it| it <= len) as u32 - 1 };
        Self(hash << 10 | code << 2 | u32::from(forward > backward))
    }

    /// The number of its compressed bases.
    #[inline]
    pub fn span(self) -> u32 {
        LENGTHS[(self.0 >> 2) as u8 as usize]
    }

    /// Whether no other read of its place was found to have it.
    #[inline]
    pub fn is_weak(self) -> bool {
        self.0 & Self::WEAK != 0
    }

    #[inline]
    pub(super) fn weak_if(self, is_weak: bool) -> Self {
        Self(self.id() | if is_weak { Self::WEAK } else { 0 })
    }

    /// What two tokens of the same bases on the same strand have in common.
    #[inline]
    pub(super) fn id(self) -> u32 {
        self.0 & !Self::WEAK
    }

    /// The token of the other strand.
    #[inline]
    pub fn flipped(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// The tokens of the other strand.
pub fn flipped(tokens: &[Token]) -> impl Iterator<Item = Token> {
    tokens.iter().rev().map(|token| token.flipped())
}

/// The compressed bases in some tokens.
pub fn span(tokens: &[Token]) -> u32 {
    tokens.iter().map(|token| token.span()).sum()
}

/// So many tokens are compared at once.
const LANES: usize = 8;

/// A bit for each place at which the two differ.
#[inline(always)]
fn differing((one, other): (&[Token; LANES], &[Token; LANES])) -> u8 {
    (0..LANES).fold(0, |bits, at| bits | u8::from(one[at].id() != other[at].id()) << at)
}

/// The number of tokens with which both begin.
#[inline(always)]
pub(super) fn common_prefix(one: &[Token], other: &[Token]) -> usize {
    let mut len = 0;
    for bits in one.as_chunks().0.iter().zip(other.as_chunks().0).map(differing) {
        if bits != 0 {
            return len + bits.trailing_zeros() as usize;
        }
        len += LANES;
    }
    len + one[len..].iter().zip(&other[len..]).take_while(|(a, b)| a.id() == b.id()).count()
}

/// The number of tokens with which both end.
#[inline(always)]
pub(super) fn common_suffix(one: &[Token], other: &[Token]) -> usize {
    let mut len = 0;
    for bits in one.as_rchunks().1.iter().rev().zip(other.as_rchunks().1.iter().rev()).map(differing) {
        if bits != 0 {
            return len + bits.leading_zeros() as usize;
        }
        len += LANES;
    }
    len + one.iter().rev().zip(other.iter().rev()).skip(len).take_while(|(a, b)| a.id() == b.id()).count()
}

/// Whether some tokens lie in a tandem array.
pub(super) fn is_periodic(tokens: &[Token]) -> bool {
    let mut ids = Vec::from_iter(tokens.iter().map(|it| it.id()));
    ids.sort_unstable();
    ids.dedup();
    5 * ids.len() < 4 * tokens.len()
}

/// A read that has been cut.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Cut {
    /// Its tokens. The bases before the first cut and after the last are in none.
    pub tokens: Vec<Token>,
    /// The base at which each begins, and last that at which the last one ends.
    pub cuts: Vec<u32>,
}

/// Cuts reads, and keeps its buffers from one to the next.
#[derive(Default)]
pub struct Cutter {
    compressed: Compressed,
    /// For each compressed base, a hash of the k-mer that begins with it.
    forward: Vec<u32>,
    /// The same for the other strand.
    backward: Vec<u32>,
    /// The hash by which those k-mers compete.
    hashes: Vec<u32>,
    /// The first base and the hash of each k-mer that may be a minimizer.
    candidates: Vec<(u32, u32)>,
}

impl Cutter {
    /// Cuts a read.
    pub fn cut(&mut self, read: Bases) -> Cut {
        let instructions = Instructions::best();
        instructions.run(
            #[inline(always)]
            || {
                self.compressed.set(read, instructions);
                self.hash();
                self.find_candidates();
                let mut cut = self.cut_at_minimizers();
                self.compressed.trace(&mut cut.cuts, instructions);
                cut
            },
        )
    }

    #[inline(always)]
    fn hash(&mut self) {
        let (Self { compressed, forward, backward, hashes, .. }, scramble) = (self, |kmer: u32| {
            let mixed = (kmer ^ kmer >> 15).wrapping_mul(0x2c1b_3c6d);
            (mixed ^ mixed >> 13).wrapping_mul(0x297a_2d39)
        });
        let (words, len) = compressed.bases();
        forward.resize(32 * (words.len() - 1), 0);
        for (two, kmers) in words.windows(2).zip(forward.as_chunks_mut::<32>().0) {
            // Otherwise the compiler takes many words at once, and scatters their k-mers.
            let halves = std::hint::black_box([two[0] as u32, (two[0] >> 32) as u32, two[1] as u32]);
            for (two, kmers) in halves.windows(2).zip(kmers.as_chunks_mut::<K>().0) {
                *kmers = std::array::from_fn(|at| two[0] >> (2 * at) | two[1] << 1 << (31 - 2 * at));
            }
        }
        forward.truncate((len + 1).saturating_sub(K));
        backward.resize(forward.len(), 0);
        hashes.resize(forward.len(), 0);
        for ((forward, backward), hash) in forward.iter_mut().zip(backward).zip(hashes) {
            let kmer = *forward;
            let fours = (kmer >> 2 & 0x3333_3333) | (kmer & 0x3333_3333) << 2;
            let reversed = ((fours >> 4 & 0x0f0f_0f0f) | (fours & 0x0f0f_0f0f) << 4).swap_bytes();
            (*forward, *backward) = (scramble(reversed), scramble(!kmer));
            // A cut within a run of two bases would lie elsewhere in the bases of the other strand.
            let changes = (kmer ^ kmer >> 4) >> (K - 4);
            *hash = if changes & 3 == 0 || changes & 12 == 0 { u32::MAX } else { forward.wrapping_add(*backward) };
        }
    }

    #[inline(always)]
    fn find_candidates(&mut self) {
        self.candidates.clear();
        for (start, hashes) in (0..).step_by(64).zip(self.hashes.chunks(64)) {
            let mut bits = (0..).zip(hashes).fold(0, |bits, (at, &hash)| bits | u64::from(hash <= GREATEST_HASH) << at);
            while bits != 0 {
                let at = bits.trailing_zeros();
                self.candidates.push((start + at, hashes[at as usize]));
                bits &= bits - 1;
            }
        }
    }

    /// The first base of each minimizer.
    #[inline(always)]
    fn minimizers(&self) -> impl Iterator<Item = usize> {
        let all = &self.candidates;
        all.iter().enumerate().filter_map(move |(index, &(at, hash))| {
            let from = all[..index].iter().rev().find(|it| it.1 <= hash || at - it.0 > WINDOW).map_or(0, |it| it.0 + 1);
            let right = all[index + 1..].iter().find(|it| it.1 <= hash || it.0 - from >= WINDOW);
            (right.map_or(self.hashes.len() as u32, |it| it.0) - from >= WINDOW).then_some(at as usize)
        })
    }

    /// The cuts are still among the compressed bases.
    #[inline(always)]
    fn cut_at_minimizers(&self) -> Cut {
        let (mut ends, mut tokens) = (Vec::<usize>::with_capacity(self.hashes.len() / 64), Vec::new());
        tokens.reserve(ends.capacity());
        for end in self.minimizers() {
            if let Some(&start) = ends.last() {
                let sum = |all: &[u32]| all[start..=end].iter().fold(0_u32, |sum, it| sum.wrapping_add(it ^ it >> 14));
                let hashes = [sum(&self.forward), sum(&self.backward)];
                // A palindrome has no strand, so it is made one token with both of its neighbours.
                if hashes[0] == hashes[1] {
                    ends.pop();
                    tokens.pop();
                    continue;
                } else if tokens.len() == MOST_TOKENS {
                    break;
                }
                tokens.push(Token::new(hashes, (end - start) as u32));
            }
            ends.push(end);
        }
        Cut { tokens, cuts: ends.iter().map(|end| (end + K / 2) as u32).collect() }
    }
}
