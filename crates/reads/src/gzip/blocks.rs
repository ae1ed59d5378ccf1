//! Finds the start of a block in a deflate stream (RFC 1951), and builds the artificial blocks that let an ordinary
//! decoder start and stop there.

use sirocco::Format;
use sirocco::inflate::Decoder;

use super::history::HISTORY_BYTES;

/// No block's header is longer than this.
const HEADER_BYTES: usize = 320;
/// A candidate for the start of a block is accepted only if this many bytes after it decode without error.
pub const PROOF_BYTES: usize = 16 << 10;
/// The most text that is produced while a candidate is being checked.
const PROOF_TEXT_BYTES: usize = 256 << 10;

/// Returns a stored (uncompressed) block holding `history`. A decoder that is given it first can then copy from it.
pub fn history_block(history: impl Iterator<Item = u8>) -> Vec<u8> {
    let size = HISTORY_BYTES as u16;
    [0].into_iter().chain(size.to_le_bytes()).chain((!size).to_le_bytes()).chain(history).collect()
}

/// Returns empty blocks followed by the bits of `first_byte` from bit `shift` on. They bring a decoder, which must
/// start at a byte boundary, to a block that starts at that bit.
///
/// Shifting the stream's bits instead would not work, because stored blocks and gzip trailers are aligned to bytes.
pub fn lead_in(first_byte: u8, shift: u64) -> Vec<u8> {
    // Each entry is a value and its width in bits. The block is 93 bits long, which is odd, so a suitable number of
    // copies ends at any bit of a byte.
    const EMPTY_BLOCK: [(u64, u32); 7] = [
        (0b100, 3),             // not final, with its own codes
        (15 << 10, 14),         // 257 literals, 1 distance, 19 lengths for the code of their code lengths
        (1 << 6 | 1 << 51, 57), // in which "some zeros" and "one" get a bit each
        (127 << 1 | 1, 8),      // 138 zeros
        (107 << 1 | 1, 8),      // 118 zeros
        (0, 2),                 // a bit for the end of the block, and one for the distance
        (0, 1),                 // the end of the block
    ];
    let block = EMPTY_BLOCK.into_iter().flat_map(|(value, width)| (0..width).map(move |bit| (value >> bit) as u8 & 1));
    // 93 * 5 is 1 modulo 8.
    let blocks = block.cycle().take(93 * (shift as usize * 5 % 8));
    let bits: Vec<u8> = blocks.chain((shift..8).map(|bit| first_byte >> bit & 1)).collect();
    bits.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | bit)).collect()
}

/// Overwrites `bytes`, from bit `shift` of the last one on, with a final empty stored block.
///
/// A decoder ends exactly there only if a block really began at that bit, unless 35 bits match by chance.
pub fn lead_out(bytes: &mut Vec<u8>, shift: u64) {
    let last = bytes.last_mut().expect("the bit lies in a byte");
    *last = *last & ((1 << shift) - 1) | 1 << shift;
    bytes.extend((shift + 3 > 8).then_some(0));
    bytes.extend([0, 0, 0xff, 0xff]);
}

/// Finds blocks with dynamic Huffman codes. Nearly all blocks of real files are of that type.
pub struct Finder {
    decoder: Box<Decoder>,
    history_block: Vec<u8>,
    text: Vec<u8>,
}

impl Finder {
    pub fn new() -> Self {
        let (decoder, text) = (Box::new(Decoder::new(Format::Deflate)), vec![0; HISTORY_BYTES + PROOF_TEXT_BYTES]);
        Self { decoder, history_block: history_block(std::iter::repeat_n(0, HISTORY_BYTES)), text }
    }

    /// Returns the first bit within the first `searched` bytes at which a block starts. At least [`PROOF_BYTES`] more
    /// bytes should follow, unless the file ends.
    ///
    /// Candidates pass four tests, each slower and stricter than the one before: the header's fixed fields are in range
    /// (tested for 32 positions at once), its first Huffman code is complete, the decoder accepts the header, and the
    /// decoder accepts what follows.
    pub fn first_block(&mut self, bytes: &[u8], searched: usize) -> Option<u64> {
        let searched = searched.min(bytes.len().saturating_sub(HEADER_BYTES));
        for at in (0..searched).step_by(4) {
            let word = u128::from_le_bytes(*bytes[at..].first_chunk()?);
            let mut starts = plausible_starts(word as u64) & u32::MAX >> (8 * (at + 4).saturating_sub(searched));
            while starts != 0 {
                let bit = starts.trailing_zeros();
                let (rest, shift) = (&bytes[at + bit as usize / 8..], bit % 8);
                if has_complete_code(word >> bit) && self.decodes(rest, shift) && self.goes_on(rest, shift) {
                    return Some(at as u64 * 8 + u64::from(bit));
                }
                starts &= starts - 1;
            }
        }
        None
    }

    fn decodes(&mut self, bytes: &[u8], shift: u32) -> bool {
        let pairs = bytes.windows(2).take(HEADER_BYTES);
        let aligned: Vec<u8> = pairs.map(|pair| (u16::from_le_bytes([pair[0], pair[1]]) >> shift) as u8).collect();
        self.decoder.reset();
        [&self.history_block, &aligned]
            .iter()
            .all(|input| self.decoder.decompress(input, &mut self.text, false).is_ok())
    }

    /// Returns whether the bytes after a header decode. A large file contains valid headers by chance, but their blocks
    /// soon end in bits that are neither another block nor the end of a gzip member.
    fn goes_on(&mut self, bytes: &[u8], shift: u32) -> bool {
        self.decoder.reset();
        let lead = [&self.history_block[..], &lead_in(bytes[0], shift.into())].concat();
        let is_led_in = self.decoder.decompress(&lead, &mut self.text, false).is_ok();
        let proof = &bytes[1..bytes.len().min(PROOF_BYTES)];
        is_led_in
            && self.decoder.decompress(proof, &mut self.text, false).is_ok_and(|progress| {
                let after_trailer = proof.get(progress.consumed + 8..);
                // A short proof runs to the end of the file, so a true member ends within it, with a whole trailer.
                let is_short = bytes.len() < PROOF_BYTES;
                match after_trailer {
                    _ if !progress.done => progress.full || !is_short,
                    Some(rest) => [0x1f, 0x8b].starts_with(&rest[..rest.len().min(2)]),
                    None => !is_short,
                }
            })
    }
}

/// Returns a mask of the positions at which a header would have block type 2, and numbers of literal and distance codes
/// that are in range.
fn plausible_starts(word: u64) -> u32 {
    let four_ones = word & word >> 1 & word >> 2 & word >> 3;
    (!(word >> 1) & word >> 2 & !(four_ones >> 4) & !(four_ones >> 9)) as u32
}

/// Whether the code for the code lengths uses every bit pattern exactly once.
fn has_complete_code(header: u128) -> bool {
    /// For four lengths of three bits, how many of the 128 patterns they take.
    static PATTERNS: [u16; 1 << 12] = {
        let (mut table, mut lengths) = ([0; 1 << 12], 1);
        while lengths < table.len() {
            table[lengths] = table[lengths >> 3] + (128 >> (lengths & 7)) % 128;
            lengths += 1;
        }
        table
    };
    let count = 4 + (header >> 13) as u32 % 16;
    let lengths = (header >> 17) as u64 & ((1 << (3 * count)) - 1);
    (0..5).map(|group| PATTERNS[(lengths >> (12 * group)) as usize % PATTERNS.len()]).sum::<u16>() == 128
}
