//! Runs the graph on teams in memory, and compares it with a naive implementation and with the reference.

mod contigs;
mod hostile;
mod naive;
mod public_graph;
mod sequences;
mod toy;
mod unitigs;
