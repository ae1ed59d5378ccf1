//! The partitioned k-mer table.
