//! Whom a follower tries next while it has no leader, and what it has found at each address.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::time::Duration;

use tokio::time::Instant;

use super::raft::voters::seeds;
use crate::config::Config;
use crate::greeting::Stranger;
use crate::protocol::Response;

/// How late the leader's answer may be before other nodes are tried.
pub(super) const OVERDUE: Duration = Duration::from_secs(1);
/// A node that has yet to find its job gives up once another job has had the voters' addresses for this long.
const PATIENCE_WITH_STRANGERS: Duration = Duration::from_secs(5);

/// A node that may lead, and the node that forwards heartbeats to it, if one does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub to: usize,
    pub via: Option<usize>,
}

impl Route {
    pub fn direct(to: usize) -> Self {
        Self { to, via: None }
    }
}

/// Whom to try for the next job update.
pub(super) struct Search {
    next: VecDeque<Route>,
    pub voters: Vec<usize>,
    nodes: usize,
    /// Goes round all nodes, one for each round of the voters.
    other: usize,
    /// Since when each node that was tried has given no answer.
    unanswered: BTreeMap<usize, Instant>,
    /// Since when each node has refused connections. Its process has ended, unless a firewall is in the way.
    ended: BTreeMap<usize, Instant>,
    /// Since when a running process of another job has had each node's address, and how that job differs.
    strangers: BTreeMap<usize, (Instant, String)>,
}

impl Search {
    /// `last` is the node that has led until now, and whose answer is awaited from now on.
    pub fn new(config: &Config, voters: Vec<usize>, last: Option<usize>) -> Self {
        let voters = if voters.is_empty() { seeds(&config.spec.peers) } else { voters };
        let unanswered = last.map(|node| (node, Instant::now())).into_iter().collect();
        let (next, ended, strangers) = Default::default();
        Self { next, voters, nodes: config.spec.peers.len(), other: config.node, unanswered, ended, strangers }
    }

    pub fn are_most_voters_gone(&self) -> bool {
        2 * self.voters.iter().filter(|voter| self.ended.contains_key(voter)).count() > self.voters.len()
    }

    /// How this node differs from another job that has any of the addresses.
    pub fn any_stranger(&self) -> Option<&str> {
        self.strangers.values().next().map(|(_, difference)| &**difference)
    }

    /// Notes what a node has answered that was asked directly.
    pub fn note_answer(&mut self, node: usize, answer: Result<&Response, &io::Error>) {
        let is_refused = answer.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused);
        if is_refused || answer.is_ok() {
            self.unanswered.remove(&node);
            let since = self.ended.remove(&node).unwrap_or_else(Instant::now);
            self.ended.extend(is_refused.then_some((node, since)));
            let since = self.strangers.remove(&node).map_or_else(Instant::now, |(since, _)| since);
            let stranger = answer.err().and_then(Stranger::of).filter(|it| !it.has_ended);
            self.strangers.extend(stranger.map(|it| (node, (since, it.difference.clone()))));
        }
    }

    /// How this node differs from the job that has the addresses of half of the voters, if one has had them for a while.
    pub fn displacement(&self) -> Option<&str> {
        let strangers = self.voters.iter().filter_map(|voter| self.strangers.get(voter));
        let settled = Vec::from_iter(strangers.filter(|(since, _)| since.elapsed() >= PATIENCE_WITH_STRANGERS));
        settled.first().filter(|_| 2 * settled.len() >= self.voters.len()).map(|(_, difference)| &**difference)
    }

    /// Takes the word of `from` that `leader` leads.
    pub fn follow_hint(&mut self, from: usize, leader: usize) {
        let since = self.ended.get(&leader).or(self.unanswered.get(&leader));
        let is_out_of_reach = since.is_some_and(|since| since.elapsed() >= OVERDUE);
        for via in [None].into_iter().chain(is_out_of_reach.then_some(Some(from))) {
            self.next.retain(|&other| other != Route { to: leader, via });
            self.next.push_front(Route { to: leader, via });
        }
    }

    pub fn next(&mut self) -> Route {
        if self.next.is_empty() {
            self.other = (self.other + 1) % self.nodes;
            self.next.extend(self.voters.iter().chain([&self.other]).map(|&node| Route::direct(node)));
        }
        let route = self.next.pop_front().expect("it has just been filled");
        self.unanswered.entry(route.to).or_insert_with(Instant::now);
        route
    }
}
