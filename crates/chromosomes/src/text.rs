//! Sends the bases to where they are written.
//!
//! The letters of all scaffolds, end to end, are divided into *tiles*, and each node has a range of those. A tile gets the rows that
//! begin in it, and the *fragments* of pages that lie in it. So no scaffold is ever held whole.

use std::collections::BTreeMap;
use std::ops::Range;

use thresh_dna::{mix, narrow};
use thresh_exchange::{Later, Result, Team};
use thresh_graph::Text;
use thresh_rules::agp::AGP_HEADER;
use thresh_rules::chromosomes::scaffolds::{DOUBTS_HEADER, Row, Writer};
use thresh_shuffle::{BucketId, BucketLayout, Compact, Inbox, Outbox, Record, RecordList, Word, together};

use crate::genome::Genome;
use crate::kept::Kept;
use crate::page::Page;
use crate::pairs_file::PairsFile;
use crate::sections::Sections;

const TILE_LETTERS: u64 = 1 << 20;

/// The bucket of the tile that has a letter.
pub(crate) fn tile_of(letter: u64) -> BucketId {
    narrow(letter / TILE_LETTERS)
}

/// A quantity that must be conserved.
pub struct Total {
    /// What messages call it.
    pub what: &'static str,
    /// What has come out.
    pub found: u64,
    /// What has gone in.
    pub expected: u64,
}

/// One node's range of the scaffolds.
pub struct Scaffolds {
    tiles: Vec<Tile>,
    pub(crate) layout: BucketLayout,
    writer: Writer,
    pub(crate) pairs_file: Option<PairsFile>,
    /// The letters of all scaffolds.
    letters: u64,
    /// Nothing may be published unless each is conserved.
    pub totals: Vec<Total>,
}

struct Tile {
    letters: Range<u64>,
    /// In order.
    rows: Kept<Vec<Row>>,
    /// In order, each as its first letter's place, whether it is reversed, and its page.
    fragments: RecordList,
    fasta_bytes: u64,
}

type Fragment<'a> = ([u64; 2], Page<'a>);

/// The sums of these over some ranges are those of one range only if they cover that exactly once, or by a rare chance.
fn mark_of(range: Range<u64>) -> u64 {
    mix(range.end).wrapping_sub(mix(range.start))
}

fn checksum_of(record: &[Word]) -> u64 {
    record.iter().fold(0, |state, &word| mix(state ^ u64::from_le_bytes(word)).wrapping_add(1))
}

fn sums<const N: usize>(all: impl IntoIterator<Item = [u64; N]>) -> [u64; N] {
    all.into_iter().fold([0; N], |sums, more| std::array::from_fn(|at| sums[at].wrapping_add(more[at])))
}

impl Scaffolds {
    /// The whole team must call this.
    pub(crate) fn spell(team: &Team, contigs: &Genome, sections: &Sections, writer: Writer) -> Result<Self> {
        let letters = sections.totals().letters;
        let of_tiles =
            BucketLayout::with_buckets(team, (letters.div_ceil(TILE_LETTERS) as usize).div_ceil(team.size()));
        let ([wanted, rows], [laid, omitted, omitted_marks]) =
            together(team, [contigs.letters.layout(team, letters), of_tiles], |[pages, tiles]| {
                let laid = tiles.map(sections.lists(), |list, outbox| {
                    sections.rows(list)?.try_fold([0; 3], |laid, row| {
                        pages.with_outbox(|outbox| ask_for_bases(contigs, &row, outbox))?;
                        let Range { start, end } = row.letters();
                        let gap = row.component.bases.end..row.component.bases.end + row.component.gap;
                        outbox.send(tile_of(start), &Compact(row))?;
                        Ok(sums([laid, [mark_of(start..end), gap.end - gap.start, mark_of(gap)]]))
                    })
                })?;
                Ok(sums(laid))
            })?;
        let ([fragments], [covered, sent]) = together(team, [of_tiles], |[tiles]| {
            tiles.map(contigs.indices(), |page, outbox| send_fragments(contigs, &wanted, page, outbox)).map(sums)
        })?;
        let first = (team.rank() * of_tiles.buckets_per_node) as u64;
        let tiles = team.map(rows.indices(), |index| {
            let [start, end] = [0, 1].map(|end| letters.min((first + index as u64 + end) * TILE_LETTERS));
            Tile::new(team, start..end, [&rows, &fragments], index, &writer)
        })?;
        let (tiles, arrived): (Vec<_>, Vec<_>) = tiles.into_iter().filter(|it| !it.0.letters.is_empty()).unzip();
        let [filled, received, listed] = team.all_reduce(sums(arrived), |one, other| sums([one, other]))?;
        let totals = [
            ("the bases in the scaffolds", sections.totals().bases() + omitted, contigs.bases()),
            (
                "the marks of the bases that were taken from the contigs",
                covered.wrapping_add(omitted_marks),
                mark_of(0..contigs.bases()),
            ),
            ("the checksums of the bases in the scaffolds", received, sent),
            ("the marks of the letters that have been filled in", filled, laid),
            ("the marks of the lines of the AGP", listed, laid),
        ];
        let totals = totals.map(|(what, found, expected)| Total { what, found, expected }).into();
        Ok(Self { tiles, layout: of_tiles, writer, pairs_file: None, letters, totals })
    }

