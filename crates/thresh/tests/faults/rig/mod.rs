//! The *rig* is the part of the harness that runs inside each node's process. It runs the `thresh` command with a
//! network, a disk and a scheduler that inject the faults that the test's [`Script`] asks for.
//!
//! The script is a file that is read anew before every frame, disk call and step, so a change holds for all nodes from
//! the moment that it is made. What the rig then does to a node, it appends to a log of [`Event`]s.

mod disk;
#[cfg(target_os = "linux")]
mod input;
mod network;
#[cfg(target_os = "linux")]
mod out;
mod script;
mod stepper;

use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

pub use script::{Board, Damage, DiskFault, Event, LinkFault, OutEvent, OutFault, Script, Spot};
use serde::{Deserialize, Serialize};
use thresh_cluster::Platform;

const VARIABLE: &str = "THRESH_RIG";
/// How often a thread that is being held up reads the script again.
const POLL: Duration = Duration::from_millis(10);

/// What a test tells the process of a node.
#[derive(Serialize, Deserialize)]
pub struct Rig {
    pub board: PathBuf,
    pub node: usize,
    pub peers: Vec<String>,
    pub args: Vec<String>,
}

static RIG: LazyLock<Rig> = LazyLock::new(|| serde_json::from_str(&std::env::var(VARIABLE).unwrap()).unwrap());

impl Rig {
    /// Starts the test executable itself as a node, so that the executable that users run needs no fault injection.
    pub fn command(&self) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "rig::node", "--ignored", "--nocapture"]);
        command.env(VARIABLE, serde_json::to_string(self).unwrap());
        command
    }

    fn script(&self) -> Script {
        Board(&self.board).script()
    }

    fn record(&self, event: Event) {
        Board(&self.board).record(self.node, event);
    }
}

#[test]
#[ignore = "not a test, but the entry point of the nodes that the tests start"]
fn node() {
    if std::env::var_os(VARIABLE).is_some() {
        #[cfg(target_os = "linux")]
        obey_permissions();
        thresh::main(RIG.args.iter().map(Into::into), hook);
    }
}

/// Keeps this thread, and those that it starts, from reading files that forbid it, even if the tests are run by root.
#[cfg(target_os = "linux")]
fn obey_permissions() {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    let mut sets = capabilities(None).unwrap();
    sets.effective -= CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
    set_capabilities(None, sets).unwrap();
}

fn hook(sound: Platform) -> Platform {
    let stepper = Arc::new(stepper::Stepper::new(sound.scheduler));
    Platform {
        network: Arc::new(network::Unreliable::new(sound.network)),
        disk: Arc::new(disk::Unreliable::new(sound.disk)),
        scheduler: stepper.clone(),
        observer: stepper,
        ..sound
    }
}
