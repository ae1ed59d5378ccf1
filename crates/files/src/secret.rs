//! Makes and reads a file whose content no other user may know or choose.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::folder::Folder;

const LONGEST: u64 = 4096;
/// The bits of a mode that give others than the owner any right.
const OTHERS: u32 = 0o077;

/// The content of a secret file, without the white space that copying it to another host may have changed.
pub fn read_secret(path: &Path) -> io::Result<Vec<u8>> {
    let refuse = |reason: String| Err(io::Error::new(ErrorKind::PermissionDenied, reason));
    let (folder, name) = Folder::of_file(path)?;
    let file = folder.open(&name, File::options().read(true), "name another --secret-file")?;
    let found = file.metadata()?;
    let is_open = found.mode() & OTHERS != 0;
    if is_open && folder.forces_mode(OTHERS) {
        if folder.is_within_reach()? {
            return refuse(
                "other users have access to it, since its filesystem does not keep the mode 600; keep it on another, with \
                 --state-dir or --secret-file"
                    .to_owned(),
            );
        }
    } else if is_open {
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

/// Makes a secret file unless there is one. It is written under a temporary name, and gets its real one only if that is still free. So
/// no process reads half a secret, and of several that race, the first wins.
#[expect(clippy::disallowed_methods, reason = "the guard has reached the folder")]
pub fn create_secret(path: &Path, content: &[u8]) -> io::Result<()> {
    let (folder, name) = Folder::above(path)?;
    let mut draft = tempfile::NamedTempFile::new_in(folder.locate("."))?;
    draft.write_all(content).and_then(|()| draft.as_file().sync_all())?;
    match draft.persist_noclobber(folder.locate(&name)) {
        Err(refusal) if refusal.error.kind() != ErrorKind::AlreadyExists => Err(refusal.error),
        _ => Ok(()),
    }
}
