//! What the tasks of `srun` agree on: whether they resume a job, and which node each of them is.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;

use serde::{Deserialize, Serialize};
use thresh_cluster::Declared;

use crate::args::NOWHERE;

/// A series of attempts, each of which has resumed the one before. The folders of any other are not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    /// It is higher than that of the lineage which this one has replaced.
    pub generation: u64,
    /// A random number.
    pub id: u64,
    pub tasks: usize,
    pub has_streams: bool,
}

/// The lineage that the job has had until now, and each [`Registration::disk`] that has taken part in it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Current {
    pub lineage: Lineage,
    pub disks: BTreeSet<String>,
    /// The `OUT/state` that has its record.
    pub home: OsString,
    /// What it began with, if this command names the same reads. A task without a folder knows files that are gone by this.
    pub inputs: Vec<Declared>,
}

impl Current {
    /// The hosts of those of its disks that `is_meant` accepts, as `--nodelist` takes them.
    pub fn hosts(&self, is_meant: impl Fn(&String) -> bool) -> String {
        Vec::from_iter(self.disks.iter().filter(|disk| is_meant(disk)).map(|disk| host_of(disk))).join(",")
    }
}

fn host_of(disk: &str) -> &str {
    disk.rsplit_once('+').map_or(disk, |(host, _)| host)
}

/// What the command asks for.
#[derive(Clone, Copy)]
pub struct Needs {
    pub tasks: usize,
    pub has_streams: bool,
    /// Whether it names files that are gone.
    pub lacks_files: bool,
    /// Whether it does that, or has `--use-saved-pipes` for its streams.
    pub wants_saved_reads: bool,
    /// Whether OUT holds a result whose job may not have ended. A new job could not take that for its own.
    pub may_have_published: bool,
}

/// What one task tells the others.
pub struct Registration {
    pub address: String,
    /// Where it looks for folders: the name of its host, a plus sign, and a digest of the path of its state folder.
    pub disk: String,
    pub claim: Option<Claim>,
    pub findings: Findings,
}

/// What else a task has found on its host. Any task may be the one to draw up the list, so each has to know that of all.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The jobs whose kept reads the command may mean, if OUT has no record of one.
    pub kept: Vec<Current>,
    /// Why no new job may begin, and the remedy.
    pub objection: Option<String>,
    /// If the host has more folders of the current lineage than tasks, all of them.
    pub crowded: Vec<Folder>,
}

/// A folder on a host that has too few tasks.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Folder {
    pub node: usize,
    pub path: String,
    pub has_saved_reads: bool,
}

/// A folder of the current lineage that a task would go on from. Several tasks may see and claim the same.
#[derive(Clone, Copy)]
pub struct Claim {
    pub node: usize,
    /// Tells it from the folder of a host that has once stood in for the same node.
    pub folder: u64,
    pub has_manifest: bool,
}

/// What becomes of one task.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub node: usize,
    /// Whether the folder that it has claimed is to be that node's, whatever number it had.
    pub brings_folder: bool,
}

#[derive(Serialize, Deserialize)]
pub struct PeerList {
    /// The address of each node. It is [`NOWHERE`] for as many as tasks have not arrived.
    pub peers: Vec<String>,
    pub tasks: BTreeMap<usize, Place>,
    pub lineage: Lineage,
    /// The rest of what is known of that, if it is resumed.
    pub resumed: Option<Current>,
    /// Why the job cannot start, and the remedy.
    pub refusal: Option<String>,
    /// What the user has to be told, if the job starts afresh without having been asked to.
    pub loss: Option<String>,
}

impl Registration {
    pub fn file_name(&self, task: usize) -> String {
        let claim = self.claim.map(|it| format!("{}-{}-{}", it.node, it.folder, it.has_manifest));
        format!("{task}@{}@{}@{}", self.address, self.disk, claim.unwrap_or_default())
    }

    pub fn from_file_name(name: &str) -> Option<(usize, Self)> {
        let [task, address, disk, claim] = Vec::from_iter(name.split('@'))[..] else { return None };
        let claim = || {
            let [node, folder, has_manifest] = Vec::from_iter(claim.split('-'))[..] else { return None };
            Some(Claim { node: node.parse().ok()?, folder: folder.parse().ok()?, has_manifest: has_manifest == "true" })
        };
        let (address, disk) = (address.to_owned(), disk.to_owned());
        Some((task.parse().ok()?, Self { address, disk, claim: claim(), findings: Findings::default() }))
    }
}

