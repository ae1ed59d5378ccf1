//! Synthetic genomes with known repeats, and their reads.
