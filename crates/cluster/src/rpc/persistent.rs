//! Calls that outlast the connection on which they were first made.
//!
//! The server of such a call sends signs of progress for as long as it works on it. So if the connection is silent, and the node
//! answers a ping over a new one, the fault is with the connection. The request is then sent again, and the first answer counts.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Connection, RpcClient, late};
use crate::protocol::{Request, Response};

/// A path that loses only large packets would let a request be sent for ever.
const MOST_TRIES: usize = 3;
/// A connection is doubted after this part of the time that a ping may take.
const DOUBTS_PER_LIMIT: u32 = 4;

impl RpcClient {
    /// Waits for as long as the node is busy, and fails if it answers no ping of the `prober` within the `limit`. The request may
    /// arrive several times.
    pub async fn call_persistently(
        &self,
        (prober, limit): (&Self, Duration),
        node: usize,
        request: &Request,
    ) -> io::Result<Response> {
        let (mut calls, mut tries) = (FuturesUnordered::new(), 0);
        let call = |connection: Arc<Connection>| async move { self.call_on(&connection, request).await };
        loop {
            let connection = self.connection(node)?;
            calls.push(call(connection.clone()));
            tries += 1;
            let mut stall = pin!(async {
                loop {
                    prober.await_stall(node, &connection, limit).await?;
                    if tries < MOST_TRIES {
                        return io::Result::Ok(());
                    }
                }
            });
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = calls.next() => match answer {
                        Err(_) if !calls.is_empty() => {}
                        Err(error) if tries < MOST_TRIES && error.kind() != io::ErrorKind::ConnectionRefused => break,
                        answer => return answer,
                    },
                    stall = &mut stall => {
                        stall?;
                        if self.retire(node, &connection) {
                            let view = connection.state.lock().watch.as_ref().and_then(|watch| watch.state());
                            let view = view.map(|view| format!(" ({view})")).unwrap_or_default();
                            tracing::info!("a connection for calls to node {node} was replaced: it was silent{view}");
                        }
                        break;
                    }
                }
            }
        }
    }

    /// Returns once another client's connection has been silent from well before a ping of this one until its answer.
    async fn await_stall(&self, node: usize, watched: &Connection, limit: Duration) -> io::Result<()> {
        let mut since = Instant::now();
        loop {
            sleep_until(since + limit / DOUBTS_PER_LIMIT).await;
            let answered = || watched.state.lock().answered.filter(|&answered| answered > since);
            if answered().is_none() {
                let own = self.connection(node)?;
                let ping = self.call_again_after(limit / DOUBTS_PER_LIMIT, node, &own, &Request::Ping);
                let answer = timeout(limit, ping).await.unwrap_or_else(|_| Err(late(limit)));
                // Whatever has silenced one idle connection may silence this one too.
                self.retire(node, &own);
                if answered().is_none() {
                    return answer.map(drop);
                }
            }
            since = answered().unwrap_or(since);
        }
    }

    /// Makes later calls use a new connection. Gives whether this one was still in use.
    fn retire(&self, node: usize, connection: &Arc<Connection>) -> bool {
        let mut connections = self.connections.lock();
        connections.get(&node).is_some_and(|it| Arc::ptr_eq(it, connection)) && connections.remove(&node).is_some()
    }
}
