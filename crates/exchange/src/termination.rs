//! Decides when an exchange step is over on this node.
//!
//! A message takes at most two hops, and each link serves either first or second hops. A node sends an end mark on its
//! first-hop links once it has sent all its own messages. It sends one on its second-hop links once, in addition, all
//! first-hop links into it have ended, since nothing is then left to relay. When all second-hop links into it have
//! ended too, every node has sent everything, and every message for this node has arrived.
//!
//! The end marks also add up the nodes' [`Sums`], so that no reduction has to follow. Those of a node take the
//! same ways as its messages, and so are counted exactly once by every node.

use crate::Sums;
use crate::grid::Hop;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// This node has sent its last message, and gives these numbers.
    Posted(Sums),
    /// The end mark has arrived on one link of this kind, with its sums.
    Ended(Hop, Sums),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    /// Send the messages that are waiting on the links of this kind, and then their end marks with these sums.
    End(Hop, Sums),
    /// The step is over.
    Finish,
}

/// What one step still waits for.
#[derive(Default)]
pub(crate) struct Termination {
    posted: bool,
    first_hops: usize,
    second_hops: usize,
    /// The sums of this node, and of those whose messages for this column it relays.
    column: Sums,
    other: Sums,
}

impl Termination {
    pub fn new(first_hops: usize, second_hops: usize) -> Self {
        Self { first_hops, second_hops, ..Self::default() }
    }

    pub fn on(&mut self, event: Event) -> Vec<Effect> {
        let had_relayed = self.has_relayed();
        let mut effects = Vec::new();
        match event {
            Event::Posted(sums) => {
                self.posted = true;
                self.column += sums;
                effects.push(Effect::End(Hop::First, sums));
            }
            Event::Ended(Hop::First, sums) => {
                self.first_hops -= 1;
                self.column += sums;
            }
            Event::Ended(Hop::Second, sums) => {
                self.second_hops -= 1;
                self.other += sums;
            }
        }
        if self.has_relayed() && !had_relayed {
            effects.push(Effect::End(Hop::Second, self.column));
        }
        if self.has_relayed() && self.second_hops == 0 {
            effects.push(Effect::Finish);
        }
        effects
    }

    /// The sums of the whole team, once the step is over.
    pub fn team_sums(&self) -> Sums {
        self.column + self.other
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
        let (mut termination, sums) = (Termination::new(1, 1), |number: u64| Sums::of([number, 10 * number]));
        assert_eq!(termination.on(Event::Ended(Hop::Second, sums(4))), []);
        assert_eq!(termination.on(Event::Posted(sums(1))), [Effect::End(Hop::First, sums(1))]);
        assert_eq!(
            termination.on(Event::Ended(Hop::First, sums(2))),
            [Effect::End(Hop::Second, sums(3)), Effect::Finish]
        );
        assert_eq!(termination.team_sums(), sums(7));
    }
}
