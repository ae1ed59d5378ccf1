//! Answers for a node while it checks what is on its disk, which may take longer than anybody would wait in silence.
//!
//! For as long as the check advances, the node says so to every caller. Nodes that have no leader, a leader whose job is
//! paused, and clients then go on waiting. If the check stands still for the pause limit, the node gives up.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use thresh_transport::Stream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::config::Config;
use crate::greeting::Greeting;
use crate::node::Node;
use crate::platform::Platform;
use crate::protocol::messages::LATELY;
use crate::protocol::{Purpose, Response};
use crate::rpc;
use crate::stopwatch::unless_still;

/// Most checks are over within this time, so the first connections are simply kept until then.
const QUICK_CHECK: Duration = Duration::from_secs(1);
/// However short the pause limit, one call to the disk may take this long.
const LEAST_LIMIT: Duration = Duration::from_secs(10);

/// A node from its first moment. Give it its connections with [`Startup::accept`], during [`Startup::run`] and after it.
pub struct Startup {
    config: Config,
    began: Instant,
    /// The number of records that have been checked.
    checked: Arc<AtomicU64>,
    /// That number at the latest look, and when it was last seen to have risen.
    seen: Mutex<(u64, Instant)>,
    node: watch::Sender<Option<Arc<Node>>>,
}

impl Startup {
    /// Does nothing yet.
    pub fn new(config: Config) -> Arc<Self> {
        let (began, checked, node) = (Instant::now(), Arc::default(), watch::Sender::new(None));
        Arc::new(Self { config, began, checked, seen: Mutex::new((0, began)), node })
    }

    /// Does [`Node::start`], and fails with [`ErrorKind::TimedOut`] if that hangs.
    pub async fn run(&self, platform: Platform) -> io::Result<Arc<Node>> {
        let limit = self.config.pause_limit.max(LEAST_LIMIT);
        let start = Node::start_counting(self.config.clone(), platform, self.checked.clone());
        let node = unless_still(limit, || self.progress().0, start).await.ok_or_else(|| {
            let remedy = "repair that disk, or raise --pause-limit if it is only slow";
            io::Error::new(
                ErrorKind::TimedOut,
                format!("no progress for {limit:.0?} in reading what is saved; {remedy}"),
            )
        })??;
        self.node.send_replace(Some(node.clone()));
        Ok(node)
    }

    /// Serves a connection. One that has been answered during the check is closed after it.
    pub async fn accept(self: Arc<Self>, stream: Stream) {
        if let Ok(node) = timeout_at(self.began + QUICK_CHECK, self.started()).await {
            return node.accept(stream).await;
        }
        tokio::select! { () = answer_calls(&self.config, stream, || self.answer()) => {}, _ = self.started() => {} }
    }

    /// Serves a connection for a node that has yet to start. Whoever calls goes on waiting, however long this `work` takes.
    pub async fn ask_to_wait(config: &Config, stream: Stream, work: &str) {
        answer_calls(config, stream, || Response::Advancing(work.to_owned())).await;
    }

    async fn started(&self) -> Arc<Node> {
        let node = self.node.subscribe().wait_for(Option::is_some).await.ok().and_then(|node| node.clone());
        node.expect("the sender is a field of this")
    }

    fn progress(&self) -> (u64, Instant) {
        let (checked, mut seen) = (self.checked.load(Relaxed), self.seen.lock());
        if checked > seen.0 {
            *seen = (checked, Instant::now());
        }
        *seen
    }

    fn answer(&self) -> Response {
        let work = format!("node {} is checking its saved reads", self.config.node);
        if self.progress().1.elapsed() < LATELY { Response::Advancing(work) } else { Response::Later(work) }
    }
}

async fn answer_calls(config: &Config, mut stream: Stream, answer: impl Fn() -> Response) {
    if let Ok((Purpose::Calls | Purpose::CallsForOut { .. }, _)) =
        Greeting::of_node(config).answer(&mut stream, false).await
    {
        rpc::serve(stream, &AtomicU64::default(), &Arc::default(), None, |_, _| std::future::ready(answer())).await;
    }
}