impl PeerList {
    pub fn of(all: &BTreeMap<usize, Registration>, current: Option<&Current>, needs: Needs) -> Self {
        let kept = BTreeMap::from_iter(all.values().flat_map(|it| &it.findings.kept).map(|it| (it.lineage, it)));
        let current = kept.values().next().copied().or(current).filter(|_| kept.len() < 2);
        let verdict = current.map_or(Ok(None), |current| resumed_lineage(all, current, needs));
        let (resumed, refusal) = (verdict.clone().unwrap_or_default(), verdict.err());
        let (generation, Needs { tasks, has_streams, .. }) = (current.map_or(0, |it| it.lineage.generation + 1), needs);
        let lineage = resumed.unwrap_or_else(|| Lineage { generation, id: fastrand::u64(..), tasks, has_streams });
        let loss = (resumed.is_none() && current.is_some_and(|it| it.lineage.has_streams))
            .then(|| "the job starts afresh, so any reads that were submitted to it have to be sent again".to_owned());

        let claims = all.iter().filter_map(|(&task, it)| Some((task, it.claim.filter(|_| resumed.is_some())?)));
        let places = number_nodes(&Vec::from_iter(all.keys().copied()), claims.collect(), tasks);
        let mut peers = vec![NOWHERE.to_owned(); tasks];
        places.iter().for_each(|(task, place)| peers[place.node].clone_from(&all[task].address));
        let resumed = resumed.and(current).cloned();
        let refusal = match (refusal, current) {
            (Some(refusal), Some(it)) => Some(format!("{refusal}, or remove {} to start afresh", it.home.display())),
            _ if kept.len() > 1 && needs.wants_saved_reads => Some(format!(
                "several jobs have kept reads of these names, and have their records in {}; remove those of the jobs that \
                 you do not mean, and give each sample a --job-name from now on",
                Vec::from_iter(kept.values().map(|it| it.home.to_string_lossy())).join(" and ")
            )),
            _ => match &resumed {
                Some(resumed) => stranded_reads(all, &places, resumed),
                None => all.values().find_map(|it| it.findings.objection.clone()),
            },
        };
        Self { peers, tasks: places, lineage, resumed, refusal, loss }
    }
}

/// Gives a refusal if both copies of a batch may be out of reach, and more tasks on some hosts would mend that.
///
/// A task reads one folder. Those that are left over on one host are like the loss of that host, which a job outlives
/// unless it has had no other. One whose number another folder has taken over is not missed.
fn stranded_reads(
    all: &BTreeMap<usize, Registration>,
    places: &BTreeMap<usize, Place>,
    current: &Current,
) -> Option<String> {
    let claimed = BTreeSet::from_iter(all.values().filter_map(|it| Some(it.claim?.node)));
    let placed = BTreeSet::from_iter(places.iter().map(|(task, place)| (&all[task].disk, place.node)));
    let seen = all.values().flat_map(|it| it.findings.crowded.iter().map(move |folder| (&it.disk, folder)));
    let is_unread = |&(disk, it): &(&String, &Folder)| {
        it.has_saved_reads && !claimed.contains(&it.node) && !placed.contains(&(disk, it.node))
    };
    let unread = Vec::from_iter(seen.clone().filter(is_unread));
    let found = BTreeSet::from_iter(seen.map(|(_, it)| it.node).chain(claimed.iter().copied()));
    let (first, _) = unread.first()?;
    let is_too_much = found.len() < current.lineage.tasks
        || unread.iter().any(|(disk, _)| disk != first)
        || current.disks.len() == 1 && unread.len() > 1;
    // The folder of a task that is absent is unread too, and the job itself waits for that node.
    (is_too_much && all.len() == current.lineage.tasks).then(|| {
        let folders = Vec::from_iter(unread.iter().map(|(disk, it)| format!("{} on {}", it.path, host_of(disk))));
        format!(
            "the job has saved reads that cannot be read again, and no task is left to read {}; give each host as many \
             tasks as it had, with --ntasks-per-node, or remove {} to start afresh",
            folders.join(", "),
            current.home.display()
        )
    })
}

/// Gives the current lineage if it goes on, or else the reason why it can neither go on nor be given up.
///
/// With more than one folder lost, files must be read again anyway, so the job starts afresh, unless it may have
/// published. Reads that cannot be read again are given up only if all tasks are here, on every host that may have had them,
/// and none has them.
fn resumed_lineage(
    all: &BTreeMap<usize, Registration>,
    current: &Current,
    needs: Needs,
) -> Result<Option<Lineage>, String> {
    let lineage = &current.lineage;
    let (claims, tasks) = (all.values().filter_map(|it| it.claim), lineage.tasks);
    let has_manifest = claims.clone().any(|it| it.has_manifest);
    if !lineage.has_streams && !needs.lacks_files {
        let folders = BTreeSet::from_iter(claims.map(|it| it.folder)).len();
        let is_worth_it = folders + 1 >= tasks || needs.may_have_published && has_manifest;
        return Ok(Some(*lineage).filter(|_| tasks == needs.tasks && !needs.has_streams && is_worth_it));
    }
    let here = BTreeSet::from_iter(all.values().map(|it| &it.disk));
    let absent = current.hosts(|disk| !here.contains(disk));
    // Without a manifest, only the note in a folder can say that a file which is gone has been saved.
    let may_know_files = needs.lacks_files && claims.count() > 0;
    let trouble = "the job may have saved reads that cannot be read again";
    match has_manifest {
        false if absent.is_empty() && all.len() == needs.tasks && !may_know_files => Ok(None),
        _ if tasks != needs.tasks => Err(format!("{trouble}, and began with {tasks} tasks; give it {tasks}")),
        false if !absent.is_empty() => Err(format!(
            "{trouble}, and no task finds any; resume it on {absent} with the --state-dir or TMPDIR that it had"
        )),
        false if all.len() < tasks => Err(format!("{trouble}, and only absent tasks can have any; start them all")),
        _ => Ok(Some(*lineage)),
    }
}

