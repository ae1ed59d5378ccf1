//! What the coordinator tells nodes, clients and Raft.

use std::collections::BTreeSet;

use super::admission::refusal;
use super::roster::{Follower, early_losses};
use super::{Coordinator, succession};
use crate::control::raft::voters;
use crate::protocol::Response;
use crate::protocol::copies::Redundancy;
use crate::protocol::job_state::{JobState, Outcome, Stop};
use crate::protocol::messages::{Handover, JobUpdate, Phase};
use crate::protocol::raft::VoterId;
use crate::protocol::status::{NodeStatus, Role, Status};
use crate::protocol::view::epoch_counter;
use crate::source::{SourceChecksum, SourceId, hash_of, list_numbers};

impl Coordinator {
    pub fn state(&self) -> &JobState {
        &self.roster.state
    }

    pub fn handover(&self) -> Handover {
        Handover { debtor: self.holdups.debtor(), trouble: self.deadline.trouble(self.roster.now) }
    }

    /// Gives [`JobUpdate::leaders_inputs`] for this node.
    pub fn own_inputs_for(&self, node: usize) -> Option<u64> {
        early_losses::leaders_inputs(&self.roster, node)
    }

    pub fn unheard_nodes(&self) -> Vec<usize> {
        self.roster.unheard_nodes()
    }

    /// Whether this process is a member of the team, or `None` if it must not be sent a job update. One that is about to
    /// be refused must not take in the manifest.
    pub fn admission(&self, node: usize, incarnation: u64) -> Option<bool> {
        let is_welcome = self.roster.knows(node, incarnation) && refusal(&self.roster, &self.adoption, node).is_none();
        is_welcome.then(|| self.roster.is_admitted(node))
    }

    /// How a client may end the job now, if at all. One that serves lookups ends without its contigs only if it is waiting for something.
    pub fn may_stop(&self) -> Option<Stop> {
        let awaits_reads =
            !self.roster.open_streams().is_empty() || !self.roster.manifest().arguments.awaited_pipes.is_empty();
        let is_waiting = awaits_reads || self.deadline.pause(&self.roster).is_some();
        if self.roster.is_published() {
            Some(Stop::WithContigs)
        } else {
            (!self.roster.config.spec.serve || is_waiting).then_some(Stop::WithoutContigs)
        }
    }

    /// What a client that has stopped the job is told, once that is settled.
    pub fn verdict_on_stop(&self) -> Option<Response> {
        let wait = if self.deadline.is_advancing(&self.roster) { Response::Advancing } else { Response::Later };
        match self.stop {
            None => return Some(wait("the contigs are not published yet".to_owned())),
            Some((_, true)) => return Some(Response::Done),
            Some((_, false)) => {}
        }
        let replaced = succession::unconfirmed_replacements(&self.roster, self.roster.manifest());
        let is_unaware = |node: &usize| {
            replaced.contains(node)
                || succession::may_predecessor_go_on(&self.roster, *node)
                || self.roster.followers.get(node).is_none_or(|it| !it.knows_of_stop)
        };
        let unaware = list_numbers((0..self.roster.nodes()).filter(is_unaware).map(|node| node as u64));
        self.roster.state.outcome.is_some().then(|| {
            Response::Refused(format!(
                "the job has ended here, but nodes {unaware} may not have heard of that, and may be going on; \
                 see that they are not running, or stop the job on one of their hosts too"
            ))
        })
    }

    /// What a client that has closed a stream is told, once that is settled.
    pub fn verdict_on_closing(&self, id: SourceId, checksum: SourceChecksum) -> Option<Response> {
        match self.roster.manifest().source(id) {
            None if self.roster.manifest().job == 0 => Some(Response::Later("the job has not begun".to_owned())),
            None => Some(Response::Refused("the job has no such stream".to_owned())),
            Some(source) if source.closed? == checksum => {
                (self.are_closings_saved() && !self.is_settling()).then_some(Response::Done)
            }
            Some(source) => Some(Response::Refused(format!("{source} was closed with other reads than these"))),
        }
    }

