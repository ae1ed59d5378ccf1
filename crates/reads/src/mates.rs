//! Tells from the first read names whether two files are mates.

use std::collections::HashSet;
use std::path::Path;

use crate::error::InputError;
use crate::names::template_name;
use crate::stream::for_each_record_digest;

/// Returns whether two regular files may hold each other's mates, judging by the read names at their starts.
///
/// One shared name is enough, wherever it stands, and so is a file without reads. Mates that are out of step or cut
/// short are thus still taken for mates, and are refused when they are read, instead of being assembled as single reads.
pub fn may_be_mates(first: &Path, second: &Path) -> Result<bool, InputError> {
    let names = |path| first_template_names(path, 2000).map(HashSet::<_>::from_iter);
    let (first, second) = (names(first)?, names(second)?);
    Ok(first.is_empty() || second.is_empty() || !first.is_disjoint(&second))
}

/// Returns the names of the first reads in a regular file, without the endings that tell mates apart.
pub fn first_template_names(path: &Path, most: usize) -> Result<Vec<Vec<u8>>, InputError> {
    let mut names = Vec::new();
    let end = for_each_record_digest(path, |name, _| {
        names.push(template_name(name.as_bytes()).to_vec());
        if names.len() < most { Ok(()) } else { Err(None::<InputError>) }
    });
    match end {
        // Damage only ends the sample early. It is the same for every reader, and is reported when the file is read.
        Err(Some(error)) if !error.is_bad_content() => Err(error),
        _ => Ok(names),
    }
}
