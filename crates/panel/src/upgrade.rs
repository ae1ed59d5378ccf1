//! Finds out what the tables and matrices of release 4d8eec97 do not say of themselves. They may be a colleague's, and are never rewritten.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};

use thresh_dna::Spectrum;
use thresh_files::out::{RECEIPT, RUN, SPECTRUM};
use thresh_rules::{Options, Rules};

use crate::identity::digest;
use crate::reader::{Checksums, Saved, open};

impl Saved {
    /// Whether a checksum has covered the threshold in a table's description, or else its spectrum gives the same one.
    pub(crate) fn vouches_for(&self, threshold: u64) -> bool {
        let by_spectrum = |spectrum| Rules::new(&Options::DEFAULT, self.description.k, &spectrum).min_count;
        self.folder.join(RECEIPT).exists()
            || self.thresholds_checksum().is_some()
            || self.spectrum().map(by_spectrum) == Some(threshold)
    }

    /// Release 4d8eec97 noted only the [lines](crate::Panel::lines) of a matrix's own sheet. The groups among those are asked in turn.
    pub(crate) fn tables_in_receipt(&self, seen: &mut BTreeSet<String>) -> Option<Vec<Option<String>>> {
        let mut tables = Vec::new();
        for line in thresh_files::anybodys_request(&self.folder)?["samples"].as_array()? {
            let mut parts = line.as_str()?.rsplit(" from count ");
            let (folder, sizes) = parts.next()?.split_once(": ")?.1.rsplit_once(", of ")?;
            let checksum = sizes.rsplit(' ').next()?.parse().ok()?;
            let own = digest(folder.as_ref(), checksum);
            let saved = Self::read(folder.as_ref()).ok().filter(|it| it.description.checksum == checksum);
            match (saved.filter(|_| seen.insert(own.clone())), parts.count()) {
                (Some(saved), _) => tables.extend(saved.tables_beside(seen)),
                (None, 1) => tables.push(Some(own)),
                (None, samples) => tables.extend(vec![None; samples]),
            }
        }
        Some(tables)
    }

    fn thresholds_checksum(&self) -> Option<u32> {
        serde_json::from_reader::<_, Checksums>(self.text(RUN)?).ok()?.thresholds_checksum
    }

    fn spectrum(&self) -> Option<Spectrum> {
        let mut spectrum = Spectrum::default();
        for line in self.text(SPECTRUM)?.lines() {
            let line = line.ok()?;
            let (count, kmers) = line.split_once('\t')?;
            spectrum.add(count.parse().ok()?, kmers.parse().ok()?);
        }
        Some(spectrum)
    }

    fn text(&self, name: &str) -> Option<impl BufRead> {
        open(&self.folder.join(name)).ok().map(BufReader::new)
    }
}
