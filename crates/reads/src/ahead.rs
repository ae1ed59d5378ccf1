//! Decompression on a thread of its own, a bounded way ahead of the parser.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::Scope;

use crate::error::Cause;
use crate::window::Text;

const CHUNK_BYTES: usize = 256 << 10;
/// Chunks go round between the two threads, so these are all that there ever are.
const CHUNKS: usize = 8;

/// A text that another thread reads. That thread ends with the text, or soon after this is dropped.
pub struct ReadAhead {
    filled: Receiver<Result<Vec<u8>, Cause>>,
    spent: SyncSender<Vec<u8>>,
    chunk: Vec<u8>,
    taken: usize,
}

impl ReadAhead {
    pub fn spawn<'scope>(scope: &'scope Scope<'scope, '_>, mut text: impl Text + Send + 'scope) -> Self {
        let ((to_parser, filled), (spent, from_parser)) = (sync_channel(CHUNKS), sync_channel(CHUNKS));
        scope.spawn(move || {
            let mut offset = 0;
            for mut chunk in std::iter::repeat_n(Vec::new(), CHUNKS - 1).chain(from_parser) {
                chunk.resize(CHUNK_BYTES, 0);
                let count = text.read(offset, &mut chunk);
                let more = matches!(count, Ok(1..));
                let chunk = count.map(|count| {
                    offset += count as u64;
                    chunk.truncate(count);
                    chunk
                });
                if to_parser.send(chunk).is_err() || !more {
                    break;
                }
            }
        });
        Self { filled, spent, chunk: Vec::new(), taken: 0 }
    }
}

impl Text for ReadAhead {
    fn read(&mut self, _: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        if self.taken == self.chunk.len() {
            let next = self.filled.recv().expect("the reading thread sends the end of the text, or an error")?;
            // Once it has reached the end, the reading thread takes no chunks back.
            self.spent.send(std::mem::replace(&mut self.chunk, next)).ok();
            self.taken = 0;
        }
        let count = buffer.len().min(self.chunk.len() - self.taken);
        buffer[..count].copy_from_slice(&self.chunk[self.taken..][..count]);
        self.taken += count;
        Ok(count)
    }
}
