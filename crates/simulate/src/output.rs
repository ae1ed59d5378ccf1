//! Writes the reads as FASTQ, the genome as FASTA and its repeats as BED.
//!
//! Threads make blocks of a fixed number of pairs, and the blocks are written in order. With gzip, each block
//! is compressed as a member of its own.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::write::GzEncoder;
use rayon::prelude::*;
use thresh_files::SimulatedFiles;

use crate::long_reads::LongReads;
use crate::ordered::map_in_order;
use crate::random::Rng;
use crate::read::Read;
use crate::relative::Relative;
use crate::shard::pieces;
use crate::truth::TruthCounter;
use crate::{Genome, Shard, Simulation, Truth};

/// The names of the files that [`write_genome`] writes.
pub const GENOME_FILES: [&str; 2] = ["genome.fa", "repeats.bed"];

const BLOCK_PAIRS: u64 = 4096;
const BLOCK_LONG_READS: u64 = 64;
const FASTA_LINE: usize = 80;
const FASTA_BLOCK: usize = 10_000 * FASTA_LINE;
const BLOCKS_AT_ONCE: usize = 32;

/// How one shard's reads are laid out in files.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// The reads to write.
    pub shard: Shard,
    /// If even, each lane is a file of first mates and one of second mates. If odd, each is one interleaved file.
    pub files: u64,
    /// How many times larger the first lane is than each of the others.
    pub file_ratio: u64,
    /// Whether to compress.
    pub gzip: bool,
}

impl Layout {
    /// Gives the suffix in the name of each file of a lane.
    fn mates(&self) -> &'static [&'static str] {
        if self.files.is_multiple_of(2) { &["_R1", "_R2"] } else { &[""] }
    }

    /// Gives the numbers of the read pairs in each lane.
    fn lanes(&self, pairs: u64) -> impl Iterator<Item = Range<u64>> {
        let (lanes, pairs, ratio) = (self.files / self.mates().len() as u64, self.shard.of(pairs), self.file_ratio);
        let end = move |lane| {
            pairs.start + Shard { index: ratio - 1 + lane, count: ratio - 1 + lanes }.of(pairs.end - pairs.start).end
        };
        (0..lanes).map(move |lane| if lane == 0 { pairs.start } else { end(lane - 1) }..end(lane))
    }

    /// Gives the prefix of all file names. It names the shard, so that different shards can share a folder.
    pub(crate) fn prefix(&self) -> String {
        if self.shard == Shard::WHOLE { String::new() } else { format!("S{}_", self.shard.index) }
    }

    /// The names of all files of reads.
    pub(crate) fn names(&self) -> Vec<String> {
        (0..self.files as usize / self.mates().len()).flat_map(|lane| self.names_in_lane(lane)).collect()
    }

    /// The name of the file of long reads.
    pub(crate) fn long_name(&self) -> String {
        self.name("long")
    }

    /// The names of the two files of Hi-C reads.
    pub(crate) fn hic_names(&self) -> [String; 2] {
        ["hic_R1", "hic_R2"].map(|stem| self.name(stem))
    }

    /// The name of the file of a relative.
    pub(crate) fn relative_name(&self) -> &'static str {
        if self.gzip { "relative.fa.gz" } else { "relative.fa" }
    }

    fn name(&self, stem: &str) -> String {
        format!("{}{stem}.{}", self.prefix(), if self.gzip { "fq.gz" } else { "fq" })
    }

    fn encode(&self, text: Vec<u8>) -> Vec<u8> {
        if self.gzip { gzip(&text) } else { text }
    }

    fn names_in_lane(&self, lane: usize) -> Vec<String> {
        self.mates().iter().map(|mate| self.name(&format!("L{}{mate}", lane + 1))).collect()
    }
}

