//! The whole table against its naive twin, a map from every k-mer to its count.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use thresh_dna::{Kmer, STRANDED_COUNTS, Solid, Solids, Spectrum, Stretches, with_width};
use thresh_pool::Pool;
use thresh_rules::trusted::balanced_count;
use thresh_rules::{JunctionCounts, RescueStep, RoundSpec, Rules};
use thresh_table::{Bins, Counter, Cutter, Keep, Origin, Plan, Remedies, Routes, Sample, Shard, Sieve, Tally};

const KS: [usize; 8] = [15, 31, 33, 63, 65, 95, 97, 127];

/// Reads of bases from 0 to 3, and their packed form.
struct Batch {
    origin: Origin,
    reads: Vec<Vec<u8>>,
    packed: Vec<u8>,
    spans: Vec<Range<u32>>,
}

impl Batch {
    /// Packs the reads, some end to end and some with other bases between them.
    fn new(origin: Origin, reads: Vec<Vec<u8>>, rng: &mut Rng) -> Self {
        let (mut bases, mut spans) = (Vec::new(), Vec::new());
        for read in &reads {
            bases.extend(random([0, 0, 0, 1, 7, 300][rng.usize(..6)], rng));
            spans.push(bases.len() as u32..(bases.len() + read.len()) as u32);
            bases.extend(read);
        }
        let mut packed: Vec<u8> = bases.chunks(4).map(|four| four.iter().rfold(0, |byte, b| byte << 2 | b)).collect();
        packed.extend([0xa7; Stretches::PADDING]);
        Self { origin, reads, packed, spans }
    }

    fn stretches(&self) -> Stretches<'_> {
        Stretches { packed: &self.packed, spans: &self.spans }
    }
}

fn random(len: usize, rng: &mut Rng) -> Vec<u8> {
    (0..len).map(|_| rng.u8(..4)).collect()
}

fn other_strand(bases: &[u8]) -> Vec<u8> {
    bases.iter().rev().map(|base| base ^ 3).collect()
}

/// Reads of a genome with homopolymers, satellites and hairpins; a long one; an empty batch; carried contigs.
fn hostile_batches(k: usize, rng: &mut Rng) -> Vec<Batch> {
    let arm = random(200, rng);
    let repeats = [[0].repeat(300), [0, 3].repeat(150), [2, 0, 0].repeat(200), random(37, rng).repeat(20)];
    let genome = [random(3000, rng), repeats.concat(), arm.clone(), other_strand(&arm), random(1500, rng)].concat();
    let reads = |count: usize, rng: &mut Rng| -> Vec<Vec<u8>> {
        let read = |_| {
            let len = [0, k - 1, k, k + 1, 150, 150, 150, 260][rng.usize(..8)];
            let mut read = genome[rng.usize(..genome.len() - len)..][..len].to_vec();
            read.iter_mut().for_each(|base| *base ^= u8::from(rng.u8(..) == 0));
            if rng.bool() { other_strand(&read) } else { read }
        };
        (0..count).map(read).collect()
    };
    let contents = [
        (Origin::Reads, reads(500, rng)),
        (Origin::Reads, vec![]),
        (Origin::Reads, [reads(50, rng), vec![genome.clone()], vec![vec![2; 150]; 40]].concat()),
        (Origin::Repeated(3 << 31), reads(5, rng)),
        (Origin::Carried, vec![genome[2500..4000].to_vec(), random(300, rng), genome[2600..2900].to_vec()]),
        (Origin::Repeated(STRANDED_COUNTS / 3), reads(40, rng)),
    ];
    contents.into_iter().map(|(origin, reads)| Batch::new(origin, reads, rng)).collect()
}

/// The count of each canonical k-mer, whether it is carried, and by how many occurrences one strand exceeds the other.
type Twin<const W: usize> = BTreeMap<Kmer<W>, (u64, bool, u32)>;

fn kmer_of<const W: usize>(bases: &[u8]) -> Kmer<W> {
    let mut words = [0; W];
    bases.iter().enumerate().for_each(|(at, &base)| words[at / 32] |= u64::from(base) << (at % 32 * 2));
    Kmer(words)
}

