//! How the tasks of `srun` learn each other's addresses, through a folder that they share.
//!
//! Each task registers its address there. Once all have, or most have and no more arrive, any task may write the list of
//! peers. The list gets its name by a hard link, which fails if the name is taken, so all tasks read the same one.
//!
//! The folder is named for the Slurm job, the number of times that it has been requeued, and the step. So the addresses
//! of an earlier attempt are never taken for current. A registration is an empty file whose name holds all of its data,
//! and a waiting task only lists the folder. That is one request to the file server, and unlike a test for one name, NFS
//! does not answer it from its cache of missing files.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use thresh_files::{Mark, MarkedFolder, NodeFiles};

use crate::args::NOWHERE;
use crate::exit::Transient;
use crate::slurm_step::Step;
use crate::state::{StateDir, read_json};

const FOLDER_PREFIX: &str = "rendezvous-";
const PEER_LIST: &str = "peer-list";
const PROPOSAL_PREFIX: &str = "proposal-";
/// The job starts without the rest once no task has come for this long, or for half the pause limit if that is less.
const LONGEST_GAP: Duration = Duration::from_secs(20);
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// What one task tells the others.
pub struct Registration {
    pub address: String,
    /// The lineage of its state folder, if that has survived from an earlier attempt.
    pub lineage: Option<u64>,
}

/// What all tasks agree on.
#[derive(Serialize, Deserialize)]
pub struct PeerList {
    /// The address of each task. One that has not arrived is [`NOWHERE`], so the others keep their numbers and their folders.
    pub peers: Vec<String>,
    /// A random number that attempts share if each resumes the one before. The state of other lineages is ignored.
    pub lineage: u64,
}

pub struct Rendezvous {
    shared: StateDir,
    folder: MarkedFolder,
    task: usize,
    tasks: usize,
    limit: Duration,
}

impl Rendezvous {
    pub fn new(shared: &StateDir, mark: Mark, step: &Step, limit_seconds: u64) -> Result<Self> {
        let name = format!("{FOLDER_PREFIX}{}.{}.{}", step.job, step.restarts, step.number);
        let (folder, limit) = (MarkedFolder::at(shared.path().join(name)), Duration::from_secs(limit_seconds));
        folder.create(mark).with_context(|| format!("cannot make {}", folder.path().display()))?;
        Ok(Self { shared: shared.clone(), folder, task: step.task, tasks: step.tasks, limit })
    }

    /// Registers this task, and waits for the list of peers. Gives `None` if that was written without this task.
    pub fn join(&self, registration: &Registration, has_streams: bool) -> Result<Option<PeerList>> {
        let place = self.folder.path().display();
        let left = self.folder.write(&registration.file_name(self.task), b"");
        left.with_context(|| format!("cannot write in {place}; make room, or choose another OUT"))?;
        let (began, mut last_arrival, mut present) = (Instant::now(), Instant::now(), 0);
        loop {
            let names = self.folder.list().with_context(|| format!("cannot list {place}"))?;
            if names.iter().any(|name| name == PEER_LIST) {
                let list: PeerList =
                    read_json(self.folder.path(), PEER_LIST).with_context(|| format!("cannot read {place}"))?;
                return Ok((list.peers.get(self.task) == Some(&registration.address)).then_some(list));
            }
            let registrations: BTreeMap<_, _> =
                names.iter().filter_map(|name| Registration::from_file_name(name)).collect();
            if registrations.len() > present {
                (present, last_arrival) = (registrations.len(), Instant::now());
            }
            let have_stopped_coming = last_arrival.elapsed() > LONGEST_GAP.min(self.limit / 2);
            if present == self.tasks || 2 * present > self.tasks && have_stopped_coming {
                self.propose(&PeerList::of(&registrations, self.tasks, has_streams))?;
                continue;
            }
            ensure!(
                last_arrival.elapsed() <= self.limit,
                Transient(format!(
                    "only {present} of {} tasks have come to {place}; OUT must be on a filesystem that all of \
                     them share. For a separate job in each task, give --nodes",
                    self.tasks
                ))
            );
            std::thread::sleep((began.elapsed() / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
        }
    }

    fn propose(&self, list: &PeerList) -> Result<()> {
        let (draft, folder) = (format!("{PROPOSAL_PREFIX}{}", self.task), self.folder.path());
        self.folder.write(&draft, &serde_json::to_vec(list)?)?;
        let is_first = self.folder.link(&draft, PEER_LIST);
        if !is_first.with_context(|| format!("cannot make a hard link in {}", folder.display()))? {
            return Ok(());
        }
        let absent: Vec<_> = (0..self.tasks).filter(|&task| list.peers[task] == NOWHERE).collect();
        if !absent.is_empty() {
            tracing::warn!("tasks {absent:?} have not started; going on without them");
        }
        Ok(())
    }

    /// Removes what is left of this rendezvous and of earlier ones. Other tasks do the same at the same time.
    pub fn clear(self) {
        let entries = fs::read_dir(self.shared.path()).into_iter().flatten().flatten();
        let folders = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(FOLDER_PREFIX));
        // Another user may have given such a name to a node's folder, whose saved reads must then stay.
        let is_ours = |name: &str| {
            name == PEER_LIST || name.starts_with(PROPOSAL_PREFIX) || Registration::from_file_name(name).is_some()
        };
        for folder in folders.map(|entry| MarkedFolder::at(entry.path())) {
            if folder.list().is_ok_and(|names| !names.iter().any(|name| NodeFiles::is_ours(name))) {
                let _ = folder.remove(is_ours);
            }
        }
    }
}

impl Registration {
    fn file_name(&self, task: usize) -> String {
        format!("{task}@{}@{}", self.address, self.lineage.map_or(String::new(), |lineage| lineage.to_string()))
    }

