//! The writing half of a connection, which the link's task shares with the threads that fill its frames.
//!
//! Handing a frame to the task means waking that, and it then has to fetch the frame from another core's
//! cache. So a thread that finds the link idle writes its frame or its large message directly. It never waits, however. Whatever the
//! connection does not accept at once is left to the task, which finishes it before it writes any other frame.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::frame::{self, Envelope, Kind, Stamp};
use crate::kept::Kept;
use crate::outgoing::{Credit, Outgoing};

pub(crate) struct Writer {
    stream: Pin<Box<dyn AsyncWrite + Send>>,
    /// The sequence number of the next frame.
    number: u32,
    progress: Progress,
    /// Gets each frame as soon as that has its number, so it does not matter how far a frame got on a connection that is replaced.
    pub kept: Option<Arc<Kept>>,
}

/// How far the last frame has been written.
enum Progress {
    Flushed,
    /// These bytes of the frame have yet to be written, and the connection has yet to be flushed.
    Begun(Vec<u8>, Option<Credit>),
    /// The frame broke off, so the peer would read anything that is written now as the rest of it.
    Broken(io::Error),
}

impl Writer {
    pub fn new(stream: impl AsyncWrite + Send + 'static) -> Self {
        Self { stream: Box::pin(stream), number: 0, progress: Progress::Flushed, kept: None }
    }

    /// Moves to a new connection, and writes again all that the peer may lack.
    pub async fn resume(
        &mut self,
        stream: impl AsyncWrite + Send + 'static,
        stamp: impl Fn() -> Stamp,
    ) -> io::Result<()> {
        (self.stream, self.progress) = (Box::pin(stream), Progress::Broken(ErrorKind::Interrupted.into()));
        let frames = self.kept.as_ref().and_then(|kept| kept.unacknowledged());
        for frame in frames.ok_or_else(|| io::Error::other("frames that it lacks have been forgotten"))? {
            let (&(mut head), body) = frame.split_first_chunk::<{ frame::OVERHEAD }>().expect("a frame has a header");
            frame::restamp(&mut head, stamp());
            self.write_parts(&mut &mut [IoSlice::new(&head), IoSlice::new(body)][..]).await?;
        }
        self.progress = Progress::Flushed;
        Ok(())
    }

    /// Whether the last frame is complete, so that another may be begun.
    pub fn is_flushed(&self) -> bool {
        matches!(self.progress, Progress::Flushed)
    }

    /// Finishes the last frame, and writes this one.
    pub async fn write(&mut self, outgoing: &mut Outgoing, stamp: Stamp) -> io::Result<()> {
        let len = outgoing.frame.len();
        frame::seal(&mut outgoing.frame, len, self.take_number(), outgoing.step, outgoing.kind, stamp);
        let frame = Arc::new(std::mem::take(&mut outgoing.frame));
        self.keep(|| frame.clone());
        // If this fails or is cancelled, the writer stays broken until it is resumed.
        match std::mem::replace(&mut self.progress, Progress::Broken(ErrorKind::Interrupted.into())) {
            Progress::Flushed => {}
            Progress::Begun(rest, _credit) => self.stream.write_all(&rest).await?,
            Progress::Broken(error) => return Err(error),
        }
        self.stream.write_all(&frame).await?;
        self.stream.flush().await?;
        self.progress = Progress::Flushed;
        Ok(())
    }

    /// Writes a frame that holds one message, as far as that is possible without waiting.
    pub fn begin(&mut self, step: u32, message: Envelope, credit: Credit, stamp: Stamp) {
        assert!(self.is_flushed(), "frames are written one after another");
        let mut head = frame::begin(frame::MESSAGE_OVERHEAD);
        message.write_head(&mut head);
        frame::seal(&mut head, frame::OVERHEAD + message.size(), self.take_number(), step, Kind::Messages, stamp);
        self.keep(|| Arc::new([&head, message.bytes].concat()));
        self.write_at_once(&mut [IoSlice::new(&head), IoSlice::new(message.bytes)], Some(credit));
    }

