//! Gives the decoder of CRAM the sequences of the FASTA file that the user has named. Nothing else is ever fetched or written.
//!
//! The decoder needs whole sequences, and copies each once. They are loaded on demand, and all are dropped when one more would not
//! fit. Each is compared with the length and the MD5 in the header of the CRAM file.

use std::collections::HashMap;
use std::fs::File;
use std::io::ErrorKind::{InvalidInput, NotFound, PermissionDenied};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use md5::{Digest, Md5};
use noodles_fasta::record::Definition;
use noodles_fasta::{Record, Repository};
use parking_lot::RwLock;

use super::Positioned;
use crate::compression::{Codec, Decompressed};
use crate::error::{AlignmentError, Cause};
use crate::input::Input;
use crate::limits;
use crate::parse::{Format, Parser};
use crate::window::{Text, WINDOW_BYTES, Window};

/// Reads may reach beyond the end of a sequence. These spaces count as N, and for no checksum.
pub const PADDING: usize = 1 << 10;
/// The room for the short sequences that one slice of a sorted file may span.
const SHORT_SEQUENCES_BYTES: u64 = 32 << 20;

const PROGRESS_BYTES: u64 = 8 << 20;

static PATH: RwLock<Option<PathBuf>> = RwLock::new(None);

/// Names the FASTA file by which this process decodes CRAM. It decides no read, since each sequence is checked against the CRAM file.
pub fn set_cram_reference(path: Option<&Path>) {
    *PATH.write() = path.map(Path::to_owned);
}

/// What the header of a CRAM file says of a sequence.
#[derive(Clone)]
pub struct Expected {
    pub length: usize,
    /// In hexadecimal digits of lower case.
    pub md5: Option<Vec<u8>>,
}

pub struct Reference {
    /// Whoever decodes holds the lock, and shares it unless the sequences are to be dropped.
    sequences: RwLock<Repository>,
    fasta: Arc<OnceLock<Fasta>>,
    loaded_bytes: Arc<AtomicU64>,
    needed_bytes: u64,
}

impl Reference {
    /// If it `is_blank`, its sequences are all N, and no file is read.
    pub fn new(expected: Vec<(Vec<u8>, Expected)>, is_sorted: bool, is_blank: bool) -> Self {
        let lengths = || expected.iter().map(|(_, it)| (it.length + PADDING) as u64);
        let (longest, all) = (lengths().max().unwrap_or(0), lengths().sum::<u64>());
        let needed_bytes = longest + if is_sorted { all.min(longest + SHORT_SEQUENCES_BYTES) } else { all };
        let (loaded_bytes, fasta) = (Arc::<AtomicU64>::default(), Arc::<OnceLock<_>>::default());
        let expected = expected.into_iter().collect();
        let loader = Loader {
            expected,
            fasta: fasta.clone(),
            loaded_bytes: loaded_bytes.clone(),
            needed_bytes,
            is_sorted,
            is_blank,
        };
        Self { sequences: RwLock::new(Repository::new(loader)), fasta, loaded_bytes, needed_bytes }
    }

    /// Opens the FASTA file, if one is named.
    pub fn open(&self, on_progress: &dyn Fn() -> bool) -> io::Result<()> {
        let Some(path) = PATH.read().clone() else { return Ok(()) };
        let fasta = Fasta::open(&path, on_progress).map_err(|cause| unusable(&path, cause))?;
        self.fasta.get_or_init(|| fasta);
        Ok(())
    }

    /// The memory that its sequences take at one time.
    pub fn needed_bytes(&self) -> u64 {
        self.needed_bytes
    }

    /// Calls `decode`, and does so again if it has failed for want of room for a sequence.
    pub fn with(&self, mut decode: impl FnMut(&Repository) -> io::Result<()>) -> io::Result<()> {
        let is_full = |outcome: &io::Result<()>| {
            let cause = outcome.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
            matches!(cause, Some(Cause::Alignments(AlignmentError::ReferenceTooLarge)))
        };
        let mut outcome = decode(&self.sequences.read());
        if is_full(&outcome) {
            let sequences = self.sequences.write();
            // Another thread may have made room meanwhile.
            outcome = decode(&sequences);
            if is_full(&outcome) {
                sequences.clear();
                self.loaded_bytes.store(0, Relaxed);
                outcome = decode(&sequences);
            }
        }
        outcome.map_err(|error| match error.to_string().contains("reference sequence checksum mismatch") {
            true => wrong(&PATH.read().clone().unwrap_or_default(), "its bases differ"),
            false => error,
        })
    }
}

struct Loader {
    expected: HashMap<Vec<u8>, Expected>,
    fasta: Arc<OnceLock<Fasta>>,
    loaded_bytes: Arc<AtomicU64>,
    needed_bytes: u64,
    is_sorted: bool,
    is_blank: bool,
}

impl noodles_fasta::repository::Adapter for Loader {
    fn get(&mut self, name: &[u8]) -> Option<io::Result<Record>> {
        Some(self.load(name).map(|letters| Record::new(Definition::new(name, None), letters.into())))
    }
}

impl Loader {
    fn load(&mut self, name: &[u8]) -> io::Result<Vec<u8>> {
        let length = self.expected[name].length;
        // The slices of a sorted file with few reads span several long sequences.
        let most_bytes = self.needed_bytes + if self.is_sorted { limits::spare_bytes() / 2 } else { 0 };
        let bytes = (length + PADDING) as u64;
        if self.loaded_bytes.load(Relaxed) + 2 * bytes > most_bytes {
            return Err(refusal(AlignmentError::ReferenceTooLarge));
        }
        let mut letters = if self.is_blank { vec![b'N'; length + PADDING] } else { self.read(name)? };
        letters.resize(length + PADDING, b' ');
        self.loaded_bytes.fetch_add(bytes, Relaxed);
        Ok(letters)
    }

