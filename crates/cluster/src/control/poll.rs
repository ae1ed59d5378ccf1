//! Decides from the answers to a poll whether to found a Raft group, by the rules in [`discovery`](super::discovery).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::majority::Electorate;
use super::raft::voters;
use crate::config::Config;
use crate::protocol::raft::{Presence, VoterId};
use crate::spec::Location;

/// What came of polling one node.
pub(super) enum Answer {
    /// With the time that it took.
    Present(Box<Presence>, Duration),
    Gone,
    Silent,
}

impl Answer {
    pub fn presence(&self) -> Option<&Presence> {
        if let Self::Present(presence, _) = self { Some(presence) } else { None }
    }
}

pub(super) fn is_any_led(answers: &BTreeMap<usize, Answer>) -> bool {
    answers.values().filter_map(Answer::presence).any(|it| it.has_leader)
}

/// Whether so many of a random choice of nodes could join a group that the rest need not be asked: three quarters or,
/// before the first team, most.
pub(super) fn are_convincing(answers: &BTreeMap<usize, Answer>) -> bool {
    let present = || answers.values().filter_map(Answer::presence);
    let here = present().filter(|it| !it.has_ended).count();
    4 * here >= 3 * answers.len() || 2 * here > answers.len() && present().all(|it| it.last_team.epoch == 0)
}

/// Whether the processes of over a quarter of the nodes that were polled have ended.
pub(super) fn are_many_gone(answers: &BTreeMap<usize, Answer>) -> bool {
    4 * answers.values().filter(|it| matches!(it, Answer::Gone)).count() > answers.len()
}

/// Whether most of these voters may be going on, or may have gone on, without the node that has polled them.
pub(super) fn may_have_quorum(
    answers: &BTreeMap<usize, Answer>,
    voters: &[usize],
    was_out_of_touch: bool,
    awaits_silent: bool,
) -> bool {
    let is_unaccounted_for = |voter: &&usize| match answers.get(voter) {
        Some(Answer::Present(it, _)) => was_out_of_touch && it.has_ended,
        Some(Answer::Gone) => was_out_of_touch,
        Some(Answer::Silent) | None => awaits_silent,
    };
    2 * voters.iter().filter(is_unaccounted_for).count() > voters.len()
}

/// The answers, and all else that a founder goes by.
pub(super) struct Poll<'a> {
    pub answers: &'a BTreeMap<usize, Answer>,
    pub nodes: usize,
    /// The last known voters, and the last known team.
    pub voters: &'a [usize],
    pub team: Electorate,
    /// See [`crate::Config::gone`].
    pub gone: &'a BTreeSet<usize>,
    /// Whether the job is running, and no client can add to its reads.
    pub is_lenient: bool,
    pub was_out_of_touch: bool,
    /// Whether the nodes that are here hold all reads between them, or can read them.
    pub has_all_reads: bool,
    /// Whether the absent nodes have had their time to come back.
    pub is_overdue: bool,
}

impl Poll<'_> {
    /// Gives the new group's voters, and the time within which most of them answered.
    pub fn founding_voters(&self, founder: usize) -> Option<(BTreeSet<VoterId>, Duration)> {
        self.available(founder).filter(|_| !is_any_led(self.answers) && self.are_enough_here())?;
        let mut candidates: Vec<_> = self.answers.keys().filter_map(|&node| self.available(node)).collect();
        candidates.sort_by_key(|(id, ..)| (id.node != founder, !self.voters.contains(&id.node)));
        let with_hosts: Vec<_> = candidates.iter().map(|&(id, host, _)| (id, host)).collect();
        let voters = voters::choose(&with_hosts).unwrap_or_else(|| with_hosts.iter().map(|&(id, _)| id).collect());
        let mut times =
            Vec::from_iter(candidates.iter().filter(|(id, ..)| voters.contains(id)).map(|&(.., time)| time));
        times.sort_unstable();
        Some((voters, times[times.len() / 2]))
    }

    fn available(&self, node: usize) -> Option<(VoterId, &Location, Duration)> {
        match self.answers.get(&node)? {
            Answer::Present(it, time) if !it.has_ended => {
                Some((VoterId { node, incarnation: it.incarnation }, &it.location, *time))
            }
            _ => None,
        }
    }

    /// Whether most of the last team are here. A job that could not split also does without any one host.
    pub fn are_most_here(&self) -> bool {
        let is_here = |node| self.available(node).is_some();
        self.team.is_won(is_here)
            || self.answers.len() < self.nodes && are_convincing(self.answers)
            || self.is_lenient && (self.team.by_members(is_here).is_gt() || self.team.lacks_only_one_host(is_here))
    }

    fn are_enough_here(&self) -> bool {
        (self.are_most_here() || self.is_lenient && self.is_overdue && self.has_all_reads)
            && !may_have_quorum(self.answers, self.voters, self.was_out_of_touch, !self.is_overdue)
            || (0..self.nodes).all(|node| self.available(node).is_some() || self.gone.contains(&node))
    }
}

