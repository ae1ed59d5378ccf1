//! Pairs that are laid out one by one, for a case that simulated reads hardly ever have.

use fastrand::Rng;

type Letters = Vec<u8>;
pub type Pair = [Letters; 2];

const GAP: usize = 15;
const ANCHOR: usize = 80;
const STEP: usize = GAP + ANCHOR;
const DEPTH: usize = 60;
/// A dispute here stops an extension just short of the end of the first anchor on its way.
const AT_FIRST_END: usize = STEP - 3;

struct Design {
    rng: Rng,
    pairs: Vec<Pair>,
}

impl Design {
    /// Short unitigs of the usual depth.
    fn anchors<const N: usize>(&mut self) -> [Letters; N] {
        [(); N].map(|()| {
            let letters = random(&mut self.rng, ANCHOR);
            self.pairs.extend(vec![[letters.clone(), reverse_complement(&letters)]; DEPTH / 2]);
            letters
        })
    }

    /// What a read has beyond its own anchor, if it runs through these and ends in none.
    fn route(&mut self, anchors: [&Letters; 3]) -> Letters {
        let steps = anchors.map(|anchor| [random(&mut self.rng, GAP), anchor.clone()].concat());
        [steps.concat(), random(&mut self.rng, 45)].concat()
    }

    /// Adds four reads that begin in an anchor and run on. They are split two against two at each disputed place.
    fn overhang(&mut self, anchor: &[u8], beyond: &[u8], disputed: &[usize]) {
        for copy in 0..4 {
            let mut beyond = beyond.to_vec();
            for &at in disputed.iter().filter(|_| copy % 2 == 1) {
                beyond[at] = reverse_complement(&[beyond[at]])[0];
            }
            self.pairs.push([[&anchor[ANCHOR - 50 - copy..], &beyond].concat(), random(&mut self.rng, 100)]);
        }
    }
}

/// The first later pass connects `y` with `x`, by the extension of `s`. It also gives `s` a second neighbour at each end, so the
/// second pass takes that connection back, after it has extended `x` with the reads of `y`. The third must extend `x` by its own
/// reads again, though `x` has no connection, just as after the first pass.
pub fn pairs_with_a_connection_that_comes_and_goes() -> Vec<Pair> {
    let mut rng = Rng::with_seed(1);
    let chromosome = random(&mut rng, 30_000);
    let pair = |_| {
        let fragment = &chromosome[rng.usize(..29_000)..][..rng.usize(700..=900)];
        [fragment.to_vec(), reverse_complement(fragment)].map(|strand| strand[..100].to_vec())
    };
    let mut design = Design { pairs: (0..chromosome.len() * DEPTH / 140).map(pair).collect(), rng };
    // These chains close one gap in each pass, so that a third is worth while.
    for _ in 0..30 {
        let [a, b, c, d] = design.anchors();
        let way = design.route([&b, &c, &d]);
        design.overhang(&a, &[&way[..2 * STEP - 10], &[b'N'; 45]].concat(), &[AT_FIRST_END]);
        design.overhang(&b, &way[STEP..], &[0, AT_FIRST_END]);
    }
    let [t, s, y, x, p, q, r] = design.anchors();
    let (way, other_way, tail) = (design.route([&s, &y, &x]), design.route([&q, &s, &r]), random(&mut design.rng, 60));
    design.overhang(&t, &way, &[AT_FIRST_END]);
    design.overhang(&s, &way[STEP..][..30], &[0]);
    design.overhang(&p, &other_way, &[AT_FIRST_END]);
    design.overhang(&y, &[&way[2 * STEP..][..STEP], &tail].concat(), &[0, STEP + 10]);
    design.overhang(&x, &tail, &[30]);
    design.pairs
}

fn random(rng: &mut Rng, len: usize) -> Letters {
    (0..len).map(|_| b"ACGT"[rng.usize(..4)]).collect()
}

fn reverse_complement(letters: &[u8]) -> Letters {
    letters.iter().rev().map(|letter| b"TGCA"[b"ACGT".iter().position(|it| it == letter).unwrap()]).collect()
}
