//! Sends the copies of a checkpoint's portions, new ones or lost ones, while the team goes on with its work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use thresh_exchange::{Interrupted, Interrupter, Leisure, Result, Scheduler};
use tokio::sync::watch;
use tokio::time::timeout;

use super::file::{Record, Writer};
use super::survey::KeyAndVersion;
use crate::protocol::{Request, Response};
use crate::store::replicator::{Replicator, at_once_in_background};

/// A portion that is copied at [`Leisure`] waits at most so long for that, at its sender and again at its receiver.
const LONGEST_DELAY: Duration = Duration::from_millis(100);

/// A file, the team that is interrupted if it cannot be written, and that team's leisure if the copies are to wait for that.
type Target = Arc<(Arc<Writer>, Interrupter, Option<Leisure>)>;

/// A copy is given by the rank that is to get it, the number of its portion, and its record.
pub(super) type Copy = (usize, u64, Record);

/// The files into which a node takes such copies. Its program makes and deletes them, so a late copy leaves nothing behind.
#[derive(Default)]
pub(crate) struct IncomingCopies(watch::Sender<BTreeMap<KeyAndVersion, Option<Target>>>);

impl IncomingCopies {
    /// Takes copies from now on.
    pub(super) fn open(
        &self,
        id: KeyAndVersion,
        writer: Arc<Writer>,
        interrupter: Interrupter,
        leisure: Option<Leisure>,
    ) {
        self.0.send_modify(|all| drop(all.insert(id, Some(Arc::new((writer, interrupter, leisure))))));
    }

    /// Drops further copies of one version.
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
        (portion, body): (u64, Bytes),
    ) -> Response {
        let mut files = self.0.subscribe();
        let opened = async { files.wait_for(|all| all.contains_key(&id)).await.ok()?[&id].clone() };
        let target = match timeout(limit / 2, opened).await {
            Ok(Some(target)) => target,
            // The checkpoint has been replaced meanwhile.
            Ok(None) => return Response::Done,
            Err(_) => return Response::Underway,
        };
        await_leisure(target.2.clone()).await;
        let writer = target.0.clone();
        match scheduler.offload(move || writer.append(portion, &body)).await {
            Ok(_) => Response::Done,
            Err(error) => {
                target.1.interrupt(Interrupted::Local(error.to_string()));
                Response::Later(error.to_string())
            }
        }
    }
}

async fn await_leisure(leisure: Option<Leisure>) {
    if let Some(leisure) = leisure {
        leisure.wait(LONGEST_DELAY).await;
    }
}

/// Sends some copies, at this node's `leisure` if that is given, and with so many of the usual `windows` under way. A slow receiver delays no other.
pub(super) async fn send(
    replicator: Arc<Replicator>,
    scheduler: Arc<dyn Scheduler>,
    (key, version): KeyAndVersion,
    copies: Vec<Copy>,
    (leisure, windows): (Option<Leisure>, usize),
) -> Result<()> {
    let (largest, replicator) = (copies.iter().map(|(.., record)| record.length).max().unwrap_or(0), &replicator);
    let send = |(peer, portion, record): Copy| {
        let (node, length) = (replicator.members[peer], record.length as usize);
        let (scheduler, leisure) = (&scheduler, leisure.clone());
        async move {
            await_leisure(leisure).await;
            let body = scheduler.offload(move || record.read());
            let request = Request::Copy { key, version, portion, body: body.await?.into() };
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
    let mut by_peer = BTreeMap::<usize, Vec<Copy>>::new();
    copies.into_iter().for_each(|copy| by_peer.entry(copy.0).or_default().push(copy));
    let at_once = windows * at_once_in_background(largest);
    let for_each_peer = at_once.div_ceil(by_peer.len().max(1));
    let send_all = |copies: Vec<Copy>| stream::iter(copies).map(Ok).try_for_each_concurrent(for_each_peer, &send);
    stream::iter(by_peer.into_values()).map(Ok).try_for_each_concurrent(at_once, send_all).await
}
