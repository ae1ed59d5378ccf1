//! Packs the text of a result for the network. Nearly all of it is letters of ACGT, which then take two bits each.
//!
//! The text is cut into groups of 64 blocks of 32 letters. A group is sent as a word with a bit for each of its blocks,
//! and then as those blocks: packed where the bit is set, and as they are elsewhere. The text's last block may be short.

use thresh_dna::spell_word;

const BLOCK_BYTES: usize = 32;
const GROUP_BYTES: usize = 64 * BLOCK_BYTES;

/// Appends the packed form of any text to `out`.
pub(super) fn pack(text: &[u8], out: &mut Vec<u8>) {
    for group in text.chunks(GROUP_BYTES) {
        let (start, mut are_packed) = (out.len(), 0_u64);
        out.extend_from_slice(&are_packed.to_le_bytes());
        for (number, block) in group.chunks(BLOCK_BYTES).enumerate() {
            match block.try_into().ok().and_then(bases_of) {
                Some(bases) => {
                    are_packed |= 1 << number;
                    out.extend_from_slice(&bases.to_le_bytes());
                }
                None => out.extend_from_slice(block),
            }
        }
        out[start..][..size_of::<u64>()].copy_from_slice(&are_packed.to_le_bytes());
    }
}

/// The text that [`pack`] was given.
pub(super) fn unpack(mut packed: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(4 * packed.len());
    while let Some(are_packed) = take_word(&mut packed) {
        for number in 0..GROUP_BYTES / BLOCK_BYTES {
            if are_packed >> number & 1 == 1 {
                text.extend_from_slice(spell_word(take_word(&mut packed).expect("a member packed it")).as_flattened());
            } else {
                text.extend_from_slice(packed.split_off(..BLOCK_BYTES.min(packed.len())).unwrap_or_default());
            }
        }
    }
    text
}

#[inline]
fn take_word(bytes: &mut &[u8]) -> Option<u64> {
    let word;
    (word, *bytes) = bytes.split_first_chunk()?;
    Some(u64::from_le_bytes(*word))
}

/// The packed bases of a block, if it has only the letters ACGT.
#[inline]
fn bases_of(block: &[u8; BLOCK_BYTES]) -> Option<u64> {
    let pack_eight = |letters: &[u8; 8]| {
        let letters = u64::from_le_bytes(*letters);
        // The codes of A, C, G and T give 0, 1, 2 and 3 in this way.
        let singles = (letters >> 1 ^ letters >> 2) & 0x0303_0303_0303_0303;
        let twos = (singles | singles >> 6) & 0x000f_000f_000f_000f;
        let fours = (twos | twos >> 12) & 0x0000_00ff_0000_00ff;
        (fours | fours >> 24) & 0xffff
    };
    let bases = block.as_chunks().0.iter().rfold(0, |later, eight| later << 16 | pack_eight(eight));
    (spell_word(bases).as_flattened() == block).then_some(bases)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packed(text: &[u8]) -> Vec<u8> {
        let mut packed = Vec::new();
        pack(text, &mut packed);
        assert_eq!(unpack(&packed), text);
        packed
    }

    #[test]
    fn any_text_comes_back_and_bases_take_a_quarter() {
        let mut rng = fastrand::Rng::with_seed(1);
        let bases: Vec<u8> = (0..3 * GROUP_BYTES).map(|_| b"ACGT"[rng.usize(..4)]).collect();
        assert_eq!(packed(&bases).len(), bases.len() / 4 + 3 * 8);
        for len in (0..100).chain(GROUP_BYTES - 40..GROUP_BYTES + 40) {
            let mut text = bases[..len].to_vec();
            packed(&text);
            for _ in 0..len.div_ceil(40) {
                text[rng.usize(..len)] = rng.u8(..);
            }
            packed(&text);
        }
    }
}
