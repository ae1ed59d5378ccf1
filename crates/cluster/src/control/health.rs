//! Measures how quickly this node's disk and network respond, so that the leader can recognize a sick host.
//!
//! Once a second, the node syncs one byte to its disk, and times the slowest of several round trips to another host. One
//! carries a large block, which is slow on a thin link. The others are tiny, which shows loss: TCP repairs a loss within
//! a large block at once, but notices that a lone packet is lost only after 200 ms. The node goes round a few
//! other hosts, and reports the time that all but one of its last few probes exceeded. So one slow partner, or one
//! stall, does not make it look sick. A job on a single host has nothing to compare, and does not probe.
//! With two hosts, a slow link could be the fault of either, so only the disk is probed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::config::{Config, host_part};
use crate::platform::Platform;
use crate::protocol::Request;
use crate::protocol::messages::{Health, JobUpdate, View};
use crate::rpc::RpcClient;

/// The time between probes, which is also the most that a sync or a round trip counts for.
const INTERVAL: Duration = Duration::from_secs(1);
const PROBES_REMEMBERED: usize = 5;
const MOST_PARTNERS: usize = 4;
/// A link of 20 Mbit/s takes 0.4 s to echo this much, and one of 1 Gbit/s takes 8 ms.
const MOST_ECHO_BYTES: usize = 512 << 10;
/// Where a fifth of all packets are lost, one of so many pings nearly always is.
const PINGS: usize = 12;
const PROBE_FILE: &str = "disk-probe";

/// The results of the latest probes, oldest first.
#[derive(Default)]
pub(crate) struct HealthMonitor(Mutex<VecDeque<Health>>);

impl HealthMonitor {
    pub fn health(&self) -> Health {
        let probes = self.0.lock();
        let second_quickest = |time: fn(&Health) -> Duration| {
            let mut times: Vec<_> = probes.iter().map(time).collect();
            times.resize(PROBES_REMEMBERED, Duration::ZERO);
            times.sort_unstable();
            times[1]
        };
        Health { disk: second_quickest(|it| it.disk), network: second_quickest(|it| it.network) }
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>, config: Arc<Config>, platform: Platform, updates: watch::Receiver<JobUpdate>) {
        // The probes have connections of their own, so that heartbeats do not queue behind them.
        let rpc = RpcClient::new(platform.network.clone(), &config.spec.peers);
        let echo = Request::Echo(Bytes::from(vec![0; MOST_ECHO_BYTES.min(config.send_budget / 8)]));
        // A sync that hangs is waited for again in the next round, so that threads do not pile up behind it.
        let mut sync: Option<BoxFuture<()>> = None;
        let mut next = Instant::now();
        for round in 0.. {
            sleep_until(next + INTERVAL).await;
            next = Instant::now();
            // A supplier is known to be sick, and needs all of its link for its reads.
            let view = updates.borrow().view.clone();
            if !view.spans_hosts || view.suppliers.contains(&config.node) {
                continue;
            }
            let partners = partners(&config, &view);
            let disk = async {
                if timeout(INTERVAL, sync.get_or_insert_with(|| sync_one_byte(&platform))).await.is_ok() {
                    sync = None;
                }
                next.elapsed()
            };
            // A probe that fails at once counts as quick. Failures are reported by the work that meets them.
            let network = async {
                let Some(&partner) = partners.get(round % partners.len().max(1)) else { return Duration::ZERO };
                let mut slowest = Duration::ZERO;
                for request in
                    [&echo].into_iter().chain([&Request::Ping; PINGS]).take_while(|_| next.elapsed() < INTERVAL / 2)
                {
                    let began = Instant::now();
                    let _ = rpc.call_within(INTERVAL, partner, request).await;
                    slowest = slowest.max(began.elapsed());
                }
                slowest
            };
            let (disk, network) = tokio::join!(biased; disk, network);
            let mut probes = self.0.lock();
            probes.push_back(Health { disk: disk.min(INTERVAL), network: network.min(INTERVAL) });
            if probes.len() > PROBES_REMEMBERED {
                probes.pop_front();
            }
        }
    }
}

fn sync_one_byte(platform: &Platform) -> BoxFuture<'static, ()> {
    let disk = platform.disk.clone();
    let sync = move || drop(disk.open(PROBE_FILE).and_then(|file| file.write_at(0, &[0]).and_then(|()| file.sync())));
    platform.scheduler.offload(sync).boxed()
}

/// Members of the team that are on other hosts, spread evenly round the ring of nodes from this one.
fn partners(config: &Config, view: &View) -> Vec<usize> {
    let peers = &config.spec.peers;
    let mut others = view.members(peers.len());
    others.retain(|&node| !view.suppliers.contains(&node) && host_part(&peers[node]) != host_part(&peers[config.node]));
    if others.iter().all(|&node| host_part(&peers[node]) == host_part(&peers[others[0]])) {
        return Vec::new();
    }
    let (first, count) = (others.partition_point(|&node| node < config.node), others.len().min(MOST_PARTNERS));
    (0..count).map(|turn| others[(first + turn * others.len() / count) % others.len()]).collect()
}
