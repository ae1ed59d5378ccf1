//! Checks that a sample of contigs occurs in a simulated genome. The sample is indexed and the genome is computed block
//! by block, so the memory that is needed does not grow with the genome.
//!
//! In a heterozygous genome, a contig must occur in one of the haplotypes. A contig that mixes their alleles is missed,
//! so an assembly that collapses haplotypes needs [`crate::Score`] instead.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::ordered::map_in_order;
use crate::pattern_set::PatternSet;
use crate::shard::pieces;
use crate::{Genome, Shard};

const BLOCK_BASES: u64 = 1 << 22;

/// Which of the sampled contigs occur in the genome, whole and letter for letter, on either strand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verification {
    /// The part of the genome that was searched. A contig is wrong only if every shard misses it.
    pub shard: Shard,
    /// The number of contigs that were looked for.
    pub sampled: usize,
    /// Their total length.
    pub sampled_bases: usize,
    /// How many of them were found.
    pub found: usize,
    /// The headers of the others.
    pub missing: Vec<String>,
}

struct Contig {
    header: String,
    letters: Vec<u8>,
}

/// Looks in a shard of the genome for up to `sample` of the contigs that have at least `min_len` letters.
pub fn verify_contigs(
    genome: &Genome,
    files: &[PathBuf],
    sample: usize,
    min_len: usize,
    shard: Shard,
    threads: usize,
) -> Result<Verification> {
    let mut chosen = BTreeMap::new();
    for file in files {
        sample_file(file, sample, min_len, &mut chosen).with_context(|| format!("cannot read {}", file.display()))?;
    }
    let contigs: Vec<_> = chosen.into_values().collect();
    let is_found = search(genome, &contigs, shard, threads)?;
    let missing = contigs.iter().zip(is_found).filter(|(_, is_found)| !is_found);
    let missing: Vec<_> = missing.map(|(contig, _)| contig.header.clone()).collect();
    let sampled_bases = contigs.iter().map(|contig| contig.letters.len()).sum();
    Ok(Verification { shard, sampled: contigs.len(), sampled_bases, found: contigs.len() - missing.len(), missing })
}

/// Keeps the contigs with the smallest hashes, so that the sample does not depend on their order or on their files.
fn sample_file(file: &Path, sample: usize, min_len: usize, chosen: &mut BTreeMap<u64, Contig>) -> Result<()> {
    if file.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0) {
        return Ok(());
    }
    let mut records = needletail::parse_fastx_file(file)?;
    while let Some(record) = records.next().transpose()? {
        let letters = record.seq();
        let hash = xxh3_64(&letters);
        let is_wanted = chosen.len() < sample || chosen.last_key_value().is_some_and(|(&last, _)| hash < last);
        if is_wanted && letters.len() >= min_len.max(1) {
            let (header, letters) = (String::from_utf8_lossy(record.id()).into_owned(), letters.to_ascii_uppercase());
            ensure!(letters.iter().all(|letter| b"ACGT".contains(letter)), "contig {header} has letters besides ACGT");
            chosen.insert(hash, Contig { header, letters });
            if chosen.len() > sample {
                chosen.pop_last();
            }
        }
    }
    Ok(())
}

fn search(genome: &Genome, contigs: &[Contig], shard: Shard, threads: usize) -> Result<Vec<bool>> {
    let patterns = PatternSet::new(contigs.iter().map(|contig| &contig.letters[..]));
    // Blocks overlap by the longest contig, so each contig lies whole in the block where it starts.
    let longest = contigs.iter().map(|contig| contig.letters.len() as u64).max().unwrap_or(0);
    // The bases that a haplotype lacks count towards a range, so those blocks overlap by more.
    let overlap = longest * genome.haplotypes().count() as u64;
    let blocks = genome.sequences().into_iter().flat_map(|(sequence, len)| {
        let ranges = pieces(shard.of(len), BLOCK_BASES.max(longest)).map(move |it| it.start..len.min(it.end + overlap));
        ranges.flat_map(move |range| genome.haplotypes().map(move |alleles| (sequence, range.clone(), alleles)))
    });
    let search_block = |(sequence, range, alleles)| {
        let mut found = Vec::new();
        patterns.search(genome.alleles_into(sequence, range, alleles, &mut Vec::new()), |contig| found.push(contig));
        found
    };
    let mut is_found = vec![false; contigs.len()];
    map_in_order(blocks, threads, search_block, |found| {
        found.into_iter().for_each(|contig| is_found[contig] = true);
        Ok(())
    })?;
    Ok(is_found)
}