/// Writes a shard's reads, and gives their totals.
pub fn write_reads(
    simulation: &Simulation,
    layout: Layout,
    counter: &TruthCounter,
    folder: &mut SimulatedFiles,
    threads: usize,
) -> Result<Truth> {
    let qualities = Qualities::new(simulation.recipe().seed);
    let make_block = |pairs: Range<u64>| {
        let files = layout.mates().len();
        let capacity = (pairs.end - pairs.start) as usize * (2 * simulation.recipe().read_length + 24) * 2 / files;
        let mut texts: Vec<_> = (0..files).map(|_| Vec::with_capacity(capacity)).collect();
        let mut totals = counter.empty_totals();
        simulation.sequence(pairs, |pair, mates| {
            for (mate, read) in mates.iter().enumerate() {
                counter.count(read, &mut totals);
                qualities.write_record(pair, mate, read, &mut texts[mate % files]);
            }
        });
        (Vec::from_iter(texts.into_iter().map(|text| layout.encode(text))), totals)
    };
    let mut truth = counter.empty_truth(layout.shard);
    for (lane, pairs) in layout.lanes(simulation.pairs()).enumerate() {
        let names = layout.names_in_lane(lane);
        let mut files = names.iter().map(|name| OutputFile::create(folder, name)).collect::<Result<Vec<_>>>()?;
        map_in_order(blocks(pairs, BLOCK_PAIRS), threads, make_block, |(texts, totals)| {
            truth.add(&totals);
            files.iter_mut().zip(&texts).try_for_each(|(file, text)| file.append(text))
        })?;
        files.into_iter().try_for_each(|file| file.finish(folder))?;
    }
    Ok(truth)
}

/// Writes a shard's long reads.
pub(crate) fn write_long_reads(
    reads: LongReads,
    layout: Layout,
    folder: &mut SimulatedFiles,
    threads: usize,
) -> Result<()> {
    let (mut file, numbers) = (OutputFile::create(folder, &layout.long_name())?, layout.shard.of(reads.count()));
    let make_block = |numbers: Range<u64>| {
        let mut text = Vec::new();
        numbers.for_each(|number| reads.write_record(number, &mut text));
        layout.encode(text)
    };
    map_in_order(blocks(numbers, BLOCK_LONG_READS), threads, make_block, |text| file.append(&text))?;
    file.finish(folder)
}

/// Writes a shard's Hi-C reads, of which all shards have `coverage` bases for each base of the genome.
pub(crate) fn write_hic(
    simulation: &Simulation,
    coverage: f64,
    layout: Layout,
    folder: &mut SimulatedFiles,
    threads: usize,
) -> Result<()> {
    let (recipe, names) = (simulation.recipe(), layout.hic_names());
    let pairs = layout.shard.of((coverage * recipe.genome_size as f64 / (2 * recipe.read_length) as f64) as u64);
    let mut files = names.iter().map(|name| OutputFile::create(folder, name)).collect::<Result<Vec<_>>>()?;
    let qualities = Qualities::new(recipe.seed);
    let make_block = |pairs| {
        let mut texts = [Vec::new(), Vec::new()];
        simulation.sequence_hic(pairs, |pair, mates| {
            (0..2).for_each(|mate| qualities.write_record(pair, mate, &mates[mate], &mut texts[mate]));
        });
        texts.map(|text| layout.encode(text))
    };
    map_in_order(blocks(pairs, BLOCK_PAIRS), threads, make_block, |texts| {
        files.iter_mut().zip(&texts).try_for_each(|(file, text)| file.append(text))
    })?;
    files.into_iter().try_for_each(|file| file.finish(folder))
}

