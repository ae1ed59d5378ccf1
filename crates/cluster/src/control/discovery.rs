//! Founds a Raft group when there is no leader: at the start of a run, and after most voters have been lost.
//!
//! A node that hears no leader polls the others, and founds a group among those that answer if
//!
//! 1. none of them hears a leader either;
//! 2. they are a [`majority`](super::majority) of the last known team, or of all nodes if no team is known;
//! 3. the last known voters that are silent are too few to be a quorum, or have had some time to come back.
//!
//! Nodes that the user has said are gone are not waited for. A running job that has only files, or whose streams are all closed,
//! needs no majority, since both sides of a partition would give the same bytes. Any nodes that have or can read all reads go
//! on with it, once the others have had that time.
//!
//! A thousand polls cost as many handshakes. So a large job first polls 32 nodes at random, and asks no more if nearly all
//! of them answer.
//!
//! A voter whose address refuses connections is not silent: its process has ended, and its part in the old group has
//! ended with it. But a node that has been paused, or has found most voters silent, does not know what they did before
//! they ended. They may have finished the job without it. For such a node only an answer counts. A pause is no part
//! of the time that it gives silent voters.
//!
//! These rules make a second group rare, but a firewall may refuse connections too, and disks may be old. What keeps a job
//! from splitting is the coordinator's `succession`, which trusts neither.
//!
//! Raft replaces a silent leader once its lease has run out, and founding waits for that. But if the leader's process is
//! known to have ended, a voter founds a group at once, which is ten times as quick. The team runs on in either case.
//!
//! If two groups exist all the same, the earlier one gives way when they meet, unless its job has succeeded or the
//! later one is a minority. For that, a leader keeps polling the nodes that it does not hear from, which also tells them who leads.
//! The leader of the earlier one polls nobody if all follow it. So a group that is new or paused gives way once its leader's own node follows another.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::coordinator::Event;
use super::follower::Follower;
use super::leader::Leader;
use super::majority::Electorate;
use super::poll::{Answer, Poll, are_convincing, are_many_gone, is_any_led, may_have_quorum, wait_for_silent_nodes};
use super::raft::{RaftNode, failover_time, voters};
use crate::config::Config;
use crate::protocol::holdings::{Holdings, have_all_reads};
use crate::protocol::job_state::{Outcome, hosts_in};
use crate::protocol::messages::{GATHERING, heartbeat_interval, raft_interval};
use crate::protocol::raft::{GroupId, LastTeam, Presence};
use crate::protocol::{Request, Response};
use crate::source::hash_of;

/// A node that has not answered a poll within this time is silent. The limit grows while no leader is found.
const POLL_LIMIT: Duration = Duration::from_secs(1);
const MOST_SLOWDOWN: u32 = 8;
/// A wait that ends this late shows that the process has been paused.
const LEAST_PAUSE: Duration = Duration::from_secs(8);
/// A group keeps its heartbeat interval when the network recovers, and takes seven of them to replace a leader.
const SLOWEST_HEARTBEAT: Duration = Duration::from_secs(2);
/// This many nodes poll in every interval once their turn has come. The others wait for as long again each time.
const EAGER_FOUNDERS: usize = 16;
/// A founder first polls this many nodes, besides the voters.
const FIRST_POLL: usize = 32;

pub(crate) struct Discovery {
    pub config: Arc<Config>,
    pub raft: Arc<RaftNode>,
    pub leader: Arc<Leader>,
    pub follower: Arc<Follower>,
    /// How long this process has been paused since the last round began, if at all.
    pub pause: Mutex<Option<Duration>>,
}

impl Discovery {
    /// This node's answer to a poll.
    pub fn presence(&self) -> Presence {
        let contact = *self.follower.contact.borrow();
        let has_leader = contact.leader(&self.config).is_some() || self.leader.is_in_office();
        Presence {
            incarnation: self.config.incarnation,
            location: self.config.location.clone(),
            group: self.raft.latest_group(),
            has_leader,
            has_ended: contact.has_ended,
            last_team: self.last_team(),
            holdings: if has_leader { Holdings::default() } else { self.follower.holdings() },
        }
    }

