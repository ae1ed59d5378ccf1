//! Keeps a job with streams from becoming two, and from forgetting what it has acknowledged. Nobody speaks for an absent node.
//!
//! Raft cannot see to that, since a new group may be founded while the old one runs on. So a team is formed only if it has
//! a [`majority`](crate::control::majority) of the last one. Of two such teams, some process would be in both, and it
//! takes part in the second only if the leader knew of the first: see [`View::follows`].
//!
//! A member of the present team that has begun its epoch would tell any other leader of that team. So it counts for the earlier
//! ones even if it is left out of the next, and a team that has taken back an unfit node can do without it again.
//! A member that is there only to hand over its reads and leave has no vote at all, so any number of hosts may leave together.
//!
//! All that holds only for a *witness*, a process that remembers all that its node has done since that team: it has worked
//! on the job, is its node's first, or was a member of the latest team that is known to have met. No member begins its work
//! before all have synced the job and its bindings, so the word of one will do for the rest.
//!
//! Any other process cannot know whether its disk is old, or whether its predecessor has helped a team elsewhere to a majority.
//! It counts only if every node is heard, so that there is no elsewhere, or if the user has said that the rest are gone. Nor is a
//! process a witness if a team has had another in its place, since a host that was given up and replaced may live on. For the
//! same reason, hearing a new process in a new place does not show that its node is nowhere else.
//!
//! The rule ends once most of a team have saved the closing of every stream. Every later team then knows how the streams were closed, so two would
//! give the same bytes, as those of a job with only files do. But it holds for the whole life of a job that serves lookups,
//! since one of two teams would answer on after the other had been stopped. If such a job has only two hosts, the one that
//! lacks the majority still assembles and publishes. But its teams are *in doubt*, and answer nothing until every node is heard,
//! or the rule lets another follow them. They are never taken to have met, so that one needs a majority of the team before them too.

use std::collections::{BTreeMap, BTreeSet};

use super::roster::{Follower, Roster, epochs_that_have_met};
use crate::control::majority::Electorate;
use crate::protocol::holdings::have_all_reads;
use crate::protocol::job_state::{JobManifest, Process, Stop};
use crate::protocol::messages::Past;
use crate::protocol::view::{View, all_but};
use crate::source::{hash_of, list_numbers, runs_of};
use crate::spec::FolderBeside;

const UNREAD: &str = "cannot use their state folders, which may hold reads of a stream; repair those disks, or if all \
                      that is there is lost, remove those folders, give those nodes another --state-dir, or name them with --gone";

/// The terms on which some nodes may go on with a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Right {
    Certain,
    /// They may assemble and publish, but answer no lookups.
    InDoubt,
}

/// What keeps them from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lack {
    Majority,
    /// They may not know what the streams are bound to.
    Bindings,
}

/// Which other processes would do harm by going on too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rivals {
    /// Those that a client could give other reads, or leave serving.
    OfClients,
    /// Any, since they may have been started with other reads, or have missed a stop.
    All,
}

/// Says whether these nodes may go on with a job. No job is adopted, no team is formed and no stop is final without this, whoever leads.
pub(super) fn right_to_go_on(
    roster: &Roster,
    manifest: &JobManifest,
    feared: Rivals,
    is_member: impl Fn(usize) -> bool,
) -> Result<Right, Lack> {
    let is_lenient = feared == Rivals::OfClients;
    let right = if is_lenient && !could_split(roster, manifest) || have_no_rival(roster, manifest, &is_member) {
        Right::Certain
    } else if is_lenient && may_go_on_in_doubt(roster, manifest) {
        Right::InDoubt
    } else {
        return Err(Lack::Majority);
    };
    remembers_streams(roster, manifest, is_member).then_some(right).ok_or(Lack::Bindings)
}