    fn from_file_name(name: &str) -> Option<(usize, Self)> {
        let (task, rest) = name.split_once('@')?;
        let (address, lineage) = rest.split_once('@')?;
        Some((task.parse().ok()?, Self { address: address.to_owned(), lineage: lineage.parse().ok() }))
    }
}

impl PeerList {
    /// An attempt resumes the last one if at most one task has lost its state. With more lost, the files must be read
    /// again anyway, so it starts afresh. But streamed reads cannot be read again, so a job with streams always resumes.
    fn of(registrations: &BTreeMap<usize, Registration>, tasks: usize, has_streams: bool) -> Self {
        let holders = |lineage: &u64| {
            registrations.values().filter(|registration| registration.lineage == Some(*lineage)).count()
        };
        let commonest = registrations.values().filter_map(|registration| registration.lineage).max_by_key(holders);
        let survivor = commonest.filter(|lineage| has_streams || holders(lineage) + 1 >= tasks);
        let address = |task| registrations.get(&task).map_or(NOWHERE, |registration| &registration.address).to_owned();
        Self { peers: (0..tasks).map(address).collect(), lineage: survivor.unwrap_or_else(|| fastrand::u64(..)) }
    }

    pub fn first_present(&self) -> usize {
        self.peers.iter().position(|peer| peer != NOWHERE).expect("the task that wrote it is on it")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_folder_is_not_cleared_under_the_name_of_a_rendezvous() {
        let (folder, mark) = (tempfile::tempdir().unwrap(), Mark { build: 1, job: 2 });
        let shared = StateDir::create(folder.path()).unwrap();
        let [saved, earlier, own] = ["1.0.0", "2.0.0", "3.0.0"].map(|name| {
            let folder = MarkedFolder::at(shared.path().join(format!("{FOLDER_PREFIX}{name}")));
            folder.create(mark).map(|()| folder).unwrap()
        });
        saved.write("batches-0000000000000001-0", b"reads").unwrap();
        [PEER_LIST, "proposal-0", "0@host:1@"].iter().for_each(|name| earlier.write(name, b"").unwrap());
        Rendezvous { shared, folder: own, task: 0, tasks: 1, limit: Duration::ZERO }.clear();
        assert_eq!((saved.mark().unwrap(), saved.list().unwrap().len()), (Some(mark), 2));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_job_resumes_after_the_loss_of_two_state_folders_only_if_it_has_streams() {
        let resumes = |lineages: &[Option<u64>], has_streams| {
            let registrations = lineages.iter().map(|&lineage| Registration { address: "host:1".to_owned(), lineage });
            PeerList::of(&registrations.enumerate().collect(), 4, has_streams).lineage == 7
        };
        assert!(resumes(&[None, None, Some(7), Some(7)], true));
        let goes_on = |lineages: &[Option<u64>]| resumes(lineages, false);
        assert!(goes_on(&[Some(7); 4]));
        assert!(goes_on(&[Some(7); 3]));
        assert!(goes_on(&[Some(8), Some(7), Some(7), Some(7)]));
        assert!(!goes_on(&[None, Some(7), Some(7)]));
        assert!(!goes_on(&[Some(7), None, Some(7), Some(8)]));
    }
}
