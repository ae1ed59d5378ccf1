//! How the tasks of `srun` learn each other's addresses, through a folder that they share.
//!
//! Each task registers its address there. Once all have, or most have and no more arrive, any task may write the list of
//! peers. Only the first list gets its name, so all tasks read the same one. It keeps a place for each task that is late.
//! A task that cannot start registers without an address, so that the others need not wait for it.
//!
//! The folder is named for the Slurm job, the number of times that it has been requeued, and the step. So the addresses
//! of an earlier attempt are never taken for current. A registration is a file whose name holds all of its data,
//! and a waiting task only lists the folder. That is one request to the file server, and unlike a test for one name, NFS
//! does not answer it from its cache of missing files. A task that has [`Findings`], which is rare, writes those first.
//!
//! The folder goes when the job is over: with the first task that hears of its end, or else once the tasks have given up. One
//! task that gives up may only have been cut off. The example script goes by that, and so does the step's next command.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use thresh_cluster::Outcome;
use thresh_files::{Mark, MarkedFolder, NodeFiles};

use super::peer_list::{Failure, Findings, PeerList, Registration};
use crate::args::NOWHERE;
use crate::host::slurm_step::Step;
use crate::process::exit;
use crate::process::exit::{TRY_AGAIN, Transient};
use crate::state::meetings::{FOLDER_PREFIX, folders_in};
use crate::state::{StateDir, read_json};

const PEER_LIST: &str = "peer-list";
const FINDINGS_PREFIX: &str = "findings-";
const PROPOSAL_PREFIX: &str = "proposal-";
/// The job starts without the rest once no task has come for this long, or for half the pause limit if that is less.
const LONGEST_GAP: Duration = Duration::from_secs(20);
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Another step whose tasks have met in the same OUT, or are meeting there.
pub struct Rival {
    pub addresses: Vec<String>,
    /// Whether it has yet to draw up its list, and would wait for this step to give way.
    pub goes_first: bool,
}

#[derive(Clone)]
pub struct Rendezvous {
    folder: MarkedFolder,
    /// Those of other steps that were there when this task began. If it hangs, any that come later may be in use.
    earlier: Vec<MarkedFolder>,
    mark: Mark,
    task: usize,
    tasks: usize,
    limit: Duration,
}

impl Rendezvous {
    pub fn new(shared: &StateDir, mark: Mark, step: &Step, limit_seconds: u64) -> Self {
        let folder = MarkedFolder::at(shared.path().join(format!("{FOLDER_PREFIX}{}", step.name())));
        let limit = Duration::from_secs(limit_seconds);
        let earlier = folders_in(shared.path()).filter(|it| it.path() != folder.path()).collect();
        Self { folder, earlier, mark, task: step.task, tasks: step.tasks, limit }
    }

    /// Whether an earlier step of this Slurm job has met here, and has not seen the job end.
    pub fn follows_step_of(&self, job: u64) -> bool {
        let mut names = self.earlier.iter().filter_map(|it| it.path().file_name()?.to_str());
        names.any(|name| name.starts_with(&format!("{FOLDER_PREFIX}{job}.")))
    }

    /// The other steps that have not been refused. One of this Slurm job counts only unless it has got as far as to be `listed`,
    /// since it may then be a failed attempt whose tasks are frozen.
    pub fn rivals(&self, job: u64, listed: &str) -> Vec<Rival> {
        let describe = |folder: MarkedFolder| {
            let is_own = folder.path().file_name()?.to_str()?.starts_with(&format!("{FOLDER_PREFIX}{job}."));
            let (names, is_lower) = (
                folder.list().ok().filter(|_| folder.path() != self.folder.path())?,
                folder.path() < self.folder.path(),
            );
            let addresses = names.iter().filter_map(|name| Some(Registration::from_file_name(name)?.1.address));
            let list = Self { folder, ..self.clone() }.list();
            let rival = Rival { addresses: addresses.collect(), goes_first: is_lower && list.is_none() };
            let is_last_attempt = is_own && listed.lines().any(|line| rival.addresses.iter().any(|it| it == line));
            (!is_last_attempt && list.is_none_or(|it| it.refusal.is_none())).then_some(rival)
        };
        self.folder.path().parent().into_iter().flat_map(folders_in).filter_map(describe).collect()
    }

