//! What a scripted scenario can do to a job, and see of it.

mod client;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use thresh_cluster::{Phase, Role, Status};
use thresh_exchange::Routing;

use crate::campaign;
use crate::clients;
use crate::cluster::Cluster;
use crate::disk::{Ailment, Disk};
use crate::entropy::pick;
use crate::judge::Judge;
use crate::network::{Network, Port, Trouble};
use crate::workload::Workload;

/// Whatever a script waits for must come about within this time.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A job with one stream, whose processes start and stop only when the script says so.
pub struct Script {
    cluster: Cluster,
    /// How many of the stream's batches have been acknowledged.
    saved: usize,
    is_closed: bool,
    is_abandoned: bool,
    /// Each leader in turn, of the latest epoch at the time.
    leaders: Vec<Port>,
    exits: BTreeMap<Port, Result<(), String>>,
}

impl Script {
    /// A job whose nodes are on these hosts. None is started.
    pub fn new(hosts: &[usize]) -> Self {
        Self::of(Workload::streamed(hosts))
    }

    /// A running job with a hundred times the usual reads, and one node on each host.
    pub fn large(hosts: usize) -> Self {
        let mut workload = Workload::streamed(&Vec::from_iter(0..hosts));
        workload.enlarge(100);
        workload.spec.routing = pick(&[Routing::Direct, Routing::TwoHop]);
        workload.send_budget = pick(&[64 << 10, 4 << 20]);
        let mut job = Self::of(workload);
        job.start_all();
        job.await_whole_team();
        job
    }

    pub fn of(workload: Workload) -> Self {
        let judge = Arc::new(Judge::new(Arc::new(workload)));
        campaign::log_if_asked(&judge);
        Self {
            is_closed: judge.workload.streams().count() == 0,
            cluster: Cluster::new(judge),
            saved: 0,
            is_abandoned: false,
            leaders: Vec::new(),
            exits: BTreeMap::new(),
        }
    }

    /// Like [`Script::new`], but every message takes exactly this long.
    pub fn with_latency(hosts: &[usize], latency: Duration) -> Self {
        Self::new(hosts).with_fixed_latency(latency)
    }

    pub fn with_fixed_latency(mut self, latency: Duration) -> Self {
        self.cluster.fix_turns(latency);
        self
    }

    /// Like [`Script::new`], but the nodes are started as those of `--peers` are.
    pub fn of_peers(hosts: &[usize]) -> Self {
        let mut workload = Workload::streamed(hosts);
        workload.spec.own_inputs = true;
        Self::of(workload)
    }

    /// The same for a job with a name, whose nodes can move to other addresses.
    pub fn of_named_peers(hosts: &[usize]) -> Self {
        let mut workload = Workload::streamed(hosts);
        (workload.spec.job_name, workload.spec.own_inputs) = (Some("job".to_owned()), true);
        Self::of(workload)
    }

    pub fn running(hosts: &[usize]) -> Self {
        let mut job = Self::new(hosts);
        job.start_all();
        job.await_whole_team();
        job
    }

    pub fn half_saved(hosts: &[usize]) -> Self {
        let mut job = Self::running(hosts);
        job.save_half();
        job
    }

    pub fn judge(&self) -> &Arc<Judge> {
        &self.cluster.judge
    }

    fn nodes(&self) -> Range<Port> {
        0..self.judge().workload.nodes()
    }

    pub fn others(&self, these: &[Port]) -> Vec<Port> {
        self.nodes().filter(|node| !these.contains(node)).collect()
    }

    // Faults

    /// Starts those that are not running.
    pub fn start(&mut self, nodes: impl IntoIterator<Item = Port>) {
        for node in nodes {
            if !self.cluster.is_running(node) {
                self.exits.remove(&node);
                self.cluster.start(node);
            }
        }
    }

    pub fn start_stranger(&mut self, node: Port) {
        self.cluster.start_stranger(node);
    }

    /// Starts nodes with the user's word that others are gone.
    pub fn start_without(&mut self, nodes: impl IntoIterator<Item = Port>, gone: &[Port]) {
        self.cluster.said_to_be_gone.extend(gone);
        self.start(nodes);
        self.cluster.said_to_be_gone.clear();
    }

    pub fn start_all(&mut self) {
        self.start(self.nodes());
    }

    /// Starts the nodes that were killed, and waits for the whole team. No other may have exited meanwhile.
    #[track_caller]
    pub fn start_crashed(&mut self) {
        assert!(self.exits.is_empty(), "{:?}", self.exits);
        self.start_all();
        self.await_whole_team();
    }

    pub fn kill(&mut self, nodes: impl IntoIterator<Item = Port>) {
        for node in nodes {
            tracing::info!("node {node} is killed");
            self.cluster.kill(node);
        }
    }

    /// Kills nodes so that they fall silent, instead of refusing connections.
    pub fn cut_power(&mut self, nodes: impl IntoIterator<Item = Port>) {
        for node in nodes {
            self.kill([node]);
            self.network().unpowered.insert(node);
            self.judge().disk(node).lose_power();
        }
    }

