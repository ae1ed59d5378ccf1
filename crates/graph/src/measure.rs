//! Surveys a graph for [measuring its genome](thresh_rules::measure).

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_rules::measure::{self, Survey};
use thresh_shuffle::{Record, total};

use crate::graph::UnitigGraph;
use crate::junction::JunctionSide;
use crate::piece::Piece;

impl UnitigGraph {
    /// Surveys this node's unitigs, given the number of k-mers in the reads. The whole team must call this.
    ///
    /// A graph whose unitigs are the contigs lacks the short ones, which link the others. So it is surveyed `with_kept` ones.
    pub fn genome_survey(&self, team: &Team, occurrences: u64, with_kept: bool) -> Result<Survey> {
        let (k, chunks) = (self.k(), self.chunks());
        let kept = Vec::from_iter(self.kept.iter().filter(|list| with_kept && list.k == k).map(|list| &list.records));
        let counts = team.map(kept.clone(), |list| Ok(Piece::read_all(&list.read()?).count()))?;
        let unitigs = self.ids().total() + if with_kept { total(team, counts.into_iter().sum())? } else { 0 };
        let empty = || Survey::new(k, unitigs, occurrences);
        let parts = team.for_each(chunks.len() + kept.len(), empty, |survey, part| {
            let add = |unitig: Piece| with_width!(k, W => add::<W>(survey, unitig, k));
            match part.checked_sub(chunks.len()) {
                None => chunks[part].read()?.pieces().for_each(add),
                Some(list) => Piece::read_all(&kept[list].read()?).for_each(add),
            }
            Ok(())
        })?;
        Ok(parts.into_iter().fold(empty(), Survey::merge))
    }
}

fn add<const W: usize>(survey: &mut Survey, unitig: Piece, k: usize) {
    let (coverage, gc_bases) = (unitig.coverage(k), unitig.sequence.gc_bases());
    let sides = [0, 1].map(|end| JunctionSide::<W>::at_end(unitig.sequence, end, k));
    survey.add_unitig(
        measure::Piece { kmers: coverage.kmers, total_count: coverage.total_count, gc_bases },
        sides.map(|side| side.fingerprint() << 1 | u64::from(side.enters)),
    );
}
