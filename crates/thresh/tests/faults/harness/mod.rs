//! The part of the harness that runs in the test's own process. It starts a [`Job`], injects faults, and checks
//! results.

mod client;
mod job;
mod namespaces;
mod process;
mod sample;
mod slurm;
mod storage;

use std::time::{Duration, Instant};

pub use client::{Stream, assert_refused};
pub use job::{Job, Setup};
pub use namespaces::{Namespaces, Partition};
pub use process::{Process, thresh};
pub use sample::{ASSEMBLIES, Assembly, FILE, SAMPLE, STREAM};
pub use slurm::Slurm;
pub use storage::Snapshot;

/// Only a hang takes this long, however busy the machine is.
const PATIENCE: Duration = Duration::from_secs(100);

/// Waits until `look` finds something.
#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Turns a function that takes a [`crate::rig::Spot`] into a module with one test for each phase.
macro_rules! in_every_phase {
    ($scenario:ident) => {
        in_every_phase!($scenario: in_ingest INGEST, in_trim TRIM, in_scatter SCATTER, in_count COUNT, in_link LINK,
            in_join JOIN, in_clean CLEAN, amid_the_passes AMID_PASSES, in_a_later_scatter LATER_SCATTER,
            in_a_later_clean LATER_CLEAN, in_publish PUBLISH);
    };
    ($scenario:ident: $($test:ident $spot:ident),*) => {
        mod $scenario {
            $(#[test]
            fn $test() {
                super::$scenario($crate::rig::Spot::$spot);
            })*
        }
    };
}