/// Whether these nodes are enough for a team. The last one that stays and does not keep failing goes on alone, unless it would
/// have to acknowledge a client's batches.
pub(super) fn are_enough(roster: &Roster, team: &[usize], keeps_failing: impl Fn(usize) -> bool) -> bool {
    let may_be_alone = |last: &usize| {
        let is_of_no_use =
            |(node, it): (&usize, &Follower)| node == last || it.report.is_leaving || keeps_failing(*node);
        let is_known =
            |it: &Follower| roster.stays(*last) || it.report.job.is_some() || unaccounted_for(roster).is_empty();
        roster.followers.get(last).is_some_and(is_known)
            && roster.followers.iter().all(is_of_no_use)
            && !roster.manifest().has_open_stream()
    };
    team.len() >= roster.config.spec.copies() || team.first().is_some_and(may_be_alone)
}

/// The absent and leaving nodes of each team that may be the last to have met, by epoch. The first of them is known to have met, or
/// is that of epoch 0, in which all nodes stand in for a team.
pub(super) fn last_teams(roster: &Roster, manifest: &JobManifest) -> BTreeMap<u64, Vec<usize>> {
    let followers = || followers_of(roster, manifest);
    let views = followers().map(|it| &it.hello.view).chain([&manifest.view]);
    let teams: BTreeMap<_, _> = views.flat_map(View::teams).collect();
    // Two jobs may have been drawn at the start. A team of the other is a rival, but says nothing about this job's past.
    let own_views = followers().filter(|it| it.manifest_job == Some(manifest.job)).map(|it| &it.hello.view);
    // A team in doubt had no majority, so the one before it may have another successor.
    let doubted = doubted_epochs(roster, manifest);
    let have_met = epochs_that_have_met(own_views.chain([&manifest.view]), followers());
    let latest = have_met.filter(|epoch| teams.contains_key(epoch) && !doubted.contains(epoch)).max().unwrap_or(0);
    teams.range(latest..).map(|(&epoch, absent)| (epoch, absent.clone())).collect()
}

/// The epochs of the teams that are known to have been formed in doubt.
pub(super) fn doubted_epochs(roster: &Roster, manifest: &JobManifest) -> BTreeSet<u64> {
    let views = followers_of(roster, manifest).map(|it| &it.hello.view).chain([&manifest.view]);
    views.flat_map(|it| &it.doubted).copied().collect()
}

/// Whether every follower would take the present view for the successor of the one that it has come with.
pub(super) fn is_followed(roster: &Roster) -> bool {
    followers_of(roster, roster.manifest()).all(|it| roster.manifest().view.follows(&it.hello.view))
}

fn followers_of<'a>(roster: &'a Roster, manifest: &JobManifest) -> impl Iterator<Item = &'a Follower> {
    roster.followers.values().filter(|it| it.report.job.is_none_or(|job| job == manifest.job))
}

/// Whether two teams of this job could be given different reads, or one be stopped while the other serves.
fn could_split(roster: &Roster, manifest: &JobManifest) -> bool {
    roster.config.spec.serve || awaits_reads(roster, manifest)
}

fn awaits_reads(roster: &Roster, manifest: &JobManifest) -> bool {
    manifest.has_stream()
        && !roster.followers.values().any(|it| it.report.job == Some(manifest.job) && it.report.are_reads_settled)
}

fn has_had_all_reads(follower: &Follower, manifest: &JobManifest) -> bool {
    follower.report.job == Some(manifest.job) && follower.report.has_had_all_reads
}

/// Whether a running job that has all of its reads has lost all of one of its two hosts and nothing else, and so may go on in doubt.
fn may_go_on_in_doubt(roster: &Roster, manifest: &JobManifest) -> bool {
    let all = || Electorate::new(&[], &roster.config.spec.peers, &roster.hosts_in(manifest.job, manifest.view.epoch));
    !awaits_reads(roster, manifest)
        && roster.followers.values().all(|it| it.report.job == Some(manifest.job))
        && !unaccounted_for(roster).is_empty()
        && all().is_one_of_two_hosts(|node| roster.followers.contains_key(&node))
}

/// Whether the present team, or one that may be the last, was formed in doubt, and some node that could resolve it is still not heard.
pub(super) fn is_in_doubt(roster: &Roster, manifest: &JobManifest) -> bool {
    let may_be_last = |epoch: &u64| *epoch == manifest.view.epoch || last_teams(roster, manifest).contains_key(epoch);
    doubted_epochs(roster, manifest).iter().any(may_be_last) && !unaccounted_for(roster).is_empty()
}

