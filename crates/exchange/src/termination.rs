//! Decides when an exchange step is over on this node.
//!
//! A message takes at most two hops, and each link serves either first or second hops. A node sends an end mark on its
//! first-hop links once it has sent all its own messages. It sends one on its second-hop links once, in addition, all
//! first-hop links into it have ended, since nothing is then left to relay. When all second-hop links into it have
//! ended too, every node has sent everything, and every message for this node has arrived.

use crate::grid::Hop;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// This node has sent its last message.
    Posted,
    /// The end mark has arrived on one link of this kind.
    Ended(Hop),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    /// Send the messages that are waiting on the links of this kind, and then their end marks.
    End(Hop),
    /// The step is over.
    Finish,
}

/// What one step still waits for.
#[derive(Default)]
pub(crate) struct Termination {
    posted: bool,
    first_hops: usize,
    second_hops: usize,
}

impl Termination {
    pub fn new(first_hops: usize, second_hops: usize) -> Self {
        Self { posted: false, first_hops, second_hops }
    }

    pub fn on(&mut self, event: Event) -> Vec<Effect> {
        let had_relayed = self.has_relayed();
        let mut effects = Vec::new();
        match event {
            Event::Posted => {
                self.posted = true;
                effects.push(Effect::End(Hop::First));
            }
            Event::Ended(Hop::First) => self.first_hops -= 1,
            Event::Ended(Hop::Second) => self.second_hops -= 1,
        }
        if self.has_relayed() && !had_relayed {
            effects.push(Effect::End(Hop::Second));
        }
        if self.has_relayed() && self.second_hops == 0 {
            effects.push(Effect::Finish);
        }
        effects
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
        assert_eq!(termination.on(Event::Ended(Hop::Second)), []);
        assert_eq!(termination.on(Event::Posted), [Effect::End(Hop::First)]);
        assert_eq!(termination.on(Event::Ended(Hop::First)), [Effect::End(Hop::Second), Effect::Finish]);
    }
}
