//! Tells one table from another, so that none becomes two samples by way of two groups.

use std::collections::BTreeSet;
use std::path::Path;

use thresh_dna::mix;

use crate::description::Contents;
use crate::reader::Saved;

impl Saved {
    /// For each of its samples, a digest of that one's table, if it is known.
    pub(crate) fn tables(&self) -> Vec<Option<String>> {
        self.tables_beside(&mut BTreeSet::new())
    }

    /// Receipts may lead in a circle, so a group is `seen` only once.
    pub(crate) fn tables_beside(&self, seen: &mut BTreeSet<String>) -> Vec<Option<String>> {
        let Contents::Matrix { samples, tables, .. } = &self.description.contents else {
            return vec![Some(digest(&self.folder, self.description.checksum))];
        };
        let mut tables =
            if tables.is_empty() { self.tables_in_receipt(seen).unwrap_or_default() } else { tables.clone() };
        tables.resize(samples.len(), None);
        tables
    }
}

pub(crate) fn digest(folder: &Path, checksum: u32) -> String {
    let real = folder.canonicalize().unwrap_or_else(|_| folder.into());
    let bytes = real.as_os_str().as_encoded_bytes();
    format!("{:016x}", bytes.iter().fold(u64::from(checksum), |sum, &byte| mix(sum ^ u64::from(byte))))
}