/// Whether these nodes are most of each team that may be the last.
pub(super) fn are_most(roster: &Roster, manifest: &JobManifest, counts: impl Fn(usize) -> bool) -> bool {
    are_most_by_epoch(roster, manifest, |_, node| counts(node))
}

fn are_most_by_epoch(roster: &Roster, manifest: &JobManifest, counts: impl Fn(u64, usize) -> bool) -> bool {
    electorates(roster, manifest).all(|(epoch, team)| team.is_won(|node| counts(epoch, node)))
}

/// Those of the teams that may be the last, with their epochs.
fn electorates(roster: &Roster, manifest: &JobManifest) -> impl Iterator<Item = (u64, Electorate)> {
    let peers = &roster.config.spec.peers;
    last_teams(roster, manifest).into_iter().map(move |(epoch, absent)| {
        // Every leader must weigh a team alike. Some know only the addresses of nodes that have been in none, and some
        // have not heard that a node has moved since.
        let hosts = &if epoch == 0 { BTreeMap::new() } else { roster.hosts_in(manifest.job, epoch) };
        let team = Electorate::new(&all_but(&absent, peers.len()), peers, hosts);
        (epoch, team.led_by_first(roster.config.spec.serve && epoch > 0))
    })
}

/// Whether the processes that still run a job would have gone on by now without the new ones. They must have or name all of its reads, or
/// be at least half of its team. A new process for a member may have spared them the wait for the absent, unless that is over.
pub(super) fn goes_on_anyway(roster: &Roster, manifest: &JobManifest, is_wait_over: bool) -> bool {
    let runs_job = |node: &usize| roster.followers[node].report.job == Some(manifest.job);
    let (old, new): (Vec<usize>, Vec<usize>) = roster.followers.keys().copied().partition(runs_job);
    let holdings = Vec::from_iter(old.iter().map(|&node| (node, &roster.followers[&node].hello.holdings)));
    !old.is_empty()
        && (2 * old.len() >= manifest.view.members(roster.nodes()).len()
            || have_all_reads(manifest, roster.config.spec.own_inputs, &holdings))
        && (is_wait_over || new.iter().all(|node| manifest.view.absent.contains(node)))
}

/// Whether these nodes may draw a job. They must be most of all nodes, unless the user has said that the rest are gone.
pub(super) fn may_begin(roster: &Roster, is_here: impl Fn(usize) -> bool) -> bool {
    let are_all_heard = unaccounted_for(roster).is_empty();
    let is_gone = |node| are_all_heard && !roster.followers.contains_key(&node);
    are_most(roster, &JobManifest::default(), |node| is_here(node) || is_gone(node))
}

/// Whether these nodes need not fear that others go on with the job too, or know more of it.
fn have_no_rival(roster: &Roster, manifest: &JobManifest, is_member: impl Fn(usize) -> bool) -> bool {
    let teams = last_teams(roster, manifest);
    let is_witness = |node: usize, it: &Follower| {
        let latest = roster.latest_process(manifest.job, node);
        // That holds for a team without its node too, since the absent break a tie.
        let has_had_another = |&epoch: &u64| {
            ![0, it.report.epoch].contains(&epoch)
                && latest.is_some_and(|latest| {
                    latest.incarnation != it.incarnation || latest.has_returned && latest.since > epoch
                })
        };
        let has_met = |epoch| epoch > 0 && teams.keys().next() == Some(&epoch);
        let was_in_met_team = has_met(it.report.epoch)
            || latest.is_some_and(|latest| latest.incarnation == it.incarnation && has_met(latest.since));
        it.report
            .job
            .map_or(it.hello.past == Past::None || it.is_as_first || was_in_met_team, |job| job == manifest.job)
            && !teams.keys().any(has_had_another)
    };
    let are_all_heard = is_no_process_elsewhere(roster, manifest) && unread_folders(roster, manifest).is_none();
    let has_moved_on = |epoch, it: &Follower| epoch < it.report.epoch && it.report.epoch == manifest.view.epoch;
    are_most_by_epoch(roster, manifest, |epoch, node| match roster.followers.get(&node) {
        Some(it) => (is_member(node) || has_moved_on(epoch, it)) && (are_all_heard || is_witness(node, it)),
        None => are_all_heard,
    }) && remembers_streams(roster, manifest, is_member)
}

