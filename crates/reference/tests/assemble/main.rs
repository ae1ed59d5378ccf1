//! The reference against its definition, spelled out on strings.

mod contigs;
mod letters;
mod unitigs;
