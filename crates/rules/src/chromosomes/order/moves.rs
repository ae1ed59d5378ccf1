//! Divides scaffolds into blocks, and moves each block to where its contacts point.

use std::ops::Range;

use thresh_dna::mix;

use super::layout::{Layout, Oriented, reverse};
use crate::chromosomes::decay::{BIT, Decay, Window};

/// A block does not move for the sake of fewer contacts.
const LEAST_CONTACTS: u32 = 3;
/// It tries so many joins on either side of the place where its contacts are densest.
const TRIED_JOINS: usize = 4;

/// The far end of a contact of a block, with the place of its near end in the block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Target {
    scaffold: u32,
    place: i64,
    within: i64,
}

/// Where a block may go: between the parts that meet at a place of a scaffold.
#[derive(Clone, Copy)]
struct Destination {
    scaffold: u32,
    place: i64,
    is_reversed: bool,
}

/// A run of parts with the ascending targets of its contacts.
struct Block<'a> {
    scaffold: u32,
    places: Range<i64>,
    targets: &'a [Target],
}

impl Block<'_> {
    fn len(&self) -> i64 {
        self.places.end - self.places.start
    }

    /// The gain of its contacts at a destination, and the number that gain anything.
    fn gain_at(&self, to: Destination, window: Window) -> (i64, u32) {
        let (len, reach) = (self.len(), window.width + self.len());
        let closed =
            |place: i64| if to.scaffold == self.scaffold && place >= self.places.end { place - len } else { place };
        let first = self.targets.partition_point(|it| (it.scaffold, it.place) < (to.scaffold, to.place - reach));
        let near =
            self.targets[first..].iter().take_while(|it| it.scaffold == to.scaffold && it.place < to.place + reach);
        near.fold((0, 0), |(sum, count), target| {
            let beyond = closed(target.place) - closed(to.place);
            let within = if (beyond < 0) != to.is_reversed { target.within } else { len - target.within };
            let gain = window.gain(beyond.abs() + within);
            (sum + gain, count + u32::from(gain > 0))
        })
    }
}