fn twin_of<const W: usize>(batches: &[Batch], k: usize) -> Twin<W> {
    let mut seen = BTreeMap::<_, ([u64; 2], bool)>::new();
    for batch in batches {
        for bases in batch.reads.iter().flat_map(|read| read.windows(k)) {
            let kmer = kmer_of(bases);
            let (strands, carried) = seen.entry(kmer.canonical(k)).or_default();
            let count = &mut strands[usize::from(kmer == kmer.canonical(k))];
            match batch.origin {
                Origin::Reads | Origin::Regrouped => *count += 1,
                Origin::Repeated(times) => *count += times,
                Origin::Carried => *carried = true,
            }
        }
    }
    let excess = |[one, other]: [u64; 2]| if one + other < STRANDED_COUNTS { one.abs_diff(other) as u32 } else { 0 };
    seen.into_iter()
        .map(|(kmer, (strands, carried))| (kmer, (strands[0] + strands[1], carried, excess(strands))))
        .collect()
}

fn plan_from(batches: &[Batch], k: usize, claimed_kmers: u64, nodes: usize, remedies: Remedies) -> Plan {
    let mut sample = Sample::new(k, claimed_kmers, nodes);
    batches.iter().for_each(|batch| sample.add(batch.stretches()));
    sample.into_plan(remedies)
}

/// Scatters in two passes over three destinations, as a job does that loses some shards, and gives each shard's bins. The
/// second pass cuts only the reads that are sifted out by the notes of the first.
fn scatter<const W: usize>(plan: &Plan, batches: &[Batch], pool: &Arc<Pool>) -> Vec<Arc<Bins>> {
    let shards = 0..plan.shards() as u32;
    let bins = |destination| {
        Bins::new(plan, &shards.clone().filter(|shard| shard % 3 == destination).collect::<Vec<_>>(), pool)
    };
    let all_bins = [0, 1, 2].map(bins).map(Arc::new);
    let (mut cutter, mut counter) = (Cutter::new(plan), Counter::<W>::new(plan));
    let (owners, mut sieve) = (Vec::from_iter((0..plan.shards()).map(|shard| shard % 5)), Sieve::default());
    let mut notes = vec![Vec::new(); batches.len()];
    for lost in [false, true] {
        let destinations: Vec<_> =
            shards.clone().map(|shard| ((shard % 5 == 0) == lost).then_some(shard % 3)).collect();
        let routes = Routes::new(plan, &destinations, 3).with_classes(plan, &owners);
        for (destination, bins) in (0..).zip(&all_bins) {
            let is_sent = |&shard: &u32| destinations[shard as usize] == Some(destination);
            bins.expect(&shards.clone().filter(is_sent).collect::<Vec<_>>()).unwrap();
        }
        for (batch, notes) in batches.iter().zip(&mut notes) {
            let sifted = lost.then(|| sieve.sift(batch.stretches(), plan.k(), notes, &routes));
            let mut emitted = Vec::new();
            let Ok(()) =
                cutter.cut(sifted.unwrap_or(batch.stretches()), batch.origin, &routes, |destination, message| {
                    emitted.push(destination);
                    all_bins[destination as usize].add(message).unwrap();
                    Ok::<_, Infallible>(())
                });
            assert_eq!(emitted, [0, 1, 2]);
            *notes = cutter.notes().to_vec();
            // The bins of the last destination are never merged early.
            all_bins[..2].iter().for_each(|bins| counter.condense(bins).unwrap());
        }
    }
    all_bins.iter().for_each(|bins| bins.flush().unwrap());
    shards.map(|shard| all_bins[shard as usize % 3].clone()).collect()
}

/// The solid k-mers of each partition that has any, in order.
type Partitions<const W: usize> = Vec<Vec<Solid<W>>>;

fn collect_into<const W: usize>(partitions: &mut Partitions<W>) -> impl FnMut(&[Solid<W>]) -> std::io::Result<()> {
    |solids| {
        let mut solids = solids.to_vec();
        solids.sort_by_key(|solid| solid.kmer);
        partitions.push(solids);
        Ok(())
    }
}

