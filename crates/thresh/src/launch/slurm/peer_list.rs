//! What the tasks of `srun` agree on: which node each of them is, and whether enough of a job's folders are in reach.
//!
//! Each task decides for itself, from the records that it sees. The job is resumed if any would resume it, and none refuses that
//! knows as much.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::args::NOWHERE;
use crate::record::{Found, LastTeam};
use crate::state::host_of_disk;

/// What the tasks need to know of a job that they may resume.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Current {
    pub id: u64,
    pub has_streams: bool,
    /// Each [`Registration::disk`] that has taken part in it.
    pub disks: BTreeSet<String>,
    pub last_team: LastTeam,
    /// The `OUT/state` that has its record.
    pub home: String,
}

impl Current {
    pub fn of(job: &Found) -> Self {
        let home = job.record.launcher.home().unwrap_or_default().to_owned();
        Self {
            id: job.id,
            has_streams: job.has_stream(),
            disks: job.disks.clone().unwrap_or_default(),
            last_team: job.last_team.clone(),
            home,
        }
    }
}

/// What the command asks for.
#[derive(Clone, Copy)]
pub struct Needs {
    pub tasks: usize,
    pub has_streams: bool,
    pub use_saved_pipes: bool,
    /// Whether OUT holds a result whose job may not have ended. A new job could not take that for its own.
    pub may_have_published: bool,
    /// Whether it has itself begun the job that it means.
    pub has_begun_it: bool,
    /// The id that a new job gets.
    pub new_id: u64,
}

/// What one task tells the others.
pub struct Registration {
    /// It is [`NOWHERE`] if the task cannot start.
    pub address: String,
    /// Where it looks for folders: the name of its host, a plus sign, and a digest of the path of its state folder.
    pub disk: String,
    pub claim: Option<Claim>,
    pub findings: Findings,
}

/// What else a task has found on its host. Any task may be the one to draw up the list, so each has to know that of all.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The job of another OUT whose kept reads it would use.
    pub kept: Option<Current>,
    /// A [copy](crate::record::Copies) of a folder of the job that it would resume. All tasks see those, and each tells of one.
    pub copy: Option<Claim>,
    pub refusal: Option<Objection>,
    /// Whether it does not find some of the files.
    pub lacks_files: bool,
    /// Whether it finds them all, and they are not those that the job it means began with, or have been touched since.
    pub sees_other_files: bool,
    /// If the host has more folders of the job than tasks, all of them.
    pub crowded: Vec<Folder>,
    /// Whether it would save its reads in OUT.
    pub saves_in_out: bool,
    /// Whether it would, and that is stored on its own host.
    pub stores_out: bool,
    pub failure: Option<Failure>,
}

/// Why a task cannot start, whatever the others do.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub reason: String,
    pub may_pass: bool,
}

/// Why a task would not start.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Objection {
    pub reason: String,
    /// Whether it is about the job of this OUT. If not, other hosts may have another OUT's job that the command does mean.
    pub is_of_own_job: bool,
    /// The last epoch of that job which its host has heard of.
    pub epoch: Option<u64>,
}

/// A folder on a host that has too few tasks.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Folder {
    pub node: usize,
    pub path: String,
    pub has_saved_reads: bool,
}

/// A folder that a task would go on from. Several tasks may see and claim the same.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub job: u64,
    pub node: usize,
    /// Tells it from the folder of a host that has once stood in for the same node.
    pub folder: u64,
    /// That of its manifest, if it has a sound one.
    pub epoch: Option<u64>,
    pub has_batches: bool,
    /// Whether its manifest says how every stream was closed, so that no other can know of further reads.
    pub has_all_closings: bool,
}

