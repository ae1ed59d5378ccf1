//! Gives the decoder of CRAM the sequences of the FASTA file that the user has named. Nothing else is ever fetched or written.
//!
//! The decoder needs whole sequences, and copies each once. They are loaded on demand, and all are dropped when one more would not
//! fit. Each is compared with the length and the MD5 in the header of the CRAM file. Without that MD5, it serves only slices that have a checksum of their own.

use std::io;
use std::io::ErrorKind::{InvalidInput, NotFound, PermissionDenied};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use md5::{Digest, Md5};
use noodles_fasta::record::Definition;
use noodles_fasta::{Record, Repository};
use parking_lot::RwLock;

use super::dictionary::{Dictionary, PADDING, refusal};
use super::genome::Fasta;
use crate::error::{AlignmentError, Cause};
use crate::limits;

/// The room for the short sequences that one slice of a sorted file may span.
const SHORT_SEQUENCES_BYTES: u64 = 32 << 20;

static PATH: RwLock<Option<PathBuf>> = RwLock::new(None);

/// Names the FASTA file by which this process decodes CRAM. It decides no read, since each sequence is checked against the CRAM file.
pub fn set_cram_reference(path: Option<&Path>) {
    *PATH.write() = path.map(Path::to_owned);
}

pub struct Reference {
    dictionary: Arc<Dictionary>,
    /// Whoever decodes holds the lock, and shares it unless the sequences are to be dropped.
    sequences: RwLock<Repository>,
    fasta: Arc<OnceLock<Fasta>>,
    loaded_bytes: Arc<AtomicU64>,
    /// The numbers of the sequences that are loaded if the decoder asks for them.
    wanted: Arc<RwLock<Range<usize>>>,
    needed_bytes: u64,
}

impl Reference {
    /// If it `is_blank`, no file is read, and its sequences are all `=`. So a read that takes any base from it is refused.
    pub fn new(dictionary: Arc<Dictionary>, is_blank: bool) -> Self {
        let lengths =
            || dictionary.header.reference_sequences().values().map(|it| (it.length().get() + PADDING) as u64);
        let (longest, all) = (lengths().max().unwrap_or(0), lengths().sum::<u64>());
        let needed_bytes = longest + if dictionary.is_sorted { all.min(longest + SHORT_SEQUENCES_BYTES) } else { all };
        let (loaded_bytes, fasta) = (Arc::<AtomicU64>::default(), Arc::<OnceLock<_>>::default());
        let wanted = Arc::new(RwLock::new(0..dictionary.md5s.len()));
        let loader = Loader {
            wanted: wanted.clone(),
            dictionary: dictionary.clone(),
            fasta: fasta.clone(),
            loaded_bytes: loaded_bytes.clone(),
            needed_bytes,
            is_blank,
        };
        Self { dictionary, sequences: RwLock::new(Repository::new(loader)), fasta, loaded_bytes, wanted, needed_bytes }
    }

    /// Opens the FASTA file, if one is named.
    pub fn open(&self, on_progress: &dyn Fn() -> bool) -> io::Result<()> {
        let Some(path) = PATH.read().clone() else { return Ok(()) };
        let fasta = Fasta::open(&path, &self.dictionary, on_progress).map_err(|cause| unusable(&path, cause))?;
        self.fasta.get_or_init(|| fasta);
        Ok(())
    }

    /// The memory that its sequences take at one time.
    pub fn needed_bytes(&self) -> u64 {
        self.needed_bytes
    }

    /// Calls `decode` with some sequences and the range of their numbers, and does so again if it has failed for want of room for one.
    /// If those that it needs do not fit together, it gets one range after another, and all other sequences are empty.
    pub fn with(&self, mut decode: impl FnMut(&Repository, Range<usize>) -> io::Result<()>) -> io::Result<()> {
        let all = 0..self.dictionary.md5s.len();
        let mut outcome = decode(&self.sequences.read(), all.clone());
        if is_full(&outcome) {
            let sequences = self.sequences.write();
            // Another thread may have made room meanwhile.
            outcome = decode(&sequences, all.clone());
            if is_full(&outcome) {
                outcome = self.in_ranges(&sequences, all.clone(), &mut decode);
                if *self.wanted.read() != all {
                    self.restart(&sequences, all);
                }
            }
        }
        outcome.map_err(|error| match error.to_string().contains("reference sequence checksum mismatch") {
            true => other_bases(),
            false => error,
        })
    }

