//! The text of `contigs.fa`, `alternates.fa`, `contigs.tsv` and the scaffolds.
//!
//! A file consists of the texts of all nodes in the order of their ranks. A node's text is divided into pieces of at
//! most about a megabyte, one for each of its buckets. Any thread can write any piece without involving another node.

use thresh_dna::Spectrum;
use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::agp::{AGP_HEADER, ScaffoldWriter};
use thresh_rules::format::Names;
use thresh_rules::table::{DepthScale, Row, TABLE_HEADER};

use super::list::Contig;
use super::places::Places;
use super::sorted::Contigs;

type WritePiece<'a> = dyn Fn(usize, &mut Vec<u8>) -> Result<()> + Sync + 'a;

/// One node's range of a file.
pub struct Text<'a> {
    /// The size of each piece in bytes.
    pub sizes: Vec<u64>,
    write_piece: Box<WritePiece<'a>>,
}

impl<'a> Text<'a> {
    /// Finds the sizes of some pieces by writing each of them once.
    pub fn measured(
        team: &Team,
        pieces: usize,
        write_piece: impl Fn(usize, &mut Vec<u8>) -> Result<()> + Sync + 'a,
    ) -> Result<Self> {
        let size = |piece| {
            let mut text = Vec::new();
            write_piece(piece, &mut text).map(|()| text.len() as u64)
        };
        Ok(Self { sizes: team.map((0..pieces).collect(), size)?, write_piece: Box::new(write_piece) })
    }

    /// Appends a piece to `out`.
    pub fn write(&self, piece: usize, out: &mut Vec<u8>) -> Result<()> {
        let before = out.len();
        (self.write_piece)(piece, out)?;
        assert_eq!((out.len() - before) as u64, self.sizes[piece], "a piece has the size that it was said to");
        Ok(())
    }

    /// All pieces together.
    pub fn to_vec(&self) -> Result<Vec<u8>> {
        let mut text = Vec::new();
        (0..self.sizes.len()).try_for_each(|piece| self.write(piece, &mut text)).map(|()| text)
    }

    /// The text of `contigs.fa`. No other node is involved.
    pub fn of_contigs(team: &Team, contigs: &'a Contigs, options: &Options) -> Result<Self> {
        let (names, k) = (Names::of_contigs(options), contigs.k());
        let sizes = team.map((0..contigs.chunks()).collect(), |chunk| {
            let mut bytes = 0;
            contigs.for_each(chunk, |name, contig| bytes += contig.header(name, k).fasta_bytes(&names)).map(|()| bytes)
        })?;
        let write_piece = move |chunk, out: &mut Vec<u8>| {
            contigs.for_each(chunk, |name, contig| {
                contig.header(name, k).write_fasta_header(out, &names);
                contig.sequence.write_letters(out);
                out.push(b'\n');
            })
        };
        Ok(Self { sizes, write_piece: Box::new(write_piece) })
    }

    /// The text of `alternates.fa`.
    pub fn of_alternates(team: &Team, alternates: &'a Contigs, contigs: &Contigs, options: &Options) -> Result<Self> {
        let (names, contig_names) = (Names::of_alternates(options), Names::of_contigs(options));
        let places = Places::find(team, contigs, alternates)?;
        Self::measured(team, alternates.chunks(), move |chunk, out| {
            let place_of = places.of_chunk(chunk)?;
            alternates.for_each(chunk, |name, alternate| {
                let place = place_of(name, alternate.origins);
                alternate.header(name, alternates.k()).write_alternate_header(out, &names, place, &contig_names);
                alternate.sequence.write_letters(out);
                out.push(b'\n');
            })
        })
    }

    /// The texts of `scaffolds.fa` and `scaffolds.agp`. No other node is involved.
    pub fn of_scaffolds(team: &Team, scaffolds: &'a Contigs, options: &Options) -> Result<[Self; 2]> {
        let (writer, is_first_node) = (ScaffoldWriter::new(options), team.rank() == 0);
        let fasta = Self::measured(team, scaffolds.chunks(), move |chunk, out| {
            scaffolds.for_each(chunk, |name, scaffold| {
                writer.write_fasta(out, name, &Vec::from_iter(scaffold.visits()), |out| {
                    scaffold.sequence.write_letters(out)
                });
            })
        })?;
        let writer = ScaffoldWriter::new(options);
        let agp = Self::measured(team, scaffolds.chunks(), move |chunk, out| {
            if is_first_node && chunk == 0 {
                out.extend_from_slice(AGP_HEADER);
            }
            scaffolds.for_each(chunk, |name, scaffold| writer.write_agp(out, name, &Vec::from_iter(scaffold.visits())))
        })?;
        Ok([fasta, agp])
    }

    /// The text of `contigs.tsv`.
    pub fn of_table(team: &Team, contigs: &'a Contigs, scale: DepthScale, options: &Options) -> Result<Self> {
        let row = |name, contig: Contig| Row {
            header: contig.header(name, contigs.k()),
            gc_bases: contig.sequence.gc_bases(),
            is_circular: contig.is_circular,
        };
        let parts = team.for_each(contigs.chunks(), Spectrum::default, |gc_contents, chunk| {
            contigs.for_each(chunk, |name, contig| scale.survey(&row(name, contig), gc_contents))
        })?;
        let merge = |mut all: Spectrum, more: Spectrum| {
            all.merge(&more);
            all
        };
        let table = scale.table(&team.all_reduce(parts.into_iter().fold(Spectrum::default(), merge), merge)?);
        let (names, is_first_node) = (Names::of_contigs(options), team.rank() == 0);
        Self::measured(team, contigs.chunks(), move |chunk, out| {
            if is_first_node && chunk == 0 {
                out.extend_from_slice(TABLE_HEADER);
            }
            contigs.for_each(chunk, |name, contig| table.write(out, &names, &row(name, contig)))
        })
    }
}