/// Puts back together the partitions that were handed over in parts for want of memory. It checks that each junction
/// was in one part only, and that each end and the count of every k-mer were in exactly one.
fn reunited<const W: usize>(plan: &Plan, parts: Partitions<W>) -> Partitions<W> {
    let (mut part_of_junction, mut partitions) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, Solid<W>>>::new());
    for (part, solids) in parts.into_iter().enumerate() {
        for solid in solids {
            let junctions = [solid.kmer.prefix(plan.k() - 1), solid.kmer.suffix()].map(|it| it.canonical(plan.k() - 1));
            let own: Vec<_> = (0..2).filter(|&end| !solid.foreign[end]).map(|end| junctions[end]).collect();
            assert!(own.iter().all(|&junction| *part_of_junction.entry(junction).or_insert(part) == part));
            let partition = partitions.entry(plan.locate_junction(own[0])).or_default();
            let unite = |other: &mut Solid<W>| {
                assert_eq!((other.foreign, other.owned), (solid.foreign.map(|is| !is), !solid.owned));
                assert_eq!(
                    (other.count, other.strand_excess, other.carried),
                    (solid.count, solid.strand_excess, solid.carried)
                );
                (other.foreign, other.owned) = ([false; 2], true);
            };
            partition.entry(solid.kmer).and_modify(unite).or_insert(solid);
        }
    }
    partitions.into_values().map(|solids| solids.into_values().collect()).collect()
}

fn expected_partitions<const W: usize>(plan: &Plan, twin: &Twin<W>, min_count: u64) -> Partitions<W> {
    let mut partitions = BTreeMap::<_, Vec<_>>::new();
    for (&kmer, &(count, carried, strand_excess)) in
        twin.iter().filter(|(_, (count, carried, _))| *count >= min_count || *carried)
    {
        let ends = [kmer.prefix(plan.k() - 1), kmer.suffix()].map(|junction| plan.locate_junction(junction));
        for &place in &ends[..if ends[0] == ends[1] { 1 } else { 2 }] {
            let (foreign, owned) = (ends.map(|end| end != place), place == plan.locate_kmer(kmer));
            partitions.entry(place).or_default().push(Solid { kmer, count, strand_excess, foreign, owned, carried });
        }
    }
    partitions.into_values().collect()
}

fn check_tally<const W: usize>(tally: &Tally, twin: &Twin<W>, k: usize, min_count: u64) {
    let mut spectrum = Spectrum::default();
    twin.values().for_each(|&(count, ..)| spectrum.add(count, 1));
    assert_eq!(tally.spectrum, spectrum);
    let mut solid: Vec<_> = twin.iter().filter(|(_, (count, carried, _))| *count >= min_count || *carried).collect();
    assert_eq!(tally.solid, solid.len() as u64);
    assert_eq!(tally.solid_checksum, solid.iter().fold(0, |sum: u64, (kmer, _)| sum.wrapping_add(kmer.digest())));
    solid.sort_by_key(|(_, (count, ..))| std::cmp::Reverse(*count));
    let spell =
        |(kmer, (count, ..)): &(&Kmer<W>, &(u64, bool, u32))| (String::from_utf8(kmer.letters(k)).unwrap(), *count);
    assert_eq!(tally.hottest, solid[..10].iter().map(spell).collect::<Vec<_>>());
    assert!(tally.hottest[0].1 > 1 << 32);
}

/// Asks for k-mers of the reads and for their neighbours, most of which are in none.
fn check_lookups<const W: usize>(plan: &Plan, shards: &[Shard], twin: &Twin<W>, rng: &mut Rng) {
    let k = plan.k();
    let count_of = |kmer: Kmer<W>| twin.get(&kmer.canonical(k)).map_or(0, |entry| entry.0);
    let is_carried = |kmer: Kmer<W>| twin.get(&kmer.canonical(k)).is_some_and(|entry| entry.1);
    let (mut kmers, mut junctions) = (vec![Vec::new(); shards.len()], vec![Vec::new(); shards.len()]);
    for &kmer in twin.keys() {
        let kmer = if rng.bool() { kmer.reverse_complement(k) } else { kmer };
        for kmer in [kmer, kmer.successor(rng.u8(..4), k)] {
            let place = plan.locate_kmer(kmer);
            kmers[place.shard as usize].push((place, kmer));
        }
        let place = plan.locate_junction(kmer.suffix());
        junctions[place.shard as usize].push((place, kmer.suffix()));
        // Some lookups go on as a walk does, for which the table remembers seeds from one junction to the next.
        let mut walked = kmer;
        for _ in 0..if rng.u8(..20) == 0 { 40 } else { 0 } {
            let next = [0, 1, 2, 3].map(|base| walked.successor(base, k));
            walked = next.into_iter().max_by_key(|&next| count_of(next)).unwrap();
            let place = plan.locate_junction(walked.suffix());
            junctions[place.shard as usize].push((place, walked.suffix()));
        }
    }
    for ((shard, kmers), mut junctions) in shards.iter().zip(kmers).zip(junctions) {
        let mut counts = Vec::new();
        shard.lookup(&kmers, &mut counts).unwrap();
        assert_eq!(counts, kmers.iter().map(|query| count_of(query.1)).collect::<Vec<_>>());
        junctions.sort_by_key(|query| query.0);
        let mut arounds = Vec::new();
        for asked in junctions.chunk_by(|left, right| left.0 == right.0) {
            shard.open(asked[0].0, |around| arounds.extend(asked.iter().map(|query| around(query.1)))).unwrap();
        }
        assert_eq!(arounds.len(), junctions.len());
        for (&(_, junction), around) in junctions.iter().zip(&arounds) {
            let entering = |base| junction.predecessor(base, k);
            let expected = [[0, 1, 2, 3].map(entering), [0, 1, 2, 3].map(|base| entering(0).successor(base, k))];
            assert_eq!(around.counts, expected.map(|kmers| kmers.map(count_of)).as_flattened());
            assert_eq!(around.carried, expected.map(|kmers| kmers.map(is_carried)).as_flattened());
        }
        assert_eq!(junctions.first().map(|query| shard.around(query.0, query.1).unwrap()), arounds.first().copied());
    }
}

