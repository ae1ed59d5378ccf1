//! Takes a node from team to team.
//!
//! Each epoch has connections of its own, so nothing sent in one can arrive in another. A member whose program is
//! interrupted reports that, and keeps its links open until the next epoch: were it to close them, every peer would
//! accuse it in turn.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures_util::future::{BoxFuture, FutureExt, join_all};
use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Request, Setup, Team};
use thresh_transport::{SendBuffer, Stream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::control::manifest::ManifestFile;
use crate::control::progress::{Progress, Reporter};
use crate::job::node_context::NodeContext;
use crate::job::{self, Cache, EpochContext};
use crate::protocol::Purpose;
use crate::protocol::messages::{JobUpdate, State};
use crate::renewal::{TeamDialler, wire_of};

/// Matches the links that peers dial with this node's wait for them. Either may come first.
#[derive(Default)]
pub(crate) struct PendingLinks {
    /// By dialler, for the latest epoch that either side has named.
    pending: Mutex<BTreeMap<usize, (JobAndEpoch, Pending)>>,
    /// The latest team that has formed.
    team: Mutex<(JobAndEpoch, Weak<Team>)>,
}

type JobAndEpoch = (u64, u64);

enum Pending {
    Arrived(Stream),
    Awaited(oneshot::Sender<Stream>),
}

impl PendingLinks {
    pub fn arrive(&self, job: u64, epoch: u64, from: usize, stream: Stream) {
        self.meet(job, epoch, from, Pending::Arrived(stream));
    }

    /// Closes the connection, unless it is for the present team.
    pub fn renew(&self, job: u64, epoch: u64, request: Request, stream: Stream) {
        let (of, team) = self.team.lock().clone();
        if let Some(team) = team.upgrade().filter(|_| of == (job, epoch)) {
            team.accept_renewal(request, wire_of(stream));
        }
    }

    fn meet(&self, job: u64, epoch: u64, from: usize, new: Pending) {
        let mut pending = self.pending.lock();
        match (pending.remove(&from), new) {
            (Some((of, Pending::Arrived(stream))), Pending::Awaited(waiter))
            | (Some((of, Pending::Awaited(waiter))), Pending::Arrived(stream))
                if of == (job, epoch) =>
            {
                // If the waiter has given up, the link is closed.
                let _ = waiter.send(stream);
            }
            (Some(later @ ((of_job, of_epoch), _)), _) if of_job == job && of_epoch > epoch => {
                pending.insert(from, later);
            }
            (_, new) => drop(pending.insert(from, ((job, epoch), new))),
        }
    }
}

pub(crate) struct Epochs {
    pub node_context: Arc<NodeContext>,
    pub link_readers: Option<Handle>,
    pub pending_links: Arc<PendingLinks>,
    pub progress: Arc<Progress>,
    pub manifest: Arc<ManifestFile>,
}

/// Interrupts the program when its epoch ends, for whatever reason.
struct Membership(Arc<Team>);

impl Drop for Membership {
    fn drop(&mut self) {
        self.0.interrupter().interrupt(Interrupted::Dissolved);
    }
}

impl Epochs {
    /// Never returns.
    pub async fn run(self) {
        let mut job_updates = self.node_context.job_update.clone();
        // The program of one epoch hands its cache to that of the next.
        let mut cache: BoxFuture<Cache> = async { Cache::default() }.boxed();
        let mut epoch = 0;
        loop {
            let Ok(job_update) = job_updates.wait_for(|it| it.view.epoch > epoch).await.map(|it| it.clone()) else {
                return std::future::pending().await;
            };
            epoch = job_update.view.epoch;
            self.node_context.store.fence(epoch);
            self.node_context.submit_handler.send_replace(None);
            if job_update.admitted {
                let superseded = async { drop(job_updates.wait_for(|it| it.view.epoch > epoch).await) };
                tokio::select! { biased; () = superseded => {}, () = self.take_part(job_update, &mut cache) => {} }
            }
        }
    }

    /// Never returns, and may be cancelled at any point.
    async fn take_part(&self, job_update: JobUpdate, cache: &mut BoxFuture<'static, Cache>) {
        let reporter = self.progress.begin_epoch(job_update.view.epoch);
        let members = job_update.view.members(self.node_context.config.spec.peers.len());
        let (team, buffers, _links) = match self.form_team(&job_update, &members).await {
            Ok((team, buffers)) => (Some(Membership(Arc::new(team))), buffers, Vec::new()),
            Err((state, links)) => {
                reporter.set_state(state);
                (None, Vec::new(), links)
            }
        };
        if self.node_context.store.takes_no_more() {
            drop(team);
            reporter.set_state(State::Broken { accused: Vec::new(), cause: "it has left".to_owned() });
        } else if let Some(Membership(team)) = &team {
            reporter.join(team, &members);
            *self.pending_links.team.lock() = ((job_update.job, job_update.view.epoch), Arc::downgrade(team));
            let needs_disk = !job_update.view.only_supplies(self.node_context.config.node, members.len());
            if needs_disk && let Err(cause) = self.manifest.await_job(job_update.job).await {
                reporter.set_state(State::Broken { accused: Vec::new(), cause });
                return std::future::pending().await;
            }
            let handed_on = (&mut *cache).await;
            *cache = self.start_program(team.clone(), buffers, job_update, reporter.clone(), handed_on);
            let cause = team.interruption().await;
            report(&reporter, &members, cause);
        }
        std::future::pending().await
    }

    /// Lower node numbers dial higher ones. Gives the team and the send buffer of each of its links.
    /// On failure, gives whom to accuse and the links that were made.
    async fn form_team(
        &self,
        job_update: &JobUpdate,
        members: &[usize],
    ) -> Result<(Team, Vec<SendBuffer>), (State, Vec<Stream>)> {
        let (config, epoch, link_timeout) =
            (&self.node_context.config, job_update.view.epoch, job_update.view.link_timeout);
        let rank = members.binary_search(&config.node).expect("this node is admitted");
        let grid = config.spec.grid(members.len());
        let link = |node: usize| async move {
            let linked = async {
                if node > config.node {
                    let purpose = Purpose::Link { job: job_update.job, epoch, from: config.node };
                    return self.node_context.rpc.connect(node, purpose).await.map_err(|it| it.to_string());
                }
                let (waiter, link) = oneshot::channel();
                self.pending_links.meet(job_update.job, epoch, node, Pending::Awaited(waiter));
                link.await.map_err(|_| "it has moved on".to_owned())
            };
            let linked =
                timeout(link_timeout, linked).await.unwrap_or_else(|_| Err(format!("none within {link_timeout:.1?}")));
            linked.map_err(|cause| (node, cause))
        };
        let (mut links, mut failures) = (Vec::new(), Vec::new());
        for linked in join_all(grid.peers(rank).into_iter().map(|peer| link(members[peer]))).await {
            linked.map_or_else(|failure| failures.push(failure), |link| links.push(link));
        }
        if let Some((node, cause)) = failures.first() {
            let cause = format!("no link to node {node}: {cause}");
            return Err((State::Broken { accused: failures.iter().map(|&(node, _)| node).collect(), cause }, links));
        }
        let (scheduler, gauges) = (self.node_context.scheduler.clone(), self.node_context.gauges.clone());
        let (threads, send_budget) = (config.threads, config.send_budget);
        let buffers = links.iter().map(SendBuffer::of).collect();
        let spans_hosts = job_update.view.spans_hosts();
        let dialler =
            TeamDialler { node: self.node_context.clone(), job: job_update.job, epoch, members: members.to_vec() };
        let team = Team::new(
            Setup {
                rank,
                grid,
                threads,
                send_budget,
                link_timeout,
                spans_hosts,
                dialler: spans_hosts.then(|| Arc::new(dialler) as _),
                scheduler,
                link_readers: self.link_readers.clone(),
                pool: self.node_context.pool.clone(),
                gauges,
            },
            links.into_iter().map(wire_of).collect(),
        );
        config.spec.most_gathered_bytes.inspect(|&bytes| team.set_most_gathered_bytes(bytes));
        Ok((team, buffers))
    }

    fn start_program(
        &self,
        team: Arc<Team>,
        buffers: Vec<SendBuffer>,
        job_update: JobUpdate,
        reporter: Reporter,
        mut cache: Cache,
    ) -> BoxFuture<'static, Cache> {
        let node_context = self.node_context.clone();
        let program = move || {
            let context = EpochContext::new(node_context, team.clone(), job_update.view, reporter.clone());
            let context = context.inspect(|context| context.member.bound_send_buffers(&buffers));
            let context = context.and_then(|context| Ok((context.share_bindings()?, context)));
            // The members that save batches have now synced this job's manifest, so a later leader will not draw another job.
            let context = context.inspect(|_| reporter.work_on(job_update.job));
            if let Err(cause) = context.and_then(|(bindings, context)| job::run(&context, bindings, &mut cache)) {
                team.interrupter().interrupt(cause);
            }
            cache
        };
        let progress = self.progress.clone();
        self.node_context.scheduler.offload_apart(move || progress.while_program_runs(program)).boxed()
    }
}

fn report(reporter: &Reporter, members: &[usize], cause: Interrupted) {
    match cause {
        Interrupted::Dissolved => {}
        Interrupted::Local(cause) => reporter.set_state(State::Broken { accused: Vec::new(), cause }),
        Interrupted::Link { peer, cause } => {
            let cause = format!("lost the link to node {}: {cause}", members[peer]);
            reporter.set_state(State::Broken { accused: vec![members[peer]], cause });
        }
    }
}
