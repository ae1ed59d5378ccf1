//! Remembers where reading a file has failed, so that no node fails there again.
//!
//! A file that has a bad block, or that a file server begins to refuse, keeps its stamp. Each new team
//! would take it for readable, and fail in the same way. So the node that fails notes the place, and tells the next team.
//! Every member then tries that place whenever it takes an inventory, and reads the file only if that works. If it works for
//! none, the job pauses until it does.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use parking_lot::Mutex;
use thresh_reads::{InputError, Lane};

/// A place is this many bytes of a file.
const PLACE_BYTES: u64 = 1 << 20;

/// Paths, each with the offset of a place in that file.
pub(super) type Places = BTreeSet<(String, u64)>;

#[derive(Default)]
pub(super) struct ReadFailures(Mutex<Places>);

impl ReadFailures {
    /// Notes the first place that still cannot be read, among some `bytes` of a file or just beyond them, where their last
    /// record ends. `on_progress` is called for each place that can.
    pub fn find(&self, path: &str, bytes: Range<u64>, on_progress: impl Fn()) {
        // A server has been tried again already, and is no disk of this host's.
        if thresh_reads::url::is_url(path) {
            return;
        }
        for offset in (bytes.start..bytes.end.saturating_add(PLACE_BYTES)).step_by(PLACE_BYTES as usize) {
            match read_place(path, offset) {
                Ok(PLACE_BYTES) => on_progress(),
                Ok(_) => return,
                Err(_) => return self.extend([(path.to_owned(), offset)].into()),
            }
        }
    }

    pub fn places(&self) -> Places {
        self.0.lock().clone()
    }

    pub fn extend(&self, places: Places) {
        self.0.lock().extend(places);
    }

    /// Fails if this node cannot read a place in these files at which it or another has failed.
    pub fn try_again(&self, files: &Lane<&str>) -> Result<(), InputError> {
        let places = self.0.lock();
        for (path, offset) in places.iter().filter(|(path, _)| files.files().any(|file| file == path)) {
            read_place(path, *offset).map_err(|error| InputError { file: path.clone(), cause: error.into() })?;
        }
        Ok(())
    }
}

/// Returns the number of bytes that the file has there.
fn read_place(path: &str, offset: u64) -> io::Result<u64> {
    let file = thresh_reads::Object::open(path.as_ref())?;
    let bytes = file.size().saturating_sub(offset).min(PLACE_BYTES);
    file.read_exact_at(&mut vec![0; bytes as usize], offset).map(|()| bytes)
}