fn check<const W: usize>(plan: &Plan, batches: &[Batch], pool_bytes: u64, min_count: u64, rng: &mut Rng) {
    let dir = tempfile::tempdir().unwrap();
    let pool = Pool::new(pool_bytes, dir.path());
    let twin = twin_of::<W>(batches, plan.k());
    let (mut counter, mut tally) = (Counter::<W>::new(plan), Tally::default());
    let (mut partitions, mut shards) = (Vec::new(), Vec::new());
    for (shard, bins) in (0..).zip(scatter::<W>(plan, batches, &pool)) {
        let keep = if shard % 3 == 0 { Keep::Records } else { Keep::RecordsAndSolids };
        let counted = counter.count(&bins, shard, min_count, keep, collect_into(&mut partitions)).unwrap();
        assert!(counter.count(&bins, shard, min_count, Keep::Nothing, |_| Ok(())).is_err(), "a shard is counted once");
        tally.merge(&counted.tally);
        shards.push(counted.kept.unwrap());
    }
    shards.iter_mut().skip(1).step_by(3).for_each(|shard| shard.forget_solids());
    let whole = |parts| if pool_bytes < u64::MAX { reunited(plan, parts) } else { parts };
    assert!(whole(partitions) == expected_partitions(plan, &twin, min_count), "k = {}", plan.k());
    check_tally(&tally, &twin, plan.k(), min_count);
    check_lookups(plan, &shards, &twin, rng);
    for again in [1, min_count + 1] {
        let mut partitions = Vec::new();
        let solid = shards.iter().map(|shard| shard.solids(again, collect_into(&mut partitions)).unwrap().0);
        assert_eq!(solid.sum::<u64>(), twin.values().filter(|entry| entry.0 >= again || entry.1).count() as u64);
        assert!(whole(partitions) == expected_partitions(plan, &twin, again));
    }
    assert_eq!(pool.spilled_bytes() > 0, pool_bytes < u64::MAX);
    assert!(pool.reserved_bytes() <= pool_bytes);
    drop((shards, counter));
    assert_eq!(pool.reserved_bytes(), 0);
}

/// Checks every k on fresh reads.
fn check_each_k(seed: u64, pool_bytes: u64, min_count: u64, plan: impl Fn(&[Batch], usize) -> Plan) {
    let rng = &mut Rng::with_seed(seed);
    for k in KS {
        let mut batches = hostile_batches(k, rng);
        let others = hostile_batches(k, &mut Rng::with_seed(seed + k as u64)).swap_remove(0);
        batches.push(Batch { origin: Origin::Regrouped, ..others });
        with_width!(k, W => check::<W>(&plan(&batches, k), &batches, pool_bytes, min_count, rng));
    }
}

/// The eight k-mers that can touch a junction, in the order of [`JunctionCounts`].
fn kmers_around<const W: usize>(junction: Kmer<W>, k: usize) -> [Kmer<W>; 8] {
    std::array::from_fn(|at| {
        let entering = junction.predecessor(at as u8 % 4, k);
        if at < 4 { entering } else { entering.successor(at as u8 % 4, k) }
    })
}

