//! Gives a team what it needs to replace a connection that has failed, and keeps a record of each such event.

use std::io;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use thresh_exchange::{Dialler, KernelView, Request, Wire};
use thresh_transport::{Stream, TcpWatch};

use crate::job::node_context::NodeContext;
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

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use thresh_transport::{Endpoint, Secret};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn the_kernel_shows_when_the_packets_of_a_connection_are_dropped() {
        const SETUP: &str =
            "ip link set lo up && nft add table ip t && nft 'add chain ip t c { type filter hook input priority 0; }'";
        if !crate::platform::is_in_own_network("the_kernel_shows_when", SETUP) {
            return;
        }
        let (folder, listener) = (tempfile::tempdir().unwrap(), thresh_transport::listen("127.0.0.1:7000").unwrap());
        let endpoint = Endpoint::new(&Secret::load_or_create(&folder.path().join("secret")).unwrap());
        let (server, (admit, mut admitted)) = (endpoint.clone(), tokio::sync::mpsc::unbounded_channel());
        tokio::spawn(async move { server.serve(listener, |stream| drop(admit.send(stream))).await });
        let Wire { mut stream, kernel } = wire_of(endpoint.dial("127.0.0.1:7000").await.unwrap());
        let (kernel, mut far) = (kernel.unwrap(), admitted.recv().await.unwrap());
        let until = async |holds: &dyn Fn() -> bool| {
            for _ in 0..3000 {
                if holds() {
                    return;
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            panic!("{:?}", kernel.describe());
        };
        let nft = |command: &str| assert!(Command::new("nft").arg(command).status().unwrap().success());

        nft("add rule ip t c tcp dport 7000 drop");
        stream.write_u8(7).await.and(stream.flush().await).unwrap();
        assert!(!kernel.is_all_acknowledged());
        until(&|| kernel.is_stalled()).await;
        nft("flush chain ip t c");
        assert_eq!(far.read_u8().await.unwrap(), 7);
        until(&|| kernel.is_all_acknowledged() && !kernel.is_stalled()).await;
    }
}
