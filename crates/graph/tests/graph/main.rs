//! The graph phases on teams in memory, against their naive twin and against the reference.

mod contigs;
mod hostile;
mod naive;
mod toy;
mod unitigs;
