//! What can be wrong with an input, where, and what the user can do about it.

use std::path::{Path, PathBuf};
use std::{fmt, io};

/// An input that cannot be turned into batches.
#[derive(Debug, thiserror::Error)]
#[error("{file}: {cause}")]
pub struct InputError {
    /// The path, or the name given to a stream.
    pub file: String,
    /// What went wrong.
    pub cause: Cause,
}

impl InputError {
    /// Says that the operating system has failed to deliver a file.
    pub fn unreadable(file: &Path, error: io::Error) -> Self {
        Self { file: file.display().to_string(), cause: error.into() }
    }

    /// Whether there is no such file. Any other failure says nothing about that.
    pub fn is_not_found(&self) -> bool {
        matches!(&self.cause, Cause::Unreadable(error) if error.kind() == io::ErrorKind::NotFound)
    }

    /// Whether a disk or a file server has failed, which shows nothing of the file.
    pub fn is_disk_failure(&self) -> bool {
        matches!(&self.cause, Cause::Unreadable(error) if thresh_files::is_disk_failure(error))
    }

    /// Whether the input itself is at fault. If not, this machine failed to read it, and another might succeed.
    pub fn is_bad_content(&self) -> bool {
        !matches!(self.cause, Cause::Unreadable(_) | Cause::Scratch(_))
    }
}

/// Why an input was refused.
#[derive(Debug, thiserror::Error)]
pub enum Cause {
    /// The operating system failed to deliver the bytes.
    #[error("cannot be read: {error}{advice}", error = .0, advice = advice_on(.0))]
    Unreadable(#[from] io::Error),
    /// The file is shorter than when it was opened.
    #[error("shrank to {0} bytes or fewer while it was being read. Wait until it is fully written, then run again")]
    Shrank(u64),
    /// The file has been added to.
    #[error("has grown since the job began. Wait until it is fully written, then run again")]
    Grew,
    /// A format that we recognise but do not read.
    #[error("is {format}, which thresh does not read. {remedy}")]
    #[allow(missing_docs)]
    Unsupported { format: &'static str, remedy: &'static str },
    /// The compressed stream is cut off, or fails its own checks.
    #[error(
        "the {codec} stream is cut off or corrupt after {offset} or more bytes of text ({detail}). \
         Test it with `{codec} -t`, and copy or download the file again"
    )]
    #[allow(missing_docs)]
    Compression { codec: &'static str, offset: u64, detail: String },
    /// BGZF ends with an empty block, so that a cut between two blocks can be seen.
    #[error(
        "is BGZF without its closing block, so it seems to be cut short. Make or copy it again; if you know it to be \
         whole, pipe it in through `zcat`"
    )]
    UnclosedBgzf,
    /// Zeros follow a gzip member. A tape drive may have added them, but an unfinished download looks the same.
    #[error(
        "has zero bytes after its gzip stream, as an unfinished download has. Copy it again; if you know it to be \
         whole, pipe it in through `zcat`"
    )]
    PaddedGzip,
    /// A pipe has ended without a byte, or with only blank lines.
    #[error(
        "holds no reads: the pipe ended without a byte of a record. Check the command that writes to it, or leave it out"
    )]
    EmptyPipe,
    /// The text is not well-formed.
    #[error("{place}: {damage}. {}", damage.remedy())]
    #[allow(missing_docs)]
    Text { place: Place, damage: Damage },
    /// An assembly was expected.
    #[error("is FASTQ, but an assembly must be FASTA. Give the reads as READS, and the contigs after --assembly")]
    NotFasta,
    /// The reads do not form pairs.
    #[error(transparent)]
    Mates(MateError),
    /// BAM or CRAM cannot be decoded.
    #[error(transparent)]
    Alignments(#[from] AlignmentError),
    /// What does not fit in memory cannot be kept on disk either.
    #[error("reading it needs a scratch file, which has failed: {0}. Make room on the disk of the state folder")]
    Scratch(io::Error),
}

/// The error of a pipe whose writer has failed brings its own.
fn advice_on(error: &io::Error) -> &'static str {
    match error.kind() {
        io::ErrorKind::BrokenPipe => "",
        _ => ". Check the path and its permissions, and that this host can reach it",
    }
}

/// Why BAM or CRAM was refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AlignmentError {
    #[error("is {0} without its closing block, so it seems to be cut short. Make or copy it again")]
    CutShort(&'static str),
    #[error(
        "the {format} file is damaged after byte {offset} ({detail}). Test it with `samtools view -c`, and copy or download it again"
    )]
    Damaged { format: &'static str, offset: u64, detail: String },
    #[error(
        "the CRAM file lacks records before byte {0}, as their numbers show. Copy or download it again; if `samtools cat` has \
         left them out on purpose, write it anew with `samtools view -C`"
    )]
    LacksRecords(u64),
    #[error(
        "has no checksum of the sequence {0:?}, so a wrong --cram-reference would give wrong reads. If you are sure of the \
         reference, write the file anew with `samtools view -C -T FASTA`"
    )]
    NoChecksum(String),
    #[error(
        "its reads have `=` for bases that equal the reference, as after `samtools calmd -e`, or `embed_ref` with \
         `multi_seq_per_slice`. Give the file as it was before that step, or the reads as FASTQ"
    )]
    BasesOfReference,
    #[error("a batch of it would hold over {most} letters. Raise --memory, or lower --threads or --batch-size")]
    TooLong { most: usize },
    #[error(
        "is CRAM that needs its reference, the FASTA file with the sequence {0:?}. Name that with --cram-reference; \
         `samtools view -H` may show where it was"
    )]
    NoReference(String),
    #[error(
        "{} is not the reference of this CRAM file: {detail}. Give --cram-reference the FASTA file that it was written with, \
         whose sequences `samtools view -H` lists, and make sure that any .fai beside that is current",
        path.display()
    )]
    WrongReference { path: PathBuf, detail: String },
    #[error("its --cram-reference is of no use: {0}")]
    UnusableReference(Box<InputError>),
    #[error("one slice of it needs more of the reference than fits in memory. Raise --memory, or convert it to BAM")]
    ReferenceTooLarge,
}

