//! Brings the components of each chromosome together, and lays out the rows of all scaffolds.

use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::relative::Guide;
use thresh_rules::chromosomes::scaffolds::{Component, Evidence, Row, Section, Totals, Writer};
use thresh_shuffle::{BucketLayout, Compact, all_to_all};

use crate::genome::Genome;
use crate::hic::Ordered;
use crate::kept::Kept;
use crate::relative::Relative;

/// Rows are kept in lists of so many.
const LIST_ROWS: usize = 1 << 12;
/// What laying out a component takes.
const BYTES_PER_COMPONENT_WORD: usize = 64;

/// The chromosomes, and then the unplaced pieces of each home.
pub(crate) struct Sections {
    all: Vec<Section>,
    chromosomes: usize,
    /// The totals of those before each, and then those of all.
    before: Vec<Totals>,
    /// The rows that this node has, each list with the number of its section.
    own: Vec<(usize, Kept<Vec<Row>>)>,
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
        let keep = |number: usize, (section, rows): (Section, Vec<Row>)| -> Result<_> {
            let lists = rows.chunks(LIST_ROWS).map(|rows| Ok((number, Kept::new(team, &rows.to_vec())?)));
            Ok(((number, section), lists.collect::<Result<Vec<_>>>()?))
        };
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
            keep(chromosomes + rank * homes + home, Section::of_unplaced(unplaced))
        })?;
        laid.extend(team.map(placed.non_empty(), |bucket| {
            let _memory = team.pool().reserve(placed.buckets().words_in(bucket) * BYTES_PER_COMPONENT_WORD)?;
            let components = placed.take(bucket)?.records().map(|Compact(component)| component).collect();
            keep(bucket * nodes + rank, Section::of_chromosome(components))
        })?);
        let (sections, own): (Vec<_>, Vec<_>) = laid.into_iter().unzip();
        let (mut all, mut before) = (vec![Section::default(); chromosomes + nodes * homes], vec![Totals::default()]);
        team.all_gather(sections)?.into_iter().flatten().for_each(|(number, section)| all[number] = section);
        for (number, section) in all.iter().enumerate() {
            before.push(before[number]);
            before[number + 1] += section.totals;
        }
        Ok(Self { all, chromosomes, before, own: own.into_iter().flatten().collect() })
    }

    /// Names the scaffolds, and adds them to the figures.
    pub fn name(&self, options: &Options, evidence: Evidence, guides: &[Guide], figures: &mut Figures) -> Writer {
        let writer = Writer::new(options, evidence, &self.all[..self.chromosomes], guides);
        figures.note_scaffolds(&writer, &self.all, self.chromosomes);
        writer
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
        Ok(rows.get()?.into_iter().map(|row| row.after(&self.before[*section])))
    }
}

fn components(
    contigs: &Genome,
    home: usize,
    ordered: Option<&Ordered>,
    relative: Option<&Relative>,
) -> Result<Vec<Component>> {
    let sequences = contigs.sequences(home)?;
    let (pieces, seats): (Vec<_>, Vec<_>) = match ordered {
        Some(ordered) => ordered.homes[home].get()?.into_iter().map(|(piece, seat)| (piece.bases, seat)).unzip(),
        None => sequences.iter().map(|it| (it.1.clone(), None)).unzip(),
    };
    let matches = relative.map_or_else(|| Ok(vec![None; pieces.len()]), |it| it.place(home, &pieces))?;
    let components = pieces.into_iter().zip(seats).zip(matches).map(|((bases, seat), in_relative)| {
        let (name, contig) = sequences[sequences.partition_point(|it| it.1.end <= bases.start)].clone();
        let seat = if ordered.is_some() { seat } else { in_relative.map(|it| it.seat()) };
        Component { name, contig, bases, seat, in_relative }
    });
    Ok(components.collect())
}
