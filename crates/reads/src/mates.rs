//! Tells from their first reads whether two files are mates.

use std::collections::HashSet;
use std::path::Path;

use crate::error::{Damage, InputError};
use crate::names::hashes_of_templates;
use crate::parse::Sink;
use crate::stream::for_each_in_sink;

/// The first reads of a regular file.
#[derive(Clone, Default)]
pub struct FileStart {
    /// A hash of each one's name, which is the same for mates.
    pub templates: Vec<u64>,
    /// The letters of the shortest and of the longest. They are 0 if there is no read.
    pub lengths: [u64; 2],
}

impl FileStart {
    /// So many reads show what a file holds.
    pub const READS: usize = 2000;

    /// A longer record is a long read or a contig. Their files may be named like mates, and their records alike.
    const LONGEST_MATE: u64 = 10_000;

    /// Looks at so many reads at most, and at none after one that is too long for a mate.
    pub fn of(path: &Path, most: usize) -> Result<Self, InputError> {
        let (mut names, mut shortest, mut longest) = (Vec::new(), u64::MAX, 0);
        let file = crate::open_from_start(path).map_err(|error| InputError::unreadable(path, error))?;
        let end = for_each_in_sink(&path.display().to_string(), file, |name, Length(length)| {
            names.push(name.to_owned());
            (shortest, longest) = (shortest.min(*length), longest.max(std::mem::take(length)));
            if names.len() < most && longest <= Self::LONGEST_MATE { Ok(()) } else { Err(None::<InputError>) }
        });
        match end {
            // Damage only ends the sample early. It is the same for every reader, and is reported when the file is read.
            Err(Some(error)) if !error.is_bad_content() => Err(error),
            _ => Ok(Self { templates: hashes_of_templates(&names), lengths: [shortest.min(longest), longest] }),
        }
    }

    /// Whether the file has no reads.
    pub fn is_empty(&self) -> bool {
        self.templates.is_empty()
    }

    /// Whether its reads are short enough to be mates.
    pub fn may_have_mates(&self) -> bool {
        self.lengths[1] <= Self::LONGEST_MATE
    }

    /// Whether any name is in both, wherever it stands.
    pub fn shares_names(&self, other: &Self) -> bool {
        let own: HashSet<_> = self.templates.iter().collect();
        other.templates.iter().any(|it| own.contains(it))
    }
}

/// Counts letters.
#[derive(Default)]
struct Length(u64);

impl Sink for Length {
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage> {
        self.0 += letters.len() as u64;
        Ok(())
    }
}
