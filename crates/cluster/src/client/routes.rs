//! Gets a client's request to one particular node, even if the client cannot reach that node itself.
//!
//! A firewall or a bad route can cut a client off from a node that all other nodes reach. The job then sees no fault and
//! keeps that node in its team, so the client has to go round it. When a call fails or is slow, the client pings the node
//! directly and through a few others. If only the indirect ping is answered, it sends its requests that way.
//! Once a bulky call to a node has timed out, those pings are large, since its link may pass only small packets.
//!
//! A client keeps the addresses that it was given, so it reaches a node's spare through a relay too. The replaced process may
//! answer at the old address, and be of no use. So if a node keeps putting the client off, the client asks whom the others reach.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{FuturesOrdered, FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::greeting::{Greeting, Stranger};
use crate::platform::Network;
use crate::protocol::{Request, Response};
use crate::rpc::{CALL_LIMIT, RpcClient};

/// A call that has had no answer for this long makes the client look for another route.
const SLOW_CALL: Duration = Duration::from_millis(500);
const PING_LIMIT: Duration = Duration::from_secs(1);
/// A node that has put the client off for this long may have been replaced.
const LONG_DELAY: Duration = Duration::from_secs(3);
/// The number of other nodes that one search tries as relays.
const RELAYS_TRIED: usize = 3;
/// A lookup with no more keys than this fills no packet. If it is lost, that says nothing about large ones.
pub(super) const SMALL_LOOKUP_BYTES: usize = 1000;

pub(super) struct Routes {
    peers: Vec<String>,
    small: RpcClient,
    /// Batches and lookups have connections of their own, so that small requests do not queue behind them.
    bulk: RpcClient,
    /// For each node that is out of the client's reach, the node that forwards requests to it.
    relays: Mutex<BTreeMap<usize, usize>>,
    /// When each node has last answered this client directly.
    heard: Mutex<BTreeMap<usize, Instant>>,
    /// How often a relay has been sought for each node. Each search tries other relays than the one before.
    searches: Mutex<BTreeMap<usize, usize>>,
    /// The nodes to which a direct, bulky call has timed out.
    timed_out: Mutex<BTreeSet<usize>>,
    /// Since when each node has put this client off, counted anew after each look for its spare.
    put_off: Mutex<BTreeMap<usize, Instant>>,
    /// The nodes that the user has been told are out of reach.
    reported: Mutex<BTreeSet<usize>>,
}

impl Routes {
    pub fn new(network: Arc<dyn Network>, greeting: Greeting, peers: &[String]) -> Self {
        let [small, bulk] = RpcClient::new(network, Arc::new(greeting), peers).pair();
        let (relays, heard, searches, timed_out, put_off, reported) = Default::default();
        Self { peers: peers.to_vec(), small, bulk, relays, heard, searches, timed_out, put_off, reported }
    }

