//! The home of every junction of a block of bases.

use crate::layout::{Layout, rank};
use crate::record::bases_at;

/// Writes the home of the junction at each position of `forward`.
pub fn homes(layout: &Layout, forward: &[u8], homes: &mut [u32]) {
    let ranks: Vec<u32> = (0..homes.len() + layout.window())
        .map(|at| {
            let mmer = bases_at::<1>(forward, at, layout.m);
            rank(mmer.0[0] as u32, mmer.reverse_complement(layout.m).0[0] as u32)
        })
        .collect();
    for (home, window) in homes.iter_mut().zip(ranks.windows(layout.window())) {
        *home = layout.home_of_rank(window.iter().fold(u32::MAX, |least, &rank| least.min(rank)));
    }
}
