//! The unitig graph of a round, with its links, and the steps that remove unitigs from it.

use rayon::prelude::*;
use thresh_dna::with_width;
use thresh_rules::circles::{SHORTEST_CIRCLE, leads_out};
use thresh_rules::{Coverage, EndKind, Rules};

use crate::junctions::End;
use crate::unitig::Unitig;
use crate::walk::{junctions, unitigs};

/// A graph of unitigs, in which no k-mer occurs twice.
#[derive(Clone, Debug, Default)]
pub struct UnitigGraph {
    /// The length of its k-mers.
    pub k: usize,
    /// The unitigs in canonical form and order. The id of a unitig is its position here.
    pub unitigs: Vec<Unitig>,
    /// The unitigs that have been set aside in this round, and all that was kept of the earlier ones. Each comes with its k.
    pub kept: Vec<(usize, Unitig)>,
}

/// The links of a graph. Two ends are linked if a path that leaves one unitig by the first can enter a unitig by the
/// second, with an overlap of k-1 bases.
pub struct Links(Vec<Vec<End>>);

impl Links {
    /// The ends that are linked to an end, in ascending order. A dead end has none.
    pub fn of(&self, end: End) -> &[End] {
        &self.0[end.index()]
    }
}

impl UnitigGraph {
    /// Finds the links at every end.
    pub fn links(&self) -> Links {
        Links(self.map_ends(|_, neighbours, _| neighbours))
    }

    /// Whether each unitig is a [circular molecule](thresh_rules::circles).
    pub(crate) fn are_circles(&self) -> Vec<bool> {
        let (k, unitigs) = (self.k, Vec::from_iter(self.all_kept().filter(|it| it.0 == self.k).map(|it| it.1.clone())));
        let all = Self { k, unitigs, kept: Vec::new() };
        let links = all.links();
        let is_circle = |(id, unitig): (usize, &Unitig)| {
            let mut others = End::both(id).into_iter().flat_map(|end| links.of(end)).filter(|it| it.path() != id);
            unitig.bases.len() >= SHORTEST_CIRCLE
                && unitig.bases.ends_with(&unitig.bases[..k - 1])
                && !others.any(|it| leads_out(all.unitigs[it.path()].coverage(k), unitig.coverage(k)))
        };
        self.unitigs.iter().enumerate().map(is_circle).collect()
    }

    /// Removes the unitigs that are [left out](Rules::is_left_out). The others are not compacted again.
    pub fn filtered(self, rules: &Rules, min_len: Option<usize>) -> Self {
        self.without(rules, |unitig, ends| rules.is_left_out(unitig, ends, min_len))
    }

    /// Removes the tips, bubbles and erroneous connections, all at once, and compacts what is left.
    pub(crate) fn without_artifacts(self, rules: &Rules, pass: usize) -> Self {
        let left = self.without(rules, |it, ends| rules.is_artifact(it, ends, pass));
        Self { unitigs: with_width!(left.k, W => unitigs::<W>(&left.unitigs, left.k)), ..left }
    }

    /// Removes some unitigs, and sets aside those of them that are trusted.
    fn without(mut self, rules: &Rules, goes: impl Fn(Coverage, [EndKind; 2]) -> bool) -> Self {
        let k = self.k;
        let kinds = self.map_ends(|own, neighbours, branches| rules.end_kind(own, neighbours.is_empty(), branches));
        for (id, unitig) in std::mem::take(&mut self.unitigs).into_iter().enumerate() {
            let (coverage, ends) = (unitig.coverage(k), End::both(id).map(|end| kinds[end.index()]));
            if !goes(coverage, ends) {
                self.unitigs.push(unitig);
            } else if rules.is_trusted(coverage, ends) {
                self.kept.push((k, unitig));
            }
        }
        self
    }

    /// Its own unitigs and the kept ones, each with its k.
    pub(crate) fn all_kept(&self) -> impl Iterator<Item = (usize, &Unitig)> {
        self.unitigs.iter().map(|unitig| (self.k, unitig)).chain(self.kept.iter().map(|(k, unitig)| (*k, unitig)))
    }

    /// Computes a value for each end, and returns the values indexed by [`End::index`]. `value` is given the coverage
    /// of the end's unitig, the ends that it is linked to, and the coverage of each unitig on its own side of the
    /// junction.
    pub(crate) fn map_ends<T: Send>(&self, value: impl Fn(Coverage, Vec<End>, Vec<Coverage>) -> T + Sync) -> Vec<T> {
        let (k, value) = (self.k, &value);
        let coverage = |end: End| self.unitigs[end.path()].coverage(k);
        let mut values: Vec<(End, T)> = with_width!(k, W => {
            let junctions = junctions::<W>(&self.unitigs, k);
            let values = junctions.groups().flat_map_iter(|group| {
                group.iter().map(move |own| {
                    let neighbours = group.iter().filter(|other| own.leads_to(other)).map(|other| other.end);
                    let branches = group.iter().filter(|other| own.is_beside(other)).map(|other| coverage(other.end));
                    (own.end, value(coverage(own.end), neighbours.collect(), branches.collect()))
                })
            });
            values.collect()
        });
        values.par_sort_unstable_by_key(|&(end, _)| end);
        values.into_iter().map(|(_, value)| value).collect()
    }
}
