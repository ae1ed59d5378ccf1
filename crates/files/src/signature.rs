//! Signs a result on a filesystem that lets all users write to every file.
//!
//! Another user could change a result there together with its receipt, or in a way that keeps its CRC. So the receipt gets an
//! HMAC of itself and of all the files that it lists. The key is in the user's home, which the hosts of a cluster usually share.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use ring::hmac;

use crate::folder::Folder;
use crate::receipt::{REMEDY, Receipt, for_each_block};
use crate::results::RECEIPT;
use crate::{create_secret, read_secret, unique_number};

impl Receipt {
    /// Signs it if its `last_file` needs that. `open` gives the listed files, which may not have their names yet.
    ///
    /// A user who can keep no key still gets the result, and only [`Receipt::ensure_authentic`] fails.
    pub fn sign(&mut self, out: &Folder, last_file: &str, open: impl Fn(&str) -> io::Result<File>) -> io::Result<()> {
        if out.lets_others_change(&open(last_file)?.metadata()?).unwrap_or(true)
            && let Ok(key) = key().or_else(|it| if it.kind() == ErrorKind::NotFound { new_key() } else { Err(it) })
        {
            self.signature = Some(self.signature_by(&key, out, open)?);
        }
        Ok(())
    }

    /// Fails if another user may have made or changed it, or a file that it lists.
    pub fn ensure_authentic(&self, out: &Folder) -> io::Result<()> {
        let open = |name: &str| out.open(name, File::options().read(true), REMEDY);
        if !out.lets_others_change(&open(RECEIPT)?.metadata()?)? {
            return Ok(());
        }
        let (place, path) = (out.path().display(), key_path().display().to_string());
        let finding = match (&self.signature, key()) {
            (None, _) => format!("this one was copied here, or its job could not use {path} to sign it"),
            (_, Err(error)) => format!("its signature cannot be checked without {path} ({error})"),
            (Some(found), Ok(key)) if *found == self.signature_by(&key, out, open)? => return Ok(()),
            _ => format!("this one has been changed, or was signed with another key than {path}"),
        };
        Err(io::Error::other(format!(
            "the filesystem of {place} lets other users change a result together with its receipt, and {finding}; run \
             the job again with a private XDG_STATE_HOME that all hosts share, or mount OUT so that only you can write"
        )))
    }

    fn signature_by(&self, key: &[u8], out: &Folder, open: impl Fn(&str) -> io::Result<File>) -> io::Result<String> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, key);
        let mut whole = hmac::Context::with_key(&key);
        whole.update(&serde_json::to_vec(&(self.id, self.reads, &self.request, &self.files, &self.parts))?);
        for name in self.files.iter().map(|it| &it.name).chain(&self.parts) {
            let mut content = ring::digest::Context::new(&ring::digest::SHA256);
            for_each_block(open(name)?, |block| {
                content.update(block);
                out.beat();
            })?;
            whole.update(content.finish().as_ref());
        }
        Ok(whole.sign().as_ref().iter().map(|byte| format!("{byte:02x}")).collect())
    }
}

fn key_path() -> PathBuf {
    let named = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let home = || std::env::home_dir().filter(|it| it.is_absolute()).unwrap_or_else(|| "/".into());
    named.unwrap_or_else(|| home().join(".local/state")).join("thresh/signing-key")
}

fn key() -> io::Result<Vec<u8>> {
    let key = read_secret(&key_path())?;
    if key.len() < 32 { Err(io::Error::other("it is too short")) } else { Ok(key) }
}

fn new_key() -> io::Result<Vec<u8>> {
    let (path, text) = (key_path(), [(); 4].map(|()| format!("{:016x}", unique_number())).concat());
    let folder = Folder::named_or_private(crate::folder::split(&path)?.0)?;
    create_secret(&path, text.as_bytes()).and_then(|()| folder.sync()).and_then(|()| key())
}