/// What becomes of one task.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub node: usize,
    /// Whether the folder that it has claimed is to be that node's, whatever number it had.
    pub brings_folder: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct PeerList {
    /// The address of each node. It is [`NOWHERE`] for as many as tasks have not arrived.
    pub peers: Vec<String>,
    pub tasks: BTreeMap<usize, Place>,
    /// The number in the name of the job's folder.
    pub id: u64,
    pub is_resumed: bool,
    /// The [`LastTeam::step`] of this step's teams.
    pub step: u64,
    /// See [`Current::home`]. It is given if there is an earlier job.
    pub home: Option<String>,
    /// Why the job cannot start, and the remedy.
    pub refusal: Option<String>,
    /// What the user has to be told, if the job starts afresh without having been asked to.
    pub loss: Option<String>,
    /// Whether the refusal is worth a retry.
    pub may_pass: bool,
    /// The host that serves OUT to the others, if it is one of the job's and they save their reads there.
    pub server: Option<String>,
    pub nodes_by_host: BTreeMap<String, BTreeSet<usize>>,
    /// Whether all tasks save their reads in OUT.
    pub is_all_in_out: bool,
}

impl Registration {
    pub fn file_name(&self, task: usize) -> String {
        let claim = self.claim.map(|it| {
            let epoch = it.epoch.map(|it| it.to_string()).unwrap_or_default();
            format!("{:x}-{}-{}-{epoch}-{}-{}", it.job, it.node, it.folder, it.has_batches, it.has_all_closings)
        });
        format!("{task}@{}@{}@{}", self.address, self.disk, claim.unwrap_or_default())
    }

    pub fn from_file_name(name: &str) -> Option<(usize, Self)> {
        let [task, address, disk, claim] = Vec::from_iter(name.split('@'))[..] else { return None };
        let claim = || {
            let [job, node, folder, epoch, batches, closings] = Vec::from_iter(claim.split('-'))[..] else {
                return None;
            };
            let (job, node, folder) = (u64::from_str_radix(job, 16).ok()?, node.parse().ok()?, folder.parse().ok()?);
            let [has_batches, has_all_closings] = [batches, closings].map(|it| it == "true");
            Some(Claim { job, node, folder, epoch: epoch.parse().ok(), has_batches, has_all_closings })
        };
        let (address, disk) = (address.to_owned(), disk.to_owned());
        Some((task.parse().ok()?, Self { address, disk, claim: claim(), findings: Findings::default() }))
    }
}

