//! Gives a team what it needs to replace a connection that has failed, and keeps a record of each such event.

use std::io;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use thresh_exchange::{Dialler, KernelView, Request, Wire};
use thresh_transport::{Stream, TcpWatch};

use crate::job::context::NodeContext;
use crate::protocol::Purpose;

/// Dials the members of the team of one epoch.
pub(crate) struct TeamDialler {
    pub node: Arc<NodeContext>,
    pub job: u64,
    pub epoch: u64,
    /// The node number of each rank.
    pub members: Vec<usize>,
}

impl Dialler for TeamDialler {
    fn dial(&self, peer: usize, request: Request) -> BoxFuture<'static, io::Result<Wire>> {
        let purpose = Purpose::Renewal { job: self.job, epoch: self.epoch, request };
        let stream = self.node.rpc.connect(self.members[peer], purpose);
        Box::pin(async { stream.await.map(wire_of) })
    }

    fn note(&self, peer: usize, what: String) {
        let (node, peer) = (self.node.config.node, self.members[peer]);
        tracing::info!("the connection of node {node} to node {peer} {what}");
        self.node.run_stats.lock().note_connection(peer, what);
    }
}

pub(crate) fn wire_of(stream: Stream) -> Wire {
    let kernel = TcpWatch::of(&stream).map(|watch| Box::new(Tcp(watch)) as _);
    Wire { stream: Box::new(stream), kernel }
}

struct Tcp(TcpWatch);

impl KernelView for Tcp {
    fn is_stalled(&self) -> bool {
        self.0.state().is_some_and(|state| state.is_stalled())
    }

    fn is_all_acknowledged(&self) -> bool {
        self.0.state().is_some_and(|state| state.is_all_acknowledged())
    }

    fn describe(&self) -> Option<String> {
        self.0.state().map(|state| state.to_string())
    }
}
