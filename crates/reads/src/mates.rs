//! Tells from the first read names whether two files are mates.

use std::collections::HashSet;
use std::path::Path;

use crate::error::InputError;
use crate::names::template_name;
use crate::stream::for_each_record;

/// Returns whether two regular files hold each other's mates, judging by the read names at their starts.
///
/// One shared name is enough, wherever it stands. Mates that are out of step are thus still taken for mates, and are
/// refused when they are read, instead of being assembled as single reads unnoticed.
pub fn share_read_names(first: &Path, second: &Path) -> bool {
    let names = |path| HashSet::<_>::from_iter(first_template_names(path, 2000));
    !names(first).is_disjoint(&names(second))
}

/// Returns the names of the first reads in a regular file, without the endings that tell mates apart.
pub fn first_template_names(path: &Path, most: usize) -> Vec<Vec<u8>> {
    struct Stop;
    impl From<InputError> for Stop {
        fn from(_: InputError) -> Self {
            Self
        }
    }
    let mut names = Vec::new();
    // Damage only ends the sample early. It is reported when the file is read.
    let _ = for_each_record(path, |name, _| {
        names.push(template_name(name.as_bytes()).to_vec());
        if names.len() < most { Ok(()) } else { Err(Stop) }
    });
    names
}
