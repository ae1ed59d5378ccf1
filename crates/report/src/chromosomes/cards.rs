//! The section of the report on the chromosomes.

use thresh_rules::chromosomes::figures::Listed;

use super::Chromosomes;
use super::picture::draw;
use crate::frame::sections_of;
use crate::html::{card, table};
use crate::text::{self, exact};

impl Chromosomes {
    /// The markup of the section. There is none if nothing has ordered the contigs.
    pub(crate) fn section(&self) -> String {
        match self.ordered_by {
            None => String::new(),
            Some(_) => sections_of(&[("The chromosomes", self.pictures() + &self.list())]),
        }
    }

    fn pictures(&self) -> String {
        let of_map = "Each chromosome should be a square with a dark diagonal. A fainter cross is usual in cereals, whose \
                      arms lie side by side. A dark spot off the diagonal shows a false join or a missing one.";
        let of_plot = "The scaffolds run from left to right, and the relative from top to bottom. Where the two agree, each scaffold is one \
                       diagonal.";
        let pictures = [
            ("Contact map", of_map, &self.contact_map, true),
            ("Against the relative", of_plot, &self.dot_plot, false),
        ];
        let cards = pictures.into_iter().filter_map(|(title, note, picture, is_symmetric)| {
            Some(card(title, note, &draw(title, picture.as_ref()?, is_symmetric)))
        });
        cards.collect()
    }

    fn list(&self) -> String {
        let rows = self.longest.iter().map(|Listed { name, totals, .. }| {
            let [contigs, weak, unlike] = [totals.joins + 1, totals.weak_joins, totals.unlike_relative].map(exact);
            [name.clone(), text::bases(totals.letters as f64), contigs, weak, unlike]
        });
        let heads = ["Scaffold", "Length", "Contigs", "Weak joins", "Unlike relative"];
        let note =
            "Those that have at least a twentieth of the greatest length. doubts.tsv says where each doubt lies.";
        let table = match self.relative.as_ref().is_some_and(|it| it.used) {
            true => table("sequence", heads, rows),
            false => table("sequence", without_relative(heads), rows.map(without_relative)),
        };
        card("The long scaffolds", note, &table)
    }
}

fn without_relative<T>([name, length, contigs, weak_joins, _]: [T; 5]) -> [T; 4] {
    [name, length, contigs, weak_joins]
}
