//! Keeps the files open that have been used last, since a job may have more files than a process may have descriptors.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::error::InputError;
use crate::input::Input;

const LEAST_OPEN: usize = 16;

/// A few open files, each found by its path.
pub struct OpenInputs {
    /// The one that was used last is at the back.
    open: Mutex<VecDeque<Arc<Input>>>,
    most: usize,
}

impl OpenInputs {
    /// Has room for the file that each of so many threads is reading, and for its next.
    pub fn for_threads(threads: usize) -> Self {
        Self { open: Mutex::default(), most: LEAST_OPEN.max(2 * threads) }
    }

    /// Opens a file, unless it is still open. The caller must see for itself whether the file has changed meanwhile.
    pub fn get(&self, path: &str) -> Result<Arc<Input>, InputError> {
        let take = |open: &mut VecDeque<Arc<Input>>| open.remove(open.iter().position(|it| it.name() == path)?);
        let known = self.open.lock().iter().find(|it| it.name() == path).cloned();
        let input = known.map_or_else(|| Input::open(path).map(Arc::new), Ok)?;
        let mut open = self.open.lock();
        let input = take(&mut open).unwrap_or(input);
        if open.len() == self.most {
            open.pop_front();
        }
        open.push_back(input.clone());
        Ok(input)
    }
}
