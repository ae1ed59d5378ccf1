//! `thresh score`, which measures how well contigs reproduce a known genome.
//!
//! The measure is exact matching. Each contig is read from its start, and the longest piece of it that occurs in the
//! genome, on either strand, is split off until nothing is left. Each place where a contig has to be split is a *cut*.
//! A wrong base, a misjoin and a switch between two subgenomes therefore all cause cuts. Every base of the genome is
//! then credited with the length of the longest piece that covers it.
//!
//! A piece that occurs several times is credited to one copy only, so a collapsed repeat does not count as covered.
//! That copy is the one whose suffix sorts first. Where the genome has an IUPAC letter for two bases, as at a
//! heterozygous site, either base matches. An N matches nothing.
//!
//! FASTA has no way to write a heterozygous indel. So if a sequence's header ends with [`INDELS_TAG`], each run of
//! lower-case letters in it is taken for bases that only one haplotype has. A contig may have all of a run or none.

use std::fmt;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use libsais::SuffixArrayConstruction;
use rayon::prelude::*;

/// The end of a header that gives lower case its meaning. Without it, lower case may be mere masking of repeats.
pub const INDELS_TAG: &str = "indels=lowercase";
/// A piece may leave out an indel's bases only after this many of its own. Before, there are too many places to try.
const MIN_LEN_BEFORE_INDEL: usize = 8;
/// Shorter contigs are ignored.
const MIN_CONTIG_LEN: usize = 200;
/// Shorter pieces cover nothing, since they may well match the wrong copy of a repeat.
pub(crate) const MIN_PIECE_LEN: usize = 100;

/// The letters that can match. Each is followed by its complement, and by the bases that it stands for.
const IUPAC: [&[u8]; 10] = [b"ATA", b"CGC", b"GCG", b"TAT", b"KMGT", b"MKAC", b"RYAG", b"SSCG", b"WWAT", b"YRCT"];
/// This ends each sequence in the index, and matches nothing.
const SEPARATOR: u8 = 0;

const DETAILS: &str = "\
Each contig of 200 bases or more is cut into the longest pieces that occur exactly in the genome. The figures are:
  genome_fraction  the percentage of the genome that pieces of 100 bases or more cover
  exact_ng50       the median, over the genome's bases, of the length of their longest piece
  exact_aung       the mean of the same lengths
  cuts_per_mb      the cuts in each megabase of contigs; wrong bases, misjoins and Ns cause them
  duplication      the bases in contigs for each base that is covered
It needs about 26 bytes of memory for each base of the genome. For a larger simulated genome, use
`thresh simulate --verify-contigs` and `--cover-genome`, which work on samples.";

/// The options of `thresh score`.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = DETAILS)]
pub struct ScoreArgs {
    /// The true genome, as FASTA. An IUPAC letter for two bases matches either of them. If a header ends with
    /// "indels=lowercase", a contig may leave out any run of lower-case letters
    genome: PathBuf,
    /// The contigs, as FASTA
    contigs: PathBuf,
}

/// Runs the command.
pub fn run_score(args: &ScoreArgs) -> Result<()> {
    writeln!(stdout(), "{}", Score::of_files(&args.contigs, &args.genome)?)?;
    Ok(())
}

fn read_fasta(path: &Path) -> Result<Vec<Vec<u8>>> {
    let read = || {
        let mut sequences = Vec::new();
        // An assembly may have no contigs, but the parser refuses an empty file.
        if !path.metadata().is_ok_and(|file| file.is_file() && file.len() == 0) {
            let mut records = needletail::parse_fastx_file(path)?;
            while let Some(record) = records.next().transpose()? {
                let has_indels = record.id().ends_with(INDELS_TAG.as_bytes());
                sequences.push(if has_indels { record.seq().into_owned() } else { record.seq().to_ascii_uppercase() });
            }
        }
        anyhow::Ok(sequences)
    };
    read().with_context(|| format!("cannot read {} as plain FASTA", path.display()))
}

