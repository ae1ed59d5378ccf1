//! From FASTQ and FASTA files to packed batches of reads.
