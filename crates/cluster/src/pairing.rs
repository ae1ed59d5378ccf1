//! Where the mates of a source's reads are, what the reads are for, and how both are stored.

use serde::{Deserialize, Serialize};
use thresh_reads::Lane;
use thresh_rules::library::GivenAs;

/// How the reads of a source are paired, and their role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Pairing {
    /// Where their mates are.
    pub mates: Mates,
    /// Their role.
    pub given_as: GivenAs,
}

/// Whether the reads of a source have mates, and where those are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mates {
    /// They have none. A stream that is fed by `thresh submit` says this too, since its client decides.
    #[default]
    None,
    /// Each first mate is followed by its second.
    Interleaved,
    /// The second mates are in the file with this absolute path.
    InFile(String),
}

impl Pairing {
    /// Ordinary reads without mates.
    pub const SINGLE: Self = Self { mates: Mates::None, given_as: GivenAs::Ordinary };

    /// Returns the pairing of a lane of ordinary reads whose files are given by their absolute paths.
    pub fn of(lane: &Lane<String>) -> Self {
        let mates = match lane {
            Lane::Single(_) => Mates::None,
            Lane::Interleaved(_) => Mates::Interleaved,
            Lane::Paired(_, second) => Mates::InFile(second.clone()),
        };
        Self { mates, given_as: GivenAs::Ordinary }
    }

    /// The same pairing in another role. Only two files can be mate pairs, and only single reads can be long ones.
    pub fn under(self, given_as: GivenAs) -> Self {
        match (&self.mates, given_as) {
            (Mates::None | Mates::Interleaved, GivenAs::MatePairs) => self,
            (Mates::Interleaved | Mates::InFile(_), GivenAs::LongReads) => self,
            _ => Self { given_as, ..self },
        }
    }
}

/// A pairing as it is saved and hashed. The first roles have forms of their own, and all later ones share the last.
#[derive(Serialize, Deserialize)]
enum Stored {
    Single,
    Interleaved,
    WithFile(String),
    MatePairs(String),
    LongReads,
    Other(Mates, GivenAs),
}

impl From<Pairing> for Stored {
    fn from(Pairing { mates, given_as }: Pairing) -> Self {
        match (mates, given_as) {
            (Mates::None, GivenAs::Ordinary) => Self::Single,
            (Mates::Interleaved, GivenAs::Ordinary) => Self::Interleaved,
            (Mates::InFile(second), GivenAs::Ordinary) => Self::WithFile(second),
            (Mates::InFile(second), GivenAs::MatePairs) => Self::MatePairs(second),
            (Mates::None, GivenAs::LongReads) => Self::LongReads,
            (mates, given_as) => Self::Other(mates, given_as),
        }
    }
}

impl From<Stored> for Pairing {
    fn from(stored: Stored) -> Self {
        let (mates, given_as) = match stored {
            Stored::Single => (Mates::None, GivenAs::Ordinary),
            Stored::Interleaved => (Mates::Interleaved, GivenAs::Ordinary),
            Stored::WithFile(second) => (Mates::InFile(second), GivenAs::Ordinary),
            Stored::MatePairs(second) => (Mates::InFile(second), GivenAs::MatePairs),
            Stored::LongReads => (Mates::None, GivenAs::LongReads),
            Stored::Other(mates, given_as) => (mates, given_as),
        };
        Self { mates, given_as }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pairing_keeps_its_stored_form() {
        let file = || Mates::InFile("b".into());
        for (mates, given_as, text, bytes) in [
            (Mates::None, GivenAs::Ordinary, r#""Single""#, &[0][..]),
            (Mates::Interleaved, GivenAs::Ordinary, r#""Interleaved""#, &[1]),
            (file(), GivenAs::Ordinary, r#"{"WithFile":"b"}"#, &[2, 1, b'b']),
            (file(), GivenAs::MatePairs, r#"{"MatePairs":"b"}"#, &[3, 1, b'b']),
            (Mates::None, GivenAs::LongReads, r#""LongReads""#, &[4]),
            (Mates::Interleaved, GivenAs::MatePairs, r#"{"Other":["Interleaved","MatePairs"]}"#, &[5, 1, 1]),
        ] {
            let pairing = Pairing { mates, given_as };
            assert_eq!(serde_json::to_string(&pairing).unwrap(), text);
            assert_eq!(postcard::to_stdvec(&pairing).unwrap(), bytes);
            assert_eq!(serde_json::from_str::<Pairing>(text).unwrap(), pairing);
        }
    }
}
