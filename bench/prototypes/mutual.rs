//! A throwaway trial of the rules for pairs. usage: p FOLDER K > contigs.fa; settings come from the environment.
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasherDefault, Hasher};
use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[derive(Default)]
struct H(u64);
impl Hasher for H {
    fn finish(&self) -> u64 { self.0 }
    fn write(&mut self, _: &[u8]) { unreachable!() }
    fn write_u64(&mut self, x: u64) { self.0 = mix(x) }
}
fn mix(x: u64) -> u64 { let x = (x ^ x >> 32).wrapping_mul(0xd6e8feb86659fd93); x ^ x >> 32 }
type Map<V> = HashMap<u64, V, BuildHasherDefault<H>>;
fn set(name: &str, default: i64) -> i64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) }
fn rc(s: &[u8]) -> Vec<u8> { s.iter().rev().map(|&b| if b < 4 { b ^ 3 } else { b }).collect() }
fn fasta(path: &str) -> Vec<(String, Vec<u8>)> {
    let text = std::fs::read(path).unwrap();
    let code = |&c: &u8| match c & !32 { b'A' | b'M' | b'R' | b'W' => 0, b'C' | b'S' | b'Y' => 1, b'G' | b'K' => 2, b'T' => 3, _ => 4 };
    let mut out: Vec<(String, Vec<u8>)> = Vec::new();
    for line in text.split(|&c| c == b'\n') {
        if line.first() == Some(&b'>') { out.push((String::from_utf8_lossy(&line[1..]).into(), Vec::new())) } else { out.last_mut().unwrap().1.extend(line.iter().map(code)) }
    }
    out
}
const B: u64 = 0x9e3779b97f4a7c15;
const CODE: [u64; 5] = [0x3c8bfbb395c60474, 0x3193c18562a02b4d, 0x20323ed082572325, 0x295549f54be24457, 0x1234567];
fn hash(s: &[u8]) -> u64 { s.iter().fold(0u64, |h, &b| h.wrapping_mul(B).wrapping_add(CODE[b as usize])) }
fn hashes(s: &[u8], k: usize) -> Vec<u64> {
    if s.len() < k { return vec![] }
    let (top, mut h) = (B.wrapping_pow(k as u32), hash(&s[..k]));
    let mut out = vec![h];
    for i in k..s.len() { h = h.wrapping_mul(B).wrapping_add(CODE[s[i] as usize]).wrapping_sub(CODE[s[i - k] as usize].wrapping_mul(top)); out.push(h) }
    out
}
fn par<T: Send>(n: usize, f: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let mut all: Vec<(usize, Vec<T>)> = std::thread::scope(|s| {
        let w = || std::iter::repeat_with(|| next.fetch_add(128, Relaxed)).take_while(|&i| i < n).map(|i| (i, (i..n.min(i + 128)).map(&f).collect())).collect::<Vec<_>>();
        (0..set("T", 8)).map(|_| s.spawn(w)).collect::<Vec<_>>().into_iter().flat_map(|t| t.join().unwrap()).collect()
    });
    all.sort_by_key(|c| c.0);
    all.into_iter().flat_map(|c| c.1).collect()
}

