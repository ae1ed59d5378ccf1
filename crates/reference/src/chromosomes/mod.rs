//! Orders contigs into chromosomes, as [`thresh_rules::chromosomes`] describes it, with all letters and contacts in memory.

mod genome;
mod hic;

use thresh_rules::Options;
use thresh_rules::agp::AGP_HEADER;
use thresh_rules::chromosomes::contacts::Ligation;
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::names::Wishes;
use thresh_rules::chromosomes::pairs_file::{self, COLUMNS, FIRST_LINES, Lifted};
use thresh_rules::chromosomes::picture::Picture;
use thresh_rules::chromosomes::regions::Bounds;
use thresh_rules::chromosomes::relative::{self, Guide, Kinship, Shared};
use thresh_rules::chromosomes::scaffolds::{
    Component, DOUBTS_HEADER, Evidence, GAP, Row, Section, Totals, Writer, complement,
};
use thresh_rules::chromosomes::seeds::{Copies, Seeding};

use self::genome::Genome;
pub use self::hic::order as order_by_contacts;
use crate::Record;
use crate::reads::Given;

/// What every correct run on the same contigs and evidence produces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chromosomes {
    /// The bytes of `scaffolds.fa`, `scaffolds.agp` and `doubts.tsv`, unless no evidence could be used.
    pub texts: Option<[Vec<u8>; 3]>,
    /// Those of `contacts.pairs`, if there are those and it was asked for.
    pub contacts: Option<Vec<u8>>,
    /// What is reported.
    pub figures: Figures,
}

/// Orders the contigs in the text of `contigs.fa`, if it has any, and anything is given to order them.
pub(crate) fn of_contigs(fasta: &[u8], given: &Given, options: &Options) -> Option<Chromosomes> {
    (!fasta.is_empty() && (!given.libraries.is_empty() || given.relative.is_some())).then(|| {
        let lines = Vec::from_iter(str::from_utf8(fasta).expect("thresh has written it").lines());
        let name = |header: &str| header[1..].split(' ').take(1).collect();
        let contigs = Vec::from_iter(lines.chunks(2).map(|record| (name(record[0]), record[1].into())));
        scaffold(&contigs, given, Bounds::USUAL, options)
    })
}

/// Orders some contigs. Of the options, only the prefix counts.
pub fn scaffold(contigs: &[Record], given: &Given, bounds: Bounds, options: &Options) -> Chromosomes {
    let genome = Genome::new(contigs);
    let mut figures = Figures { contig_bases: genome.letters.len() as u64, ..Figures::default() };
    let (contacts, copies) = hic::contacts(&genome, &given.libraries, &mut figures);
    let relative = given.relative.as_ref().map(|records| Relative::compare(&genome, &Genome::new(records)));
    figures.kinship = relative.as_ref().map(|it| it.kinship);
    let copies = copies.or(relative.as_ref().map(|it| it.copies)).unwrap_or_default();
    let Some(evidence) = figures.choose_evidence(copies) else {
        return Chromosomes { texts: None, contacts: None, figures };
    };

    let relative = relative.filter(|it| it.kinship.is_close()).unwrap_or_default();
    let (pieces, count): (Vec<_>, _) = match evidence {
        Evidence::HiC => {
            let (pieces, count) =
                order_by_contacts(&genome.outlines(), &Vec::from_iter(contacts.iter().map(|it| it.contact())), bounds);
            figures.counted_ends = Some(pieces.iter().map(|it| it.0.weight()).sum());
            (pieces.into_iter().map(|(piece, seat)| (piece.bases, piece.gap, seat)).collect(), count)
        }
        Evidence::Relative => {
            (genome.sequences.iter().map(|it| (it.1.clone(), 0, None)).collect(), relative.guides.len())
        }
    };
    let (mut chromosomes, mut unplaced) = (vec![Vec::new(); count], Vec::new());
    for (bases, gap, seat) in pieces {
        let (name, contig) = genome.sequences[genome.sequence_at(bases.start)].clone();
        let [first, end] =
            [bases.start, bases.end].map(|it| relative.shared.partition_point(|seed| seed.here.centre() < it));
        let mut kept = Vec::from_iter(relative.shared[first..end].iter().copied().filter(|it| it.is_kept_by(&bases)));
        let in_relative = relative::place(&bases, &mut kept, &relative.guides, relative.kinship);
        let seat = if evidence == Evidence::HiC { seat } else { in_relative.map(|it| it.seat()) };
        let list = seat.map_or(&mut unplaced, |seat| &mut chromosomes[seat.scaffold as usize]);
        list.push(Component { name, contig, bases: bases.start..bases.end - gap, gap, seat, in_relative });
    }
    let mut laid = Vec::from_iter(chromosomes.into_iter().filter(|it| !it.is_empty()).map(Section::of_chromosome));
    laid.sort_by_key(|it| it.0.rank(evidence));
    let count = laid.len();
    let (sections, rows): (Vec<Section>, Vec<Vec<Row>>) =
        laid.into_iter().chain([Section::of_unplaced(unplaced)]).unzip();
    if !figures.accept(&sections[..count], &relative.guides, copies) {
        return Chromosomes { texts: None, contacts: None, figures };
    }
    let wishes = Wishes::new(options, evidence, &sections[..count], &relative.guides);
    let taken = wishes.taken_by(genome.sequences.iter().map(|it| it.0.as_str()));
    let writer = wishes.settle(taken);
    figures.note_scaffolds(&writer, &sections, count);
    let (mut before, mut all_rows) = (Totals::default(), Vec::new());
    for (section, rows) in sections.iter().zip(rows) {
        all_rows.extend(rows.into_iter().map(|row| row.after(&before)));
        before += section.totals;
    }
    let lifted = lift(&all_rows, &contacts, &relative, &mut figures);
    let contacts = given.writes_contacts.then(|| {
        let mut text = FIRST_LINES.to_vec();
        all_rows.iter().for_each(|row| pairs_file::write_size(&writer, &mut text, row));
        text.extend(COLUMNS);
        lifted.iter().for_each(|ends| pairs_file::write_contact(&writer, &mut text, ends));
        text
    });
    Chromosomes { texts: Some(texts(&genome, &all_rows, &writer)), contacts, figures }
}