    /// Whether the last stream has been closed, and a member has yet to hear that it needs no majority any more. The client
    /// waits for that, so that any survivors can finish the job once it has its answer.
    fn is_settling(&self) -> bool {
        let roster = &self.roster;
        let is_unaware = |(&node, it): (&usize, &Follower)| {
            roster.stays(node) && it.report.job.is_some() && !it.report.are_reads_settled
        };
        roster.state.outcome.is_none()
            && !roster.manifest().has_open_stream()
            && roster.followers.iter().any(is_unaware)
    }

    /// Whether this job is known not to have been stopped. A member that is lost, or that a new leader has yet to hear, may have
    /// gone on elsewhere and been stopped there.
    pub fn is_serving(&self, job: u64) -> bool {
        let (roster, state) = (&self.roster, &self.roster.state);
        let is_here = |node| roster.followers.contains_key(node) && !roster.lost.contains(node);
        let is_alone = roster.members.iter().all(is_here) && !succession::is_in_doubt(roster, &state.manifest);
        state.manifest.job == job && state.stop.is_none() && state.outcome.is_none() && is_alone
    }

    /// Who should be the voters, given who are. Members of the team are preferred, since they all reach each other.
    ///
    /// It is `None` while some nodes may simply not have found this leader yet.
    pub fn wanted_voters(&self, present: &BTreeSet<VoterId>) -> Option<BTreeSet<VoterId>> {
        let roster = &self.roster;
        let is_settled = if roster.members.is_empty() {
            !self.adoption.is_gathering(roster)
        } else {
            roster.members.iter().all(|node| roster.is_accounted_for(node))
        };
        if !is_settled || !roster.knows(roster.config.node, roster.config.incarnation) || roster.state.outcome.is_some()
        {
            return None;
        }
        let candidates = roster
            .followers
            .iter()
            .filter(|&(&node, it)| !it.report.is_leaving || node == roster.config.node)
            .map(|(&node, it)| (VoterId { node, incarnation: it.incarnation }, &it.hello.location));
        let mut candidates: Vec<_> = candidates.collect();
        candidates.sort_by_key(|(id, _)| {
            (id.node != roster.config.node, !roster.members.contains(&id.node), !present.contains(id))
        });
        // Two voters are less safe than three of which one is missing, since that one may be back.
        Some(voters::choose(&candidates).unwrap_or_else(|| present.clone()))
    }

    /// The voter that should lead instead, if this node has been left out of the team for being sick or cut off, or is leaving.
    pub fn successor(&self, voters: &BTreeSet<VoterId>) -> Option<VoterId> {
        let roster = &self.roster;
        let own = roster.config.node;
        let is_unfit =
            self.quarantine.times(own) > 0 || roster.followers.get(&own).is_some_and(|it| it.report.is_leaving);
        let is_left_out = !roster.members.contains(&own) && is_unfit && roster.state.outcome.is_none();
        let is_suitable = |id: &&VoterId| {
            roster.knows(id.node, id.incarnation)
                && roster.report_of(id.node).is_some_and(|it| !it.is_leaving)
                && self.links.cut_off_from(own).all(|it| it != id.node)
        };
        voters.iter().filter(|_| is_left_out).find(is_suitable).copied()
    }

    /// Whether this node should leave the group, so that another can be founded.
    ///
    /// That is so if it must give way, or if so many voters have been restarted that it can never commit again.
    pub fn is_group_useless(&self, voters: &BTreeSet<VoterId>) -> bool {
        let roster = &self.roster;
        let is_replaced =
            |id: &&VoterId| roster.followers.get(&id.node).is_some_and(|it| it.incarnation != id.incarnation);
        let has_lost_quorum = 2 * voters.iter().filter(is_replaced).count() >= voters.len();
        roster.state.outcome.is_none() && has_lost_quorum || self.adoption.has_rival(roster)
    }

    /// Whether the closings of streams are as safe as a batch is: synced on two nodes, on two hosts if the job has two.
    /// Most of the team must have them too, so that any later team does.
    pub fn are_closings_saved(&self) -> bool {
        let roster = &self.roster;
        let version = Some(roster.manifest().sources_version());
        let holds = |it: &&Follower| it.report.synced_manifest == version;
        let holders = || roster.followers.values().filter(holds);
        let hosts: BTreeSet<_> = holders().map(|it| &it.hello.location.host).collect();
        matches!(roster.state.outcome, Some(Outcome::Published(_)))
            || holders().count() >= roster.config.spec.copies()
                && hosts.len() > usize::from(roster.manifest().view.spans_hosts())
                && succession::are_most(roster, roster.manifest(), |node| {
                    let holder = roster.followers.get(&node).filter(holds);
                    holder.is_some_and(|it| roster.replacement_of(node, it.incarnation, &it.report).is_none())
                })
    }

