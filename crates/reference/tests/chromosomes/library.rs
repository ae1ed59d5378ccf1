//! Draws the contacts of a library of Hi-C, as places in the chromosomes. No read is made.

use fastrand::Rng;
use thresh_dna::mix;

/// A chromosome, and the number of bases before one in it.
pub type Place = (usize, u64);

/// How the chromosomes lie in the nucleus.
#[derive(Clone, Copy, Debug)]
pub struct Nucleus {
    /// The share of the contacts that link two chromosomes.
    pub between: f64,
    /// The share of those that link places at about one height between centromere and telomere.
    pub level: f64,
    /// The share of the others that link the two arms in that way.
    pub folded: f64,
    /// The contacts of each doubling of the distance, as a multiple of those of the one before.
    pub doubling: f64,
    /// The chance that a contact is kept across the border of a domain, and again between unlike compartments.
    pub across: f64,
}

impl Nucleus {
    /// All telomeres lie at one pole, as in a cereal.
    pub const FOLDED: Self = Self { between: 0.42, level: 0.5, folded: 0.08, doubling: 1.0, across: 0.6 };
    /// Each chromosome keeps to itself.
    pub const TERRITORIES: Self = Self { between: 0.3, level: 0.0, folded: 0.0, doubling: 1.05, across: 0.75 };
}

const VISIBILITY_BASES: u64 = 5000;
const DOMAIN_BASES: u64 = 400_000;

pub struct Library<'a> {
    pub lens: &'a [u64],
    pub nucleus: Nucleus,
    pub seed: u64,
}

impl Library<'_> {
    /// With one seed, fewer contacts are the first of more.
    pub fn contacts(&self, count: usize) -> impl Iterator<Item = [Place; 2]> {
        let mut rng = Rng::with_seed(self.seed);
        (0..count).map(move |_| {
            let is_between = rng.f64() < self.nucleus.between;
            std::iter::repeat_with(|| self.attempt(is_between, &mut rng)).flatten().next().unwrap()
        })
    }

    fn attempt(&self, is_between: bool, rng: &mut Rng) -> Option<[Place; 2]> {
        let (first, Nucleus { level, folded, doubling, across, .. }) = (anywhere(self.lens, rng), self.nucleus);
        let second = if is_between {
            let other = Some(anywhere(self.lens, rng)).filter(|it| it.0 != first.0)?;
            if rng.f64() < level { self.level_with(first, other.0, rng.bool(), rng) } else { other }
        } else if rng.f64() < folded {
            self.level_with(first, first.0, first.1 < self.centromere(first.0), rng)
        } else {
            let doublings = rng.f64() * (self.lens[first.0] as f64 / 1000.0).log2();
            let distance = (1000.0 * doublings.exp2()) as i64 * if rng.bool() { 1 } else { -1 };
            let place = first.1.checked_add_signed(distance).filter(|&it| it < self.lens[first.0])?;
            (rng.f64() < doubling.powf(doublings - 12.0)).then_some((first.0, place))?
        };
        let [one, other] = [first, second].map(|(chromosome, at)| (chromosome, at / DOMAIN_BASES));
        let are_alike = (self.trait_of(1, one) < 0.5) == (self.trait_of(1, other) < 0.5);
        let visible = |(chromosome, at): Place| 0.25 + 0.75 * self.trait_of(2, (chromosome, at / VISIBILITY_BASES));
        let kept = across.powi(i32::from(one != other) + i32::from(!are_alike));
        (rng.f64() < kept * visible(first) * visible(second)).then_some([first, second])
    }

    /// A number below one that is fixed for a window.
    fn trait_of(&self, kind: u64, (chromosome, window): Place) -> f64 {
        [kind, chromosome as u64, window].into_iter().fold(self.seed, |hash, it| mix(hash ^ mix(it + 1))) as f64
            / u64::MAX as f64
    }

    fn centromere(&self, chromosome: usize) -> u64 {
        ((0.35 + 0.25 * self.trait_of(3, (chromosome, 0))) * self.lens[chromosome] as f64) as u64
    }

    /// A place that is about as far along an arm as another is along its own.
    fn level_with(&self, (own, at): Place, chromosome: usize, is_last_arm: bool, rng: &mut Rng) -> Place {
        let arm = |chromosome: usize, is_last: bool| {
            let centromere = self.centromere(chromosome) as f64;
            (centromere, if is_last { (self.lens[chromosome] - 1) as f64 } else { 0.0 } - centromere)
        };
        let (centromere, reach) = arm(own, at >= self.centromere(own));
        let height = ((at as f64 - centromere) / reach + 0.27 * (rng.f64() - rng.f64())).abs();
        let (centromere, reach) = arm(chromosome, is_last_arm);
        (chromosome, (centromere + height.min(2.0 - height) * reach) as u64)
    }
}

pub fn anywhere(lens: &[u64], rng: &mut Rng) -> Place {
    let mut place = (0, rng.u64(..lens.iter().sum::<u64>()));
    while place.1 >= lens[place.0] {
        place = (place.0 + 1, place.1 - lens[place.0]);
    }
    place
}
