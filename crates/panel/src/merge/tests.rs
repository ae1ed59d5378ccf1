//! Merges drawn panels on teams in memory, and compares them with a plain merge.

use std::fmt::Write;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fastrand::Rng;
use thresh_assembly::Course;

use super::*;
use crate::plain::{self, Records};

/// Counts the units that are expected and those that are done, and the calls that expect some.
#[derive(Default)]
struct Units([AtomicUsize; 3]);

impl Progress for Units {
    fn begin_stage(&self, _: u16) {}
    fn set_course(&self, _: Course) {}
    fn enter(&self, _: usize, _: Phase) {}
    fn expect(&self, units: usize) {
        self.0[0].fetch_add(units, Relaxed);
        self.0[2].fetch_add(1, Relaxed);
    }
    fn advance(&self) {
        self.0[1].fetch_add(1, Relaxed);
    }
    fn fail(&self, _: String) {}
    fn note_scatter(&self, _: u64, _: u64, _: u64) {}
    fn note_inserts(&self, _: u64) {}
}

fn plain_merge(tables: &[Records], min_samples: usize) -> Records {
    let mut rows = Records::new();
    for (sample, table) in tables.iter().enumerate() {
        for (kmer, _) in table.iter().filter(|(_, count)| count[0] >= 2) {
            rows.entry(kmer.clone()).or_insert(vec![0; tables.len().div_ceil(64)])[sample / 64] |= 1 << (sample % 64);
        }
    }
    rows.retain(|_, row| {
        let present = row.iter().map(|word| word.count_ones() as usize).sum::<usize>();
        present.min(tables.len() - present) >= min_samples
    });
    rows
}

/// Saves some tables as they are and others in batches. Gives the panel, and all of the tables.
fn draw_panel(rng: &mut Rng, folder: &Path, samples: usize) -> (Panel, Vec<Records>) {
    let k = rng.choice([15, 29, 31, 33, 51, 65, 127]).unwrap();
    let shared = plain::draw_kmers(rng, k, 200);
    let draw_table = |_| {
        let own = if rng.usize(..samples) < 3 { rng.usize(..6000) } else { rng.usize(..30) };
        let kmers = plain::draw_kmers(rng, k, own).into_iter().chain(shared.iter().cloned());
        kmers.map(|kmer| (kmer, vec![rng.u64(..5)])).filter(|(_, count)| count[0] > 0).collect()
    };
    let (tables, mut sheet, mut first): (Vec<Records>, _, _) =
        ((0..samples).map(draw_table).collect(), String::new(), 0);
    while first < samples {
        let (path, end) =
            (folder.join(first.to_string()), samples.min(first + rng.choice([1, 1, 1, 1, 1, 3, 64, 70]).unwrap()));
        match &tables[first..end] {
            [table] => plain::save(&path, k, plain::table(255), table),
            batch => plain::save(&path, k, plain::matrix(first..end), &plain_merge(batch, 0)),
        }
        writeln!(sheet, "{first}\t{}", path.display()).unwrap();
        first = end;
    }
    std::fs::write(folder.join("sheet"), sheet).unwrap();
    let min_samples = rng.choice([0, 0, 1, samples * 2 / 5]).unwrap().min(samples / 2);
    (Panel::read(&folder.join("sheet"), None, min_samples).unwrap(), tables)
}

#[test]
fn a_matrix_is_the_plain_one_for_any_batches_nodes_and_room() {
    let mut halved = 0;
    for (seed, samples) in (0..60).zip([1, 2, 8, 64, 65, 130].into_iter().cycle()) {
        let (mut rng, folder, units) = (Rng::with_seed(seed), tempfile::tempdir().unwrap(), Units::default());
        let (panel, tables) = draw_panel(&mut rng, folder.path(), samples);
        let (nodes, room) = (rng.usize(1..5), rng.choice([4 << 10, 64 << 10, ROOM_BYTES.end]).unwrap());
        let results = Team::run_in_memory(nodes, 2, |team| {
            let Merged { description, rows, sums } =
                merge_within(room, team, &units, &panel, Interrupted::Local).unwrap();
            ((description.kmers, description.checksum), (rows.text().to_vec().unwrap(), sums.text().to_vec().unwrap()))
        });
        let (totals, (bytes, sums)): (Vec<_>, (Vec<_>, Vec<_>)) = results.into_iter().unzip();
        let rows = plain_merge(&tables, panel.min_samples);
        assert!(bytes.concat() == plain::matrix_bytes(panel.k(), samples, &rows), "seed {seed}");
        let expected = plain::describe(panel.k(), plain::matrix(0..samples), &rows);
        assert!(sums.concat() == plain::sums_bytes(&expected, &rows), "seed {seed}");
        assert_eq!(totals, vec![(expected.kmers, expected.checksum); nodes], "seed {seed}");
        let [expected, done, calls] = units.0.map(AtomicUsize::into_inner);
        assert_eq!(expected, done, "seed {seed}");
        halved += usize::from(calls > nodes);
    }
    assert!(halved > 10, "only {halved} merges have halved a range");
}

#[test]
fn a_damaged_input_is_refused_by_name() {
    for seed in 0..60 {
        let (mut rng, folder) = (Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let (panel, _) = draw_panel(&mut rng, folder.path(), 5);
        let damaged = &rng.choice(&panel.inputs).unwrap().saved;
        let path = damaged.files().next().unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        let at = rng.usize(16..bytes.len() - 4);
        bytes[at..].iter_mut().take(rng.choice([1, 5000]).unwrap()).for_each(|byte| *byte ^= rng.u8(1..));
        std::fs::write(path, bytes).unwrap();
        let (room, refusal) = (rng.choice([4 << 10, ROOM_BYTES.end]).unwrap(), Mutex::new(String::new()));
        let refuse = |reason| {
            *refusal.lock() = reason;
            Interrupted::Dissolved
        };
        assert!(
            Team::run_in_memory(1, 1, |team| merge_within(room, team, &Units::default(), &panel, refuse).is_err())[0]
        );
        assert!(refusal.into_inner().contains(&format!("{} are damaged", damaged.folder.display())), "seed {seed}");
    }
}
