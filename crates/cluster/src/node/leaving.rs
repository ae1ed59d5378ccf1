//! What a node does for its job before its process ends.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

use super::{LINGER, Node};
use crate::control::follower::Follower;
use crate::job::node_context::NodeContext;
use crate::protocol::Request;
use crate::protocol::messages::{LATELY, Phase, Report, State, heartbeat_interval};
use crate::protocol::view::View;
use crate::stopwatch::unless_still;

/// A node that is leaving waits this long to hand over its reads, and longer only while that advances.
const TIME_TO_LEAVE: Duration = Duration::from_secs(10);
/// It waits this long instead if it has heard that a team has lost it meanwhile. Its link is then alive, and may be full of what
/// it has sent to that team.
const TIME_ON_FULL_LINK: Duration = Duration::from_secs(30);
/// On a thin link, batches starve its heartbeats, and each team gives it up before one has arrived. After so many it does without.
const MOST_FRUITLESS_TEAMS: usize = 2;
/// The members that hear of a panic.
const TOLD_OF_PANIC: usize = 8;

impl Node {
    /// Has the team take over whatever only this node has, while [`Node::run`] runs. The process should end once this returns.
    ///
    /// The leader makes the node a supplier for one epoch. Then it gives its place and its vote to others if it can,
    /// since its host may fall silent at any moment. Whatever no team has taken, it gives to any node that stays.
    pub async fn leave(&self) {
        let (Follower { config, progress, contact, job_update, .. }, began) = (&*self.follower, Instant::now());
        progress.ask_to_leave();
        let (mut done, grace) = (None, 8 * heartbeat_interval(config.spec.peers.len()));
        let mut is_awaited = || {
            let (update, contact, report) = (job_update.borrow(), *contact.borrow(), progress.report());
            let View { epoch, absent, suppliers, .. } = &update.view;
            let is_done = suppliers.contains(&config.node) && report.epoch == *epoch && report.has_handed_over;
            let has_heirs = absent.len() + suppliers.len() < config.spec.peers.len();
            let is_fit = |node| !absent.contains(&node) && !suppliers.contains(&node);
            let is_needed =
                update.admitted || update.manifest().is_some_and(|it| report.may_owe_file(config.node, &it, is_fit));
            let has_waited = (is_done || !is_needed) && done.get_or_insert_with(Instant::now).elapsed() > grace;
            (is_needed || update.voters.contains(&config.node)) && !contact.has_ended && has_heirs && !has_waited
        };
        // A team that breaks down as soon as it begins has brought no progress, however often that happens.
        let is_at_work = || {
            let has_begun = |it: Report| it.state == State::Working && it.phase != Phase::START;
            self.context.traffic.calls.is_any_open() || progress.is_advancing() && has_begun(progress.report())
        };
        let losses = || job_update.borrow().faults.iter().filter(|it| it.node == Some(config.node)).count();
        let supplied = || (self.context.traffic.bytes().0, progress.report().batches);
        let (mut deadline, mut was_idle) = (began + TIME_TO_LEAVE, began);
        let ((mut sent, mut saved), mut fruitless_from) = (supplied(), losses());
        let earlier_losses = losses();
        while is_awaited()
            && (Instant::now() < deadline || is_at_work())
            && losses() < fruitless_from + MOST_FRUITLESS_TEAMS
        {
            if !is_at_work() {
                was_idle = Instant::now();
            }
            let (bytes, batches) = supplied();
            if bytes > sent || was_idle.elapsed() > LATELY {
                deadline = Instant::now() + TIME_TO_LEAVE;
            }
            if bytes > sent || batches > saved {
                fruitless_from = losses();
            }
            (sent, saved) = (bytes, saved.max(batches));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let patience = if losses() > earlier_losses { TIME_ON_FULL_LINK } else { TIME_TO_LEAVE };
        let owes_file = |it: &_| progress.report().may_owe_file(config.node, it, |node| node != config.node);
        if self.context.manifest.inspect(owes_file) == Some(true) {
            deadline = deadline.max(Instant::now() + patience);
        }
        self.context.store.take_no_more();
        self.copier.hand_over(self.context.clone(), deadline, patience).await;
        // What a cleaner has deleted since the last look would go with the process.
        let NodeContext { store, manifest, .. } = &*self.context;
        if !contact.borrow().has_ended {
            let _ =
                unless_still(2 * LINGER, || store.activity(), store.restore_folder(manifest.clone().restore())).await;
        }
        self.note_end().await;
    }

    /// Tells the leader that this process ends on purpose, if there is no job yet. Its next command may name other reads, so
    /// none must begin without it. [`Node::run`] must run meanwhile.
    pub async fn withdraw_inputs(&self) {
        let Follower { config, progress, .. } = &*self.follower;
        if config.spec.own_inputs && progress.report().job.is_none() {
            progress.ask_to_leave();
            tokio::time::sleep(2 * heartbeat_interval(config.spec.peers.len())).await;
        }
    }

    /// Tells the first few members that this process has panicked, since any one of them, or the leader, may be the next.
    pub async fn tell_of_panic(&self) {
        let Follower { config, rpc, job_update, .. } = &*self.follower;
        let (members, news) =
            (job_update.borrow().view.members(config.spec.peers.len()), Request::Panicked(config.node));
        join_all(members.into_iter().take(TOLD_OF_PANIC).map(|node| rpc.call(node, &news))).await;
    }

    /// Notes in the node's folder that this process ends, so that the folder may move to any host. Only the first call writes.
    ///
    /// It does nothing under a launcher, which knows by itself that the last run has ended.
    pub async fn note_end(&self) {
        let Follower { config, manifest, .. } = &*self.follower;
        if config.spec.own_inputs {
            let _ = timeout(LINGER, manifest.note_leaving(config.incarnation)).await;
        }
    }
}
