//! Compares the reference with its definition, which is spelled out here on strings.

mod contigs;
mod letters;
mod unitigs;
