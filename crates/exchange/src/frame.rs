//! The frames that are sent over a link between two nodes. All numbers are little-endian.
//!
//! ```text
//! frame    = length of the rest: u32, number on the link: u32, step: u32, kind: u8, stamp, body
//! stamp    = time of writing: i32, least delay of the frames that the sender has read: i32, their number: u32
//! messages = any number of (from: u16, to: u16, length: u32, tag: u64, bytes)
//! ```

/// The size of the length that begins a frame.
pub(crate) const PREFIX: usize = 4;
/// The size of a frame without its body.
pub(crate) const OVERHEAD: usize = PREFIX + 21;
pub(crate) const MESSAGE_OVERHEAD: usize = 16;
/// A message with at least this tag never waits for a frame to fill.
pub(crate) const LEAST_URGENT_TAG: u64 = u64::MAX - 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Messages,
    /// The end mark of an exchange step on this link. It also carries the link's last messages, if any are left,
    /// and after them the [`Sums`](crate::Sums) that it passes on.
    End,
    /// A value of a reduction or a light exchange, on its way up or down the tree of nodes.
    Value,
    /// An empty frame that shows that an idle link is alive.
    Ping,
    /// The two other kinds of end mark, which carry [`remainders`](crate::remainders) on their first and on their second hop.
    Bundle,
    Relayed,
}

/// What [`transit`](crate::transit) needs to tell how long a frame has taken, and an acknowledgement. Both times are in
/// microseconds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stamp {
    pub written: i32,
    /// It is sent as `i32::MIN` if there is none yet.
    pub least_delay: Option<i32>,
    /// How many frames the sender has received on this link.
    pub received: u32,
}

/// An empty frame, with room for `body` bytes.
pub(crate) fn begin(body: usize) -> Vec<u8> {
    let mut frame = Vec::with_capacity(OVERHEAD + body);
    frame.resize(OVERHEAD, 0);
    frame
}

/// Fills in the prefix and the header at the start of a frame of `size` bytes.
pub(crate) fn seal(frame: &mut [u8], size: usize, number: u32, step: u32, kind: Kind, stamp: Stamp) {
    let len = u32::try_from(size - PREFIX).expect("a frame is under 4 GiB");
    for (field, value) in frame.chunks_exact_mut(4).zip([len, number, step]) {
        field.copy_from_slice(&value.to_le_bytes());
    }
    frame[12] = kind as u8;
    restamp(frame, stamp);
}

/// Replaces the stamp in the header of a frame.
pub(crate) fn restamp(frame: &mut [u8], stamp: Stamp) {
    frame[13..17].copy_from_slice(&stamp.written.to_le_bytes());
    frame[17..21].copy_from_slice(&stamp.least_delay.unwrap_or(i32::MIN).to_le_bytes());
    frame[21..OVERHEAD].copy_from_slice(&stamp.received.to_le_bytes());
}

/// A frame that has been received, without its length prefix.
pub(crate) struct Frame<'a> {
    pub number: u32,
    pub step: u32,
    pub kind: Kind,
    pub stamp: Stamp,
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn parse(mut body: &'a [u8]) -> Option<Self> {
        let number = u32::from_le_bytes(take(&mut body)?);
        let step = u32::from_le_bytes(take(&mut body)?);
        let [kind] = take(&mut body)?;
        let kind = *[Kind::Messages, Kind::End, Kind::Value, Kind::Ping, Kind::Bundle, Kind::Relayed]
            .get(usize::from(kind))?;
        let written = i32::from_le_bytes(take(&mut body)?);
        let least_delay = Some(i32::from_le_bytes(take(&mut body)?)).filter(|&delay| delay != i32::MIN);
        let received = u32::from_le_bytes(take(&mut body)?);
        Some(Self { number, step, kind, stamp: Stamp { written, least_delay, received }, body })
    }
}

/// A message with the ranks of its sender and its receiver.
#[derive(Clone, Copy)]
pub(crate) struct Envelope<'a> {
    pub from: usize,
    pub to: usize,
    pub tag: u64,
    pub bytes: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn size(&self) -> usize {
        MESSAGE_OVERHEAD + self.bytes.len()
    }

    pub fn write(&self, frame: &mut Vec<u8>) {
        self.write_head(frame);
        frame.extend_from_slice(self.bytes);
    }

    /// Writes everything except the content of the message.
    pub fn write_head(&self, frame: &mut Vec<u8>) {
        frame.extend_from_slice(&(self.from as u16).to_le_bytes());
        frame.extend_from_slice(&(self.to as u16).to_le_bytes());
        frame.extend_from_slice(&u32::try_from(self.bytes.len()).expect("a message is under 4 GiB").to_le_bytes());
        frame.extend_from_slice(&self.tag.to_le_bytes());
    }

    /// Takes the next message off a frame's body.
    pub fn read(body: &mut &'a [u8]) -> Option<Self> {
        let from = u16::from_le_bytes(take(body)?).into();
        let to = u16::from_le_bytes(take(body)?).into();
        let len = u32::from_le_bytes(take(body)?) as usize;
        let tag = u64::from_le_bytes(take(body)?);
        Some(Self { from, to, tag, bytes: body.split_off(..len)? })
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