/// Draws the pictures, and gives all contacts as they lie in the scaffolds, in order.
fn lift(rows: &[Row], contacts: &[Ligation], relative: &Relative, figures: &mut Figures) -> Vec<[Lifted; 2]> {
    let (mut rows, mut lifted) = (rows.to_vec(), Vec::new());
    rows.sort_unstable_by_key(|row| row.component.bases.start);
    let (mut map, sample) = (Picture::contact_map(figures), Picture::sample_of_contacts(figures));
    for sites in contacts.iter().map(|it| it.sites()) {
        let [one, other] = sites.map(|site| Lifted::new(&rows, site));
        lifted.push([one.min(other), one.max(other)]);
        if sample.has(sites.map(|it| it.0)) {
            map.add([one.letter, other.letter]);
        }
    }
    let (mut plot, sample) =
        (Picture::dot_plot(figures, &relative.guides), Picture::sample_of_dots(figures.contig_bases));
    for Shared { here, there } in
        relative.shared.iter().filter(|it| it.is_found() && sample.has([it.here.0, it.there.0]))
    {
        plot.add([Lifted::new(&rows, *here).letter, there.centre()]);
    }
    figures.contact_map = (!contacts.is_empty()).then_some(map);
    figures.dot_plot = relative.kinship.is_close().then_some(plot);
    lifted.sort_unstable();
    lifted
}

#[derive(Default)]
struct Relative {
    guides: Vec<Guide>,
    /// In the order of their sites in the contigs.
    shared: Vec<Shared>,
    kinship: Kinship,
    copies: Copies,
}

impl Relative {
    fn compare(contigs: &Genome, relative: &Genome) -> Self {
        let [(own, copies), (mut theirs, _)] =
            [contigs, relative].map(|genome| genome.unique_seeds(&[Seeding::for_relative()].into()));
        let guides = relative.sequences.iter().cloned().map(|(name, bases)| Guide { name, bases });
        let is_long = |it: &Guide| Guide::is_long_enough(it.bases.end - it.bases.start, relative.letters.len() as u64);
        let guides = Vec::from_iter(guides.filter(is_long));
        theirs.retain(|_, site| Guide::at(&guides, *site).is_some());
        let mut shared =
            Vec::from_iter(own.iter().filter_map(|(key, &here)| Shared::new(here, theirs.get(key).copied())));
        shared.sort_unstable();
        let found = shared.iter().filter(|it| it.is_found()).count();
        let kinship = Kinship([own.len(), theirs.len(), found].map(|it| it as u64));
        Self { guides, shared, kinship, copies }
    }
}

fn texts(genome: &Genome, rows: &[Row], writer: &Writer) -> [Vec<u8>; 3] {
    let (mut fasta, mut agp, mut doubts) = (Vec::new(), AGP_HEADER.to_vec(), DOUBTS_HEADER.to_vec());
    for row in rows {
        match row.rank {
            0 => writer.write_header(&mut fasta, row),
            _ => fasta.extend([b'N'; GAP as usize]),
        }
        let letters = &genome.letters[row.component.bases.start as usize..row.component.bases.end as usize];
        match row.component.is_reversed() {
            true => fasta.extend(letters.iter().rev().copied().map(complement)),
            false => fasta.extend(letters),
        }
        fasta.extend(row.is_last().then_some(b'\n'));
        writer.write_agp(&mut agp, row);
        writer.write_doubts(&mut doubts, row);
    }
    [fasta, agp, doubts]
}