impl Cause {
    pub(crate) fn in_file(self, file: &str) -> InputError {
        InputError { file: file.to_owned(), cause: self }
    }
}

/// Why the reads of a lane do not form pairs. Records are counted from 1, and `names` are given where they are known.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum MateError {
    #[error(
        "the mates are out of step: record {record} has different names in the two files{}. {}",
        both(names),
        repair(names)
    )]
    OutOfStep { record: u64, names: Option<[String; 2]> },
    #[error(
        "the {} file ends after {records} records, so record {} of the other has no mate. \
         If a file was cut short, copy it again{}. {}",
        if *is_first_shorter { "first" } else { "second" },
        records + 1,
        if *records == 0 { "; if it is meant to be empty, leave it out" } else { "" },
        repair(&None)
    )]
    Unequal { records: u64, is_first_shorter: bool },
    #[error(
        "the mates are out of step: record {record} and the next should be a pair, but have different names{}. Pair the reads again \
         with BBMap's `repair.sh`, or take them as single reads with --single",
        both(names)
    )]
    NotInterleaved { record: u64, names: Option<[String; 2]> },
    #[error(
        "it seems to be cut short, since its last read, record {record}, is the only one without a mate. Copy it again; if you \
         know it to be whole, leave that read out, or take all as single reads with --single"
    )]
    LastIsAlone { record: u64 },
    #[error(
        "hardly any of its reads have the flags of mates, or stand next to their mates. Give it without --interleaved, or with --single"
    )]
    TooFewPairs,
    #[error(
        "some of its reads would be paired with ones of {letters} letters, which are an index or UMIs. Leave those out, as \
         `fastq-dump --skip-technical` does, or take all as single reads with --single"
    )]
    Index { letters: u64 },
    #[error(
        "a batch of pairs would hold over {} letters. Give these files with --single",
        crate::BatchBuilder::MAX_BASES
    )]
    TooLong,
}

/// `seqkit pair` finds no pair if the names end in `/1` and `/2`, unless it is told so.
fn repair(names: &Option<[String; 2]>) -> String {
    const OPTION: &str = r"--id-regexp '^(\S+)/[12]'";
    let seqkit = match names {
        Some([first, _]) if first.ends_with("/1\"") => format!("`seqkit pair {OPTION}`"),
        Some(_) => "`seqkit pair`".to_owned(),
        None => format!("`seqkit pair` (with {OPTION} if their names end in /1 and /2)"),
    };
    format!("Pair the reads again with {seqkit} or BBMap's `repair.sh`, or take them as single reads with --single")
}

fn both(names: &Option<[String; 2]>) -> String {
    names.as_ref().map_or(String::new(), |[first, second]| format!(", {first} and {second}"))
}

/// Where a damaged record is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// The offset of the record's first byte in the decompressed text.
    pub offset: u64,
    /// The record's number, counted from 1. A reader that started in the middle of the file does not know it.
    pub number: Option<u64>,
    /// The record's name, which is empty if it has none.
    pub name: String,
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("record")?;
        if let Some(number) = self.number {
            write!(out, " {number}")?;
        }
        if !self.name.is_empty() {
            write!(out, " {:?}", self.name)?;
        }
        write!(out, " at byte {} of the text", self.offset)
    }
}

/// What is wrong with a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Damage {
    #[error("it starts with '{}', but FASTQ starts with '@' and FASTA with '>'", .0.escape_ascii())]
    UnknownFormat(u8),
    #[error("it starts with '{}' instead of '@'", .0.escape_ascii())]
    NoHeader(u8),
    #[error("its sequence holds '{}', which is not a letter", .0.escape_ascii())]
    NotALetter(u8),
    #[error("its qualities hold '{}', which is not a score", .0.escape_ascii())]
    NotAScore(u8),
    #[error("it holds a zero byte")]
    ZeroByte,
    #[error("its header holds a carriage return")]
    CarriageReturn,
    #[error("its letters are not followed by a line that starts with '+'")]
    NoSeparator,
    #[error("it has {letters} letters but {qualities} quality scores")]
    UnequalQuality { letters: u64, qualities: u64 },
    #[error("the file ends in the middle of it")]
    CutOff,
    #[error("it seems to be cut short, since it is shorter than the reads before it, and has no line end")]
    ShorterThanOthers,
    #[error("it takes its batch past {most} letters")]
    TooLong { most: usize },
}

impl Damage {
    fn remedy(self) -> &'static str {
        match self {
            Self::UnknownFormat(_) => "Give FASTQ or FASTA: plain, gzip, zstd, bzip2 or xz",
            Self::NoSeparator => {
                "If only its later records are wrapped, unwrap them with `seqkit seq -w 0`; if not, copy the file again"
            }
            Self::CarriageReturn => "If its lines end in those alone, convert it with `tr '\\r' '\\n'`",
            Self::TooLong { most } if most < crate::BatchBuilder::MAX_BASES => {
                "Raise --memory or lower --threads, or split the sequence into overlapping pieces with `seqkit sliding`"
            }
            Self::TooLong { .. } => "Split the sequence into overlapping pieces with `seqkit sliding`",
            Self::ShorterThanOthers => "Copy or download the file again; if you know it to be whole, add a line end",
            Self::CutOff | Self::ZeroByte => "The file is incomplete: copy or download it again",
            _ => "Copy or download the file again, or remove its broken records with `seqkit sana`",
        }
    }
}