    /// Calls a node that no other node can stand in for, and looks for a relay if need be.
    pub async fn call(&self, limit: Duration, node: usize, request: &Request) -> io::Result<Response> {
        if self.relays.lock().contains_key(&node) {
            return self.call_by_known_route(limit, node, request).await;
        }
        let mut direct = std::pin::pin!(self.call_by_known_route(limit, node, request));
        let search = async {
            sleep(SLOW_CALL).await;
            self.find_relay(node).await;
            // The search of another call tries other relays.
            while !self.relays.lock().contains_key(&node) {
                sleep(SLOW_CALL).await;
            }
        };
        let answer = tokio::select! {
            biased;
            answer = &mut direct => answer,
            () = search => return self.call_by_known_route(limit, node, request).await,
        };
        // A call that timed out has had its search already.
        let failed_at_once = answer.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::TimedOut);
        if failed_at_once && self.find_relay(node).await
            || self.keeps_putting_off(node, request, &answer) && self.find_spare(node).await
        {
            return self.call_by_known_route(limit, node, request).await;
        }
        answer
    }

    /// Calls a node through its relay if it has one, and otherwise directly. An error names the node that was dialled.
    /// The `limit` is on the time without a sign of progress.
    pub async fn call_by_known_route(&self, limit: Duration, node: usize, request: &Request) -> io::Result<Response> {
        let (rpc, relay) =
            (if request.is_bulky() { &self.bulk } else { &self.small }, self.relays.lock().get(&node).copied());
        let answer = match relay {
            Some(relay) => rpc.call_unless_still(limit, relay, &request.forwarded_to(node)).await,
            None => rpc.call_unless_still(limit, node, request).await,
        };
        self.heard.lock().extend(answer.is_ok().then(|| (relay.unwrap_or(node), Instant::now())));
        let is_large =
            request.is_bulky() && !matches!(request, Request::Lookup { keys, .. } if keys.len() <= SMALL_LOOKUP_BYTES);
        // The trouble may be with the relay, so the next call looks for a route afresh.
        if relay.is_some() && matches!(answer, Err(_) | Ok(Response::Later(_))) {
            self.relays.lock().remove(&node);
        } else if is_large && answer.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            self.timed_out.lock().insert(node);
        }
        answer.map_err(|error| match Stranger::of(&error) {
            Some(_) => error,
            None => io::Error::new(error.kind(), format!("{}: {error}", self.name(relay.unwrap_or(node)))),
        })
    }

    /// Calls a node over a new connection. The usual one may still wait for TCP to retry after a fault that is over.
    pub async fn call_anew(&self, limit: Duration, node: usize, request: &Request) -> io::Result<Response> {
        self.small.unconnected().call_within(limit, node, request).await
    }

    /// Whether a slow, bulky call to a node has lately shown progress. Pings may then be lost only because it fills the link.
    pub fn is_advancing(&self, node: usize) -> bool {
        self.bulk.is_advancing(self.relays.lock().get(&node).copied().unwrap_or(node))
    }

    /// Pings these nodes all at once, and returns the first of them in order that answers in time.
    pub async fn first_to_answer(&self, limit: Duration, nodes: impl Iterator<Item = usize>) -> Option<usize> {
        let ping = async |node| self.call_by_known_route(limit, node, &Request::Ping).await.ok().map(|_| node);
        nodes.map(ping).collect::<FuturesOrdered<_>>().filter_map(std::future::ready).next().await
    }

    /// Returns whether the node answers pings through another node, and not directly. That node is then its relay.
    async fn find_relay(&self, node: usize) -> bool {
        let ping = async |to: usize, request: Request| {
            let answer = self.small.call_within(PING_LIMIT, to, &request).await;
            matches!(answer, Ok(Response::Done | Response::Echo(_))).then_some(to)
        };
        let request = if self.timed_out.lock().contains(&node) { Request::LARGE_PING } else { Request::Ping };
        let indirect = self.relays_to_try(node).into_iter().map(|relay| ping(relay, request.forwarded_to(node)));
        let indirect = FuturesUnordered::from_iter(indirect);
        let mut answered = indirect.filter_map(std::future::ready);
        let (None, Some(relay)) = tokio::join!(biased; ping(node, request), answered.next()) else {
            return false;
        };
        // Signs of progress are small, so they do not vouch for a link that may lose large packets.
        if self.bulk.is_advancing(node) && !self.timed_out.lock().contains(&node) {
            return false;
        }
        self.use_relay(node, relay);
        true
    }

    /// Notes a direct answer, and gives whether a look for the node's spare is due. A ping shows nothing, since any process answers it.
    fn keeps_putting_off(&self, node: usize, request: &Request, answer: &io::Result<Response>) -> bool {
        let mut put_off = self.put_off.lock();
        let is_delay = matches!(answer, Ok(Response::Later(_) | Response::NotLeader(None)));
        let is_due = is_delay && put_off.entry(node).or_insert_with(Instant::now).elapsed() >= LONG_DELAY;
        if is_due || !is_delay && !matches!(request, Request::Ping) {
            put_off.remove(&node);
        }
        is_due
    }

    /// Returns whether another node reaches another process than this client does. That node is then its relay.
    async fn find_spare(&self, node: usize) -> bool {
        let ask = async |to: usize, request: Request| match self.small.call_within(PING_LIMIT, to, &request).await {
            Ok(Response::Incarnation(incarnation)) => Some((to, incarnation)),
            _ => None,
        };
        let Some((_, own)) = ask(node, Request::Incarnation).await else { return false };
        let indirect = self.relays_to_try(node).into_iter().map(|it| ask(it, Request::Incarnation.forwarded_to(node)));
        let is_other = |answer: Option<(usize, u64)>| std::future::ready(answer.filter(|it| it.1 != own));
        let found = FuturesUnordered::from_iter(indirect).filter_map(is_other).next().await;
        found.map(|(relay, _)| self.use_relay(node, relay)).is_some()
    }

    fn use_relay(&self, node: usize, relay: usize) {
        self.relays.lock().insert(node, relay);
        if self.reported.lock().insert(node) {
            let (node, relay) = (self.name(node), self.name(relay));
            tracing::warn!("this client cannot reach {node}, though the job can, so it goes through {relay}");
        }
    }

    /// Gives the next few nodes in turn. Unless one of those has lately answered, the client may reach none of them, so it
    /// also tries the node that it has last heard from.
    fn relays_to_try(&self, node: usize) -> Vec<usize> {
        let others = self.peers.len() - 1;
        let first = RELAYS_TRIED * *self.searches.lock().entry(node).and_modify(|count| *count += 1).or_default();
        let turns = (first..).take(RELAYS_TRIED.min(others));
        let (mut relays, heard) =
            (Vec::from_iter(turns.map(|it| (node + 1 + it % others) % (others + 1))), self.heard.lock());
        if !relays.iter().any(|it| heard.get(it).is_some_and(|when| when.elapsed() < CALL_LIMIT)) {
            let last_heard = heard.iter().filter(|it| *it.0 != node).max_by_key(|it| it.1).map(|it| *it.0);
            relays.extend(last_heard.filter(|it| !relays.contains(it)));
        }
        relays
    }

    fn name(&self, node: usize) -> String {
        format!("node {node} at {}", self.peers.get(node).map_or("an unknown address", String::as_str))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::BoxFuture;
    use thresh_transport::Stream;

    use super::*;

    /// Notes each address that is dialled.
    #[derive(Default)]
    struct Refusing(Mutex<BTreeSet<String>>);

    impl Network for Refusing {
        fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
            self.0.lock().insert(address.to_owned());
            Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_answers_only_pings_may_have_been_replaced() {
        for (request, is_due) in [(Request::Ping, true), (Request::Stop, false)] {
            let routes = Routes::new(Arc::new(Refusing::default()), Greeting::of_client(None, None), &[]);
            let put_off = || routes.keeps_putting_off(0, &Request::Status, &Ok(Response::NotLeader(None)));
            assert!(!put_off());
            sleep(LONG_DELAY).await;
            assert!(!routes.keeps_putting_off(0, &request, &Ok(Response::Done)));
            assert_eq!(put_off(), is_due);
        }
    }

    #[tokio::test]
    async fn every_relay_is_tried_for_a_node_whatever_is_sought_in_between() {
        let (network, peers) = (Arc::new(Refusing::default()), Vec::from_iter((0..7).map(|node| format!("{node}:1"))));
        let (routes, mut tried) =
            (Routes::new(network.clone(), Greeting::of_client(None, None), &peers), BTreeSet::new());
        for _ in 0..2 {
            routes.find_relay(1).await;
            network.0.lock().clear();
            routes.find_relay(0).await;
            tried.append(&mut network.0.lock());
        }
        assert_eq!(Vec::from_iter(tried), peers);
    }
}