    fn read(&mut self, name: &[u8]) -> io::Result<Vec<u8>> {
        let (shown, expected) =
            (String::from_utf8_lossy(name), self.expected.get_mut(name).expect("it is in the header"));
        let fasta = self.fasta.get().ok_or_else(|| refusal(AlignmentError::NoReference(shown.to_string())))?;
        let path = &fasta.path;
        let Some(mut letters) = fasta.read(name, expected.length).map_err(|cause| unusable(path, cause))? else {
            return Err(wrong(path, &format!("it has no sequence {shown:?}")));
        };
        if letters.len() != expected.length {
            return Err(wrong(path, &format!("its sequence {shown:?} does not have {} bases", expected.length)));
        }
        letters.make_ascii_uppercase();
        let hexadecimal = || String::from_iter(Md5::digest(&letters).iter().map(|byte| format!("{byte:02x}")));
        if expected.md5.as_ref().is_some_and(|md5| md5 != hexadecimal().as_bytes()) {
            return Err(wrong(path, &format!("its sequence {shown:?} has other bases")));
        }
        expected.md5 = None;
        Ok(letters)
    }
}

fn refusal(error: AlignmentError) -> io::Error {
    io::Error::other(Cause::Alignments(error))
}

/// A reference that is gone or forbidden is the user's to mend. After any other failure to read it, another host may succeed.
fn unusable(path: &Path, cause: Cause) -> io::Error {
    match cause {
        Cause::Scratch(_) => io::Error::other(cause),
        Cause::Unreadable(error) if !matches!(error.kind(), NotFound | PermissionDenied | InvalidInput) => {
            io::Error::other(Cause::Unreadable(io::Error::other(format!("its reference, {}: {error}", path.display()))))
        }
        _ => refusal(AlignmentError::UnusableReference(cause.in_file(&path.display().to_string()).into())),
    }
}

fn wrong(path: &Path, detail: &str) -> io::Error {
    refusal(AlignmentError::WrongReference { path: path.to_owned(), detail: detail.to_owned() })
}

/// A plain FASTA file, with the offset of each sequence's first letter.
struct Fasta {
    path: PathBuf,
    file: File,
    offsets: HashMap<Vec<u8>, u64>,
}

impl Fasta {
    /// Takes the offsets from the index of `samtools faidx` if there is one. A compressed file is unpacked into a scratch file.
    fn open(path: &Path, on_progress: &dyn Fn() -> bool) -> Result<Self, Cause> {
        let mut step = 0;
        let mut pass = |offset: u64| {
            let goes_on = std::mem::replace(&mut step, offset / PROGRESS_BYTES) == step || on_progress();
            if goes_on { Ok(()) } else { Err(io::Error::other("the reading was called off")) }
        };
        let input = Input::open(path).map_err(|error| error.cause)?;
        if input.has_alignments() || input.format() != Format::Fasta {
            return Err(Cause::Unsupported { format: "no FASTA", remedy: "Give the FASTA file of the genome" });
        }
        let mut buffer = vec![0; WINDOW_BYTES];
        let file = if input.codec() == Codec::Plain {
            let file = input.file().try_clone()?;
            if let Ok(index) = noodles_fasta::fai::fs::read(path.with_added_extension("fai")) {
                let offsets = index.as_ref().iter().map(|it| (it.name().to_vec(), it.position())).collect();
                return Ok(Self { path: path.to_owned(), file, offsets });
            }
            file
        } else {
            let (mut text, mut offset) = (input.decompress(input.buffered())?, 0);
            let mut file = limits::scratch_file().map_err(Cause::Scratch)?;
            while let count @ 1.. = text.read(offset, &mut buffer)? {
                file.write_all(&buffer[..count]).map_err(Cause::Scratch)?;
                offset += count as u64;
                pass(offset)?;
            }
            file
        };
        let (mut offsets, mut parser) =
            (HashMap::new(), Parser::from_start(Window::new(text_of(&file, 0), 0, &mut buffer))?);
        while !parser.is_at_end()? {
            parser.begin_record()?;
            offsets.entry(parser.name().to_vec()).or_insert(parser.offset());
            while parser.fasta_letters(&mut ())? {
                pass(parser.offset())?;
            }
        }
        drop(parser);
        Ok(Self { path: path.to_owned(), file, offsets })
    }

    /// Reads a sequence, but not much more of it than the `expected` letters.
    fn read(&self, name: &[u8], expected: usize) -> Result<Option<Vec<u8>>, Cause> {
        let Some(&offset) = self.offsets.get(name) else { return Ok(None) };
        let (mut buffer, mut letters) =
            (vec![0; WINDOW_BYTES.min(expected + PADDING)], Vec::with_capacity(expected + PADDING));
        let mut parser =
            Parser::from_record(Window::new(text_of(&self.file, offset), offset, &mut buffer), Format::Fasta);
        while letters.len() <= expected && parser.fasta_letters(&mut letters)? {}
        Ok(Some(letters))
    }
}

fn text_of(file: &File, offset: u64) -> Decompressed<'_> {
    Decompressed::Plain(Box::new(Positioned::new(file, offset)))
}
