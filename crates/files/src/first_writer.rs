//! Lets the first of several processes give its file a name, on any filesystem.
//!
//! A hard link does that in one step. Windows shares, exFAT and mounted buckets have none, so there the processes take turns:
//! whoever has made a certain file may look whether the name is free, and rename its own file.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use crate::folder::Folder;
use crate::state::REMEDY;
use crate::status::PRIVATE;
use crate::{DRAFT_PREFIX, destructive, name};

/// What filesystems without hard links answer.
const NO_LINKS: [Errno; 4] = [Errno::PERM, Errno::OPNOTSUPP, Errno::NOSYS, Errno::MLINK];
/// A turn takes two calls. A process that has held it for so long is taken to have died.
const LONGEST_TURN: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(20);

impl Folder {
    /// Gives a draft a name, unless that is taken. Gives whether it was free. The draft may keep its old name too.
    pub fn name_unless_taken(&self, draft: &str, name: &str) -> io::Result<bool> {
        match std::fs::hard_link(self.locate(draft), self.locate(name)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            Err(error) if Errno::from_io_error(&error).is_some_and(|it| NO_LINKS.contains(&it)) => {
                self.rename_in_turn(draft, name, LONGEST_TURN)
            }
            linked => linked.map(|()| true),
        }
    }

    fn rename_in_turn(&self, draft: &str, name: &str, patience: Duration) -> io::Result<bool> {
        let began = Instant::now();
        // The turn of a process that has died is never taken away, since two might do that. All go on to the next.
        let turn = |number: u64| name::checked(DRAFT_PREFIX, [0, 0, xxh3_64(name.as_bytes()) ^ number], "note");
        // A listing asks the server, whereas the test for one name may be answered from a cache.
        let is_taken = || io::Result::Ok(self.list()?.iter().any(|it| it == name));
        while !is_taken()? {
            let turn = turn(began.elapsed().div_duration_f64(patience) as u64);
            match self.create(&turn, PRIVATE, b"").map(drop) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    // Another user could take all turns in advance.
                    self.ensure_free_or_own(&turn, REMEDY)?;
                    std::thread::sleep(PAUSE);
                }
                Err(error) => return Err(error),
                Ok(()) => {
                    let rename = || destructive::rename((self, draft), (self, name)).map(|()| true);
                    let was_free = is_taken().and_then(|is_taken| if is_taken { Ok(false) } else { rename() });
                    return destructive::remove_file(self, &turn).and(was_free);
                }
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the numbers of the drafts whose processes were told that the name was free.
    fn race(path: &std::path::Path, patience: Duration) -> Vec<usize> {
        let try_as = |number: usize| {
            let (folder, draft) = (Folder::named(path).unwrap(), format!("draft-{number}"));
            folder.create(&draft, PRIVATE, number.to_string().as_bytes()).unwrap();
            folder.rename_in_turn(&draft, "list", patience).unwrap().then_some(number)
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..8).map(|number| scope.spawn(move || try_as(number))));
            threads.into_iter().filter_map(|it| it.join().unwrap()).collect()
        })
    }

    #[test]
    fn exactly_one_gets_the_name_even_after_a_process_has_died_in_its_turn() {
        for round in 0..41 {
            let (folder, has_died) = (tempfile::tempdir().unwrap(), round == 40);
            if has_died {
                let turn = name::checked(DRAFT_PREFIX, [0, 0, xxh3_64(b"list")], "note");
                std::fs::write(folder.path().join(turn), "").unwrap();
            }
            let first = race(folder.path(), if has_died { Duration::from_secs(3) } else { LONGEST_TURN });
            let content = std::fs::read_to_string(folder.path().join("list")).unwrap();
            assert_eq!(first, [content.parse::<usize>().unwrap()]);
        }
    }
}
