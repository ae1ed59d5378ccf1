//! Ends the process if a look at a file or a folder hangs. That is for the start of a job, when no node yet minds its progress.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Once, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use super::exit;
use super::exit::Transient;

const LEAST_SECONDS: u64 = 10;

static LOOKS: Mutex<BTreeMap<u64, Wait>> = Mutex::new(BTreeMap::new());
static WATCHDOG: Once = Once::new();
static LIMIT_FOR_INPUTS: OnceLock<u64> = OnceLock::new();

struct Wait {
    place: PathBuf,
    remedy: &'static str,
    seconds: u64,
    waited: u64,
}

/// A look lasts until this is dropped.
pub struct Look(u64);

impl Look {
    /// Gives all later looks at inputs this `--pause-limit`. Without one, they may take any time.
    pub fn limit_inputs(pause_limit: u64) {
        LIMIT_FOR_INPUTS.get_or_init(|| pause_limit);
        thresh_reads::url::retry_for(Duration::from_secs(pause_limit));
    }

    pub fn at_input(path: &Path) -> Option<Self> {
        LIMIT_FOR_INPUTS.get().map(|&limit| Self::at(path, limit, "check that this host can reach it"))
    }

    pub fn at(place: &Path, pause_limit: u64, remedy: &'static str) -> Self {
        WATCHDOG.call_once(|| drop(std::thread::spawn(watch)));
        let mut looks = LOOKS.lock();
        let number = looks.last_key_value().map_or(0, |(last, _)| last + 1);
        looks.insert(
            number,
            Wait { place: place.to_owned(), remedy, seconds: pause_limit.max(LEAST_SECONDS), waited: 0 },
        );
        Self(number)
    }
}

impl Drop for Look {
    fn drop(&mut self) {
        LOOKS.lock().remove(&self.0);
    }
}

/// Seconds are counted one by one, so that a stop of this process does not count. Of looks within each other, the inner one is blamed.
fn watch() {
    loop {
        std::thread::sleep(Duration::from_secs(1));
        for Wait { place, remedy, seconds, waited } in LOOKS.lock().values_mut().rev() {
            *waited += 1;
            if waited > seconds {
                exit::with(&Transient(format!("no answer from {} for {seconds}s; {remedy}", place.display())).into());
            }
        }
    }
}