/// Whether every node is heard or said to be gone, and the processes that have been replaced cannot go on by themselves.
fn is_no_process_elsewhere(roster: &Roster, manifest: &JobManifest) -> bool {
    unaccounted_for(roster).is_empty() && unconfirmed_replacements(roster, manifest).is_empty()
}

/// The nodes whose latest members [may only be cut off](Roster::unconfirmed_predecessor), while others are heard in their place. Those
/// are new processes, or replaced ones that have woken.
///
/// The processes of a single host cannot acknowledge anything by themselves, so one host may be replaced. But not if they are most of
/// a team, and another host may have come to them. Any may have that has been replaced after it left, or that the job has never seen.
/// Under `--peers` a spare may have, too. So of two hosts that are cut apart, only one can go on with a spare for the other.
pub(super) fn unconfirmed_replacements(roster: &Roster, manifest: &JobManifest) -> Vec<usize> {
    let (spec, job) = (&roster.config.spec, manifest.job);
    let mut new = roster.followers.iter().filter(|(_, it)| it.report.job.is_none()).map(|(&node, _)| node);
    let mut replaced = unconfirmed_predecessors(roster, job);
    replaced.extend(predecessors_of_blank_majority(roster, manifest));
    let hosts = BTreeSet::from_iter(replaced.values().map(|it| it.host));
    let may_have_come = |node| {
        roster.predecessor_elsewhere(job, node).is_some_and(|it| !hosts.contains(&it.host))
            || roster.latest_process(job, node).is_none() && !roster.is_said_to_be_gone(node)
    };
    let are_peers_taking_reads = spec.own_inputs && manifest.has_open_stream();
    let may_have_spare = are_peers_taking_reads && manifest.view.spans_hosts();
    // A team has gone on with the spare of a host that has woken or booted, and may have replaced the others since. The last to be
    // replaced would know of that, so one that has booted is feared only beside another that has been restarted.
    let fears_booted = are_peers_taking_reads && new.clone().any(|node| !replaced.contains_key(&node));
    let is_back = |(node, spare): (&usize, &&Process)| {
        let it = &roster.followers[node];
        it.report.job.is_some() || fears_booted && (it.has_former_name(spare) || it.has_former_ip(spare))
    };
    let may_go_on = hosts.len() > 1
        || replaced.iter().any(is_back)
        || hosts.len() == 1 && (may_have_spare || new.any(may_have_come)) && are_most_replaced(roster, manifest);
    let could_split = manifest.has_open_stream() || spec.serve && spec.own_inputs;
    replaced.into_keys().filter(|_| may_go_on && could_split).collect()
}

/// The latest processes of the peers that have come back blank while a stream is open, if those are on several hosts and are most of
/// a team that may be the last. Clones are likelier than the loss of so many disks at once, whatever names and addresses they have.
fn predecessors_of_blank_majority<'a>(roster: &'a Roster, manifest: &JobManifest) -> BTreeMap<usize, &'a Process> {
    let predecessor = |(&node, new): (&usize, &Follower)| {
        let former = roster.latest_process(manifest.job, node)?;
        let may_run = former.incarnation != new.incarnation && !former.has_left && !roster.is_said_to_be_gone(node);
        (new.is_blank(manifest.job) && may_run).then_some((node, former))
    };
    let blank = BTreeMap::from_iter(roster.followers.iter().filter_map(predecessor));
    let is_doubted = roster.config.spec.own_inputs
        && manifest.has_open_stream()
        && BTreeSet::from_iter(blank.values().map(|it| it.host)).len() > 1
        && electorates(roster, manifest).any(|(_, team)| team.is_won(|node| blank.contains_key(&node)));
    if is_doubted { blank } else { BTreeMap::new() }
}