    /// The same for any frame.
    pub fn begin_frame(&mut self, Outgoing { mut frame, step, kind, credit }: Outgoing, stamp: Stamp) {
        assert!(self.is_flushed(), "frames are written one after another");
        let len = frame.len();
        frame::seal(&mut frame, len, self.take_number(), step, kind, stamp);
        let frame = Arc::new(frame);
        self.keep(|| frame.clone());
        self.write_at_once(&mut [IoSlice::new(&frame)], credit);
    }

    fn keep(&self, frame: impl FnOnce() -> Arc<Vec<u8>>) {
        if let Some(kept) = &self.kept {
            kept.push(frame());
        }
    }

    fn write_at_once(&mut self, mut unwritten: &mut [IoSlice], credit: Option<Credit>) {
        let written = pin!(self.write_parts(&mut unwritten)).poll(&mut Context::from_waker(Waker::noop()));
        self.progress = match written {
            Poll::Ready(Ok(())) => Progress::Flushed,
            Poll::Ready(Err(error)) => Progress::Broken(error),
            Poll::Pending => Progress::Begun(unwritten.iter().map(|part| &**part).collect::<Vec<_>>().concat(), credit),
        };
    }

    /// Writes and flushes `parts`. If this is cancelled, `parts` is left as what remains to be written.
    async fn write_parts(&mut self, parts: &mut &mut [IoSlice<'_>]) -> io::Result<()> {
        while !parts.is_empty() {
            match self.stream.write_vectored(parts).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(parts, written),
            }
        }
        self.stream.flush().await
    }

    fn take_number(&mut self) -> u32 {
        let number = self.number;
        self.number = number.wrapping_add(1);
        number
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::sync::Semaphore;

    use super::*;
    use crate::frame::Frame;

    const MESSAGE: Envelope = Envelope { from: 1, to: 2, tag: 3, bytes: &[7; 100] };
    const SIZE: usize = frame::OVERHEAD + frame::MESSAGE_OVERHEAD + MESSAGE.bytes.len();

    fn credit(room: &Arc<Semaphore>) -> Credit {
        Credit::new(room.clone().try_acquire_owned().unwrap(), &Arc::default())
    }

    #[tokio::test]
    async fn a_frame_that_stops_at_any_byte_is_finished_before_the_next_and_keeps_its_credit_until_then() {
        for pipe_bytes in 1..=SIZE {
            let ((near, mut far), room) = (tokio::io::duplex(pipe_bytes), Arc::new(Semaphore::new(1)));
            let (mut writer, mut bytes) = (Writer::new(near), [0; SIZE + frame::OVERHEAD]);
            // Yielding renews the task's share of the runtime, which would otherwise make the writer wait.
            tokio::task::yield_now().await;
            writer.begin(5, MESSAGE, credit(&room), Stamp::default());
            assert_eq!([writer.is_flushed(), room.available_permits() == 1], [pipe_bytes == SIZE; 2]);
            let mut end = Outgoing::new(5, Kind::End, 0);
            tokio::try_join!(writer.write(&mut end, Stamp::default()), far.read_exact(&mut bytes)).unwrap();
            let [mut first, second] = [&bytes[..SIZE], &bytes[SIZE..]].map(|it| Frame::parse(&it[4..]).unwrap());
            assert_eq!((first.number, first.step, second.number, second.kind), (0, 5, 1, Kind::End));
            assert_eq!(Envelope::read(&mut first.body).unwrap().bytes, MESSAGE.bytes);
            assert!(writer.is_flushed() && room.available_permits() == 1);
        }
    }

    #[tokio::test]
    async fn nothing_follows_a_frame_that_was_given_up() {
        let (near, mut far) = tokio::io::duplex(5);
        let (mut writer, mut ping) = (Writer::new(near), Outgoing::new(0, Kind::Ping, 0));
        assert!(
            pin!(writer.write(&mut ping, Stamp::default())).poll(&mut Context::from_waker(Waker::noop())).is_pending()
        );
        far.read_exact(&mut [0; 5]).await.unwrap();
        assert!(
            !writer.is_flushed() && writer.write(&mut Outgoing::new(0, Kind::Ping, 0), Stamp::default()).await.is_err()
        );
    }
}
