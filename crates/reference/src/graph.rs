//! The unitig graph of a round, with its links, and the steps that remove unitigs from it.

use rayon::prelude::*;
use thresh_dna::with_width;
use thresh_rules::echoes::{EchoKind, Outflow, SourceWords, Sources};
use thresh_rules::{Coverage, Rules};

use crate::contigs::Contig;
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
    /// The [minor variants](Rules::is_minor_variant) that cleaning has taken out.
    pub variants: Vec<Unitig>,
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

/// The reasons not to write a unitig as a contig of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags {
    /// It fails [`Rules::is_long_enough`].
    pub is_short: bool,
    /// [`Rules::is_likely_error`] holds at one of its ends or at both.
    pub is_likely_error: bool,
}

impl UnitigGraph {
    /// Finds the links at every end.
    pub fn links(&self) -> Links {
        Links(self.map_ends(|_, neighbours, _| neighbours))
    }

    /// Returns the flags of each unitig, indexed by id.
    pub fn flags(&self, rules: &Rules) -> Vec<Flags> {
        let is_error =
            self.map_ends(|own, neighbours, branches| rules.is_likely_error(own, neighbours.is_empty(), branches));
        let flags = |(id, unitig): (usize, &Unitig)| Flags {
            is_short: !rules.is_long_enough(unitig.coverage(self.k)),
            is_likely_error: End::both(id).iter().any(|end| is_error[end.index()]),
        };
        self.unitigs.iter().enumerate().map(flags).collect()
    }

    /// Removes the echoes, and then leaves out the unitigs that have a flag. The others are not compacted again.
    pub fn without_flagged(self, rules: &Rules, has_pairs: bool) -> Self {
        let mut graph = rules.echo_kinds().fold(self, |graph, kind| graph.without_echoes(rules, kind, has_pairs));
        let flags = graph.flags(rules);
        let sound = graph.unitigs.iter().zip(&flags).filter(|(_, flags)| !flags.is_likely_error).map(|(it, _)| it);
        graph.variants.extend(sound.filter(|it| rules.is_piece_of_molecule(it.coverage(graph.k))).cloned());
        graph.subgraph(|id, _| !flags[id].is_short && !flags[id].is_likely_error)
    }

    /// Removes the echoes of one kind, and compacts what is left.
    fn without_echoes(mut self, rules: &Rules, kind: EchoKind, has_pairs: bool) -> Self {
        let (k, mut words, mut outflow, mut left) = (self.k, SourceWords::default(), Outflow::default(), Vec::new());
        self.unitigs.iter().for_each(|it| words.add(rules, kind, it.coverage(k), |at| it.bases[at]));
        let sources = Sources::new(rules, kind, words);
        self.unitigs.iter().for_each(|it| sources.add_outflow(&mut outflow, it.coverage(k), |at| it.bases[at]));
        for unitig in self.unitigs {
            match sources.echo(&outflow, has_pairs, unitig.coverage(k), |at| unitig.bases[at]) {
                None => left.push(unitig),
                Some(echo) if echo.is_minor_variant => self.variants.push(unitig),
                Some(_) => (),
            }
        }
        Self { unitigs: with_width!(k, W => unitigs::<W>(&left, k)), ..self }
    }

    /// Removes the tips, bubbles, erroneous connections and islands, all at once, and compacts what is left.
    pub(crate) fn without_artifacts(mut self, rules: &Rules, pass: usize) -> Self {
        let k = self.k;
        let kinds = self.map_ends(|own, neighbours, branches| {
            let beyond = neighbours.iter().map(|end| self.unitigs[end.path()].coverage(k));
            rules.end_kind(own, neighbours.is_empty(), rules.continued(branches.into_iter(), beyond))
        });
        let mut left = Vec::new();
        for (id, unitig) in self.unitigs.into_iter().enumerate() {
            let (coverage, ends) = (unitig.coverage(k), End::both(id).map(|end| kinds[end.index()]));
            if rules.artifact(coverage, ends, pass).is_none() {
                left.push(unitig);
            } else if rules.is_minor_variant(coverage, ends) {
                self.variants.push(unitig);
            }
        }
        Self { unitigs: with_width!(k, W => unitigs::<W>(&left, k)), ..self }
    }

    /// The minor variants, as alternates.
    pub(crate) fn alternates(&self) -> Vec<Contig> {
        let alternate =
            |it: &Unitig| Contig { bases: it.bases.clone(), total_count: it.total_count, ..Contig::default() };
        self.variants.iter().map(alternate).collect()
    }

    fn subgraph(self, keep: impl Fn(usize, &Unitig) -> bool) -> Self {
        let kept = self.unitigs.into_iter().enumerate().filter(|(id, unitig)| keep(*id, unitig));
        Self { unitigs: kept.map(|(_, unitig)| unitig).collect(), ..self }
    }

    /// Computes a value for each end, and returns the values indexed by [`End::index`]. `value` is given the coverage
    /// of the end's unitig, the ends that it is linked to, and the coverage of each unitig on its own side of the
    /// junction.
    fn map_ends<T: Send>(&self, value: impl Fn(Coverage, Vec<End>, Vec<Coverage>) -> T + Sync) -> Vec<T> {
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
