//! What a node knows of streamed batches, whether or not it holds them, and of the teams that it has been in.
//!
//! Neither is ever forgotten, and both become durable with the store's next sync.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::{State, Store, segment};
use crate::source::{BatchId, Pledge, SourceId};

impl Store {
    /// The latest under each name of a source, in order.
    pub fn pledges(&self, source: SourceId) -> Vec<Pledge> {
        self.state.lock().pledges.range(BatchId::all_of(source)).map(|(_, &pledge)| pledge).collect()
    }

    /// One more than the last ordinal of a source that is held or pledged here.
    pub fn reach(&self, source: SourceId) -> u64 {
        let state = self.state.lock();
        let held = state.held.range(BatchId::all_of(source)).next_back().map(|(id, _)| id);
        let pledged = state.pledges.range(BatchId::all_of(source)).next_back().map(|(id, _)| id);
        held.max(pledged).map_or(0, |id| id.ordinal + 1)
    }

    /// Writes a pledge, unless one as late is here. It blocks.
    ///
    /// Gives `false` if the pledge's epoch is over.
    pub fn pledge(&self, pledge: Pledge) -> io::Result<bool> {
        if self.state.lock().is_news(&pledge) {
            self.append(|file, offset| segment::write_pledge(file, offset, pledge))?;
        }
        let mut state = self.state.lock();
        state.learn(pledge);
        Ok(pledge.epoch >= state.fence)
    }

    /// Keeps a small value in a file of its own. It blocks.
    pub fn write_note(&self, name: &str, note: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(note).expect("plain data can be encoded");
        let file = self.platform.disk.open(name)?;
        file.truncate(0)?;
        file.write_at(0, &[&xxh3_64(&body).to_le_bytes(), &body[..]].concat())?;
        let mut state = self.state.lock();
        state.note_unsynced(&file);
        state.has_unsynced_names = true;
        Ok(())
    }

    /// Gives `None` for a note that is missing or damaged. It blocks.
    pub fn read_note<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let file = self.platform.disk.open(name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes)?;
        let sound = bytes.split_first_chunk().filter(|(checksum, body)| **checksum == xxh3_64(body).to_le_bytes());
        Ok(sound.and_then(|(_, body)| postcard::from_bytes(body).ok()))
    }
}

impl State {
    pub(super) fn learn(&mut self, pledge: Pledge) {
        if self.is_news(&pledge) {
            self.pledges.insert(pledge.id, pledge);
        }
    }

    fn is_news(&self, pledge: &Pledge) -> bool {
        self.pledges.get(&pledge.id).is_none_or(|known| known.epoch < pledge.epoch)
    }
}
