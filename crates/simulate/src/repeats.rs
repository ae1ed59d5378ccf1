//! The repeats that simple genomes and those of plants have in common.

use std::ops::Range;

use crate::Recipe;
use crate::random::Rng;
use crate::words::WORD_BASES;

/// A line of `repeats.bed`.
pub(crate) struct RepeatCopy {
    pub name: String,
    /// Its place in the subgenome.
    pub range: Range<u64>,
    pub age: f64,
    pub reversed: bool,
    /// What the parts of one copy share, if later insertions can split it.
    pub copy: Option<u64>,
}

/// Gives one period of each satellite's tandem array, packed into words.
pub(crate) fn satellite_arrays(recipe: &Recipe) -> Vec<Vec<u64>> {
    (0..recipe.satellite_families).map(|family| satellite_array(family, Rng::new(recipe.seed, "satellites"))).collect()
}

/// Packs 32 copies of a monomer, since that many always fill whole words. The first satellite is wheat's GAA repeat,
/// whatever the seed.
fn satellite_array(family: u64, satellites: Rng) -> Vec<u64> {
    let mut rng = satellites.child(family);
    let monomer: Vec<u64> = match family {
        0 => vec![2, 0, 0],
        _ => (0..[120, 340, 500][(family as usize - 1) % 3]).map(|_| rng.below(4)).collect(),
    };
    let bases = monomer.repeat(WORD_BASES as usize);
    bases.chunks(WORD_BASES as usize).map(|bases| bases.iter().rfold(0, |word, base| word << 2 | base)).collect()
}
