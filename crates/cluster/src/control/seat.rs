//! What the council needs from a node: its founders, calls to other nodes, and a durable place for its log.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_council::{BoxFuture, Peers, Rank, Slate};

use crate::config::host_part;
use crate::platform::{Disk, Platform};
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;

const LOG: &str = "council";
const NEXT_LOG: &str = "council.next";

/// The founding voters: five, three, or all of fewer, on as many hosts as there are.
pub(crate) fn seeds(peers: &[String]) -> Vec<usize> {
    let mut on_host = BTreeMap::new();
    let mut by_turn: Vec<(usize, usize)> = Vec::new();
    for (node, address) in peers.iter().enumerate() {
        let earlier = on_host.entry(host_part(address)).or_insert(0);
        by_turn.push((*earlier, node));
        *earlier += 1;
    }
    by_turn.sort_unstable();
    by_turn.into_iter().take(if peers.len() < 5 { 3 } else { 5 }).map(|(_, node)| node).collect()
}

pub(crate) struct CouncilCalls(pub Arc<RpcClient>);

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

/// The council's file in the node's folder.
pub(crate) struct CouncilFile {
    platform: Platform,
    found: Option<Vec<u8>>,
    failure: Arc<Mutex<Option<String>>>,
}

impl CouncilFile {
    /// The council would take a file that it cannot read to be empty, and write over seats that may yet be needed.
    pub fn open(platform: Platform) -> io::Result<Self> {
        let found = read_log(&*platform.disk).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read `{LOG}`: {error}; mend the disk, or remove that file"))
        })?;
        Ok(Self { platform, found, failure: Arc::default() })
    }

    /// Why the last write failed, if it did. The node cannot vote meanwhile.
    pub fn failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }
}

impl Slate for CouncilFile {
    fn load(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.found.clone())
    }

    fn store(&self, blob: Vec<u8>) -> BoxFuture<io::Result<()>> {
        let (disk, failure) = (self.platform.disk.clone(), self.failure.clone());
        Box::pin(self.platform.scheduler.offload(move || {
            let replaced = replace_log(&*disk, &blob);
            *failure.lock() = replaced.as_ref().err().map(ToString::to_string);
            replaced
        }))
    }
}

fn read_log(disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
    if !disk.list()?.iter().any(|name| name == LOG) {
        return Ok(None);
    }
    let file = disk.open(LOG)?;
    let mut blob = vec![0; file.size()? as usize];
    file.read_at(0, &mut blob).map(|()| Some(blob))
}

fn replace_log(disk: &dyn Disk, blob: &[u8]) -> io::Result<()> {
    let file = disk.open(NEXT_LOG)?;
    file.truncate(0)?;
    file.write_at(0, blob)?;
    file.sync()?;
    disk.rename(NEXT_LOG, LOG)?;
    disk.sync()
}