#[derive(Clone, Copy)]
struct Item { read: u32, flip: bool, mate: bool, at: i32 }
struct Ev { far: i64, seq: Vec<u8>, lo: i64, hi: i64, exact: bool }
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Default)]
enum Stop { #[default] Skipped, Thin, Split, Full }
#[derive(Clone, Default)]
struct Ext { seq: Vec<u8>, depth: Vec<u16>, stop: Stop, votes: (u32, u32), hets: usize }
struct P { seed: usize, step: usize, least: u32, reach: i64, per: usize, ratio: u32, floor: u32, drop: usize, far: usize }

fn extend(p: &P, tail: &[u8], ev: &[Ev], het: bool) -> Ext {
    let word = |s: &[u8]| s.iter().fold(0u64, |w, &b| w << 2 | (b & 3) as u64);
    let mut seeds: Vec<(u64, u32, u32)> = Vec::new();
    for (i, e) in ev.iter().enumerate().filter(|(_, e)| !e.exact) {
        for after in (p.seed..=e.seq.len()).step_by(p.step) {
            let s = &e.seq[after - p.seed..after];
            if (1..=6).any(|d| s[d..] == s[..p.seed - d]) { continue }
            seeds.push((word(s), i as u32, after as u32))
        }
    }
    seeds.sort_unstable();
    let mut seq = tail.to_vec();
    let end = seq.len();
    let mut placed = vec![false; ev.len()];
    let mut active: Vec<(usize, i64, usize)> = ev.iter().enumerate().filter(|(_, e)| e.exact).map(|(i, e)| (i, end as i64 + e.lo, 0)).collect();
    let mut out = Ext { stop: Stop::Full, ..Ext::default() };
    for t in p.seed..end + p.reach as usize {
        let w = word(&seq[t - p.seed..t]);
        for &(_, i, after) in seeds[seeds.partition_point(|s| s.0 < w)..].iter().take_while(|s| s.0 == w) {
            let (start, e) = (t as i64 - after as i64, &ev[i as usize]);
            if placed[i as usize] || !(e.lo..=e.hi).contains(&(start - end as i64)) { continue }
            let upto = (t.max(end) as i64 - start).min(e.seq.len() as i64) as usize;
            let wrong = e.seq[..upto].iter().rev().zip(seq[..(start + upto as i64) as usize].iter().rev()).filter(|(a, b)| a != b).count();
            if wrong <= 1 + upto / p.per { placed[i as usize] = true; active.push((i as usize, start, wrong)) }
        }
        if t < end { continue }
        active.retain(|&(i, s, wrong)| s + ev[i].seq.len() as i64 > t as i64 && wrong < p.drop);
        let mut v = [(0u32, 0u8), (0, 1), (0, 2), (0, 3)];
        for &(i, s, _) in &active { let b = ev[i].seq[(t as i64 - s) as usize]; if b < 4 { v[b as usize].0 += 1 } }
        v.sort_unstable();
        let ((top, mut base), second) = (v[3], v[2].0);
        out.votes = (top, second);
        if top < p.least || (second == 1 && top < 3) { out.stop = Stop::Thin; break }
        if second >= p.floor && second * p.ratio > top { 
            let mut said: Vec<(i64, u8)> = active.iter().map(|&(i, s, _)| (ev[i].far, ev[i].seq[(t as i64 - s) as usize])).collect();
            said.sort();
            if het { out.hets += 1 } else if said.iter().take_while(|s| s.1 == said[0].1).count() >= p.far {
                base = said[0].1;
                active.retain(|&(i, s, _)| ev[i].seq[(t as i64 - s) as usize] == base);
            } else { out.stop = Stop::Split; break } }
        for a in &mut active { a.2 += (ev[a.0].seq[(t as i64 - a.1) as usize] != base) as usize }
        seq.push(base);
        out.depth.push(top as u16);
    }
    out.seq = seq.split_off(end);
    out
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (dir, k) = (&args[1], args[2].parse::<usize>().unwrap());
    let unitigs = fasta(&format!("{dir}/u{k}.fa"));
    let km: Vec<f64> = unitigs.iter().map(|u| u.0.rsplit(':').next().unwrap().parse().unwrap()).collect();
    let us: Vec<Vec<u8>> = unitigs.iter().flat_map(|u| [u.1.clone(), rc(&u.1)]).collect();
    let len = |e: usize| us[e].len() as i64;
    let mut long: Vec<(f64, usize)> = (0..km.len()).map(|u| (km[u], us[2 * u].len() + 1 - k)).collect();
    long.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (total, mut acc) = (long.iter().map(|l| l.1).sum::<usize>(), 0);
    let cov = long.iter().find(|l| { acc += l.1; 2 * acc > total }).unwrap().0;
    let load = |m: u8| { let mut t = std::fs::read(format!("{dir}/r{m}.fq")).unwrap(); for c in &mut t { *c = match *c { b'A' => 0, b'C' => 1, b'G' => 2, b'T' => 3, b'\n' => 9, _ => 4 } } t };
    let (a, b) = std::thread::scope(|s| { let a = s.spawn(|| load(1)); let b = load(2); (a.join().unwrap(), b) });
    let reads: Vec<&[u8]> = a.split(|&c| c == 9).zip(b.split(|&c| c == 9)).skip(1).step_by(2).flat_map(|(a, b)| [a, b]).collect();
    let mut index: Map<(u32, u32)> = Map::with_capacity_and_hasher(2 * total, Default::default());
    for e in 0..us.len() { index.extend(hashes(&us[e], k).into_iter().enumerate().map(|(i, h)| (h, (e as u32, i as u32)))) }
    let samples = set("SAMPLES", 2) as usize;
    let all_hits = par(reads.len(), |r| {
        let mut v = [(u32::MAX, 0i32); 4];
        if reads[r].len() >= k { let mut n = 0; for i in (0..samples).map(|i| i * (reads[r].len() - k) / (samples - 1)) {
            if let Some(&(e, pos)) = index.get(&hash(&reads[r][i..i + k])) { let h = (e, pos as i32 - i as i32); if !v.contains(&h) { v[n] = h; n += 1 } }
        } }
        v
    });
    for (ci, config) in args[3..].iter().enumerate() {
    let vars: Vec<(&str, &str)> = config.split_whitespace().filter_map(|v| v.split_once('=')).collect();
    let set = |name: &str, default: i64| vars.iter().rev().find(|v| v.0 == name).map_or(set(name, default), |v| v.1.parse().unwrap());
    eprintln!("== {config}");
    let is_anchor: Vec<bool> = km.iter().enumerate().map(|(u, &m)| m <= cov * set("DEEP", 40) as f64 / 10.0 && len(2 * u) + 1 - k as i64 >= set("MINK", 1)).collect();
    let hits = |r: usize| all_hits[r].iter().copied().filter(|h| h.0 != u32::MAX && is_anchor[h.0 as usize / 2]);
    let mut inserts: Vec<i64> = (0..reads.len() / 2).filter_map(|p| { let (a, b) = (hits(2 * p).next()?, hits(2 * p + 1).next()?); (a.0 == b.0 ^ 1 && len(a.0 as usize) - a.1 as i64 > 1000).then(|| len(a.0 as usize) - b.1 as i64 - a.1 as i64) }).collect();
    inserts.sort();
    if inserts.len() < 50 { inserts = vec![100, 800] }
    let (lo, hi) = (inserts[inserts.len() * set("LO", 30) as usize / 1000] - 20, inserts[inserts.len() * 995 / 1000] + 20);
    let p = P { seed: set("SEED", 20) as usize, step: set("STEP", 8) as usize, least: set("LEAST", 2) as u32, reach: hi + set("MORE", 0), per: set("PER", 60) as usize, ratio: set("RATIO", 8) as u32, floor: set("FLOOR", 2) as u32, drop: set("DROP", 4) as usize, far: set("FAR", 1000) as usize };
    let mut items = vec![Vec::<Item>::new(); us.len()];
    for r in 0..reads.len() {
        let size = reads[r].len() as i32;
        for (e, s) in hits(r) {
            let (e, ahead) = (e as usize, s - len(e as usize) as i32);
            if ahead + size > 0 { items[e].push(Item { read: r as u32, flip: false, mate: false, at: ahead }) }
            if ahead as i64 + hi > 0 { items[e].push(Item { read: r as u32 ^ 1, flip: true, mate: true, at: ahead }) }
            if s < 0 { items[e ^ 1].push(Item { read: r as u32, flip: true, mate: false, at: -s - size }) }
        }
    }
    eprintln!("unitigs {} anchors {} cov {cov} inserts {lo}..{hi} mates/pair {:.2} own/pair {:.2}", km.len(), is_anchor.iter().filter(|&&a| a).count(), items.iter().flatten().filter(|i| i.mate).count() as f64 * 2.0 / reads.len() as f64, items.iter().flatten().filter(|i| !i.mate).count() as f64 * 2.0 / reads.len() as f64);

    let mut next: Vec<Option<(usize, i64)>> = vec![None; us.len()];
    let mut exts = vec![Ext::default(); us.len()];
    let mut met: Vec<Vec<(usize, i64)>> = vec![vec![]; us.len()];
    let mut helped = vec![0; us.len()];
    let (entry_only, one_sided, single, pass_single) = (set("ENTRY", 0) == 1, set("ONE", 0), set("SINGLE", 14) as f64 / 10.0, set("HET", 0) as f64 / 10.0);
    for pass in 0..set("PASSES", 3) {
        let new = par(us.len(), |e| {
            if next[e].is_some() || !is_anchor[e / 2] { return None }
            let (mut helpers, mut at, mut shift) = (vec![(e, 0)], e, 0);
            while let Some((o, gap)) = next[at ^ 1] { shift += len(at) + gap; at = o ^ 1; if shift >= hi || set("HELP", 1) == 0 || helpers.len() > 20 { break } helpers.push((at, shift)) }
            if helpers.len() == helped[e] { return None }
            let mut named: Vec<Item> = helpers.iter().flat_map(|&(h, shift)| items[h].iter().map(move |i| Item { at: i.at - shift as i32, ..*i })).filter(|i| if i.mate { i.at as i64 + hi > 0 } else { i.at + reads[i.read as usize].len() as i32 > 0 }).collect();
            named.sort_unstable_by_key(|i| (i.read, i.flip, i.mate));
            named.dedup_by_key(|i| (i.read, i.flip));
            let ev: Vec<Ev> = named.iter().map(|i| {
                let (r, at) = (&reads[i.read as usize], i.at as i64);
                let seq = if i.flip { rc(r) } else { r.to_vec() };
                if i.mate { Ev { far: at, seq, lo: at + lo - r.len() as i64, hi: at + hi - r.len() as i64, exact: false } } else { Ev { far: at, seq, lo: at, hi: at, exact: true } }
            }).collect();
            let (sum, n) = helpers.iter().fold((0.0, 0.0), |(s, n), &(h, _)| { let w = (len(h) as f64 - k as f64 + 1.0).min(600.0); (s + w * km[h / 2], n + w) });
            let ext = extend(&p, &us[e][us[e].len().saturating_sub(k.max(set("TAIL", 0) as usize))..], &ev, sum / n < pass_single * cov);
            let tail = [&us[e][us[e].len() - (k - 1)..], &ext.seq].concat();
            let mut m: Vec<(usize, i64)> = hashes(&tail, k).into_iter().enumerate().filter_map(|(i, h)| index.get(&h).filter(|x| !entry_only || x.1 == 0).map(|&(o, pos)| (o as usize, i as i64 - pos as i64 - (k as i64 - 1)))).collect();
            m.dedup();
            Some((ext, m, helpers.len()))
        });
        let mut n = 0;
        for (e, x) in new.into_iter().enumerate() { if let Some((ext, m, h)) = x { exts[e] = ext; met[e] = m; helped[e] = h; n += 1 } }
        let ok = |e: usize, &(o, gap): &(usize, i64)| o / 2 != e / 2 && is_anchor[o / 2] && -gap < len(e).min(len(o)) && next[o ^ 1].is_none();
        let mutual = |e: usize, h: &(usize, i64)| met[h.0 ^ 1].contains(&(e ^ 1, h.1));
        let nearest = |e: usize| met[e].iter().copied().find(|h| ok(e, h) && mutual(e, h));
        let joins: Vec<_> = (0..us.len()).map(|e| if next[e].is_some() { None } else { nearest(e).filter(|&(o, gap)| nearest(o ^ 1) == Some((e ^ 1, gap))) }).collect();
        let mut j = 0;
        for e in 0..us.len() { if joins[e].is_some() { next[e] = joins[e]; j += 1 } }
        let mut j1 = 0;
        if one_sided > 0 && pass >= one_sided - 1 {
            // One end runs into the other, which ran out of reads before it could confirm or deny.
            let mut claims: Vec<Vec<(usize, i64)>> = vec![vec![]; us.len()];
            for e in (0..us.len()).filter(|&e| next[e].is_none()) {
                let fits = |&(o, gap): &(usize, i64)| {
                    let ours = [&us[e][..], &exts[e].seq].concat();
                    let start = (len(e) + gap) as usize;
                    o / 2 != e / 2 && km[o / 2] <= single * cov && km[e / 2] <= single * cov && next[o ^ 1].is_none() && exts[o ^ 1].stop == Stop::Thin && exts[o ^ 1].votes.1 == 0
                        && rc(&ours[..start]).iter().zip(&exts[o ^ 1].seq).all(|(a, b)| a == b)
                };
                if let Some((o, gap)) = met[e].iter().copied().filter(|h| -h.1 < len(e).min(len(h.0))).find(fits) { claims[o ^ 1].push((e, gap)) }
            }
            for t in 0..us.len() { if let [(e, gap)] = claims[t][..] { if next[e].is_none() && next[t].is_none() {
                next[e] = Some((t ^ 1, gap)); next[t] = Some((e ^ 1, gap)); j1 += 1;
                exts[t].seq = rc(&exts[e].seq[..gap.max(0) as usize]);
            } } }
        }
        eprintln!("pass {pass}: {n} extended, {} joins, {j1} one-sided", j / 2);
    }

    let mut used = vec![false; km.len()];
    let mut chains: Vec<(Vec<u8>, usize, usize, Vec<usize>)> = Vec::new();
    for first in (0..us.len()).filter(|&e| next[e ^ 1].is_none()).chain(0..us.len()) {
        if std::mem::replace(&mut used[first / 2], true) { continue }
        let (mut seq, mut e, mut members) = (us[first].clone(), first, vec![first / 2]);
        while let Some((o, gap)) = next[e].filter(|&(o, _)| !std::mem::replace(&mut used[o / 2], true)) {
            let start = (seq.len() as i64 + gap) as usize;
            seq.extend(&exts[e].seq[..gap.max(0) as usize]);
            seq.truncate(start);
            seq.extend(&us[o]);
            e = o;
            members.push(o / 2);
        }
        chains.push((seq, first ^ 1, e, members));
    }
    let mut chain_of = vec![0; km.len()];
    for (c, chain) in chains.iter().enumerate() { for &u in &chain.3 { chain_of[u] = c } }
    // A unitig that lies wholly in a bridge is already written.
    let mut inside = vec![false; km.len()];
    for e in 0..us.len() { if let Some((t, gap)) = next[e] { for &(o, g) in &met[e] { if o != t && chain_of[o / 2] != chain_of[e / 2] && g + len(o) <= gap + len(t) { inside[o / 2] = true } } } }
    let (flank_min, flank_depth, min_len) = (set("FLANK", 250) as usize, set("FDEPTH", 4) as u16, set("MIN", 200) as usize);
    let mut out = std::io::BufWriter::new(std::fs::File::create(format!("{}.{ci}", std::env::var("OUT").unwrap())).unwrap());
    let mut written = vec![false; chains.len()];
    for (c, (seq, l, r, members)) in chains.iter().enumerate() {
        if seq.len() < min_len || (set("INSIDE", 1) == 1 && members.iter().all(|&u| inside[u])) { continue }
        let flank = |e: usize| { let x = &exts[e]; let n = if seq.len() < flank_min || next[e].is_some() { 0 } else { x.depth.iter().rposition(|&d| d >= flank_depth).map_or(0, |i| i + 1) }; &x.seq[..n] };
        let all = [&rc(flank(*l))[..], seq, flank(*r)].concat();
        written[c] = true;
        writeln!(out, ">{c} {} {}\n{}", members.len(), km[members[0]], all.iter().map(|&b| b"ACGT"[b as usize] as char).collect::<String>()).unwrap();
    }
    if set("CENSUS", 0) == 0 { continue }
    // Where in the genome each unitig lies, and why neighbouring long contigs were not joined.
    let genome: Vec<u8> = fasta(&format!("{dir}/genome.fa")).into_iter().flat_map(|g| g.1).collect();
    let mut places: Vec<Vec<(usize, i64)>> = vec![vec![]; km.len()];
    for (i, h) in hashes(&genome, k).into_iter().enumerate() { if let Some(&(e, 0)) = index.get(&h) { if genome[i..].starts_with(&us[e as usize]) { places[e as usize / 2].push((e as usize, i as i64)) } } }
    let mut copies: Map<u8> = Map::default(); if set("CENSUS", 0) == 2 { for h in hashes(&genome, k).into_iter().chain(hashes(&rc(&genome), k)) { let c = copies.entry(h).or_default(); *c = c.saturating_add(1) } }
    let profile = |e: usize| { let c: Vec<u8> = hashes(&us[e], k).iter().map(|h| copies[h]).collect(); c.chunk_by(|a, b| a == b).map(|r| format!("{}x{}", r.len(), r[0])).collect::<Vec<_>>().join(",") };
    let mut order: Vec<(i64, usize)> = places.iter().enumerate().filter(|(u, p)| p.len() == 1 && chains[chain_of[*u]].0.len() >= set("LONG", 1500) as usize).map(|(_, p)| (p[0].1, p[0].0)).collect();
    order.sort();
    let unique: Vec<i64> = { let mut v: Vec<i64> = places.iter().filter(|p| p.len() == 1).map(|p| p[0].1).collect(); v.sort(); v };
    let mut census = BTreeMap::<String, usize>::new();
    for w in order.windows(2) {
        let ((pa, a), (pb, b)) = (w[0], w[1]);
        if chain_of[a / 2] == chain_of[b / 2] { continue }
        let gap = pb - pa - len(a);
        let between = unique.partition_point(|&p| p < pb) - unique.partition_point(|&p| p <= pa);
        let side = |e: usize, o: usize| if next[e].is_some() { format!("joined-to-{}", places[next[e].unwrap().0 / 2].len().min(2)) } else { format!("{:?}{}", exts[e].stop, if met[e].iter().any(|m| m.0 == o) { "+met" } else { "" }) };
        let mut sides = [side(a, b), side(b ^ 1, a ^ 1)];
        sides.sort();
        let bin = match gap + 2 * k as i64 { ..200 => "a <200", 200..350 => "b <350", 350..450 => "c <450", 450..1000 => "d <1000", _ => "e far" };
        *census.entry(format!("{bin} {} {sides:?}", if between > 0 { "unique-between" } else { "adjacent" })).or_default() += 1;
        if set("CENSUS", 0) == 2 && gap + 2 * (k as i64) < 350 { eprintln!("gap {gap} between {between} {sides:?} | {} km {} ext {} {:?} h{} | {} km {} ext {} {:?} h{}", profile(a), km[a / 2], exts[a].seq.len(), exts[a].votes, helped[a], profile(b ^ 1), km[b / 2], exts[b ^ 1].seq.len(), exts[b ^ 1].votes, helped[b ^ 1]) }
    }
    eprintln!("breaks {}", census.values().sum::<usize>());
    for (name, n) in census.iter().filter(|c| *c.1 >= 12) { eprintln!("{n:6} {name}") }
}
}