/// How well contigs reproduce a genome.
#[derive(Clone, Debug, PartialEq)]
pub struct Score {
    /// The number of contigs that are long enough to be scored.
    pub contigs: usize,
    /// Their total length.
    pub bases: usize,
    /// The number of places at which they had to be cut.
    pub cuts: usize,
    /// The length of the genome.
    pub genome_bases: usize,
    /// The number of its bases that some piece covers.
    pub covered_bases: usize,
    /// The median, over the genome's bases, of the length of the longest piece that covers the base.
    pub exact_ng50: u32,
    /// The mean of the same lengths.
    pub exact_aung: f64,
}

impl Score {
    /// Scores one FASTA file against another.
    pub fn of_files(contigs: &Path, genome: &Path) -> Result<Self> {
        Self::of(&read_fasta(contigs)?, &read_fasta(genome)?)
    }

    /// Scores contigs against the chromosomes of a genome. All letters must be in upper case, but for the
    /// bases of heterozygous indels.
    pub fn of(contigs: &[Vec<u8>], chromosomes: &[Vec<u8>]) -> Result<Self> {
        ensure!(chromosomes.iter().any(|it| !it.is_empty()), "the genome is empty");
        let index = GenomeIndex::new(chromosomes)?;
        let contigs: Vec<_> = contigs.iter().filter(|contig| contig.len() >= MIN_CONTIG_LEN).collect();
        let pieces: Vec<Match> = contigs.par_iter().flat_map_iter(|contig| index.split(contig)).collect();

        let mut longest_piece = vec![0; index.text.len() / 2];
        for piece in pieces.iter().filter(|piece| piece.len >= MIN_PIECE_LEN) {
            let on_forward_strand = piece.start.min(index.text.len() - piece.start - piece.span);
            longest_piece[on_forward_strand..][..piece.span]
                .iter_mut()
                .for_each(|it| *it = (piece.len as u32).max(*it));
        }
        let mut letters = index.text.iter();
        longest_piece.retain(|_| letters.next() != Some(&SEPARATOR));

        let genome_bases = longest_piece.len();
        Ok(Self {
            contigs: contigs.len(),
            bases: contigs.iter().map(|contig| contig.len()).sum(),
            cuts: pieces.len() - contigs.len(),
            genome_bases,
            covered_bases: longest_piece.iter().filter(|&&len| len > 0).count(),
            exact_aung: longest_piece.iter().map(|&len| u64::from(len)).sum::<u64>() as f64 / genome_bases as f64,
            exact_ng50: *longest_piece.select_nth_unstable(genome_bases / 2).1,
        })
    }
}

impl fmt::Display for Score {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { contigs, bases, cuts, genome_bases, covered_bases, exact_ng50, exact_aung } = *self;
        let ratio = |part: usize, whole: usize| part as f64 / whole.max(1) as f64;
        write!(
            out,
            "contigs={contigs} bases={bases} genome_fraction={:.2}",
            100.0 * ratio(covered_bases, genome_bases)
        )?;
        write!(out, " exact_ng50={exact_ng50} exact_aung={exact_aung:.0}")?;
        write!(out, " cuts_per_mb={:.1} duplication={:.2}", 1e6 * ratio(cuts, bases), ratio(bases, covered_bases))
    }
}

/// A stretch of the indexed text. Of two matches, the longer one is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Match {
    len: usize,
    start: usize,
    /// The length in the text, which exceeds `len` by the bases of the indels that were left out.
    span: usize,
}

/// Suffixes that all begin with the same `span` letters, which match `len` letters of a query.
#[derive(Clone, Copy)]
struct Branch<'a> {
    suffixes: &'a [i64],
    len: usize,
    span: usize,
    /// Leaving out an indel counts only if the match goes on after it, and so has at least this length.
    least_len: usize,
}

/// A suffix array of both strands of a genome.
pub(crate) struct GenomeIndex {
    /// The chromosomes with separators between them, another separator, and the reverse complement of the first half.
    text: Vec<u8>,
    suffixes: Vec<i64>,
    /// For each letter of a contig, the letters of the genome that it matches.
    matching_letters: [Vec<u8>; 256],
}

