//! When an exchange step is over.
//!
//! A node ends its first hops once it has posted everything. It ends its second hops once, besides, all first hops
//! into it have ended, since nothing is then left to relay. When all second hops into it have ended too, every node
//! has posted everything and all that was meant for this one has arrived.

use crate::grid::Hop;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// This node has posted its last message.
    Posted,
    /// A link has brought its last frame.
    Ended(Hop),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    /// Send what is staged on these links, and then their end marks.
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
