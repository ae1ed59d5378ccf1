//! Where the messages of a step go as they arrive.

use parking_lot::Mutex;
use thresh_pool::Buckets;

/// A message that has arrived.
#[derive(Debug)]
pub struct Message {
    /// The sender's rank.
    pub from: usize,
    /// A number that the sender attached to the message, for instance to name a bucket.
    pub tag: u64,
    /// The content.
    pub bytes: Vec<u8>,
}

/// Takes the messages of one step as they arrive, on several threads at once.
pub trait Sink: Send + Sync {
    /// Takes one message from the node of rank `from`. A slow sink slows its senders, and an error interrupts the team.
    fn accept(&self, from: usize, tag: u64, bytes: &[u8]) -> std::io::Result<()>;
}

impl Sink for Mutex<Vec<Message>> {
    fn accept(&self, from: usize, tag: u64, bytes: &[u8]) -> std::io::Result<()> {
        let message = Message { from, tag, bytes: bytes.to_vec() };
        self.lock().push(message);
        Ok(())
    }
}

/// Appends each message to the bucket that its tag names.
impl Sink for Buckets {
    fn accept(&self, _: usize, tag: u64, bytes: &[u8]) -> std::io::Result<()> {
        if tag >= self.count() as u64 {
            return Err(std::io::Error::other(format!("a message came for bucket {tag}, which does not exist")));
        }
        self.append(tag as usize, bytes)
    }
}
