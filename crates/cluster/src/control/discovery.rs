//! Founds a Raft group when there is no leader: at the start of a run, and after most voters have been lost.
//!
//! A node that hears no leader polls the last known voters and up to 32 other nodes, which in most jobs is all of
//! them. It founds a group among those that answer if
//!
//! 1. none of them hears a leader either;
//! 2. they are a majority of the last known team, so no other group can have been founded without them. If they are
//!    just half of it, or no team is known, they must be a majority of all nodes. If they are just half of those too,
//!    they must be a majority of the voters;
//! 3. the last known voters that are silent are too few to be a quorum, so the old group cannot still be running.
//!
//! A voter whose address refuses connections is not silent: its process has ended, and its part in the old group has
//! ended with it. But a node that has been paused, or has found most voters silent, does not know what they did before
//! they ended. They may have finished the job without it. For such a node only an answer counts, until it has a leader.
//!
//! A firewall may refuse connections too, and a process that has just started has not seen who was silent. So in a job
//! with streams, the old group also keeps from going on without such a majority: see the coordinator's `view_change`.
//!
//! Raft replaces a silent leader once its lease has run out, and founding waits for that. But if the leader's process is
//! known to have ended, a voter founds a group at once, which is ten times as quick. The team runs on in either case.
//!
//! If two groups exist all the same, because old or empty disks have hidden who the last team was, the earlier one gives
//! way when they meet. For that, a leader keeps polling the nodes that it does not hear from.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::follower::Contact;
use super::leader::Leader;
use super::majority::{self, sample_below};
use super::manifest::ManifestFile;
use super::raft::{RaftNode, failover_time, voters};
use crate::config::Config;
use crate::protocol::messages::heartbeat_interval;
use crate::protocol::raft::{GroupId, LastTeam, Presence, VoterId};
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;

/// A node that has not answered a poll within this time is silent. The limit grows while no leader is found.
const POLL_LIMIT: Duration = Duration::from_secs(1);
const MOST_SLOWDOWN: u32 = 8;
/// A group keeps its heartbeat interval when the network recovers, and takes seven of them to replace a leader.
const SLOWEST_HEARTBEAT: Duration = Duration::from_secs(2);
/// Only this many nodes take turns to poll.
const MOST_FOUNDERS: usize = 16;

pub(crate) struct Discovery {
    pub config: Arc<Config>,
    pub rpc: Arc<RpcClient>,
    pub raft: Arc<RaftNode>,
    pub leader: Arc<Leader>,
    pub manifest: Arc<ManifestFile>,
    pub contact: watch::Receiver<Contact>,
}

/// What came of polling one node.
enum Answer {
    /// With the time that it took.
    Present(Presence, Duration),
    Gone,
    Silent,
}

impl Answer {
    fn presence(&self) -> Option<&Presence> {
        if let Self::Present(presence, _) = self { Some(presence) } else { None }
    }
}

impl Discovery {
    /// This node's answer to a poll.
    pub fn presence(&self) -> Presence {
        let contact = *self.contact.borrow();
        Presence {
            incarnation: self.config.incarnation,
            host: self.config.location.host.clone(),
            group: self.raft.latest_group(),
            has_leader: contact.leader(&self.config).is_some() || self.leader.is_in_office(),
            has_ended: contact.has_ended,
            last_team: self.last_team(),
        }
    }

    fn last_team(&self) -> LastTeam {
        let last = self.manifest.last_team(self.config.spec.peers.len());
        let members = majority::sample_of(&last.members);
        let voters = if last.voters.is_empty() { voters::seeds(&self.config.spec.peers) } else { last.voters };
        LastTeam { epoch: last.epoch, voters, members }
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        let interval = heartbeat_interval(self.config.spec.peers.len());
        // The latest group that this node has heard of, and since when it has had no sign of life from that.
        let (mut group, mut quiet_since) = (GroupId::default(), Instant::now());
        let (mut contact, mut last_led) = (self.contact.clone(), GroupId::default());
        // When this node last found that most voters may have gone on without it.
        let mut out_of_touch: Option<Instant> = None;
        loop {
            let own = self.presence();
            if own.has_leader {
                last_led = own.group;
                // The first answer after a pause may have been sent before it.
                out_of_touch.take_if(|found| found.elapsed() > failover_time(own.group));
            }
            let is_leader_gone = contact.borrow().is_leader_gone;
            let is_urgent =
                is_leader_gone && own.group == last_led && own.group == group && group != GroupId::default();
            if own.has_leader || own.group > group {
                (group, quiet_since) = (group.max(own.group), Instant::now());
            }
            // A running group gets time to elect a leader. After that, nodes take turns, so that they seldom compete.
            let grace = if is_urgent { Duration::ZERO } else { failover_time(group) };
            let due = self.turn(&own).map(|turn| grace + interval * turn as u32);
            let quiet = quiet_since.elapsed();
            if self.leader.is_in_office() {
                self.give_way_to_later_group(own.group).await;
            } else if !own.has_leader && !own.has_ended && due.is_some_and(|due| quiet >= due) {
                let limit = (quiet / 2).clamp(POLL_LIMIT, MOST_SLOWDOWN * POLL_LIMIT);
                if let Some(later) = self.try_to_found(group, limit, &mut out_of_touch).await {
                    (group, quiet_since) = (later, Instant::now());
                }
            }
            // The other nodes usually start, or find their leader gone, at the same moment. So the first polls are close.
            let is_hurried = is_urgent || !own.has_leader && group == GroupId::default();
            let pause = if is_hurried { (quiet / 4).clamp(Duration::from_millis(2), interval) } else { interval };
            let slept = Instant::now();
            let _ =
                timeout(pause, async { drop(contact.wait_for(|it| it.is_leader_gone && !is_leader_gone).await) }).await;
            if slept.elapsed() > MOST_SLOWDOWN * POLL_LIMIT {
                out_of_touch = Some(Instant::now());
            }
            if contact.borrow().is_leader_gone && !is_leader_gone {
                quiet_since = Instant::now();
            }
        }
    }

