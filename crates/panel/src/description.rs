//! What the `run.json` beside a table or a matrix says of it.
//!
//! The formats of KMC and kmersGWAS have no room for a checksum, a threshold or a filter. With those, a description stands for the
//! content wherever that is copied: nodes compare it, a receipt records it, and whoever reads all records checks them against it.

use serde::{Deserialize, Serialize};
use thresh_dna::mix;

/// Users keep tables for years. A field may be added with a default, and any other change needs a new number here.
pub(crate) const FORMAT: u32 = 1;

/// Describes a table or a matrix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The version of this description, and of the checksum.
    pub format: u32,
    /// The length of a k-mer.
    pub k: usize,
    /// The number of records.
    pub kmers: u64,
    /// The sum of their hashes. It has only 32 bits, since many programs change greater numbers in JSON.
    pub checksum: u32,
    /// What a record says of its k-mer.
    #[serde(flatten)]
    pub contents: Contents,
}

impl Description {
    /// A table has none.
    pub(crate) fn samples(&self) -> &[Sample] {
        if let Contents::Matrix { samples, .. } = &self.contents { samples } else { &[] }
    }

    /// A checksum of the numbers that the other files do not show. `run.json` has it, since a copy may lack the receipt.
    pub(crate) fn thresholds_checksum(&self) -> u32 {
        let own = match self.contents {
            Contents::Table { auto_min_count, is_in_doubt, .. } => auto_min_count | u64::from(is_in_doubt) << 63,
            Contents::Matrix { min_samples, .. } => min_samples as u64,
        };
        let of_samples = self.samples().iter().flat_map(|sample| [sample.min_count, sample.kmers]);
        [own].into_iter().chain(of_samples).fold(self.checksum.into(), |sum, number| mix(sum ^ number)) as u32
    }

    /// The text of `kmers.names`.
    pub fn names(&self) -> String {
        self.samples().iter().map(|sample| sample.word() + "\n").collect()
    }
}

/// Tells a table from a matrix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
pub enum Contents {
    /// The counts of one sample.
    Table {
        /// K-mers with a lesser count are left out.
        min_count: u64,
        /// Any greater count is saved as this one.
        max_count: u32,
        /// The least count of a solid k-mer, by the sample's spectrum.
        auto_min_count: u64,
        /// Whether that is only a guess, since the sample may be an assembly or reads. No matrix uses it then.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_in_doubt: bool,
    },
    /// A bit for each sample.
    Matrix {
        /// Each k-mer is present in so many samples, and absent from as many. It is 0 if no row was left out.
        min_samples: usize,
        /// The samples, in the order of their bits.
        samples: Vec<Sample>,
        /// For each, a digest of its table's content and real path. An earlier release wrote none.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        tables: Vec<Option<String>>,
    },
}

/// One column of a matrix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// Its name in the sheet.
    pub name: String,
    /// The least count of a k-mer that is present in it.
    pub min_count: u64,
    /// The k-mers that are present in it, before any row is left out.
    pub kmers: u64,
}

impl Sample {
    /// Its name in `kmers.names`, which kmersGWAS splits at any white space.
    pub(crate) fn word(&self) -> String {
        self.name.replace(char::is_whitespace, "_")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_format_is_pinned() {
        let table = r#""kind":"table","min_count":2,"max_count":255,"auto_min_count":4"#;
        let matrix = r#""kind":"matrix","min_samples":0,"samples":[{"name":"a","min_count":2,"kmers":7}]"#;
        for text in [table, matrix].map(|it| format!(r#"{{"format":1,"k":31,"kmers":7,"checksum":9,{it}}}"#)) {
            assert_eq!(serde_json::to_string(&serde_json::from_str::<Description>(&text).unwrap()).unwrap(), text);
        }
    }

    #[test]
    fn the_checksum_of_the_thresholds_is_pinned() {
        let samples = vec![Sample { name: "a".to_owned(), min_count: 2, kmers: 7 }];
        let matrix = Contents::Matrix { min_samples: 1, samples, tables: Vec::new() };
        let checksum =
            |contents| Description { format: 1, k: 31, kmers: 7, checksum: 9, contents }.thresholds_checksum();
        assert_eq!(
            [Contents::Table { min_count: 2, max_count: 255, auto_min_count: 4, is_in_doubt: false }, matrix]
                .map(checksum),
            [1_638_707_915, 3_187_257_239]
        );
    }
}
