//! Brings the components of each chromosome together, and lays out the rows of all scaffolds.

use std::collections::BTreeMap;
use std::iter::repeat;

use thresh_exchange::{Result, Team};
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::scaffolds::{Chromosome, Component, Evidence, Matches, Row, Section, Totals, Writer};
use thresh_shuffle::{BucketLayout, Compact, Inbox, Record, all_to_all};

use crate::genome::Genome;
use crate::hic::Ordered;
use crate::kept::{Kept, Lists};
use crate::relative::Relative;
use crate::sorted::drain_in_order;

type Rows = Kept<Vec<Row>>;

/// The chromosomes, and then the unplaced pieces of each home.
pub(crate) struct Sections {
    all: Vec<Section>,
    chromosomes: usize,
    /// The totals of those before each, and then those of all.
    before: Vec<Totals>,
    /// The rows that this node has, each list with the number of its section.
    own: Vec<(usize, Rows)>,
}

impl Sections {
    /// Without an order by Hi-C, the relative gives one. The whole team must call this.
    pub fn lay_out(
        team: &Team,
        contigs: &Genome,
        ordered: Option<&Ordered>,
        relative: Option<&Relative>,
    ) -> Result<Self> {
        let chromosomes = ordered.map_or(relative.map_or(0, |it| it.guides.len()), |it| it.chromosomes);
        let (nodes, rank, homes) = (team.size(), team.rank(), contigs.homes.local_buckets());
        let layout = BucketLayout::with_buckets(team, chromosomes.div_ceil(nodes));
        let (mut laid, placed) = all_to_all(team, layout, contigs.indices(), |home, outbox| {
            let mut unplaced = Vec::new();
            for component in components(contigs, home, ordered, relative)? {
                match component.seat.map(|seat| seat.scaffold as usize) {
                    Some(number) => {
                        outbox.send(layout.bucket_id(number % nodes, number / nodes), &Compact(component))?
                    }
                    None => unplaced.push(component),
                }
            }
            let ((section, rows), mut lists) = (Section::of_unplaced(unplaced), Lists::new());
            lists.extend(team, rows)?;
            Ok((chromosomes + rank * homes + home, (section, lists.finish(team)?)))
        })?;
        laid.extend(
            team.map(placed.non_empty(), |bucket| Ok((bucket * nodes + rank, chromosome(team, &placed, bucket)?)))?,
        );
        let sections = Vec::from_iter(laid.iter().map(|&(number, (section, _))| (number, section)));
        let mut sections = team.all_gather(sections)?.concat();
        sections.sort_unstable_by_key(|it| it.0);
        let (chromosomes, evidence) =
            (sections.partition_point(|it| it.0 < chromosomes), ordered.map_or(Evidence::Relative, |_| Evidence::HiC));
        sections[..chromosomes].sort_by_key(|it| it.1.rank(evidence));
        let places = BTreeMap::from_iter(sections.iter().map(|it| it.0).zip(0..));
        let own = laid.into_iter().flat_map(|(number, (_, lists))| repeat(places[&number]).zip(lists)).collect();
        let (all, mut before) = (Vec::from_iter(sections.into_iter().map(|it| it.1)), vec![Totals::default()]);
        for (number, section) in all.iter().enumerate() {
            before.push(before[number]);
            before[number + 1] += section.totals;
        }
        Ok(Self { all, chromosomes, before, own })
    }

    /// Those that are chromosomes.
    pub fn chromosomes(&self) -> &[Section] {
        &self.all[..self.chromosomes]
    }

    /// Adds the scaffolds to the figures.
    pub fn note(&self, writer: &Writer, figures: &mut Figures) {
        figures.note_scaffolds(writer, &self.all, self.chromosomes);
    }

    /// What all scaffolds hold.
    pub fn totals(&self) -> Totals {
        self.before[self.all.len()]
    }

    /// The numbers of this node's lists of rows.
    pub fn lists(&self) -> Vec<usize> {
        (0..self.own.len()).collect()
    }

    /// The rows of one, which count from the start of the file.
    pub fn rows(&self, list: usize) -> Result<impl Iterator<Item = Row>> {
        let (section, rows) = &self.own[list];
        let len = (*section < self.chromosomes).then_some(self.all[*section].totals.letters);
        let rows = rows.get()?.into_iter().map(move |row| Row { scaffold_len: len.unwrap_or(row.scaffold_len), ..row });
        Ok(rows.map(|row| row.after(&self.before[*section])))
    }
}

/// Empties the bucket of a chromosome, and lays it out without ever holding it whole.
fn chromosome(team: &Team, placed: &Inbox, bucket: usize) -> Result<(Section, Vec<Rows>)> {
    let mut matches = Matches::default();
    placed.buckets().scan(bucket, |words| Compact::read_all(words).for_each(|Compact(it)| matches.add(&it)))?;
    let (mut chromosome, mut rows) = (Chromosome::new(matches), Lists::new());
    drain_in_order(team, (placed, bucket), chromosome.key_of(), |it| rows.extend(team, chromosome.add(it)))?;
    let (section, last) = chromosome.finish();
    rows.extend(team, last)?;
    Ok((section, rows.finish(team)?))
}

fn components(
    contigs: &Genome,
    home: usize,
    ordered: Option<&Ordered>,
    relative: Option<&Relative>,
) -> Result<Vec<Component>> {
    let sequences = contigs.sequences(home)?;
    let (pieces, seats): (Vec<_>, Vec<_>) = match ordered {
        Some(ordered) => {
            ordered.homes[home].get()?.into_iter().map(|(piece, seat)| (piece.bases, (piece.gap, seat))).unzip()
        }
        None => sequences.iter().map(|it| (it.1.clone(), (0, None))).unzip(),
    };
    let matches = relative.map_or_else(|| Ok(vec![None; pieces.len()]), |it| it.place(home, &pieces))?;
    let components = pieces.into_iter().zip(seats).zip(matches).map(|((bases, (gap, seat)), in_relative)| {
        let (name, contig) = sequences[sequences.partition_point(|it| it.1.end <= bases.start)].clone();
        let seat = if ordered.is_some() { seat } else { in_relative.map(|it| it.seat()) };
        Component { name, contig, bases: bases.start..bases.end - gap, gap, seat, in_relative }
    });
    Ok(components.collect())
}
