//! Tells a node whose OUT looks like that of another sample.
//!
//! Hosts that loop over samples may give all of them one name, and one host may get a sample ahead. If it shares no input with
//! the others, only its OUT shows that. Hosts may differ in OUT, so this goes by the form of the paths: `out/s2` beside
//! `out/s1` on all other hosts is suspect, and another disk, or a folder for each host, is not.

use std::collections::BTreeSet;

use super::roster::Roster;
use crate::protocol::messages::Hello;

pub(super) fn is_any_in_doubt(roster: &Roster) -> bool {
    let mut newcomers = roster.newcomers().peekable();
    let has_other_host = |own: &Hello| roster.followers.values().any(|it| it.hello.location.host != own.location.host);
    newcomers.peek().is_some_and(|(_, it)| has_other_host(it))
        && newcomers.any(|(node, _)| doubt(roster, node).is_some())
}

/// Why a new process of `--peers` may have been started for another sample, if it may, and its inputs do not show that already.
pub(super) fn doubt(roster: &Roster, node: usize) -> Option<String> {
    let (spec, follower, manifest) = (&roster.config.spec, roster.followers.get(&node)?, roster.manifest());
    let is_known = follower.report.job.is_some()
        || follower.has_had_its_out
        || manifest.has_had_out(node, follower.hello.out.digest);
    let may_be_more = manifest.job == 0 && roster.followers.len() < roster.nodes();
    if !spec.own_inputs || spec.run_id.is_some() || is_known || may_be_more || follower.misfit.is_some() {
        return None;
    }
    let own = &follower.hello;
    let others = || roster.followers.values().map(|it| &it.hello).filter(|it| it.location.host != own.location.host);
    let (ours, theirs) = odd_name(&own.out_path, others().map(|it| &*it.out_path), &spec.name())?;
    if others().any(|it| it.real_out == own.real_out) {
        return None;
    }
    let names = BTreeSet::from_iter(own.inputs.iter().map(|it| &it.name));
    let shares_input = others().any(|other| other.inputs.iter().any(|it| names.contains(&it.name)));
    (!shares_input && BTreeSet::from_iter(others().map(|it| &it.location.host)).len() > 1).then(|| {
        format!(
            "node {node} may be meant for another sample, since it shares no reads with the other hosts, and has `{ours}` in \
             its OUT where they all have `{theirs}`; give each sample its own --job-name, or if this is the same, give all \
             nodes one --run-id"
        )
    })
}

/// The one name below the top of a path in whose place all others have another, and that other. A path that has the job's
/// name from there on is that job's.
fn odd_name<'a>(own: &'a str, others: impl Iterator<Item = &'a str>, job_name: &str) -> Option<(&'a str, &'a str)> {
    let names = |path: &'a str| path.split('/').filter(|it| !it.is_empty());
    let own = Vec::from_iter(names(own));
    let mut common: Option<Vec<Option<&str>>> = None;
    for other in others {
        let common = common.get_or_insert_with(|| names(other).map(Some).collect());
        common.iter_mut().zip(names(other)).for_each(|(it, name)| *it = it.filter(|&it| it == name));
        let is_alike = common.iter().zip(&own).all(|(it, &name)| it.is_none_or(|it| it == name));
        if is_alike || names(other).count() != own.len() {
            return None;
        }
    }
    let mut odd = common?.into_iter().enumerate().filter_map(|(at, it)| Some((at, it.filter(|&it| it != own[at])?)));
    let (at, theirs) = odd.next().filter(|&(at, _)| at > 0 && !own[at..].contains(&job_name))?;
    odd.next().is_none().then_some((own[at], theirs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_path_that_differs_in_one_common_name_is_odd() {
        for (own, others, odd) in [
            ("/out/s2", ["/out/s1", "/out/s1"], Some(("s2", "s1"))),
            ("/h0/s2/out", ["/h1/s1/out", "/h2/s1/out"], Some(("s2", "s1"))),
            ("/job/s2", ["/job/s1", "/job/s1"], Some(("s2", "s1"))),
            ("/out/s1", ["/out/s1", "/out/s1"], None),
            ("/out/h0", ["/out/h1", "/out/h2"], None),
            ("/results/out", ["/scratch/out", "/scratch/out"], None),
            ("/mnt/results/job", ["/mnt/scratch/job", "/mnt/scratch/job"], None),
            ("/mnt/results/s1", ["/mnt/scratch/out", "/mnt/scratch/out"], None),
            ("/out/s2", ["/out/s1/a", "/out/s1/a"], None),
            ("/out/s2/a", ["/out/s1", "/out/s1"], None),
        ] {
            assert_eq!(odd_name(own, others.into_iter(), "job"), odd, "{own}");
        }
    }
}
