//! The section of the report on the chromosomes.

use thresh_rules::chromosomes::figures::Listed;

use super::Chromosomes;
use crate::html::{card, table};
use crate::page::sections_of;
use crate::text::{self, exact};

impl Chromosomes {
    /// The markup of the section. There is none if nothing has ordered the contigs.
    pub(crate) fn section(&self) -> String {
        match self.ordered_by {
            None => String::new(),
            Some(_) => sections_of(&[("The chromosomes", self.list())]),
        }
    }

    fn list(&self) -> String {
        let rows = self.longest.iter().map(|Listed { name, totals, .. }| {
            let [contigs, weak, unlike] = [totals.joins + 1, totals.weak_joins, totals.unlike_relative].map(exact);
            [name.clone(), text::bases(totals.letters as f64), contigs, weak, unlike]
        });
        let heads = ["Scaffold", "Length", "Contigs", "Weak joins", "Unlike relative"];
        let note =
            "Those that have at least a twentieth of the greatest length. doubts.tsv says where each doubt lies.";
        card("The long scaffolds", note, &table("sequence", heads, rows))
    }
}
