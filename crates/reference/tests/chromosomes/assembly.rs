//! Contigs as stretches of chromosomes, without their bases.

use std::ops::Range;

use fastrand::Rng;
use thresh_rules::chromosomes::contacts::NEAREST;
use thresh_rules::chromosomes::outline::Outline;
use thresh_rules::chromosomes::{Contact, Position};

use crate::library::{Place, anywhere};

const PLASTID_BASES: u64 = 135_000;
/// No read is placed in a repeat, unless the contigs have it once. Those at misjoins have these lengths in turn, up to a 400th of
/// the genome. Two places that lie further apart touch hardly more than two chromosomes do.
const REPEATS: [u64; 6] = [30_000, 0, 100_000, 10_000, 200_000, 50_000];

/// How a genome has been assembled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Contigs {
    /// Each chromosome is one.
    Whole,
    /// Each is in about six, which end at arrays. One array has a hundredth of the genome, or 400 kb.
    Long,
    /// They have about 15 kb, and a sixth of the genome is in none.
    Short,
}

/// What is wrong with the contigs, or with the library.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flaws {
    /// So many pairs of contigs have changed their ends at a repeat.
    pub misjoins: usize,
    /// A fifth of the contacts have an end in a plastid. Parts of it lie in the chromosomes, where they take its reads.
    pub plastid: bool,
    /// The contigs stop short of the telomeres.
    pub lacks_telomeres: bool,
}

/// Some bases of a chromosome, in a contig.
#[derive(Clone, Debug)]
pub struct Stretch {
    pub chromosome: usize,
    pub bases: Range<u64>,
    pub is_reversed: bool,
    /// That of its first base in the contigs.
    pub position: Position,
}

impl Stretch {
    pub fn len(&self) -> u64 {
        self.bases.end - self.bases.start
    }
}

pub struct Assembly {
    pub lens: Vec<u64>,
    pub contigs: Vec<Outline>,
    /// In the order of the chromosomes. The plastid follows those.
    pub stretches: Vec<Stretch>,
    /// The stretches of each chromosome in which no read is placed.
    repeats: Vec<Vec<Range<u64>>>,
    /// Where the parts of the plastid begin in the chromosomes, if it has any contacts.
    insertions: Vec<Place>,
    rng: Rng,
}

impl Assembly {
    pub fn new(lens: &[u64], kind: Contigs, flaws: Flaws, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut contigs = Vec::from_iter(divide(lens, kind, &mut rng).into_iter().map(|it| vec![it]));
        let (mut repeats, longest) = (vec![Vec::new(); lens.len()], lens.iter().sum::<u64>() / 400);
        for len in REPEATS.into_iter().chain(REPEATS).filter(|_| kind != Contigs::Short) {
            let (chromosome, start) = anywhere(lens, &mut rng);
            repeats[chromosome].push(start..start + len.min(longest));
        }
        for len in REPEATS.into_iter().cycle().take(flaws.misjoins) {
            for (chromosome, start) in cross(&mut contigs, &mut rng).into_iter().flatten() {
                repeats[chromosome].push(start..start + len.min(longest));
            }
        }
        let insertions = Vec::from_iter((0..if flaws.plastid { 2 } else { 0 }).map(|_| anywhere(lens, &mut rng)));
        let plastid = Stretch { chromosome: lens.len(), bases: 0..PLASTID_BASES, is_reversed: false, position: 0 };
        contigs.extend(flaws.plastid.then(|| vec![plastid]));
        rng.shuffle(&mut contigs);

        let (mut outlines, mut end) = (Vec::new(), 0);
        for contig in &mut contigs {
            let is_telomere = |it: &Stretch, is_end: bool| {
                let at = if is_end { lens.get(it.chromosome) == Some(&it.bases.end) } else { it.bases.start == 0 };
                at && it.chromosome < lens.len() && kind != Contigs::Short && !flaws.lacks_telomeres
            };
            let mut telomeres = [is_telomere(&contig[0], false), is_telomere(&contig[contig.len() - 1], true)];
            if rng.bool() {
                telomeres.reverse();
                contig.reverse();
                contig.iter_mut().for_each(|it| it.is_reversed = true);
            }
            for stretch in contig.iter_mut() {
                (stretch.position, end) = (end, end + stretch.len());
            }
            outlines.push(Outline { bases: contig[0].position..end, telomeres, gaps: Vec::new() });
        }
        let mut stretches = contigs.concat();
        stretches.sort_by_key(|it| (it.chromosome, it.bases.start));
        Self { lens: lens.to_vec(), contigs: outlines, stretches, repeats, insertions, rng }
    }

