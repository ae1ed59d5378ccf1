//! Makes a call again on a *spare* connection if its own falls silent. The first answer counts.
//!
//! The silence may also be that of a busy node or a full link, where a new connection would only be slower. So the spare takes the
//! place of the old one only once it has answered first.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::{Connection, RpcClient};
use crate::protocol::messages::heartbeat_interval;
use crate::protocol::{Request, Response};

/// For how long a connection of a job of so many nodes may be silent. A leader holds each answer back for an interval.
pub(super) fn patience(nodes: usize) -> Duration {
    heartbeat_interval(nodes) + Duration::from_millis(750)
}

impl RpcClient {
    /// A connection that has never answered is new itself, and a bulky request may be the very cause of the silence.
    pub(super) async fn call_despite_stall(
        &self,
        node: usize,
        connection: &Arc<Connection>,
        request: &Request,
    ) -> io::Result<Response> {
        let has_worked = connection.state.lock().answered.is_some();
        match self.patience.filter(|_| has_worked && !request.is_bulky()) {
            Some(patience) => self.call_again_after(patience, node, connection, request).await,
            None => self.call_on(connection, request).await,
        }
    }

    pub(super) async fn call_again_after(
        &self,
        patience: Duration,
        node: usize,
        connection: &Arc<Connection>,
        request: &Request,
    ) -> io::Result<Response> {
        tokio::select! {
            biased;
            answer = self.call_on(connection, request) => answer,
            // Few calls get this far, so the others keep no room for it.
            Ok(answer) = async {
                connection.await_silence(patience).await;
                Box::pin(self.call_on_spare(node, connection, request)).await
            } => Ok(answer),
        }
    }

    async fn call_on_spare(&self, node: usize, silent: &Arc<Connection>, request: &Request) -> io::Result<Response> {
        let spare = silent.state.lock().spare.get_or_insert_with(|| self.open(node, &silent.address)).clone();
        let answer = self.call_on(&spare, request).await?;
        let mut connections = self.connections.lock();
        if let Some(in_use) = connections.get_mut(&node).filter(|it| Arc::ptr_eq(it, silent)) {
            *in_use = spare;
        }
        Ok(answer)
    }
}

impl Connection {
    /// Returns once it has owed an answer for so long, and has given no sign.
    async fn await_silence(&self, time: Duration) {
        loop {
            let since = self.state.lock().silent_since.unwrap_or_else(Instant::now);
            sleep_until(since + time).await;
            // An answer to another call ends the silence, though this one is still owed.
            if *self.state.lock().silent_since.get_or_insert_with(Instant::now) == since {
                return;
            }
        }
    }
}
