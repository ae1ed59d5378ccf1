//! The leader's upkeep of the membership.
//!
//! Each round works out the voters it wants from scratch and takes one step towards them, so it does not matter where
//! an earlier leader stopped, or whether a recruit dies half way. A recruit is a learner until it has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::ChangeMembers;
use tokio::time::{Instant, sleep};

use crate::link::{Contact, Network};
use crate::member::{Chamber, Member};
use crate::roster::{self, Prospect};
use crate::types::{Membership, Metrics, SeatId};
use crate::{Candidate, Config, Ledger};

/// A member that is no candidate is lost after this much silence. A new leader's candidates may be incomplete.
const SILENCE_MAX: Duration = Duration::from_millis(500);
/// How long a node that could not take a seat is passed over.
const SHUN: Duration = Duration::from_secs(5);
const ROUND_PAUSE: Duration = Duration::from_millis(50);

/// Recruits whenever `member` leads.
pub(crate) async fn keep_members<L: Ledger>(member: &Member<L>) -> Infallible {
    let bulletin = &member.chamber.bulletin;
    let mut standing = bulletin.watch();
    loop {
        match bulletin.leading() {
            Some((id, term)) if id == member.id => tokio::select! {
                biased;
                () = member.until_out_of_office(term) => {}
                never = recruit(member) => match never {},
            },
            _ => standing.changed().await.expect("the member keeps the bulletin"),
        }
    }
}

async fn recruit<L: Ledger>(member: &Member<L>) -> Infallible {
    let Chamber { config, candidates, .. } = &*member.chamber;
    let recruiter = Recruiter { id: member.id, config, network: &member.network, since: Instant::now() };
    loop {
        let candidates = candidates.borrow().clone();
        if let Some(change) = recruiter.next_change(&member.metrics(), &candidates).await {
            tracing::debug!(?change, "changing the council");
            let _tried_again_next_round = member.raft.change_membership(change, false).await;
        }
        sleep(ROUND_PAUSE).await;
    }
}

/// The recruiting of one term.
struct Recruiter<'a> {
    id: SeatId,
    config: &'a Config,
    network: &'a Network,
    since: Instant,
}

impl Recruiter<'_> {
    /// The next change to the membership, if one is due. Seats that it adds have been created.
    async fn next_change(&self, metrics: &Metrics, candidates: &[Candidate]) -> Option<ChangeMembers<SeatId, ()>> {
        let membership = metrics.membership_config.membership();
        let voters = membership.get_joint_config();
        let wanted = self.wanted(membership, candidates).or_else(|| voters.last().cloned())?;

        let missing = wanted.iter().filter(|id| membership.get_node(id).is_none());
        let offers =
            join_all(missing.map(|&id| async move { self.network.recruit(id).await.then_some((id, ())) })).await;
        if !offers.is_empty() {
            let seated: BTreeMap<_, _> = offers.into_iter().flatten().collect();
            return (!seated.is_empty()).then_some(ChangeMembers::AddNodes(seated));
        }
        if *voters != [wanted.clone()] {
            let matched = metrics.replication.as_ref()?;
            let has_caught_up = |id| matched.get(&id).is_some_and(|last| last >= metrics.membership_config.log_id());
            let ready = membership.non_write_voter_ids().filter(|id| wanted.contains(id)).all(has_caught_up);
            return ready.then_some(ChangeMembers::ReplaceAllVoters(wanted));
        }
        let idle: BTreeSet<_> = membership.non_write_voter_ids().collect();
        (!idle.is_empty()).then_some(ChangeMembers::RemoveNodes(idle))
    }

    fn wanted(&self, membership: &Membership, candidates: &[Candidate]) -> Option<BTreeSet<SeatId>> {
        let hosts: BTreeMap<_, _> = candidates.iter().map(|candidate| (candidate.rank, candidate.host)).collect();
        let is_working = |id: &SeatId| *id == self.id || self.is_working(*id, hosts.contains_key(&id.rank));
        let is_sound = membership.voter_ids().all(|id| is_working(&id));
        if hosts.is_empty() || is_sound && membership.voter_ids().any(|id| !hosts.contains_key(&id.rank)) {
            // The spread over hosts cannot be judged yet. Dropping seeds that are merely late could leave one host a majority.
            return None;
        }
        let latest_voters = membership.get_joint_config().iter().rev().flatten().copied();
        let members =
            [self.id].into_iter().chain(latest_voters).chain(membership.non_write_voter_ids()).filter(is_working);

        let bench = roster::bench(self.config);
        let mut recruits: Vec<_> =
            candidates.iter().map(|node| SeatId::recruited(node.rank, node.incarnation)).collect();
        recruits.retain(|&id| !matches!(self.network.contact(id), Some(Contact::Gone(time)) if time.elapsed() < SHUN));
        recruits.retain(|id| membership.get_node(id).is_none());
        recruits.sort_by_key(|id| (!bench.contains(&id.rank), id.rank));

        let mut ranks = BTreeSet::new();
        let prospects = members.chain(recruits).filter(|id| ranks.insert(id.rank));
        let prospects: Vec<_> = prospects.map(|id| Prospect { id, host: hosts.get(&id.rank).copied() }).collect();
        roster::choose(&prospects, self.config.seeds.len())
    }

    fn is_working(&self, id: SeatId, is_candidate: bool) -> bool {
        match self.network.contact(id) {
            Some(Contact::Gone(time)) if time >= self.since => false,
            Some(Contact::Heard(time)) if time >= self.since => is_candidate || time.elapsed() < SILENCE_MAX,
            _ => is_candidate || self.since.elapsed() < SILENCE_MAX,
        }
    }
}