    /// This node's range of `scaffolds.fa`, of `scaffolds.agp` and of `doubts.tsv`. No other node is involved.
    pub fn texts(&self, team: &Team) -> Result<[Text<'_>; 3]> {
        let sizes =
            self.tiles.iter().map(|tile| tile.fasta_bytes + u64::from(tile.letters.end == self.letters)).collect();
        let fasta = Text::sized(sizes, |tile, out| {
            self.tiles[tile].write_fasta(&self.writer, out)?;
            out.extend((self.tiles[tile].letters.end == self.letters).then_some(b'\n'));
            Ok(())
        });
        let agp = self.lines(team, AGP_HEADER, Writer::write_agp)?;
        Ok([fasta, agp, self.lines(team, DOUBTS_HEADER, Writer::write_doubts)?])
    }

    /// The same for `scaffolds.sizes`.
    pub fn sizes(&self, team: &Team) -> Result<Text<'_>> {
        self.lines(team, &[], Writer::write_size)
    }

    /// The same for `contacts.pairs`, if that was asked for.
    pub fn contacts(&self, team: &Team) -> Result<Option<Text<'_>>> {
        self.pairs_file.as_ref().map(|file| file.text(team, &self.writer)).transpose()
    }

    /// The numbers of this node's tiles.
    pub(crate) fn tiles(&self) -> Range<usize> {
        0..self.tiles.len()
    }

    /// The first letter of one, and what is written for its rows.
    pub(crate) fn lines_of(&self, tile: usize, write: fn(&Writer, &mut Vec<u8>, &Row)) -> Result<(u64, Vec<u8>)> {
        let mut lines = Vec::new();
        self.tiles[tile].rows.get()?.iter().for_each(|row| write(&self.writer, &mut lines, row));
        Ok((self.tiles[tile].letters.start, lines))
    }

    /// The number of the scaffolds of each length, on all nodes. The whole team must call this.
    pub fn lengths(&self, team: &Team) -> Result<Later<BTreeMap<u64, u64>>> {
        let own = team.for_each(self.tiles.len(), BTreeMap::new, |lengths, tile| {
            let firsts = self.tiles[tile].rows.get()?.into_iter().filter(|row| row.rank == 0);
            firsts.for_each(|row| *lengths.entry(row.scaffold_len).or_default() += 1);
            Ok(())
        })?;
        let merge = |mut all: BTreeMap<u64, u64>, more: BTreeMap<u64, u64>| {
            more.into_iter().for_each(|(len, count)| *all.entry(len).or_default() += count);
            all
        };
        Ok(team.reduce_later(own.into_iter().fold(BTreeMap::new(), merge), merge))
    }

    fn lines(&self, team: &Team, header: &'static [u8], write: fn(&Writer, &mut Vec<u8>, &Row)) -> Result<Text<'_>> {
        Text::measured(team, self.tiles.len(), move |tile, out| {
            let (first_letter, lines) = self.lines_of(tile, write)?;
            out.extend([if first_letter == 0 { header } else { &[] }, &lines].into_iter().flatten());
            Ok(())
        })
    }
}