    fn last_team(&self) -> LastTeam {
        let last = self.follower.manifest.last_team(self.config.spec.peers.len());
        let voters = if last.voters.is_empty() { voters::seeds(&self.config.spec.peers) } else { last.voters };
        LastTeam { voters, ..last }
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        let interval = heartbeat_interval(self.config.spec.peers.len());
        // The latest group that this node has heard of, and since when it has had no sign of life from that.
        let (mut group, mut quiet_since) = (GroupId::default(), Instant::now());
        let (mut contact, mut last_led) = (self.follower.contact.subscribe(), GroupId::default());
        // When this node last found that most voters may have gone on without it.
        let mut out_of_touch: Option<Instant> = None;
        let (founders, mut last_poll) = (voters::founders(self.config.spec.peers.len()), Instant::now());
        loop {
            if let Some(pause) = self.pause.lock().take() {
                (out_of_touch, quiet_since) = (Some(Instant::now()), Instant::now().min(quiet_since + pause));
            }
            let own = self.presence();
            if own.has_leader {
                last_led = own.group;
                // The first answer after a pause may have been sent before it, and a leader may have lost its office.
                out_of_touch.take_if(|&mut found| {
                    contact.borrow().leader_since(&self.config, found).is_some()
                        || self.leader.is_in_office() && found.elapsed() > failover_time(own.group)
                });
            }
            let is_leader_gone = contact.borrow().is_leader_gone;
            let is_urgent =
                is_leader_gone && own.group == last_led && own.group == group && group != GroupId::default();
            if own.has_leader || own.group > group {
                (group, quiet_since) = (group.max(own.group), Instant::now());
            }
            // A running group gets time to elect a leader. After that, nodes take turns, so that they seldom compete.
            let grace = if is_urgent { Duration::ZERO } else { failover_time(group) };
            let quiet = quiet_since.elapsed();
            let is_due = |turn: usize| {
                let wait = interval * turn as u32;
                quiet >= grace + wait && (turn < EAGER_FOUNDERS || last_poll.elapsed() >= wait)
            };
            if self.leader.is_in_office() {
                self.give_way_to_other_group(own.group).await;
            } else if !own.has_leader && !own.has_ended && self.turn(&own, &founders).is_some_and(is_due) {
                last_poll = Instant::now();
                if let Some(later) = self.try_to_found(group, quiet, &mut out_of_touch).await {
                    (group, quiet_since) = (later, Instant::now());
                }
            }
            // The other nodes usually start, or find their leader gone, at the same moment. So the first polls are close.
            let is_hurried = is_urgent || !own.has_leader && group == GroupId::default();
            let pause = if is_hurried { (quiet / 4).clamp(Duration::from_millis(2), interval) } else { interval };
            let slept = Instant::now();
            let _ =
                timeout(pause, async { drop(contact.wait_for(|it| it.is_leader_gone && !is_leader_gone).await) }).await;
            self.notice_pause(slept + pause);
            if contact.borrow().is_leader_gone && !is_leader_gone {
                quiet_since = Instant::now();
            }
        }
    }

    /// Is called after each wait, with the time at which that had to end.
    fn notice_pause(&self, deadline: Instant) {
        let mut pause = self.pause.lock();
        *pause = Some(deadline.elapsed()).filter(|&late| late > LEAST_PAUSE).max(*pause);
    }

    /// This node's place among those that may found a group: first the last known voters, then the `founders`.
    fn turn(&self, own: &Presence, founders: &[usize]) -> Option<usize> {
        let voters = &own.last_team.voters;
        let others = founders.iter().filter(|node| !voters.contains(node));
        let former =
            Some(*self.follower.contact.borrow()).filter(|it| it.is_leader_gone).and_then(|it| it.last_leader());
        let is_passed_over =
            |node| Some(node) == former || node != self.config.node && self.config.gone.contains(&node);
        voters.iter().chain(others).filter(|&&node| !is_passed_over(node)).position(|&node| node == self.config.node)
    }