    /// This node's place among those that may found a group: first the last known voters, then the others by number.
    fn turn(&self, own: &Presence) -> Option<usize> {
        let voters = &own.last_team.voters;
        let others = (0..self.config.spec.peers.len()).filter(|node| !voters.contains(node));
        let former = Some(*self.contact.borrow()).filter(|it| it.is_leader_gone).and_then(|it| it.last_leader());
        voters
            .iter()
            .copied()
            .chain(others)
            .filter(|&node| Some(node) != former)
            .take(MOST_FOUNDERS)
            .position(|node| node == self.config.node)
    }

    async fn poll(&self, node: usize, limit: Duration) -> Answer {
        let began = Instant::now();
        match self.rpc.call_within(limit, node, &Request::Presence).await {
            Ok(Response::Presence(presence)) => Answer::Present(*presence, began.elapsed()),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Answer::Gone,
            _ => Answer::Silent,
        }
    }

    /// A slow answer may only mean that the connection was new, or that a partition has just healed, so it asks again.
    async fn poll_and_time(&self, node: usize, limit: Duration) -> Answer {
        match self.poll(node, limit).await {
            Answer::Present(_, time) if 2 * time > heartbeat_interval(0) => self.poll(node, limit).await,
            answer => answer,
        }
    }

    /// Polls nodes that are spread over the job, and the latest team that any of them knows of.
    async fn poll_sample(&self, limit: Duration) -> BTreeMap<usize, Answer> {
        let mut answers = BTreeMap::new();
        loop {
            let LastTeam { voters, members, .. } = self.latest_team(&answers);
            let mut wanted = sample_below(self.config.spec.peers.len());
            wanted.extend(voters.into_iter().chain(members).chain([self.config.node]));
            let new = wanted.into_iter().filter(|node| !answers.contains_key(node));
            let more = join_all(new.map(|node| async move { (node, self.poll_and_time(node, limit).await) })).await;
            if more.is_empty() {
                return answers;
            }
            answers.extend(more);
        }
    }

    fn latest_team(&self, answers: &BTreeMap<usize, Answer>) -> LastTeam {
        answers.values().filter_map(Answer::presence).map(|it| it.last_team.clone()).fold(self.last_team(), Ord::max)
    }

    async fn give_way_to_later_group(&self, own: GroupId) {
        let answers = join_all(self.leader.unheard_nodes().into_iter().map(|node| self.poll(node, POLL_LIMIT))).await;
        if answers.iter().any(|it| matches!(it, Answer::Present(other, _) if other.has_leader && other.group > own)) {
            self.raft.leave(own);
        }
        sleep(POLL_LIMIT).await;
    }

    /// If the poll shows a group that is later than `known`, that gets its time to elect a leader, and is returned.
    async fn try_to_found(
        &self,
        known: GroupId,
        limit: Duration,
        out_of_touch: &mut Option<Instant>,
    ) -> Option<GroupId> {
        let nodes = self.config.spec.peers.len();
        let answers = self.poll_sample(limit).await;
        let own = self.presence();
        let present = answers.values().filter_map(Answer::presence);
        let newest = present.clone().map(|it| it.group).fold(known.max(own.group), GroupId::max);
        // A voter that has been restarted does not wait for the group that has lost it.
        let is_lost_voter = own.group == GroupId::default() && own.last_team.voters.contains(&self.config.node);
        // If the job has ended for some voters, their group knows how, and must have its chance to tell the others.
        let has_ended =
            present.clone().any(|it| it.has_ended && it.group == own.group && it.group != GroupId::default());
        if own.has_leader || has_ended || newest > known && !is_lost_voter {
            return Some(newest);
        }
        let last = self.latest_team(&answers);
        if last.epoch > 0 && may_have_quorum(&answers, &last.voters, false) {
            *out_of_touch = Some(Instant::now());
        }
        let (voters, round_trip) = founding_voters(self.config.node, nodes, &answers, &last, out_of_touch.is_some())?;
        let group = GroupId {
            generation: newest.generation + 1,
            founder: self.config.incarnation,
            // Raft gives up on a heartbeat that is not answered within the interval.
            heartbeat_interval: heartbeat_interval(nodes).max(SLOWEST_HEARTBEAT.min(2 * round_trip)),
        };
        self.raft.found(group, voters).await;
        Some(group)
    }
}

