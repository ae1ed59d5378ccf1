//! Brings the components of each chromosome together, and lays out the rows of all scaffolds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter::repeat;

use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::relative::Guide;
use thresh_rules::chromosomes::scaffolds::{Chromosome, Component, Evidence, Row, Section, Strands, Totals, Writer};
use thresh_shuffle::{BucketLayout, Compact, Inbox, Record, all_to_all};

use crate::genome::Genome;
use crate::hic::Ordered;
use crate::kept::Kept;
use crate::relative::Relative;

/// Rows are kept in lists of so many.
const LIST_ROWS: usize = 1 << 12;
/// The components of a chromosome are sorted in runs of so many lists, each of so many. Merging holds one list of each run.
const RUN_LISTS: usize = 1 << 6;
const LIST_COMPONENTS: usize = 1 << 7;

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
            let (section, rows) = Section::of_unplaced(unplaced);
            let lists = rows.chunks(LIST_ROWS).map(|rows| Kept::new(team, &rows.to_vec()));
            Ok((chromosomes + rank * homes + home, (section, lists.collect::<Result<_>>()?)))
        })?;
        laid.extend(
            team.map(placed.non_empty(), |bucket| Ok((bucket * nodes + rank, chromosome(team, &placed, bucket)?)))?,
        );
        let sections = Vec::from_iter(laid.iter().map(|&(number, (section, _))| (number, section)));
        let sections = BTreeMap::from_iter(team.all_gather(sections)?.into_iter().flatten());
        let (chromosomes, numbers) = (sections.range(..chromosomes).count(), Vec::from_iter(sections.keys().copied()));
        let place_of = |number| numbers.partition_point(|&it| it < number);
        let own = laid.into_iter().flat_map(|(number, (_, lists))| repeat(place_of(number)).zip(lists)).collect();
        let (all, mut before) = (Vec::from_iter(sections.into_values()), vec![Totals::default()]);
        for (number, section) in all.iter().enumerate() {
            before.push(before[number]);
            before[number + 1] += section.totals;
        }
        Ok(Self { all, chromosomes, before, own })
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
        let len = (*section < self.chromosomes).then_some(self.all[*section].totals.letters);
        let rows = rows.get()?.into_iter().map(move |row| Row { scaffold_len: len.unwrap_or(row.scaffold_len), ..row });
        Ok(rows.map(|row| row.after(&self.before[*section])))
    }
}

/// Empties the bucket of a chromosome, and lays it out without ever holding it whole.
fn chromosome(team: &Team, placed: &Inbox, bucket: usize) -> Result<(Section, Vec<Rows>)> {
    let mut strands = Strands::default();
    placed.buckets().scan(bucket, |words| Compact::read_all(words).for_each(|Compact(it)| strands.add(&it)))?;
    let (mut chromosome, mut runs, mut unsorted) = (Chromosome::new(strands), Vec::new(), Vec::new());
    placed.buckets().drain(bucket, |words| {
        for Compact(component) in Compact::read_all(words) {
            unsorted.push(component);
            if unsorted.len() == RUN_LISTS * LIST_COMPONENTS {
                runs.push(Run::of(team, std::mem::take(&mut unsorted), &chromosome)?);
            }
        }
        Ok(())
    })?;
    runs.push(Run::of(team, unsorted, &chromosome)?);
    let (mut firsts, mut rows, mut lists) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (number, run) in runs.iter_mut().enumerate() {
        firsts.extend(run.take_first()?.map(|it| (chromosome.key_of(&it), (number, it))));
    }
    while let Some((_, (number, component))) = firsts.pop_first() {
        firsts.extend(runs[number].take_first()?.map(|it| (chromosome.key_of(&it), (number, it))));
        rows.extend(chromosome.add(component));
        if rows.len() == LIST_ROWS {
            lists.push(Kept::new(team, &std::mem::take(&mut rows))?);
        }
    }
    let (section, last) = chromosome.finish();
    rows.extend(last);
    lists.push(Kept::new(team, &rows)?);
    Ok((section, lists))
}

/// Some components of a chromosome, from the last to the first.
struct Run {
    kept: Vec<Kept<Vec<Component>>>,
    loaded: Vec<Component>,
}

impl Run {
    fn of(team: &Team, mut components: Vec<Component>, chromosome: &Chromosome) -> Result<Self> {
        components.sort_unstable_by_key(|it| Reverse(chromosome.key_of(it)));
        let kept = components.chunks(LIST_COMPONENTS).map(|list| Kept::new(team, &list.to_vec()));
        Ok(Self { kept: kept.collect::<Result<_>>()?, loaded: Vec::new() })
    }

    fn take_first(&mut self) -> Result<Option<Component>> {
        if self.loaded.is_empty() {
            self.loaded = self.kept.pop().map_or(Ok(Vec::new()), |list| list.get())?;
        }
        Ok(self.loaded.pop())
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
