//! Decides when an exchange step is over on this node.
//!
//! A message takes at most two hops, and each link serves either first or second hops. A node sends an end mark on its
//! first-hop links once it has sent all its own messages. It sends one on its second-hop links once, in addition, all
//! first-hop links into it have ended, since nothing is then left to relay. When all second-hop links into it have
//! ended too, every node has sent everything, and every message for this node has arrived.
//!
//! The end marks also add up the bytes that were posted, so that no reduction has to follow. Those of a node take the
//! same ways as its messages, and so are counted exactly once by every node.

use crate::grid::Hop;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// This node has sent its last message, and so many bytes in all.
    Posted(u64),
    /// The end mark has arrived on one link of this kind, with a number of bytes.
    Ended(Hop, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    /// Send the messages that are waiting on the links of this kind, and then their end marks with this number of bytes.
    End(Hop, u64),
    /// The step is over.
    Finish,
}

/// What one step still waits for.
#[derive(Default)]
pub(crate) struct Termination {
    posted: bool,
    first_hops: usize,
    second_hops: usize,
    /// The bytes of this node, and of those whose messages for this column it relays.
    column_bytes: u64,
    other_bytes: u64,
}

impl Termination {
    pub fn new(first_hops: usize, second_hops: usize) -> Self {
        Self { first_hops, second_hops, ..Self::default() }
    }

    pub fn on(&mut self, event: Event) -> Vec<Effect> {
        let had_relayed = self.has_relayed();
        let mut effects = Vec::new();
        match event {
            Event::Posted(bytes) => {
                self.posted = true;
                self.column_bytes += bytes;
                effects.push(Effect::End(Hop::First, bytes));
            }
            Event::Ended(Hop::First, bytes) => {
                self.first_hops -= 1;
                self.column_bytes += bytes;
            }
            Event::Ended(Hop::Second, bytes) => {
                self.second_hops -= 1;
                self.other_bytes += bytes;
            }
        }
        if self.has_relayed() && !had_relayed {
            effects.push(Effect::End(Hop::Second, self.column_bytes));
        }
        if self.has_relayed() && self.second_hops == 0 {
            effects.push(Effect::Finish);
        }
        effects
    }

    /// The bytes that the whole team has posted, once the step is over.
    pub fn team_bytes(&self) -> u64 {
        self.column_bytes + self.other_bytes
    }

    fn has_relayed(&self) -> bool {
        self.posted && self.first_hops == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_hops_stay_open_while_anything_may_need_relaying() {
        let mut termination = Termination::new(1, 1);
        assert_eq!(termination.on(Event::Ended(Hop::Second, 4)), []);
        assert_eq!(termination.on(Event::Posted(1)), [Effect::End(Hop::First, 1)]);
        assert_eq!(termination.on(Event::Ended(Hop::First, 2)), [Effect::End(Hop::Second, 3), Effect::Finish]);
        assert_eq!(termination.team_bytes(), 7);
    }
}
