//! Holds all that a member has in one epoch, and hands each step of the program the parts that it needs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use thresh_assembly::{Checkpoints, Context, Node, Tuning};
use thresh_exchange::{Result, Team};

use super::checkpoints::DiskCheckpoints;
use super::context::{JobUpdates, Member, Phases};
use super::ingest::{Ingest, Reads, StreamBindings};
use super::node_context::NodeContext;
use super::publish::{OutFolder, Publisher, Recorder};
use super::reads::SavedReads;
use super::sharing::Partners;
use crate::control::progress::Reporter;
use crate::protocol::view::View;
use crate::spec::Location;
use crate::store::replicator::{Replicator, Turns};

pub(crate) struct EpochContext {
    pub(super) node: Arc<NodeContext>,
    pub member: Member,
    pub(super) updates: JobUpdates,
    pub(super) reporter: Reporter,
    replicator: Arc<Replicator>,
}

impl EpochContext {
    /// The whole team must call this.
    pub fn new(node: Arc<NodeContext>, team: Arc<Team>, view: View, reporter: Reporter) -> Result<Self> {
        node.observe_steps(&team, &view);
        team.keep_frames()?;
        let updates = JobUpdates(node.job_update.clone());
        let member = Member::new(&node.config, team, (view, &updates), &node.store, node.attempts.load(Relaxed))?;
        let [caller, prober] = [(); 2].map(|()| node.rpc.unconnected());
        let replicator = Arc::new(Replicator {
            caller,
            prober,
            link_timeout: member.view.link_timeout,
            epoch: member.view.epoch,
            members: member.nodes.clone(),
            placement_for_clients: member.placement_for_clients(),
            copies: member.copies,
            turns: Turns::default(),
            traffic: node.traffic.clone(),
            disk_timeout: member.view.disk_timeout(),
        });
        Ok(Self { updates, node, member, reporter, replicator })
    }

    /// See [`Ingest::share_bindings`].
    pub fn share_bindings(&self) -> Result<StreamBindings> {
        self.ingest().share_bindings()
    }

    pub(super) fn phases(&self) -> Phases<'_> {
        let Self { node, member, reporter, .. } = self;
        Phases { member, reporter, run_stats: &node.run_stats, network: &*node.network }
    }

    pub(super) fn ingest(&self) -> Ingest<'_> {
        let Self { node, member, updates, reporter, replicator } = self;
        let NodeContext { config, store, manifest, submit_handler, observer, .. } = &**node;
        Ingest {
            member,
            config,
            updates,
            store,
            manifest,
            replicator,
            submit_handler,
            reporter,
            observer: &**observer,
            scheduler: &node.scheduler,
            disk: &node.disk,
            stamper: node.stamper,
            compared_files: &node.compared_files,
        }
    }

    /// From now on the team's members take over tasks from each other.
    pub(super) fn saved_reads<'a>(&'a self, reads: &'a Reads) -> SavedReads<'a> {
        let Self { node, member, replicator, .. } = self;
        let least_batches = node.config.spec.work_stealing_from;
        let partners = Partners::new(member, replicator.clone(), node.backlog.clone(), reads, least_batches);
        member.team.set_broker(Arc::new(partners));
        SavedReads::new(reads, &node.store)
    }

    /// The whole team must call this.
    pub(super) fn open_checkpoints(&self) -> Result<DiskCheckpoints<'_>> {
        let NodeContext { disk, scheduler, incoming_copies, .. } = &*self.node;
        DiskCheckpoints::open(&self.member, disk, scheduler, incoming_copies, &self.replicator)
    }

    /// What the stages of the `assembly` crate are given.
    pub(super) fn for_stages<'a>(
        &'a self,
        reads: &'a SavedReads,
        checkpoints: &'a dyn Checkpoints,
        progress: &'a Phases,
    ) -> Context<'a> {
        let (config, spec, reads) = (&self.node.config, &self.node.config.spec, reads.for_stages());
        Context {
            team: &self.member.team,
            options: &spec.options,
            withheld: None,
            checkpoints,
            progress,
            node: Node {
                ids: &self.member.nodes,
                spans_hosts: Location::span_hosts(&self.member.locations),
                memory: config.memory,
                workload: config.workload(reads.summary.bases),
            },
            tuning: Tuning {
                group_shards: spec.group_shards,
                regroups: spec.regroups,
                balance_from_batches: spec.work_stealing_from,
                follows_another_team: self.member.follows_another_team,
                is_under_churn: self.member.is_under_churn,
            },
            reads,
        }
    }

    pub(super) fn publisher(&self) -> Publisher<'_> {
        let (Self { node, member, updates, reporter, .. }, phases) = (self, self.phases());
        let NodeContext { config, store, pool, leader_messages, scheduler, publication, .. } = &**node;
        let out = OutFolder {
            member,
            config,
            updates,
            reporter,
            first_state: node.first_out.get().copied(),
            has_stand_ins: false,
        };
        let recorder = Recorder { member, config, updates, phases, store, pool, leader_messages };
        Publisher { out, phases, recorder, scheduler, store, publication, turns: 0.into() }
    }
}