impl PeerList {
    pub fn of(all: &BTreeMap<usize, Registration>, current: Option<&Current>, needs: Needs) -> Self {
        let kept = BTreeMap::from_iter(all.values().flat_map(|it| &it.findings.kept).map(|it| (it.id, it)));
        let earlier = current.or(kept.values().next().copied().filter(|_| kept.len() < 2));
        let claims = all
            .iter()
            .filter_map(|(&task, it)| Some((task, it.claim.filter(|it| Some(it.job) == earlier.map(|it| it.id))?)));
        let claims = Vec::from_iter(claims);
        let copies =
            all.values().filter_map(|it| it.findings.copy.filter(|it| Some(it.job) == earlier.map(|it| it.id)));
        let copies = Vec::from_iter(copies.filter(|it| it.epoch.is_some()));
        let verdict = earlier.map_or(Ok(false), |earlier| goes_on(all, (&claims, &copies), earlier, needs));
        let resumed = earlier.filter(|_| verdict == Ok(true));
        let loss = earlier.filter(|_| resumed.is_none()).and_then(|earlier| {
            if earlier.has_streams {
                return Some(
                    "the job starts afresh, so any reads that were submitted to it have to be sent again".to_owned(),
                );
            }
            let hosts =
                Vec::from_iter(BTreeSet::from_iter(earlier.disks.iter().map(|disk| host_of_disk(disk)))).join(",");
            (claims.is_empty() && needs.has_begun_it && !needs.may_have_published).then(|| {
                format!("the job starts afresh, since no task finds what it has saved in the scratch space of {hosts}")
            })
        });

        let mut claims = if resumed.is_some() { claims } else { Vec::new() };
        // A task that does not keep its folder's number may find an older folder of its host under the new one.
        let is_older = |task: usize, it: Claim| {
            resumed.is_some_and(|job| !job.last_team.has(it.folder, &all[&task].disk, it.epoch))
        };
        claims.sort_by_key(|(task, it)| (is_older(*task, *it), *task != it.node));
        let places = number_nodes(&Vec::from_iter(all.keys().copied()), claims, needs.tasks);
        let mut peers = vec![NOWHERE.to_owned(); needs.tasks];
        places.iter().for_each(|(task, place)| peers[place.node].clone_from(&all[task].address));
        let refusal = objection(all, resumed, !kept.is_empty());
        let home = earlier.map(|it| it.home.clone());
        let refusal = refusal.or_else(|| match verdict {
            Err(trouble) => Some(format!("{trouble}, or remove {} to start afresh", home.as_ref()?)),
            _ if earlier.is_none() && kept.len() > 1 && (needs.use_saved_pipes || are_files_gone(all)) => Some(format!(
                "several jobs have kept reads of these names, and have their records in {}; remove those of the jobs that \
                 you do not mean, and give each sample a --job-name from now on",
                Vec::from_iter(kept.values().map(|it| &*it.home)).join(" and ")
            )),
            _ => stranded_reads(all, &places, resumed?, needs.tasks),
        });
        let id = resumed.map_or(needs.new_id, |it| it.id);
        let server = all.values().find(|it| it.findings.stores_out).map(|it| host_of_disk(&it.disk).to_owned());
        let server = server.filter(|_| all.values().any(|it| !it.findings.stores_out));
        let mut nodes_by_host = BTreeMap::<_, BTreeSet<_>>::new();
        for (task, place) in &places {
            nodes_by_host.entry(host_of_disk(&all[task].disk).to_owned()).or_default().insert(place.node);
        }
        Self {
            nodes_by_host,
            is_all_in_out: all.values().all(|it| it.findings.saves_in_out),
            peers,
            tasks: places,
            id,
            is_resumed: resumed.is_some(),
            step: resumed.map_or(0, |it| it.last_team.step) + 1,
            home,
            refusal,
            loss,
            may_pass: false,
            server,
        }
    }

    /// The list of a step in which too many tasks cannot start.
    pub fn of_failures(all: &BTreeMap<usize, Registration>) -> Self {
        let failures = Vec::from_iter(all.values().filter_map(|it| Some((&it.disk, it.findings.failure.as_ref()?))));
        let may_pass = 2 * failures.iter().filter(|(_, it)| !it.may_pass).count() < all.len();
        let refusal = failures.iter().find(|(_, it)| it.may_pass == may_pass).map(|(disk, it)| {
            format!("{} of {} tasks cannot start; on {}: {}", failures.len(), all.len(), host_of_disk(disk), it.reason)
        });
        let tasks = all.keys().map(|&task| (task, Place { node: task, brings_folder: false })).collect();
        let refusal = refusal.or_else(|| Some("too many tasks cannot start".to_owned()));
        Self { tasks, refusal, may_pass, ..Self::default() }
    }

    /// The node that each task is to be that was too late for the list. It is that of its own number, if that is free.
    pub fn late_nodes(&self) -> BTreeMap<usize, usize> {
        let late = BTreeSet::from_iter((0..self.peers.len()).filter(|task| !self.tasks.contains_key(task)));
        let free = BTreeSet::from_iter((0..self.peers.len()).filter(|&node| self.peers[node] == NOWHERE));
        (&late - &free).into_iter().zip(&free - &late).chain(late.intersection(&free).map(|&it| (it, it))).collect()
    }
}

/// A file that only some hosts miss can still be read.
fn are_files_gone(all: &BTreeMap<usize, Registration>) -> bool {
    all.values().all(|it| it.findings.lacks_files)
}