fn unconfirmed_predecessors(roster: &Roster, job: u64) -> BTreeMap<usize, &Process> {
    roster.followers.keys().filter_map(|&node| Some((node, roster.unconfirmed_predecessor(job, node)?))).collect()
}

/// Whether the processes that may only be cut off, while others are heard in their place, are most of a team that may be the last.
/// Peers could bring the absent to their side, so among them half is enough with the first member.
pub(super) fn are_most_replaced(roster: &Roster, manifest: &JobManifest) -> bool {
    let replaced = unconfirmed_predecessors(roster, manifest.job);
    let (counts, are_peers) = (|node| replaced.contains_key(&node), roster.config.spec.own_inputs);
    electorates(roster, manifest).any(|(_, team)| team.is_won(counts) || are_peers && team.is_first_half(counts))
}

/// Says so if every node is heard, but the job cannot count on some of them.
pub(super) fn doubt_of_replacements(roster: &Roster, manifest: &JobManifest) -> Option<String> {
    let replaced = unconfirmed_replacements(roster, manifest);
    let (nodes, gone) = (as_ranks(replaced.clone()), as_ranks(replaced.into_iter().chain(roster.unheard_nodes())));
    (!nodes.is_empty() && unaccounted_for(roster).is_empty()).then(|| {
        format!(
            "nodes {nodes} have come elsewhere, so most of the team may be going on, or know more of \
             this job; bring back their hosts; or make sure that their earlier processes are not running, since \
             the job would otherwise split, and start any node again with --gone {gone}"
        )
    })
}

/// Whether so many processes know of a client's stop that the others can neither take reads, nor serve lookups, nor publish.
/// The addresses of some nodes are `refusing` connections.
pub(super) fn is_stop_final(roster: &Roster, refusing: &BTreeSet<usize>) -> bool {
    let (manifest, knows) = (roster.manifest(), |node| roster.followers.get(&node).is_some_and(|it| it.knows_of_stop));
    let have_right = || right_to_go_on(roster, manifest, Rivals::All, knows).is_ok();
    if (0..roster.nodes()).any(|node| may_predecessor_go_on(roster, node)) {
        false
    } else if is_no_process_elsewhere(roster, manifest) && roster.followers.values().all(|it| it.knows_of_stop) {
        true
    } else if manifest.job == 0 {
        // Nodes that have lost their disks cannot know whether the others run the job already.
        roster.followers.values().all(|it| it.manifest_job.is_none()) && may_begin(roster, knows) && have_right()
    } else {
        let informed_hosts =
            BTreeSet::from_iter((0..roster.nodes()).filter(|&it| knows(it)).map(|it| hash_of(&roster.host_of(it))));
        let has_ended = |node| {
            let process = roster.latest_process(manifest.job, node);
            // A firewall may refuse too. That does no harm if the node finds the stop in its OUT, as all but peers do.
            let shares_out =
                !roster.config.spec.own_inputs || process.is_some_and(|it| informed_hosts.contains(&it.host));
            !roster.followers.contains_key(&node)
                && (refusing.contains(&node) && shares_out
                    || process
                        .map_or(roster.followers.values().any(|it| it.hello.gone.contains(&node)), |it| it.has_left)
                    || roster.is_said_to_be_gone(node))
        };
        let may_publish =
            could_any_node_publish(roster) && !(0..roster.nodes()).all(|node| knows(node) || has_ended(node));
        !may_publish && (!could_split(roster, manifest) || have_right())
    }
}

/// Any one process that has missed the stop may finish a job that has all of its reads.
fn could_any_node_publish(roster: &Roster) -> bool {
    roster.state.stop == Some(Stop::WithoutContigs) && !roster.manifest().has_open_stream()
}

