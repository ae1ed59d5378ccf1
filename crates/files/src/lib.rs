//! Decides which files thresh has made. No other crate opens, deletes or replaces a file.
//!
//! thresh shares its folders with the user's files, so a familiar name such as `report.html` proves nothing. A file
//! counts as made by thresh only on one of three kinds of evidence:
//!
//! | Evidence | Used for | Module |
//! |---|---|---|
//! | A receipt in the same folder lists its size and checksum | Results, simulated reads | `receipt` |
//! | Its name contains a checksum of that name, which no other program would write | Drafts, parts, marks, locks | `name` |
//! | A mark beside it names its content, or the job that its folder belongs to | State | `state`, `shared` |
//!
//! Another user who can write to the folder could forge all three. So both the evidence and the file must belong to this
//! user, and be closed to writing by others. `folder` sees to that, and every other module reaches files through it.
//! Where a filesystem cannot close them, a result is signed: see `signature`.
//!
//! The system calls that destroy data are all in `destructive`, and every path is opened through `links`. `clippy.toml`
//! lists both kinds, and every crate of the product denies `clippy::disallowed_methods`, so a call
//! anywhere else fails the lint.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod destructive;
mod drafts;
mod failure;
mod first_names;
mod first_out;
mod first_writer;
mod folder;
mod links;
mod lists;
mod lock;
mod mount;
mod name;
pub mod out;
pub mod parts;
mod privacy;
mod private;
mod receipt;
mod replacing;
mod results;
mod rights;
mod secret;
mod shared;
mod signature;
mod simulation;
mod state;
mod status;
pub mod stops;
mod swap;
mod whereabouts;

pub use destructive::scratch_file;
pub use drafts::Drafts;
pub use failure::{is_disk_failure, is_lost_server, is_shortage_of_host, reworded};
pub use first_names::FirstNames;
pub use first_out::FirstOut;
pub use links::{
    ensure_may_follow, hand_out, has_unknown_link, heed_indirect_input, open_input, open_to_read, read_text,
};
pub use lists::ListFile;
pub use lock::{Access, Lock};
pub use mount::Mount;
pub use name::unique_number;
pub use privacy::{Audience, heed_mode};
pub use private::DRAFT_PREFIX;
pub use receipt::{Entry, anybodys_request, is_as_written};
pub use secret::{create_secret, read_secret};
pub use shared::{SharedFolder, read_own};
pub use simulation::SimulatedFiles;
pub use state::{JobFolder, Mark, MarkedFolder, NodeFiles, RECORD};
pub use swap::recover;
pub use whereabouts::{Whereabouts, links_on};
