//! How a team orders contigs into chromosomes, by the rules of [`thresh_rules::chromosomes`].
//!
//! The contigs, and any relative, are a [`Genome`] in pages of at most a megabase. Each page has a bucket, which is the *home* of
//! the contigs that begin in it. The bases stay in their pages until the last step.
//!
//! | Step | What travels | To |
//! |---|---|---|
//! | `seeds` | The seeds of the contigs, and those of the reads or of the relative | The bucket of their key |
//! | `hic::contacts` | Each hit, then each ligation, then both ends of each contact | Its pair, its pixel, the homes |
//! | `hic::outlines` | The ends and the runs of N of contigs that span several pages | The homes |
//! | `hic::pieces` | Each end of a contact, once it is stretched | The home of the other end |
//! | `hic::regions` | Labels, then the contacts within each region, then a sample of those between scaffolds | The homes, the region, one node |
//! | `relative` | The seeds that both genomes have once | The homes |
//! | `sections` | The placed pieces | The bucket of their chromosome |
//! | `text` | The rows, and then the bases | The pages, and the *tiles* that write a megabase of `scaffolds.fa` each |
//! | `lift` | The rows, and the contacts that are drawn or written | The homes, and then the tiles |
//!
//! # Memory
//!
//! All that grows with the input is in the pool, but for what one task holds. A region or the backbone takes about 100 bytes for each
//! of its contacts, whose number is [bounded](thresh_rules::chromosomes::regions::Bounds). A home takes 28 bytes for each kilobase of its
//! contigs, and a chromosome 2 MB, with 3 bytes for each of its contigs. Along a relative, each of over 20 kb takes 50 more.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod genome;
mod hic;
mod kept;
mod lift;
mod page;
mod pairs_file;
mod relative;
mod sections;
mod seeds;
mod sorted;
mod text;

use thresh_exchange::{Result, Team};
use thresh_reads::Batch;
use thresh_rules::Options;
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::names::Wishes;
use thresh_rules::chromosomes::regions::Bounds;
use thresh_rules::chromosomes::scaffolds::Evidence;

pub use crate::genome::Genome;
pub use crate::hic::{Contacts, Summary};
use crate::lift::Lift;
use crate::relative::Relative;
use crate::sections::Sections;
pub use crate::text::{Scaffolds, Total};

/// Is given the number of a library, that of one of its batches in the whole job, and that batch. No batch of another library has
/// a number between two of its own.
pub type VisitBatch<'a> = dyn Fn(usize, usize, &Batch) -> Result<()> + Sync + 'a;

/// The libraries of Hi-C.
pub struct Libraries<'a> {
    /// The number of the reads in each, and that of their bases.
    pub totals: Vec<[u64; 2]>,
    /// Visits each batch of each, on one thread of one node. The whole team calls it together.
    pub scan: &'a dyn Fn(&VisitBatch) -> Result<()>,
}

/// What orders the contigs, and how.
pub struct Given<'a> {
    /// Those of any Hi-C.
    pub contacts: Option<Contacts>,
    /// Whether they are written to a file.
    pub writes_contacts: bool,
    /// The genome of a relative.
    pub relative: Option<Genome>,
    /// The sizes of the problems.
    pub bounds: Bounds,
    /// Of these, only the prefix counts.
    pub options: &'a Options,
    /// Is called before each step that may take long, and now and then during it.
    pub announce: &'a (dyn Fn(Step) + Sync),
}

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It begins to put the contigs in order.
    Order,
    /// It has done a little more of that.
    Advance,
}

/// Orders the contigs. Gives this node's share of the scaffolds, unless no evidence can be used. The whole team must call this.
pub fn scaffold(team: &Team, contigs: &Genome, given: Given) -> Result<(Option<Scaffolds>, Figures)> {
    let Given { contacts, writes_contacts, relative, bounds, options, announce } = given;
    let mut figures = Figures { contig_bases: contigs.bases(), ..Figures::default() };
    let copies = contacts.as_ref().map(|it| it.summary.copies);
    let contacts = contacts.map(|it| it.deliver(team, contigs, &mut figures, writes_contacts)).transpose()?;
    let relative = relative.map(|genome| Relative::compare(team, contigs, genome)).transpose()?;
    figures.kinship = relative.as_ref().map(|it| it.kinship);
    let copies = copies.or(relative.as_ref().map(|it| it.copies)).unwrap_or_default();
    let Some(evidence) = figures.choose_evidence(copies) else { return Ok((None, figures)) };

    announce(Step::Order);
    let (ends, shown) = contacts.map(|it| (it.ends, it.shown)).unzip();
    let order = |ends| hic::order(team, contigs, ends, bounds, &|| announce(Step::Advance));
    let (ordered, relative) = (ends.map(order).transpose()?, relative.filter(|it| it.kinship.is_close()));
    figures.counted_ends = ordered.as_ref().map(|it| it.depth.ends);
    let sections = Sections::lay_out(team, contigs, ordered.as_ref(), relative.as_ref())?;
    let guides = relative.as_ref().map_or(&[][..], |it| &it.guides);
    if !figures.accept(sections.chromosomes(), guides, copies) {
        return Ok((None, figures));
    }
    let writer = contigs.settle(team, Wishes::new(options, evidence, sections.chromosomes(), guides))?;
    sections.note(&writer, &mut figures);
    let mut scaffolds = Scaffolds::spell(team, contigs, &sections, writer)?;

    let lift = Lift::new(team, contigs, &sections, shown.unwrap_or_default())?;
    figures.dot_plot = relative.map(|relative| lift.dot_plot(&relative, &figures)).transpose()?;
    if evidence == Evidence::HiC {
        let (picture, file) = lift.contact_map(&scaffolds, &figures, writes_contacts)?;
        (figures.contact_map, scaffolds.pairs_file) = (Some(picture), file);
    }
    Ok((Some(scaffolds), figures))
}