/// Cuts the numbers of a file's reads into blocks. An empty file still gets one, since a gzip file needs a member.
fn blocks(numbers: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> + Clone {
    pieces(numbers.clone(), size).chain(numbers.is_empty().then_some(numbers))
}

/// Writes the whole genome of a relative.
pub(crate) fn write_relative(
    relative: Relative,
    layout: Layout,
    folder: &mut SimulatedFiles,
    threads: usize,
) -> Result<()> {
    let (mut fasta, karyotype) = (OutputFile::create(folder, layout.relative_name())?, &relative.genome.karyotype);
    for chromosome in 0..karyotype.count() {
        fasta.append(&layout.encode(format!(">{}\n", karyotype.name(chromosome)).into_bytes()))?;
        let mut unwritten = Vec::new();
        let mut write = |letters: Vec<u8>| {
            let blocks: Vec<_> = letters.par_chunks(FASTA_BLOCK).map(|it| layout.encode(fasta_lines(it))).collect();
            blocks.iter().try_for_each(|block| fasta.append(block))
        };
        map_in_order(
            relative.blocks(chromosome).into_iter(),
            threads,
            |block| relative.letters(block),
            |letters| {
                unwritten.extend(letters);
                if unwritten.len() < BLOCKS_AT_ONCE * FASTA_BLOCK {
                    return Ok(());
                }
                let rest = unwritten.split_off(BLOCKS_AT_ONCE * FASTA_BLOCK);
                write(std::mem::replace(&mut unwritten, rest))
            },
        )?;
        write(unwritten)?;
    }
    fasta.finish(folder)
}

fn fasta_lines(letters: &[u8]) -> Vec<u8> {
    let mut lines = Vec::new();
    for line in letters.chunks(FASTA_LINE) {
        lines.extend_from_slice(line);
        lines.push(b'\n');
    }
    lines
}

/// Writes `genome.fa` and `repeats.bed`.
pub fn write_genome(genome: &Genome, folder: &mut SimulatedFiles, threads: usize) -> Result<()> {
    let mut fasta = OutputFile::create(folder, GENOME_FILES[0])?;
    for (sequence, len) in genome.sequences() {
        fasta.append(format!(">{}\n", genome.header(sequence)).as_bytes())?;
        let make_lines = |range| fasta_lines(&genome.letters(sequence, range));
        let blocks = pieces(0..len, FASTA_BLOCK as u64);
        map_in_order(blocks, threads, make_lines, |lines| fasta.append(&lines))?;
    }
    fasta.finish(folder)?;
    let mut bed = OutputFile::create(folder, GENOME_FILES[1])?;
    let mut buffered = BufWriter::new(&mut bed);
    genome.write_repeats(&mut buffered).and_then(|()| buffered.flush()).context(cannot_write(GENOME_FILES[1]))?;
    drop(buffered);
    bed.finish(folder)
}

/// Writes a whole file.
pub fn write_file(folder: &mut SimulatedFiles, name: &str, content: &[u8]) -> Result<()> {
    let mut file = OutputFile::create(folder, name)?;
    file.append(content)?;
    file.finish(folder)
}

/// A file that is being written. It names itself in its errors, and keeps the checksum by which a later simulation
/// will recognise it.
struct OutputFile {
    file: File,
    name: String,
    crc32: crc32fast::Hasher,
}

impl OutputFile {
    fn create(folder: &SimulatedFiles, name: &str) -> Result<Self> {
        let file = folder.create(name).with_context(|| cannot_write(name))?;
        Ok(Self { file, name: name.to_owned(), crc32: crc32fast::Hasher::new() })
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_all(bytes).with_context(|| cannot_write(&self.name))
    }

    fn finish(self, folder: &mut SimulatedFiles) -> Result<()> {
        folder.finish(&self.name, self.crc32.finalize()).with_context(|| cannot_write(&self.name))
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.crc32.update(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn cannot_write(name: &str) -> String {
    format!("cannot write {name}")
}

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(2));
    encoder.write_all(text).and_then(|()| encoder.finish()).expect("writing to memory cannot fail")
}

/// Binned quality scores like a NovaSeq's, for reads that have none. For speed, each read copies them from a random
/// place in one long string, which is too long for gzip to gain from the reuse.
struct Qualities {
    scores: Vec<u8>,
    rng: Rng,
}

impl Qualities {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::new(seed, "qualities");
        let score = |_| match rng.below(100) {
            0 => b',',
            1..6 => b':',
            _ => b'F',
        };
        Self { scores: (0..1 << 19).map(score).collect(), rng }
    }

    fn write_record(&self, pair: u64, mate: usize, read: &Read, out: &mut Vec<u8>) {
        out.push(b'@');
        out.extend_from_slice(itoa::Buffer::new().format(pair).as_bytes());
        out.extend_from_slice([b"/1\n", b"/2\n"][mate]);
        out.extend_from_slice(&read.letters);
        out.extend_from_slice(b"\n+\n");
        if read.qualities.is_empty() {
            self.write_made_up(pair, mate, read, out);
        } else {
            out.extend_from_slice(&read.qualities);
        }
        let tail = out.len() - read.dephased;
        out[tail..].fill(b'#');
        out.push(b'\n');
    }

    fn write_made_up(&self, pair: u64, mate: usize, Read { letters, miscalls, .. }: &Read, out: &mut Vec<u8>) {
        let (start, mut rng) = (out.len(), self.rng.child(2 * pair + mate as u64));
        out.extend_from_slice(&self.scores[rng.index(self.scores.len() - letters.len())..][..letters.len()]);
        for &at in miscalls {
            out[start + at] = if letters[at] == b'N' { b'#' } else { b",,:F"[rng.index(4)] };
        }
    }
}
