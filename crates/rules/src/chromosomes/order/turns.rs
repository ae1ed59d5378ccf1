//! Reverses and rotates short runs of neighbouring blocks, wherever that makes their contacts likelier.

use super::layout::{Layout, Link, Oriented, Spot, reverse};
use crate::chromosomes::decay::{BIT, Window};

/// The most blocks in a run.
const LONGEST_RUN: usize = 4;

/// The blocks of one scaffold, while they are rearranged.
struct Row {
    lens: Vec<i64>,
    /// The contacts of each with the blocks that it may come near.
    links: Vec<Vec<Link>>,
    spots: Vec<Spot>,
    window: Window,
}

impl Row {
    fn lay(&mut self, run: &[Oriented], mut start: i64) {
        for block in run {
            let end = start + self.lens[block.number as usize];
            let (origin, sign) = if block.is_reversed { (end - 1, -1) } else { (start, 1) };
            self.spots[block.number as usize] = Spot { origin, sign, ..self.spots[block.number as usize] };
            start = end;
        }
    }

    /// Lays a run from `start` on, and gives twice the gain of its contacts. Its blocks have been marked by a rank of 1.
    fn gain(&mut self, run: &[Oriented], start: i64) -> i64 {
        self.lay(run, start);
        let of_block = |block: &Oriented| -> i64 {
            let own = self.spots[block.number as usize];
            let of_link = |link: &Link| {
                let other = &self.spots[link.other()];
                self.window.gain((own.at(link.here()) - other.at(link.there())).abs()) << (1 - other.rank)
            };
            self.links[block.number as usize].iter().map(of_link).sum()
        };
        run.iter().map(of_block).sum()
    }

    /// Replaces a run by the best of its variants, if that gains more than `margin`.
    fn improve(&mut self, run: &mut [Oriented], start: i64, margin: i64) {
        run.iter().for_each(|block| self.spots[block.number as usize].rank = 1);
        let (mut best, mut most, last) = (run.to_vec(), self.gain(run, start) + 2 * margin, run.len() - 1);
        let mut variant = run.to_vec();
        for way in 0..if last == 0 { 1 } else { 5 } {
            variant.copy_from_slice(run);
            match way {
                0 => reverse(&mut variant),
                1 | 2 => {
                    variant[0].is_reversed ^= way == 2;
                    variant.rotate_left(1);
                }
                _ => {
                    variant[last].is_reversed ^= way == 4;
                    variant.rotate_right(1);
                }
            }
            let gain = self.gain(&variant, start);
            if gain > most {
                most = gain;
                best.copy_from_slice(&variant);
            }
        }
        run.copy_from_slice(&best);
        self.lay(run, start);
        run.iter().for_each(|block| self.spots[block.number as usize].rank = 0);
    }
}

impl Layout<'_> {
    pub(super) fn turn_blocks(&mut self, size: i64, window: Window) {
        let margin = if size == 0 { BIT / 100 } else { 2 * BIT };
        let runs = Vec::from_iter(self.blocks(size, window).into_iter().enumerate().map(|(number, bounds)| {
            let parts = &self.scaffolds[number].parts;
            if bounds.len() <= 2 {
                return parts.clone();
            }
            let mut row = self.row(number, &bounds, window);
            let mut order =
                Vec::from_iter((0..row.lens.len() as u32).map(|number| Oriented { number, is_reversed: false }));
            row.lay(&order, 0);
            let mut start = 0;
            for first in 0..order.len() {
                for end in first + 1..=order.len().min(first + LONGEST_RUN) {
                    if order[first..end].iter().all(|it| row.lens[it.number as usize] < self.longest_movable) {
                        row.improve(&mut order[first..end], start, margin);
                    }
                }
                start += row.lens[order[first].number as usize];
            }
            let mut turned = Vec::with_capacity(parts.len());
            for Oriented { number, is_reversed } in order {
                let before = turned.len();
                turned.extend_from_slice(&parts[bounds[number as usize]..bounds[number as usize + 1]]);
                if is_reversed {
                    reverse(&mut turned[before..]);
                }
            }
            turned
        }));
        self.settle(runs);
    }

    fn row(&self, number: usize, bounds: &[usize], window: Window) -> Row {
        let (scaffold, count) = (&self.scaffolds[number], bounds.len() - 1);
        let starts = Vec::from_iter(bounds.iter().map(|&rank| scaffold.starts[rank]));
        let block_of = Vec::from_iter((0..count).flat_map(|it| std::iter::repeat_n(it, bounds[it + 1] - bounds[it])));
        let depth = |block: usize, place: i64| (place - starts[block]).min(starts[block + 1] - place);
        let mut links = vec![Vec::new(); count];
        for (&part, &own) in scaffold.parts.iter().zip(&block_of) {
            for (here, spot, there) in self.contacts_of(part).filter(|it| it.1.scaffold as usize == number) {
                let other = block_of[spot.rank as usize];
                let may_meet = own.abs_diff(other) <= LONGEST_RUN + 1 || (here - there).abs() < window.width;
                if own != other && may_meet && depth(own, here) + depth(other, there) < window.width {
                    links[own].push(Link::new(here.abs_diff(starts[own]), other, there.abs_diff(starts[other])));
                }
            }
        }
        let lens = starts.windows(2).map(|two| two[1] - two[0]).collect();
        Row { lens, links, spots: vec![Spot::default(); count], window }
    }
}