/// A founder waits this long before it tries to do without many silent nodes, or a third of the pause limit if that is less.
const LONGEST_WAIT_FOR_SILENT: Duration = Duration::from_secs(30);

pub(super) fn wait_for_silent_nodes(config: &Config) -> Duration {
    LONGEST_WAIT_FOR_SILENT.min(config.pause_limit / 3)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a node that is present, led, gone or silent. The first node is the founder.
    fn answers(nodes: &str) -> BTreeMap<usize, Answer> {
        let answer = |letter| {
            let (group, last_team, location, holdings) = Default::default();
            let has_leader = letter == 'l';
            let presence =
                Presence { incarnation: 1, location, holdings, group, has_leader, has_ended: false, last_team };
            match letter {
                'g' => Answer::Gone,
                's' => Answer::Silent,
                _ => Answer::Present(presence.into(), Duration::ZERO),
            }
        };
        nodes.chars().map(answer).enumerate().collect()
    }

    fn founds(nodes: &str, voters: &[usize], members: impl IntoIterator<Item = usize>) -> bool {
        founds_if(nodes, voters, members, |_| ())
    }

    fn founds_if(
        nodes: &str,
        voters: &[usize],
        members: impl IntoIterator<Item = usize>,
        change: fn(&mut Poll),
    ) -> bool {
        let peers = Vec::from_iter((0..nodes.len()).map(|node| format!("host:{node}")));
        let mut poll = Poll {
            answers: &answers(nodes),
            nodes: nodes.len(),
            voters,
            team: Electorate::new(&Vec::from_iter(members), &peers, &BTreeMap::new()),
            gone: &BTreeSet::new(),
            is_lenient: false,
            was_out_of_touch: false,
            has_all_reads: true,
            is_overdue: true,
        };
        change(&mut poll);
        poll.founding_voters(0).is_some()
    }

    #[test]
    fn before_the_first_team_it_takes_a_majority_of_the_nodes() {
        assert!(founds("ppppggg", &[4, 5, 6], []));
        assert!(!founds("ppssss", &[0, 1, 2], []));
        assert!(!founds("pggpgp", &[0, 1, 2, 3, 4], []));
    }

    #[test]
    fn after_that_it_takes_a_majority_of_the_last_team() {
        assert!(founds("pppppggg", &[3, 4, 5, 6, 7], 0..8));
        assert!(founds("ppgggggg", &[0, 1, 2], 0..3));
        assert!(!founds("pppsssss", &[0, 1, 2, 3, 4], 0..8));
        assert!(!founds("pppppggg", &[3, 4, 5, 6, 7], 3..8));
    }

    #[test]
    fn a_tie_is_broken_by_all_nodes_and_then_by_the_seeds() {
        assert!(founds("psp", &[0, 1], 0..2));
        assert!(!founds("pspgg", &[0, 1, 2], 0..2));
        assert!(founds("ppgg", &[0, 1, 2], 0..4));
        assert!(!founds("pggp", &[0, 1, 2], 0..4));
    }

    #[test]
    fn no_group_is_founded_while_the_last_one_may_have_a_leader() {
        assert!(!founds("ppl", &[0, 1, 2], 0..3));
        assert!(!founds_if("pppppss", &[0, 5, 6], 0..7, |it| it.is_overdue = false));
    }

    #[test]
    fn most_of_a_team_wait_only_so_long_for_its_voters() {
        assert!(founds("pppppss", &[0, 5, 6], 0..7));
        assert!(!founds_if("pppppgg", &[0, 5, 6], 0..7, |it| it.was_out_of_touch = true));
    }

    #[test]
    fn a_few_nodes_go_on_only_late_and_with_all_reads_and_if_they_cannot_have_missed_the_end() {
        let founds = |nodes, change| founds_if(nodes, &[0, 1, 2], 0..5, change);
        assert!(founds("pssss", |it| (it.is_lenient, it.was_out_of_touch) = (true, true)));
        assert!(founds("pgggg", |it| it.is_lenient = true));
        assert!(!founds("pgggg", |it| (it.is_lenient, it.was_out_of_touch) = (true, true)));
        assert!(!founds("pgggg", |it| (it.is_lenient, it.is_overdue) = (true, false)));
        assert!(!founds("pgggg", |it| (it.is_lenient, it.has_all_reads) = (true, false)));
    }

    #[test]
    fn a_node_that_was_out_of_touch_does_not_take_voters_that_are_gone_for_dead() {
        assert!(!may_have_quorum(&answers("pgg"), &[0, 1, 2], false, true));
        assert!(may_have_quorum(&answers("pgg"), &[0, 1, 2], true, true));
        assert!(!may_have_quorum(&answers("ppg"), &[0, 1, 2], true, true));
    }
}
