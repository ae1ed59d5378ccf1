//! Spreads the news that a job has succeeded, and finds out whether a node may have missed it.
//!
//! A leader may die when it has told only some nodes, and those then delete their state. So the voters tell every node, and
//! the others tell the leader that they know, or the voters if it does not answer.
//!
//! A node that is not told keeps its manifest, from which the job could be revived in place of the next one of its name.
//! So may one whose disk cannot record the end. Nodes that know of either keep their record of the end, which outranks the
//! manifest: see [`crate::Config::finished_jobs`].

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::config::Config;
use crate::protocol::job_state::Success;
use crate::protocol::messages::JobUpdate;
use crate::protocol::view::LEAST_LINK_TIMEOUT;
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;

/// A node that the leader has given up is given this long to answer. Every job that has lost a host ends that much later.
const UNHEARD_LIMIT: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(20);

pub(crate) struct Ending {
    config: Arc<Config>,
    rpc: Arc<RpcClient>,
    /// The nodes that know of the success, and have recorded it.
    informed: watch::Sender<BTreeSet<usize>>,
    /// Whether this node has recorded the success, once it has tried.
    has_recorded: watch::Sender<Option<bool>>,
}

impl Ending {
    pub fn new(config: Arc<Config>, rpc: Arc<RpcClient>) -> Self {
        Self { config, rpc, informed: watch::Sender::default(), has_recorded: watch::Sender::default() }
    }

    /// Answers another node's news, once this node has tried to record it too.
    pub async fn acknowledge(&self, from: Option<usize>) -> Response {
        from.inspect(|&from| self.note(from));
        match self.has_recorded.subscribe().wait_for(Option::is_some).await.as_deref() {
            Ok(Some(true)) => Response::Done,
            _ => Response::Refused("it cannot record the end".to_owned()),
        }
    }

    /// Tells those whom this node must tell. Gives whether it can do without a record of the end.
    pub async fn spread(&self, last: &JobUpdate, job: u64, success: Success, has_recorded: bool) -> bool {
        let (own, nodes) = (self.config.node, self.config.spec.peers.len());
        let from = has_recorded.then_some(own).inspect(|&own| self.note(own));
        self.has_recorded.send_replace(Some(has_recorded));
        let news = &Request::Succeeded { from, job, success };
        let tell = async |node| {
            if node == own {
                return;
            }
            let is_unheard = last.unheard.contains(&node) && node != last.leader;
            let limit = if is_unheard { UNHEARD_LIMIT } else { last.view.link_timeout.max(LEAST_LINK_TIMEOUT) };
            let _ = timeout(limit, self.tell(node, news)).await;
        };
        // A process that has been restarted since has heard of no leader.
        let tells_all = last.job == 0 || last.leader == own;
        if tells_all || last.voters.contains(&own) {
            join_all((0..nodes).map(tell)).await;
            let matters = |node: &usize| tells_all || *node == last.leader || last.view.absent.contains(node);
            (0..nodes).filter(matters).all(|node| self.is_informed(node))
        } else {
            tell(last.leader).await;
            if !self.is_informed(last.leader) {
                join_all(last.voters.iter().copied().filter(|&voter| voter != last.leader).map(tell)).await;
            }
            self.is_informed(last.leader)
        }
    }

    /// Returns once the node knows, or has no process of this job. It is told even if it has told this node, since it may
    /// not have got the answer yet, and this node is about to exit.
    async fn tell(&self, node: usize, news: &Request) {
        loop {
            match self.rpc.call(node, news).await {
                Ok(Response::Done) => return self.note(node),
                Err(error) if error.kind() != ErrorKind::ConnectionRefused && !self.is_informed(node) => {
                    sleep(RETRY).await
                }
                _ => return,
            }
        }
    }

    fn note(&self, node: usize) {
        self.informed.send_modify(|informed| _ = informed.insert(node));
    }

    fn is_informed(&self, node: usize) -> bool {
        self.informed.borrow().contains(&node)
    }
}