/// The steps of a walk that has taken so many up to a junction, if it becomes a bridge.
fn bridge<const W: usize>(
    rules: &Rules,
    (mut junction, taken): (Kmer<W>, usize),
    around: impl Fn(Kmer<W>) -> JunctionCounts,
) -> Option<Vec<(u8, u64)>> {
    let mut steps = vec![(0, 0); taken];
    loop {
        let step = rules.rescue_step(&around(junction), steps.len());
        let RescueStep::Take { base, count } = step else { return (step == RescueStep::Bridge).then_some(steps) };
        steps.push((base, count));
        junction = kmers_around(junction, rules.k)[4 + usize::from(base)].suffix();
    }
}

/// Walks from every dead end, and from wherever a walk can come into a partition.
/// Gives the number of bridges, and that of the junctions at which a k-mer or its count was left out.
fn check_walks<const W: usize>(plan: &Plan, batches: &[Batch], min_count: u64) -> (usize, usize) {
    let (k, twin, mut counter) = (plan.k(), twin_of::<W>(batches, plan.k()), Counter::<W>::new(plan));
    let round = RoundSpec {
        k,
        min_count: Some(min_count),
        peak: None,
        copy_tenths: None,
        is_mostly_unique: false,
        piling: None,
    };
    let rules = Rules::of_round(round, &Spectrum::default());
    let all_bins = scatter::<W>(plan, batches, &Pool::unlimited());
    let count = |(shard, bins): (u32, &Arc<Bins>)| counter.count(bins, shard, min_count, Keep::ForWalks, |_| Ok(()));
    let shards: Vec<_> = (0..).zip(&all_bins).map(count).map(|counted| counted.unwrap().kept.unwrap()).collect();
    let kept = |junction| {
        let place = plan.locate_junction(junction);
        shards[place.shard as usize].around(place, junction).unwrap()
    };
    let exact = |junction| {
        let found = kmers_around(junction, k).map(|kmer| twin.get(&kmer.canonical(k)).copied().unwrap_or_default());
        JunctionCounts { counts: found.map(|it| it.0), carried: found.map(|it| it.1) }
    };
    let (mut bridges, mut left_out) = (0, 0);
    for kmer in twin.keys().flat_map(|&kmer| [kmer, kmer.reverse_complement(k)]) {
        let (junction, around) = (kmer.suffix(), exact(kmer.suffix()));
        let is_solid = |at: usize| around.counts[at] >= min_count || around.carried[at];
        let comes_in = !is_solid(kmer.base(0).into())
            && plan.locate_junction(kmer.prefix(k - 1)) != plan.locate_junction(junction);
        let is_dead_end = (0..4).any(is_solid) && !(4..8).any(is_solid);
        for taken in (0..2).filter(|&taken| [is_dead_end, comes_in][taken]) {
            let expected = bridge(&rules, (junction, taken), exact);
            assert_eq!(bridge(&rules, (junction, taken), kept), expected, "k = {k}");
            bridges += usize::from(expected.is_some());
        }
        left_out += usize::from(kept(junction) != around);
    }
    (bridges, left_out)
}

/// Reads that end at, just before or just after the middle of a hairpin, or with an error, where a well-read stretch has ended.
fn thin_ends(k: usize, rng: &mut Rng) -> Batch {
    let mut reads = Vec::new();
    for _ in 0..200 {
        let arm = random(2 * k, rng);
        let sequence = [arm.clone(), if rng.bool() { other_strand(&arm) } else { random(2 * k, rng) }].concat();
        let middle = 2 * k + k / 2;
        reads.extend(vec![sequence[..middle - rng.usize(..20)].to_vec(); 5]);
        reads.extend(vec![sequence[middle - k + rng.usize(..20)..].to_vec(); 5 * rng.usize(..2)]);
        for _ in 0..rng.usize(1..4) {
            let mut read = sequence[rng.usize(k..middle - k)..middle + [0, 0, 1, 2, 20][rng.usize(..5)]].to_vec();
            let misread = read.len() - rng.usize(1..k);
            read[misread] ^= u8::from(rng.u8(..3) == 0);
            reads.push(if rng.bool() { other_strand(&read) } else { read });
        }
    }
    rng.shuffle(&mut reads);
    Batch::new(Origin::Reads, reads, rng)
}