    /// Registers this task, and waits for the list of peers. If none is there yet, it may use `draw_up` to make one, unless
    /// that leaves it to another task. If the job `needs_all` tasks, it waits the whole pause limit for the last.
    ///
    /// A slow task of the last command may clear the folder away meanwhile, so a failure in it is not final at once.
    pub fn join(
        &self,
        registration: &Registration,
        needs_all: bool,
        draw_up: impl Fn(&BTreeMap<usize, Registration>) -> Option<PeerList>,
    ) -> Result<PeerList> {
        let (began, usual_gap) = (Instant::now(), LONGEST_GAP.min(self.limit / 2));
        // A list that has this task already is that of the step's last command, whose other tasks are still leaving.
        while self.list().is_some_and(|it| it.tasks.contains_key(&self.task)) && began.elapsed() < usual_gap {
            pause_since(began);
        }
        let mut pause = SHORTEST_PAUSE;
        loop {
            match self.try_to_join(registration, if needs_all { self.limit } else { usual_gap }, &draw_up) {
                Err(error) if !error.is::<Transient>() && pause < 4 * LONGEST_PAUSE => std::thread::sleep(pause),
                joined => return joined,
            }
            pause *= 2;
        }
    }

    /// Tells the other tasks that this one, on this `host`, cannot start. It waits a while for them to come and see that.
    pub fn report(&self, host: &str, error: &anyhow::Error) {
        let failure = Some(Failure { reason: format!("{error:#}"), may_pass: exit::code(error) == TRY_AGAIN });
        let findings = Findings { failure, ..Findings::default() };
        let registration = Registration { address: NOWHERE.to_owned(), disk: host.to_owned(), claim: None, findings };
        let impatient = Self { limit: self.limit.min(LONGEST_GAP), ..self.clone() };
        let _ = impatient.join(&registration, false, |_| None);
        self.withdraw();
    }

    fn try_to_join(
        &self,
        registration: &Registration,
        longest_gap: Duration,
        draw_up: impl Fn(&BTreeMap<usize, Registration>) -> Option<PeerList>,
    ) -> Result<PeerList> {
        let (place, own_name) = (self.folder.path().display(), registration.file_name(self.task));
        self.folder.create(self.mark).with_context(|| format!("cannot make {place}"))?;
        let leave = |name: &str, content: &[u8]| {
            let left = self.folder.write_unsynced(name, content);
            left.with_context(|| format!("cannot write in {place}; make room, or choose another OUT"))
        };
        if registration.findings != Findings::default() {
            leave(&format!("{FINDINGS_PREFIX}{}", self.task), &serde_json::to_vec(&registration.findings)?)?;
        }
        leave(&own_name, b"\n")?;
        let (began, mut last_arrival, mut present) = (Instant::now(), Instant::now(), 0);
        loop {
            let names = self.folder.list().with_context(|| format!("cannot list {place}"))?;
            if names.iter().any(|name| name == PEER_LIST) {
                return self.list().with_context(|| format!("cannot read {place}"));
            }
            ensure!(names.contains(&own_name), "{place} keeps being cleared away; end any other job in this OUT");
            let mut registrations: BTreeMap<_, _> =
                names.iter().filter_map(|name| Registration::from_file_name(name)).collect();
            if registrations.len() > std::mem::replace(&mut present, registrations.len()) {
                last_arrival = Instant::now();
            }
            let gap = last_arrival.elapsed();
            let are_enough = 2 * registrations.values().filter(|it| it.address != NOWHERE).count() > self.tasks;
            if present == self.tasks || are_enough && gap > longest_gap {
                self.read_findings(&mut registrations).with_context(|| format!("cannot read {place}"))?;
                registrations.retain(|_, it| it.address != NOWHERE || !are_enough);
                let list =
                    if are_enough { draw_up(&registrations) } else { Some(PeerList::of_failures(&registrations)) };
                if let Some(list) = list {
                    self.propose(&list)?;
                    continue;
                }
                let trouble = || Transient(format!("other tasks in {place} see a job that this host does not"));
                ensure!(gap <= longest_gap + self.limit, trouble());
                pause_since(began);
                continue;
            }
            ensure!(
                gap <= self.limit,
                Transient(format!(
                    "only {present} of {} tasks have come to {place}; OUT must be on a filesystem that all of \
                     them share. For a separate job in each task, give --nodes",
                    self.tasks
                ))
            );
            pause_since(began);
        }
    }

    pub fn list(&self) -> Option<PeerList> {
        self.folder
            .list()
            .ok()?
            .iter()
            .any(|name| name == PEER_LIST)
            .then(|| read_json(self.folder.path(), PEER_LIST))?
    }