    /// How many of some bases of a chromosome are in no repeat. Which copy of a repeat is which cannot be told.
    pub fn unique(&self, chromosome: usize, bases: Range<u64>) -> u64 {
        let repeats = self.repeats.get(chromosome).into_iter().flatten();
        let shared = repeats.map(|it| it.end.min(bases.end).saturating_sub(it.start.max(bases.start)));
        (bases.end - bases.start).saturating_sub(shared.sum())
    }

    fn position_of(&self, (chromosome, at): Place) -> Option<Position> {
        let number = self.stretches.partition_point(|it| (it.chromosome, it.bases.end) <= (chromosome, at));
        let own = self.stretches.get(number).filter(|it| it.chromosome == chromosome && it.bases.contains(&at))?;
        let is_seen = self.repeats.get(chromosome).is_none_or(|all| all.iter().all(|it| !it.contains(&at)));
        is_seen.then(|| own.position + if own.is_reversed { own.bases.end - 1 - at } else { at - own.bases.start })
    }

    /// Where a read of the plastid is placed.
    fn in_plastid(&mut self) -> Place {
        const INSERTED: u64 = 25_000;
        let at = self.rng.u64(..PLASTID_BASES);
        let insertion = self.insertions.get((at / INSERTED) as usize);
        insertion.map_or((self.lens.len(), at), |&(chromosome, start)| (chromosome, start + at % INSERTED))
    }

    /// Those of a library that lie in the contigs, with one in each pixel.
    pub fn place(&mut self, library: impl Iterator<Item = [Place; 2]>) -> Vec<Contact> {
        let mut contacts = Vec::new();
        for places in library {
            let foreign = (!self.insertions.is_empty() && self.rng.u8(..4) == 0).then(|| {
                let other = if self.rng.bool() { self.in_plastid() } else { anywhere(&self.lens, &mut self.rng) };
                [self.in_plastid(), other]
            });
            for places in [places].into_iter().chain(foreign) {
                let [Some(one), Some(other)] = places.map(|it| self.position_of(it)) else { continue };
                contacts.extend((one.abs_diff(other) >= NEAREST).then_some([one.min(other), one.max(other)]));
            }
        }
        let pixel = |contact: &Contact| contact.map(|it| it / 512);
        contacts.sort_unstable_by_key(pixel);
        contacts.dedup_by_key(|it| pixel(it));
        contacts
    }
}

fn divide(lens: &[u64], kind: Contigs, rng: &mut Rng) -> Vec<Stretch> {
    let (mut stretches, array) = (Vec::new(), (lens.iter().sum::<u64>() / 100).min(400_000));
    for (chromosome, &len) in lens.iter().enumerate() {
        let mut start = 0;
        while start < len {
            let spread = -(1.0 - rng.f64()).ln();
            let (own, gap) = match kind {
                Contigs::Whole => (len, 0),
                Contigs::Long if stretches.is_empty() => (len / 8, array),
                Contigs::Long => (20_000 + (spread * len as f64 / 6.0) as u64, (rng.f64().powi(3) * 1e5) as u64),
                Contigs::Short => (1000 + (spread * 14_000.0) as u64, rng.u64(..6000)),
            };
            let end = if start + own + gap + 1000 > len { len } else { start + own };
            stretches.push(Stretch { chromosome, bases: start..end, is_reversed: false, position: 0 });
            start = end + gap;
        }
    }
    stretches
}

/// Exchanges the ends of two long contigs whose last stretches are of two chromosomes. Gives where those were cut.
fn cross(contigs: &mut [Vec<Stretch>], rng: &mut Rng) -> Option<[Place; 2]> {
    let last = |contig: usize| &contigs[contig][contigs[contig].len() - 1];
    let long = Vec::from_iter((0..contigs.len()).filter(|&it| last(it).len() > 1_000_000));
    let one = *rng.choice(&long)?;
    let other =
        rng.choice(Vec::from_iter(long.into_iter().filter(|&it| last(it).chromosome != last(one).chromosome)))?;
    let tails = [one, other].map(|contig| {
        let head = contigs[contig].last_mut().unwrap();
        let cut = head.bases.start + head.len() / 4 + rng.u64(..head.len() / 2);
        Stretch { bases: cut..std::mem::replace(&mut head.bases.end, cut), ..head.clone() }
    });
    contigs[one].push(tails[1].clone());
    contigs[other].push(tails[0].clone());
    Some(tails.map(|it| (it.chromosome, it.bases.start)))
}