/// Reads with so many errors that some begin at neighbouring junctions.
fn noisy_reads(k: usize, rng: &mut Rng) -> Batch {
    let genome = random(3000, rng);
    let read = |_| {
        let mut read = genome[rng.usize(..genome.len() - k - 20)..][..k + 20].to_vec();
        read[rng.usize(..10)] ^= rng.u8(..4);
        read
    };
    Batch::new(Origin::Reads, (0..3000).map(read).collect(), rng)
}

#[test]
fn walks_find_the_same_bridges_in_what_is_kept_for_them() {
    let rng = &mut Rng::with_seed(10);
    for (k, min_count) in KS.into_iter().flat_map(|k| [(k, 2), (k, 5)]) {
        let mut batches = hostile_batches(k, rng);
        batches.extend([thin_ends(k, rng), noisy_reads(k, rng)]);
        let plan = plan_from(&batches, k, [0, 30_000_000][rng.usize(..2)], 3, Remedies::default());
        let (bridges, left_out) = with_width!(k, W => check_walks::<W>(&plan, &batches, min_count));
        assert!(bridges > 50, "{bridges} bridges at k = {k}");
        assert_eq!(left_out > 0, k > 32);
    }
}

/// Gives the number of stretches, and that of their k-mers.
fn check_stretches<const W: usize>(plan: &Plan, batches: &[Batch], min_count: u64) -> (usize, usize) {
    let (k, twin, mut counter) = (plan.k(), twin_of::<W>(batches, plan.k()), Counter::<W>::new(plan));
    let (mut expected, mut totals) = (expected_partitions(plan, &twin, min_count).into_iter(), (0, 0));
    let mut check = |solids: Solids<W>| {
        let Solids::Stretches(stretches, packed) = solids else { panic!("memory is not short") };
        let all = BTreeMap::from_iter(expected.next().unwrap().into_iter().map(|solid| (solid.kmer, solid)));
        let mut left = all.clone();
        for stretch in stretches {
            let positions = (stretch.first_base as usize..).take(usize::from(stretch.kmers) + k - 1);
            let bases = Vec::from_iter(positions.map(|at| Stretches { packed, spans: &[] }.base(at)));
            let (mut sums, last) = ((0, 0, 0, false), bases.len() - k);
            for (at, kmer) in bases.windows(k).map(kmer_of::<W>).enumerate() {
                let solid = left.remove(&kmer.canonical(k)).expect("it is solid, and in one stretch");
                let foreign = [stretch.foreign[0] && at == 0, stretch.foreign[1] && at == last];
                assert_eq!(solid.foreign, if solid.kmer == kmer { foreign } else { [foreign[1], foreign[0]] });
                let touching =
                    kmers_around(kmer.suffix(), k).into_iter().filter(|it| all.contains_key(&it.canonical(k)));
                assert!(at == last || touching.count() == 2, "a stretch has a fork at k = {k}");
                let (count, rarer, owned) = (solid.count, solid.rarer_strand(), u64::from(solid.owned));
                let balanced = balanced_count(count, rarer).max(sums.2);
                sums = (sums.0 + owned * count, sums.1 + owned * rarer, balanced, sums.3 | solid.carried);
            }
            assert_eq!((stretch.total, stretch.rarer, stretch.balanced, stretch.carried), sums);
        }
        assert_eq!(left.len(), 0);
        totals = (totals.0 + stretches.len(), totals.1 + all.len());
        Ok(())
    };
    let mut tally = Tally::default();
    for (shard, bins) in (0..).zip(scatter::<W>(plan, batches, &Pool::unlimited())) {
        tally.merge(&counter.count_in_stretches(&bins, shard, min_count, Keep::Nothing, &mut check).unwrap().tally);
    }
    check_tally(&tally, &twin, k, min_count);
    totals
}

#[test]
fn stretches_hold_each_solid_k_mer_once_and_no_fork() {
    let rng = &mut Rng::with_seed(11);
    for (k, min_count) in KS.into_iter().filter(|&k| k > 32).flat_map(|k| [(k, 1), (k, 2), (k, 4)]) {
        let mut batches = hostile_batches(k, rng);
        // These cross in one junction, and share no k-mer.
        let crossings = Vec::from_iter((0..50).map(|_| random(k - 1, rng)));
        let cross = |(junction, base): (&Vec<u8>, u8)| {
            [&random(30, rng), &[base][..], junction, &[base], &random(30, rng)].concat()
        };
        let reads = crossings.iter().flat_map(|junction| [(junction, 0), (junction, 1)]).map(cross).collect();
        batches.extend([Batch::new(Origin::Repeated(4), reads, rng), thin_ends(k, rng)]);
        let plan = plan_from(&batches, k, [0, 30_000_000][rng.usize(..2)], 3, Remedies::default());
        let (stretches, kmers) = with_width!(k, W => check_stretches::<W>(&plan, &batches, min_count));
        assert!(5 * stretches < kmers, "{stretches} stretches of {kmers} k-mers at k = {k}");
    }
}