/// Whether a process whose rank another has taken may publish or serve after a stop. Only under `--peers` does no launcher end it.
pub(super) fn may_predecessor_go_on(roster: &Roster, node: usize) -> bool {
    let (spec, manifest) = (&roster.config.spec, roster.manifest());
    let may_go_on = |had_majority: bool| could_any_node_publish(roster) || spec.serve && had_majority;
    let member = roster.latest_process(manifest.job, node).filter(|it| !it.replaced.0.is_empty());
    spec.own_inputs
        && (roster.unconfirmed_predecessor(manifest.job, node).is_some()
            && may_go_on(are_most_replaced(roster, manifest))
            || member.is_some_and(|it| may_go_on(it.has_replaced_majority)) && !roster.is_said_to_be_gone(node))
}

/// Whether these nodes know what each team that may be the last has bound its streams to, if any node that is heard does.
/// A member of that team knows if its process was in it, or has worked on the job since. Otherwise its disk may have been lost,
/// so it takes two, and any that would be left out only because it cannot write. Any process knows that has had all reads, or
/// holds the lists with which they were closed.
fn remembers_streams(roster: &Roster, manifest: &JobManifest, is_member: impl Fn(usize) -> bool) -> bool {
    let knows_all = |it: &Follower| {
        has_had_all_reads(it, manifest) || it.hello.has_all_lists && it.manifest_job == Some(manifest.job)
    };
    if !manifest.has_stream() || roster.followers.iter().any(|(&node, it)| is_member(node) && knows_all(it)) {
        return true;
    }
    let is_read_only = |it: &Follower| {
        matches!(it.hello.past, Past::ReadOnly | Past::PartlyRead { is_read_only: true })
            && it.manifest_job == Some(manifest.job)
    };
    let is_any_unread = roster.followers.iter().any(|(&node, it)| is_read_only(it) && !is_member(node));
    last_teams(roster, manifest).iter().all(|(&epoch, absent)| {
        let was_there = |node: usize, it: &Follower| {
            let process = roster.latest_process(manifest.job, node).filter(|_| epoch > 0);
            process.is_some_and(|process| process.incarnation == it.incarnation && process.since <= epoch)
        };
        let heard = || roster.followers.iter().filter(|(node, _)| absent.binary_search(node).is_err());
        let kept = || heard().filter(|(node, _)| is_member(**node));
        kept().count() >= heard().count().min(2) && !is_any_unread
            || kept().any(|(&node, it)| it.report.job == Some(manifest.job) || was_there(node, it))
    })
}

/// The nodes that are neither heard nor said to be gone.
pub(super) fn unaccounted_for(roster: &Roster) -> Vec<usize> {
    roster.unheard_nodes().into_iter().filter(|&node| !roster.is_said_to_be_gone(node)).collect()
}

/// Says which folders may have all that is left of some streamed reads, though no node has read them.
fn unread_folders(roster: &Roster, manifest: &JobManifest) -> Option<String> {
    without_folders(roster, manifest).or_else(|| folder_of_other_rank(roster, manifest))
}

/// Names a folder that a new process sees beside its own, while the node of that number has come blank. If that node is gone,
/// only a blank process may have taken its place, since the others may merely share their state folder with it.
fn folder_of_other_rank(roster: &Roster, manifest: &JobManifest) -> Option<String> {
    // A leader gives its manifest even to a node that it never takes into a team.
    let is_blank =
        |it: &Follower| it.is_blank(manifest.job) || it.report.job.is_none() && it.hello.past == Past::NoBatches;
    let mut new = roster.followers.values().filter(|it| it.report.job.is_none() && manifest.has_open_stream());
    new.find_map(|seer| {
        let is_stranded = |&(&(job, node), folder): &(&(u64, usize), &FolderBeside)| match roster.followers.get(&node) {
            _ if job != manifest.job => false,
            Some(it) => is_blank(it) && !it.runs_in(folder),
            None => is_blank(seer) && !unaccounted_for(roster).contains(&node),
        };
        let (host, (_, FolderBeside { path: folder, .. })) = (&seer.hello.location.host, seer.hello.jobs_beside.iter().find(is_stranded)?);
        Some(format!(
            "{folder} on {host} holds streamed reads of this job, which that host ran under another rank; order --peers \
             so that each host has the --rank of its folder, or move the folder to the host that has that rank, or remove it"
        ))
    })
}

