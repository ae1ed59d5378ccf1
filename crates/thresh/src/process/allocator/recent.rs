//! The blocks that a thread has freed last. Most are buffers that its next task wants again, and taking them from here spares
//! the heap's one lock, for which the threads of a large node would otherwise queue.

const BLOCKS: usize = 32;
/// Larger blocks are few, and go straight back to the heap.
const BLOCK_BYTES_MAX: usize = 512 << 10;
/// A size is rounded up to so many significant bits, so that buffers of about one size can stand in for each other.
const SIZE_BITS: u32 = 3;

/// The size of the block that holds so many bytes.
pub fn block_bytes(bytes: usize) -> usize {
    let unit = 1 << (usize::BITS - bytes.leading_zeros()).saturating_sub(SIZE_BITS);
    if bytes <= BLOCK_BYTES_MAX { (bytes + unit - 1) & !(unit - 1) } else { bytes }
}

/// The address and the size of a block.
pub type Block = (usize, usize);

#[derive(Default)]
#[repr(align(128))]
pub struct RecentBlocks {
    /// An empty place has the size zero.
    sizes: [u32; BLOCKS],
    addresses: [usize; BLOCKS],
    /// The place that is used next if none is empty.
    turn: usize,
}

impl RecentBlocks {
    /// Takes a block of this size.
    pub fn take(&mut self, bytes: usize) -> Option<usize> {
        let place = self.sizes.iter().position(|&size| size as usize == bytes)?;
        self.sizes[place] = 0;
        Some(self.addresses[place])
    }

    /// Adds a block, and gives any for which there is no room.
    pub fn add(&mut self, (address, bytes): Block) -> Option<Block> {
        if bytes > BLOCK_BYTES_MAX {
            return Some((address, bytes));
        }
        let place = self.sizes.iter().position(|&size| size == 0).unwrap_or_else(|| {
            self.turn = (self.turn + 1) % BLOCKS;
            self.turn
        });
        self.replace(place, (address, bytes))
    }

    /// Takes all blocks.
    pub fn drain(&mut self) -> impl Iterator<Item = Block> {
        (0..BLOCKS).filter_map(|place| self.replace(place, (0, 0)))
    }

    fn replace(&mut self, place: usize, (address, bytes): Block) -> Option<Block> {
        let held = (self.addresses[place], self.sizes[place] as usize);
        (self.addresses[place], self.sizes[place]) = (address, bytes as u32);
        (held.1 > 0).then_some(held)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_block_comes_out_once_and_with_its_size() {
        let (mut rng, mut recent, mut held) = (fastrand::Rng::with_seed(1), RecentBlocks::default(), BTreeSet::new());
        for address in 0..10_000 {
            let wanted = rng.usize(1..2 * BLOCK_BYTES_MAX);
            let bytes = block_bytes(wanted);
            assert!((wanted..=wanted + wanted / 4).contains(&bytes) && block_bytes(bytes) == bytes);
            let out = match rng.u8(..3) {
                0 => recent.take(bytes).map(|address| (address, bytes)),
                _ => held.insert((address, bytes)).then(|| recent.add((address, bytes))).flatten(),
            };
            assert!(out.is_none_or(|block| held.remove(&block)));
        }
        assert_eq!(BTreeSet::from_iter(recent.drain()), held);
    }
}
