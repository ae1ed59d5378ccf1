//! Checks contigs against a simulated genome of any size, by two samples. The genome is computed a window at a time, so
//! the memory that is needed does not grow with it.
//!
//! - [`verify_contigs`] counts the errors in a sample of the contigs. Short seeds of each contig show the windows that
//!   it may come from, and it is then cut into exact pieces of those, as [`crate::Score`] cuts it. A piece that occurs
//!   only elsewhere is missed, so there are never fewer cuts than against the whole genome.
//! - [`cover_genome`] looks for a sample of the genome in all contigs. A place in a repeat is covered by any copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::Genome;
use crate::ordered::map_in_order;
use crate::pattern_set::PatternSet;
use crate::random::Rng;
use crate::score::{GenomeIndex, MIN_PIECE_LEN};
use crate::shard::pieces;

const WINDOW_BASES: u64 = 1 << 14;
/// Few seeds of this length span two heterozygous sites, whose alleles a contig may mix. Seeds cover every base of a
/// contig, since any one base may be all that tells its locus from another copy of a repeat.
const SEED_LEN: usize = 64;
/// A contig of this length has so many repeats that looking for all its seeds would take hours in a large genome. Away from its
/// ends, it has one for every so many bases.
const LONG_CONTIG: usize = 100_000;
const LONG_STEP: usize = 64 * SEED_LEN;
/// Each place that is looked for in the contigs is as long as the shortest piece that [`crate::Score`] credits.
const PLACE_LEN: u64 = MIN_PIECE_LEN as u64;

/// How well the sampled contigs match the genome. Where it is heterozygous, either allele matches.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verification {
    /// The number of contigs that were looked for.
    pub sampled: usize,
    /// Their total length.
    pub sampled_bases: usize,
    /// The places at which they had to be cut into exact pieces of the genome.
    pub cuts: usize,
    /// The same for each megabase.
    pub cuts_per_mb: f64,
    /// How many of them occur whole and letter for letter, on either strand.
    pub found: usize,
    /// The cuts of each of the others, by its header.
    pub missing: BTreeMap<String, usize>,
}

/// Which of the sampled places of the genome are in a contig, with the alleles of either haplotype.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Coverage {
    /// The number of places that were looked for. They depend only on the genome and on this number.
    pub sampled: usize,
    /// The share of them that was found.
    pub share: f64,
    /// The numbers of those that were found, so that the results for the parts of an assembly can be joined.
    pub found: BTreeSet<usize>,
}

struct Contig {
    header: String,
    letters: Vec<u8>,
}

/// A stretch of one sequence of the genome.
#[derive(Clone)]
struct Locus {
    sequence: u64,
    range: Range<u64>,
}

/// Compares the genome with up to `sample` of the contigs that have at least `min_len` letters.
pub fn verify_contigs(
    genome: &Genome,
    files: &[PathBuf],
    sample: usize,
    min_len: usize,
    threads: usize,
) -> Result<Verification> {
    let contigs = sample_contigs(files, sample, min_len)?;
    let loci = likely_loci(genome, &contigs, threads)?;
    let index = GenomeIndex::new(&Vec::from_iter(loci.into_iter().map(|it| genome.letters(it.sequence, it.range))))?;
    let (mut cuts, mut found, mut missing) = (0, 0, BTreeMap::new());
    for contig in &contigs {
        let own_cuts = index.cuts(&contig.letters);
        cuts += own_cuts;
        found += usize::from(own_cuts == 0);
        missing.extend((own_cuts > 0).then(|| (contig.header.clone(), own_cuts)));
    }
    let (sampled, sampled_bases) = (contigs.len(), contigs.iter().map(|contig| contig.letters.len()).sum::<usize>());
    let cuts_per_mb = 1e6 * cuts as f64 / sampled_bases.max(1) as f64;
    Ok(Verification { sampled, sampled_bases, cuts, cuts_per_mb, found, missing })
}

/// Looks for `sample` random places of the genome's chromosomes in all contigs.
pub fn cover_genome(genome: &Genome, files: &[PathBuf], sample: usize) -> Result<Coverage> {
    ensure!(genome.subgenome_len() > 2 * PLACE_LEN, "the genome is too small to be sampled");
    let (mut rng, mut patterns) = (Rng::new(0, "places"), Vec::new());
    for place in 0..sample {
        // An indel may shorten a haplotype, so twice the length is computed.
        let (subgenome, start) = (rng.below(genome.ploidy()), rng.below(genome.subgenome_len() - 2 * PLACE_LEN));
        let (chromosome, start) = genome.place_round(subgenome, start + PLACE_LEN, 2 * PLACE_LEN);
        let haplotypes = genome.haplotypes().map(|it| genome.alleles(chromosome, start..start + 2 * PLACE_LEN, it));
        patterns.extend(haplotypes.filter_map(|letters| Some((place, letters.get(..PLACE_LEN as usize)?.to_vec()))));
    }
    let (index, mut found) = (PatternSet::new(patterns.iter().map(|(_, letters)| &letters[..])), BTreeSet::new());
    for_each_contig(files, |_, letters| {
        index.search(&letters.to_ascii_uppercase(), |pattern, _| found.extend([patterns[pattern].0]));
        Ok(())
    })?;
    Ok(Coverage { sampled: sample, share: found.len() as f64 / sample.max(1) as f64, found })
}