/// Gives each folder to one of the tasks that claim it, under its old number unless another folder has that too. The
/// other tasks get their own numbers if those are free, or else what is left.
fn number_nodes(present: &[usize], mut claims: Vec<(usize, Claim)>, nodes: usize) -> BTreeMap<usize, Place> {
    let (mut free, mut folders) = (BTreeSet::from_iter(0..nodes), BTreeSet::new());
    claims.sort_by_key(|(task, claim)| *task != claim.node);
    claims.retain(|(_, claim)| folders.insert(claim.folder));
    let wishes = claims.iter().map(|(task, claim)| (*task, Some(claim.node)));
    let wishes = wishes.chain(present.iter().map(|&task| (task, Some(task))));
    let mut places = BTreeMap::new();
    for (task, wish) in wishes.chain(present.iter().map(|&task| (task, None))) {
        let node = wish.or(free.first().copied());
        if let Some(node) = node.filter(|node| !places.contains_key(&task) && free.remove(node)) {
            places.insert(task, Place { node, brings_folder: claims.iter().any(|(owner, _)| *owner == task) });
        }
    }
    places
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(lineage: Lineage, disks: BTreeSet<String>) -> (Current, Needs) {
        let Lineage { tasks, has_streams, .. } = lineage;
        let needs =
            Needs { tasks, has_streams, lacks_files: false, wants_saved_reads: false, may_have_published: false };
        (Current { lineage, disks, home: OsString::new(), inputs: Vec::new() }, needs)
    }

    /// The list of tasks on these hosts, each of which may claim the folder `(node, id)` of a job on hosts 0 to 3.
    fn list(hosts: &[(usize, Option<(usize, u64)>)], has_streams: bool) -> PeerList {
        let register = |&(host, claim): &(usize, Option<_>)| {
            let claim = claim.map(|(node, folder)| Claim { node, folder, has_manifest: true });
            Registration { address: format!("{host}:1"), disk: host.to_string(), claim, findings: Findings::default() }
        };
        let names = hosts.iter().map(register).enumerate().map(|(task, it)| it.file_name(task));
        let lineage = Lineage { generation: 0, id: 7, tasks: 4, has_streams };
        let (current, needs) = job(lineage, (0..4).map(|host| host.to_string()).collect());
        PeerList::of(&names.filter_map(|name| Registration::from_file_name(&name)).collect(), Some(&current), needs)
    }

    #[test]
    fn a_job_resumes_after_the_loss_of_two_state_folders_only_if_it_has_streams() {
        let resumes = |kept: &[bool], has_streams| {
            let hosts = kept.iter().enumerate().map(|(host, kept)| (host, kept.then_some((host, host as u64))));
            list(&Vec::from_iter(hosts), has_streams).lineage.id == 7
        };
        assert!(resumes(&[false, false, true, true], true));
        let goes_on = |kept: &[bool]| resumes(kept, false);
        assert!(goes_on(&[true; 4]));
        assert!(goes_on(&[true; 3]));
        assert!(goes_on(&[false, true, true, true]));
        assert!(!goes_on(&[false, true, true]));
        assert!(!goes_on(&[true, false, true, false]));
    }

    #[test]
    fn a_stream_is_not_given_up_while_a_task_is_absent_whose_host_is_here() {
        let lineage = Lineage { generation: 0, id: 7, tasks: 3, has_streams: true };
        let (current, needs) = job(lineage, ["host".to_owned()].into());
        let refuses = |present: usize| {
            let blank = |task| Registration::from_file_name(&format!("{task}@@host@")).unwrap();
            PeerList::of(&(0..present).map(blank).collect(), Some(&current), needs).refusal.is_some()
        };
        assert!(refuses(2) && !refuses(3));
    }

    #[test]
    fn every_folder_goes_to_one_task_and_keeps_its_number_if_it_can() {
        let places =
            |hosts: &[_]| Vec::from_iter(list(hosts, true).tasks.values().map(|it| (it.node, it.brings_folder)));
        let shifted = [(1, Some((1, 11))), (2, Some((2, 12))), (3, Some((3, 13))), (4, None)];
        assert_eq!(places(&shifted), [(1, true), (2, true), (3, true), (0, false)]);
        let with_stand_in = [(0, Some((0, 10))), (2, Some((2, 12))), (3, Some((3, 13))), (4, Some((0, 14)))];
        assert_eq!(places(&with_stand_in), [(0, true), (2, true), (3, true), (1, true)]);
        let on_one_disk = [(0, Some((1, 11))), (1, Some((1, 11))), (2, Some((1, 11)))];
        assert_eq!(places(&on_one_disk), [(0, false), (1, true), (2, false)]);
    }
}
