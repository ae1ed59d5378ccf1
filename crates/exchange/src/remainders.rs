//! Ends a full exchange of a large team whose nodes are all linked, in far fewer frames than it has links.
//!
//! An end mark on each of n links costs a node more than most exchanges do otherwise. So a link that has carried nothing in this
//! step, and has only a small *remainder* waiting, carries nothing at all. The remainder and its end mark take two hops over the
//! [`Grid`] instead, together with all others that go the same way. An exchange of a few messages then takes 2√n frames, and a large one
//! takes no more than it would without this. Each sender decides for each link, so nobody has to know the volume beforehand.
//!
//! 1. When a node has posted, it ends the links along its row, and all others that have carried something or have much waiting.
//!    The frames along its row are *bundles*: they also have the remainders for the receiver's column.
//! 2. When it has also had the bundles of its row, it *relays* to each node of its column the remainders that it holds for that one.
//!    It sends nothing if it holds none.
//! 3. Its step is over when it has done that, and has had the end mark of every node, by one way or the other.
//!
//! ```text
//! bundle  = messages, the ranks whose remainders are among them: u16 each, their number: u16, sums
//! relayed = messages, the number of nodes whose remainders they are: u16, the sum of their sums
//! ```
//!
//! A relay never waits for room. It holds at most two remainders for each node of the team.

use std::collections::BTreeMap;

use crate::frame::{self, Envelope, Kind};
use crate::outgoing::Outgoing;
use crate::{Grid, Sums};

/// What an end mark of any kind says, and the messages that come with it.
pub(crate) struct Mark<'a> {
    pub messages: &'a [u8],
    /// The ranks to which the sender's end mark is to be relayed.
    onward: &'a [[u8; 2]],
    /// The number of nodes that it speaks for.
    senders: usize,
    pub sums: Sums,
}

impl<'a> Mark<'a> {
    pub fn parse(kind: Kind, body: &'a [u8]) -> Option<Self> {
        let (rest, sums) = body.split_last_chunk()?;
        let mark = Self { messages: rest, onward: &[], senders: 1, sums: Sums::from_bytes(sums) };
        if kind == Kind::End {
            return Some(mark);
        }
        let (rest, &count) = rest.split_last_chunk()?;
        let count = usize::from(u16::from_le_bytes(count));
        if kind == Kind::Relayed {
            return Some(Self { messages: rest, senders: count, ..mark });
        }
        let (messages, onward) = rest.split_at(rest.len().checked_sub(2 * count)?);
        Some(Self { messages, onward: onward.as_chunks().0, ..mark })
    }
}

/// What a link has when its node has posted.
pub(crate) struct Rest {
    pub peer: usize,
    pub staged: Option<Outgoing>,
    /// Whether it has carried nothing in this step, and has little staged.
    pub is_small: bool,
}

/// The remainders that a node holds for one of its column.
struct Held {
    outgoing: Outgoing,
    senders: u16,
    sums: Sums,
}

/// One step of one node. Its methods give the frames to send, each with its receiver.
pub(crate) struct Remainders {
    grid: Grid,
    rank: usize,
    step: u32,
    is_posted: bool,
    awaited_bundles: usize,
    held: BTreeMap<usize, Held>,
    /// The nodes whose end marks have come, this one included, and their sums.
    senders: usize,
    pub sums: Sums,
}

impl Remainders {
    pub fn new(grid: Grid, rank: usize, step: u32) -> Self {
        let awaited_bundles = (0..grid.size()).filter(|&from| grid.is_first_hop(from, rank)).count();
        Self {
            grid,
            rank,
            step,
            is_posted: false,
            awaited_bundles,
            held: BTreeMap::new(),
            senders: 0,
            sums: Sums::default(),
        }
    }

    pub fn is_over(&self) -> bool {
        self.has_relayed() && self.senders == self.grid.size()
    }

    fn has_relayed(&self) -> bool {
        self.is_posted && self.awaited_bundles == 0
    }

    /// This node has sent its last message.
    pub fn post(&mut self, sums: Sums, rests: impl Iterator<Item = Rest>) -> Vec<(usize, Outgoing)> {
        (self.is_posted, self.senders, self.sums) = (true, self.senders + 1, self.sums + sums);
        let (mut direct, mut bundles) = (Vec::new(), BTreeMap::<usize, (Outgoing, Vec<u16>)>::new());
        for Rest { peer, staged, is_small } in rests {
            let (relay, step) = (self.grid.next(self.rank, peer), self.step);
            let bundle = || (Outgoing::new(step, Kind::Bundle, 0), Vec::new());
            if self.grid.is_first_hop(self.rank, peer) {
                bundles.entry(peer).or_insert_with(bundle).0.append(staged);
            } else if !is_small {
                let staged = staged.unwrap_or_else(|| Outgoing::new(step, Kind::End, Sums::BYTES));
                direct.push((peer, staged.ending(Kind::End, &[], sums)));
            } else if relay == peer {
                self.hold_mark(peer, sums).append(staged);
            } else {
                let (outgoing, onward) = bundles.entry(relay).or_insert_with(bundle);
                outgoing.append(staged);
                onward.push(peer as u16);
            }
        }
        let bundles = bundles.into_iter().map(|(relay, (outgoing, mut numbers))| {
            numbers.push(numbers.len() as u16);
            (relay, outgoing.ending(Kind::Bundle, &numbers, sums))
        });
        // Those that others wait for go first.
        bundles.chain(self.relay()).chain(direct).collect()
    }

    /// Takes a message of a bundle that is for another node.
    pub fn hold(&mut self, message: Envelope) {
        message.write(&mut self.held_for(message.to).outgoing.frame);
    }

    /// Takes an end mark, once its messages have been delivered or held. Gives nothing if it cannot be right.
    pub fn take(&mut self, from: usize, kind: Kind, mark: &Mark) -> Option<Vec<(usize, Outgoing)>> {
        if (kind == Kind::Bundle) != self.grid.is_first_hop(from, self.rank) {
            return None;
        }
        (self.senders, self.sums) = (self.senders + mark.senders, self.sums + mark.sums);
        for to in mark.onward.iter().map(|&to| usize::from(u16::from_le_bytes(to))) {
            (to < self.grid.size() && to != self.rank).then(|| self.hold_mark(to, mark.sums))?;
        }
        self.awaited_bundles -= usize::from(kind == Kind::Bundle);
        (self.senders <= self.grid.size()).then(|| self.relay())
    }

    fn held_for(&mut self, to: usize) -> &mut Held {
        let outgoing = || Outgoing::new(self.step, Kind::Relayed, frame::OVERHEAD);
        self.held.entry(to).or_insert_with(|| Held { outgoing: outgoing(), senders: 0, sums: Sums::default() })
    }

    fn hold_mark(&mut self, to: usize, sums: Sums) -> &mut Outgoing {
        let held = self.held_for(to);
        (held.senders, held.sums) = (held.senders + 1, held.sums + sums);
        &mut held.outgoing
    }

    fn relay(&mut self) -> Vec<(usize, Outgoing)> {
        let held = if self.has_relayed() { std::mem::take(&mut self.held) } else { BTreeMap::new() };
        held.into_iter().map(|(to, it)| (to, it.outgoing.ending(Kind::Relayed, &[it.senders], it.sums))).collect()
    }
}
