//! Made-up histories, from which the origin of each copied byte can be told.
//!
//! Place `i` of the first history holds `i % 256`, and the second holds that plus `1 + i / 256`. A byte of text that
//! is the same after both came from the slice itself. Otherwise the pair of bytes names a place in the history.

/// How far back deflate copies from.
pub const HISTORY_BYTES: usize = 32 << 10;

/// The made-up history for pass 0 or 1.
pub fn made_up(pass: usize) -> impl Iterator<Item = u8> {
    (0..HISTORY_BYTES).map(move |place| (place + pass * (1 + place / 256)) as u8)
}

/// A true history, as a table from pairs of bytes to the byte that they stand for.
pub struct History(Box<[u8; 1 << 16]>);

impl Default for History {
    /// What a stream begins with, and never copies from.
    fn default() -> Self {
        Self::new(&[0; HISTORY_BYTES])
    }
}

impl History {
    /// A table's row is the difference of the two bytes, and its column is the first.
    pub fn new(text: &[u8]) -> Self {
        assert_eq!(text.len(), HISTORY_BYTES);
        let mut table: Vec<u8> = (0..=255).collect();
        table.extend_from_slice(text);
        table.resize(1 << 16, 0);
        Self(table.try_into().expect("it has just been given that size"))
    }

    /// Turns the first pass's text into the true one. Leaves alone what lies beyond the second's end.
    pub fn fill_in(&self, first: &mut [u8], second: &[u8]) {
        const GROUP: usize = 16;
        let true_byte =
            |first: u8, second: u8| self.0[usize::from(second.wrapping_sub(first)) << 8 | usize::from(first)];
        let ((firsts, first_tail), (seconds, second_tail)) =
            (first[..second.len()].as_chunks_mut::<GROUP>(), second.as_chunks::<GROUP>());
        for (first, second) in firsts.iter_mut().zip(seconds).filter(|(first, second)| first != second) {
            *first = std::array::from_fn(|at| true_byte(first[at], second[at]));
        }
        for (first, &second) in first_tail.iter_mut().zip(second_tail) {
            *first = true_byte(*first, second);
        }
    }
}
