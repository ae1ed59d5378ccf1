//! From the pairs of Hi-C to the seat of each piece in a chromosome.

mod contacts;
mod outlines;
mod pieces;
mod regions;

use thresh_exchange::{Result, Team};
use thresh_rules::chromosomes::order::Seat;
use thresh_rules::chromosomes::pieces::{Depth, Piece};
use thresh_rules::chromosomes::regions::{Bounds, GROWING_ROUNDS};
use thresh_shuffle::Inbox;

pub use self::contacts::{Contacts, Summary};
use self::pieces::Pieces;
use self::regions::Problem;
use crate::genome::Genome;
use crate::kept::Kept;

/// The pieces of a home, each with its seat if it has one.
type Seated = Vec<(Piece, Option<Seat>)>;

/// Those of each of this node's homes.
pub(crate) struct Ordered {
    pub homes: Vec<Kept<Seated>>,
    /// The number of chromosomes.
    pub chromosomes: usize,
    /// That of the ends that count.
    pub depth: Depth,
}

/// Takes the ends that [`Contacts::deliver`] has given. `advance` is called now and then. The whole team must call this.
pub(crate) fn order(
    team: &Team,
    contigs: &Genome,
    ends: Inbox,
    bounds: Bounds,
    advance: &(dyn Fn() + Sync),
) -> Result<Ordered> {
    let pieces = Pieces::cut(team, contigs, ends)?;
    let depth = pieces.depth;
    let (problem, regions) = (Problem { team, pieces: &pieces, depth, bounds, advance }, bounds.regions(depth));
    if regions == 1 {
        return Ok(problem.order(&problem.label(None, |_, _| Some(0))?, false)?.0);
    }
    let mut labels = problem.label(None, |piece, _| bounds.first_label(piece, depth))?;
    for _ in 0..GROWING_ROUNDS {
        labels = problem.vote(&labels)?;
    }
    labels = problem.label(Some(&labels), |piece, label| Some(label.unwrap_or(piece.ends.start) % regions))?;
    labels = problem.order(&labels, true)?.1;
    Ok(problem.order(&problem.vote(&labels)?, false)?.0)
}
