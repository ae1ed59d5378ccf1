//! The job's secret and the file that holds it.

use std::fmt;
use std::io::{self, ErrorKind};
use std::path::Path;

use ring::rand::{self, SystemRandom};
use ring::{hkdf, hmac};

const LENGTH_MIN: usize = 32;
/// Changing this label changes every key, so that nodes of different versions refuse each other.
const DERIVATION: &[u8] = b"thresh transport key 1";

/// What every node and client of one job knows, and nobody else.
#[derive(Clone)]
pub struct Secret {
    seed: [u8; 32],
}

impl Secret {
    /// Derives the secret from `material`, which the caller knows to be unguessable.
    pub fn from_bytes(material: &[u8]) -> Self {
        let mut seed = [0; 32];
        hkdf::Salt::new(hkdf::HKDF_SHA256, DERIVATION)
            .extract(material)
            .expand(&[b"ed25519"], hkdf::HKDF_SHA256)
            .and_then(|key| key.fill(&mut seed))
            .expect("a seed is as long as one SHA-256 digest");
        Self { seed }
    }

    /// Reads a secret file, ignoring white space at its ends. Refuses one that is short, or that another user could know.
    pub fn load(path: &Path) -> io::Result<Self> {
        read_material(path).map(|material| Self::from_bytes(&material)).map_err(|error| name_file(path, error))
    }

    /// Reads a secret file, first making a random one if there is none. Processes that race get the same secret.
    pub fn load_or_create(path: &Path) -> io::Result<Self> {
        match Self::load(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                thresh_files::create_secret(path, Self::random_text()?.as_bytes()).map_err(|it| name_file(path, it))?;
                Self::load(path)
            }
            loaded => loaded,
        }
    }

    /// The content of a new secret file.
    pub fn random_text() -> io::Result<String> {
        let random: [u8; 32] = rand::generate(&SystemRandom::new())
            .map_err(|_| io::Error::other("the operating system gave no random bytes"))?
            .expose();
        Ok(random.iter().map(|byte| format!("{byte:02x}")).collect::<String>() + "\n")
    }

    /// The key of the tags, which tell nothing about the secret.
    pub(crate) fn key_of_tags(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.seed)
    }

    pub(crate) fn seed(&self) -> &[u8; 32] {
        &self.seed
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

fn read_material(path: &Path) -> io::Result<Vec<u8>> {
    let material = thresh_files::read_secret(path)?;
    if material.len() < LENGTH_MIN {
        let remedy = format!(
            "it is shorter than {LENGTH_MIN} bytes; make one with `(umask 077; openssl rand -hex 32 > {})`",
            path.display()
        );
        return Err(io::Error::new(ErrorKind::InvalidData, remedy));
    }
    Ok(material)
}

fn name_file(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("secret file {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn racing_creators_agree_and_leave_one_private_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("secret");
        let start = Barrier::new(32);
        let race = || {
            start.wait();
            Secret::load_or_create(&path).unwrap().seed
        };
        let seeds: Vec<_> = std::thread::scope(|scope| {
            let racers: Vec<_> = (0..32).map(|_| scope.spawn(race)).collect();
            racers.into_iter().map(|racer| racer.join().unwrap()).collect()
        });
        assert!(seeds.iter().all(|seed| *seed == seeds[0]));
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_ne!(Secret::load_or_create(&folder.path().join("other")).unwrap().seed, seeds[0]);
    }

    #[test]
    fn open_and_short_files_are_refused_with_the_remedy() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "hunter2\n").unwrap();
        assert!(Secret::load_or_create(file.path()).unwrap_err().to_string().contains("openssl rand"));
        fs::write(&file, [b'x'; 64]).unwrap();
        fs::set_permissions(&file, PermissionsExt::from_mode(0o640)).unwrap();
        assert!(Secret::load(file.path()).unwrap_err().to_string().contains("chmod 600"));
    }

    #[test]
    fn debug_output_does_not_depend_on_the_secret() {
        assert_eq!(format!("{:?}", Secret::from_bytes(b"one")), format!("{:?}", Secret::from_bytes(b"two")));
    }
}
