//! Sends the copies of a checkpoint's parts, new ones or lost ones, while the team goes on with its work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use thresh_exchange::{Interrupted, Interrupter, Result, Scheduler};
use tokio::sync::watch;
use tokio::time::timeout;

use super::file::{Record, Writer};
use super::survey::KeyAndVersion;
use crate::protocol::{Request, Response};
use crate::store::replicator::{Replicator, at_once_in_background};

/// A file, and the team that is interrupted if it cannot be written.
type Target = Arc<(Arc<Writer>, Interrupter)>;

/// The files into which a node takes such copies. Its program makes and deletes them, so a late copy leaves nothing behind.
#[derive(Default)]
pub(crate) struct IncomingCopies(watch::Sender<BTreeMap<KeyAndVersion, Option<Target>>>);

impl IncomingCopies {
    /// Takes copies from now on.
    pub(super) fn open(&self, id: KeyAndVersion, writer: Arc<Writer>, interrupter: Interrupter) {
        self.0.send_modify(|all| drop(all.insert(id, Some(Arc::new((writer, interrupter))))));
    }

    /// Refuses further copies of one version.
    pub(super) fn close(&self, id: KeyAndVersion) {
        self.0.send_modify(|all| drop(all.insert(id, None)));
    }

    /// Closes the files of an epoch that is over.
    pub(super) fn clear(&self) {
        self.0.send_modify(BTreeMap::clear);
    }

    /// Answers a [`Request::Copy`]. A sender that is ahead of this node by half of the `limit` is told to ask again.
    pub async fn take(
        &self,
        scheduler: &Arc<dyn Scheduler>,
        limit: Duration,
        id: KeyAndVersion,
        (part, body): (u64, Bytes),
    ) -> Response {
        let mut files = self.0.subscribe();
        let opened = async { files.wait_for(|all| all.contains_key(&id)).await.ok()?[&id].clone() };
        let target = match timeout(limit / 2, opened).await {
            Ok(Some(target)) => target,
            Ok(None) => return Response::Refused("it has no use for the copy".to_owned()),
            Err(_) => return Response::Underway,
        };
        let writer = target.0.clone();
        match scheduler.offload(move || writer.append(part, &body)).await {
            Ok(_) => Response::Done,
            Err(error) => {
                target.1.interrupt(Interrupted::Local(error.to_string()));
                Response::Later(error.to_string())
            }
        }
    }
}

/// Sends some copies. Each is given by the rank that is to get it, the number of its part, and its record.
pub(super) async fn send(
    replicator: Arc<Replicator>,
    scheduler: Arc<dyn Scheduler>,
    (key, version): KeyAndVersion,
    copies: Vec<(usize, u64, Record)>,
) -> Result<()> {
    let (largest, replicator) = (copies.iter().map(|(.., record)| record.length).max().unwrap_or(0), &replicator);
    let send = |(peer, part, record): (usize, u64, Record)| {
        let (node, length) = (replicator.members[peer], record.length as usize);
        let body = scheduler.offload(move || record.read());
        async move {
            let request = Request::Copy { key, version, part, body: body.await?.into() };
            loop {
                match replicator.call(node, &request).await {
                    Ok(Response::Underway) => {}
                    Ok(Response::Done) => break,
                    other => {
                        return Err(Interrupted::Link { peer, cause: format!("it took no checkpoint: {other:?}") });
                    }
                }
            }
            replicator.traffic.count_copied(length);
            Ok(())
        }
    };
    stream::iter(copies).map(Ok).try_for_each_concurrent(at_once_in_background(largest), send).await
}
