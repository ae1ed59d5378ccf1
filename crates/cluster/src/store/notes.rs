//! Small values that a node keeps in files of their own. They become durable with the store's next sync.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::Store;

impl Store {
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
