//! Splits a stream of bytes into messages, called frames. A frame is a 32-bit little-endian length followed by that
//! many bytes.

use std::io::{self, ErrorKind, IoSlice};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The buffer for a frame grows by about this much at first, and after that by as much as has already arrived. A peer
/// that announces a huge frame therefore cannot make this node allocate memory without sending the bytes.
const CREDIT_BYTES: usize = 256 << 10;

/// Sends `parts`, joined, as one frame, and flushes. Cancelling it leaves the stream unusable.
pub async fn write_frame(stream: &mut (impl AsyncWrite + Unpin + ?Sized), parts: &[&[u8]]) -> io::Result<()> {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let header = u32::try_from(length)
        .map_err(|_| io::Error::new(ErrorKind::InvalidInput, format!("{length} bytes do not fit in a frame")))?
        .to_le_bytes();
    // One vectored write lets the header share a TLS record, and a system call, with what follows.
    let mut slices: Vec<_> = [&header[..]].iter().chain(parts).map(|part| IoSlice::new(part)).collect();
    let mut unsent = &mut slices[..];
    while !unsent.is_empty() {
        match stream.write_vectored(unsent).await? {
            0 => return Err(ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut unsent, written),
        }
    }
    stream.flush().await
}

/// Replaces the content of `frame` with the next frame. Cancelling it leaves the stream unusable.
///
/// A frame of more than `limit` bytes is `InvalidData`, and the end of the stream is `UnexpectedEof`.
pub async fn read_frame(
    stream: &mut (impl AsyncRead + Unpin + ?Sized),
    limit: usize,
    frame: &mut Vec<u8>,
) -> io::Result<()> {
    frame.clear();
    let mut header = [0; 4];
    stream.read_exact(&mut header).await?;
    let length = u32::from_le_bytes(header) as usize;
    if length > limit {
        return Err(io::Error::new(ErrorKind::InvalidData, format!("a frame of {length} bytes; the limit is {limit}")));
    }
    while frame.len() < length {
        let missing = length - frame.len();
        if frame.len() == frame.capacity() {
            let credit = frame.len().max(CREDIT_BYTES);
            // Growing may copy, so a frame that is only a little over the credit is taken in one step.
            frame.reserve_exact(if missing < 2 * credit { missing } else { credit });
        }
        if (&mut *stream).take(missing as u64).read_buf(frame).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_survive_a_narrow_pipe() {
        let (mut near, mut far) = tokio::io::duplex(7);
        let frames: [&[&[u8]]; 4] = [&[b"one", b"", b"frame"], &[], &[&[9; 100], b""], &[b"x"]];
        let mut received = Vec::new();
        for parts in frames {
            tokio::try_join!(write_frame(&mut near, parts), read_frame(&mut far, 100, &mut received)).unwrap();
            assert_eq!(received, parts.concat());
        }
    }

    #[tokio::test]
    async fn a_claimed_length_is_not_believed() {
        let boast = [0xff, 0xff, 0xff, 0x7f, 1, 2, 3];
        let mut frame = Vec::new();
        assert_eq!(read_frame(&mut &boast[..], 1000, &mut frame).await.unwrap_err().kind(), ErrorKind::InvalidData);
        let cut = read_frame(&mut &boast[..], usize::MAX, &mut frame).await.unwrap_err();
        assert_eq!(cut.kind(), ErrorKind::UnexpectedEof);
        assert!(frame.capacity() <= CREDIT_BYTES);
    }
}