#[test]
fn counts_are_exact_in_few_partitions() {
    check_each_k(1, u64::MAX, 2, |batches, k| plan_from(batches, k, 0, 1, Remedies::default()));
}

#[test]
fn counts_are_exact_in_many_partitions_with_no_sample() {
    check_each_k(2, u64::MAX, 1, |_, k| plan_from(&[], k, 30_000_000, 3, Remedies::default()));
}

/// Senders then send the shards in groups. In the small pool, owners sort each group many times.
#[test]
fn counts_are_exact_in_the_many_shards_of_a_large_job() {
    let (k, batches) = (83, hostile_batches(83, &mut Rng::with_seed(9)));
    let plan = plan_from(&batches, k, 100_000_000_000, 240, Remedies::default());
    assert!(plan.shards() > 4096);
    let dir = tempfile::tempdir().unwrap();
    for pool in [Pool::unlimited(), Pool::new(4_000_000, dir.path())] {
        let all_bins = scatter::<3>(&plan, &batches, &pool);
        let (mut counter, mut counted) = (Counter::<3>::new(&plan), Twin::new());
        for (shard, bins) in (0..).zip(&all_bins) {
            let note = |solids: &[Solid<3>]| {
                for solid in solids.iter().filter(|solid| solid.owned) {
                    assert_eq!(plan.locate_kmer(solid.kmer).shard, shard);
                    assert_eq!(counted.insert(solid.kmer, (solid.count, solid.carried, solid.strand_excess)), None);
                }
                Ok(())
            };
            counter.count(bins, shard, 1, Keep::Nothing, note).unwrap();
        }
        assert!(counted == twin_of(&batches, k));
    }
}

#[test]
fn counts_are_exact_on_disk() {
    check_each_k(3, 0, 3, |batches, k| plan_from(batches, k, 100_000, 2, Remedies::default()));
    check_each_k(4, 20_000, 2, |batches, k| plan_from(batches, k, 100_000, 1, Remedies::default()));
}

#[test]
fn bins_of_repeats_that_would_not_fit_are_merged_early_and_count_the_same() {
    let (batches, dir) = (hostile_batches(31, &mut Rng::with_seed(8)), tempfile::tempdir().unwrap());
    let plan = plan_from(&[], 31, 3_000_000, 1, Remedies::default());
    let shards: Vec<_> = (0..plan.shards() as u32).collect();
    let routes = Routes::new(&plan, &vec![Some(0); shards.len()], 1);
    let [plain, condensed] = [false, true].map(|condenses| {
        let pool = Pool::new(3_000_000, dir.path());
        let (bins, mut cutter) = (Bins::new(&plan, &shards, &pool), Cutter::new(&plan));
        let (mut counter, mut solids) = (Counter::<1>::new(&plan), Vec::new());
        for batch in batches.iter().cycle().take(1000) {
            cutter.cut(batch.stretches(), batch.origin, &routes, |_, message| bins.add(message)).unwrap();
            if condenses {
                counter.condense(&bins).unwrap();
            }
        }
        for &shard in &shards {
            counter.count(&bins, shard, 1, Keep::Nothing, collect_into(&mut solids)).unwrap();
        }
        (pool.spilled_bytes() > 0, solids)
    });
    assert_eq!((plain.0, condensed.0), (true, false), "whether each spilled");
    assert!(plain.1 == condensed.1);
}

