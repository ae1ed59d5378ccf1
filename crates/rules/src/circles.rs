//! Which unitigs are circular molecules.
//!
//! A *loop* is a unitig that ends with the junction that it begins with. A circle gives one. So does a chromosome that ends with
//! the second copy of a duplication, but then the rest of the chromosome branches off at that junction.

use crate::Coverage;

/// A loop of fewer bases is far more often a tandem repeat than a molecule.
pub const SHORTEST_CIRCLE: usize = 1000;
/// A loop has more than so many times the depth of its errors, and of its pieces in the nucleus.
const FAINT_RATIO: u64 = 4;

/// Whether another unitig that ends at the junction of a loop shows that to be no molecule of its own. It may be one that the last
/// round has set aside. A long one does so however thin it is, as the chromosome does that ends with an array of many units.
pub fn leads_out(other: Coverage, of_loop: Coverage) -> bool {
    other.kmers >= SHORTEST_CIRCLE as u64 || FAINT_RATIO * other.mean_tenths() >= of_loop.mean_tenths()
}