/// Names the new processes that have not read their folders, if those may have all that is left of some streamed reads.
fn without_folders(roster: &Roster, manifest: &JobManifest) -> Option<String> {
    let new =
        || roster.followers.iter().filter(|&(&node, it)| it.report.job.is_none() && !roster.is_said_to_be_gone(node));
    let has_state = |it: &Follower| it.manifest_job == Some(manifest.job);
    let is_resumed = roster.followers.values().any(has_state);
    // Other reads can take the place of acknowledged ones while a stream is open, unless most of the team have run on, or all
    // but one. An old disk looks like a sound one, so no other makes up for one that is unread.
    let has_run_on = |node| roster.followers.get(&node).is_some_and(|it| it.report.job.is_some());
    let could_acknowledge =
        (0..roster.nodes()).filter(|&node| !has_run_on(node)).count() >= roster.config.spec.copies();
    let may_forget =
        manifest.job == 0 || manifest.has_open_stream() && could_acknowledge && !are_most(roster, manifest, has_run_on);
    let has_gaps = |it: &Follower| may_forget && matches!(it.hello.past, Past::PartlyRead { .. });
    let is_unread = |it: &Follower| it.hello.past == Past::OutOfReach || has_gaps(it);
    let nodes = Vec::from_iter(new().filter(|(_, it)| is_unread(it)).map(|(&node, _)| node as u64));

    // Otherwise both copies must be missing. They were on two nodes, and on two hosts if the job has two.
    let is_blank = |it: &Follower| is_unread(it) || is_resumed && !has_state(it);
    let has_two_hosts = || roster.followers.values().any(|it| it.hello.location.host != roster.config.location.host);
    let spans_hosts = if manifest.view.epoch > 0 { manifest.view.spans_hosts() } else { has_two_hosts() };
    // Nodes that share a host now may have had two.
    let former_hosts = roster.hosts_in(manifest.job, manifest.view.epoch);
    let place = |node: usize| (roster.host_of(node), former_hosts.get(&node), (!spans_hosts).then_some(node));
    let blank = BTreeSet::from_iter(new().filter(|(_, it)| is_blank(it)).map(|(&node, _)| place(node)));
    let lacks_both = blank.len() > 1 && (manifest.job == 0 || manifest.has_stream());
    (!nodes.is_empty() && (may_forget || lacks_both)).then(|| format!("nodes {} {UNREAD}", list_numbers(nodes)))
}

/// Lists nodes as `--gone` takes them.
fn as_ranks(nodes: impl IntoIterator<Item = usize>) -> String {
    runs_of(BTreeSet::from_iter(nodes).into_iter().map(|node| node as u64)).join(",")
}

/// Says how to get past the want of nodes that [`right_to_go_on`] has found.
pub(super) fn way_out(roster: &Roster) -> String {
    if unaccounted_for(roster).is_empty() {
        return "repair or reconnect them".to_owned();
    }
    let unheard = as_ranks(roster.unheard_nodes());
    format!(
        "reconnect them; or make sure that they are not running, since the job would otherwise split, and then \
         start them, with empty folders if theirs are lost, or start the others again with --gone {unheard}"
    )
}

/// Lets the followers adopt a job, or says whom they wait for.
pub(super) fn await_absent(roster: &Roster, manifest: &JobManifest) -> Result<(), String> {
    if right_to_go_on(roster, manifest, Rivals::All, |_| true).is_ok() {
        return Ok(());
    }
    if let Some(reason) = unread_folders(roster, manifest) {
        return Err(reason);
    }
    // They can form no team yet, but with the manifest they can take copies.
    if doubt_of_replacements(roster, manifest).is_some() {
        return Ok(());
    }
    let absent = list_numbers(unaccounted_for(roster).into_iter().map(|node| node as u64));
    let doubt = if manifest.job == 0 || manifest.has_stream() || roster.config.spec.serve {
        "most of the team may be going on elsewhere, or know more of this job"
    } else {
        "they may name other reads by now"
    };
    Err(format!("nodes {absent} have not joined, and {doubt}; {}", way_out(roster)))
}