    async fn poll(&self, node: usize, limit: Duration) -> Answer {
        let (began, address) = (Instant::now(), self.config.address().to_owned());
        let request = Request::Presence { from: self.config.node, address, leads: self.leader.is_in_office() };
        let answer = self.follower.rpc.call_within(limit, node, &request).await;
        self.notice_pause(began + limit);
        match answer {
            Ok(Response::Presence(presence)) => Answer::Present(presence, began.elapsed()),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Answer::Gone,
            Ok(Response::Advancing(_)) => {
                self.leader.tell(Event::NodeStarting);
                Answer::Silent
            }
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

    /// Polls these nodes, and the voters of the latest team that any of them knows of, unless they have been polled.
    async fn poll_all(&self, nodes: &[usize], limit: Duration, answers: &mut BTreeMap<usize, Answer>) {
        loop {
            let mut wanted = BTreeSet::from_iter(self.latest_team(answers).voters);
            wanted.extend(nodes.iter().chain([&self.config.node]));
            let new = wanted.into_iter().filter(|node| !answers.contains_key(node));
            let more = join_all(new.map(|node| async move { (node, self.poll_and_time(node, limit).await) })).await;
            if more.is_empty() {
                return;
            }
            answers.extend(more);
        }
    }

    /// Polls some nodes, and the rest too if those leave it open whether most are here. There has been no leader for
    /// `quiet`. At first the others may only be starting, and silent ones may be overloaded, which more polls would worsen.
    async fn poll_enough(&self, quiet: Duration) -> BTreeMap<usize, Answer> {
        let limit = poll_limit(quiet, wait_for_silent_nodes(&self.config));
        let (mut nodes, mut answers) = (Vec::from_iter(0..self.config.spec.peers.len()), BTreeMap::new());
        nodes.sort_by_cached_key(|node| hash_of(&(self.config.incarnation, node)));
        self.poll_all(&nodes[..nodes.len().min(FIRST_POLL)], limit, &mut answers).await;
        let is_open = quiet >= GATHERING && are_many_gone(&answers) && !are_convincing(&answers);
        if (is_open || quiet >= wait_for_silent_nodes(&self.config)) && !is_any_led(&answers) {
            self.poll_all(&nodes, limit, &mut answers).await;
        }
        answers
    }

    fn latest_team(&self, answers: &BTreeMap<usize, Answer>) -> LastTeam {
        answers.values().filter_map(Answer::presence).map(|it| it.last_team.clone()).fold(self.last_team(), Ord::max)
    }

    fn has_all_reads(&self, answers: &BTreeMap<usize, Answer>) -> bool {
        let present = Vec::from_iter(answers.iter().filter_map(|(&node, it)| Some((node, &it.presence()?.holdings))));
        have_all_reads(&self.follower.manifest.latest().unwrap_or_default(), self.config.spec.own_inputs, &present)
    }

    async fn give_way_to_other_group(&self, own: GroupId) {
        let poll = async |node| (node, self.poll(node, POLL_LIMIT).await);
        let (answers, unheard) =
            (join_all(self.leader.unheard_nodes().into_iter().map(poll)).await, self.leader.unheard_nodes());
        let outranks = |it: &Presence| it.has_leader && (!it.group.is_minority, it.group) > (!own.is_minority, own);
        let is_later = |(node, it): &(usize, Answer)| unheard.contains(node) && it.presence().is_some_and(outranks);
        let is_led = self.leader.follows_another();
        // A success is final, and only its leader can tell a client that the job has been stopped.
        if let Response::Status(status) = self.leader.status()
            && !matches!(status.outcome, Some(Outcome::Published(_)))
            && (answers.iter().any(is_later) || is_led && (status.epoch == 0 || status.pause.is_some()))
        {
            tracing::debug!("node {} gives way to another Raft group", self.config.node);
            self.raft.leave(own);
        }
        sleep(POLL_LIMIT).await;
    }

    /// If the poll shows a group that is later than `known`, that gets its time to elect a leader, and is returned.
    async fn try_to_found(
        &self,
        known: GroupId,
        quiet: Duration,
        out_of_touch: &mut Option<Instant>,
    ) -> Option<GroupId> {
        let (nodes, began) = (self.config.spec.peers.len(), Instant::now());
        let answers = self.poll_enough(quiet).await;
        let (own, pause) = (self.presence(), *self.pause.lock());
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
        if last.epoch > 0 && may_have_quorum(&answers, &last.voters, false, true) {
            *out_of_touch = Some(Instant::now());
        }
        let known = self.follower.manifest.inspect(|it| (it.arguments.clone(), !it.has_stream()));
        let (arguments, has_only_files) = known.unwrap_or_default();
        // A process that has just started may have missed the end of its job.
        let is_lenient = has_only_files && self.follower.contact.borrow().last_leader().is_some()
            || self.follower.progress.report().are_reads_settled;
        let poll = Poll {
            answers: &answers,
            nodes,
            voters: &last.voters,
            team: Electorate::new(&last.members, &self.config.spec.peers, &hosts_in(last.epoch, &arguments.processes))
                .led_by_first(self.config.spec.serve && last.epoch > 0),
            gone: &self.config.gone,
            is_lenient,
            has_all_reads: is_lenient && self.has_all_reads(&answers),
            was_out_of_touch: out_of_touch.is_some() || pause.is_some(),
            is_overdue: quiet + began.elapsed() >= wait_for_silent_nodes(&self.config) + pause.unwrap_or_default(),
        };
        let (voters, round_trip) = poll.founding_voters(self.config.node)?;
        let group = GroupId {
            generation: newest.generation + 1,
            founder: self.config.incarnation,
            // Raft gives up on a heartbeat that is not answered within the interval.
            heartbeat_interval: raft_interval(nodes, self.config.spec.nodes_per_host())
                .max(SLOWEST_HEARTBEAT.min(2 * round_trip)),
            is_minority: is_lenient && !poll.are_most_here(),
        };
        self.raft.found(group, voters).await;
        Some(group)
    }
}

/// The limit of a poll after this long without a leader. It is up to halved, so that a poll ends when the `wait` for silent nodes does.
fn poll_limit(quiet: Duration, wait: Duration) -> Duration {
    let (limit, left) = ((quiet / 2).clamp(POLL_LIMIT, MOST_SLOWDOWN * POLL_LIMIT), wait.saturating_sub(quiet));
    let polls = left.div_duration_f32(limit).ceil() as u32;
    left.checked_div(polls).map_or(limit, |share| share.max(limit / 2).max(POLL_LIMIT))
}
