//! Promises 2 and 4 for two gzip files of mates at URLs, which all nodes read in slices.

#[path = "../../../../tests/server.rs"]
mod server;

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_cluster::Phase;

use self::server::{Fault, Served, serve};
use crate::harness::{Assembly, FILE, Job, SAMPLE, STREAM, Setup};
use crate::rig::Spot;
use crate::slices::in_small_blocks;

/// About a third of the way through the files.
const EARLY: Spot = Spot::new(Phase::INGEST, 14);

/// The servers cut one reply in five short.
fn start() -> (Job, [Arc<Mutex<Served>>; 2]) {
    let [first, second] =
        [FILE, STREAM].map(|name| serve(in_small_blocks(SAMPLE.text(name)), &format!("{name}?signature=hush")));
    let args = vec!["-1", &*first.0.leak(), "-2", &*second.0.leak()];
    for served in [&first.1, &second.1] {
        served.lock().faults = (0..10_000).map(|turn| (turn % 5 == 0).then_some(Fault::CutsReply)).collect();
    }
    (Setup { threads: 2, assembly: Assembly::Pairs, args, ..Setup::nodes(4) }.start(), [first.1, second.1])
}

#[test]
fn a_host_is_lost_while_the_objects_are_read() {
    let (mut job, _) = start();
    job.run_until([1], EARLY);
    job.destroy(1);
    assert_eq!(job.survives_losing(&[1]).job.reads, SAMPLE.reads().count() as u64);
}

#[test]
fn a_job_that_is_killed_while_it_reads_them_resumes() {
    let (mut job, _) = start();
    job.run_until([1], EARLY);
    job.kill(job.all());
    job.start_all();
    assert_eq!(job.succeeds().job.reads, SAMPLE.reads().count() as u64);
}

#[test]
fn an_object_that_is_replaced_before_a_job_resumes_is_not_mixed_with_its_saved_reads() {
    let (mut job, [first, _]) = start();
    job.run_until([1], EARLY);
    job.kill(job.all());
    let mut text = SAMPLE.text(FILE).to_vec();
    let letter = (text.len() / 20..).find(|&at| text[at..].starts_with(b"ACG")).unwrap();
    text[letter] = b'T';
    *first.lock() = Served { content: in_small_blocks(&text).into(), tag: 1, ..Served::default() };
    job.start_all();
    job.fails_saying(&[FILE]);
}

#[test]
fn an_outage_of_one_server_costs_no_host() {
    let (mut job, [first, _]) = start();
    job.run_until([1], EARLY);
    let sound = std::mem::replace(&mut first.lock().faults, vec![Some(Fault::Status(503)); 100_000]);
    job.release_all();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(14));
        first.lock().faults = sound;
    });
    let faults = job.succeeds().job.faults;
    assert!(faults.is_empty(), "{faults:?}");
}