#[test]
fn bins_that_do_not_fit_go_to_disk_as_differences_and_count_the_same_here_and_on_another_node() {
    const K: usize = 59;
    let (mut rng, dir) = (Rng::with_seed(8), tempfile::tempdir().unwrap());
    let genome = Vec::from_iter((0..30_000).map(|_| b"ACGT"[rng.usize(..4)]));
    let batches = Vec::from_iter((0..200).map(|_| {
        let mut read = |_| {
            let mut read = genome[rng.usize(..genome.len() - 150)..][..150].to_vec();
            read[rng.usize(..150)] = b'A';
            read
        };
        Batch::new(Origin::Reads, (0..100).map(&mut read).collect(), &mut rng)
    }));
    let plan = plan_from(&[], K, 1_000_000, 1, Remedies::default());
    let shards = Vec::from_iter(0..plan.shards() as u32);
    let routes = Routes::new(&plan, &vec![Some(0); shards.len()], 1);
    let [plain, coded, moved] = [(false, false), (true, false), (true, true)].map(|(codes, moves)| {
        let pool = Pool::new(800_000, dir.path());
        let (bins, mut cutter) = (Bins::new(&plan, &shards, &pool), Cutter::new(&plan));
        let (mut counter, mut solids) = (Counter::<2>::new(&plan), Vec::new());
        for batch in &batches {
            cutter.cut(batch.stretches(), batch.origin, &routes, |_, message| bins.add(message)).unwrap();
            if codes {
                counter.condense(&bins).unwrap();
            }
        }
        let (spilled, held) = (pool.spilled_bytes(), shards.iter().map(|&it| bins.bytes_of(it)).sum::<usize>());
        let packed: usize = shards.iter().map(|&it| bins.pack(it).unwrap().len()).sum();
        assert!((held..held + held / 100).contains(&packed), "a bin's size is what it takes to send it");
        for &shard in &shards {
            let other =
                moves.then(|| Bins::unpack(&plan, shard, &bins.pack(shard).unwrap(), &Pool::unlimited()).unwrap());
            counter.count(other.as_ref().unwrap_or(&bins), shard, 1, Keep::Nothing, collect_into(&mut solids)).unwrap();
        }
        (spilled, held, solids)
    });
    assert!((1..plain.0 / 2).contains(&coded.0), "{} bytes were spilled, for {}", coded.0, plain.0);
    assert!(coded.1 as u64 > coded.0, "a bin's size includes what is coded");
    assert!(plain.2 == coded.2 && plain.2 == moved.2);
}

/// The sample holds one stretch of the genome over and over, so that neighbouring minimizers are split.
#[test]
fn counts_are_exact_when_heat_is_guessed_wrong() {
    for combine in [false, true] {
        check_each_k(5, u64::MAX, 2, |batches, k| {
            let reads = vec![batches[4].reads[0][..k + 60].to_vec(); 20_000];
            let sampled = [Batch::new(Origin::Reads, reads, &mut Rng::with_seed(6))];
            plan_from(&sampled, k, 10_000_000, 1, Remedies { combine, ..Remedies::default() })
        });
    }
}

#[test]
fn samples_merge_in_any_order_and_survive_the_wire() {
    let batches = hostile_batches(31, &mut Rng::with_seed(7));
    let sample_of = |batch: &Batch| {
        let mut sample = Sample::new(31, 1 << 20, 4);
        sample.add(batch.stretches());
        postcard::from_bytes::<Sample>(&postcard::to_stdvec(&sample).unwrap()).unwrap()
    };
    let forward = batches.iter().map(sample_of).reduce(Sample::merge).unwrap().into_plan(Remedies::default());
    let backward = batches.iter().rev().map(sample_of).reduce(Sample::merge).unwrap().into_plan(Remedies::default());
    assert_eq!(forward, backward);
    assert_eq!(forward, postcard::from_bytes(&postcard::to_stdvec(&forward).unwrap()).unwrap());
    assert!((1..forward.shards() as u32).any(|shard| forward.weight(shard) != forward.weight(0)));
}

#[test]
fn a_sieve_passes_few_reads_for_one_owner_of_many() {
    let (k, mut rng) = (95, Rng::with_seed(1));
    let batches = [Batch::new(Origin::Reads, (0..2000).map(|_| random(150, &mut rng)).collect(), &mut rng)];
    let plan = plan_from(&batches, k, 1 << 30, 64, Remedies::default());
    let owners = Vec::from_iter((0..plan.shards()).map(|shard| shard % 64));
    let destinations = Vec::from_iter(owners.iter().map(|&owner| (owner == 7).then_some(0)));
    let (routes, mut cutter) = (Routes::new(&plan, &destinations, 1).with_classes(&plan, &owners), Cutter::new(&plan));
    let Ok(()) = cutter.cut(batches[0].stretches(), Origin::Reads, &routes, |_, _| Ok::<_, Infallible>(()));
    let passed = Sieve::default().sift(batches[0].stretches(), k, cutter.notes(), &routes).spans.len();
    assert!((20..300).contains(&passed), "{passed} of 2000");
}
