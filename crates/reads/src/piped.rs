//! Decodes a file that cannot be divided on a thread of its own, so that parsing does not hold the decoder up.

use std::io::{Cursor, Read};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::Scope;

use crate::error::Cause;
use crate::window::Text;

const PIECE_BYTES: usize = 512 << 10;
const QUEUED_PIECES: usize = 4;

/// A text whose thread ends with it, or soon after it is dropped.
pub struct Piped {
    pieces: Receiver<Result<Vec<u8>, Cause>>,
    current: Cursor<Vec<u8>>,
}

impl Piped {
    pub fn spawn<'a>(scope: &'a Scope<'a, '_>, mut text: impl Text + Send + 'a) -> Self {
        let (sender, pieces) = sync_channel(QUEUED_PIECES);
        scope.spawn(move || {
            let (mut offset, mut buffer) = (0, vec![0; PIECE_BYTES]);
            loop {
                let read = text.read(offset, &mut buffer);
                let count = *read.as_ref().unwrap_or(&0);
                if sender.send(read.map(|_| buffer[..count].to_vec())).is_err() || count == 0 {
                    break;
                }
                offset += count as u64;
            }
        });
        Self { pieces, current: Cursor::default() }
    }
}

impl Text for Piped {
    fn read(&mut self, _: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        if self.current.position() == self.current.get_ref().len() as u64 {
            // The end and an error come as pieces, so the thread is gone only after those, or if it has panicked.
            self.current = Cursor::new(self.pieces.recv().map_err(std::io::Error::other)??);
        }
        Ok(self.current.read(buffer)?)
    }
}