    pub fn terminate(&mut self, nodes: impl IntoIterator<Item = Port>) {
        nodes.into_iter().for_each(|node| self.cluster.terminate(node));
    }

    /// Kills all nodes, and starts the job with the first so many.
    pub fn restart_with(&mut self, size: usize) {
        self.kill(self.nodes());
        self.cluster.size = size;
        self.start(0..size);
    }

    /// Stops or continues a node.
    pub fn pause(&mut self, node: Port, is_paused: bool) {
        self.cluster.pauses[node] = is_paused.into();
    }

    /// Kills nodes, and gives them empty disks.
    pub fn destroy(&mut self, nodes: impl IntoIterator<Item = Port>) {
        for node in nodes {
            self.kill([node]);
            self.replace_disk(node, Disk::default());
        }
    }

    pub fn copy_of_disk(&self, node: Port) -> Disk {
        Disk::holding(self.judge().disk(node).durable())
    }

    pub fn replace_disk(&self, node: Port, disk: Disk) {
        self.judge().harm(node, false, |_| disk);
    }

    pub fn afflict(&self, nodes: impl IntoIterator<Item = Port>, ailment: Option<Ailment>) {
        nodes.into_iter().for_each(|node| self.judge().disk(node).set_ailment(ailment));
    }

    pub fn network(&self) -> MutexGuard<'_, Network> {
        self.cluster.network.lock()
    }

    /// Replaces the network's troubles.
    pub fn trouble(&self, troubles: Vec<Trouble>) {
        tracing::info!("the network has {troubles:?}");
        self.network().troubles = troubles.into_iter().enumerate().collect();
    }

    pub fn cut_links(&self, these: &[Port], those: &[Port]) {
        self.trouble(vec![Trouble::Cut(these.to_vec(), those.to_vec()), Trouble::Cut(those.to_vec(), these.to_vec())]);
    }

    /// Cuts these nodes off from all others. The client still reaches all.
    pub fn partition(&self, side: &[Port]) {
        self.cut_links(side, &self.others(side));
    }

    pub fn heal(&self) {
        self.trouble(Vec::new());
    }

    // Waiting and looking

    fn turn(&mut self) {
        self.exits.extend(self.cluster.turn());
        let leader = self.cluster.status().map(|status| status.leader);
        self.leaders.extend(leader.filter(|leader| self.leaders.last() != Some(leader)));
    }

    pub fn wait(&mut self, time: Duration) {
        let end = self.judge().now() + time;
        while self.judge().now() < end {
            self.turn();
        }
    }

    /// Gives the time that it took.
    #[track_caller]
    pub fn wait_until(&mut self, what: &str, mut holds: impl FnMut(&Self) -> bool) -> Duration {
        let began = self.judge().now();
        while !holds(self) {
            assert!(self.judge().now() < began + PATIENCE, "waited in vain until {what}: {:?}", self.cluster.status());
            self.turn();
        }
        tracing::info!("after {:?}, {what}", self.judge().now() - began);
        self.judge().now() - began
    }

    #[track_caller]
    pub fn await_status(&mut self, what: &str, holds: impl Fn(&Status) -> bool) -> Duration {
        self.wait_until(what, |job| job.cluster.status().is_some_and(|status| holds(&status)))
    }

    /// Waits until the running nodes are the team, all have synced what they hold, and all voters are among them.
    #[track_caller]
    pub fn await_whole_team(&mut self) -> Duration {
        let took = self.wait_until("the team is whole", |job| {
            let Some(status) = job.cluster.status() else { return false };
            let is_at_work =
                |node: Port| job.cluster.place_of(node).is_some_and(|it| it.0 == status.epoch && it.2 != Phase::START);
            let is_as_it_should = |node| {
                if job.cluster.is_running(node) { is_at_work(node) } else { status.nodes[node].role == Role::Absent }
            };
            status.epoch > 0
                && status.is_raft_group_whole
                && status.pause.is_none()
                && (0..status.nodes.len()).all(is_as_it_should)
        });
        // Second replicas are restored at the start of an epoch.
        self.wait(seconds(1));
        took
    }

    /// It does not wait for the client's answer, which may come only when the job is over.
    #[track_caller]
    pub fn close_and_end_ingest(&mut self) {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, judge| clients::close(client, judge, 0));
        let is_past = |phase| phase != Phase::START && phase != Phase::INGEST;
        let running = Vec::from_iter(self.nodes().filter(|&node| self.is_running(node)));
        self.wait_until("all have the reads", |job| running.iter().all(|&it| job.phase_of(it).is_some_and(is_past)));
        self.cluster.kill(port);
        self.exits.remove(&port);
        self.is_closed = true;
    }

    #[track_caller]
    pub fn await_exit(&mut self, port: Port) -> Result<(), String> {
        self.wait_until(&format!("process {port} exits"), |job| job.exits.contains_key(&port));
        self.exits.remove(&port).unwrap()
    }

    #[track_caller]
    pub fn status(&self) -> Status {
        self.cluster.status().expect("there is a leader")
    }

    /// What a leader among these nodes says.
    pub fn status_at(&self, nodes: &[Port]) -> Option<Status> {
        self.cluster.statuses().find(|status| nodes.contains(&status.leader))
    }

    pub fn is_paused_saying(&self, words: &str) -> bool {
        self.cluster.status().and_then(|status| status.pause).is_some_and(|pause| pause.reason.contains(words))
    }

    pub fn members(&self) -> Vec<Port> {
        Self::members_of(&self.status())
    }

    pub fn members_of(status: &Status) -> Vec<Port> {
        status.nodes.iter().filter(|node| node.role == Role::Member).map(|node| node.node).collect()
    }

    /// The latest epoch in which a node has begun its work, if it has.
    pub fn epoch_at_work(&self, node: Port) -> Option<u64> {
        self.cluster.place_of(node).filter(|place| place.2 != Phase::START).map(|place| place.0)
    }

    /// The units of work that the running nodes have done in each phase of this epoch.
    pub fn work_in(&self, epoch: u64) -> BTreeMap<String, usize> {
        self.cluster.work_in(epoch)
    }

    pub fn knows_of_success(&self, node: Port) -> bool {
        self.cluster.knows_of_success(node)
    }

    /// Whether a process of this node has left a record of a job's end.
    pub fn has_left_record(&self, node: Port) -> bool {
        self.cluster.records.get(&node).is_some_and(|jobs| !jobs.is_empty())
    }

    pub fn phase_of(&self, node: Port) -> Option<Phase> {
        self.cluster.place_of(node).map(|place| place.2)
    }

    /// The nodes that take themselves to lead at this moment.
    pub fn leaders(&self) -> Vec<Port> {
        self.cluster.statuses().map(|status| status.leader).collect()
    }

    /// How often the leader has changed, counting the first.
    pub fn leaders_seen(&self) -> usize {
        self.leaders.len()
    }

    /// Closes the stream, and gives the status with which the job ends and the time that it took from now. Where links
    /// can congest, it also gets a quarter more than the time that the fullest of them needs for its bytes.
    pub fn assemble(&mut self) -> (Status, Duration) {
        let began = self.judge().now();
        if !self.is_closed {
            self.save_rest();
            self.close();
        }
        while !self.is_over() {
            let limit = PATIENCE + self.network().least_time() * 5 / 4;
            assert!(self.judge().now() < began + limit, "it does not end: {:?}", self.cluster.status());
            self.turn();
        }
        (self.status(), self.judge().now() - began)
    }

    pub fn is_over(&self) -> bool {
        self.cluster.status().is_some_and(|status| status.published || status.outcome.is_some())
    }

    pub fn is_running(&self, node: Port) -> bool {
        self.cluster.is_running(node)
    }

    /// Lets the nodes that are started from now on go by the records of finished jobs.
    pub fn begin_next_job(&mut self, nodes: impl IntoIterator<Item = Port>) {
        self.cluster.earlier_records = self.cluster.records.clone();
        self.start(nodes);
    }

    /// Does what a command does after its success, and takes the contigs away, so that the next job can begin.
    pub fn clear_away(&mut self, succeeded: &[Port]) {
        assert!(self.judge().check_output(), "promise 5: success without an output");
        succeeded.iter().for_each(|&node| self.replace_disk(node, Disk::default()));
        for out in self.judge().workload.outs() {
            std::fs::remove_dir_all(&out).and_then(|()| std::fs::create_dir(&out)).unwrap();
        }
        (self.saved, self.is_closed) = (0, false);
    }

    /// Waits for a node that is still running. If it has succeeded and needs no record of that, its command deletes its folder.
    pub fn await_end_of_command(&mut self, node: Port) {
        let exit = if self.is_running(node) { Some(self.await_exit(node)) } else { self.exits.remove(&node) };
        if exit == Some(Ok(())) && self.cluster.records.get(&node).is_none_or(Vec::is_empty) {
            self.replace_disk(node, Disk::default());
        }
    }

    /// Ends the script without assembling anything, for a job that has too many nodes to simulate to its end.
    pub fn abandon(self) -> Self {
        assert!(self.exits.is_empty(), "{:?}", self.exits);
        Self { is_abandoned: true, ..self }
    }

    /// Submits what is left of the stream, and demands the right contigs. No node may have failed.
    pub fn finish(mut self) {
        if self.is_abandoned {
            return;
        }
        if !self.is_closed {
            self.save_rest();
            self.close();
        }
        self.wait_until("a node exits", |job| !job.exits.is_empty());
        assert!(self.exits.values().all(Result::is_ok), "{:?}", self.exits);
        assert!(self.judge().check_output(), "promise 5: success without an output");
    }
}
