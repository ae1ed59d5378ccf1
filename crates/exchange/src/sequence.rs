//! Puts the frames of one link back in order, each once.
//!
//! A sound connection does this by itself. Checking it here keeps exact counts from resting on that.

use std::collections::BTreeMap;

/// The most that early frames may hold before the link is given up.
const MOST_HELD_BYTES: usize = 8 << 20;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// It is the next frame: handle it, and then whatever [`Sequence::release`] gives.
    Due,
    /// It is a duplicate, or has been put by until its turn.
    NotDue,
    /// Too much has overtaken a frame for it to be merely late.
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