    /// Halves a range until its sequences fit.
    fn in_ranges(
        &self,
        sequences: &Repository,
        range: Range<usize>,
        decode: &mut impl FnMut(&Repository, Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.restart(sequences, range.clone());
        let (outcome, middle) = (decode(sequences, range.clone()), range.start.midpoint(range.end));
        if !is_full(&outcome) || range.len() < 2 {
            return outcome;
        }
        self.in_ranges(sequences, range.start..middle, decode)?;
        self.in_ranges(sequences, middle..range.end, decode)
    }

    fn restart(&self, sequences: &Repository, wanted: Range<usize>) {
        sequences.clear();
        self.loaded_bytes.store(0, Relaxed);
        *self.wanted.write() = wanted;
    }
}

fn is_full(outcome: &io::Result<()>) -> bool {
    let cause = outcome.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
    matches!(cause, Some(Cause::Alignments(AlignmentError::ReferenceTooLarge)))
}

struct Loader {
    dictionary: Arc<Dictionary>,
    fasta: Arc<OnceLock<Fasta>>,
    loaded_bytes: Arc<AtomicU64>,
    wanted: Arc<RwLock<Range<usize>>>,
    needed_bytes: u64,
    is_blank: bool,
}

impl noodles_fasta::repository::Adapter for Loader {
    fn get(&mut self, name: &[u8]) -> Option<io::Result<Record>> {
        Some(self.load(name).map(|letters| Record::new(Definition::new(name, None), letters.into())))
    }
}

impl Loader {
    fn load(&self, name: &[u8]) -> io::Result<Vec<u8>> {
        if self.dictionary.number_of(name).is_some_and(|number| !self.wanted.read().contains(&number)) {
            return Ok(Vec::new());
        }
        let length = self.dictionary.header.reference_sequences()[name].length().get();
        // The slices of a sorted file with few reads span several long sequences.
        let most_bytes = self.needed_bytes + if self.dictionary.is_sorted { limits::spare_bytes() / 2 } else { 0 };
        let bytes = (length + PADDING) as u64;
        if self.loaded_bytes.load(Relaxed) + 2 * bytes > most_bytes {
            return Err(refusal(AlignmentError::ReferenceTooLarge));
        }
        let mut letters = if self.is_blank { vec![b'='; length + PADDING] } else { self.read(name, length)? };
        letters.resize(length + PADDING, b' ');
        self.loaded_bytes.fetch_add(bytes, Relaxed);
        Ok(letters)
    }

    fn read(&self, name: &[u8], length: usize) -> io::Result<Vec<u8>> {
        let (shown, number) =
            (String::from_utf8_lossy(name), self.dictionary.number_of(name).expect("it is in the header"));
        let fasta = self.fasta.get().ok_or_else(|| refusal(AlignmentError::NoReference(shown.to_string())))?;
        let path = &fasta.path;
        let Some(mut letters) = fasta.read(number, length).map_err(|cause| unusable(path, cause))? else {
            return Err(wrong(path, &format!("it has no sequence {shown:?}")));
        };
        if letters.len() != length {
            return Err(wrong(path, &format!("its sequence {shown:?} does not have {length} bases")));
        }
        letters.make_ascii_uppercase();
        if self.dictionary.md5s[number].is_some_and(|md5| md5.to_be_bytes() != Md5::digest(&letters)[..]) {
            return Err(wrong(path, &format!("its sequence {shown:?} has other bases")));
        }
        Ok(letters)
    }
}

/// A reference that is gone or forbidden is the user's to mend. After any other failure to read it, another host may succeed.
fn unusable(path: &Path, cause: Cause) -> io::Error {
    match cause {
        Cause::Unreadable(error) if !matches!(error.kind(), NotFound | PermissionDenied | InvalidInput) => {
            let error = thresh_files::reworded(&error, format!("its reference, {}: {error}", path.display()));
            io::Error::other(Cause::Unreadable(error))
        }
        _ => refusal(AlignmentError::UnusableReference(cause.in_file(&path.display().to_string()).into())),
    }
}

/// The refusal of a reference that fails the checksum of a slice.
pub fn other_bases() -> io::Error {
    wrong(&PATH.read().clone().unwrap_or_default(), "its bases differ")
}

fn wrong(path: &Path, detail: &str) -> io::Error {
    refusal(AlignmentError::WrongReference { path: path.to_owned(), detail: detail.to_owned() })
}
