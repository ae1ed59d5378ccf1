//! Connects a node to its likely peers while a leader is found and the nodes gather.
//!
//! Most jobs begin with all of their nodes, so their links are known from the start. Some networks take seconds over the first packet
//! between two hosts, and a large team needs as long for its handshakes. A connection that is missing, or has ended, is simply made later.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{FutureExt, join_all};
use parking_lot::Mutex;
use thresh_transport::Stream;
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use crate::greeting::Greeting;
use crate::job::node_context::NodeContext;
use crate::protocol::Purpose;

/// The pause after each attempt. A peer that starts later than that keeps the team waiting in any case.
const PAUSES: [Duration; 4] =
    [Duration::from_millis(200), Duration::from_millis(400), Duration::from_millis(800), Duration::ZERO];

pub(crate) struct EarlyLinks {
    greeting: Greeting,
    node: Arc<NodeContext>,
    /// By node. The other end has greeted, and has yet to be told what the connection is for.
    made: Mutex<BTreeMap<usize, Stream>>,
}

impl EarlyLinks {
    pub fn new(node: Arc<NodeContext>) -> Self {
        Self { greeting: Greeting::of_node(&node.config), node, made: Mutex::default() }
    }

    /// Makes the connections that this node would dial in a team of all nodes. It may be cancelled at any point.
    pub async fn make(&self) {
        let NodeContext { config, network, .. } = &*self.node;
        let peers = &config.spec.peers;
        let make = async |peer: usize| {
            for pause in PAUSES {
                if let Ok(stream) = self.greeting.connect_ahead(&**network, peers, peer).await {
                    self.made.lock().insert(peer, stream);
                    return;
                }
                sleep(pause).await;
            }
        };
        let likely = config.spec.grid(peers.len()).peers(config.node);
        join_all(likely.into_iter().filter(|&peer| peer > config.node).map(make)).await;
    }

    /// Gives the connection to a peer this purpose, if there is one and it still leads to that.
    pub async fn take(&self, peer: usize, purpose: Purpose) -> Option<Stream> {
        let (mut stream, peers) = (self.made.lock().remove(&peer)?, &self.node.config.spec.peers);
        let is_open = stream.read(&mut [0]).now_or_never().is_none();
        (is_open && self.node.rpc.addresses.list().get(peer) == peers.get(peer)).then_some(())?;
        self.greeting.state(&mut stream, (peer, peers.len()), purpose).await.ok().map(|()| stream)
    }

    pub fn close_the_rest(&self) {
        self.made.lock().clear();
    }
}
