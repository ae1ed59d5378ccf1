//! The estimates of the genome and the reads, as `run.json` gives them. They are those of the measured [`Genome`].

use serde::{Deserialize, Serialize, Serializer};
use thresh_rules::measure::Genome;

/// What the k-mers say of the genome and the reads.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Estimate {
    /// The bases in one haplotype of all subgenomes.
    #[serde(rename = "estimated_genome_size")]
    pub genome_size: u64,
    /// The share of the bases at which the two haplotypes differ.
    #[serde(rename = "estimated_heterozygosity")]
    pub heterozygosity: f64,
    /// The bases that were read for each base of the genome, after trimming.
    #[serde(rename = "estimated_coverage")]
    pub coverage: f64,
    /// Wrong calls for each base that was read.
    #[serde(rename = "estimated_error_rate")]
    pub error_rate: f64,
}

impl Estimate {
    /// The estimates for reads that hold so many `bases`.
    pub(crate) fn of(&Genome { size, heterozygosity, error_rate, share_of_reads, .. }: &Genome, bases: u64) -> Self {
        Self { genome_size: size as u64, heterozygosity, coverage: bases as f64 * share_of_reads / size, error_rate }
    }

    /// Writes the four fields, as nulls if there is no estimate, so that `run.json` always has the same fields.
    pub(crate) fn serialize<S: Serializer>(estimate: &Option<Self>, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = serde_json::json!({
            "estimated_genome_size": estimate.map(|it| it.genome_size),
            "estimated_heterozygosity": estimate.map(|it| it.heterozygosity),
            "estimated_coverage": estimate.map(|it| it.coverage),
            "estimated_error_rate": estimate.map(|it| it.error_rate),
        });
        fields.serialize(serializer)
    }
}