    /// The addresses of the list, and of the tasks that have come since.
    pub fn addresses(&self, list: &PeerList) -> Vec<String> {
        let (mut addresses, late) = (list.peers.clone(), list.late_nodes());
        let names = if late.is_empty() { Vec::new() } else { self.folder.list().unwrap_or_default() };
        for (task, registration) in names.iter().filter_map(|name| Registration::from_file_name(name)) {
            late.get(&task).into_iter().for_each(|&node| addresses[node].clone_from(&registration.address));
        }
        addresses
    }

    /// It lists the folder anew, since a listing that shows a registration may have missed a file made just before that.
    fn read_findings(&self, registrations: &mut BTreeMap<usize, Registration>) -> Result<()> {
        for name in self.folder.list()? {
            let task = name.strip_prefix(FINDINGS_PREFIX).and_then(|task| task.parse().ok());
            if let Some(registration) = task.and_then(|task| registrations.get_mut(&task)) {
                registration.findings = serde_json::from_slice(&thresh_files::read_own(self.folder.path(), &name)?)?;
            }
        }
        Ok(())
    }

    fn propose(&self, list: &PeerList) -> Result<()> {
        let (draft, folder) = (format!("{PROPOSAL_PREFIX}{}", self.task), self.folder.path());
        let written = self.folder.write(&draft, &serde_json::to_vec(list)?);
        written.with_context(|| format!("cannot write in {}; make room, or choose another OUT", folder.display()))?;
        let is_first = self.folder.name_unless_taken(&draft, PEER_LIST);
        if !is_first.with_context(|| format!("cannot write in {}; choose another OUT", folder.display()))? {
            return Ok(());
        }
        let absent: Vec<_> = (0..self.tasks).filter(|&task| !list.tasks.contains_key(&task)).collect();
        if !absent.is_empty() {
            tracing::warn!("tasks {absent:?} have not started; going on without them until they do");
        }
        Ok(())
    }

    /// Takes this task's registration back, since it will run no node. The others may have yet to read the list.
    pub fn withdraw(&self) {
        if self.unregister() == Some(0) {
            remove(&self.folder);
        }
    }

    /// Leaves once this task's node has ended. Other tasks do the same at the same time.
    pub fn leave(&self, list: &PeerList, outcome: &Outcome) {
        self.remove_earlier();
        let is_still_ours = self.list().is_some_and(|it| it.peers == list.peers);
        let have_most_left = || self.unregister().is_some_and(|staying| 2 * staying <= self.tasks);
        if is_still_ours && (!matches!(outcome, Outcome::Failed(_)) || have_most_left()) {
            remove(&self.folder);
        }
    }

    pub fn remove_earlier(&self) {
        self.earlier.iter().for_each(remove);
    }

    /// Gives the number of tasks that are still registered.
    fn unregister(&self) -> Option<usize> {
        let is_own = |name: &str| {
            name == format!("{FINDINGS_PREFIX}{}", self.task)
                || Registration::from_file_name(name).is_some_and(|(task, _)| task == self.task)
        };
        self.folder.remove_files(is_own).ok()?;
        Some(self.folder.list().ok()?.iter().filter_map(|name| Registration::from_file_name(name)).count())
    }
}

pub fn pause_since(began: Instant) {
    std::thread::sleep((began.elapsed() / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
}

fn remove(folder: &MarkedFolder) {
    let is_ours = |name: &str| {
        name == PEER_LIST
            || [FINDINGS_PREFIX, PROPOSAL_PREFIX].iter().any(|prefix| name.starts_with(prefix))
            || Registration::from_file_name(name).is_some()
    };
    // Another user may have given such a name to a node's folder, whose saved reads must then stay.
    if folder.list().is_ok_and(|names| !names.iter().any(|name| NodeFiles::is_ours(name))) {
        let _ = folder.remove(is_ours);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_folder_is_not_cleared_under_the_name_of_a_rendezvous() {
        let (folder, mark) = (tempfile::tempdir().unwrap(), Mark { build: 1, job: 2 });
        let shared = StateDir::create(folder.path()).unwrap();
        let [saved, earlier] = ["1.0.0", "2.0.0"].map(|name| {
            let folder = MarkedFolder::at(shared.path().join(format!("{FOLDER_PREFIX}{name}")));
            folder.create(mark).map(|()| folder).unwrap()
        });
        saved.write("batches-0000000000000001-0", b"reads").unwrap();
        [PEER_LIST, "proposal-0", "0@host:1@host@null"].iter().for_each(|name| earlier.write(name, b"").unwrap());
        folders_in(shared.path()).for_each(|it| remove(&it));
        assert_eq!((saved.mark().unwrap(), saved.list().unwrap().len()), (Some(mark), 2));
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