/// Gives the reason of a task that would not start, unless one that knows more would resume the job. A new host knows less than
/// one that has worked on the job. One that lacks a mount is not heard while any sees the files.
fn objection(all: &BTreeMap<usize, Registration>, resumed: Option<&Current>, is_any_kept: bool) -> Option<String> {
    let knowledge = |task: &Registration| {
        let epoch = task.claim.filter(|it| Some(it.job) == resumed.map(|it| it.id))?.epoch?;
        Some((!task.findings.lacks_files, Some(epoch)))
    };
    let (most, are_gone) = (all.values().filter_map(knowledge).max(), are_files_gone(all));
    all.values().filter(|it| are_gone || !it.findings.lacks_files).find_map(|Registration { findings, .. }| {
        let it = findings.refusal.as_ref().filter(|it| it.is_of_own_job || !is_any_kept)?;
        (Some((!findings.lacks_files, it.epoch)) >= most).then(|| it.reason.clone())
    })
}

/// Gives a refusal if both copies of a batch may be out of reach, and more tasks on some hosts would mend that.
///
/// A task reads one folder. Those that are left over on one host are like the loss of that host, which a job outlives
/// unless its last team has had no other. Then those of earlier teams count too, since the last may not have made up for
/// their copies yet. One whose number another folder has taken over is not missed.
fn stranded_reads(
    all: &BTreeMap<usize, Registration>,
    places: &BTreeMap<usize, Place>,
    current: &Current,
    tasks: usize,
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
    let (last, claims) = (&current.last_team.disks, Vec::from_iter(all.values().filter_map(|it| it.claim)));
    let left_of_last_team = last.keys().filter(|&&folder| claims.iter().all(|it| it.folder != folder)).count();
    let had_one_host = current.disks.len() == 1 || !last.is_empty() && last.values().all(|disk| disk == *first);
    let is_too_much = found.len() < tasks
        || unread.iter().any(|(disk, _)| disk != first)
        || had_one_host && unread.len().max(left_of_last_team) > 1;
    // The folder of a task that is absent is unread too, and the job itself waits for that node.
    (is_too_much && all.len() == tasks).then(|| {
        let folders = Vec::from_iter(unread.iter().map(|(disk, it)| format!("{} on {}", it.path, host_of_disk(disk))));
        format!(
            "the job has saved reads that cannot be read again, and no task is left to read {}; give each host as many \
             tasks as it had, with --ntasks-per-node, or remove {} to start afresh",
            folders.join(", "),
            current.home
        )
    })
}