impl GenomeIndex {
    pub fn new(chromosomes: &[Vec<u8>]) -> Result<Self> {
        let entry = |letter: u8| IUPAC.into_iter().find(|entry| entry[0] == letter);
        let mut complements: [u8; 256] = std::array::from_fn(|it| entry(it as u8).map_or(it as u8, |entry| entry[1]));
        b"acgt".iter().zip(b"tgca").for_each(|(&letter, &other)| complements[letter as usize] = other);
        let matching_letters = std::array::from_fn(|letter| {
            let bases = entry(letter as u8).map_or(&[][..], |entry| &entry[2..]);
            let letters = IUPAC.iter().filter(|other| other[2..].iter().any(|it| bases.contains(it)));
            letters.map(|other| other[0]).chain(bases.to_ascii_lowercase()).collect()
        });
        let forward = chromosomes.join(&SEPARATOR);
        let reverse = forward.iter().rev().map(|&letter| complements[letter as usize]);
        let text: Vec<u8> = forward.iter().copied().chain([SEPARATOR]).chain(reverse).collect();
        let sorted = SuffixArrayConstruction::for_text(&text).in_owned_buffer64().single_threaded().run();
        let suffixes = sorted.map_err(|error| anyhow!("cannot index the genome: {error:?}"))?.into_vec();
        Ok(Self { text, suffixes, matching_letters })
    }

    /// The number of places at which a contig, which must not be empty, has to be cut.
    pub fn cuts(&self, contig: &[u8]) -> usize {
        self.split(contig).count() - 1
    }

    /// Cuts a contig into its longest exact pieces. A letter that matches nothing is a piece of length 0.
    fn split(&self, mut contig: &[u8]) -> impl Iterator<Item = Match> {
        std::iter::from_fn(move || {
            let piece = (!contig.is_empty()).then(|| self.longest_prefix(contig))?;
            contig = &contig[piece.len.max(1)..];
            Some(piece)
        })
    }

    /// Finds the longest prefix of `query` that the genome matches.
    fn longest_prefix(&self, query: &[u8]) -> Match {
        let mut branches = vec![Branch { suffixes: &self.suffixes, len: 0, span: 0, least_len: 0 }];
        let mut best = Match::default();
        while let Some(branch) = branches.pop() {
            let found = self.follow(query, branch, &mut branches);
            best = if found.len >= branch.least_len { best.max(found) } else { best };
        }
        best
    }

    /// Follows a branch for as long as it matches the query, and adds those that leave it to `others`.
    fn follow<'a>(&self, query: &[u8], branch: Branch<'a>, others: &mut Vec<Branch<'a>>) -> Match {
        let Branch { mut suffixes, mut len, mut span, least_len } = branch;
        let letter_at = |suffix: i64, span: usize| self.text.get(suffix as usize + span).copied().unwrap_or(SEPARATOR);
        while let Some(&wanted) = query.get(len) {
            // Lower case sorts last, so the suffixes that have an indel here are at the end.
            let at_indel = suffixes.iter().rev().take_while(|&&suffix| letter_at(suffix, span).is_ascii_lowercase());
            if len >= MIN_LEN_BEFORE_INDEL && !letter_at(suffixes[0], span - 1).is_ascii_lowercase() {
                for suffix in at_indel {
                    let after =
                        (span..).find(|&at| !letter_at(*suffix, at).is_ascii_lowercase()).expect("the text ends");
                    others.push(Branch {
                        suffixes: std::slice::from_ref(suffix),
                        len,
                        span: after,
                        least_len: len + 1,
                    });
                }
            }
            // While the first and the last suffix agree on the next letter, all do, and no search is needed.
            let letters = &self.matching_letters[wanted as usize];
            let next = letter_at(suffixes[0], span);
            if next == letter_at(suffixes[suffixes.len() - 1], span) && letters.contains(&next) {
                (len, span) = (len + 1, span + 1);
                continue;
            }
            let mut ranges = letters.iter().filter_map(|&letter| {
                let start = suffixes.partition_point(|&suffix| letter_at(suffix, span) < letter);
                let end = suffixes.partition_point(|&suffix| letter_at(suffix, span) <= letter);
                (start < end).then(|| &suffixes[start..end])
            });
            let Some(first) = ranges.next() else { break };
            // If several letters of the genome match, such as a base and an IUPAC letter, each has to be followed.
            others.extend(ranges.map(|suffixes| Branch { suffixes, len: len + 1, span: span + 1, least_len }));
            (suffixes, len, span) = (first, len + 1, span + 1);
        }
        Match { len, start: suffixes[0] as usize, span }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Rng;
    use crate::strand::reverse_complement;