pub(crate) fn for_each_contig(files: &[PathBuf], mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
    let mut read = |file: &Path| {
        // An assembly may have no contigs, but the parser refuses an empty file.
        if !file.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0) {
            let mut records = needletail::parse_fastx_file(file)?;
            while let Some(record) = records.next().transpose()? {
                visit(record.id(), &record.seq())?;
            }
        }
        anyhow::Ok(())
    };
    files.iter().try_for_each(|file| read(file).with_context(|| format!("cannot read {}", file.display())))
}

/// Keeps the contigs with the smallest hashes, so that the sample does not depend on their order or on their files.
fn sample_contigs(files: &[PathBuf], sample: usize, min_len: usize) -> Result<Vec<Contig>> {
    let mut chosen = BTreeMap::new();
    for_each_contig(files, |header, letters| {
        let hash = xxh3_64(letters);
        let is_wanted = chosen.len() < sample || chosen.last_key_value().is_some_and(|(&last, _)| hash < last);
        if is_wanted && letters.len() >= min_len.max(SEED_LEN) {
            let (header, letters) = (String::from_utf8_lossy(header).into_owned(), letters.to_ascii_uppercase());
            ensure!(letters.iter().all(|letter| b"ACGT".contains(letter)), "contig {header} has letters besides ACGT");
            chosen.insert(hash, Contig { header, letters });
            if chosen.len() > sample {
                chosen.pop_last();
            }
        }
        Ok(())
    })?;
    Ok(chosen.into_values().collect())
}

/// Gives, for each seed, the surroundings of the window that has it and the most other seeds of its contig. Both sides
/// of a misjoin thus get their own locus. Loci that overlap are merged.
fn likely_loci(genome: &Genome, contigs: &[Contig], threads: usize) -> Result<Vec<Locus>> {
    let seeds_of = |contig: usize| {
        let (letters, last) = (&contigs[contig].letters, contigs[contig].letters.len() - SEED_LEN);
        let is_wanted = move |&start: &usize| {
            letters.len() < LONG_CONTIG || start.is_multiple_of(LONG_STEP) || start.min(last - start) < LONG_STEP
        };
        (0..last)
            .step_by(SEED_LEN)
            .filter(is_wanted)
            .chain([last])
            .map(move |start| (contig, &letters[start..][..SEED_LEN]))
    };
    let seeds = Vec::from_iter((0..contigs.len()).flat_map(seeds_of));
    let (index, sequences) = (PatternSet::new(seeds.iter().map(|&(_, letters)| letters)), genome.sequences());
    // Windows overlap by half, so that a short contig lies whole in one of them.
    let windows = sequences.iter().flat_map(|&(sequence, len)| {
        let window = move |half: Range<u64>| Locus { sequence, range: half.start..len.min(half.start + WINDOW_BASES) };
        pieces(0..len, WINDOW_BASES / 2).map(window)
    });
    let search = |window: Locus| {
        let mut hits = BTreeSet::new();
        for alleles in genome.haplotypes() {
            let letters = genome.alleles(window.sequence, window.range.clone(), alleles);
            index.search(&letters, |seed, at| hits.extend([(seed, at)]));
        }
        let mut scores = BTreeMap::new();
        for &(seed, at) in &hits {
            // Several copies of a repeat may together have all seeds, so a seed counts twice if the next lies beside it.
            let beside = [at + SEED_LEN, at.wrapping_sub(SEED_LEN)].iter().any(|&at| hits.contains(&(seed + 1, at)));
            let score = scores.entry(seed).or_insert(1);
            *score = usize::max(*score, 1 + usize::from(beside));
        }
        (window, Vec::from_iter(scores))
    };
    let mut best = vec![(0, None); seeds.len()];
    map_in_order(windows, threads, search, |(window, scores)| {
        for of_contig in scores.chunk_by(|one, other| seeds[one.0].0 == seeds[other.0].0) {
            let total: usize = of_contig.iter().map(|&(_, score)| score).sum();
            for &(seed, _) in of_contig {
                if total > best[seed].0 {
                    best[seed] = (total, Some(window.clone()));
                }
            }
        }
        Ok(())
    })?;
    let surroundings = |seed: usize| {
        let (Locus { sequence, range }, margin) = (best[seed].1.clone()?, contigs[seeds[seed].0].letters.len() as u64);
        let end = (range.end + margin).min(sequences[sequence as usize].1);
        Some(Locus { sequence, range: range.start.saturating_sub(margin)..end })
    };
    Ok(merge((0..seeds.len()).filter_map(surroundings).collect()))
}

fn merge(mut loci: Vec<Locus>) -> Vec<Locus> {
    loci.sort_by_key(|locus| (locus.sequence, locus.range.start));
    loci.dedup_by(|next, last| {
        let overlaps = next.sequence == last.sequence && next.range.start <= last.range.end;
        if overlaps {
            last.range.end = last.range.end.max(next.range.end);
        }
        overlaps
    });
    loci
}
