//! Converts between bases and their letters.

/// The letter of each base.
pub const LETTERS: [u8; 4] = *b"ACGT";

/// The base that an upper-case or lower-case letter stands for, or `None` if the letter is not one of ACGT.
/// U is read as T.
pub const fn base_of(letter: u8) -> Option<u8> {
    match letter.to_ascii_uppercase() {
        b'A' => Some(0),
        b'C' => Some(1),
        b'G' => Some(2),
        b'T' | b'U' => Some(3),
        _ => None,
    }
}

/// The letters of the 32 bases in a word, in groups of four.
#[inline]
pub fn spell_word(word: u64) -> [[u8; 4]; 8] {
    const LETTERS_OF_BYTE: [[u8; 4]; 256] = {
        let mut table = [[0; 4]; 256];
        let mut at = 0;
        while at < 4 * 256 {
            table[at / 4][at % 4] = LETTERS[(at / 4) >> (at % 4 * 2) & 3];
            at += 1;
        }
        table
    };
    word.to_le_bytes().map(|byte| LETTERS_OF_BYTE[usize::from(byte)])
}