    /// What every node is told.
    pub fn job_update(&self, voters: Vec<usize>) -> JobUpdate {
        let roster = &self.roster;
        let (manifest, state) = (roster.manifest(), &roster.state);
        let sources_version = manifest.sources_version();
        let content =
            (manifest.view.epoch, sources_version, &voters, state.stop, &state.outcome, self.are_reads_settled);
        JobUpdate {
            version: hash_of(&(roster.config.incarnation, content)) & !1 | u64::from(state.stop.is_some()),
            job: manifest.job,
            finished_jobs: self.adoption.finished_jobs(),
            leader: roster.config.node,
            voters,
            view: manifest.view.clone(),
            unheard: manifest.view.absent.iter().copied().filter(|it| !roster.followers.contains_key(it)).collect(),
            sources_version,
            are_reads_settled: self.are_reads_settled,
            sources: Some(manifest.sources.clone()),
            arguments: Some(manifest.arguments.clone()),
            faults: manifest.faults.clone(),
            stop: state.stop,
            outcome: state.outcome.clone(),
            ..JobUpdate::default()
        }
    }

    pub fn status(&self, voters: &BTreeSet<VoterId>, are_voters_settled: bool) -> Status {
        let roster = &self.roster;
        let manifest = roster.manifest();
        let epoch = epoch_counter(manifest.view.epoch);
        let place_of = |&node| roster.report_of(node).map_or((0, 0, Phase::START), |it| (it.position, it.k, it.phase));
        let (_, k, phase) = roster.members.iter().map(place_of).min_by_key(|place| place.0).unwrap_or_default();
        let in_phase =
            || roster.reports().map(|(_, report)| report).filter(|report| (report.k, report.phase) == (k, phase));
        let node_status = |node| {
            let follower = roster.followers.get(&node);
            // Until the first team has formed, its processes could still join another job.
            let is_forming = epoch == 1 && follower.is_some_and(|it| it.report.job.is_none());
            let is_member = roster.stays(node) && !is_forming;
            let other_role =
                if follower.is_some_and(|it| !it.report.is_leaving) { Role::Standby } else { Role::Absent };
            NodeStatus {
                node,
                host: follower.map(|follower| follower.hello.location.host.clone()),
                role: if is_member { Role::Member } else { other_role },
                phase: roster.report_of(node).map(|report| report.phase),
            }
        };
        let wanted = Redundancy::of_job(&roster.config.spec, &manifest.view, &manifest.arguments.processes);
        Status {
            epoch,
            leader: roster.config.node,
            voters: voters.iter().map(|id| id.node).collect(),
            is_raft_group_whole: are_voters_settled
                && voters.iter().all(|id| roster.knows(id.node, id.incarnation))
                && self.wanted_voters(voters).as_ref() == Some(voters),
            course: in_phase().next().map(|report| report.course.clone()).unwrap_or_default(),
            phase,
            k,
            done: in_phase().map(|report| report.done).sum(),
            total: in_phase().map(|report| report.total).sum(),
            batch_size: manifest.sources.first().map_or(0, |source| source.declared.batch_size),
            saved: roster.lost.is_empty()
                && !roster.redundancy_of_team().is_short_of(wanted)
                && roster.members.iter().all(|&node| {
                    roster.report_of(node).is_some_and(|it| it.is_saved) && roster.complaint_of(node).is_none()
                }),
            published: roster.is_published(),
            open_streams: roster.open_streams(),
            waiting_for: self.holdups.awaited(manifest.view.link_timeout),
            pause: self.deadline.pause(roster),
            outcome: roster.state.outcome.clone(),
            nodes: (0..roster.nodes()).map(node_status).collect(),
            faults: manifest.faults.clone(),
        }
    }
}
