//! What the council needs from a node: its founders, calls to other nodes, and a durable place for its log.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use thresh_council::{BoxFuture, Peers, Rank, Slate};

use crate::platform::Platform;
use crate::rpc::Caller;
use crate::wire::{Request, Response};

const LOG: &str = "council";
const NEXT_LOG: &str = "council.next";

/// The founding voters: five, three, or all of fewer, on as many hosts as there are.
pub(crate) fn seeds(peers: &[String]) -> Vec<usize> {
    let mut on_host = BTreeMap::new();
    let mut by_turn: Vec<(usize, usize)> = Vec::new();
    for (node, address) in peers.iter().enumerate() {
        let earlier = on_host.entry(address.rsplit_once(':').map(|(host, _)| host)).or_insert(0);
        by_turn.push((*earlier, node));
        *earlier += 1;
    }
    by_turn.sort_unstable();
    by_turn.into_iter().take(if peers.len() < 5 { 3 } else { 5 }).map(|(_, node)| node).collect()
}

pub(crate) struct CouncilCalls(pub Arc<Caller>);

impl Peers for CouncilCalls {
    fn call(&self, rank: Rank, request: Vec<u8>) -> BoxFuture<io::Result<Vec<u8>>> {
        let caller = self.0.clone();
        Box::pin(async move {
            match caller.call(rank as usize, &Request::Council(request.into())).await? {
                Response::Council(answer) => Ok(answer.into()),
                _ => Err(io::ErrorKind::InvalidData.into()),
            }
        })
    }
}

impl Slate for Platform {
    fn load(&self) -> io::Result<Option<Vec<u8>>> {
        if !self.disk.list()?.iter().any(|name| name == LOG) {
            return Ok(None);
        }
        let file = self.disk.open(LOG)?;
        let mut blob = vec![0; file.size()? as usize];
        file.read_at(0, &mut blob).map(|()| Some(blob))
    }

    fn store(&self, blob: Vec<u8>) -> BoxFuture<io::Result<()>> {
        let disk = self.disk.clone();
        Box::pin(self.scheduler.offload(move || {
            let file = disk.open(NEXT_LOG)?;
            file.truncate(0)?;
            file.write_at(0, &blob)?;
            file.sync()?;
            disk.rename(NEXT_LOG, LOG)?;
            disk.sync()
        }))
    }
}
