//! Processes of other jobs at this job's ports: those that are left over from the last, and those that a fault brings.
//!
//! They run like any other, but the world does not look at them, and a port's own process waits until they are gone.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::{Cluster, Window};
use crate::disk::Disk;
use crate::entropy::{millis, one_in};
use crate::judge::Judge;
use crate::network::Port;
use crate::process::Process;

pub struct Stranger {
    process: Process,
    window: Arc<Mutex<Window>>,
    /// When it is killed, unless it has exited.
    until: Duration,
    /// Its disk, if it is a node of an earlier job of the same name. It leaves that to this job, with any record.
    disk: Option<Disk>,
}

impl Cluster {
    /// Starts a node with another name or another option, which has a disk, an OUT and a judge of its own.
    pub fn intrude(&mut self, port: Port) {
        let mut config = self.judge.workload.config(port);
        // Clients know no options, so those must not be all that tells a whole job from theirs.
        match one_in(2) || config.spec.peers.len() == 1 {
            true => config.spec.job_name = Some("stranger".to_owned()),
            false => config.spec.options.min_contig_len += 1 + port,
        }
        config.out = format!("out-{}", config.incarnation).into();
        std::fs::create_dir(&config.out).unwrap();
        let (window, judge) = (Arc::<Mutex<Window>>::default(), Arc::new(Judge::new(self.judge.workload.clone())));
        let process = Process::start(self.judge.now(), self.node(judge, config, Disk::default(), window.clone()));
        self.network.lock().unpowered.remove(&port);
        self.strangers.insert(port, Stranger { process, window, until: Duration::MAX, disk: None });
    }

    pub fn has_stranger(&self, port: Port) -> bool {
        self.strangers.contains_key(&port)
    }

    /// Goes on to the next job, at the same addresses. The processes that are still running get some time to end.
    ///
    /// Under another name, the nodes' folders are set aside. Under the same, clients are the user's to end.
    pub fn pass_on(mut self, judge: Arc<Judge>) -> Self {
        let (nodes, now) = (judge.workload.nodes(), self.judge.now());
        let has_same_name = judge.workload.spec.job_name == self.judge.workload.spec.job_name;
        let ports = self.strangers.keys().copied().chain((nodes..self.roles.len()).filter(|_| has_same_name));
        Vec::from_iter(ports).into_iter().for_each(|port| self.kill(port));
        judge.set_time(now);
        let mut next = Self { network: self.network, ..Self::new(judge) };
        next.pauses[..nodes].copy_from_slice(&self.pauses[..nodes]);
        next.clients_know_out = has_same_name;
        for (port, (process, window)) in self.running {
            let disk = has_same_name.then(|| self.judge.disk(port));
            next.strangers.insert(port, Stranger { process, window, until: now + millis(0..=25_000), disk });
        }
        for port in (0..nodes).filter(|_| has_same_name) {
            next.earlier_records.insert(port, self.earlier_records.remove(&port).unwrap_or_default());
            let record = self.records.remove(&port).unwrap_or_default();
            match next.has_stranger(port) {
                true => next.earlier_records.entry(port).or_default().extend(record),
                false => next.inherit(port, &self.judge.disk(port), record, self.succeeded.contains(&port)),
            }
        }
        next
    }

    /// Does what a command does with its state folder as it ends.
    fn inherit(&mut self, port: Port, disk: &Disk, record: Vec<u64>, has_succeeded: bool) {
        let records = self.earlier_records.entry(port).or_default();
        if has_succeeded && record.is_empty() {
            records.clear();
        }
        records.extend(record);
        if !has_succeeded {
            self.judge.inherit(port, disk.durable());
        }
    }

    pub(super) fn run_strangers(&mut self, from: Duration, until: Duration) {
        let mut ended = Vec::new();
        for (&port, stranger) in &mut self.strangers {
            if self.pauses.get(port).is_none_or(|&pauses| pauses == 0) {
                tracing::error_span!("stranger", port).in_scope(|| stranger.process.run(from, until));
            }
            ended.extend((stranger.window.lock().exit.is_some() || until > stranger.until).then_some(port));
        }
        ended.into_iter().for_each(|port| self.kill(port));
    }

    pub(super) fn forget_stranger(&mut self, port: Port) {
        let Some(Stranger { window, disk, .. }) = self.strangers.remove(&port) else { return };
        let window = window.lock();
        tracing::info!("the stranger at {port} is gone: {:?}", window.exit);
        if let Some(disk) = disk {
            self.inherit(port, &disk, Vec::from_iter(window.record), window.exit == Some(Ok(())));
        }
    }
}
