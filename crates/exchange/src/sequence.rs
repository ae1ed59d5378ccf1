//! Puts the frames of one link back in order, and drops duplicates.
//!
//! A healthy connection does this by itself. It is checked here as well, so that exact k-mer counts do not depend on
//! the connection being healthy.

use std::collections::BTreeMap;

/// If the frames that have come early take more than this, the missing frame is taken to be lost.
const MOST_HELD_BYTES: usize = 8 << 20;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// The frame is the next in order. Handle it, and then every frame that [`Sequence::release`] gives.
    Due,
    /// The frame is a duplicate, or has come early and is kept until its turn.
    NotDue,
    /// So many frames have overtaken an earlier one that it must have been lost.
    Lost,
}

#[derive(Default)]
pub(crate) struct Sequence {
    next: u32,
    early: BTreeMap<u32, Vec<u8>>,
}

impl Sequence {
    pub fn arrive(&mut self, number: u32, frame: &[u8]) -> Arrival {
        if number == self.next {
            self.next = self.next.wrapping_add(1);
            return Arrival::Due;
        }
        if number.wrapping_sub(self.next) < u32::MAX / 2 {
            if self.early.values().map(Vec::len).sum::<usize>() > MOST_HELD_BYTES {
                return Arrival::Lost;
            }
            self.early.insert(number, frame.to_vec());
        }
        Arrival::NotDue
    }

    /// How many frames have been due.
    pub fn received(&self) -> u32 {
        self.next
    }

    pub fn release(&mut self) -> Option<Vec<u8>> {
        let frame = self.early.remove(&self.next)?;
        self.next = self.next.wrapping_add(1);
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicates_are_dropped_and_early_frames_wait() {
        let mut sequence = Sequence::default();
        let mut handled = Vec::new();
        for number in [0, 0, 2, 3, 2, 1, 3, 4] {
            if sequence.arrive(number.into(), &[number]) == Arrival::Due {
                handled.push(number);
                handled.extend(std::iter::from_fn(|| sequence.release()).flatten());
            }
        }
        assert_eq!(handled, [0, 1, 2, 3, 4]);
    }
}