    fn random_letters(rng: &mut Rng, alphabet: &[u8], len: usize) -> Vec<u8> {
        (0..len).map(|_| alphabet[rng.index(alphabet.len())]).collect()
    }

    #[test]
    fn a_contig_may_lack_any_number_of_indels() {
        let rng = &mut Rng::new(1, "test");
        let pieces = Vec::from_iter((0..50_000).map(|_| random_letters(rng, b"ACGT", 40)));
        let index = GenomeIndex::new(&[pieces.join(&b"acgtacgt"[..])]).unwrap();
        assert_eq!(index.cuts(&pieces.concat()), 0);
    }

    #[test]
    fn the_index_finds_as_long_a_match_as_trying_every_position() {
        let rng = &mut Rng::new(1, "test");
        let index = GenomeIndex::new(&[300, 500].map(|len| random_letters(rng, b"AAAACCCGTRYKMSWN", len))).unwrap();
        let bases = |letter| IUPAC.iter().find(|entry| entry[0] == letter).map_or(&[][..], |entry| &entry[2..]);
        for _ in 0..500 {
            let query = random_letters(rng, b"AAAACCCGTTTGGRN", 20);
            let len_at = |start: usize| {
                let agree = |&(&one, &other): &(&u8, &u8)| bases(one).iter().any(|base| bases(other).contains(base));
                index.text[start..].iter().zip(&query).take_while(agree).count()
            };
            let found = index.longest_prefix(&query);
            assert_eq!([found.len, len_at(found.start)], [(0..index.text.len()).map(len_at).max().unwrap(); 2]);
        }
    }

    #[test]
    fn an_indel_may_be_left_out_whole_but_not_in_part() {
        let rng = &mut Rng::new(3, "test");
        let [left, right] = [300, 300].map(|len| random_letters(rng, b"ACT", len));
        let cuts = |genome: &[u8], contig: &[u8]| {
            let [genome, contig] = [genome, contig].map(|middle| [&left, middle, &right].concat());
            let reversed = reverse_complement(&contig).collect();
            Score::of(&[contig, reversed], &[genome]).unwrap().cuts
        };
        assert_eq!([cuts(b"gggg", b"GGGG"), cuts(b"gggg", b"")], [0, 0]);
        assert!(cuts(b"gggg", b"GG") >= 2 && cuts(b"GGGG", b"") >= 2);
    }

    #[test]
    fn a_misjoin_is_cut_and_a_heterozygous_site_is_not() {
        let rng = &mut Rng::new(2, "test");
        let [mut one, mut two] = [1000, 1000].map(|len| random_letters(rng, b"ACGT", len));
        (one[100], one[400], two[0]) = (b'G', b'A', b'C');
        let reversed: Vec<u8> = reverse_complement(&one[..300]).collect();
        let contigs = [reversed, [&one[..400], &two[..600]].concat(), two[801..].to_vec()];
        one[100] = b'R';
        let score = Score::of(&contigs, &[one, two]).unwrap();
        let figures = "genome_fraction=50.00 exact_ng50=400 exact_aung=260 cuts_per_mb=769.2 duplication=1.30";
        assert_eq!(score.to_string(), format!("contigs=2 bases=1300 {figures}"));
    }
}
