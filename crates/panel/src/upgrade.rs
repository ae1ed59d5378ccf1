//! Checks the threshold of a table of release 4d8eec97, of which only the receipt has a checksum.

use std::io::{BufRead, BufReader};

use thresh_dna::Spectrum;
use thresh_files::out::{RECEIPT, RUN, SPECTRUM};
use thresh_rules::{Options, Rules};

use crate::reader::{Checksums, Saved, open};

impl Saved {
    /// Whether a checksum has covered the threshold in a table's description, or else its spectrum gives the same one.
    pub(crate) fn vouches_for(&self, threshold: u64) -> bool {
        let by_spectrum = |spectrum| Rules::new(&Options::DEFAULT, self.description.k, &spectrum).min_count;
        self.folder.join(RECEIPT).exists()
            || self.thresholds_checksum().is_some()
            || self.spectrum().map(by_spectrum) == Some(threshold)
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