/// Whether most of these voters may be going on, or may have gone on, without the node that has polled them.
fn may_have_quorum(answers: &BTreeMap<usize, Answer>, voters: &[usize], was_out_of_touch: bool) -> bool {
    let is_unaccounted_for = |voter: &&usize| match answers.get(voter) {
        Some(Answer::Present(it, _)) => was_out_of_touch && it.has_ended,
        Some(Answer::Gone) => was_out_of_touch,
        Some(Answer::Silent) | None => true,
    };
    2 * voters.iter().filter(is_unaccounted_for).count() > voters.len()
}

/// Applies the module's three rules. Gives the new group's voters, and the time within which most of them answered.
fn founding_voters(
    founder: usize,
    nodes: usize,
    answers: &BTreeMap<usize, Answer>,
    last: &LastTeam,
    was_out_of_touch: bool,
) -> Option<(BTreeSet<VoterId>, Duration)> {
    if answers.values().filter_map(Answer::presence).any(|it| it.has_leader) {
        return None;
    }
    let available = |node: usize| match answers.get(&node)? {
        Answer::Present(it, time) if !it.has_ended => {
            Some((VoterId { node, incarnation: it.incarnation }, &*it.host, *time))
        }
        _ => None,
    };
    available(founder)?;
    let mut candidates: Vec<_> = answers.keys().copied().filter_map(available).collect();
    let is_here = |node| available(node).is_some();
    let is_majority =
        majority::of_team(&last.members, nodes, is_here).then(majority::among(&last.voters, is_here)).is_gt();
    if !is_majority || may_have_quorum(answers, &last.voters, was_out_of_touch) {
        return None;
    }
    candidates.sort_by_key(|(id, ..)| (id.node != founder, !last.voters.contains(&id.node)));
    let with_hosts: Vec<_> = candidates.iter().map(|&(id, host, _)| (id, host)).collect();
    let voters = voters::choose(&with_hosts).unwrap_or_else(|| with_hosts.iter().map(|&(id, _)| id).collect());
    let mut times: Vec<_> = candidates.iter().filter(|(id, ..)| voters.contains(id)).map(|&(.., time)| time).collect();
    times.sort_unstable();
    Some((voters, times[times.len() / 2]))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a node that is present, led, gone or silent. The first node is the founder.
    fn answers(nodes: &str) -> BTreeMap<usize, Answer> {
        let answer = |letter| {
            let (group, last_team) = Default::default();
            let has_leader = letter == 'l';
            let presence =
                Presence { incarnation: 1, host: String::new(), group, has_leader, has_ended: false, last_team };
            match letter {
                'g' => Answer::Gone,
                's' => Answer::Silent,
                _ => Answer::Present(presence, Duration::ZERO),
            }
        };
        nodes.chars().map(answer).enumerate().collect()
    }

    fn founds(nodes: &str, voters: &[usize], members: impl IntoIterator<Item = usize>) -> bool {
        let last = LastTeam { epoch: 1, voters: voters.to_vec(), members: members.into_iter().collect() };
        founding_voters(0, nodes.len(), &answers(nodes), &last, false).is_some()
    }

    #[test]
    fn before_the_first_team_it_takes_a_majority_of_the_nodes() {
        assert!(founds("ppppggg", &[4, 5, 6], []));
        assert!(!founds("ppssss", &[0, 1, 2], []));
        assert!(!founds("pppggg", &[0, 4, 5], []));
    }

    #[test]
    fn after_that_it_takes_a_majority_of_the_last_team() {
        assert!(founds("pppppggg", &[3, 4, 5, 6, 7], 0..8));
        assert!(founds("ppgggggg", &[0, 1, 2], 0..3));
        assert!(!founds("pppsssss", &[0, 1, 2, 3, 4], 0..8));
        assert!(!founds("pppppggg", &[3, 4, 5, 6, 7], 3..8));
    }

    #[test]
    fn a_tie_is_broken_by_all_nodes_and_then_by_the_voters() {
        assert!(founds("psp", &[0, 1], 0..2));
        assert!(!founds("pspgg", &[0, 1, 2], 0..2));
        assert!(founds("ppgg", &[0, 1, 2], 0..4));
        assert!(!founds("ppgg", &[1, 2, 3], 0..4));
    }

    #[test]
    fn no_group_is_founded_while_the_last_one_may_have_a_leader() {
        assert!(!founds("ppl", &[0, 1, 2], 0..3));
        assert!(!founds("pppppss", &[0, 5, 6], 0..7));
    }

    #[test]
    fn a_node_that_was_out_of_touch_does_not_take_voters_that_are_gone_for_dead() {
        assert!(!may_have_quorum(&answers("pgg"), &[0, 1, 2], false));
        assert!(may_have_quorum(&answers("pgg"), &[0, 1, 2], true));
        assert!(!may_have_quorum(&answers("ppg"), &[0, 1, 2], true));
    }
}
