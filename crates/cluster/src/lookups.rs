//! Answers lookups in this node's shards, and has the node left out if its spills are damaged or hang.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use thresh_exchange::Interrupted;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::control::progress::Progress;
use crate::job::context::QueryIndex;
use crate::job::node_context::NodeContext;
use crate::protocol::Response;
use crate::protocol::directory::Directory;
use crate::rpc::Caller;
use crate::stopwatch::unless_still;

/// A lookup waits this long for a thread. Its client then asks again, so lookups that nobody waits for cannot pile up.
const LOOKUP_WAIT: Duration = Duration::from_millis(500);
/// While a lookup hangs, the node looks this often whether it is in a new team.
const COMPLAINT_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Lookups {
    context: Arc<NodeContext>,
    progress: Arc<Progress>,
    /// One permit for each of the node's threads, since its memory allows for no more lookups at a time.
    threads: Arc<Semaphore>,
}

impl Lookups {
    pub fn new(context: Arc<NodeContext>, progress: Arc<Progress>) -> Self {
        Self { threads: Arc::new(Semaphore::new(context.config.threads)), context, progress }
    }

    pub fn directory(&self) -> Response {
        let unready = |why| if self.progress.is_advancing() { Response::Advancing(why) } else { Response::Later(why) };
        self.query_index().map_or_else(unready, |query_index| {
            let is_old = query_index.directory.epoch < self.context.job_update.borrow().view.epoch;
            let is_being_replaced = is_old && self.progress.is_advancing();
            Response::Directory(Directory { is_being_replaced, ..query_index.directory.clone() })
        })
    }

    pub async fn look_up(&self, plan: u64, keys: Bytes, caller: &Caller) -> Result<Vec<u64>, String> {
        let Ok(Ok(permit)) = timeout(LOOKUP_WAIT, self.threads.clone().acquire_owned()).await else {
            return Err(format!("node {} is busy with other lookups", self.context.config.node));
        };
        let (query_index, partitions_done) = (self.query_index()?, Arc::new(AtomicU64::new(0)));
        let (asked, counter) = (query_index.clone(), partitions_done.clone());
        let look_up = move || {
            let _permit = permit;
            asked.look_up(plan, &keys, &counter)
        };
        // Each of the many threads that sit idle in the pool would keep the memory of the last lookup that it had done.
        let mut lookup = pin!(self.context.scheduler.offload_apart(look_up));
        let (progress, mut seen) = (|| partitions_done.load(Relaxed), 0);
        let has_advanced = || std::mem::replace(&mut seen, progress()) != seen;
        let counts = match caller.keep_waiting(has_advanced, unless_still(self.limit(), progress, &mut lookup)).await {
            Some(counts) => counts,
            None => self.keep_out_of_teams(lookup).await,
        };
        counts.inspect_err(|cause| {
            if query_index.is_damaged.load(Relaxed) {
                self.interrupt(cause);
            }
        })
    }

    fn query_index(&self) -> Result<Arc<QueryIndex>, String> {
        self.context.query_index.lock().clone().ok_or_else(|| "counting is not over".to_owned())
    }

    /// For how long the lookups in one partition may take.
    fn limit(&self) -> Duration {
        let view = &self.context.job_update.borrow().view;
        view.disk_timeout().min(self.context.config.pause_limit / 2).max(view.link_timeout)
    }

    /// Until a lookup that hangs has ended, the node is stuck, and interrupts every team that it is in.
    async fn keep_out_of_teams<T>(&self, lookup: impl Future<Output = T>) -> T {
        let cause =
            format!("a lookup hangs, perhaps on what is spilled to {}", self.context.config.spill_dir.display());
        let mut lookup = pin!(lookup);
        self.progress.hung_lookups.fetch_add(1, Relaxed);
        let done = loop {
            self.interrupt(&cause);
            tokio::select! { biased; done = &mut lookup => break done, () = sleep(COMPLAINT_INTERVAL) => {} }
        };
        self.progress.hung_lookups.fetch_sub(1, Relaxed);
        done
    }

    fn interrupt(&self, cause: &str) {
        if let Some(handler) = &*self.context.submit_handler.borrow() {
            handler.interrupter.interrupt(Interrupted::Local(cause.to_owned()));
        }
    }
}