/// Tells each page that has some of a row's bases where they go.
fn ask_for_bases(contigs: &Genome, row: &Row, outbox: &mut Outbox) -> Result<()> {
    let Range { start, end } = row.component.bases;
    let record = [start, end, row.letters().start, row.component.is_reversed().into()];
    let pages = contigs.letters.bucket_of(start)..=contigs.letters.bucket_of(end - 1);
    pages.filter(|&page| !contigs.letters.of_bucket(page).is_empty()).try_for_each(|page| outbox.send(page, &record))
}

/// Gives the marks of the positions that were sent, and the checksums of the fragments.
fn send_fragments(contigs: &Genome, wanted: &Inbox, index: usize, outbox: &mut Outbox) -> Result<[u64; 2]> {
    let (own, mut sent, mut record) = (contigs.letters.of_local_bucket(index), [0; 2], Vec::new());
    contigs.with_page(index, |page, first| {
        for [start, end, first_letter, reversed] in wanted.take(index)?.records::<[u64; 4]>() {
            let (mut bases, is_reversed) = (start.max(own.start)..end.min(own.end), reversed == 1);
            let mut letter = first_letter + if is_reversed { end - bases.end } else { bases.start - start };
            while !bases.is_empty() {
                let len = (bases.end - bases.start).min(TILE_LETTERS - letter % TILE_LETTERS);
                let part = if is_reversed { bases.end - len..bases.end } else { bases.start..bases.start + len };
                bases = if is_reversed { bases.start..part.start } else { part.end..bases.end };
                record.clear();
                [letter, reversed].write(&mut record);
                page.write_part((part.start - first) as usize..(part.end - first) as usize, &mut record);
                outbox.send(tile_of(letter), &&record[..])?;
                (sent, letter) = (sums([sent, [mark_of(part), checksum_of(&record)]]), letter + len);
            }
        }
        Ok(sent)
    })
}

impl Tile {
    /// Also gives the marks of the letters that its fragments fill, their checksums, and the marks of its rows.
    fn new(
        team: &Team,
        letters: Range<u64>,
        inboxes: [&Inbox; 2],
        index: usize,
        writer: &Writer,
    ) -> Result<(Self, [u64; 3])> {
        let mut rows = Vec::from_iter(inboxes[0].take(index)?.records().map(|Compact::<Row>(row)| row));
        rows.sort_unstable_by_key(|row| row.letters().start);
        let (mut headers, bucket) = (Vec::new(), inboxes[1].take(index)?);
        rows.iter().for_each(|row| begin_scaffold(writer, row, &mut headers));
        let mut records = Vec::from_iter(bucket.records::<&[Word]>());
        records.sort_unstable_by_key(|record| u64::from_le_bytes(record[0]));
        let of_fragments = records.iter().map(|&record| {
            let ([start, _], page) = Fragment::take(&mut { record });
            [mark_of(start..start + page.bases.len() as u64), checksum_of(record), 0]
        });
        let arrived = sums(of_fragments.chain(rows.iter().map(|row| [0, 0, mark_of(row.letters())])));
        let fasta_bytes = letters.end - letters.start + headers.len() as u64;
        let (rows, fragments) = (Kept::new(team, &rows)?, RecordList::new(records.concat(), team.pool())?);
        Ok((Self { letters, rows, fragments, fasta_bytes }, arrived))
    }

    fn write_fasta(&self, writer: &Writer, out: &mut Vec<u8>) -> Result<()> {
        let (rows, mut written) = (self.rows.get()?, self.letters.start);
        let mut rows = rows.iter().peekable();
        for ([start, reversed], page) in Fragment::read_all(&self.fragments.read()?) {
            out.resize(out.len() + (start - written) as usize, b'N');
            rows.next_if(|row| row.letters().start == start).inspect(|row| begin_scaffold(writer, row, out));
            page.spell(reversed == 1, out);
            written = start + page.bases.len() as u64;
        }
        out.resize(out.len() + (self.letters.end - written) as usize, b'N');
        Ok(())
    }
}

/// If a row begins a scaffold, ends the line of the one before and appends the header.
fn begin_scaffold(writer: &Writer, row: &Row, out: &mut Vec<u8>) {
    if row.rank == 0 {
        out.extend((row.scaffold > 0).then_some(b'\n'));
        writer.write_header(out, row);
    }
}