/// Gives whether the folders that are claimed and the copies that have a manifest let a job go on, or else why it can neither go on nor be given up.
///
/// Any one folder will do if the files are the same, or the job may have published. Otherwise a job that has lost more than one
/// starts afresh. Reads that cannot be read again are given up only if all tasks are here, on every host that may have had them,
/// and none has them. A stream that is open goes on only from a folder of the last team.
fn goes_on(
    all: &BTreeMap<usize, Registration>,
    (claims, copies): (&[(usize, Claim)], &[Claim]),
    current: &Current,
    needs: Needs,
) -> Result<bool, String> {
    let has_manifest = claims.iter().any(|(_, it)| it.epoch.is_some()) || !copies.is_empty();
    if !current.has_streams && !are_files_gone(all) {
        let has_same_files = all.values().all(|it| !it.findings.sees_other_files);
        let folders = BTreeSet::from_iter(claims.iter().map(|(_, it)| it).chain(copies).map(|it| it.folder)).len();
        // Without a manifest the nodes draw a new job, whose reads the record would pass off as those of its command.
        let is_whole = folders + 1 >= needs.tasks && (has_manifest || needs.has_begun_it);
        return Ok(!needs.has_streams && (is_whole || (has_same_files || needs.may_have_published) && has_manifest));
    }
    let here = BTreeSet::from_iter(all.values().map(|it| &it.disk));
    let absent =
        Vec::from_iter(current.disks.iter().filter(|disk| !here.contains(disk)).map(|disk| host_of_disk(disk)));
    let last = &current.last_team.disks;
    let is_up_to_date = |(task, it): &(usize, Claim)| {
        it.has_all_closings || current.last_team.has(it.folder, &all[task].disk, it.epoch)
    };
    let is_latest_copy = |it: &Claim| it.has_all_closings || current.last_team.has_copy(it.folder, it.epoch);
    let trouble = "the job may have saved reads that cannot be read again";
    match has_manifest {
        false if !absent.is_empty() => Err(format!(
            "{trouble}, and no task finds any; resume it on {} with the --state-dir or TMPDIR that it had",
            absent.join(",")
        )),
        false if all.len() < needs.tasks => {
            Err(format!("{trouble}, and only absent tasks can have any; start them all"))
        }
        false if needs.has_streams && claims.iter().any(|(_, it)| it.has_batches) => {
            Err(format!("{trouble}, and all of its manifests are lost or damaged; restore one"))
        }
        // Without a manifest, only the record in a folder can say that a file which is gone has been saved.
        false => Ok(are_files_gone(all) && !claims.is_empty()),
        true if last.is_empty() || claims.iter().any(is_up_to_date) || copies.iter().any(is_latest_copy) => Ok(true),
        true => Err(format!(
            "{trouble}, and these tasks have only older folders; resume it on {} with the --state-dir or TMPDIR that it had",
            Vec::from_iter(BTreeSet::from_iter(last.values().map(|disk| host_of_disk(disk)))).join(",")
        )),
    }
}

/// Gives each folder to the first task that claims it, under its old number unless an earlier claim has that too. The
/// other tasks get their own numbers if those are free, or else what is left.
fn number_nodes(present: &[usize], mut claims: Vec<(usize, Claim)>, nodes: usize) -> BTreeMap<usize, Place> {
    let (mut free, mut folders) = (BTreeSet::from_iter(0..nodes), BTreeSet::new());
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

    fn job(tasks: usize, has_streams: bool, disks: BTreeSet<String>) -> (Current, Needs) {
        let needs = Needs {
            tasks,
            has_streams,
            use_saved_pipes: false,
            may_have_published: false,
            has_begun_it: true,
            new_id: 8,
        };
        (Current { id: 7, has_streams, disks, last_team: LastTeam::default(), home: String::new() }, needs)
    }

    /// The list of tasks on these hosts, each of which may claim the folder `(node, id)` of a job on hosts 0 to 3.
    fn list(hosts: &[(usize, Option<(usize, u64)>)], has_streams: bool) -> PeerList {
        let register = |&(host, claim): &(usize, Option<_>)| {
            let claim = claim.map(|(node, folder)| Claim {
                job: 7,
                node,
                folder,
                epoch: Some(1),
                has_batches: true,
                has_all_closings: false,
            });
            Registration { address: format!("{host}:1"), disk: host.to_string(), claim, findings: Findings::default() }
        };
        let names = hosts.iter().map(register).enumerate().map(|(task, it)| it.file_name(task));
        let mut all = BTreeMap::from_iter(names.filter_map(|name| Registration::from_file_name(&name)));
        all.values_mut().for_each(|it| it.findings.sees_other_files = true);
        let (current, needs) = job(4, has_streams, (0..4).map(|host| host.to_string()).collect());
        PeerList::of(&all, Some(&current), needs)
    }

    #[test]
    fn a_job_resumes_after_the_loss_of_two_state_folders_only_if_it_has_streams() {
        let resumes = |kept: &[bool], has_streams| {
            let hosts = kept.iter().enumerate().map(|(host, kept)| (host, kept.then_some((host, host as u64))));
            list(&Vec::from_iter(hosts), has_streams).id == 7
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
        let (current, needs) = job(3, true, ["host".to_owned()].into());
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