impl Layout<'_> {
    /// For each scaffold, the ranks at which its blocks begin, and then the number of its parts. A block begins at the weakest
    /// join in each stretch of `size`, and the stretches differ from one call to the next. A size of 0 gives the parts.
    pub(super) fn blocks(&mut self, size: i64, window: Window) -> Vec<Vec<usize>> {
        self.divisions += 1;
        let shift = (mix(self.divisions) % size.max(1) as u64) as i64;
        let divided = self.scaffolds.iter().enumerate().map(|(number, scaffold)| {
            let (starts, count) = (&scaffold.starts, scaffold.parts.len());
            if size == 0 || count == 1 {
                return (0..=count).collect();
            }
            let strengths = self.strengths(number, window);
            // Fewer contacts span a join near an end.
            let room = |rank: usize| (4 * starts[rank].min(scaffold.len() - starts[rank])).min(window.width) as f64;
            let weakest = |ranks: &[usize]| {
                ranks.iter().copied().min_by_key(|&rank| (1024.0 * strengths[rank] as f64 / room(rank).sqrt()) as i64)
            };
            let joins = Vec::from_iter(1..count);
            let stretches = joins.chunk_by(|&one, &next| (starts[one] + shift) / size == (starts[next] + shift) / size);
            [0].into_iter().chain(stretches.filter_map(weakest)).chain([count]).collect()
        });
        divided.collect()
    }

    /// Moves all blocks at once, each if another place is clearly better, and as good as a true place should be.
    pub(super) fn move_blocks(&mut self, size: i64, window: Window, decay: &Decay) {
        let blocks = self.blocks(size, window);
        let (mut arrivals, mut targets) = (vec![Vec::<(i64, Vec<Oriented>)>::new(); blocks.len()], Vec::new());
        for ((number, scaffold), bounds) in (0..).zip(&self.scaffolds).zip(blocks) {
            for ranks in bounds.windows(2).map(|two| two[0]..two[1]) {
                let places @ Range { start, end } = scaffold.starts[ranks.start]..scaffold.starts[ranks.end];
                let is_outer =
                    |&rank: &usize| (scaffold.starts[rank] - start).min(end - scaffold.starts[rank + 1]) < window.width;
                targets.clear();
                for rank in ranks.clone().filter(is_outer) {
                    for (here, other, place) in self.contacts_of(scaffold.parts[rank]) {
                        let is_outside = other.scaffold != number || !places.contains(&place);
                        if is_outside && (here - start).min(end - here) < window.width {
                            targets.push(Target { scaffold: other.scaffold, place, within: here - start });
                        }
                    }
                }
                targets.sort_unstable_by_key(|it| (u64::from(it.scaffold) << 40) + it.place as u64);
                let stay = Destination { scaffold: number, place: (start + end) / 2, is_reversed: false };
                let block = Block { scaffold: number, places, targets: &targets };
                let to = (block.len() < self.longest_movable)
                    .then(|| self.better_place(&block, window, decay))
                    .flatten()
                    .unwrap_or(stay);
                let mut parts = scaffold.parts[ranks].to_vec();
                if to.is_reversed {
                    reverse(&mut parts);
                }
                arrivals[to.scaffold as usize].push((to.place, parts));
            }
        }
        self.settle(arrivals.into_iter().map(|mut blocks| {
            blocks.sort_by_key(|block| block.0);
            blocks.into_iter().flat_map(|block| block.1).collect()
        }));
    }

    fn better_place(&self, block: &Block, window: Window, decay: &Decay) -> Option<Destination> {
        let Target { scaffold, place, .. } = self.densest(block, window)?;
        let present = Destination { scaffold: block.scaffold, place: block.places.start, is_reversed: false };
        let least = 1.5 * self.expected(decay, [block.len(), window.width], window).least();
        let least = (block.gain_at(present, window).0 * 11 / 10 + 5 * BIT).max(least as i64);
        let starts = &self.scaffolds[scaffold as usize].starts;
        let first = starts.partition_point(|&start| start < place).saturating_sub(TRIED_JOINS);
        let is_elsewhere =
            |place: &&i64| scaffold != block.scaffold || !(block.places.start..=block.places.end).contains(place);
        let places = starts[first..].iter().take(2 * TRIED_JOINS).filter(is_elsewhere);
        let tried =
            places.flat_map(|&place| [false, true].map(|is_reversed| Destination { scaffold, place, is_reversed }));
        let good = tried
            .map(|to| (block.gain_at(to, window), to))
            .filter(|it| it.0.0 > least && it.0.1 >= self.least_contacts(LEAST_CONTACTS));
        good.max_by_key(|it| it.0.0).map(|it| it.1)
    }

    /// The middle one of the most targets that lie close together, in the block's own scaffold or in a longer one. With few contacts it
    /// stays in its own, since only a join is weighed against its rivals, and centromeres can touch as often as neighbours do.
    fn densest(&self, block: &Block, window: Window) -> Option<Target> {
        let len_of = |scaffold: u32| self.scaffolds[scaffold as usize].len();
        let reach = window.width.min(13 * self.nearest() as i64 + 2 * block.len());
        let may_leave = self.setting.depth.is_ample();
        let (targets, mut end, mut most) = (block.targets, 0, (0, 0));
        for (start, first) in targets.iter().enumerate() {
            while targets.get(end).is_some_and(|it| it.scaffold == first.scaffold && it.place < first.place + reach) {
                end += 1;
            }
            if end - start >= most.0
                && (first.scaffold == block.scaffold || may_leave && len_of(first.scaffold) > len_of(block.scaffold))
            {
                most = (end - start, (start + end) / 2);
            }
        }
        (most.0 >= 2).then(|| targets[most.1])
    }
}
