//! Reads a file whose content no other user may know or choose.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::folder::Folder;
use crate::links::follow_own_links;

const LONGEST: u64 = 4096;

/// The content of a secret file, without the white space that copying it to another host may have changed.
pub fn read_secret(path: &Path) -> io::Result<Vec<u8>> {
    let refuse = |reason: String| Err(io::Error::new(ErrorKind::PermissionDenied, reason));
    let (folder, name) = Folder::above(&follow_own_links(path)?)?;
    let file = folder.open(&name, File::options().read(true), "name another --secret-file")?;
    let found = file.metadata()?;
    if found.mode() & 0o077 != 0 {
        // Another user may have put this file here, so that the user's own `chmod` turns it into a secret that they know.
        return refuse(format!(
            "other users have access to it; if you made it and none can have read it, run `chmod 600 {0}`; or else \
             move it away, and make one with `(umask 077; openssl rand -hex 32 > {0})`",
            path.display()
        ));
    }
    // Files in /proc look private, though everybody can guess them. They claim to be empty, and are taken at their word.
    let mut content = Vec::new();
    file.take(found.len().min(LONGEST)).read_to_end(&mut content)?;

    // Who can write to a folder may be able to give this name to another of the user's files, such as a list of peers.
    let is_encoded = content.iter().all(|byte| byte.is_ascii_alphanumeric() || b"+/=-_\r\n".contains(byte));
    if !is_encoded && (folder.is_shared()? || Folder::above(path)?.0.is_shared()?) {
        return refuse(format!(
            "other users can write to its folder, and it does not look like a secret; move it away, and make one with \
             `(umask 077; openssl rand -hex 32 > {})`",
            path.display()
        ));
    }
    Ok(content.trim_ascii().to_vec())
}
