//! Turns away the processes that do not belong to this job, though they have its name and its options.

use super::adoption::Adoption;
use super::roster::Roster;
use super::{odd_out, succession};
use crate::protocol::job_state::{Command, Outcome, Process};
use crate::protocol::messages::{Heartbeat, Hello};
use crate::source::list_numbers;

/// Whether a process that introduces itself must wait until this group is gone, since it has been started for the next run.
/// So must one that has been replaced, while its replacement lives.
pub(super) fn is_early(roster: &Roster, adoption: &Adoption, heartbeat: &Heartbeat, hello: &Hello) -> bool {
    let &Heartbeat { node, incarnation, ref report, .. } = heartbeat;
    let has_predecessor = roster.followers.contains_key(&node)
        || roster.members.contains(&node) && roster.state.team.incarnations.get(&node) != Some(&incarnation);
    let is_other_command = || {
        let manifest = roster.manifest();
        manifest.has_other_out(node, hello.out.digest) || roster.misfit(manifest, node, &hello.inputs).is_some()
    };
    // After a failure, the same command of `--peers` may have been run again at once.
    let is_for_next_run = match roster.state.outcome {
        Some(Outcome::Published(_)) => has_predecessor || is_other_command(),
        Some(Outcome::Failed(_)) => has_predecessor && roster.config.spec.own_inputs,
        _ => false,
    };
    let is_over = is_for_next_run || adoption.is_finished(roster.manifest().job);
    // A host that was given up may wake. It would push out the process that has replaced it, and be pushed out in turn.
    let replacement = roster.replacement_of(node, incarnation, report);
    // So would two hosts that are both running with one rank. The place of its latest member comes first.
    let is_in_place = |it: &Process| it.incarnation == incarnation || it.is_at(&heartbeat.address);
    let is_taken = roster.followers.get(&node).is_some_and(|it| it.address != heartbeat.address)
        && !roster.latest_process(roster.manifest().job, node).is_some_and(is_in_place);
    report.job.is_none() && is_over
        || is_taken
        || replacement.is_some_and(|it| roster.knows(node, it) || roster.stays(node))
}

/// Why a follower cannot take part in this job, if it cannot.
pub(super) fn refusal(roster: &Roster, adoption: &Adoption, node: usize) -> Option<String> {
    let (follower, manifest) = (&roster.followers[&node], roster.manifest());
    let left_over = || format!("node {node} is left over from an earlier job; start it again");
    if follower.report.job.is_some_and(|job| job != manifest.job && adoption.is_finished(job)) {
        Some(format!("node {node} is left over from an earlier job, which has succeeded without it"))
    } else if let Some(doubt) = odd_out::doubt(roster, node) {
        Some(doubt)
    } else if manifest.job == 0 {
        if follower.report.job.is_some_and(|job| adoption.is_left_over(roster, job)) && !adoption.is_gathering(roster) {
            return Some(left_over());
        }
        // A job that is resumed may have saved all that was in the file.
        let file = follower.absent_file().filter(|_| !adoption.has_manifests() && !adoption.is_gathering(roster))?;
        Some(format!("node {node} cannot find `{file}`; check the path"))
    } else if has_other_job(roster, node) && !may_await_success(roster, adoption, node) {
        Some(left_over())
    } else if follower.has_other_out(node, manifest) && !roster.is_cold_start() {
        // It may be the next job in its host's loop, which must not get this job's contigs.
        let remedy = "give it the same, or if it is meant for another job, wait for this one to end";
        Some(format!("node {node} had another OUT in the job that is running; {remedy}"))
    } else {
        let doubt =
            || doubt_under_force(roster, node).filter(|_| matches!(roster.state.outcome, Some(Outcome::Published(_))));
        let remedy = "if yours differ, start afresh with --force on every host";
        let too_late = |doubt| format!("the job has finished with the reads that it began with, and {doubt}; {remedy}");
        // Otherwise it ends the job: see [`discord`].
        let is_its_own_matter = roster.config.spec.own_inputs || roster.state.outcome.is_some();
        follower.misfit.clone().filter(|_| is_its_own_matter).or_else(|| doubt().map(too_late))
    }
}

/// Whether a follower has worked on another job. It holds that job's results, and so joins no team.
pub(super) fn has_other_job(roster: &Roster, node: usize) -> bool {
    roster.followers[&node].report.job.is_some_and(|job| job != roster.manifest().job)
}

/// Whether this job's success would be that of such a follower too. It is if most nodes have lost their disks, and have drawn a job of
/// files anew from the one command that all have.
fn may_await_success(roster: &Roster, adoption: &Adoption, node: usize) -> bool {
    let (follower, config) = (&roster.followers[&node], &roster.config);
    let former = follower.report.job.and_then(|job| adoption.manifest_of(job));
    // It has this job's manifest if an earlier leader has let it wait.
    let had_same_out = follower.manifest_job == Some(roster.manifest().job)
        || former.is_some_and(|it| !it.has_other_out(config.node, crate::out_digest(&config.out)));
    !config.spec.own_inputs && had_same_out && follower.misfit.is_none() && !roster.manifest().has_stream()
}

/// Ends a job whose nodes have one command, if one of them sees other inputs. Nothing says which of them are meant.
pub(super) fn discord(roster: &Roster) -> Option<Command> {
    let mut followers = roster.followers.values().filter(|_| !roster.config.spec.own_inputs);
    let (host, misfit) = followers.find_map(|it| Some((&it.hello.location.host, it.misfit.as_ref()?)))?;
    Some(Command::End(Outcome::Refused(format!("on {host}, {misfit}; all hosts must see the same files"))))
}

/// Why a new process with `--force` must keep out of a run that is alive, if it must.
///
/// `--force` says that the reads of any node may have changed. So the process counts as a node that has merely been
/// restarted only if its predecessor had that option too, and all other nodes are here and agree with the job, or are
/// said to be gone.
pub(super) fn doubt_under_force(roster: &Roster, node: usize) -> Option<String> {
    let follower = roster.followers.get(&node)?;
    let is_new = follower.report.job.is_none() && !roster.is_admitted(node);
    if !(is_new && follower.hello.out.force && roster.config.spec.own_inputs) || roster.is_cold_start() {
        return None;
    }
    let doubt = if roster.manifest().arguments.outs.get(&node).is_some_and(|earlier| !earlier.force) {
        "a run without it still has live processes".to_owned()
    } else {
        let unheard = Some(succession::unaccounted_for(roster)).filter(|it| !it.is_empty())?;
        format!("nodes {} have not confirmed their reads", list_numbers(unheard.into_iter().map(|node| node as u64)))
    };
    Some(format!("node {node} stays out because it has --force and {doubt}"))
}
